package owner

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/net/wire"
)

func TestAVictimKeepsItsLocksUntilAllEarlierTrustHasEnded(t *testing.T) {
	r := newRig(t, Config{})
	victim, other := r.connect(1), r.connect(2)
	other.ok(lockOf(1, 1, 6))
	trust := victim.ok(lockOf(1, 1, 5)).Trust
	victim.ok(lockOf(2, 1, 7))
	own, call := victim.waits(lockOf(1, 2, 6)), other.waits(lockOf(2, 1, 5))
	r.pass(100 * ms)
	if !r.Kill(victim.id(1), "why", r.now) || r.Kill(victim.id(9), "why", r.now) {
		t.Fatal("Kill does not say who is here")
	}
	notice := victim.only(wire.Kind_VICTIM)
	if notice.Txn != 1 || notice.Text != "why" || notice.Deadline < trust || notice.Deadline < notice.Trust {
		t.Fatalf("after a trust until %d it got %v", trust, notice)
	}
	other.ok(releaseOf(1))
	victim.wantGranted(own, false)
	r.pass(ours(notice.Deadline).Sub(r.now), victim, other)
	other.wantGranted(call, false)
	r.pass(20*ms, victim, other) // renewals and further kills put nothing off
	other.wantGranted(call, true)

	victim.waits(lockOf(1, 3, 8))
	other.ok(lockOf(3, 1, 8))
	if r.Kill(victim.id(1), "again", r.now) {
		t.Error("an emptied branch counts as something to kill")
	}
	victim.gets(wire.Status_LOST, releaseOf(1))
	victim.ok(releaseOf(2))
	r.wantNothingLeft(victim, other)
}

func TestAVictimThatReleasesInTimeLeavesNoVerdictBehind(t *testing.T) {
	r := newRig(t, Config{})
	p := r.connect(1)
	p.ok(lockOf(1, 1, 5))
	r.Kill(p.id(1), "why", r.now)
	p.ok(releaseOf(1))
	p.ok(lockOf(2, 1, 5)) // this uses the same branch again
	r.pass(time.Minute, p)
	p.ok(releaseOf(2))
}

func TestResumeRepeatsAVerdictWithItsDeadline(t *testing.T) {
	for name, interrupt := range map[string]func(*peer) *peer{
		"new session": (*peer).reconnect,
		"new epoch": func(p *peer) *peer {
			p.must(p.Freeze(0, p.now))
			p.open(0, true)
			p.replies = nil
			return p
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			p, other := r.connect(1), r.connect(2)
			p.ok(lockOf(1, 1, 5))
			r.Kill(p.id(1), "why", r.now)
			deadline := r.now.Add(wire.VictimGrace)
			r.pass(500 * ms)
			p = interrupt(p)
			answer, notice := p.ok(resumeOf(1)), p.only(wire.Kind_VICTIM)
			if early := deadline.Sub(ours(notice.Deadline)); early < 0 || early > 20*ms || len(answer.Lost) != 0 || p.last() != answer {
				t.Fatalf("got %v", p.replies)
			}
			call := other.waits(lockOf(1, 1, 5))
			r.pass(300*ms, p, other)
			other.wantGranted(call, true)
			p = interrupt(p)
			if lost := p.ok(resumeOf(1)).Lost; !slices.Equal(lost, []uint64{1}) || p.only(wire.Kind_VICTIM).Text != "why" {
				t.Errorf("got %v", p.replies)
			}
			r.wantNothingLeft(p, other)
		})
	}
}

func TestADeadlineThatPassesInAFrozenShardIsKeptWhenItOpens(t *testing.T) {
	r := newRig(t, Config{})
	p, other := r.connect(1), r.connect(2)
	p.ok(lockOf(1, 1, 5))
	r.Kill(p.id(1), "why", r.now)
	r.must(r.Freeze(0, r.now))
	if r.pass(time.Second); !r.Kill(p.id(1), "why", r.now) {
		t.Error("a frozen shard has changed")
	}
	r.open(0, true)
	r.pass(0)
	other.ok(lockOf(1, 1, 5))
}
