package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	r "rowlock"
)

type ctx = context.Context

var (
	_ func(ctx, []string, ...r.Option) (*r.Client, error)                         = r.Dial
	_ func(*r.Client, ...r.TxnOption) *r.Txn                                      = (*r.Client).Begin
	_ func(*r.Client, ctx, func(ctx, *r.Txn) error, ...r.TxnOption) error         = (*r.Client).Run
	_ func(*r.Client) error                                                       = (*r.Client).Close
	_ func(uint64) r.Table                                                        = r.Sharded
	_ func(int64) r.Key                                                           = r.Int
	_ func([]byte) r.Key                                                          = r.Bytes
	_ func(r.Grant, r.Key) int64                                                  = r.Grant.FenceOf
	_ func(*r.Txn, ctx, r.Table, r.Mode, ...r.Key) (r.Grant, error)               = (*r.Txn).Lock
	_ func(*r.Txn, ctx, r.Table, r.Mode, r.Key, r.Key) (r.Grant, error)           = (*r.Txn).LockRange
	_ func(*r.Txn, ctx, r.Table, r.Mode, r.Key, r.Key) (r.Grant, error)           = (*r.Txn).TryLockRange
	_ func(*r.Txn, ctx, r.Table, r.Mode, []byte) (r.Grant, error)                 = (*r.Txn).LockPrefix
	_ func(*r.Txn, ctx, r.Table, r.Mode, ...r.Key) (r.Grant, error)               = (*r.Txn).TryLock
	_ func(*r.Txn, ctx, r.Table, r.Mode, int, ...r.Key) ([]r.Key, r.Grant, error) = (*r.Txn).LockAvailable
	_ func(*r.Txn) r.Savepoint                                                    = (*r.Txn).Savepoint
	_ func(*r.Txn, ctx, r.Savepoint) error                                        = (*r.Txn).RollbackTo
	_ func(*r.Txn) <-chan struct{}                                                = (*r.Txn).Done
	_ func(*r.Txn) error                                                          = (*r.Txn).Err
	_ func(*r.Txn, ctx) error                                                     = (*r.Txn).Validate
	_ func(*r.Txn, ctx) error                                                     = (*r.Txn).Release

	_ func(*r.Client, ctx) (string, error)        = (*r.Client).CloseCluster
	_ func(*r.Client, ctx, string) error          = (*r.Client).ReopenCluster
	_ func(*r.Client, ctx, func(ctx) error) error = (*r.Client).Recover
	_ func() r.TxnOption                          = r.WithRecovery

	_ func(*r.Client, ctx, ...r.TxnOption) (*r.Txn, string, error) = (*r.Client).BeginShared
	_ func(*r.Client, ctx, string) (*r.Txn, error)                 = (*r.Client).Join

	_ func(bool) r.TxnOption   = r.WithYield
	_ func(*r.Txn) r.TxnOption = r.WithRetryOf

	_ = []*error{&r.ErrDeadlock, &r.ErrAborted, &r.ErrLimit, &r.ErrConflict, &r.ErrUnavailable, &r.ErrInvalid, &r.ErrYield}
)

func must[T any](v T, err error) T {
	want(err == nil, err)
	return v
}

func want(ok bool, what ...any) {
	if !ok {
		panic(fmt.Sprint(what...))
	}
}

func command(line string) *exec.Cmd { return exec.Command("./rowlock", strings.Fields(line)...) }

