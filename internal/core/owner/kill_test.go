package owner

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// A killScene has one transaction with a lock, which was killed at time 0. Its client never releases it.
type killScene struct {
	*Owner
	id      deadlock.TxnID
	link    *Link
	in      *inbox
	elapsed time.Duration
	trusted clock.Time // the end of the last lease given while the lock was there
}

func newKillScene(t *testing.T, o *Owner) *killScene {
	s := &killScene{Owner: o}
	s.link, s.in = connect(o, 1, at(0))
	o.Receive(s.link, lockKey(1, 1), at(0))
	s.id = o.shards[0].records[0].id()
	if !o.Kill(s.id, "stuck", at(0)) {
		t.Fatal("there was nothing to kill")
	}
	return s
}

func (s *killScene) holds() bool { return len(s.recordsOf(s.id)) > 0 }

// renew returns the lease that it earns. With a txn, it also says that the client knows of that one's kill.
func (s *killScene) renew(txn uint64) time.Duration {
	s.Receive(s.link, &wire.Request{Op: wire.Op_RENEW, Txn: txn, Sent: int64(at(s.elapsed))}, at(s.elapsed))
	lease := time.Duration(s.in.last().LeaseNs)
	if lease > 0 && s.holds() {
		s.trusted = at(s.elapsed + lease)
	}
	return lease
}

// runUntil keeps renewing, and stops early if the lock goes.
func (s *killScene) runUntil(end time.Duration, txn uint64) {
	for s.elapsed < end && s.holds() {
		s.elapsed += 50 * time.Millisecond
		s.renew(txn)
		s.Tick(at(s.elapsed))
	}
}

func TestAClientThatMissedAKillIsToldWhenItConnects(t *testing.T) {
	s := newKillScene(t, serving(t, time.Hour))
	s.Disconnect(s.link)
	if _, in := connect(s.Owner, 1, at(time.Millisecond)); in.last().Kind != wire.Kind_KILL || in.last().Text != "stuck" {
		t.Fatalf("it was sent %v", in.replies)
	}
}

func TestAClientThatIgnoresAKillLosesItsTrustAndThenTheLocks(t *testing.T) {
	s := newKillScene(t, serving(t, time.Hour))
	s.runUntil(3*time.Second, 0)
	s.link, s.in = connect(s.Owner, 1, at(s.elapsed))
	if s.in.replies[0].LeaseNs+s.in.last().LeaseNs > 0 || s.renew(s.id.Seq+1) > 0 {
		t.Fatalf("a new link, or word of another kill, earned a lease: %v", s.in.replies)
	}
	s.runUntil(5*time.Second, 0)
	if s.holds() || at(s.elapsed) <= s.trusted {
		t.Fatalf("after %v: holds %v, trusted for another %v", s.elapsed, s.holds(), s.trusted.Sub(at(s.elapsed)))
	}
	if s.in.closed || s.renew(0) == 0 {
		t.Fatal("its other transactions cannot go on")
	}
}

func TestAClientThatLearnsOfAKillLateIsServedAtOnceAndHasTimeToUndo(t *testing.T) {
	s := newKillScene(t, serving(t, time.Hour))
	s.runUntil(3900*time.Millisecond, 0)
	if s.renew(0) > 0 || s.renew(s.id.Seq) == 0 || s.in.closed {
		t.Fatalf("it was sent %v", s.in.last())
	}
	s.runUntil(4900*time.Millisecond, 0)
	if !s.holds() {
		t.Fatalf("the lock went after %v", s.elapsed)
	}
	s.runUntil(7*time.Second, s.id.Seq)
	if s.holds() {
		t.Fatal("saying so again and again keeps the lock")
	}
}

