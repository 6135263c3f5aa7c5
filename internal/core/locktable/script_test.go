package locktable

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// TestScripts runs the scripts in testdata/scripts. Each starts with a budget of 3.
// Transactions have names such as A, and their calls are A1, A2 and so on. Modes are k, s, n and x, the weakest first.
//
//	A lock x 1 5 7      A lock s 1 x 5 (a frame for each mode)     A range s 1 9     A skip x 2 9 1 5 (up to 2)
//	A try x 1 (NO_WAIT) A part x 1 (TRY, and the call stays open)  A shadow x 1      A await x 1 for:B  A peek x 1
//	... call=2 (another request of that call)    ... age=MS    ... retreats=N    ... exact    ... passes    ... open
//	A withdraw 2        A undo 2            A keep 2 (it has returned)               A pass 2
//	A savepoint         A rollback 0        A unlock 0 5 7 (back to savepoint 0)     A release       A doom
//	A holds (elsewhere) A has-parts (elsewhere)                    A is running|blocked|blocked_deep|yielding|stuck|stuck_deep [CALL]
//	A why 2             show                edges                  notices (print Config.Queuing from now on)
//	limits 3 6 [gaps]   sharded [2]         table 2                bounds PASSES PERMITS FEW [FRONT [LEAD]] (first)
//	after MS            tick (of the gates' clock)                 move
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		s := &script{rig: newRig(t, 3, 1<<24, Bounds{}), table: 1}
		s.config.Done = func(w *Wait, r Result) { s.answered(actorOf(w.Branch), w.Call, r) }
		s.config.Wanted = func(holder *Branch, by Block) {
			s.printf("%s is wanted by %s at %v", holder.Label, by.Waiter.Label, by.Keys)
		}
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			c := command{options: map[string]int{}, words: []string{d.Cmd}}
			for _, arg := range d.CmdArgs {
				if c.words = append(c.words, arg.Key); len(arg.Vals) > 0 {
					c.options[arg.Key], _ = strconv.Atoi(arg.Vals[0])
				} else if n, err := strconv.Atoi(arg.Key); err == nil {
					c.numbers = append(c.numbers, n)
				}
			}
			s.out.Reset()
			s.clock = s.clock.Add(time.Microsecond)
			s.run(c)
			s.drain()
			return s.out.String()
		})
		for _, a := range s.actors {
			s.finish(a.Branch)
		}
		if s.store.Bytes() != 0 || s.waiting != 0 {
			t.Errorf("%d bytes and %d waits are left at the end", s.store.Bytes(), s.waiting)
		}
	})
}

type script struct {
	*rig
	table  keyspace.Table
	actors []*actor
	out    strings.Builder
}

type command struct {
	words   []string
	numbers []int
	options map[string]int
}

func (c command) says(word string) bool { return slices.Contains(c.words, word) }

// An actor is a transaction, with what its client would know.
type actor struct {
	*Branch
	standing   standing
	calls      uint64
	open       map[uint64]*openCall
	savepoints []uint64 // the first call after each
}

type openCall struct {
	frames    []Request
	staysOpen bool
}

func actorOf(b *Branch) *actor { return b.Data.(*actor) }

