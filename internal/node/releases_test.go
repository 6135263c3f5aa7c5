package node_test

import (
	"archive/zip"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/folder"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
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
		_, err = folder.Read(filepath.Join(p.dir, "node.json"), new(any)) // its checksum holds only with the stored addresses
		r.must(err)
		data = regexp.MustCompile(`.*"crc32".*\n`).ReplaceAll(data, nil)
		r.must(os.WriteFile(filepath.Join(p.dir, "node.json"), []byte(r.moved.Replace(string(data))), 0o600))
	}
	r.flags = []string{"--cluster", "ledger", "--join", r.nodes[0].addr}
	return r
}

// fill gives an external etcd the keys that the release had stored in one.
func (r release) fill(etcd string) {
	var dump struct{ Kvs []struct{ Key, Value []byte } }
	_, err := folder.Read(filepath.Join(r.dir, "etcd.json"), &dump)
	r.must(err)
	var puts []clientv3.Op
	for _, kv := range dump.Kvs {
		puts = append(puts, clientv3.OpPut(string(kv.Key), r.moved.Replace(string(kv.Value))))
	}
	_, err = etcdtest.Store(r, etcd).Do(r.Context(), puts...)
	r.must(err)
}

func (r release) run(nodes ...int) {
	for _, i := range nodes {
		r.nodes[i].run(append(r.flags, "--name", "n"+itoa(i))...)
	}
}

// wantKept starts the nodes, and returns the next fence once they serve with the settings.
func (r release) wantKept(above int64, budgets map[string]int) int64 {
	r.Helper()
	r.run(everyNode(len(r.nodes))...)
	return r.wantServed(above, budgets)
}

// wantServed is wantKept for nodes that run already. Both end them.
func (r release) wantServed(above int64, budgets map[string]int) int64 {
	r.Helper()
	shards := r.nodes[0].awaitReady(len(r.nodes)).Shards
	tables, err := r.admin.Tables(r.Context(), r.nodes[0].addr)
	r.must(err)
	for table, budget := range budgets {
		if tables[table].Budget != budget || tables["7"].Name != "accounts" || shards != 4 {
			r.Errorf("it has %d shards, and the settings %v", shards, tables)
		}
	}
	for _, table := range []string{"999", "s999"} {
		if s := tables.Of(table); s.Adaptive || s.Budget != 10_000 || s.ExactLimit != 10_000 {
			r.Errorf("table %s has no settings, and %+v", table, s)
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
	for _, commit := range []string{"3df8beb", "01b90d7", "ae9974d2", "b8a2a260"} {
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
	for name, emptied := range map[string]bool{"external": false, "external, with empty folders": true} {
		t.Run("3df8beb/"+name, func(t *testing.T) {
			t.Parallel()
			r, etcd := unpack(t, "3df8beb-external"), etcdtest.Start(t)
			r.fill(etcd)
			for _, p := range r.nodes {
				if emptied {
					p.dir = t.TempDir()
				}
			}
			r.flags = append(r.flags, "--etcd", etcd)
			if r.run(everyNode(len(r.nodes))...); emptied {
				r.eventually("init gives the cluster its name", func() bool {
					founded, _ := r.admin.Init(t.Context(), r.nodes[0].addr, api.Init{Coordinators: []string{r.nodes[0].addr}})
					return strings.HasPrefix(founded.Cluster, "ledger/")
				})
			}
			r.wantServed(r.fence, all)
		})
	}
}

// The etcd has come back from an old snapshot. To take its cluster over would ignore the backup and --above-fence.
func TestInitRefusesABackupBesideAnEarlierReleasesKeys(t *testing.T) {
	t.Parallel()
	r, etcd := unpack(t, "3df8beb-external"), etcdtest.Start(t)
	r.fill(etcd)
	p := r.newProcess()
	r.command("restore", filepath.Join(r.dir, "backup.json"), "--dir", p.dir, "--no-storage-keeps-fences")
	p.run("--cluster", "ledger", "--etcd", etcd)
	r.awaitAnswers(p.addr)
	localtest.WantMistake(t, "init "+p.addr, "to restore the backup, stop every node")
}

// n3 had been dropped as a keeper, and that release's folders have no trace of it.
func TestAnEarlierReleasesCopiesDoNotStartWithoutAKeeperThatTheyCannotName(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	r, copies := unpack(t, "e3ee674e-shrunk"), t.TempDir()
	r.must(os.CopyFS(copies, os.DirFS(r.dir)))
	first, advice := r.nodes[0], regexp.MustCompile(`finish the upgrade.*"rowlock (recover [\d.: ]+)"`)
	r.run(0, 1, 2, 3)
	before := first.await("it serves, or says what to type", func(s api.Status) bool { return s.Ready || advice.MatchString(s.Problem) })
	if !before.Ready {
		r.command(strings.Fields(advice.FindStringSubmatch(before.Problem)[1])...)
	}
	fence := r.wantServed(r.fence, map[string]int{"7": 70, "8": 80})

	r.run(0, 1, 2, 3) // only the first start needs a word
	after := first.await("n3 is a keeper again", func(s api.Status) bool { return s.Ready && len(s.Keepers.Nodes) == 4 && !s.Keepers.Changing() })
	if after.Cluster != before.Cluster {
		t.Errorf("the cluster %s became %s", before.Cluster, after.Cluster)
	}
	r.command("table", "--addr", first.addr, "9", "--budget", "90")
	fence = max(fence, r.fenceAt(first.addr))
	r.eventually("n3 has saved the setting", func() bool {
		saved, _ := os.ReadFile(filepath.Join(r.nodes[3].dir, "node.json"))
		return strings.Contains(string(saved), `"budget": 90`)
	})
	for _, p := range r.nodes {
		p.kill()
	}

	for _, p := range r.nodes[:3] {
		r.must(os.RemoveAll(p.dir))
		r.must(os.Rename(filepath.Join(copies, filepath.Base(p.dir)), p.dir))
		r.must(os.Truncate(p.log, 0))
	}
	r.run(0, 1, 2)
	first.awaitComplaint("finish the upgrade")
	r.run(3)
	r.wantServed(fence, map[string]int{"7": 70, "8": 80, "9": 90})
}

func TestUpResumesAnEarlierReleasesClusterOfTwo(t *testing.T) {
	t.Parallel()
	cfg := local.Config{Dir: t.TempDir(), Nodes: 2, Shards: 1}
	c := start(t, cfg)
	c.setBudget("7", 70)
	id, fence := c.status().Cluster, c.fenceAt(c.addr(0))
	c.Stop()
	for _, n := range c.Nodes() {
		path := filepath.Join(n.Dir, "node.json")
		saved, err := os.ReadFile(path)
		c.must(err)
		c.must(os.WriteFile(path, regexp.MustCompile(`@\d+|.*"crc32".*\n`).ReplaceAll(saved, nil), 0o600))
	}
	c = start(t, cfg)
	tables, err := c.admin.Tables(t.Context(), c.addr(0))
	if now, next := c.status().Cluster, c.fenceAt(c.addr(0)); err != nil || tables["7"].Budget != 70 || now != id || next <= fence {
		t.Errorf("%s became %s, the fence %#x became %#x, and the settings are %v (%v)", id, now, fence, next, tables, err)
	}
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
