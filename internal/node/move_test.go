package node_test

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock"
	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/proxy"
	"rowlock/lab/suite"
)

// occupy gives each of the first n tables a holder and a waiter. The function
// that it returns checks that each holder kept its lock, and that its waiter gets it next.
func (c cluster) occupy(n int) (check func()) {
	client := c.dial()
	var checks []func()
	for table := range rowlock.Table(n) {
		holder, fence := c.hold(client, table)
		granted := make(chan error, 1)
		var grant rowlock.Grant
		go func() {
			var err error
			grant, err = client.Begin().Lock(c.Context(), table, rowlock.Exclusive, rowlock.Int(1))
			granted <- err
		}()
		checks = append(checks, func() {
			if len(granted) > 0 {
				c.Fatalf("table %d's waiter returned early: %v", table, <-granted)
			}
			c.must(holder.Validate(c.Context()))
			c.must(holder.Release(c.Context()))
			c.must(<-granted)
			if grant.Fence <= fence {
				c.Errorf("table %d's fence went from %#x to %#x", table, fence, grant.Fence)
			}
		})
	}
	return func() {
		for _, check := range checks {
			check()
		}
	}
}

func TestARollingRestartAbortsNobody(t *testing.T) {
	for _, nodes := range []int{3, 4, 5} {
		t.Run(itoa(nodes), func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Config{Nodes: nodes, Shards: 10})
			check := c.occupy(10)
			// The operator is hasty: the next node is stopped as soon as the last has a process again.
			for i := range nodes {
				c.term(i)
				c.must(c.StartNode(i))
				c.eventually("the node answers", func() bool {
					_, err := c.admin.Stats(t.Context(), c.addr(i))
					return err == nil
				})
			}
			c.awaitEven()
			check()
		})
	}
}

func TestDrainingMovesShardsAndLeavesACoordinatorItsVote(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Shards: 8})
	check := c.occupy(8)
	leader := c.find(leads)
	c.must(c.admin.Drain(t.Context(), leader.Addr, api.Drain{}))
	if n := c.status().Nodes[index(leader.Name)]; len(n.Shards) > 0 || !n.Coordinator || !n.Draining {
		t.Errorf("the drained node is %+v", n)
	}
	c.must(c.admin.Drain(t.Context(), leader.Addr, api.Drain{Undo: true}))
	c.awaitEven()
	check()
}

// The payment has two records of most of its keys, and the readers around it spread those over the leaves of the key tree.
func TestADrainAfterAnOverlappingLockAllGivesNoKeyTwice(t *testing.T) {
	t.Parallel()
	const table = rowlock.Table(1)
	c := start(t, local.Config{Nodes: 2, Shards: 2})
	ctx, client := t.Context(), c.dial()
	every := func(step, from, to int64) (keys []rowlock.Key) {
		for k := from; k <= to; k += step {
			keys = append(keys, rowlock.Int(k))
		}
		return keys
	}
	read := func(keys []rowlock.Key) *rowlock.Txn {
		txn := client.Begin()
		_, err := txn.Lock(ctx, table, rowlock.Shared, keys...)
		c.must(err)
		return txn
	}
	var leaving []*rowlock.Txn
	for from := int64(0); from < 500; from += 50 {
		leaving = append(leaving, read(every(1, from, from+49)))
	}
	payment := client.Begin()
	_, err := payment.LockAll(ctx,
		rowlock.Request{Table: table, Mode: rowlock.Shared, Keys: every(10, 0, 400)},
		rowlock.Request{Table: table, Mode: rowlock.Shared, Keys: every(10, 10, 400)})
	c.must(err)
	_, err = payment.Lock(ctx, table, rowlock.Exclusive, rowlock.Int(1000)) // any later call says that the parts are kept
	c.must(err)
	for from := int64(1); from < 500; from += 50 {
		read(every(2, from, from+49))
	}

	c.must(c.admin.Drain(ctx, c.addr(index(c.owner(0, table).Node)), api.Drain{}))
	for _, txn := range append(leaving, payment) {
		c.must(txn.Release(ctx))
	}
	for _, k := range every(2, 1, 499) {
		writer := client.Begin()
		if _, err := writer.TryLock(ctx, table, rowlock.Exclusive, k); !errors.Is(err, rowlock.ErrConflict) {
			t.Fatalf("a reader holds key %v, and a writer's TryLock returned %v", k, err)
		}
		c.must(writer.Release(ctx))
	}
}