func main() {
	up := command("up --nodes 4 --dir d --shards 64 --budget 100 --exact-limit 200 --lock-memory 256MiB --no-restart")
	want(up.Start() == nil)
	defer func() { want(errors.Join(up.Process.Signal(os.Interrupt), up.Wait()) == nil, "up did not end cleanly") }()
	var cluster struct {
		Nodes []struct {
			Name, Addr, HTTP string
			PID              int
		}
	}
	for i := 0; cluster.Nodes == nil && i < 600; i++ {
		time.Sleep(100 * time.Millisecond)
		text, _ := os.ReadFile("d/cluster.json")
		_ = json.Unmarshal(text, &cluster)
	}
	first := cluster.Nodes[0]
	for _, path := range []string{"/metrics", "/"} {
		want(must(http.Get("http://"+first.HTTP+path)).StatusCode == 200, path)
	}
	var owner struct {
		Shard, Epoch int
		Node         string
	}
	want(json.Unmarshal(must(command("owner --addr "+first.Addr+" --table 7 --json").Output()), &owner) == nil && owner.Epoch > 0)
	want(json.Valid(must(command("status --addr " + first.Addr + " --json").Output())))

	bg, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	c := must(r.Dial(bg, []string{first.Addr}))
	defer c.Close()
	t, batch := c.Begin(), make([]r.Key, 1_000_000)
	for i := range batch {
		batch[i] = r.Int(int64(i * 7919 % 500_000 * 2)) // any order, duplicates, any count
	}
	g := must(t.Lock(bg, r.Table(7), r.Exclusive, batch...))
	want(g.Entries == 2 && g.Ranges[0] == r.Range{Lo: r.Int(0), Hi: r.Int(999_998)}, g)
	must(t.Lock(bg, 8, r.Shared, batch[:200]...))
	_, err := t.Lock(bg, 8, r.Shared, batch[200])
	want(errors.Is(err, r.ErrLimit), err)
	must(t.Lock(bg, 9, r.Exclusive, r.Bytes(nil), r.Bytes(make([]byte, 1024))))
	must(t.LockRange(bg, 10, r.Shared, r.Int(math.MinInt64), r.Int(math.MaxInt64)))
	_, err = t.Lock(bg, 9, r.Exclusive, r.Bytes(make([]byte, 4097)))
	want(errors.Is(err, r.ErrInvalid), err)

	stuck, heldUp := c.Begin(r.WithYield(true)), make(chan error)
	must(stuck.Lock(bg, 12, r.Exclusive, r.Int(1)))
	go func() {
		heldUp <- c.Run(bg, func(bg ctx, t *r.Txn) error {
			_, err := t.Lock(bg, 12, r.Exclusive, r.Int(1))
			return err
		})
	}()
	_, err = stuck.Lock(bg, 7, r.Exclusive, r.Int(1))
	want(errors.Is(err, r.ErrYield) && stuck.Release(bg) == nil && <-heldUp == nil, err)

	settlement, t := t, c.Begin() // only the first is mirrored
	g = must(t.Lock(bg, 7, r.Exclusive, r.Int(-1)))
	for _, n := range cluster.Nodes {
		if n.Name == owner.Node {
			want(syscall.Kill(n.PID, syscall.SIGKILL) == nil)
		}
	}
	killed := time.Now()
	want(c.Run(bg, func(bg ctx, next *r.Txn) error {
		later, err := next.Lock(bg, 7, r.Exclusive, r.Int(-1))
		want(err != nil || later.Fence > g.Fence && errors.Is(t.Err(), r.ErrAborted), "the old holder does not know")
		return err
	}) == nil)
	want(time.Since(killed) < 6*time.Second, "the shard was back after ", time.Since(killed))
	want(settlement.Validate(bg) == nil && settlement.Release(bg) == nil, "the settlement has not survived")
	<-t.Done()
	_, err = t.Lock(bg, 11, r.Shared, r.Int(1))
	for _, err := range []error{err, t.Validate(bg), t.Release(bg), t.Release(bg), t.Err()} {
		want(errors.Is(err, r.ErrAborted), err)
	}
	packages := string(must(exec.Command("go", "list", "-deps", "rowlock").Output()))
	for _, name := range []string{"etcd", "internal/node/server", "internal/core/owner", "internal/core/locktable"} {
		want(!strings.Contains(packages, name), "the client imports ", name)
	}
	must(command("demo --duration 10s").Output())
}
