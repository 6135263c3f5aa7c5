//go:build unix

package world

import (
	"maps"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// isInLog reports whether the log of a shard's mark was sent to the disk of n, and to one other.
func (d *bed) isInLog(shard int, n *Node) (is, withAnother bool) {
	folders := d.logs[logID{shard, d.etcd.shards[shard].Mark.Log}]
	return folders[n.machine] != 0, len(folders) == 2
}

func TestDisksThatHangHoldUpOnlyPreparedTransactions(t *testing.T) {
	t.Parallel()
	d, home := newBedWithStandbys(), wire.Home("x", 64)
	x := d.prepared(d.Clients[0], "x", home)
	for _, n := range d.Nodes {
		d.HarmDisk(n, true, 5*time.Second)
	}
	began, outcome := d.Now, errStillOut
	x.lock(home, keyspace.Exclusive, 2, func(err error) { outcome = err })
	for key, durable := range []bool{false, true} {
		other := d.begin(d.Clients[1])
		other.Durable = durable
		d.take(other, home, 10+key, 20+key)
	}
	if took := d.Now - began; took > 20*time.Millisecond {
		t.Errorf("a short transaction and a mirrored one have taken %v", took)
	}
	if d.run(4 * time.Second); outcome != errStillOut {
		t.Fatalf("the prepared one's call has ended with %v, and no disk has it", outcome)
	}
	if d.run(2 * time.Second); outcome != nil {
		t.Errorf("once the disks work, its call ends with %v", outcome)
	}
}

func TestABadDiskIsLeftOutUntilItWorks(t *testing.T) {
	t.Parallel()
	for name, row := range map[string]struct {
		holder int
		hangs  bool
	}{"the owner's hangs": {0, true}, "the owner's is full": {0, false}, "the standby's hangs": {1, true}, "the standby's is full": {1, false}} {
		t.Run(name, func(t *testing.T) {
			d, home := newBedWithStandbys(), wire.Home("x", 64)
			x := d.prepared(d.Clients[0], "x", home)
			bad := d.etcd.shards[home].holders[row.holder]
			d.HarmDisk(bad, row.hangs, 15*time.Second)
			want := func(when string, hasBad bool) {
				if is, hasTwo := d.isInLog(home, bad); is != hasBad || !hasTwo {
					t.Errorf("%s the log is on the bad disk: %t, and on two: %t", when, is, hasTwo)
				}
			}
			began := d.Now
			if d.take(x, home, 2); d.Now-began > 500*time.Millisecond {
				t.Errorf("a call has taken %v", d.Now-began)
			}
			want("after a call", false)
			d.run(14 * time.Second)
			want("while it stays bad", false)
			d.run(12 * time.Second)
			want("once it works", true)
		})
	}
}

// One holder's disk hangs, or all disks but the other holder's. That one's folder is copied, and is put back after a further lock and a power cut.
func TestAnOldFolderIsNotBelievedBesideASlowDisk(t *testing.T) {
	t.Parallel()
	for name, row := range map[string]struct {
		good     int
		hasSpare bool
	}{"the owner's": {0, true}, "the standby's": {1, true}, "the owner's, with no spare": {0, false}, "the standby's, with no spare": {1, false}} {
		t.Run(name, func(t *testing.T) {
			d, home := newBedWithStandbys(), wire.Home("x", 64)
			x := d.prepared(d.Clients[0], "x", home)
			holders := d.etcd.shards[home].holders
			for _, n := range d.Nodes {
				if n == holders[1-row.good] || n != holders[row.good] && !row.hasSpare {
					d.HarmDisk(n, true, 8*time.Second)
				}
			}
			d.take(x, home, 2)
			disk := d.disks[holders[row.good].machine]
			old := maps.Clone(disk.synced)
			d.take(x, home, 3)
			d.Crash(&x.client.Process, true)
			d.StopAll(true, time.Second)
			d.run(10 * time.Millisecond)
			disk.synced = old
			if d.run(12 * time.Second); d.Lost(home) == row.hasSpare {
				t.Errorf("the shard has no owner: %t", d.Lost(home))
			}
			if !d.Lost(home) && d.canTake(keyspace.Table(home), keyspace.Int(3)) {
				t.Error("a rival gets the key that was locked after the copy")
			}
		})
	}
}

// No call waits meanwhile, so only the news of the members can tell the owner.
func TestASpareThatIsGoneIsReplaced(t *testing.T) {
	t.Parallel()
	d, home := newBedWithStandbys(), wire.Home("x", 64)
	x := d.prepared(d.Clients[0], "x", home)
	d.HarmDisk(d.etcd.shards[home].holders[1], true, 20*time.Second)
	d.take(x, home, 2)
	spare := d.etcd.shards[home].disks[1]
	d.Restart(spare, true, time.Minute)
	d.run(5 * time.Second)
	if is, hasTwo := d.isInLog(home, spare); is || !hasTwo {
		t.Errorf("the log is on the spare that is gone: %t, and on two disks: %t", is, hasTwo)
	}
}

func TestALogDoesNotGrowWithKeysThatComeAndGo(t *testing.T) {
	t.Parallel()
	d, home := newBedWithStandbys(), wire.Home("x", 64)
	x, keys := d.prepared(d.Clients[0], "x", home), make([]keyspace.Key, 1000)
	await := func(c *holder.Call, invalid error) {
		done := false
		x.start(c, invalid, func(err error) { done = must(true, err) })
		d.runUntil(func() bool { return done })
	}
	for range 300 {
		for i := range keys {
			keys[i] = keyspace.Int(d.Rand.Int64())
		}
		lock, rollback, before := new(holder.Call), new(holder.Call), x.Savepoint()
		await(lock, lock.SetLock(64, keyspace.Table(home), keyspace.Exclusive, false, keys))
		rollback.SetRollback(before)
		await(rollback, nil)
	}
	d.run(time.Second)
	stored := d.disks[d.etcd.shards[home].holders[0].machine].synced
	if bytes := len(slices.Concat(slices.Collect(maps.Values(stored))...)); bytes > 600<<10 {
		t.Errorf("after 2 MB of keys have come and gone, the disk has %d bytes", bytes)
	}
}

// The standby hears of the kill, takes over, and frees the key, all before any disk has written a thing.
func TestAKilledTransactionIsNotAttachedAfterItsKeyWasFree(t *testing.T) {
	t.Parallel()
	d, home := newBedWithStandbys(), wire.Home("x", 64)
	x := d.prepared(d.Clients[0], "x", home)
	for _, n := range d.Nodes {
		d.HarmDisk(n, true, 5*time.Second)
	}
	first := d.etcd.shards[home].holders[0]
	first.After(0, func() {
		first.Owner.Kill(deadlock.TxnID{Client: x.client.Holder.ID(), Seq: x.Seq}, "killed", first.Clock())
	})
	d.run(50 * time.Millisecond)
	d.Restart(first, true, time.Second)
	d.run(3 * time.Second)
	wasFree := d.canTake(keyspace.Table(home), keyspace.Int(1))
	d.StopAll(true, time.Second)
	d.run(8 * time.Second)
	if err := d.outcomeOf(d.begin(d.Clients[1]).attach, "x"); err == nil && wasFree {
		t.Error("it is attached, though a rival has had its key")
	}
}

// Only the owner's disk has the Prepare of y. Its folder is missing at the first start, and is back at the second.
func TestAFolderThatReturnsLateBringsBackNoUnansweredPrepare(t *testing.T) {
	t.Parallel()
	d, home, name := newBedWithStandbys(), wire.Home("x", 64), "y"
	for wire.Home(name, 64) != home {
		name += "y"
	}
	d.prepared(d.Clients[0], "x", home)
	holders, y := d.etcd.shards[home].holders, d.begin(d.Clients[0])
	d.take(y, home, 2)
	d.HarmDisk(holders[1], true, 100*time.Millisecond)
	y.prepare(name, func(error) {})
	d.run(50 * time.Millisecond)
	d.Crash(&y.client.Process, true)
	d.StopAll(true, time.Second)
	d.run(10 * time.Millisecond)
	disk := d.disks[holders[0].machine]
	folder := maps.Clone(disk.synced)
	clear(disk.synced)

	d.runUntil(func() bool { return !d.Lost(home) })
	for _, n := range d.Nodes { // so the mark keeps its log
		d.HarmDisk(n, true, 8*time.Second)
	}
	if d.run(7 * time.Second); !d.canTake(keyspace.Table(home), keyspace.Int(2)) {
		t.Fatal("the standby's log has y")
	}
	d.StopAll(true, time.Second)
	d.run(10 * time.Millisecond)
	disk.synced = folder
	d.run(8 * time.Second)
	if d.outcomeOf(d.begin(d.Clients[1]).attach, name) == nil {
		t.Error("it is attached, though a rival has had its key")
	}
}

// A new standby begins a new log. While the image of a branch is being read for that, its transaction has it list a further shard.
func TestPreparedLocksOutliveAPowerCutThoughTheirBranchChangedOnItsWayIntoALog(t *testing.T) {
	t.Parallel()
	d, home := newSmallBed(Config{Nodes: 3, Shards: 64, Standbys: true, Slice: 1}), wire.Home("x", 64)
	x := d.begin(d.AddClient(holder.DefaultLease))
	d.run(time.Second)
	for key := range 1000 {
		d.take(x, home, key)
	}
	must(0, d.outcomeOf(x.prepare, "x"))
	before := d.Record(home)
	d.ReplaceStandby(home)
	d.runUntil(func() bool { return d.Record(home).Standby != before.Standby })
	d.run(5 * time.Millisecond)
	d.take(x, (home+1)%64, 1)

	d.StopAll(true, time.Second)
	d.run(10 * time.Second)
	heir := d.begin(d.AddClient(holder.DefaultLease))
	d.run(time.Second)
	if err := d.outcomeOf(heir.attach, "x"); err != nil || heir.Locked() != 1001 {
		t.Errorf("after the power cut, Attach gets %d keys, and %v", heir.Locked(), err)
	}
}

// The only holder has named a standby, and not heard so. That standby could be promoted without the branch, and give its keys away.
func TestAnOnlyHoldersDiskGetsNoBranchThatItsNewStandbyLacks(t *testing.T) {
	t.Parallel()
	d := newSmallBed(Config{Nodes: 2, Shards: 1})
	c, n := d.AddClient(holder.DefaultLease), d.etcd.shards[0].owner.node
	d.run(time.Second)
	d.prepared(c, "first", 0)
	second := d.begin(c)
	d.take(second, 0, 2)
	d.ReplaceStandby(0)
	d.runUntil(func() bool { return n.Naming(0) })
	d.Stale(n, time.Minute)
	d.StallStreams(0, time.Minute)
	second.prepare("second", ignore)
	d.run(100 * time.Millisecond)

	r := d.Record(0)
	logged := must(n.log.Read(map[int]uint64{0: r.Mark.Log}))[0]
	if r.Standby == "" || len(logged) == 0 || slices.ContainsFunc(logged, func(e *wire.Entry) bool { return e.Txn == second.Seq }) {
		t.Errorf("under %+v, its log has %v", r, logged)
	}
}