func TestAMoveToASilentNodeAbortsNobody(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Shards: 3})
	check := c.occupy(3)
	c.must(c.Signal(3, syscall.SIGSTOP)) // it owns nothing, and so is the first choice
	c.must(c.admin.Drain(t.Context(), c.addr(1), api.Drain{}))
	check()
}

func TestADrainMovesAShardWithMillionsOfExactKeys(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 2, Shards: 4, Budget: 10_000_000})
	txn := c.holdMany(1, 2_500_000)
	go c.admin.Drain(t.Context(), c.addr(1), api.Drain{})
	c.eventually("the large shard has moved", func() bool { return c.owner(0, 1).Node == "n0" })
	c.must(txn.Validate(t.Context()))
	c.must(txn.Release(t.Context()))
}

func TestAShardOfThousandsOfSmallTransactionsIsDrained(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 2, Shards: 1})
	client, err := rowlock.Dial(t.Context(), c.Seeds(), rowlock.WithLease(time.Minute))
	c.must(err)
	defer client.Close()
	var last *rowlock.Txn
	for key := range int64(6000) {
		last = client.Begin()
		_, err := last.Lock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(key))
		c.must(err)
	}
	from := c.owner(0, 0).Node
	go c.admin.Drain(t.Context(), c.addr(index(from)), api.Drain{})
	c.eventually("the shard has moved", func() bool { return c.owner(0, 0).Node != from })
	c.must(last.Validate(t.Context()))
}

func TestAStoppingNodeHandsOverALargeShard(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 6, Budget: 10_000_000})
	check := c.occupy(6)
	txn := c.holdMany(7, 1_200_000)
	c.term(index(c.owner(0, 7).Node))
	c.must(txn.Validate(t.Context()))
	check()
}

func TestANodeThatWasDrainedFirstStillHandsOverALargeShard(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 6, Budget: 10_000_000})
	txn := c.holdMany(7, 1_200_000)
	owner := index(c.owner(0, 7).Node)
	c.must(c.admin.Drain(t.Context(), c.addr(owner), api.Drain{}))
	c.must(txn.Validate(t.Context()))
	c.term(owner)
	c.must(txn.Validate(t.Context()))
}

// moveOnlyShardTo drains one owner after another, until node i has the shard.
func (c cluster) moveOnlyShardTo(i int) {
	var drained []string
	for at := index(c.owner(i, 0).Node); at != i; at = index(c.owner(i, 0).Node) {
		c.must(c.admin.Drain(c.Context(), c.addr(at), api.Drain{}))
		drained = append(drained, c.addr(at))
	}
	for _, addr := range drained {
		c.must(c.admin.Drain(c.Context(), addr, api.Drain{Undo: true}))
	}
}

// Four nodes have no room for the shard, and come first in the balancer's order.
func TestAStoppingNodeFindsTheNodeThatHasRoom(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 6, Coordinators: 3, Shards: 1, Budget: 10_000_000, Args: func(i int) []string {
		if i == 0 || i == 5 {
			return nil
		}
		return []string{"--lock-memory", "4MiB"}
	}})
	c.moveOnlyShardTo(0)
	txn := c.holdMany(0, 1_800_000) // at three bytes each, too many for the others
	c.term(0)
	c.must(txn.Validate(t.Context()))
}

