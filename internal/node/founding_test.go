package node_test

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"rowlock"
	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// backUp changes a setting and takes a backup. It returns the file, and a later fence from each of three tables.
func (c cluster) backUp() (file string, fences []int64) {
	c.Helper()
	c.setBudget("7", 70)
	file = filepath.Join(c.TempDir(), "backup.json")
	c.command("backup", "--addr", c.addr(0), file)
	c.fences(3)
	return file, c.fences(3)
}

func (c cluster) restoreInto(dir, file string, fences []int64) {
	c.Helper()
	c.command("restore", file, "--dir", dir, "--above-fence", strconv.FormatInt(slices.Max(fences), 10))
}

func (c cluster) awaitAnswers(addrs ...string) {
	c.Helper()
	for _, addr := range addrs {
		c.eventually(addr+" answers", func() bool { _, err := c.admin.Hello(c.Context(), addr, api.Greeting{}); return err == nil })
	}
}

// awaitRefusal waits until node i has ended because of the backup in its folder, which must still be there.
func (c cluster) awaitRefusal(i int) {
	c.Helper()
	c.eventually("the node has ended", func() bool { return !c.Running(i) })
	log, _ := os.ReadFile(c.Nodes()[i].Log)
	_, backup := os.Stat(filepath.Join(c.Nodes()[i].Dir, "restore.json"))
	_, joined := os.Stat(filepath.Join(c.Nodes()[i].Dir, "node.json"))
	if !strings.Contains(string(log), "was not founded from the backup") || backup != nil || joined == nil {
		c.Errorf("its backup: %v; its checkpoint: %v; its log: %s", backup, joined, log)
	}
}

func deleteEverything(t *testing.T, etcd string) {
	if _, err := etcdtest.Store(t, etcd).Do(t.Context(), clientv3.OpDelete("/", clientv3.WithPrefix())); err != nil {
		t.Fatal(err)
	}
}

// withEachKindOfEtcd runs a test with coordinators and with an external etcd. lose ends every node, and empties all folders and that etcd.
func withEachKindOfEtcd(t *testing.T, nodes int, seeds func(int, []string) []string, test func(t *testing.T, c cluster, lose func())) {
	t.Parallel()
	for _, kind := range []string{"coordinators", "external"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			cfg := local.Config{Nodes: nodes, Shards: 3, Wrap: seeds}
			if kind == "external" {
				cfg.Etcd = etcdtest.Start(t)
			}
			c := start(t, cfg)
			test(t, c, func() {
				c.kill(everyNode(nodes)...)
				c.empty(everyNode(nodes)...)
				if cfg.Etcd != "" {
					deleteEverything(t, cfg.Etcd)
				}
			})
		})
	}
}

// The node that has the backup is the last to start, and "rowlock init" does not name it.
func TestInitUsesABackupInAnyNode(t *testing.T) {
	suite.Long(t)
	withEachKindOfEtcd(t, 4, joinOnly(4), func(t *testing.T, c cluster, lose func()) {
		file, fences := c.backUp()
		lose()
		c.restoreInto(c.Nodes()[3].Dir, file, fences)
		c.start(0, 1, 2)
		time.Sleep(time.Second)
		c.start(3)
		c.awaitAnswers(c.Seeds()...)
		named := strings.Join(c.Seeds()[:3], " ")
		localtest.WantMistake(t, "init --shards 128 "+named, "the backup that was restored has 3")
		localtest.WantMistake(t, "init --budget 77 "+named, "the backup that was restored has 10000")
		c.command(strings.Fields("init " + named)...)
		if s := c.status(); len(s.Nodes) != 4 {
			t.Errorf("the status is %+v", s)
		}
		c.wantBudget(0, "7", 70)
		c.fencesRose(fences)
		if _, err := os.Stat(filepath.Join(c.Nodes()[3].Dir, "restore.json")); err == nil {
			t.Error("the backup is still there, and could found a second cluster")
		}
	})
}

func TestANodeWithABackupJoinsNoClusterThatWasFoundedWithoutIt(t *testing.T) {
	withEachKindOfEtcd(t, 2, joinOnly(1), func(t *testing.T, c cluster, lose func()) {
		file, fences := c.backUp()
		lose()
		c.restoreInto(c.Nodes()[1].Dir, file, fences)
		c.start(0)
		c.command("init", c.addr(0))
		c.start(1)
		c.awaitRefusal(1)
	})
}

