package node_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/core/lease"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/proxy"
	"rowlock/lab/suite"
)

// A settlement has coarsened in its table, and so is mirrored.
type settlement struct {
	*rowlock.Txn
	c     cluster
	table rowlock.Table
	rows  int64
	fence int64
}

const smallBudget = 10

func (c cluster) settle(table rowlock.Table) *settlement {
	s := &settlement{Txn: c.dial().Begin(), c: c, table: table}
	s.goOn()
	return s
}

// goOn locks more rows, which waits through any failover.
func (s *settlement) goOn() {
	s.c.Helper()
	var keys []rowlock.Key
	for end := s.rows + 2*smallBudget; s.rows < end; s.rows++ {
		keys = append(keys, rowlock.Int(2*s.rows))
	}
	grant, err := s.Lock(s.c.Context(), s.table, rowlock.Exclusive, keys...)
	s.c.must(err)
	if grant.Fence <= s.fence {
		s.c.Errorf("the fence went from %#x to %#x", s.fence, grant.Fence)
	}
	s.fence = grant.Fence
}

// finish checks that the first and the last row are held until the release, and no longer.
func (s *settlement) finish() {
	s.c.Helper()
	s.c.wantHeld(s.table, true, 0, 2*s.rows-2)
	s.c.must(errors.Join(s.Validate(s.c.Context()), s.Release(s.c.Context())))
	s.c.wantHeld(s.table, false, 0, 2*s.rows-2)
}

func (c cluster) wantHeld(table rowlock.Table, held bool, keys ...int64) {
	c.Helper()
	client := c.dial()
	for _, key := range keys {
		rival := client.Begin()
		if _, err := rival.TryLock(c.Context(), table, rowlock.Exclusive, rowlock.Int(key)); held && !errors.Is(err, rowlock.ErrConflict) || !held && err != nil {
			c.Fatalf("key %d of table %v should be held: %t; but TryLock returned %v", key, table, held, err)
		}
		c.must(rival.Release(c.Context()))
	}
}

// protected waits until the table has an owner and a standby, neither of which is among the lost.
func (c cluster) protected(via int, table rowlock.Table, lost ...int) (owner, standby int) {
	c.Helper()
	c.eventually("the shard has a standby", func() bool {
		o := c.owner(via, table)
		if o.Standby == "" {
			return false
		}
		owner, standby = index(o.Node), index(o.Standby)
		return !slices.Contains(lost, owner) && !slices.Contains(lost, standby)
	})
	return owner, standby
}

// besideCoordinator gives node 0 nothing to do but coordinate.
func besideCoordinator(owners int) local.Config {
	return local.Config{Nodes: 1 + owners, Coordinators: 1, Shards: owners, Budget: smallBudget,
		Args: func(i int) []string { return []string{"--capacity", itoa(min(i, 1))} }}
}

func TestASettlementOutlivesItsOwnerAndThenTheNext(t *testing.T) {
	for name, lose := range map[string]func(cluster, proxies, int){
		"killed": func(c cluster, _ proxies, i int) { c.kill(i) },
		"paused": func(c cluster, _ proxies, i int) { c.must(c.Signal(i, syscall.SIGSTOP)) },
		"deaf": func(_ cluster, network proxies, i int) {
			network.Add(proxy.Fault{From: []string{"n0", "n1", "n2", "n3"}, To: []string{"n" + itoa(i)}, Block: true})
		},
		"cut off": func(_ cluster, network proxies, i int) {
			network.apart([]int{i}, slices.Delete(everyNode(4), i, i+1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, network := startBehindProxies(t, besideCoordinator(3))
			s := c.settle(0)
			var lost []int
			for range 2 {
				owner, _ := c.protected(0, 0, lost...)
				lose(c, network, owner)
				lost = append(lost, owner)
				s.goOn()
			}
			s.finish()
		})
	}
}

func TestASettlementOutlivesItsOwnerBesideAnExternalEtcd(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 5, Shards: 5, Budget: smallBudget, Etcd: etcdtest.Start(t)})
	time.Sleep(lease.Mandate) // on a busy machine, a grantor may have been too late to see that the cluster is new
	s := c.settle(4)
	owner, _ := c.protected(0, 4)
	c.kill(owner)
	s.goOn()
	s.finish()
}

func TestASettlementOutlivesItsOwnerJustAfterTheGrantorsHaveChanged(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c, grantors, _ := startBesideAnEtcdThatCanStall(t, 4)
	stopped := index(grantors[0].Name)
	c.term(stopped)
	s := &settlement{Txn: c.dial().Begin(rowlock.WithDurable()), c: c}
	s.goOn()
	owner, _ := c.protected((stopped+1)%4, 0, stopped)
	c.kill(owner)
	s.goOn()
	s.finish()
}

