package holder

import (
	"io"
	"slices"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func TestErrIsRightAtOnceAfterAPause(t *testing.T) {
	r := newRig(t)
	txn := r.holding(0)
	for _, step := range []struct {
		pause time.Duration
		want  error
	}{{trust / 2, nil}, {trust, ErrUnavailable}, {DefaultLease, ErrAborted}} {
		if r.clock = r.clock.Add(step.pause); txn.Safe(r.clock) != (step.want == nil) {
			t.Errorf("Safe is wrong while Err should be %v", step.want)
		}
		r.wantErr(txn, step.want)
	}
}

func TestNothingSucceedsInDoubtUntilTheOwnerHasSpoken(t *testing.T) {
	for name, test := range map[string]struct {
		lost []uint64
		want error
	}{"kept": {nil, nil}, "lost": {[]uint64{1, 2}, ErrAborted}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			locking, releasing := r.holding(0), r.holding(0)
			r.pass(trust+TickEvery, false)
			lock, release := r.lock(locking, 1), r.start(releasing, (*Call).SetRelease)
			r.connect()
			sent := r.want("resume 0", "resume 1")
			r.confirm(sent[1])
			r.grant(r.want("wait 1")...)
			r.wantOpen(lock)
			r.wantOpen(release)
			r.answer(sent[0], &wire.Reply{Lost: test.lost})
			for _, q := range r.conn.unread {
				r.confirm(q)
			}
			r.wantOutcome(lock, test.want)
			r.wantOutcome(release, test.want)
		})
	}
}

func TestAPartThatAFailoverHasLostIsAskedForAgain(t *testing.T) {
	r := newRig(t)
	txn := r.begin()
	c := r.lock(txn, 0, 1)
	r.grant(r.want("try 0", "try 1")[0])
	r.failOver()
	for _, q := range r.want("resume 0", "resume 1") {
		r.answer(q, &wire.Reply{Lost: q.Txns})
	}
	sent := r.want("undo 0", "try 1")
	r.confirm(sent[0])
	r.grant(sent[1])
	r.wantOpen(c)
	r.grant(r.want("try 0")...)
	r.wantOutcome(c, nil)
}

func TestNoReplyAfterLeftRenewsTheTrustInThatShard(t *testing.T) {
	r := newRig(t)
	left, stays := r.holding(0), r.holding(1)
	r.reply(&wire.Reply{Kind: wire.Kind_LEFT, Shard: 0, Epoch: r.epoch})
	r.pass(trust+TickEvery, true)
	r.wantErr(left, ErrUnavailable)
	r.wantErr(stays, nil)
}

func TestAVictimIsReleasedAtItsDeadlineButNotBeforeHeldUntil(t *testing.T) {
	r := newRig(t)
	txn := r.holding(0)
	promised, _ := r.HeldUntil(txn, r.clock)
	deadline := r.clock.Add(trust / 2) // another owner's, which has given less trust
	r.reply(&wire.Reply{Kind: wire.Kind_VICTIM, Txn: txn.Seq, Deadline: int64(deadline)})
	r.wantErr(txn, deadlock.Err)
	r.pass(promised.Sub(r.clock)-2*TickEvery, true)
	r.want()
	r.pass(2*TickEvery, true)
	r.confirm(r.want("release 0")...)
	r.wantOutcome(r.start(txn, (*Call).SetRelease), ErrAborted)
}

func TestAReleaseInDoubtFailsIfAVerdictHasTakenItsLocks(t *testing.T) {
	r := newRig(t)
	txn := r.holding(0)
	deadline := r.clock.Add(wire.VictimGrace)
	r.clock = deadline.Add(TickEvery)
	c := r.start(txn, (*Call).SetRelease)
	r.reply(&wire.Reply{Kind: wire.Kind_VICTIM, Txn: txn.Seq, Deadline: int64(deadline)})
	r.pass(TickEvery, true)
	r.wantOutcome(c, ErrAborted)
}

func TestAReleaseThatStartsLateFailsOnlyIfItWasAskedForInDoubt(t *testing.T) {
	for after, want := range map[time.Duration]error{trust / 2: nil, trust + TickEvery: ErrAborted} {
		r := newRig(t)
		txn, asked := r.holding(0), r.clock.Add(after)
		r.pass(trust+2*TickEvery, false)
		c := r.start(txn, func(c *Call) {
			c.SetRelease()
			c.Called = asked
		})
		r.connect()
		r.answer(r.want("resume 0")[0], &wire.Reply{Lost: []uint64{txn.Seq}})
		r.confirm(r.conn.unread...)
		r.wantOutcome(c, want)
	}
}