func TestInitFindsABackupInANodeThatIsNobodysSeed(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	old := start(t, local.Config{Shards: 3})
	file, fences := old.backUp()
	old.Stop()
	c := cluster{TB: t}
	first, second, third := c.newProcess().run("--cluster", "ledger"), c.newProcess(), c.newProcess()
	// One file that is restored twice counts as one backup.
	c.restoreInto(second.dir, file, fences)
	c.restoreInto(third.dir, file, fences)
	c.awaitAnswers(first.addr)
	second.run("--cluster", "ledger", "--join", first.addr).awaitComplaint("no node in reach")
	third.run("--cluster", "ledger", "--join", first.addr).awaitComplaint("no node in reach")
	c.command("init", first.addr)
	first.awaitReady(3)
	if fence := c.fenceAt(first.addr); fence <= fences[0] {
		t.Errorf("the fence went from %#x to %#x", fences[0], fence)
	}
}

// foundThenAddSeed leaves p as a cluster by itself, with a seed that is silent. No cluster can be founded beside such a seed.
func (c cluster) foundThenAddSeed(p *process, etcd, seed string) {
	c.command("init", "--shards", "1", p.run("--cluster", "ledger", "--etcd", etcd).addr)
	p.awaitReady(1)
	p.kill()
	p.run("--cluster", "ledger", "--etcd", etcd, "--join", seed).awaitReady(1)
}

// The other node has called its seed in vain for a while, and so calls seldom. It is paused to make sure that "rowlock init" comes first.
func TestInitStraightAfterAStartHearsOfTheNodesThatHaveItAsASeed(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	startSeedBeside := func(t *testing.T, seed, other *process, flags ...string) {
		seed.must(other.cmd.Process.Signal(syscall.SIGSTOP))
		seed.run(flags...).awaitAnswers(seed.addr)
		resume := time.AfterFunc(300*time.Millisecond, func() { other.cmd.Process.Signal(syscall.SIGCONT) })
		t.Cleanup(func() { resume.Stop() })
	}
	t.Run("a backup", func(t *testing.T) {
		t.Parallel()
		old := start(t, local.Config{Shards: 3})
		file, fences := old.backUp()
		old.Stop()
		c := cluster{TB: t}
		seed, restored := c.newProcess(), c.newProcess()
		c.restoreInto(restored.dir, file, fences)
		c.awaitAnswers(restored.run("--cluster", "ledger", "--join", seed.addr).addr)
		startSeedBeside(t, seed, restored, "--cluster", "ledger")
		c.command("init", seed.addr)
		seed.awaitReady(2)
		if fence := c.fenceAt(seed.addr); fence <= fences[0] {
			t.Errorf("the fence went from %#x to %#x", fences[0], fence)
		}
	})
	t.Run("a live cluster", func(t *testing.T) {
		t.Parallel()
		c, etcd := cluster{TB: t}, etcdtest.Start(t)
		seed, live := c.newProcess(), c.newProcess()
		c.foundThenAddSeed(live, etcd, seed.addr)
		deleteEverything(t, etcd)
		live.await("it has lost its quorum", func(s api.Status) bool { return !s.Quorum })
		startSeedBeside(t, seed, live, "--cluster", "ledger", "--etcd", etcd)
		localtest.WantMistake(t, "init "+seed.addr, "already belongs to the cluster")
	})
}

// Only the owner has the cluster, and the new node does not know of it. It is paused to make sure that "rowlock recover" comes first.
func TestRecoverStraightAfterAStartHearsOfTheNodesThatHaveItAsASeed(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Shards: 1})
	c.setBudget("7", 70)
	seed, owner := c.newProcess(), c.newProcess()
	owner.run("--cluster", c.ClusterName(), "--join", c.addr(0)+","+seed.addr).awaitReady(2)
	fence := c.fenceAt(owner.addr)
	c.kill(0)
	owner.await("it has lost its quorum", func(s api.Status) bool { return !s.Quorum })

	c.must(owner.cmd.Process.Signal(syscall.SIGSTOP))
	c.awaitAnswers(seed.run("--cluster", c.ClusterName()).addr)
	defer time.AfterFunc(300*time.Millisecond, func() { owner.cmd.Process.Signal(syscall.SIGCONT) }).Stop()
	c.command("recover", seed.addr, "--stopped", "n0")
	seed.awaitReady(2)
	if tables, err := c.admin.Tables(t.Context(), seed.addr); err != nil || tables.Of("7").Budget != 70 {
		t.Errorf("the settings are %v: %v", tables, err)
	}
	if next := c.fenceAt(seed.addr); next <= fence {
		t.Errorf("the fence went from %#x to %#x", fence, next)
	}
}