func TestAKillWaitsOutTheLeaseThatAShardsLastOwnerGave(t *testing.T) {
	var owners [2]*Owner
	for shard := range owners {
		owners[shard] = New(Config{Shards: 2, Memory: locktable.NewMemory(1 << 20)})
		owners[shard].SetLease(at(time.Hour), at(0))
		if err := owners[shard].Open(shard, 1, false, at(0)); err != nil {
			t.Fatal(err)
		}
	}
	s := newKillScene(t, owners[0])
	s.runUntil(3900*time.Millisecond, 0)
	now, lock := at(s.elapsed), lockKey(1, 1)
	lock.Table, lock.Shard = 1, 1
	l, granted := connect(owners[1], 1, now)
	owners[1].Receive(l, lock, now)
	trusted := now.Add(time.Duration(granted.last().LeaseNs))
	snapshot, _ := owners[1].Freeze(1, now)
	if err := s.Stage(snapshot, now); err != nil || s.Open(1, 2, true, now) != nil || len(s.recordsOf(s.id)) != 2 {
		t.Fatal("the move failed", err)
	}
	s.runUntil(7*time.Second, 0)
	if s.holds() || at(s.elapsed) <= trusted {
		t.Fatalf("after %v: holds %v, trusted for another %v", s.elapsed, s.holds(), trusted.Sub(at(s.elapsed)))
	}
}

// The client is paused. The command tells the shard's new owner at its next round.
func TestAKillTakesNoLongerThoughItsShardMoves(t *testing.T) {
	old, next := serving(t, time.Hour), New(Config{Shards: 1, Memory: locktable.NewMemory(1 << 20)})
	s := newKillScene(t, old)
	s.runUntil(2500*time.Millisecond, 0)
	now := at(s.elapsed)
	next.SetLease(at(time.Hour), now)
	snapshot, _ := old.Freeze(0, now)
	if err := next.Stage(snapshot, now); err != nil || next.Open(0, 2, true, now) != nil || !next.Kill(s.id, "stuck", now) {
		t.Fatal("the move failed", err)
	}
	s.Owner = next
	s.link, s.in = connect(next, 1, now)
	s.runUntil(5*time.Second, 0)
	if s.holds() {
		t.Fatalf("it still has its lock after %v", s.elapsed)
	}
}

// The client has a lease from the next owner too, and nobody tells that owner of the kill. The move waits as package shards has it wait.
func TestAKillEndsInTimeAndAfterAllTrustWheneverItsShardMoves(t *testing.T) {
	for _, knows := range []bool{false, true} {
		for planned := time.Duration(0); planned < 5*time.Second; planned += 100 * time.Millisecond {
			s, known := newKillScene(t, serving(t, time.Hour)), uint64(0)
			if knows {
				known = s.id.Seq
			}
			for s.runUntil(planned, known); s.FinishesKill(0, at(s.elapsed)); {
				s.runUntil(s.elapsed+time.Millisecond, known)
			}
			if !s.holds() {
				continue
			}
			now, next := at(s.elapsed), New(Config{Shards: 1, Memory: locktable.NewMemory(1 << 20)})
			next.SetLease(at(time.Hour), now)
			s.link, s.in = connect(next, 1, now)
			s.trusted = max(s.trusted, now.Add(time.Duration(s.in.last().LeaseNs)))
			snapshot, _ := s.Freeze(0, now)
			if err := next.Stage(snapshot, now); err != nil || next.Open(0, 2, true, now) != nil {
				t.Fatal("the move failed", err)
			}
			s.Owner = next
			s.runUntil(5*time.Second, 0)
			if tooSoon := !knows && at(s.elapsed) <= s.trusted; s.holds() || tooSoon {
				t.Fatalf("with a move at %v, after %v: knows %v, holds %v, trusted for another %v", planned, s.elapsed, knows, s.holds(), s.trusted.Sub(at(s.elapsed)))
			}
		}
	}
}

// A client answers a kill even if the transaction then stands in a backlog, where it is not ended, and asks for locks later.
func TestAKillThatItsClientDidNotActOnIsToldAgain(t *testing.T) {
	s := newKillScene(t, serving(t, time.Hour))
	s.renew(s.id.Seq)
	s.Receive(s.link, &wire.Request{Op: wire.Op_RELEASE, Txn: s.id.Seq, Id: 2, Epoch: s.shards[0].epoch}, at(0))
	again := lockKey(1, 1)
	again.Id, s.in.replies = 3, nil
	s.Receive(s.link, again, at(0))

	s.runUntil(10*time.Second, 0)
	told := slices.ContainsFunc(s.in.replies, func(r *wire.Reply) bool { return r.Kind == wire.Kind_KILL })
	if !told || s.holds() || at(s.elapsed) <= s.trusted {
		t.Fatalf("after %v: told %v, holds %v, trusted for another %v", s.elapsed, told, s.holds(), s.trusted.Sub(at(s.elapsed)))
	}
}

