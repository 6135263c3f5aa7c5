package owner

import (
	"flag"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/workload"
)

var settledRows = flag.Int("rows", 8_000_000, "how many keys the settlement of BenchmarkSteps holds")

// BenchmarkSteps times every step of an owner and its standby, while a mirrored settlement of random keys does the worst that it can
// under an adaptive budget. Run it with -benchtime 1x. Each line has the median and the longest step at either node, by the thread's
// own time, and then the longest at any by the clock. They are in milliseconds. Last come the page faults of the longest step by the thread's time.
func BenchmarkSteps(b *testing.B) {
	const x, shared, noKeyUpdate = keyspace.Exclusive, keyspace.Shared, keyspace.NoKeyUpdate
	rows, huge := *settledRows, wire.MaxExactKeys
	coarsening := func(mode keyspace.Mode, keepGaps bool, prepare func(*settlement)) func(*settlement) {
		return func(s *settlement) {
			prepare(s)
			s.coarsen(mode, keepGaps, s.keys(2*rows, 1))
		}
	}
	oneMode := func(s *settlement) { s.take(x, 0, rows) }
	upgraded := func(s *settlement) { s.take(shared, 0, rows); s.take(x, 0, rows/2) }
	for _, scene := range []struct {
		name string
		run  func(*settlement)
	}{
		{"life", func(s *settlement) { s.live(rows) }},
		{"huge-calls", func(s *settlement) { s.take(x, 0, rows); s.hugeCalls(rows) }},
		{"huge-upgrades", func(s *settlement) { s.take(shared, 0, rows); s.hugeCalls(0) }},
		{"odd-calls", func(s *settlement) { s.take(shared, 0, rows); s.oddCalls() }},
		{"too-huge", func(s *settlement) {
			s.take(x, 0, rows)
			frames := s.frames(x, s.keys(rows, 2*huge))
			s.time("a call of 1M, which coarsens", func() { s.ask(s.own, frames...) })
		}},
		{"too-huge-upgrade", func(s *settlement) {
			s.take(shared, 0, 2*huge)
			frames := s.frames(x, s.keys(0, 2*huge))
			s.time("a call of 1M, which coarsens", func() { s.ask(s.own, frames...) })
		}},
		{"too-huge-gaps", func(s *settlement) {
			s.take(x, 0, rows)
			s.setLimits(true)
			frames := s.frames(x, s.keys(rows, 2*huge))
			s.time("a call of 1M, which coarsens", func() { s.ask(s.own, frames...) })
		}},
		{"one-mode", coarsening(x, false, oneMode)},
		{"gaps", coarsening(x, true, oneMode)},
		{"upgrades", coarsening(x, false, upgraded)},
		{"upgrades-gaps", coarsening(x, true, upgraded)},
		{"around-exclusive", coarsening(noKeyUpdate, false, func(s *settlement) { s.take(noKeyUpdate, 0, rows); s.take(x, 0, 9000) })},
		{"both", coarsening(noKeyUpdate, false, func(s *settlement) { s.take(noKeyUpdate, 0, rows); s.take(x, 0, rows/4) })},
		{"over-shared", func(s *settlement) { // as many shared keys lie inside as rule 6.5 allows
			s.take(shared, 0, rows)
			lowest := slices.Clone(s.keys(0, rows)[:9001])
			for keys := range slices.Chunk(slices.Concat(lowest[:9000], s.keys(rows, rows)[:4500]), 500) {
				s.lock(x, keys)
			}
			s.coarsen(x, false, lowest[9000:])
		}},
	} {
		for _, kind := range []workload.KeyKind{workload.TenthInts, workload.Bytes16, workload.Text36} {
			b.Run(scene.name+"/"+string(kind), func(b *testing.B) {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				for range b.N {
					scene.run(newSettlement(b, kind))
				}
			})
		}
	}
}

// A settlement is transaction 1 of its own client.
type settlement struct {
	*site
	kind        workload.KeyKind
	own, others *peer
	calls, txns uint64
	took        [2][]time.Duration // at the first node, and at the others
	longest     time.Duration      // by the clock
	worst       time.Duration      // by the thread's time
	faults      int64              // of that step
}