// Only a node that is no coordinator has the new one as a seed.
func TestInitHearsOfAHealthyOwnerThatHasItsNodeAsASeed(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Shards: 2})
	seed := c.newProcess()
	c.newProcess().run("--cluster", c.ClusterName(), "--join", c.addr(0)+","+seed.addr).awaitReady(2)
	c.awaitAnswers(seed.run("--cluster", c.ClusterName()).addr)
	localtest.WantMistake(t, "init "+seed.addr, "already belongs to the cluster")
}

// The new node has been given another etcd, and has no seeds.
func TestInitHearsOfAHealthyNodeOfAnotherExternalEtcd(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := cluster{TB: t}
	seed, live := c.newProcess(), c.newProcess()
	c.foundThenAddSeed(live, etcdtest.Start(t), seed.addr)
	c.awaitAnswers(seed.run("--cluster", "ledger", "--etcd", etcdtest.Start(t)).addr)
	localtest.WantMistake(t, "init "+seed.addr, "already belongs to the cluster")
}

func TestInitRefusesTwoDifferentBackups(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 2, Shards: 3})
	other := filepath.Join(t.TempDir(), "other.json")
	c.command("backup", "--addr", c.addr(0), other)
	file, fences := c.backUp()
	c.kill(0, 1)
	c.empty(0, 1)
	c.restoreInto(c.Nodes()[0].Dir, other, fences)
	c.restoreInto(c.Nodes()[1].Dir, file, fences)
	c.start(0, 1)
	c.awaitAnswers(c.Seeds()...)
	localtest.WantMistake(t, "init "+c.addr(0), "different backups")
}

// The day's backup is taken. Later the cluster is recovered, and later still all its folders are lost.
func TestFencesRiseWhenABackupFromBeforeARecoveryIsRestored(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	file, _ := c.backUp()
	c.kill(1, 2)
	c.eventually("the quorum is lost", func() bool { s, err := c.admin.Status(t.Context(), c.addr(0)); return err == nil && !s.Quorum })
	c.command("recover", c.addr(0), "--stopped", "n1,n2")
	c.fences(3)
	fences := c.fences(3)

	c.kill(0)
	c.empty(0, 1, 2)
	localtest.WantMistake(t, "restore "+file+" --dir "+c.Nodes()[0].Dir, "--above-fence")
	c.restoreInto(c.Nodes()[0].Dir, file, fences)
	c.start(0, 1, 2)
	c.command(append([]string{"init"}, c.Seeds()...)...)
	c.fencesRose(fences)
}

// startOnExternalEtcd returns three nodes that can go on for minutes without that etcd.
func startOnExternalEtcd(t *testing.T) (c cluster, etcd string) {
	etcd = etcdtest.Start(t)
	c = start(t, local.Config{Nodes: 3, Shards: 3, Etcd: etcd})
	c.eventually("three nodes grant the leases", func() bool {
		m, err := placement.NewView(etcdtest.Store(t, etcd), 3).Refresh(t.Context())
		return err == nil && len(m.Chosen.Nodes) == 3
	})
	return c, etcd
}

// To the new node, an etcd that has come back empty is the same as another one.
func TestAnEmptyEtcdGetsNoSecondClusterBesideLiveNodes(t *testing.T) {
	t.Parallel()
	c, _ := startOnExternalEtcd(t)
	held, _ := c.hold(c.dial(), 0)
	empty := etcdtest.Start(t)
	p := c.newProcess().run("--cluster", c.ClusterName(), "--etcd", empty, "--join", strings.Join(c.Seeds(), ","))
	// This one knows of the old nodes only through the first.
	q := c.newProcess().run("--cluster", c.ClusterName(), "--etcd", empty, "--join", p.addr)
	c.awaitAnswers(p.addr, q.addr)
	for _, addr := range []string{q.addr, p.addr} {
		localtest.WantMistake(t, "init "+addr, "already belongs to the cluster")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if client, err := rowlock.Dial(ctx, []string{p.addr, q.addr}); err == nil {
			client.Close()
			t.Fatal("a new node serves")
		}
	}
	if holds, err := placement.HoldsCluster(t.Context(), etcdtest.Store(t, empty)); holds || err != nil {
		t.Errorf("the empty etcd holds a cluster: %v, %v", holds, err)
	}
	c.must(held.Validate(t.Context()))
}

