package node_test

import (
	"context"
	"flag"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/proxy"
)

// These tests mostly wait for leases to run out, so even two cores can carry four at once.
func TestMain(m *testing.M) {
	flag.Set("test.parallel", "4")
	os.Exit(m.Run())
}

// A cluster is real processes, with the questions that tests ask of them.
type cluster struct {
	*local.Cluster
	testing.TB
	admin api.Client
}

const patience = localtest.Patience

func start(t testing.TB, cfg local.Config) cluster {
	return cluster{Cluster: localtest.Start(t, cfg), TB: t}
}

var itoa = strconv.Itoa

func index(name string) int {
	i, _ := strconv.Atoi(name[1:])
	return i
}

func (c cluster) addr(i int) string { return c.Nodes()[i].Addr }

func (c cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c cluster) eventually(what string, holds func() bool) {
	c.Helper()
	localtest.Eventually(c.TB, what, holds)
}

// status waits until the cluster is ready.
func (c cluster) status() (s api.Status) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	for !s.Ready {
		c.must(c.WaitReady(ctx))
		i := 0
		for !c.Running(i) {
			i++
		}
		s, _ = c.admin.Status(ctx, c.addr(i))
	}
	return s
}

// awaitEven waits until the cluster is ready, and no node has two shards more than another.
func (c cluster) awaitEven() (s api.Status) {
	c.Helper()
	c.eventually("shards are spread evenly", func() bool {
		s = c.status()
		byCount := func(a, b api.NodeStatus) int { return len(a.Shards) - len(b.Shards) }
		return byCount(slices.MaxFunc(s.Nodes, byCount), slices.MinFunc(s.Nodes, byCount)) <= 1
	})
	return s
}

func (c cluster) owner(via int, table rowlock.Table) api.Owner {
	c.Helper()
	var o api.Owner
	c.eventually("a table's owner is known", func() bool {
		var err error
		o, err = c.admin.Owner(c.Context(), c.addr(via), table.String())
		return err == nil
	})
	return o
}

func (c cluster) find(is func(api.NodeStatus) bool) (found api.NodeStatus) {
	c.Helper()
	c.eventually("a node has the role", func() bool {
		nodes := c.status().Nodes
		i := slices.IndexFunc(nodes, is)
		if i >= 0 {
			found = nodes[i]
		}
		return i >= 0
	})
	return found
}

func leads(n api.NodeStatus) bool { return n.Leader }

func (c cluster) dial() *rowlock.Client {
	c.Helper()
	return c.dialVia(everyNode(len(c.Nodes()))...)
}

func (c cluster) dialVia(nodes ...int) *rowlock.Client {
	c.Helper()
	var seeds []string
	for _, i := range nodes {
		seeds = append(seeds, c.addr(i))
	}
	return c.dialSeeds(seeds...)
}

// dialSeeds waits for one of them to have joined.
func (c cluster) dialSeeds(seeds ...string) (client *rowlock.Client) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	// A long lease, so that a test that is itself short of CPU does not lose its locks.
	c.eventually("a seed answers", func() bool {
		client, _ = rowlock.Dial(ctx, seeds, rowlock.WithLease(10*time.Second))
		return client != nil
	})
	c.Cleanup(func() { client.Close() })
	return client
}

// hold locks key 1 of a table in a new transaction, and returns that with its fence.
func (c cluster) hold(client *rowlock.Client, table rowlock.Table) (*rowlock.Txn, int64) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	txn := client.Begin()
	grant, err := txn.Lock(ctx, table, rowlock.Exclusive, rowlock.Int(1))
	c.must(err)
	return txn, grant.Fence
}

// holdMany locks that many keys of a table in a new transaction.
func (c cluster) holdMany(table rowlock.Table, keys int64) *rowlock.Txn {
	c.Helper()
	txn, batch := c.dial().Begin(), []rowlock.Key{}
	for key := range keys {
		batch = append(batch, rowlock.Int(2*key))
		if len(batch) == 10_000 || key == keys-1 {
			_, err := txn.Lock(c.Context(), table, rowlock.Exclusive, batch...)
			c.must(err)
			batch = batch[:0]
		}
	}
	return txn
}

// fences returns a fresh fence from each of the first n tables.
func (c cluster) fences(n int) (fences []int64) {
	c.Helper()
	client := c.dial()
	defer client.Close()
	for table := range rowlock.Table(n) {
		txn, fence := c.hold(client, table)
		c.must(txn.Release(c.Context()))
		fences = append(fences, fence)
	}
	return fences
}

func (c cluster) fencesRose(before []int64) []int64 {
	c.Helper()
	after := c.fences(len(before))
	for table := range before {
		if after[table] <= before[table] {
			c.Errorf("table %d's fence went from %#x to %#x", table, before[table], after[table])
		}
	}
	return after
}

func everyNode(n int) (nodes []int) {
	for i := range n {
		nodes = append(nodes, i)
	}
	return nodes
}

// kill ends the nodes at one instant, as far as the others can tell.
func (c cluster) kill(nodes ...int) {
	c.Helper()
	for _, i := range nodes {
		c.must(c.Signal(i, syscall.SIGSTOP))
	}
	for _, i := range nodes {
		c.must(c.Kill(i))
	}
}

