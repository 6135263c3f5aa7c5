package node_test

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"rowlock"
)

var sampleName = flag.String("write-sample", "", "the file in testdata/prepared that TestWriteASampleOfTheLog makes")

const (
	sampleKeys   = 20_000 // enough to be packed
	sampleBudget = 30_000
)

func sampleInts(count, step int64) (keys []rowlock.Key) {
	for i := range count {
		keys = append(keys, rowlock.Int(i*step))
	}
	return keys
}

func sampleBytes(text string) rowlock.Key { return rowlock.Bytes([]byte(strings.Repeat(text, 30))) }

// TestWriteASampleOfTheLog stores the folder of a single node that was killed. Add a sample whenever the log, or what a stream's entry holds,
// gets a new form, and never replace one.
func TestWriteASampleOfTheLog(t *testing.T) {
	if *sampleName == "" {
		t.Skip("it needs -write-sample")
	}
	c, ctx := cluster{TB: t}, t.Context()
	p := c.newProcess()
	p.run("--single", "--shards", "2", "--budget", itoa(sampleBudget), "--exact-limit", itoa(sampleBudget)).awaitReady(1)
	client := c.dialSeeds(p.addr)
	granted := func(_ rowlock.Grant, err error) { c.must(err) }

	// The image of this one has packed keys. Its later changes add keys, take some back, and coarsen.
	night := client.Begin(rowlock.WithLabel("settlement"))
	for keys := sampleInts(sampleKeys, 3); len(keys) > 0; keys = keys[1000:] {
		granted(night.Lock(ctx, 1, rowlock.Exclusive, keys[:1000]...))
	}
	granted(night.Lock(ctx, 2, rowlock.Shared, sampleBytes("a"), sampleBytes("c")))
	c.must(night.Prepare(ctx, "night"))
	granted(night.LockRange(ctx, 3, rowlock.Exclusive, rowlock.Int(10), rowlock.Int(20)))
	before := night.Savepoint()
	granted(night.Lock(ctx, 3, rowlock.Exclusive, rowlock.Int(30), rowlock.Int(40)))
	c.must(night.Unlock(ctx, before, 3, rowlock.Int(30)))
	granted(night.Lock(ctx, 4, rowlock.Exclusive, sampleInts(sampleBudget+1, 2)...))

	for _, name := range []string{"attached", "released"} {
		txn := client.Begin()
		granted(txn.Lock(ctx, 5, rowlock.Exclusive, sampleBytes(name)))
		c.must(txn.Prepare(ctx, name))
		txn, err := c.dialSeeds(p.addr).Attach(ctx, name)
		if c.must(err); name == "released" {
			c.must(txn.Release(ctx))
		}
	}
	p.kill()

	c.must(errors.Join(os.RemoveAll(filepath.Join(p.dir, "etcd")), os.WriteFile(filepath.Join(p.dir, "addr"), []byte(p.addr), 0o600)))
	out, err := os.Create(filepath.Join("testdata", "prepared", *sampleName))
	c.must(err)
	stored := zip.NewWriter(out)
	c.must(errors.Join(stored.AddFS(os.DirFS(p.dir)), stored.Close(), out.Close()))
}

// unpackSample gives p a stored folder, with the addresses that p has now.
func (c cluster) unpackSample(path string, p *process) {
	stored, err := zip.OpenReader(path)
	c.must(err)
	defer stored.Close()
	c.must(os.CopyFS(p.dir, stored))
	addr, err := os.ReadFile(filepath.Join(p.dir, "addr"))
	c.must(err)
	var was, is int
	_, wasErr := fmt.Sscanf(string(addr), "127.0.0.1:%d", &was)
	_, isErr := fmt.Sscanf(p.addr, "127.0.0.1:%d", &is)
	c.must(errors.Join(wasErr, isErr))
	var moved []string
	for port := range 4 {
		moved = append(moved, ":"+itoa(was+port)+`"`, ":"+itoa(is+port)+`"`)
	}
	data, err := os.ReadFile(filepath.Join(p.dir, "node.json"))
	c.must(err)
	data = regexp.MustCompile(`.*"crc32".*\n`).ReplaceAll(data, nil) // it holds only with the stored addresses
	c.must(os.WriteFile(filepath.Join(p.dir, "node.json"), []byte(strings.NewReplacer(moved...).Replace(string(data))), 0o600))
}

func TestStoredLogsOfPreparedLocksOpen(t *testing.T) {
	t.Parallel()
	samples, _ := filepath.Glob("testdata/prepared/*.zip")
	if len(samples) == 0 {
		t.Fatal("there are no samples")
	}
	for _, sample := range samples {
		c := cluster{TB: t}
		p := c.newProcess()
		c.unpackSample(sample, p)
		p.run("--single").awaitReady(1)
		client := c.dialSeeds(p.addr)
		for i, probe := range []struct {
			table rowlock.Table
			mode  rowlock.Mode
			key   rowlock.Key
			free  bool
		}{
			{1, rowlock.Shared, rowlock.Int(0), false}, {1, rowlock.Shared, rowlock.Int(3 * (sampleKeys - 1)), false}, {1, rowlock.Exclusive, rowlock.Int(4), true},
			{2, rowlock.Exclusive, sampleBytes("c"), false}, {2, rowlock.Shared, sampleBytes("c"), true}, {2, rowlock.Exclusive, sampleBytes("b"), true},
			{3, rowlock.Shared, rowlock.Int(15), false}, {3, rowlock.Shared, rowlock.Int(40), false}, {3, rowlock.Exclusive, rowlock.Int(30), true},
			{4, rowlock.Exclusive, rowlock.Int(1), false}, {4, rowlock.Exclusive, rowlock.Int(2*sampleBudget + 1), true},
			{5, rowlock.Shared, sampleBytes("attached"), false}, {5, rowlock.Exclusive, sampleBytes("released"), true},
		} {
			if _, err := client.Begin().TryLock(t.Context(), probe.table, probe.mode, probe.key); (err == nil) != probe.free {
				t.Errorf("%s: probe %d ends with %v", sample, i, err)
			}
		}
		for name, want := range map[string]error{"night": nil, "attached": nil, "released": rowlock.ErrNotFound} {
			if _, err := client.Attach(t.Context(), name); !errors.Is(err, want) {
				t.Errorf("%s: the Attach of %q ends with %v", sample, name, err)
			}
		}
	}
}