func (s *script) printf(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

func (s *script) run(c command) {
	switch n := append(c.numbers, 0, 0); c.words[0] {
	case "limits":
		s.limits = held.Limits{Budget: n[0], ExactLimit: n[1], KeepGaps: c.says("gaps")}
	case "sharded":
		s.table = keyspace.Sharded(uint64(cmp.Or(n[0], 1)))
	case "table":
		s.table = keyspace.Table(n[0])
	case "bounds":
		s.config.Bounds = Bounds{Passes: uint8(n[0]), Permits: n[1], Few: n[2], Front: n[3], Lead: uint8(n[4])}
		s.Shard = NewShard(s.config)
	case "notices":
		s.config.Queuing = func(w *Wait) { s.printf("%s%d is told:%s", w.Branch.Label, w.Call, describeQueuing(w)) }
	case "after":
		s.sleep(time.Duration(n[0]) * time.Millisecond)
	case "tick":
		s.sleep(gateTick)
	case "show":
		s.show()
	case "edges":
		s.edges()
	case "move":
		s.move()
	default:
		s.act(s.actor(c.words[0]), c)
	}
}

func (s *script) actor(name string) *actor {
	if i := slices.IndexFunc(s.actors, func(a *actor) bool { return a.Label == name }); i >= 0 {
		return s.actors[i]
	}
	a := &actor{Branch: s.Begin(), open: map[uint64]*openCall{}}
	a.Label, a.Data, s.actors = name, a, append(s.actors, a)
	return a
}

func (s *script) act(a *actor, c command) {
	first := uint64(append(c.numbers, 0)[0])
	switch verb := c.words[1]; verb {
	case "withdraw":
		s.Withdraw(a.Branch, nil, first, first, s.clock, nil)
		delete(a.open, first)
	case "undo":
		s.undo(a, first, first)
	case "keep":
		delete(a.open, first)
	case "pass":
		s.Pass(a.wait(first))
	case "why":
		s.why(a.wait(first))
	case "holds":
		a.standing = holder
	case "has-parts":
		a.standing = emptyHanded
	case "is":
		s.SetProgress(a.Branch, wire.Progress(wire.Progress_value[strings.ToUpper(c.words[2])]), first, s.clock)
	case "savepoint":
		a.savepoints = append(a.savepoints, a.calls+1)
	case "rollback":
		s.undo(a, a.savepoints[first], lastCall)
	case "unlock":
		s.Undo(a.Held.Holding(s.table), a.savepoints[first], lastCall, ints(c.numbers[1:]...), s.clock)
	case "doom":
		s.Doom(a.Branch, s.clock)
	case "release":
		s.Release(a.Branch, s.clock)
		s.actors = slices.DeleteFunc(s.actors, func(o *actor) bool { return o == a })
	default:
		s.call(a, verb, c)
	}
}

func (a *actor) wait(call uint64) *Wait {
	for w := range a.Waits {
		if w.Call == call {
			return w
		}
	}
	panic("no such wait")
}

func (s *script) undo(a *actor, first, last uint64) {
	s.Withdraw(a.Branch, nil, first, last, s.clock, nil)
	for _, h := range a.Held.Holdings() {
		s.Undo(h, first, last, nil, s.clock)
	}
	maps.DeleteFunc(a.open, func(call uint64, _ *openCall) bool { return first <= call && call <= last })
}

var manners = map[string]wire.Manner{
	"lock": wire.Manner_WAIT, "range": wire.Manner_WAIT, "try": wire.Manner_NO_WAIT, "skip": wire.Manner_NO_WAIT,
	"part": wire.Manner_TRY, "shadow": wire.Manner_SHADOW, "await": wire.Manner_AWAIT, "peek": wire.Manner_PEEK,
}

func (s *script) call(a *actor, verb string, c command) {
	manner, known := manners[verb]
	if !known {
		s.Fatalf("unknown verb %q", verb)
	}
	r := s.request(0)
	if r.Call = uint64(c.options["call"]); r.Call == 0 {
		a.calls++
		r.Call = a.calls
	} else if earlier := a.open[r.Call]; earlier != nil {
		r.Began = earlier.frames[0].Began
	}
	r.Table, r.Manner, r.Began = s.table, manner, r.Began.Add(-time.Duration(c.options["age"])*time.Millisecond)
	r.Retreats, r.ExactOnly, r.Passes = c.options["retreats"], c.says("exact"), c.says("passes")
	a.open[r.Call] = &openCall{staysOpen: verb == "part" || c.says("open")}
	for _, o := range s.actors {
		if c.says("for:" + o.Label) {
			r.Awaits = o.Branch
		}
	}
	a.describe(&r)
	frames := framesOf(r, c.words[2:])
	switch f := &frames[0]; verb {
	case "range":
		f.Shape = wire.Shape_RANGE
	case "skip":
		f.Shape, f.Limit, f.Keys = wire.Shape_PICK, c.numbers[0], f.Keys[1:]
	}
	a.open[r.Call].frames = frames
	s.answered(a, r.Call, s.send(a, frames))
}

// describe fills in what a request says of its transaction.
func (a *actor) describe(r *Request) {
	r.Floor = slices.Min(slices.Collect(maps.Keys(a.open)))
	for _, first := range a.savepoints {
		if first <= r.Call {
			r.Savepoint = first
		}
	}
	standing := a.standing
	for _, h := range a.Held.Holdings() {
		for l := range h.Locks {
			if standing = max(standing, emptyHanded); l.Call != r.Call {
				standing = holder
			}
		}
	}
	r.Holder, r.EmptyHanded = standing != newcomer || len(a.open) > 1, standing == emptyHanded && len(a.open) == 1
}

func framesOf(r Request, words []string) (frames []Request) {
	for _, word := range words {
		if n, err := strconv.Atoi(word); err == nil {
			f := &frames[len(frames)-1]
			f.Keys = append(f.Keys, keyspace.Int(int64(n)))
		} else if len(word) == 1 {
			r.Mode, r.Frame, r.More = keyspace.Modes[strings.Index("ksinx", word)], uint32(len(frames)), true
			frames = append(frames, r)
		}
	}
	frames[len(frames)-1].More = false
	return frames
}

func (s *script) send(a *actor, frames []Request) (res Result) {
	for i := range frames {
		if res = s.Lock(a.Branch, &frames[i], s.clock); res.Outcome != Staged {
			break
		}
	}
	return res
}

func (s *script) answered(a *actor, call uint64, r Result) {
	asked := a.open[call].frames[0]
	text := describe(asked.Manner, r)
	if asked.Shape == wire.Shape_PICK {
		picked := []keyspace.Key{}
		for _, at := range r.Picked {
			picked = append(picked, asked.Keys[at])
		}
		text += fmt.Sprint(": ", picked)
	}
	s.printf("%s%d %s", a.Label, call, text)
	if r.Outcome != Waiting && !a.open[call].staysOpen {
		delete(a.open, call)
	}
}

// move replays every branch into a new shard, where the clients repeat their waits, the latest first.
func (s *script) move() {
	moved := NewShard(s.config)
	var repeats []func()
	for _, a := range s.actors {
		for w := range a.Waits {
			frames := a.open[w.Call].frames
			repeats = append(repeats, func() { s.want(Waiting, s.send(a, frames)) })
		}
		b, image := moved.Begin(), a.Held.Image(s.clock)
		for c := image.Next(); c != nil; c = image.Next() {
			if status := moved.Replay(b, c, s.clock); status != held.Fits {
				s.Fatalf("replaying %s: status %d", a.Label, status)
			}
		}
		b.Label, b.Data, a.Branch = a.Label, a, b
	}
	s.Close()
	s.Shard = moved
	for _, repeat := range slices.Backward(repeats) {
		repeat()
	}
}
