package owner

import (
	"math/rand/v2"
	"testing"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A tape turns a fuzzer's bytes into small numbers, so that requests meet one another.
type tape []byte

func (t *tape) next(below int) int {
	if len(*t) == 0 {
		return 0
	}
	n := (*t)[0]
	*t = (*t)[1:]
	return int(n) % below
}

// odd is mostly small, and now and then extreme.
func (t *tape) odd() uint64 {
	return []uint64{0, 1, 1, 2, 2, 3, 4, 1 << 63, 1<<64 - 1, 1<<63 - 1}[t.next(10)]
}

func (t *tape) request() *wire.Request {
	ops := []wire.Op{wire.Op_LOCK, wire.Op_LOCK, wire.Op_LOCK, wire.Op_LOCK, wire.Op_UNDO, wire.Op_RELEASE, wire.Op_PROGRESS, wire.Op_RESUME, wire.Op_LOOKUP}
	flags := t.next(256)
	r := &wire.Request{
		Op: ops[t.next(len(ops))], Txn: uint64(t.next(4)), Table: []uint64{0, 0, 1, 1 << 63}[t.next(4)], Mode: uint32(1 + t.next(4)),
		Call: t.odd(), Floor: t.odd(), LastCall: t.odd(), Savepoint: t.odd(), AgeNs: int64(t.odd()), Weight: int64(t.odd()),
		Shape: wire.Shape(t.next(8) % 5 % 3), Manner: wire.Manner(t.next(12) % 7), Progress: wire.Progress(t.next(8)),
		Holder: flags&1 != 0, EmptyHanded: flags&2 != 0, InTable: flags&4 != 0, Passes: flags&8 != 0, Traced: flags&16 != 0,
		OnlyWaits: flags>>5 == 1, More: flags>>5 == 2, ExactOnly: flags>>5 == 3, Limit: uint32(t.odd()), Retreats: uint32(t.odd()),
		Txns: []uint64{t.odd()},
	}
	if t.next(4) == 1 {
		r.Frame, r.Total, r.Id = uint32(t.odd()), uint32(t.odd()), t.odd()
	}
	var keys []int64
	for key, n := int64(t.next(8)), t.next(6); len(keys) < n; key += int64(1 + t.next(3)) {
		keys = append(keys, key)
	}
	if len(keys) > 0 {
		r.Keys = packed(keys...)
	}
	return r
}

// Whatever one client sends, it cannot crash the node, free another's lock, or leave anything behind.
func FuzzReceive(f *testing.F) {
	noise := rand.NewChaCha8([32]byte{})
	for range 300 {
		seed := make([]byte, 4000)
		noise.Read(seed)
		f.Add(seed, seed[:40])
	}
	f.Fuzz(func(t *testing.T, script, raw []byte) {
		r := newRig(t, Config{Slice: 2, IdleLimit: time.Second})
		r.SetLimits(func(keyspace.Table) held.Limits { return held.Limits{Budget: 4, ExactLimit: 6} })
		bystander, p := r.connectAs("", 1), r.connect(2)
		bystander.ok(lockOf(1, 1, 7))
		for tape := tape(script); len(tape) > 0; {
			switch tape.next(40) {
			case 1:
				p = p.reconnect()
			case 2, 3:
				r.pass(time.Duration(tape.next(256)) * 3 * ms)
			case 4:
				r.Kill(p.id(uint64(tape.next(4))), "why", r.now)
			case 5:
				r.must(r.Freeze(0, r.now))
				r.open(0, true)
			case 6:
				r.survey(&Survey{Holdings: true, Samples: true, Waits: true})
			default:
				if p.closed {
					p = p.reconnect()
				}
				p.send(tape.request())
			}
		}
		if request := new(wire.Request); request.UnmarshalVT(raw) == nil {
			r.Receive(p.session, request, r.now)
		}
		third := r.connect(3)
		third.gets(wire.Status_CONFLICT, inManner(wire.Manner_NO_WAIT, lockOf(1, 1, 7)))
		bystander.ok(releaseOf(1))
		r.wantNothingLeft(bystander, p, third)
	})
}

// mirroredRequest may prepare or take over any transaction of the given ones.
func (t *tape) mirroredRequest(among []*peer) *wire.Request {
	r := t.request()
	r.Mirror, r.IsPrepared = t.next(3) == 1, t.next(4) == 1
	switch t.next(6) {
	case 1:
		r.Op = wire.Op_MIRROR
	case 2, 3:
		r.Op, r.Prepared = wire.Op_PREPARE, &wire.Prepared{
			Name: "ab"[:1+t.next(2)], Txn: among[t.next(len(among))].id(uint64(t.next(4))).Wire(), Generation: uint64(t.next(4)),
			Tickets: wire.TicketsOf(uint64(t.next(2)), []int{0}[:t.next(2)]...), Step: wire.Prepared_Step(t.next(5) % len(wire.Prepared_Step_name)), Creates: t.next(2) == 1,
		}
		for _, p := range among {
			if p.id(0).Client == r.Prepared.Txn.Client {
				r.Prepared.IdProof = wire.IDProof(tokenOf(p.number))
			}
		}
	}
	return r
}

// Nor can two clients that mirror and prepare whatever they like, while the shard moves and its standby lags.
func FuzzReceiveBesideAStandby(f *testing.F) {
	noise := rand.NewChaCha8([32]byte{})
	for range 100 {
		seed := make([]byte, 6000)
		noise.Read(seed)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		s := newSite(t, Config{Slice: 2}, Config{Slice: 2})
		at, standby := s.nodes[0], s.nodes[1]
		withBudget(at.rig, 4)
		withBudget(standby.rig, 4)
		s.name(standby)
		peers := []*peer{at.connectAs("", 1), at.connect(2), at.connect(3)}
		s.ok(peers[0], durable(lockOf(1, 1, 7)))
		for tape := tape(script); len(tape) > 0; {
			switch i := 1 + tape.next(2); tape.next(30) {
			case 1:
				peers[i] = peers[i].reconnect()
			case 2: // the bystander is never silent
				peers[0].ok(resumeOf(1))
				s.pass(time.Duration(tape.next(256))*8*ms, peers[0])
			case 3:
				at.Kill(peers[i].id(uint64(tape.next(4))), "why", at.now)
			case 4:
				s.move(standby)
				at, standby = standby, at
				for i, p := range peers {
					p.Disconnect(p.session)
					p.rig = at.rig
					peers[i] = p.reconnect()
				}
			case 5, 6, 7, 8:
				for n := tape.next(20); n > 0 && s.step(); n-- {
				}
			default:
				if peers[i].closed {
					peers[i] = peers[i].reconnect()
				}
				peers[i].send(tape.mirroredRequest(peers))
			}
		}
		s.settle()
		s.wantStandby(standby.name)
		peers = append(peers, at.connect(4))
		peers[3].gets(wire.Status_CONFLICT, inManner(wire.Manner_NO_WAIT, lockOf(1, 1, 7)))
		s.ok(peers[0], releaseOf(1))
		for i := range 12 {
			at.Kill(peers[i/4].id(uint64(i%4)), "why", at.now)
		}
		s.wantNothingLeft(peers...)
	})
}