func TestInitWaitsForANodeThatListensAndDoesNotAnswer(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Shards: 1})
	c.must(c.Signal(0, syscall.SIGSTOP))
	p := c.newProcess().run("--cluster", c.ClusterName(), "--join", c.addr(0))
	c.awaitAnswers(p.addr)
	localtest.WantMistake(t, "init --timeout 4s "+p.addr, "no answer from "+c.addr(0))
	c.must(c.Signal(0, syscall.SIGCONT))
	localtest.WantMistake(t, "init "+p.addr, "already belongs to the cluster")
}

func TestInitFoundsAClusterInAnExternalEtcdOnce(t *testing.T) {
	t.Parallel()
	c, etcd := cluster{TB: t}, etcdtest.Start(t)
	flags := []string{"--cluster", "ledger", "--etcd", etcd, "--shards", "5", "--budget", "70"}
	first, second := c.newProcess().run(flags...), c.newProcess().run(flags...)
	first.awaitComplaint("rowlock init")
	localtest.WantMistake(t, "init --shards 6 "+first.addr, "was started with --shards 5")
	c.command("init", first.addr, second.addr)
	if s := second.awaitReady(2); s.Shards != 5 || s.Defaults.Budget != 70 {
		t.Errorf("the status is %+v", s)
	}
	localtest.WantMistake(t, "init "+second.addr, "founded only once")
}

func TestNodesOutliveTheDeletionOfTheirKeysInEtcd(t *testing.T) {
	t.Parallel()
	c, etcd := startOnExternalEtcd(t)
	deleteEverything(t, etcd)
	for i := range 3 {
		c.eventually("the node says that etcd has lost its cluster", func() bool {
			if !c.Running(i) {
				t.Fatalf("n%d has ended", i)
			}
			s, err := c.admin.Status(t.Context(), c.addr(i))
			return err == nil && !s.Quorum
		})
	}
	localtest.WantMistake(t, "init "+c.addr(0), "already belongs to the cluster")
}

// The old nodes see the deletion, and serve on without etcd. A node that starts later sees only what is left.
func TestANewNodeDoesNotJoinAnEtcdThatHasLostARecord(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"shards/0", "grantors"} {
		t.Run(key, func(t *testing.T) {
			t.Parallel()
			c, etcd := startOnExternalEtcd(t)
			s := etcdtest.Store(t, etcd)
			c.eventually("etcd says that every shard has been placed", func() bool {
				m, err := placement.NewView(s, 3).Refresh(t.Context())
				return err == nil && m.Placed
			})
			held, _ := c.hold(c.dial(), 0)
			_, err := s.Do(t.Context(), clientv3.OpDelete("/rowlock/map/"+key))
			c.must(err)
			p := c.newProcess().run("--cluster", c.ClusterName(), "--etcd", etcd)
			p.await("the new node says what is missing", func(s api.Status) bool {
				if s.Quorum {
					t.Fatalf("the new node has joined: %+v", s)
				}
				log, _ := os.ReadFile(p.log)
				return strings.Contains(string(log), key+" has been deleted")
			})
			c.must(held.Validate(t.Context()))
		})
	}
}

// etcdRecords are the kinds of record in an external etcd, as prefixes of their keys.
var etcdRecords = []string{"map/shards/", "map/tables/", "map/placed", "map/grantors", "map/version", "members/", "census", "cluster", "leases"}

var everyDeletion = flag.Bool("every-deletion", false, "delete every subset of the kinds of record from an external etcd, and not just a few")