func TestAStoppingNodeFindsTheOneNodeInFortyThatHasRoom(t *testing.T) {
	suite.Long(t)
	const nodes = 40
	c := start(t, local.Config{Nodes: nodes, Coordinators: 3, Shards: 1, Budget: 10_000_000, Args: func(i int) []string {
		if i == 0 || i == nodes-1 {
			return nil
		}
		return []string{"--lock-memory", "1MiB"}
	}})
	c.moveOnlyShardTo(0)
	txn := c.holdMany(0, 450_000) // too many for the others
	c.term(0)
	c.must(txn.Validate(t.Context()))
}

// Whether a stop met the fault depended on the phase of two timers, so one node is stopped after another.
func TestANodeHandsOverWhileSettingsAreChanged(t *testing.T) {
	suite.Long(t)
	const nodes = 26
	c := start(t, local.Config{Nodes: nodes, Coordinators: 3, Shards: nodes})
	txn := c.dial().Begin()
	for table := range rowlock.Table(nodes) {
		_, err := txn.Lock(t.Context(), table, rowlock.Exclusive, rowlock.Int(1))
		c.must(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 80*time.Second)
	var script sync.WaitGroup
	defer script.Wait()
	defer cancel()
	for table := range 64 {
		script.Go(func() {
			for budget := 1; ctx.Err() == nil; budget++ {
				c.admin.SetTable(ctx, c.addr(table%3), api.TableChange{Table: itoa(100 + table), Budget: &budget})
			}
		})
	}
	for i, first := 3, time.Now(); i < nodes && time.Since(first) < 65*time.Second; i++ {
		time.Sleep(200 * time.Millisecond)
		began := time.Now()
		c.term(i)
		// A node gives up after 8 s. To come near that with one small shard is the same fault.
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("n%d stopped after %v", i, took)
		}
		c.must(txn.Validate(ctx))
	}
}

// The cluster is ready without a node that has stopped, so the manual's check must ask that very node.
func TestTheManualsCheckBetweenUpgradesWaitsForTheRestartedNode(t *testing.T) {
	t.Parallel()
	manual, err := os.ReadFile("../../docs/operations.md")
	check := regexp.MustCompile(`until (rowlock status.*?); do `).FindSubmatch(manual)
	if check == nil {
		t.Fatal("the manual has no such check", err)
	}
	c := start(t, local.Config{Nodes: 4})
	passes := func() bool {
		sh := exec.Command("sh", "-c", strings.NewReplacer("rowlock", localtest.Binary(t), "NODE:7400", c.addr(3)).Replace(string(check[1])))
		sh.Env = append(os.Environ(), "ROWLOCK_ADDR="+c.addr(0))
		return sh.Run() == nil
	}
	c.eventually("the check passes", passes)
	c.term(3)
	c.status() // waits until the others are ready
	if passes() {
		t.Error("the check passes although the node has not started again")
	}
}

// startBesideAnEtcdThatCanStall returns four nodes, and the three of them that grant the leases.
func startBesideAnEtcdThatCanStall(t *testing.T, shards int) (c cluster, grantors []record.Node, stall func(time.Duration)) {
	network, started := newProxies(t)
	etcd := etcdtest.Start(t)
	front, err := network.Front("etcd", etcd)
	if err != nil {
		t.Fatal(err)
	}
	c = start(t, local.Config{Nodes: 4, Shards: shards, Etcd: front, Started: started})
	c.awaitEven()
	c.eventually("three nodes grant the leases", func() bool {
		m, err := placement.NewView(etcdtest.Store(t, etcd), shards).Refresh(t.Context())
		if err == nil {
			grantors = m.Chosen.Nodes
		}
		return len(grantors) == 3
	})
	return c, grantors, func(d time.Duration) {
		heal := time.AfterFunc(d, network.Add(proxy.Fault{Port: etcd, Block: true}))
		t.Cleanup(func() { heal.Stop() })
	}
}

func TestAStoppingNodeWaitsOutAStallOfEtcd(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c, _, stall := startBesideAnEtcdThatCanStall(t, 4)
	wantKept := c.holdEverywhere(4)
	stall(2 * placement.QuorumLasts)
	c.term(3)
	wantKept()
}