func (c cluster) start(nodes ...int) {
	c.Helper()
	for _, i := range nodes {
		c.must(c.StartNode(i))
	}
}

func (c cluster) empty(nodes ...int) {
	c.Helper()
	for _, i := range nodes {
		c.must(os.RemoveAll(c.Nodes()[i].Dir))
	}
}

// command runs the binary, which must succeed.
func (c cluster) command(args ...string) {
	c.Helper()
	if out, err := exec.Command(localtest.Binary(c), args...).CombinedOutput(); err != nil {
		c.Fatalf("%v: %v: %s", args, err, out)
	}
}

// waitsFor checks that one node's status and log both have a text, and what to do about it.
// Until then, none of the idle nodes may have a quorum.
func (c cluster) waitsFor(via int, text string, idle ...int) {
	c.Helper()
	advice := regexp.MustCompile(regexp.QuoteMeta(text) + `.*run \\?"rowlock (recover|init)`)
	before, _ := os.ReadFile(c.Nodes()[via].Log)
	c.eventually("the status and the log wait for "+text, func() bool {
		for _, i := range idle {
			if s, _ := c.admin.Status(c.Context(), c.addr(i)); s.Quorum {
				c.Fatalf("n%d has a quorum: %+v", i, s)
			}
		}
		s, _ := c.admin.Status(c.Context(), c.addr(via))
		log, _ := os.ReadFile(c.Nodes()[via].Log)
		return advice.MatchString(s.Problem) && advice.Match(log[len(before):])
	})
}

// proxies are a network that a test can partition.
type proxies struct{ *proxy.Network }

// newProxies returns a network, and the local.Config.Started by which it learns who dials it.
func newProxies(t testing.TB) (proxies, func(local.Node)) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells a proxy who has dialled it")
	}
	var mu sync.Mutex
	pids := map[string]int{}
	network := proxy.New(func() map[string]int {
		mu.Lock()
		defer mu.Unlock()
		return maps.Clone(pids)
	})
	t.Cleanup(network.Close)
	return proxies{network}, func(n local.Node) {
		mu.Lock()
		defer mu.Unlock()
		pids[n.Name] = n.PID
	}
}

func startBehindProxies(t testing.TB, cfg local.Config) (cluster, proxies) {
	network, started := newProxies(t)
	cfg.Started = started
	cfg.Front = func(i int, p local.Ports) (_ local.Ports, err error) {
		for _, addr := range []*string{&p.Addr, &p.HTTP, &p.Etcd, &p.Peer} {
			if err == nil {
				*addr, err = network.Front("n"+itoa(i), *addr)
			}
		}
		return p, err
	}
	return start(t, cfg), network
}

// apart cuts two sets of nodes off from each other. The test's own clients reach both.
func (p proxies) apart(a, b []int) (heal func()) {
	names := func(nodes []int) (names []string) {
		for _, i := range nodes {
			names = append(names, "n"+itoa(i))
		}
		return names
	}
	there, back := p.Add(proxy.Fault{From: names(a), To: names(b), Block: true}), p.Add(proxy.Fault{From: names(b), To: names(a), Block: true})
	return func() { there(); back() }
}

// term stops node i as an operator would.
func (c cluster) term(i int) {
	c.Helper()
	ended := c.Ended(i)
	c.must(c.Signal(i, syscall.SIGTERM))
	select {
	case <-ended:
	case <-time.After(patience):
		c.Fatalf("n%d did not stop", i)
	}
}

// saveDisk copies node i's folder, and returns a function that puts the copy in its place.
func (c cluster) saveDisk(i int) (restore func()) {
	c.Helper()
	dir, saved := c.Nodes()[i].Dir, filepath.Join(c.TempDir(), "disk")
	c.must(c.Kill(i))
	c.must(os.CopyFS(saved, os.DirFS(dir)))
	c.must(c.StartNode(i))
	return func() {
		c.must(os.RemoveAll(dir))
		c.must(os.Rename(saved, dir))
	}
}

func (c cluster) setBudget(table string, budget int) {
	c.Helper()
	_, err := c.admin.SetTable(c.Context(), c.addr(0), api.TableChange{Table: table, Budget: &budget})
	c.must(err)
}

func (c cluster) wantBudget(via int, table string, want int) {
	c.Helper()
	tables, err := c.admin.Tables(c.Context(), c.addr(via))
	c.must(err)
	if tables.Of(table).Budget != want {
		c.Errorf("n%d has the settings %v, want a budget of %d for table %s", via, tables, want, table)
	}
}

// makeHistory changes a setting, and takes a fence in each of the first n tables.
// The function that it returns waits until the cluster is ready, and checks that it has forgotten neither.
func (c cluster) makeHistory(n int) (wantKept func()) {
	c.Helper()
	c.setBudget("7", 70)
	fences := c.fences(n)
	return func() {
		c.Helper()
		c.status()
		c.wantBudget(0, "7", 70)
		c.fencesRose(fences)
	}
}
