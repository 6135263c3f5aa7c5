package node_test

import (
	"archive/zip"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/folder"
	"rowlock/lab/local/localtest"
)

// A release is what testdata/releases/make.sh has stored of four nodes that an earlier commit ran, until they were killed.
type release struct {
	cluster
	dir   string
	fence int64
	nodes []*process
	flags []string
	moved *strings.Replacer // from the stored addresses to the present ones
}

// unpack gives each node its folder, with the addresses that the nodes have now.
func unpack(t *testing.T, name string) release {
	r := release{cluster: cluster{TB: t}, dir: t.TempDir()}
	stored, err := zip.OpenReader(filepath.Join("testdata", "releases", name+".zip"))
	r.must(err)
	defer stored.Close()
	r.must(os.CopyFS(r.dir, stored))
	_, err = folder.Read(filepath.Join(r.dir, "fence"), &r.fence)
	r.must(err)
	var moved []string
	for i := range 4 {
		p := r.newProcess()
		host, digits, _ := net.SplitHostPort(p.addr)
		first, _ := strconv.Atoi(digits)
		for port := range 4 {
			moved = append(moved, "127.0.0.1:"+itoa(21100+10*i+port), net.JoinHostPort(host, itoa(first+port)))
		}
		p.dir, r.nodes = filepath.Join(r.dir, "n"+itoa(i)), append(r.nodes, p)
	}
	r.moved = strings.NewReplacer(moved...)
	for _, p := range r.nodes {
		data, err := os.ReadFile(filepath.Join(p.dir, "node.json"))
		r.must(err)
		r.must(os.WriteFile(filepath.Join(p.dir, "node.json"), []byte(r.moved.Replace(string(data))), 0o600))
	}
	r.flags = []string{"--cluster", "ledger", "--join", r.nodes[0].addr}
	return r
}

// wantKept starts the nodes, and returns the next fence once they serve with the settings.
func (r release) wantKept(above int64, budgets map[string]int) int64 {
	r.Helper()
	for i, p := range r.nodes {
		p.run(append(r.flags, "--name", "n"+itoa(i))...)
	}
	shards := r.nodes[0].awaitReady(len(r.nodes)).Shards
	tables, err := r.admin.Tables(r.Context(), r.nodes[0].addr)
	r.must(err)
	for table, budget := range budgets {
		if tables[table].Budget != budget || tables["7"].Name != "accounts" || shards != 4 {
			r.Errorf("it has %d shards, and the settings %v", shards, tables)
		}
	}
	fence := r.fenceAt(r.nodes[0].addr)
	if fence <= above {
		r.Errorf("the fence went from %#x to %#x", above, fence)
	}
	for _, p := range r.nodes {
		p.kill()
	}
	return fence
}

func TestWhatAnEarlierReleaseStoredOpens(t *testing.T) {
	t.Parallel()
	all := map[string]int{"7": 70, "8": 80}
	for _, commit := range []string{"3df8beb", "01b90d7", "ae9974d2"} {
		t.Run(commit+"/folders", func(t *testing.T) {
			t.Parallel()
			r := unpack(t, commit)
			r.wantKept(r.wantKept(r.fence, all), all) // a second migration would use the same epochs again
		})
		t.Run(commit+"/backup", func(t *testing.T) {
			t.Parallel()
			r := unpack(t, commit)
			p := r.newProcess()
			r.nodes, r.flags = []*process{p}, []string{"--single"}
			r.command("restore", filepath.Join(r.dir, "backup.json"), "--dir", p.dir, "--no-storage-keeps-fences")
			r.wantKept(r.fence, map[string]int{"7": 70})
		})
	}
	t.Run("3df8beb/external", func(t *testing.T) {
		t.Parallel()
		r, etcd := unpack(t, "3df8beb-external"), etcdtest.Start(t)
		var dump struct{ Kvs []struct{ Key, Value []byte } }
		_, err := folder.Read(filepath.Join(r.dir, "etcd.json"), &dump)
		r.must(err)
		var puts []clientv3.Op
		for _, kv := range dump.Kvs {
			puts = append(puts, clientv3.OpPut(string(kv.Key), r.moved.Replace(string(kv.Value))))
		}
		_, err = etcdtest.Store(t, etcd).Do(t.Context(), puts...)
		r.must(err)
		r.flags = append(r.flags, "--etcd", etcd)
		r.wantKept(r.fence, all)
	})
}

func TestAMistypedNameAtTheFirstStartDoesNotStayWithAnOldFolder(t *testing.T) {
	t.Parallel()
	r := unpack(t, "3df8beb")
	for _, p := range r.nodes { // one at a time, so that they start nothing
		p.run("--cluster", "legder")
		r.eventually("it answers", func() bool { _, err := r.admin.Status(t.Context(), p.addr); return err == nil })
		p.kill()
	}
	r.wantKept(r.fence, map[string]int{"7": 70, "8": 80})
	localtest.WantMistake(t, "node --cluster legder --listen "+r.nodes[0].addr+" --dir "+r.nodes[0].dir, "data folder of another cluster")
}

// Root can open any file, so a link to itself stands in for another user's.
func TestANodeDoesNotStartOnAFileThatItCannotOpen(t *testing.T) {
	t.Parallel()
	p := cluster{TB: t}.newProcess()
	p.must(os.MkdirAll(p.dir, 0o700))
	p.must(os.Symlink("node.json", filepath.Join(p.dir, "node.json")))
	localtest.WantMistake(t, "node --cluster ledger --listen "+p.addr+" --dir "+p.dir, "may hold")
}

func TestAnOldFolderWhoseLogCannotBeOpenedIsNotMigratedAsEmpty(t *testing.T) {
	t.Parallel()
	p := unpack(t, "3df8beb").nodes[0]
	p.must(os.Rename(filepath.Join(p.dir, "etcd"), filepath.Join(p.dir, "closed")))
	p.must(os.Symlink("etcd", filepath.Join(p.dir, "etcd")))
	localtest.WantMistake(t, "node --cluster ledger --listen "+p.addr+" --dir "+p.dir, "cannot read etcd's log")
}
