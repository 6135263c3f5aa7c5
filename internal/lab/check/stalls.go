package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"rowlock/internal/lab/history"
)

// stallLimit is the most that one fault can add to a cycle: after a longer silence a lease has ended it.
const stallLimit = 1500 * time.Millisecond

// stalls are the recent faults that delay messages, in the order in which they began.
type stalls []stall

type stall struct {
	note string
	host int32 // if it touches only that client
	period
}

func (s *stalls) note(e *history.Event) {
	*s = slices.DeleteFunc(*s, func(old stall) bool { return old.to < e.At.Earliest.Add(-linger) })
	if e.Kind == history.Stall {
		*s = append(*s, stall{e.Note, e.Host, period{e.At.Earliest, never}})
	} else if i := slices.IndexFunc(*s, func(o stall) bool { return o.note == e.Note && o.to == never }); i >= 0 {
		(*s)[i].to = e.At.Latest
	}
}

func (s stall) touches(l link) bool {
	host := l.waiter.ask.Host
	return s.host == 0 || host == 0 || host == s.host
}

// excuse returns how much longer than 2 s a cycle may be seen to stand, and why. There are two reasons.
//
// A fault that was in force as the closing call was sent may have held that call up, so the cycle closed later
// than its clients can tell. And rule 12 lets stalls that come one after another add up. One fault that comes later
// is no excuse, since the 2 s have room for it. Time under several faults at once counts once.
func (s stalls) excuse(cycle []link, standing period) (extra time.Duration, why string) {
	var notes []string
	counted, closing := standing.from, false
	for _, o := range s {
		if !o.overlaps(standing) || !slices.ContainsFunc(cycle, o.touches) {
			continue
		}
		from := max(o.from, standing.from)
		to := min(o.to, standing.to, from.Add(stallLimit))
		extra += max(to.Sub(max(from, counted)), 0)
		counted, closing = max(counted, to), closing || from.Sub(standing.from) <= scanEvery
		notes = append(notes, fmt.Sprintf("%s (from %v to %v of it)", o.note, round(from.Sub(standing.from)), round(to.Sub(standing.from))))
	}
	switch {
	case closing:
		why = "its closing call may have been held up"
	case len(notes) > 1:
		why = "stalls came one after another"
	default:
		return 0, ""
	}
	return extra, fmt.Sprintf("%v because %s: %s", round(extra), why, strings.Join(notes, "; "))
}

func round(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