// Two grantors of three go on for only a mandate without etcd.
func TestAStoppingNodeThatOnlyGrantsLeasesWaitsOutAStallOfEtcd(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c, grantors, stall := startBesideAnEtcdThatCanStall(t, 4)
	c.must(c.admin.Drain(t.Context(), grantors[0].Addr, api.Drain{}))
	const lasts = 3 * placement.QuorumLasts
	began := time.Now()
	stall(lasts)
	c.term(index(grantors[0].Name))
	if took := time.Since(began); took < lasts {
		t.Errorf("it left after %v, while the others' leases rested on it", took)
	}
}

func TestAStoppingNodeWaitsForAnEtcdThatIsFullAndTheStatusSaysWhy(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c, etcd := startOnExternalEtcd(t)
	c.awaitEven()
	wantKept := c.holdEverywhere(3)
	mend := etcdtest.Fill(t, etcd)
	if s, err := c.admin.Status(t.Context(), c.addr(1)); err != nil || s.Ready {
		t.Errorf("nothing can move, but the status is ready: %v", err)
	}
	ended := c.Ended(0)
	c.must(c.Signal(0, syscall.SIGTERM))
	select {
	case <-ended:
		t.Fatal("it left while its lease was good")
	case <-time.After(9 * time.Second): // longer than it waits for moves that could be made
	}
	if !c.logged(0, "database space exceeded") {
		t.Error("its log does not say what it waits for")
	}
	mend()
	select {
	case <-ended:
	case <-time.After(patience):
		t.Fatal("it did not stop")
	}
	wantKept()
}

func TestAStoppingNodeDoesNotWaitForAnEtcdThatHasLostItsCluster(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"/", "/rowlock/map/shards/0"} {
		t.Run(key, func(t *testing.T) {
			t.Parallel()
			c, etcd := startOnExternalEtcd(t)
			if r, err := etcdtest.Store(t, etcd).Do(t.Context(), clientv3.OpDelete(key, clientv3.WithPrefix())); err != nil || r.Responses[0].GetResponseDeleteRange().Deleted == 0 {
				t.Fatal("nothing was deleted:", err)
			}
			c.term(0)
		})
	}
}

// Some of the drained node's shards are frozen as the stall begins.
func TestAStallOfEtcdDuringAMoveAbortsNobody(t *testing.T) {
	suite.Long(t)
	stallEtcdDuringADrain(t, 12*time.Second, 10*time.Second)
}

func TestAStallOfEtcdDuringAMoveMayOutlastTheClientsLease(t *testing.T) {
	suite.Long(t)
	stallEtcdDuringADrain(t, 2*wire.DefaultLease, wire.DefaultLease)
}

func stallEtcdDuringADrain(t *testing.T, lasts, lease time.Duration) {
	t.Parallel()
	c, _, stall := startBesideAnEtcdThatCanStall(t, 128)
	client, err := rowlock.Dial(t.Context(), c.Seeds(), rowlock.WithLease(lease))
	c.must(err)
	defer client.Close()
	var held []*rowlock.Txn
	for table := range rowlock.Table(128) {
		txn, _ := c.hold(client, table)
		held = append(held, txn)
	}
	moves := func() uint64 { s, _ := c.admin.Stats(t.Context(), c.addr(3)); return s.Moves }
	before := moves()
	go c.admin.Drain(t.Context(), c.addr(3), api.Drain{})
	for deadline := time.Now().Add(patience); moves() == before && time.Now().Before(deadline); {
	}
	stall(lasts)
	for _, txn := range held {
		c.must(txn.Validate(t.Context()))
	}
}

func TestAStoppingNodeHandsOverToADrainedOneIfThereIsNoOther(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Coordinators: 1, Shards: 1, Args: func(i int) []string { return []string{"--capacity", itoa(min(i, 1))} }})
	c.must(c.admin.Drain(t.Context(), c.addr(2), api.Drain{}))
	wantKept := c.holdEverywhere(1)
	c.term(1)
	wantKept()
}