// Some nodes run on, one is restarted and one is new. Then all are restarted. Whoever serves must have forgotten nothing.
func TestNoDeletionFromAnExternalEtcdCostsALockAFenceOrASetting(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	subsets := [][]string{{"map/tables/"}, {"map/shards/", "map/placed"}, {"map/shards/", "map/tables/", "map/placed", "map/grantors", "members/", "leases"},
		{"members/", "census", "leases"}}
	if *everyDeletion {
		subsets = [][]string{nil}
		for _, kind := range etcdRecords {
			for _, subset := range subsets {
				subsets = append(subsets, append(slices.Clone(subset), kind))
			}
		}
	}
	for _, kinds := range subsets {
		t.Run(strings.ReplaceAll(strings.Join(kinds, "+"), "/", ""), func(t *testing.T) {
			t.Parallel()
			etcd := etcdtest.Start(t)
			c := start(t, local.Config{Nodes: 4, Shards: 3, Etcd: etcd})
			fences := c.fences(3)
			fences = c.fencesRose(fences)
			var held []*rowlock.Txn
			for client := c.dial(); len(held) < len(fences); {
				txn, _ := c.hold(client, rowlock.Table(len(held)))
				held = append(held, txn)
			}
			c.setBudget("7", 70)
			deleteRecords(t, etcdtest.Store(t, etcd), kinds)

			c.kill(3)
			c.start(3)
			fresh := c.newProcess().run("--cluster", c.ClusterName(), "--etcd", etcd)
			c.wantNothingForgotten(append(c.Seeds(), fresh.addr), held, fences)
			ofTheMap := func(kind string) bool { return strings.HasPrefix(kind, "map/") }
			if log, _ := os.ReadFile(fresh.log); slices.ContainsFunc(kinds, ofTheMap) && strings.Contains(string(log), "incarnation=") {
				t.Error("the new node has joined")
			}
			c.kill(everyNode(4)...)
			c.start(everyNode(4)...)
			c.wantNothingForgotten(append(c.Seeds(), fresh.addr), held, fences)
		})
	}
}

func deleteRecords(t *testing.T, s *store.Store, kinds []string) {
	var deletions []clientv3.Op
	for _, kind := range kinds {
		deletions = append(deletions, clientv3.OpDelete("/rowlock/"+kind, clientv3.WithPrefix()))
	}
	_, err := s.Do(t.Context(), deletions...)
	if err == nil && slices.Contains(kinds, "leases") {
		_, err = store.Hedge(t.Context(), s, func(ctx context.Context, conn *grpc.ClientConn) (any, error) {
			leases := pb.NewLeaseClient(conn)
			all, err := leases.LeaseLeases(ctx, &pb.LeaseLeasesRequest{})
			for _, l := range all.GetLeases() {
				_, _ = leases.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: l.ID}) // a copy of this call may have done so
			}
			return nil, err
		})
	}
	if err != nil {
		t.Fatal(err)
	}
}

// wantNothingForgotten asks each node for some seconds. It need not answer, but what it grants or says must be true.
// Each transaction holds key 1 of one of the first tables, which have had the fences.
func (c cluster) wantNothingForgotten(addrs []string, held []*rowlock.Txn, fences []int64) {
	ctx, cancel := context.WithTimeout(c.Context(), 5*time.Second)
	defer cancel()
	ask := func(addr string) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if tables, err := c.admin.Tables(ctx, addr); err == nil && tables.Of("7").Budget != 70 {
			c.Errorf("%s has the settings %v", addr, tables)
		}
	}
	lock := func(addr string, table int) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		client, err := rowlock.Dial(ctx, []string{addr})
		if err != nil {
			return
		}
		defer client.Close()
		txn := client.Begin()
		defer txn.Release(ctx)
		if grant, err := txn.TryLock(ctx, rowlock.Table(table), rowlock.Exclusive, rowlock.Int(1)); err != nil {
			return
		} else if grant.Fence <= fences[table] {
			c.Errorf("through %s, table %d's fence went from %#x to %#x", addr, table, fences[table], grant.Fence)
		}
		if held[table].Validate(ctx) == nil {
			c.Errorf("through %s, a key of table %d is held twice", addr, table)
		}
	}
	var askers sync.WaitGroup
	for _, addr := range addrs {
		for table := range len(held) + 1 {
			askers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
					if table == len(held) {
						ask(addr)
					} else {
						lock(addr, table)
					}
				}
			})
		}
	}
	askers.Wait()
}

func TestOfTwoInitsAtOnceWithDifferentCoordinatorsOneFails(t *testing.T) {
	t.Parallel()
	c := cluster{TB: t}
	a, b := c.newProcess(), c.newProcess()
	flags := []string{"--cluster", "ledger", "--join", a.addr + "," + b.addr}
	c.awaitAnswers(a.run(flags...).addr, b.run(flags...).addr)
	errs := make(chan error)
	for _, p := range []*process{a, b} {
		go func() {
			_, err := c.admin.Init(t.Context(), p.addr, api.Init{Coordinators: []string{p.addr}, Shards: 2})
			errs <- err
		}()
	}
	if first, second := <-errs, <-errs; first == nil && second == nil {
		t.Fatal("both founded a cluster")
	} else if first != nil && second != nil {
		c.command("init", a.addr) // on a slow machine, each may have found the other silent
	}
	if a.awaitReady(2).Cluster != b.awaitReady(2).Cluster {
		t.Error("there are two clusters")
	}
}