// The killed transaction holds a key in shard 0, which another waits for. Once a second its client says that it knows
// of the kill, and then has the transaction take a key in shard 1 and let go of it.
func TestAKillCannotBePutOff(t *testing.T) {
	o := New(Config{Shards: 2, Memory: locktable.NewMemory(1 << 20)})
	o.SetLease(at(time.Hour), at(0))
	for shard := range 2 {
		if err := o.Open(shard, 1, false, at(0)); err != nil {
			t.Fatal(err)
		}
	}
	culprit, _ := connect(o, 1, at(0))
	waiter, granted := connect(o, 2, at(0))
	o.Receive(culprit, lockKey(1, 1), at(0))
	o.Receive(waiter, lockKey(1, 1), at(0))
	id := o.shards[0].records[0].id()

	const step, bound = 50 * time.Millisecond, 10 * time.Second // "rowlock kill" says 5 s, and gives up after 10
	for elapsed, next := time.Duration(0), uint64(2); elapsed < 6*bound; elapsed += step {
		now := at(elapsed)
		o.Kill(id, "stuck", now) // as the command does, again and again
		o.Receive(waiter, &wire.Request{Op: wire.Op_RENEW}, now)
		o.Receive(culprit, &wire.Request{Op: wire.Op_RENEW}, now)
		if elapsed%time.Second == 0 {
			other := lockKey(1, 1)
			other.Id, other.Table, other.Shard, next = next, 1, 1, next+2
			o.Receive(culprit, &wire.Request{Op: wire.Op_RENEW, Txn: id.Seq}, now)
			o.Receive(culprit, other, now)
			o.Receive(culprit, &wire.Request{Op: wire.Op_RELEASE, Txn: id.Seq, Id: other.Id + 1, Shard: 1, Epoch: 1}, now)
		}
		for o.Tick(now); o.Busy(); {
			o.Work(now)
		}
		for _, r := range granted.replies {
			if r.Kind == wire.Kind_ANSWER && r.Fence != 0 {
				if elapsed > bound {
					t.Errorf("the killed transaction kept its lock for %v", elapsed)
				}
				return
			}
		}
	}
	t.Errorf("the killed transaction still has its lock after %v", 6*bound)
}

func TestAKillIsNotPutOffByALateAnswer(t *testing.T) {
	s := newKillScene(t, serving(t, time.Hour))
	for ; s.holds(); s.elapsed += 50 * time.Millisecond {
		known := uint64(0)
		if s.elapsed >= killPatience+wire.MaxTrust {
			known = s.id.Seq
		}
		s.renew(known)
		s.Tick(at(s.elapsed))
	}
	if s.elapsed -= 50 * time.Millisecond; s.elapsed > 5*time.Second {
		t.Errorf("its lock lasted %v", s.elapsed)
	}
}

// The snapshot takes 1.5 s to reach the next owner, whose clock has nothing to do with the sender's.
func TestAKillTakesNoLongerThoughItsShardIsLongFrozen(t *testing.T) {
	suite.KnownIssue(t)
	old, next := serving(t, time.Hour), New(Config{Shards: 1, Memory: locktable.NewMemory(1 << 20)})
	s := newKillScene(t, old)
	s.runUntil(500*time.Millisecond, 0)
	snapshot, _ := old.Freeze(0, at(s.elapsed))
	s.elapsed += 1500 * time.Millisecond
	now := at(s.elapsed)
	next.SetLease(at(time.Hour), now)
	if err := next.Stage(snapshot, now); err != nil || next.Open(0, 2, true, now) != nil {
		t.Fatal("the move failed", err)
	}
	s.Owner = next
	s.link, s.in = connect(next, 1, now)
	s.runUntil(10*time.Second, 0)
	if s.elapsed > 5*time.Second {
		t.Errorf("its lock lasted %v", s.elapsed)
	}
}