// Two disks of three take no writes, so no epoch beyond the margin may be opened.
func TestAShardIsNotMovedToAnEpochThatCannotBeOpened(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 1})
	wantKept := c.holdEverywhere(1)
	for _, n := range c.Nodes()[1:] {
		c.eventually("a folder is in the file's way", func() bool { return os.Mkdir(filepath.Join(n.Dir, "node.json.new"), 0o700) == nil })
	}
	for moved := true; moved && c.owner(0, 0).Epoch <= record.EpochMargin; {
		owner := c.addr(index(c.owner(0, 0).Node))
		moved = c.admin.Drain(t.Context(), owner, api.Drain{}) == nil
		c.must(c.admin.Drain(t.Context(), owner, api.Drain{Undo: true}))
	}
	wantKept()
}

// To open a named pipe for writing waits for a reader, as a write waits for a stalled disk.
func TestACoordinatorWhoseDiskStallsStillStops(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Coordinators: 3, Shards: 4})
	c.awaitEven()
	c.eventually("a pipe is in the file's way", func() bool { return syscall.Mkfifo(filepath.Join(c.Nodes()[1].Dir, "node.json.new"), 0o600) == nil })
	defer func() {
		if c.Running(1) {
			c.kill(1)
		}
	}()
	c.term(1)
}

func TestAnOwnerThatCannotWriteFollowsARecovery(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Coordinators: 3, Shards: 4, Args: scratch(3)})
	c.eventually("a folder is in the file's way", func() bool { return os.Mkdir(filepath.Join(c.Nodes()[3].Dir, "node.json.new"), 0o700) == nil })
	c.kill(1, 2)
	c.eventually("the quorum is lost", func() bool { s, err := c.admin.Status(t.Context(), c.addr(0)); return err == nil && !s.Quorum })
	c.command("recover", c.addr(0), "--stopped", "n1,n2")
	c.eventually("n3 has joined the new cluster", func() bool { s, err := c.admin.Status(t.Context(), c.addr(3)); return err == nil && s.Quorum })
}

// It is away during the recovery, and so first hears of a raft group that has already begun.
func TestAnOwnerThatCouldNotSaveARecoveryServesAndSavesItOnceItCan(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Coordinators: 3, Shards: 2, Args: func(i int) []string { return append(scratch(3)(i), "--capacity", itoa(i/3)) }})
	fences := c.fences(2)
	c.kill(1, 2, 3)
	file := filepath.Join(c.Nodes()[3].Dir, "node.json")
	c.must(errors.Join(os.RemoveAll(file+".new"), os.Mkdir(file+".new", 0o700)))
	c.eventually("the quorum is lost", func() bool { s, err := c.admin.Status(t.Context(), c.addr(0)); return err == nil && !s.Quorum })
	c.command("recover", c.addr(0), "--stopped", "n1,n2")
	c.start(3)
	id := c.status().Cluster
	c.fencesRose(fences)
	c.must(os.Remove(file + ".new"))
	c.eventually("its folder has the new cluster", func() bool { saved, _ := os.ReadFile(file); return strings.Contains(string(saved), id) })
}

// A deafConn passes nothing on once it has been told so.
type deafConn struct {
	net.Conn
	deaf *atomic.Bool
}

func (c deafConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.deaf.Load() {
			return n, err
		}
	}
}

func TestAMoveWaitsForAKillThatIsNearlyDone(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 2, Shards: 1})
	var deaf atomic.Bool
	client, err := rowlock.Dial(t.Context(), c.Seeds(), rowlock.WithLease(time.Minute), rowlock.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return deafConn{conn, &deaf}, err
	}))
	c.must(err)
	defer client.Close()
	txn, _ := c.hold(client, 0)
	from := index(c.owner(0, 0).Node)
	has := func(i int) bool {
		here, err := c.admin.KillHere(t.Context(), c.addr(i), api.Kill{Txn: txn.ID().String()})
		c.must(err)
		return here.Remains
	}
	deaf.Store(true)
	defer deaf.Store(false)
	if !has(from) {
		t.Fatal("there was nothing to kill")
	}
	time.Sleep(3 * time.Second)
	c.must(c.admin.Drain(t.Context(), c.addr(from), api.Drain{}))
	if has(1 - from) {
		t.Error("the killed transaction has moved, and its time has begun again")
	}
}