const settlementMemory = 8 << 30

func newSettlement(b *testing.B, kind workload.KeyKind) *settlement {
	config := func() Config { return Config{Memory: held.NewMemory(settlementMemory)} }
	s := &settlement{site: newSite(b, config(), config(), config()), kind: kind}
	s.setLimits(false)
	s.name(s.nodes[1])
	s.own, s.others = s.nodes[0].connect(1), s.nodes[0].connect(2)
	s.nodes[0].noWork = true
	return s
}

func (s *settlement) setLimits(keepGaps bool) {
	for _, n := range s.nodes {
		n.SetLimits(func(keyspace.Table) held.Limits {
			return held.Limits{Budget: keyspace.MostBudget, Least: keyspace.LeastBudget, KeepGaps: keepGaps}
		})
	}
}

func (s *settlement) live(rows int) {
	const x = keyspace.Exclusive
	s.time("calls of 1,000", func() { s.take(x, 0, rows) })
	s.time("calls of 1 and 10", func() {
		for i := range 2000 {
			s.lock(x, s.keys(rows+10*i, 1+9*(i%2)))
		}
	})
	s.time("a bystander's range", func() {
		for i := range 1000 {
			q := inManner(wire.Manner_NO_WAIT, s.bystander(s.keys(2*rows+2*i, 2)))
			if q.Shape = wire.Shape_RANGE; i%2 == 0 { // the others are in the settlement's way
				q.Keys = keyspace.Pack(nil, slices.Repeat(s.keys(2*rows+i, 1), 2))
			}
			s.send(s.others, q)
			s.ask(s.others, releaseOf(q.Txn))
		}
	})
	unlock := func(keys []keyspace.Key) {
		var last *wire.Request
		for _, frame := range framesOf(keys) { // none waits for the answer to another, so the standby gets full batches
			last = &wire.Request{Op: wire.Op_UNDO, Txn: 1, LastCall: s.calls, InTable: true, Keys: frame}
			s.receive(s.own, last)
		}
		s.settleTimed()
		s.own.wantGranted(last.Id, true)
	}
	s.time("Unlock of 1,000", func() {
		for i := range 100 {
			unlock(s.keys(1000*i, 1000))
		}
	})
	s.time("Unlock of 100,000", func() { unlock(s.keys(100_000, 100_000)) })
	s.time("RollbackTo", func() { s.rollBack(s.calls * 3 / 4) })
	s.time("a first copy", func() { s.change(func(r *Record) { r.Candidate = "C" }); s.wantStandby("C") })
	s.time("a move", func() { s.change(func(r *Record) { r.Next = "B" }) })
	s.nodes[1].noWork = true
	back := s.nodes[1].wantLost(1, []uint64{1})
	s.time("Release", func() { s.ask(back, releaseOf(1)) })
}

