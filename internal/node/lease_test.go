package node_test

import (
	"context"
	"errors"
	"flag"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
	"rowlock/internal/core/lease"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/proxy"
	"rowlock/lab/suite"
)

var outage = flag.Duration("outage", lease.Mandate+2*lease.Max, "for how long a test takes an external etcd away")

// holdEverywhere takes a lock in each of so many shards. The function that it returns checks that none was lost.
func (c cluster) holdEverywhere(shards int) (wantKept func()) {
	client := c.dial()
	var held []*rowlock.Txn
	for shard := range shards {
		txn, _ := c.hold(client, rowlock.Table(100*shards+shard))
		held = append(held, txn)
	}
	return func() {
		c.Helper()
		for _, txn := range held {
			c.must(txn.Validate(c.Context()))
		}
	}
}

func (c cluster) logged(node int, text string) bool {
	log, _ := os.ReadFile(c.Nodes()[node].Log)
	return strings.Contains(string(log), text)
}

func TestWhileEtcdIsAwayEveryoneKeepsServingAndAFailoverWaits(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 4, Shards: 4})
	lost := rowlock.Table(c.status().Nodes[3].Shards[0])
	wantKept := c.holdEverywhere(4)
	var heals []func()
	for _, n := range c.Nodes() {
		heals = append(heals, network.Add(proxy.Fault{Port: n.Listen.Etcd, Block: true}), network.Add(proxy.Fault{Port: n.Listen.Peer, Block: true}))
	}
	time.Sleep(2 * lease.Max)
	if s, _ := c.admin.Status(t.Context(), c.addr(0)); s.Quorum {
		t.Fatal("etcd still has a quorum")
	}
	wantKept()
	before := c.fences(4)

	c.must(c.Kill(3))
	ctx, cancel := context.WithTimeout(t.Context(), lease.Max)
	defer cancel()
	if _, err := c.dialVia(0).Begin().Lock(ctx, lost, rowlock.Exclusive, rowlock.Int(2)); err == nil {
		t.Error("a shard changed hands without etcd")
	}
	for _, heal := range heals {
		heal()
	}
	c.fencesRose(before)
}

func TestASettingReachesAnOwnerThatCannotReachEtcd(t *testing.T) {
	suite.Long(t)
	for _, kind := range []string{"embedded", "external"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			network, started := newProxies(t)
			cfg := local.Config{Nodes: 4, Shards: 4, Started: started}
			if kind == "external" {
				var err error
				if cfg.Etcd, err = network.Front("etcd", etcdtest.Start(t)); err != nil {
					t.Fatal(err)
				}
			} else {
				cfg.Front = func(_ int, p local.Ports) (_ local.Ports, err error) {
					p.Etcd, err = network.Front("etcd", p.Etcd)
					return p, err
				}
			}
			c := start(t, cfg)
			c.awaitEven()
			table := rowlock.Table(c.find(func(n api.NodeStatus) bool { return n.Name == "n3" }).Shards[0])
			client := c.dial()
			held, _ := c.hold(client, table)
			coarsens := func() bool {
				wide, other := client.Begin(), client.Begin()
				defer wide.Release(t.Context())
				defer other.Release(t.Context())
				_, err := wide.Lock(t.Context(), table, rowlock.Exclusive, rowlock.Int(10), rowlock.Int(12), rowlock.Int(14))
				c.must(err)
				_, err = other.TryLock(t.Context(), table, rowlock.Exclusive, rowlock.Int(11), rowlock.Int(13))
				return errors.Is(err, rowlock.ErrConflict)
			}

			heal := network.Add(proxy.Fault{From: []string{"n3"}, To: []string{"etcd"}, Block: true})
			c.setBudget(table.String(), 2)
			c.eventually("the owner goes by the new budget", coarsens)
			c.eventually("the status names the owner", func() bool {
				s, _ := c.admin.Status(t.Context(), c.addr(0))
				return !s.Ready && strings.Contains(s.Problem, "cannot reach etcd: n3")
			})
			heal()
			c.setBudget(table.String(), 100)
			c.eventually("it follows etcd again", func() bool { return !coarsens() })
			c.must(held.Validate(t.Context()))
		})
	}
}

func TestStalledDisksCostNoLeaseAndHoldUpNoFailover(t *testing.T) {
	t.Parallel()
	c, _ := startBehindProxies(t, local.Config{Nodes: 4, Shards: 4})
	nodes, before := c.status().Nodes, c.fences(4)
	bystander, _ := c.hold(c.dial(), rowlock.Table(400+nodes[0].Shards[0]))
	ctx, resume := context.WithCancel(t.Context())
	var disks sync.WaitGroup
	var stalled atomic.Int64
	for _, n := range c.Nodes()[:3] {
		disks.Go(func() { stalled.Add(int64(local.DelayWrites(ctx, n.Dir, time.Hour))) })
	}
	time.Sleep(100 * time.Millisecond)
	c.must(c.Kill(3))
	c.fencesRose(before)
	time.Sleep(lease.Max)
	c.must(bystander.Validate(t.Context()))
	resume()
	disks.Wait()
	if stalled.Load() < 2 {
		t.Errorf("only %d coordinators were waiting for their disks", stalled.Load())
	}
}