func TestNoRecordInAnExternalEtcdEndsANode(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for name, record := range map[string][2]string{
		"a shard that is no JSON":  {"map/shards/0", "{"},
		"an epoch beyond any":      {"map/shards/0", `{"owner": {"id": "x"}, "epoch": 18446744073709551615}`},
		"a member that is no JSON": {"members/x", "{"},
		"settings out of bounds":   {"map/tables/default", `{"budget": -5, "exact_limit": -5, "policy": "x", "lease_ms": -1}`},
		"shards below none":        {"cluster", `{"id": "ID", "group": "ID", "shards": -1}`},
		"grantors that are none":   {"map/grantors", `{"version": -1, "nodes": [{}, {}, {"addr": "\u0000"}, {"addr": "ADDR"}, {"addr": "ADDR"}, {}, {}]}`},
		"coordinators":             {"map/coordinators", `{"version": 9, "nodes": [{"addr": "ADDR"}], "move": {"to": {"addr": "ADDR"}}}`},
		"a member beyond bounds":   {"members/x", `{"id": "y", "addr": "ADDR", "capacity": 1e308, "floor": 18446744073709551615}`},
		"a move to nowhere":        {"map/shards/0", `{"owner": {"id": "x"}, "epoch": 9, "inherit": true, "next": {"id": "x"}}`},
		"no shards":                {"cluster", `{"id": "ID", "group": "ID"}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			etcd := etcdtest.Start(t)
			c := start(t, local.Config{Nodes: 2, Shards: 2, Etcd: etcd})
			value := strings.NewReplacer("ID", c.status().Cluster, "ADDR", c.addr(0)).Replace(record[1])
			c.kill(1)
			_, err := etcdtest.Store(t, etcd).Do(t.Context(), clientv3.OpPut("/rowlock/"+record[0], value),
				clientv3.OpPut("/rowlock/map/version", ""), clientv3.OpPut("/rowlock/census", ""))
			c.must(err)
			c.start(1) // so that one node follows the change, and the other reads it afresh
			c.awaitAnswers(c.addr(1))
			for range 2 {
				for i := range 2 {
					if _, err := c.admin.Status(t.Context(), c.addr(i)); err != nil {
						t.Fatalf("n%d: %v", i, err)
					}
				}
				time.Sleep(time.Second)
			}
		})
	}
}

func TestTwoNodesOfOneNameAreKeptApart(t *testing.T) {
	t.Parallel()
	c := cluster{TB: t}
	first := c.newProcess().run("--cluster", "ledger", "--name", "n0")
	as := func(name string) []string {
		return []string{"--cluster", "ledger", "--join", first.addr, "--name", name}
	}
	second, third := c.newProcess().run(as("n1")...), c.newProcess().run(as("n1")...)
	c.awaitAnswers(first.addr, second.addr, third.addr)
	localtest.WantMistake(t, "init "+first.addr+" "+second.addr+" "+third.addr, "are both called n1")
	third.kill()
	c.command("init", first.addr, "--shards", "3")
	first.awaitReady(2)

	third.run(as("n1")...)
	c.eventually("the second of that name is refused", func() bool {
		log, _ := os.ReadFile(third.log)
		return strings.Contains(string(log), "is called n1 too")
	})
	third.kill()

	// A machine that is being replaced may keep its name meanwhile, but a command must then be told which is meant.
	c.command("drain", "n1", "--addr", first.addr)
	third.run(append(as("n1"), "--scratch")...).awaitReady(3) // or the two that are killed below could be a majority of the keepers
	localtest.WantMistake(t, "drain n1 --addr "+first.addr, "are both called n1")
	c.command("drain", third.addr, "--addr", first.addr)

	// The name of a node that is dead is free, though its record may still be there.
	second.kill()
	third.kill()
	c.newProcess().run(as("n1")...).awaitReady(2)
}

func TestOfTwoNodesOfOneNameThatJoinAtOnceOneIsRefused(t *testing.T) {
	c := start(t, local.Config{Shards: 1})
	for round := range 10 {
		a, b := c.newProcess(), c.newProcess()
		flags := []string{"--cluster", c.ClusterName(), "--join", c.addr(0), "--name", "twin" + strconv.Itoa(round)}
		a.run(flags...)
		b.run(flags...)
		c.eventually("one of the two is refused", func() bool {
			first, _ := os.ReadFile(a.log)
			second, _ := os.ReadFile(b.log)
			logs := string(first) + string(second)
			if strings.Count(logs, "incarnation=") == 2 {
				t.Fatal("both have joined")
			}
			return strings.Contains(logs, "a --name of its own")
		})
		a.kill()
		b.kill()
	}
}

// All the nodes have the same seeds, and the grantors' calls do not get through.
func TestInitHearsOfAHealthyOwnerThoughItsNodeIsCutOffFromTheGrantors(t *testing.T) {
	t.Parallel()
	var seedless atomic.Bool
	c, network := startBehindProxies(t, local.Config{Nodes: 5, Coordinators: 3, Shards: 5, Wrap: func(_ int, argv []string) []string {
		if i := slices.Index(argv, "--join"); seedless.Load() {
			return slices.Delete(argv, i, i+2)
		}
		return argv
	}})
	c.awaitEven()
	c.kill(4)
	c.empty(4)
	defer network.apart([]int{4}, []int{0, 1, 2})()
	seedless.Store(true)
	c.start(4)
	c.awaitAnswers(c.addr(4))
	if founded, err := c.admin.Init(t.Context(), c.addr(4), api.Init{Coordinators: []string{c.addr(4)}, Shards: 1}); err == nil {
		t.Errorf("n4 has founded %s, although n3 has it as a seed and can reach it", founded.Cluster)
	}
}

// Neither reaches the other, and the seed that they have in common is silent.
func TestTwoInitsBesideASilentSeedBothRefuse(t *testing.T) {
	t.Parallel()
	c := cluster{TB: t}
	a, b, dead := c.newProcess(), c.newProcess(), c.newProcess()
	flags := []string{"--cluster", "ledger", "--join", dead.addr}
	c.awaitAnswers(a.run(flags...).addr, b.run(flags...).addr)
	errs := make(chan error)
	for _, p := range []*process{a, b} {
		go func() {
			_, err := c.admin.Init(t.Context(), p.addr, api.Init{Coordinators: []string{p.addr}, Shards: 2})
			errs <- err
		}()
	}
	for range 2 {
		if err := <-errs; err == nil || !strings.HasPrefix(err.Error(), api.NoAnswer+" "+dead.addr) || !strings.Contains(err.Error(), "without that seed") {
			t.Errorf("an init got %v", err)
		}
	}
	dead.run(flags...)
	c.command("init", a.addr)
	if a.awaitReady(3).Cluster != b.awaitReady(3).Cluster {
		t.Error("there are two clusters")
	}
}

func TestInitRefusesBesideANodeOfAnotherExternalEtcd(t *testing.T) {
	t.Parallel()
	c := cluster{TB: t}
	seed := c.newProcess().run("--cluster", "ledger", "--etcd", etcdtest.Start(t))
	p := c.newProcess().run("--cluster", "ledger", "--etcd", etcdtest.Start(t), "--join", seed.addr)
	c.awaitAnswers(seed.addr, p.addr)
	localtest.WantMistake(t, "init "+p.addr, "start both with the same --etcd")
}

// A recluse is a node that reaches its seed, and that no other node can reach.
type recluse struct {
	*process
	advertised string
}

// newRecluses returns n0 and n1, and their seed n2.
func (c cluster) newRecluses() (a, b recluse, common *process) {
	common = c.newProcess().run("--cluster", "ledger", "--name", "n2")
	run := func(name string) recluse {
		r := recluse{c.newProcess(), c.newProcess().addr}
		r.run("--cluster", "ledger", "--name", name, "--join", common.addr, "--advertise", r.advertised)
		return r
	}
	a, b = run("n0"), run("n1")
	c.awaitAnswers(a.addr, b.addr, common.addr)
	return a, b, common
}

// init asks again while a node is silent, as the command does.
func (r recluse) init() (err error) {
	for begun := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		_, err = r.admin.Init(r.Context(), r.addr, api.Init{Coordinators: []string{r.advertised}, Shards: 1, Closed: true})
		if err == nil || !strings.Contains(err.Error(), "where a node listens") || time.Since(begun) > patience {
			return err
		}
	}
}

// Each is the first by name of the nodes that it reaches.
func TestOfTwoInitsAtOnceThatReachOneNodeInCommonOneFails(t *testing.T) {
	t.Parallel()
	a, b, _ := cluster{TB: t}.newRecluses()
	errs := make(chan error)
	for _, r := range []recluse{a, b} {
		go func() { errs <- r.init() }()
	}
	if first, second := <-errs, <-errs; first == nil && second == nil {
		t.Error("both founded a cluster")
	}
}

// It has only promised, and cannot tell whether the first command has succeeded.
func TestANodeRemembersAnInitThroughARestartUntilItsFolderIsEmptied(t *testing.T) {
	t.Parallel()
	c := cluster{TB: t}
	a, b, common := c.newRecluses()
	parties := []membership.State{c.hello(a.addr).State, c.hello(common.addr).State}
	first, err := membership.PlanInit(record.Backup{Shards: 1}.First("ledger", []record.Node{parties[0].Node}), parties)
	c.must(err)
	_, err = c.admin.Take(t.Context(), common.addr, first.Rounds()[0].Request)
	c.must(err)
	restart := func() { c.awaitAnswers(common.run("--cluster", "ledger", "--name", "n2").addr) }
	common.kill()
	restart()
	if err := b.init(); err == nil || !strings.Contains(err.Error(), "may have founded a cluster there") {
		t.Fatalf("the second command got %v", err)
	}
	a.kill()
	common.kill()
	c.must(os.RemoveAll(common.dir))
	restart()
	c.must(b.init())
}

func TestAnInitThatHasFailedCanBeRepeatedWithoutTheNodeThatFailedIt(t *testing.T) {
	t.Parallel()
	c := cluster{TB: t}
	bad := c.newProcess().run("--cluster", "ledger", "--name", "n0")
	good := c.newProcess().run("--cluster", "ledger", "--name", "n1", "--join", bad.addr)
	c.awaitAnswers(bad.addr, good.addr)
	c.must(os.Mkdir(filepath.Join(bad.dir, "node.json.new"), 0o700))
	localtest.WantMistake(t, "init "+good.addr, "node.json")
	bad.kill()
	good.kill()
	c.command("init", good.run("--cluster", "ledger", "--name", "n1").addr)
}

// Its write can end at any time. The second command reaches it only as a seed.
func TestNoClusterIsFoundedBesideAnInitThatIsStillWriting(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := cluster{TB: t}
	stalled, other := c.newProcess(), c.newProcess()
	c.awaitAnswers(stalled.run("--cluster", "ledger", "--name", "n1").addr)
	c.stallDisk(stalled.dir)
	go c.admin.Init(t.Context(), stalled.addr, api.Init{Coordinators: []string{stalled.addr}, Shards: 1, Closed: true})
	c.awaitAnswers(other.run("--cluster", "ledger", "--name", "n0", "--join", stalled.addr).addr)
	localtest.WantMistake(t, "init "+other.addr, "did not agree")
}

// The only node that can reach it has no shards, and grants no leases.
func TestInitHearsOfAStandbyThoughItsNodeIsCutOffFromAllOthers(t *testing.T) {
	t.Parallel()
	var seedless atomic.Bool
	c, network := startBehindProxies(t, local.Config{Nodes: 5, Coordinators: 3, Shards: 3,
		Args: func(i int) []string { return []string{"--capacity", itoa(1 - i/3)} },
		Wrap: func(_ int, argv []string) []string {
			if i := slices.Index(argv, "--join"); seedless.Load() {
				return slices.Delete(argv, i, i+2)
			}
			return argv
		}})
	c.kill(4)
	c.empty(4)
	defer network.apart([]int{4}, []int{0, 1, 2})()
	time.Sleep(4 * time.Second) // so that n3 has settled on whom it calls
	seedless.Store(true)
	c.start(4)
	c.awaitAnswers(c.addr(4))
	if founded, err := c.admin.Init(t.Context(), c.addr(4), api.Init{Coordinators: []string{c.addr(4)}, Shards: 1}); err == nil {
		t.Errorf("n4 has founded %s, although n3 has it as a seed and can reach it", founded.Cluster)
	}
}