func TestAReleaseThatTheNewsOfALossOvertakesFailsOnlyIfItWasAskedForInDoubt(t *testing.T) {
	for after, want := range map[time.Duration]error{trust / 2: nil, trust + TickEvery: ErrAborted} {
		r := newRig(t)
		txn, asked := r.holding(0), r.clock.Add(after)
		r.pass(trust+2*TickEvery, false)
		r.connect()
		r.answer(r.want("resume 0")[0], &wire.Reply{Lost: []uint64{txn.Seq}})
		c := r.start(txn, func(c *Call) {
			c.SetRelease()
			c.Called = asked
		})
		r.confirm(r.conn.unread...)
		r.wantOutcome(c, want)
	}
}

func TestACallFailsIfEveryAnswerIsOlderThanItsTrust(t *testing.T) {
	r := newRig(t)
	c := r.lock(r.begin(), 0)
	const roundTrip = trust + 100*time.Millisecond
	for end := r.clock.Add(10 * time.Second); !r.finished[c] && r.clock < end; {
		r.pass(TickEvery, false)
		for s := r.conn; len(s.unread) > 0 && int64(r.clock)-s.unread[0].Sent >= int64(roundTrip); {
			q := s.unread[0]
			s.echo, s.unread = q.Sent, s.unread[1:]
			r.grant(q)
		}
	}
	r.wantOutcome(c, ErrUnavailable)
}

// A client knows a node by two addresses. A grant is held up on the first connection until the client has been reaped, and has asked
// again by the other address. That connection breaks, and then the first delivers what it had.
func TestAGrantFromAFencedConnectionIsNotBelieved(t *testing.T) {
	r := newRig(t)
	c := r.lock(r.begin(), 0)
	lock, firstLink, firstConn := r.want("wait 0")[0], r.link, r.conn
	r.pass(2*DefaultLease, false)

	r.addr, r.conn = "other", nil
	r.connect()
	r.answer(r.want("resume 0")[0], &wire.Reply{Lost: []uint64{lock.Txn}})
	r.want("wait 0")
	r.Disconnected(r.link, r.conn, io.EOF, r.clock)

	r.link, r.conn = firstLink, firstConn
	r.reply(&wire.Reply{Kind: wire.Kind_ROUTES, Routes: r.served()})
	r.grant(lock)
	r.pass(TickEvery, true)
	r.wantOpen(c)
}

func TestARouteThatTurnsSlowIsSoonNeitherAwayNorInDoubt(t *testing.T) {
	for _, roundTrip := range []time.Duration{260 * time.Millisecond, 400 * time.Millisecond} {
		r := newRig(t)
		txn := r.holding(0)
		for settled, end := r.clock.Add(2*time.Second), r.clock.Add(4*time.Second); r.clock < end; {
			r.pass(TickEvery, false)
			for ; len(r.conn.unread) > 0 && r.clock.Sub(clock.Time(r.conn.unread[0].Sent)) >= roundTrip; r.conn.unread = r.conn.unread[1:] {
				r.conn.echo = r.conn.unread[0].Sent
				r.reply(&wire.Reply{Kind: wire.Kind_PONG})
			}
			if away, err := r.routes[0].away, r.Err(txn, r.clock); r.clock > settled && (away || err != nil) {
				t.Fatalf("with round trips of %v, the shard is away: %t, and Err is %v", roundTrip, away, err)
			}
		}
	}
}

func TestALockAvailableThatStartsOverHasAllItsCandidatesAgain(t *testing.T) {
	r := newRig(t)
	keys := []keyspace.Key{keyspace.Int(1), keyspace.Int(2), keyspace.Int(3)}
	c := r.start(r.begin(), func(c *Call) { _ = c.SetAvailable(shards, 0, keyspace.Exclusive, 1, keys) })
	pick := r.want("no_wait 0")[0]
	r.pass(2*trust, false)
	r.answer(pick, &wire.Reply{Fence: 1, Weight: 1, Picked: []uint32{0}}) // too late to be trusted
	r.pass(trust, true)
	again := r.want("undo 0", "no_wait 0")
	r.confirm(again[0])
	r.answer(again[1], &wire.Reply{Fence: 2, Weight: 1, Picked: []uint32{2}})
	if r.wantOutcome(c, nil); !slices.Equal(c.Picked, keys[2:]) {
		t.Errorf("it has picked %v", c.Picked)
	}
}

// Rule 17.8. The shard's next owner gives the client only as much longer as its connection took to make.
func TestAClientCutOffInAMoveGivesUpInTimeThoughItWasSlowToConnect(t *testing.T) {
	r := newRig(t)
	r.link.slowness = silentAfter
	txn := r.holding(0)
	r.reply(&wire.Reply{Kind: wire.Kind_LEFT, Shard: 0, Epoch: r.epoch})
	r.pass(DefaultLease, false)
	r.wantErr(txn, ErrUnavailable)
	r.pass(silentAfter+TickEvery, false)
	r.wantErr(txn, ErrAborted)
}
