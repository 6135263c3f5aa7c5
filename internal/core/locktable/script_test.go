package locktable

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"rowlock/internal/core/keyspace"
)

// TestScripts runs the scripts in testdata/scripts. Each starts with a budget of 3.
// Transactions have names such as A, and their calls are A1, A2 and so on. Modes are k, s, n and x, the weakest first.
//
//	A lock x 1 5 7     A range s 1 9     A try x 1 (NOWAIT)     A skip x 2 9 1 5 (SKIP LOCKED, up to 2)
//	A withdraw 2       A pass 2          A savepoint            A rollback 0
//	A unlock 0 5 7 (back to savepoint 0)
//	A release          A fork            limits 3 6 [gaps]      sharded [2] (the table)
//	A part x 1 5 (provisional)   A passive x 1   A keep 2
//	A revocable (its calls, from now on)          A revoke 2    A kept-below 3
//	show               edges             move                   A obstacle 2 (whom that call is stuck behind)
//	A holds (elsewhere)                  A is running|blocked|deep|yielding|stuck|stuck-deep|long
//	bounds PASSES PERMITS FEW (first)    tick (of the gates' clock)
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		s := &script{rig: newRig(t, 3, 1<<20), table: 1}
		s.config.Done = func(txn *Txn, call uint64, r Result) { s.printf("%s%d %s", nameOf(txn), call, describe(r)) }
		s.config.Wanted = func(holder *Txn, by Waiter) {
			waiter, at := by.Txn, by.At
			if holder.State() == Yielding {
				s.printf("%s is wanted by %s at %v", nameOf(holder), nameOf(waiter), at.Keys)
			}
		}
		s.config.Contested = func(holder *Txn, id uint64, insists bool) {
			s.printf("%s%d is %s", nameOf(holder), id, map[bool]string{false: "contested", true: "called back"}[insists])
		}
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			words := []string{d.Cmd}
			for _, arg := range d.CmdArgs {
				words = append(words, arg.Key)
			}
			s.out.Reset()
			s.run(words)
			s.drain()
			return s.out.String()
		})
	})
}

type script struct {
	*rig
	table  keyspace.Table
	actors []*actor
	begun  uint64
	out    strings.Builder
}

type actor struct {
	*Txn
	name  string
	calls uint64
	level uint32
	holds bool

	revocable bool
}

func nameOf(t *Txn) string { return t.Data.(*actor).name }

