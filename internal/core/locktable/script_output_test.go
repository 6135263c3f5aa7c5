package locktable

import (
	"fmt"
	"slices"
	"strings"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func describe(manner wire.Manner, r Result) string {
	switch {
	case r.Outcome == Granted && manner == wire.Manner_AWAIT:
		return "may go on"
	case r.Outcome == Granted && manner == wire.Manner_PEEK:
		return fmt.Sprintf("would retain %d", r.Entries)
	case r.Coarsened:
		return fmt.Sprintf("granted and coarsened, retains %d", r.Entries)
	case r.Outcome == Granted:
		return fmt.Sprintf("granted, retains %d", r.Entries)
	case r.Outcome == Refused && r.Why == held.OverLimit:
		return fmt.Sprintf("over the limit of %d", r.Limit)
	case r.Outcome == Refused && r.Why == held.Invalid:
		return "invalid"
	case r.Outcome == Waiting && r.Wait.Queuing().Outside:
		return "waiting outside"
	case r.Outcome == Waiting && r.Block.Gap:
		return "waiting, only for a coarsened range"
	case r.Outcome == Conflict && r.Block.Blocker == nil:
		return "refused at the gate"
	}
	return [...]string{Waiting: "waiting", Staged: "staged", Conflict: "conflict", WouldCoarsen: "would coarsen", Refused: "refused"}[r.Outcome]
}

func describeQueuing(w *Wait) (text string) {
	q := w.Queuing()
	for i, is := range []bool{true, q.Deep, q.Long, q.Moving, q.Aside, q.Outside, w.place == inTail} {
		if is {
			text += [...]string{" waiting", ", deep", ", long", ", moving", ", aside", ", outside", ", in a tail"}[i]
		}
	}
	if w.Retreats() > 0 {
		text += fmt.Sprintf(", retreats %d", w.Retreats())
	}
	return text
}

func (s *script) why(w *Wait) {
	s.printf("%s%d is%s", w.Branch.Label, w.Call, describeQueuing(w))
	for _, b := range w.Blocks(nil, 8) {
		if b.Blocker != nil {
			s.printf("%s %s at %v", map[bool]string{false: "for", true: "behind"}[b.Queued], b.Blocker.Label, b.Keys)
		}
	}
}

func (s *script) show() {
	for _, a := range s.actors {
		for _, h := range a.Held.Holdings() {
			if h.Entries() > 0 {
				s.printf("%s holds%s", a.Label, describeHolding(h))
			}
		}
		for w := range a.Waits {
			c, what := w.Need()[0], "keys in"
			if i := slices.IndexFunc(w.Need(), func(c held.Claim) bool { return c.Form == held.Coarsened }); i >= 0 {
				c, what = w.Need()[i], "the replacement"
			} else if c.Form == held.Explicit {
				what = "the range"
			}
			s.printf("%s%d waits for %s %v", a.Label, w.Call, what, bounds(&c))
		}
	}
}

func describeHolding(h *held.Holding) (text string) {
	sum := h.Summary()
	for _, r := range sum.Ranges {
		text += fmt.Sprintf(" %v %v,", r.Mode, r.Range)
	}
	var keys []keyspace.Key
	for l := range h.Locks {
		if l.Form == held.Keys {
			keys = append(keys, l.Keys.Lo)
		}
	}
	if keyspace.Sort(keys); len(keys) > 0 {
		var counts []string
		for i, mode := range slices.Backward(keyspace.Modes[:]) {
			if sum.Keys[i] > 0 || mode == keyspace.Exclusive || mode == keyspace.Shared {
				counts = append(counts, fmt.Sprint(sum.Keys[i], " ", mode))
			}
		}
		text += fmt.Sprintf(" keys %s (%s),", strings.Trim(fmt.Sprint(slices.Compact(keys)), "[]"), strings.Join(counts, ", "))
	}
	return text + fmt.Sprintf(" has locked %d", sum.Locked)
}

// edges derives them as the search for deadlocks does: a wait that no holder stops takes those of the wait ahead.
func (s *script) edges() {
	for _, a := range s.actors {
		var lines []string
		for w := range a.Waits {
			had, how := len(lines), "waits for"
			for front := w; front != nil && len(lines) == had && w.hasEdges(); front, how = front.Ahead(), "queues for" {
				seen := map[*held.Holding]bool{}
				s.store.Conflicts(front.Holding, front.Need(), func(in *held.Claim, l held.Lock) bool {
					if !seen[l.Holding] && w.place != outside {
						lines = append(lines, fmt.Sprintf("%s%d %s %s at %v", a.Label, w.Call, how, BranchOf(l.Holding).Label, meetingLock(in, &l)))
					}
					seen[l.Holding] = true
					return true
				})
			}
		}
		for _, line := range slices.Sorted(slices.Values(lines)) {
			s.printf("%s", line)
		}
	}
}