// hugeCalls asks for the same keys beside one thing after another, and rolls each call back.
func (s *settlement) hugeCalls(from int) {
	const x = keyspace.Exclusive
	keys, free := s.keys(from, wire.MaxExactKeys), 3**settledRows
	scene := func(name string, frames []*wire.Request, beforeLast, afterLast func()) {
		last := frames[len(frames)-1]
		s.time(name, func() {
			s.send(s.own, frames[:len(frames)-1]...)
			beforeLast()
			s.send(s.own, last)
			afterLast()
			s.own.wantGranted(last.Id, true)
			s.lock(x, s.keys(free, 1))
		})
		s.time("  its rollback", func() { s.rollBack(last.Call) })
	}
	nothing := func() {}
	scene("a call of 500,000", s.frames(x, keys), nothing, nothing)

	frames := s.frames(x, keys)
	scene("beside its own call", frames, func() {
		other := s.frames(x, s.keys(from+wire.MaxExactKeys-500, 1000)) // half of its keys are the same
		for _, q := range other {
			q.Floor = frames[0].Call
		}
		s.ask(s.own, other...)
	}, nothing)

	weaker := s.framesOfCall(s.framesOfCall(nil, x, keys[:len(keys)/2]), keyspace.NoKeyUpdate, keys[len(keys)/2:])
	scene("in two modes", weaker, nothing, nothing)

	for i := range 100 {
		s.ask(s.others, s.bystander(s.keys(free+10+10*i, 10)))
	}
	s.send(s.others, s.bystander(s.keys(free+10, 10)))
	scene("beside holders and a waiter", s.frames(x, keys), nothing, nothing)

	blocker := s.bystander(keys[len(keys)/2:][:1])
	blocker.Mode = uint32(keyspace.KeyShare)
	waitFor := func(txn uint64) func() {
		return func() {
			for range 100 {
				for _, n := range s.nodes {
					n.now = n.now.Add(10 * ms)
				}
				s.send(s.own, &wire.Request{Op: wire.Op_PING})
				s.send(s.others, &wire.Request{Op: wire.Op_PING})
			}
			s.ask(s.others, releaseOf(txn))
		}
	}
	scene("that waits for a second", s.frames(x, keys), func() { s.ask(s.others, blocker) }, waitFor(blocker.Txn))

	apart := s.keys(5**settledRows, wire.MaxExactKeys)
	rival := func(mode keyspace.Mode, keys []keyspace.Key) []*wire.Request {
		frames := s.frames(mode, keys)
		s.txns++
		for _, q := range frames {
			q.Txn, q.Call, q.Floor, q.Holder = s.txns, 1, 1, false
		}
		return frames
	}
	theirs := rival(keyspace.KeyShare, keys)
	s.ask(s.others, theirs...)
	scene("behind a holder of all", s.frames(x, keys), nothing, waitFor(theirs[0].Txn))

	theirs = rival(x, apart)
	scene("beside another's huge call", s.frames(x, keys), func() { s.ask(s.others, theirs...) }, nothing)
	s.ask(s.others, releaseOf(theirs[0].Txn))

	theirs, blocker = rival(x, apart), s.bystander(s.keys(5**settledRows, 1))
	scene("beside one that waits", s.frames(x, keys), func() { s.ask(s.others, blocker); s.send(s.others, theirs...) }, nothing)
	s.ask(s.others, releaseOf(theirs[0].Txn))

	large := s.bystander(nil)
	lockMore := func() {
		q := lockOf(large.Txn, large.Call)
		q.Keys, large.Call = keyspace.Pack(nil, s.keys(free+2000+400*int(large.Call), 400)), large.Call+1
		s.ask(s.others, q)
	}
	for range 2500 {
		lockMore()
	}
	scene("among another's million", s.frames(x, keys), lockMore, nothing)
}

// oddCalls has two more huge calls. The first can have no drafts.
func (s *settlement) oddCalls() {
	const x = keyspace.Exclusive
	keys := s.keys(0, wire.MaxExactKeys)
	frames := s.framesOfCall(s.frames(x, keys[:len(keys)/2]), keyspace.NoKeyUpdate, keys[:len(keys)/2])
	s.time("each key in two modes", func() { s.ask(s.own, frames...) })
	s.rollBack(s.calls)

	frames = s.frames(x, keys)
	s.ask(s.own, frames...)
	later := s.frames(x, s.keys(0, 100))
	later[0].Floor = frames[0].Call
	s.ask(s.own, later...)
	s.time("undone, and not a later one", func() {
		s.ask(s.own, &wire.Request{Op: wire.Op_UNDO, Txn: 1, Call: frames[0].Call, LastCall: frames[0].Call})
	})
}

func (s *settlement) coarsen(mode keyspace.Mode, keepGaps bool, keys []keyspace.Key) {
	s.setLimits(keepGaps)
	s.nodes[0].config.Memory.Reserve(settlementMemory / 3 * 2)
	s.time("a coarsening", func() {
		if !s.ask(s.own, s.frames(mode, keys)...).Coarsened {
			s.Fatal("the call has not coarsened")
		}
	})
}

// keys returns some of a random order, ascending.
func (s *settlement) keys(from, n int) []keyspace.Key {
	keys := make([]keyspace.Key, n)
	for i := range keys {
		keys[i] = workload.Scatter{Kind: s.kind, Rows: 8_000_000}.Key(keyspace.Int(int64(from + i)))
	}
	keyspace.Sort(keys)
	return keys
}