func TestLocksListsEveryHolderWhileShardsMove(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	const shards = 16
	c := start(t, local.Config{Nodes: 3, Shards: shards})
	wantKept := c.holdEverywhere(shards)
	drained := make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < 12 && err == nil; i++ {
			err = errors.Join(c.admin.Drain(t.Context(), c.addr(i%3), api.Drain{}), c.admin.Drain(t.Context(), c.addr(i%3), api.Drain{Undo: true}))
		}
		drained <- err
	}()
	for len(drained) == 0 {
		l, err := c.admin.Locks(t.Context(), c.addr(0), api.Query{Limit: 100})
		claimsAll := err == nil && len(l.Unanswered)+len(l.Unfinished)+len(l.Moved) == 0
		if claimsAll && (len(l.Held) != shards || l.TotalHeld != shards) {
			t.Fatalf("it lists %d holdings of %d", len(l.Held), shards)
		}
	}
	c.must(<-drained)
	wantKept()
}

func TestARecoveryUndoesNoDrain(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Coordinators: 3, Shards: 4})
	c.must(c.admin.Drain(t.Context(), c.addr(3), api.Drain{}))
	c.kill(1, 2)
	c.eventually("the quorum is lost", func() bool { s, err := c.admin.Status(t.Context(), c.addr(0)); return err == nil && !s.Quorum })
	c.command("recover", c.addr(0), "--stopped", "n1,n2")
	var n3 api.NodeStatus
	c.eventually("n3 has joined the new cluster", func() bool {
		s, err := c.admin.Status(t.Context(), c.addr(0))
		i := slices.IndexFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Name == "n3" })
		if err == nil && i >= 0 {
			n3 = s.Nodes[i]
		}
		return n3.Name != ""
	})
	if !n3.Draining {
		t.Errorf("the drained node is %+v", n3)
	}
}

func TestStoppingEveryNodeAtOnceDoesNotHang(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 4})
	for i := range 4 {
		c.must(c.Signal(i, syscall.SIGTERM))
	}
	c.eventually("every node has ended", func() bool { return !slices.ContainsFunc([]int{0, 1, 2, 3}, c.Running) })
}

func TestShardsStartSpreadByCapacity(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 16, Args: func(i int) []string { return []string{"--capacity", itoa(1 + i/2)} }})
	for i, n := range c.status().Nodes {
		if want := 4 * (1 + i/2); len(n.Shards) != want || n.Stats.Moves != 0 {
			t.Errorf("%s has %d shards after %d moves, want %d after none", n.Name, len(n.Shards), n.Stats.Moves, want)
		}
	}
	if o := c.owner(0, 16); o != (api.Owner{Shard: 0, Node: "n2", Epoch: 1, Standby: "n0"}) {
		t.Errorf("table 16 is at %+v", o)
	}
}

func TestATablesBudgetChangesOnALiveCluster(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 2, Shards: 2, Budget: 5})
	client := c.dial()
	coarsens := func(table rowlock.Table, keys int) bool {
		txn := client.Begin()
		defer txn.Release(t.Context())
		var grant rowlock.Grant
		for key := range int64(keys) {
			var err error
			grant, err = txn.Lock(t.Context(), table, rowlock.Exclusive, rowlock.Int(2*key))
			c.must(err)
		}
		return len(grant.Ranges) > 0
	}
	if coarsens(1, 5) || !coarsens(1, 6) {
		t.Error("the cluster's budget is not 5")
	}
	c.setBudget("1", 3)
	c.eventually("table 1 has a budget of 3", func() bool { return coarsens(1, 4) })
	if coarsens(3, 4) {
		t.Error("another table has it too")
	}
}