func TestAnOwnerWhosePortIsDeadIsReplacedAndSaysWhy(t *testing.T) {
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 4, Shards: 4})
	table := rowlock.Table(c.status().Nodes[3].Shards[0])
	old, fence := c.hold(c.dial(), table)
	heal := network.Add(proxy.Fault{Port: c.Nodes()[3].Listen.Addr, Block: true})
	if _, next := c.hold(c.dialVia(0), table); old.Err() == nil || next <= fence {
		t.Errorf("the key has a new holder with fence %#x, and the old one (%#x) has the error %v", next, fence, old.Err())
	}
	if err := c.admin.Ready(t.Context(), c.Nodes()[3].Listen.HTTP); err == nil {
		t.Error("the node says that it is ready")
	}
	c.eventually("the lapse is logged", func() bool { return c.logged(3, "cannot connect to this node") })
	heal()
	c.awaitEven()
}

func TestClientsThatCannotReachAnOwnerDeposeNobody(t *testing.T) {
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 3, Shards: 3})
	wantKept := c.holdEverywhere(3)
	heal := network.Add(proxy.Fault{From: []string{""}, To: []string{"n1"}, Block: true}) // this process is no host
	time.Sleep(lease.Max + time.Second)
	heal()
	wantKept()

	resp, err := http.Get("http://" + c.Nodes()[0].HTTP + "/metrics")
	c.must(err)
	defer resp.Body.Close()
	page, _ := io.ReadAll(resp.Body)
	if want := `rowlock_owner_unreachable_reports_total{owner="` + c.addr(1) + `"}`; !strings.Contains(string(page), want) {
		t.Errorf("another node's metrics do not have %s", want)
	}
}

func TestTheLeaseIsAClusterSetting(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	wantKept := c.holdEverywhere(3)
	for _, bad := range []api.TableChange{{Table: record.Default, LeaseMs: new(int64(3001))}, {Table: "7", LeaseMs: new(int64(1000))}} {
		if _, err := c.admin.SetTable(t.Context(), c.addr(0), bad); err == nil {
			t.Errorf("table %s took a lease of %d ms", bad.Table, *bad.LeaseMs)
		}
	}
	c.command("lease", "--addr", c.addr(0), "3s")
	c.eventually("the lease is longer", func() bool { return c.status().Nodes[2].Stats.LeaseMs > 2500 })

	// At the default this pause would be a failover.
	c.must(c.Signal(2, syscall.SIGSTOP))
	time.Sleep(time.Second)
	c.must(c.Signal(2, syscall.SIGCONT))
	wantKept()

	c.kill(0, 1, 2)
	c.start(0, 1, 2)
	c.status()
	tables, err := c.admin.Tables(t.Context(), c.addr(0))
	c.must(err)
	if tables.Lease() != 3*time.Second {
		t.Errorf("after a full stop the lease is %v", tables.Lease())
	}
}

func TestWithAnExternalEtcdARollingRestartAbortsNobody(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Shards: 4, Etcd: "http://" + etcdtest.Start(t)})
	wantKept := c.holdEverywhere(4)
	for i := range 4 {
		c.term(i)
		c.start(i)
		c.status()
	}
	wantKept()
}

func TestWithAnExternalEtcdThatIsAwayEveryoneKeepsServing(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	network := proxy.New(func() map[string]int { return nil })
	t.Cleanup(network.Close)
	etcd := etcdtest.Start(t)
	front, err := network.Front("etcd", etcd)
	if err != nil {
		t.Fatal(err)
	}
	c := start(t, local.Config{Nodes: 4, Shards: 4, Etcd: "http://" + front})
	c.eventually("three nodes grant the leases", func() bool {
		m, err := placement.NewView(etcdtest.Store(t, etcd), 4).Refresh(t.Context())
		return err == nil && len(m.Chosen.Nodes) == 3
	})
	wantKept := c.holdEverywhere(4)
	heal := network.Add(proxy.Fault{Port: etcd, Block: true})
	time.Sleep(*outage)
	if s, _ := c.admin.Status(t.Context(), c.addr(0)); s.Quorum {
		t.Fatal("etcd still answers")
	}
	wantKept()
	heal()
	c.status()
	wantKept()
}

// awaitThreeChosen returns the nodes that grant leases, in a cluster of four shards with an external etcd.
func (c cluster) awaitThreeChosen(etcd *store.Store) (chosen record.Coordinators) {
	c.Helper()
	c.eventually("three nodes grant the leases", func() bool {
		m, err := placement.NewView(etcd, 4).Refresh(c.Context())
		chosen = m.Chosen
		return err == nil && len(chosen.Nodes) == 3 && !chosen.Unsettled
	})
	return chosen
}