func framesOf(keys []keyspace.Key) (frames [][]byte) {
	for some := range slices.Chunk(keys, (wire.MaxKeyBytes-16)/max(8, 2+keys[0].Len())) {
		frames = append(frames, keyspace.Pack(nil, some))
	}
	return frames
}

// frames returns those of the settlement's next call.
func (s *settlement) frames(mode keyspace.Mode, keys []keyspace.Key) []*wire.Request {
	return s.framesOfCall(nil, mode, keys)
}

func (s *settlement) framesOfCall(frames []*wire.Request, mode keyspace.Mode, keys []keyspace.Key) []*wire.Request {
	if frames == nil {
		s.calls++
	}
	for _, packed := range framesOf(keys) {
		q := durable(lockOf(1, s.calls))
		q.Id, q.Mode, q.Keys, q.Frame = 1<<40+s.calls, uint32(mode), packed, uint32(len(frames))
		if frames = append(frames, q); q.Frame > 0 {
			frames[q.Frame-1].More = true
		}
	}
	return frames
}

func (s *settlement) bystander(keys []keyspace.Key) *wire.Request {
	s.txns++
	return with(lockOf(s.txns, 1), func(q *wire.Request) { q.Keys = keyspace.Pack(nil, keys) })
}

func (s *settlement) lock(mode keyspace.Mode, keys []keyspace.Key) {
	keyspace.Sort(keys)
	s.ask(s.own, s.frames(mode, keys)...)
}

func (s *settlement) take(mode keyspace.Mode, from, n int) {
	for at := from; at < from+n; at += 1000 {
		s.lock(mode, s.keys(at, 1000))
	}
}

func (s *settlement) rollBack(first uint64) {
	s.ask(s.own, &wire.Request{Op: wire.Op_UNDO, Txn: 1, Call: first, LastCall: math.MaxUint64})
}

func (s *settlement) change(record func(*Record)) {
	record(&s.record)
	s.record.Revision++
	s.settleTimed()
}

func (s *settlement) ask(p *peer, frames ...*wire.Request) *wire.Reply {
	s.Helper()
	s.send(p, frames...)
	id := frames[0].Id
	p.wantGranted(id, true)
	defer func() { p.replies = nil }()
	return p.answer(id)
}

func (s *settlement) send(p *peer, frames ...*wire.Request) {
	for _, q := range frames {
		s.receive(p, q)
		s.settleTimed()
	}
}

func (s *settlement) receive(p *peer, q *wire.Request) {
	s.actor = s.nodes[s.record.Owner[0]-'A']
	s.timedStep(func() bool { p.send(q); return true })
}

func (s *settlement) settleTimed() {
	for s.timedStep(s.step) {
	}
}

// timedStep has a name, so that a profile can be narrowed to it.
//
//go:noinline
func (s *settlement) timedStep(step func() bool) (any bool) {
	faults, began, own := pageFaults(), time.Now(), threadTime()
	if any = step(); any {
		took, waited, at := threadTime()-own, time.Since(began), min(slices.Index(s.nodes, s.actor), 1)
		if took > s.worst {
			s.worst, s.faults = took, pageFaults()-faults
		}
		s.took[at], s.longest = append(s.took[at], took), max(s.longest, waited)
	}
	return any
}

func pageFaults() int64 {
	var u unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &u) // it fails only for bad arguments
	return int64(u.Minflt)
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // every kernel has this clock
	return time.Duration(t.Nano())
}

func (s *settlement) time(name string, steps func()) {
	s.took, s.longest, s.worst = [2][]time.Duration{}, 0, 0
	runtime.GC() // or a step would help to collect what its preparation has left
	steps()
	line := fmt.Sprintf("%-36s %-30s", s.Name()[len("BenchmarkSteps/"):], name)
	for _, took := range s.took {
		took = append(took, 0)
		slices.Sort(took)
		line += fmt.Sprintf(" | %6.2f %6.2f", took[len(took)/2].Seconds()*1000, took[len(took)-1].Seconds()*1000)
	}
	fmt.Printf("%s | %6.2f | %4d\n", line, s.longest.Seconds()*1000, s.faults)
}