func (s *script) printf(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

func numbers(words []string) (all []int) {
	for _, w := range words {
		if n, err := strconv.Atoi(w); err == nil {
			all = append(all, n)
		}
	}
	return all
}

func intKeys(numbers []int) (keys []keyspace.Key) {
	for _, n := range numbers {
		keys = append(keys, keyspace.Int(int64(n)))
	}
	return keys
}

func (s *script) run(words []string) {
	switch n := numbers(words); words[0] {
	case "limits":
		s.limits = Limits{Budget: n[0], ExactLimit: n[1], KeepGaps: slices.Contains(words, "gaps")}
	case "sharded":
		s.table = keyspace.Sharded(uint64(append(n, 1)[0]))
	case "bounds":
		s.config.Bounds = Bounds{Passes: uint8(n[0]), Permits: n[1], Few: n[2]}
		s.shardedGate = s.config.Bounds.newShardedGate()
	case "tick":
		s.Admit()
	case "show":
		s.show()
	case "edges":
		s.edges()
	case "move":
		old, state := s.Export()
		moved, txns, err := Import(s.config, state)
		if err != nil {
			s.Fatal(err)
		}
		for i, t := range txns {
			t.Data, old[i].Data.(*actor).Txn = old[i].Data, t
		}
		s.Shard = moved
	default:
		s.act(s.actor(words[0]), words[1], words[2:], n)
	}
}

func (s *script) actor(name string) *actor {
	if i := slices.IndexFunc(s.actors, func(a *actor) bool { return a.name == name }); i >= 0 {
		return s.actors[i]
	}
	a := &actor{Txn: s.Begin(), name: name}
	s.begun++
	a.ID, a.Data, s.actors = TxnID{Seq: s.begun}, a, append(s.actors, a)
	return a
}

func (s *script) act(a *actor, verb string, words []string, n []int) {
	switch verb {
	case "lock", "try", "range", "skip", "part", "passive":
		s.call(a, verb, keyspace.Modes[strings.Index("ksnx", words[0])], n)
	case "withdraw":
		s.Withdraw(a.Txn, uint64(n[0]))
	case "keep":
		s.Keep(a.Txn, uint64(n[0]))
	case "revocable":
		a.revocable = true
	case "revoke":
		s.Revoke(a.Txn, uint64(n[0]))
	case "kept-below":
		s.KeepBelow(a.Txn, uint64(n[0]))
	case "pass":
		s.Pass(a.Txn, uint64(n[0]))
	case "fork":
		a.Fork()
	case "obstacle":
		for _, o := range s.actors {
			if q := a.Queuing(uint64(n[0])); q.Stuck && q.Holder == o.ID {
				s.printf("%s%d is stuck behind %s", a.name, n[0], o.name)
			}
		}
	case "holds":
		a.holds = true
	case "is":
		s.SetState(a.Txn, State(slices.Index([]string{"running", "blocked", "deep", "yielding", "stuck", "stuck-deep", "long"}, words[0])))
	case "savepoint":
		a.level++
	case "rollback":
		s.Rollback(a.Txn, uint32(n[0]))
	case "unlock":
		s.Unlock(a.Txn, s.table, intKeys(n[1:]), uint32(n[0]))
	case "release":
		s.Release(a.Txn)
		s.actors = without(s.actors, a)
	default:
		s.Fatalf("unknown verb %q", verb)
	}
}

func (s *script) call(a *actor, verb string, mode keyspace.Mode, n []int) {
	a.calls++
	r := &Request{ID: a.calls, Table: s.table, Mode: mode, Level: a.level, NoWait: verb == "try", Holder: a.holds}
	r.Provisional, r.Passive = verb == "part" || verb == "passive", verb == "passive"
	r.Keys, r.Revocable = intKeys(n), a.revocable
	switch verb {
	case "range":
		r.IsRange, r.Range, r.Keys = true, keyspace.Range{Lo: r.Keys[0], Hi: r.Keys[1]}, nil
	case "skip":
		r.Keys = r.Keys[1:]
		picked, res := s.LockAvailable(a.Txn, r, n[0])
		for i, at := range picked {
			picked[i] = n[1+at]
		}
		s.printf("%s%d %s: %v", a.name, r.ID, describe(res), picked)
		return
	}
	outcome := describe(s.Lock(a.Txn, r))
	if c := a.call(r.ID); c != nil && c.side == outside {
		outcome += " outside"
	}
	s.printf("%s%d %s", a.name, r.ID, outcome)
}

func describe(r Result) string {
	switch {
	case r.Coarsened:
		return fmt.Sprintf("granted and coarsened, retains %d", r.Entries)
	case r.Status == Granted:
		return fmt.Sprintf("granted, retains %d", r.Entries)
	case r.Status == OverLimit:
		return fmt.Sprintf("over the limit of %d", r.Limit)
	case r.Gap:
		return "waiting, only for a coarsened range"
	}
	return r.Status.String()
}

func (s *script) show() {
	for _, a := range s.actors {
		for i := range a.Tables() {
			h, holds := a.HoldingAt(i)
			if !holds {
				continue
			}
			line := a.name + " holds"
			for _, r := range h.Ranges {
				line += fmt.Sprintf(" %v %v,", r.Mode, r.Range)
			}
			if sample := slices.Compact(sorted(a.SampleAt(nil, i))); len(sample) > 0 {
				line += fmt.Sprintf(" keys %s (%s),", strings.Trim(fmt.Sprint(sample), "[]"), countsOf(h))
			}
			s.printf("%s has locked %d", line, h.Locked)
		}
		a.Waits(func(w Wait) {
			what := "keys in"
			if w.Replacement {
				what = "the replacement"
			} else if w.IsRange {
				what = "the range"
			}
			s.printf("%s%d waits for %s %v", a.name, w.Call, what, w.Bounds)
		})
	}
}

func countsOf(h Holding) string {
	var counts []string
	for i, mode := range slices.Backward(keyspace.Modes[:]) {
		if h.Keys[i] > 0 || mode == keyspace.Exclusive || mode == keyspace.Shared {
			counts = append(counts, fmt.Sprint(h.Keys[i], " ", mode))
		}
	}
	return strings.Join(counts, ", ")
}

func (s *script) edges() {
	for _, a := range s.actors {
		var lines []string
		s.edgesOfEachCall(a.Txn, func(e Edge) {
			how := map[bool]string{false: "waits for", true: "queues for"}[e.Soft]
			lines = append(lines, fmt.Sprintf("%s%d %s %s at %v", a.name, e.Call, how, nameOf(e.Blocker), e.Keys))
		})
		for _, line := range slices.Sorted(slices.Values(lines)) {
			s.printf("%s", line)
		}
	}
}