func TestCoordinatorsWithoutCapacityOwnNothing(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 5, Coordinators: 3, Shards: 4, Args: func(i int) []string { return []string{"--capacity", itoa(i / 3)} }})
	fences := c.fences(4)
	c.must(c.Kill(4))
	c.fencesRose(fences)
	for _, n := range c.status().Nodes {
		if named := index(n.Name) < 3; n.Coordinator != named || (len(n.Shards) == 0) != named {
			t.Errorf("%s has the shards %v, and is a coordinator: %v", n.Name, n.Shards, n.Coordinator)
		}
	}
}

func TestAStopAfterTheLastDrainThatTheKeepersAllowAbortsNobody(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 1})
	wantKept := c.holdEverywhere(1)
	for _, n := range c.Nodes()[1:] {
		c.eventually("a folder is in the file's way", func() bool { return os.Mkdir(filepath.Join(n.Dir, "node.json.new"), 0o700) == nil })
	}
	for moved := true; moved && c.owner(0, 0).Epoch < record.EpochMargin; {
		owner := c.addr(index(c.owner(0, 0).Node))
		moved = c.admin.Drain(t.Context(), owner, api.Drain{}) == nil
		c.must(c.admin.Drain(t.Context(), owner, api.Drain{Undo: true}))
	}
	wantKept()
	t.Log("the lock has outlived the moves")
	c.term(index(c.owner(0, 0).Node))
	time.Sleep(wire.MaxTrust)
	wantKept()
}

func TestAnOwnerThatStopsWithNoEpochLeftWaitsForTheKeepers(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Coordinators: 1, Shards: 1,
		Args: func(i int) []string { return append(scratch(1, 2)(i), "--capacity", itoa(min(i, 1))) }})
	wantKept := c.holdEverywhere(1)
	obstacle := filepath.Join(c.Nodes()[0].Dir, "node.json.new")
	c.eventually("a folder is in the file's way", func() bool { return os.Mkdir(obstacle, 0o700) == nil })
	for c.owner(0, 0).Epoch < record.EpochMargin*3/4 {
		owner := c.addr(index(c.owner(0, 0).Node))
		c.must(errors.Join(c.admin.Drain(t.Context(), owner, api.Drain{}), c.admin.Drain(t.Context(), owner, api.Drain{Undo: true})))
	}
	for {
		owner := index(c.owner(0, 0).Node)
		c.must(c.Signal(owner, syscall.SIGTERM))
		c.eventually("it stops, or says why not", func() bool { return !c.Running(owner) || c.logged(owner, "waiting for a majority of the keepers") })
		if wantKept(); c.Running(owner) {
			c.must(os.Remove(obstacle))
			c.eventually("it stops", func() bool { return !c.Running(owner) })
			break
		}
		c.start(owner)
		c.status()
	}
	time.Sleep(wire.MaxTrust)
	wantKept()
}

func TestAMoveOfACoordinatorAbortsNobodyAtAnOwnerThatCannotReachEtcd(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	network, started := newProxies(t)
	c := start(t, local.Config{Nodes: 5, Coordinators: 3, Shards: 5, Started: started, Front: func(_ int, p local.Ports) (_ local.Ports, err error) {
		p.Etcd, err = network.Front("etcd", p.Etcd)
		return p, err
	}})
	c.awaitEven()
	wantKept := c.holdEverywhere(5)
	defer network.Add(proxy.Fault{From: []string{"n3"}, To: []string{"etcd"}, Block: true})()
	time.Sleep(2 * wire.MaxTrust)
	wantKept()
	_, err := c.admin.MoveCoordinator(t.Context(), c.addr(1), api.MoveCoordinator{From: "n0", To: c.addr(4)})
	c.must(err)
	time.Sleep(10 * time.Second)
	wantKept()
}