func TestAFailoverUndoesNoReleaseOfAMirroredTransaction(t *testing.T) {
	t.Parallel()
	c := start(t, besideCoordinator(2))
	ctx, client := t.Context(), c.dial()
	lock := func(txn *rowlock.Txn, key int64) {
		_, err := txn.Lock(ctx, 0, rowlock.Exclusive, rowlock.Int(key))
		c.must(err)
	}
	ended, kept := client.Begin(rowlock.WithDurable()), client.Begin(rowlock.WithDurable())
	lock(ended, 1)
	lock(kept, 2)
	savepoint := kept.Savepoint()
	lock(kept, 3)
	c.must(kept.RollbackTo(ctx, savepoint))
	lock(kept, 4)
	owner, _ := c.protected(0, 0)
	c.must(errors.Join(kept.Unlock(ctx, savepoint, 0, rowlock.Int(4)), ended.Release(ctx)))
	c.kill(owner)
	lock(kept, 5)
	c.wantHeld(0, false, 1, 3, 4)
	c.wantHeld(0, true, 2, 5)
}

func TestMillionsOfExactKeysOutliveTwoOwners(t *testing.T) {
	suite.Long(t)
	cfg := besideCoordinator(3)
	cfg.Budget = 10_000_000
	c := start(t, cfg)
	s := &settlement{Txn: c.dial().Begin(rowlock.WithDurable()), c: c}
	for batch := make([]rowlock.Key, 10_000); s.rows < 2_000_000; {
		for i := range batch {
			batch[i], s.rows = rowlock.Int(2*s.rows), s.rows+1
		}
		_, err := s.Lock(t.Context(), 0, rowlock.Exclusive, batch...)
		c.must(err)
	}
	var lost []int
	for range 2 {
		began := time.Now()
		owner, _ := c.protected(0, 0, lost...)
		t.Log("the shard had a standby after", time.Since(began))
		c.kill(owner)
		lost, began = append(lost, owner), time.Now()
		s.goOn()
		t.Log("it served again after", time.Since(began))
	}
	c.wantHeld(0, true, s.rows)
	c.wantHeld(0, false, 1, s.rows+1)
	s.finish()
}

func TestASettlementGoesOnWithoutItsStandbyAndGetsAnother(t *testing.T) {
	for name, signal := range map[string]syscall.Signal{"dead": syscall.SIGKILL, "paused": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, besideCoordinator(3))
			s := c.settle(0)
			_, standby := c.protected(0, 0)
			c.must(c.Signal(standby, signal))
			s.goOn()
			owner, _ := c.protected(0, 0, standby)
			c.kill(owner)
			s.goOn()
			s.finish()
		})
	}
}

func TestAFullStandbyServesItsOwnShardsAndIsReplaced(t *testing.T) {
	t.Parallel()
	cfg := besideCoordinator(3)
	cfg.Shards, cfg.Budget = 6, 1_000_000
	cfg.Args = func(i int) []string {
		return []string{"--capacity", itoa(min(i, 1)), "--lock-memory", []string{"2MiB", "1GiB", "1GiB", "2MiB"}[i]}
	}
	c := start(t, cfg)
	small := c.find(func(n api.NodeStatus) bool { return n.Name == "n3" && len(n.StandbyOf) > 0 })
	table := rowlock.Table(small.StandbyOf[0])
	s := &settlement{Txn: c.dial().Begin(rowlock.WithDurable()), c: c, table: table}
	keys := make([]rowlock.Key, 500_000)
	for ; s.rows < int64(len(keys)); s.rows++ {
		keys[s.rows] = rowlock.Int(2 * s.rows)
	}
	_, err := s.Lock(t.Context(), table, rowlock.Exclusive, keys...)
	c.must(err)
	c.wantHeld(rowlock.Table(small.Shards[0]), false, 1)
	owner, _ := c.protected(0, table, 3)
	c.kill(owner)
	s.goOn()
	s.finish()
}

func TestShortTransactionsDoNotNoticeADeadStandbyWhileEtcdIsAway(t *testing.T) {
	t.Parallel()
	cfg := besideCoordinator(2)
	cfg.Nodes, cfg.Coordinators, cfg.Args = 5, 3, func(i int) []string { return []string{"--capacity", itoa(i / 3)} }
	c, network := startBehindProxies(t, cfg)
	s := c.settle(0)
	_, standby := c.protected(0, 0)
	var heals []func()
	for _, n := range c.Nodes() {
		heals = append(heals, network.Add(proxy.Fault{Port: n.Listen.Etcd, Block: true}), network.Add(proxy.Fault{Port: n.Listen.Peer, Block: true}))
	}
	c.kill(standby)
	answered := make(chan error, 1)
	go func() {
		_, err := s.Lock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(-1))
		answered <- err
	}()
	for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(100 * time.Millisecond) {
		c.wantHeld(0, false, 1_000_000)
	}
	if len(answered) > 0 {
		t.Fatalf("a mirrored call returned %v, though its standby could neither answer nor be dismissed", <-answered)
	}
	for _, heal := range heals {
		heal()
	}
	c.must(<-answered)
	s.finish()
}

func TestADrainedNodeIsNobodysStandby(t *testing.T) {
	for _, nodes := range []int{2, 3} {
		t.Run(itoa(nodes), func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Config{Nodes: nodes, Shards: 6})
			c.must(c.admin.Drain(t.Context(), c.addr(1), api.Drain{}))
			s := c.status()
			if n, want := s.Nodes[1], 6*(3-nodes); len(n.StandbyOf) > 0 || len(s.WithoutStandby) != want {
				t.Errorf("it is the standby of %v, and the shards %v have none", n.StandbyOf, s.WithoutStandby)
			}
		})
	}
}