// An etcd keeps every revision unless it is told to compact, and refuses all writes once they have filled it.
func TestAnIdleClusterWritesNothingToAnExternalEtcd(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	addr := etcdtest.Start(t)
	c, etcd := start(t, local.Config{Nodes: 4, Shards: 4, Etcd: "http://" + addr}), etcdtest.Store(t, addr)
	c.awaitThreeChosen(etcd)
	c.awaitEven()
	revision := func() int64 {
		list, err := placement.ReadMemberList(t.Context(), etcd)
		c.must(err)
		return list.Revision
	}
	// That is longer than a grantor may be silent, so they have also found each other alive.
	c.eventually("nothing is written for twice the longest lease", func() bool {
		before := revision()
		time.Sleep(2 * lease.Max)
		return revision() == before
	})

	dead := c.awaitThreeChosen(etcd).Nodes[0]
	c.kill(index(dead.Name))
	c.eventually("a dead grantor is replaced", func() bool { return !c.awaitThreeChosen(etcd).Has(dead.Addr) })
}

// One owner cannot reach etcd, and the list of those that grant leases changes. Everyone else is healthy.
// Either it keeps its lease or it is replaced, so its shard must serve again.
func TestAnOwnerThatIsRefusedEveryLeaseIsReplaced(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	wantServed := func(c cluster, via int, table rowlock.Table) {
		c.Helper()
		const within = 3 * (lease.Mandate + lease.Max)
		ctx, cancel := context.WithTimeout(c.Context(), within)
		defer cancel()
		if _, err := c.dialVia(via).Begin().Lock(ctx, table, rowlock.Exclusive, rowlock.Int(1)); err != nil {
			c.Errorf("table %d was not served in %v (%v). Its owner is still %+v", table, within, err, c.owner(via, table))
		}
	}
	cutOff := func(network proxies, name string) {
		network.Add(proxy.Fault{From: []string{name}, To: []string{"etcd"}, Block: true})
		network.Add(proxy.Fault{From: []string{"etcd"}, To: []string{name}, Block: true})
	}
	t.Run("an external etcd", func(t *testing.T) {
		t.Parallel()
		network, started := newProxies(t)
		etcd := etcdtest.Start(t)
		front, err := network.Front("etcd", etcd)
		if err != nil {
			t.Fatal(err)
		}
		c := start(t, local.Config{Nodes: 4, Shards: 4, Etcd: "http://" + front, Started: started})
		victim := c.awaitThreeChosen(etcdtest.Store(t, etcd)).Nodes[2].Name
		table := rowlock.Table(c.awaitEven().Nodes[index(victim)].Shards[0])
		cutOff(network, victim) // the only fault: the others drop the node from the list by themselves
		time.Sleep(2 * lease.Max)
		wantServed(c, (index(victim)+1)%4, table)
	})
	t.Run("a coordinator is moved", func(t *testing.T) {
		t.Parallel()
		network, started := newProxies(t)
		c := start(t, local.Config{Nodes: 5, Coordinators: 3, Shards: 5, Started: started, Front: func(_ int, p local.Ports) (_ local.Ports, err error) {
			p.Etcd, err = network.Front("etcd", p.Etcd)
			return p, err
		}})
		table := rowlock.Table(c.awaitEven().Nodes[4].Shards[0])
		cutOff(network, "n4")
		c.move(1, 0, 3)
		time.Sleep(lease.Max)
		wantServed(c, 1, table)
	})
}

func TestANodeThatKeepsStandingStillIsGivenNoShardsUntilThatEnds(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, besideCoordinator(2))
	table := rowlock.Table(c.awaitEven().Nodes[2].Shards[0])
	starve := func(times int) uint64 {
		for range times {
			c.must(c.Signal(2, syscall.SIGSTOP))
			time.Sleep(2 * lease.Long)
			c.must(c.Signal(2, syscall.SIGCONT))
			time.Sleep(lease.Max)
		}
		return c.owner(0, table).Epoch
	}
	if known, later := starve(2), starve(2); later != known {
		t.Errorf("its shard went from epoch %d to %d", known, later)
	}
	c.awaitEven()
}

func TestTheNodesSayWhenAnEarlierListOfGrantorsHasEnded(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	addr := etcdtest.Start(t)
	c, etcd := start(t, local.Config{Nodes: 4, Shards: 4, Etcd: "http://" + addr}), etcdtest.Store(t, addr)
	c.eventually("time has ended the first lists", func() bool { return c.awaitThreeChosen(etcd).Alone() })
	leaver, began := c.awaitThreeChosen(etcd).Nodes[0], time.Now()
	c.term(index(leaver.Name))
	c.eventually("the next list is alone", func() bool { list := c.awaitThreeChosen(etcd); return !list.Has(leaver.Addr) && list.Alone() })
	if time.Since(began) > lease.Mandate {
		t.Error("only time has ended the list before")
	}
}
