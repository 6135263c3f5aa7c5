package peak

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
)

// Explain says from the histories in dir what held up the bystanders that failed, or took longer than slow.
func (r *Report) Explain(ctx context.Context, w io.Writer, dir string, slow time.Duration) error {
	stragglers := slices.DeleteFunc(slices.Clone(r.stragglers), func(s *straggler) bool { return s.badness() <= slow })
	if len(stragglers) == 0 {
		return nil
	}
	slices.SortFunc(stragglers, worstFirst)
	t := newTrace(stragglers)
	if err := t.read(ctx, dir); err != nil {
		return err
	}
	fmt.Fprintf(w, "\n%d bystanders that failed or took over %v, of which at most %d are from each generator's second:\n", len(stragglers), slow, stragglersPerSec)
	t.explain(w, stragglers)
	return nil
}

// A stretch is a part of a straggler's time.
type stretch struct {
	took  time.Duration
	cause string
	call  *tracedCall // if it was one
	text  string
}

var numbers = regexp.MustCompile(`[0-9][0-9a-f.]*`)

func (t *trace) explain(w io.Writer, stragglers []*straggler) {
	causes, keys, failures, errs := counts[string]{}, counts[string]{}, counts[string]{}, counts[string]{}
	seconds, parts, attempts, tables, places := counts[int]{}, counts[int]{}, counts[int]{}, counts[keyspace.Table]{}, counts[tableSecond]{}
	byCause := map[string][]*straggler{}
	for _, s := range stragglers {
		story := t.story(s)
		longest := slices.MaxFunc(story, func(a, b stretch) int { return cmp.Compare(a.took, b.took) })
		byCause[longest.cause] = append(byCause[longest.cause], s)
		causes[longest.cause]++
		seconds[int(s.Due/time.Second)]++
		parts[s.Part]++
		attempts[len(s.Attempts)]++
		if c := longest.call; c != nil {
			tables[c.ask.Table]++
			places[tableSecond{c.ask.Table, int(c.asked().Sub(t.dawn) / time.Second)}]++
			if holds, _ := c.mostHeld(); len(holds) > 0 {
				keys[fmt.Sprintf("%v/%v", c.ask.Table, holds[0].key)]++
			}
		}
		if s.Error != "" {
			failures[numbers.ReplaceAllString(s.Error, "N")]++
		}
		for _, part := range story {
			if part.call != nil && part.call.answer.Outcome != history.OK {
				errs[numbers.ReplaceAllString(part.call.result(), "N")]++
			}
		}
	}
	fmt.Fprintf(w, "by the longest part of their time:%s\nby the table of that part:%s\nby its most held table/key:%s\n", causes.top("\n  "), tables.top("  "), keys.top("  "))
	fmt.Fprintf(w, "by second:%s\nby generator:%s\nby attempts:%s\n", seconds.top("  "), parts.top("  "), attempts.top("  "))
	fmt.Fprintf(w, "their calls that failed:%s\nwhat Run returned:%s\n", errs.top("\n  "), failures.top("\n  "))
	fmt.Fprintln(w, "everybody's mean times, where and when most were slow:")
	for _, at := range places.most() {
		fmt.Fprintf(w, "  table %v, second %d (%d): %v\n", at.table, at.second, places[at], t.tables[at])
	}
	for _, cause := range causes.most()[:min(len(causes), 4)] {
		fmt.Fprintf(w, "\nThe worst and the median of %q:\n", cause)
		all := byCause[cause]
		for _, s := range slices.Compact([]*straggler{all[0], all[len(all)/2]}) {
			fmt.Fprintf(w, "generator %d, due at %.3f, took %v %s\n", s.Part, s.Due.Seconds(), round(s.Ended-s.Due), s.Error)
			story := slices.DeleteFunc(t.story(s), func(s stretch) bool { return s.call == nil && s.took < 20*time.Millisecond })
			fmt.Fprint(w, abridge(story, func(s stretch) string { return fmt.Sprintf("  %v: %s\n", round(s.took), cmp.Or(s.text, s.cause)) }))
		}
	}
}

func (p *tablePace) String() string {
	text := fmt.Sprintf("%d first calls %v, %d later calls %v, releases %v", p.first.n, round(p.first.value()), p.later.n, round(p.later.value()), round(p.release.value()))
	if p.feeRelease.n > 0 {
		text += fmt.Sprintf(", %d releases of the hot account %v", p.feeRelease.n, round(p.feeRelease.value()))
	}
	return text
}

// story divides all of a straggler's time.
func (t *trace) story(s *straggler) []stretch {
	story := []stretch{{took: s.Begun - s.Due, cause: "its generator was late"}}
	at, pause := t.dawn.Add(s.Begun), "before its first call"
	for _, id := range s.Attempts {
		txn := t.attempts[history.TxnID(id)]
		for _, call := range txn.calls {
			story = append(story, stretch{took: call.asked().Sub(at), cause: pause}, t.stretchOf(call))
			at, pause = call.answered(), "between its calls"
		}
		if txn.released != 0 {
			story = append(story, stretch{took: txn.released.Sub(at), cause: "its hold and its release"})
			at, pause = txn.released, fmt.Sprint("in Run, after ", txn.calls[len(txn.calls)-1].answer.Outcome)
		}
	}
	return append(story, stretch{took: t.dawn.Add(s.Ended).Sub(at), cause: pause})
}

func (t *trace) stretchOf(c *tracedCall) stretch {
	pace := t.pace(c.ask.Table, c.asked())
	which, usual := "a later call", pace.later.value()
	if c.ask.Call == 1 {
		which, usual = "a first call", pace.first.value()
	}
	holds, held := c.mostHeld()
	why, text := "though its keys were mostly free", t.describe(c)
	switch {
	case pace.release.value() > c.took()/4:
		why = "at a slow or absent owner"
	case held > c.took()/4: // each hand-over takes a round trip besides
		holders := counts[string]{}
		for _, h := range holds {
			holders[h.kind()] += int(h.lasted())
		}
		why = "behind " + holders.most()[0]
	case usual > c.took()/4:
		why = "like most in its table"
	}
	if c.took() > leastStraggle {
		text += fmt.Sprintf("\n      its table then: %v", pace)
	}
	if c.took() > leastStraggle && len(holds) > 0 {
		text += fmt.Sprintf("\n      key %v had %d holders meanwhile, for %v. The slowest turns:", holds[0].key, len(holds), round(held))
		text += t.slowestTurns(c, holds)
	}
	return stretch{c.took(), fmt.Sprintf("%s, %s, that returned %v", which, why, c.answer.Outcome), c, text}
}

// mostHeld returns the holds of the key that others had for longest while c waited.
func (c *tracedCall) mostHeld() ([]hold, time.Duration) {
	byKey := map[keyspace.Key]time.Duration{}
	var most keyspace.Key
	for _, h := range c.holds {
		if byKey[h.key] += h.lasted(); byKey[h.key] > byKey[most] {
			most = h.key
		}
	}
	return slices.DeleteFunc(slices.Clone(c.holds), func(h hold) bool { return h.key != most }), byKey[most]
}

func (h hold) kind() string {
	last := h.txn.calls[len(h.txn.calls)-1]
	if last.paysFee() {
		return fmt.Sprint("payments that got ", last.answer.Outcome)
	}
	return fmt.Sprint("others that got ", last.answer.Outcome)
}

// slowestTurns counts a turn from the release before it. A slow route, or a holder that is slow to hear of its grant, leaves the key idle.
func (t *trace) slowestTurns(c *tracedCall, holds []hold) (text string) {
	turns, lines, before := counts[int]{}, make([]string, len(holds)), &tracedTxn{release: c.asked(), released: c.asked()}
	for i, h := range holds {
		turns[i] = int(h.txn.release.Sub(before.release))
		lines[i] = fmt.Sprintf("\n        idle for %v (the release took %v), then %s", round(h.from.Sub(before.release)), round(before.released.Sub(before.release)), t.describeHold(h))
		before = h.txn
	}
	for _, i := range turns.most()[:min(len(turns), 8)] {
		text += lines[i]
	}
	return text
}

func (t *trace) describeHold(h hold) string {
	got := h.txn.calls[h.call]
	text := fmt.Sprintf("%s for %v at %s (asked %v before, queued for %v)", t.when(h.from), round(h.lasted()),
		strings.TrimSuffix(filepath.Base(t.paths[got.ask.Source]), history.Suffix), round(got.took()), round(got.answer.Waited))
	if terms := h.txn.calls[0].ask.Terms; terms != nil && terms.Retry {
		text += fmt.Sprintf(", a retry with %d yields", terms.Yields)
	}
	if later := h.txn.calls[h.call+1:]; len(later) > 0 {
		longest := slices.MaxFunc(later, func(a, b *tracedCall) int { return cmp.Compare(a.took(), b.took()) })
		text += fmt.Sprintf(", which spent %v %s", round(longest.took()), t.describe(longest))
	}
	return text
}

func (t *trace) describe(c *tracedCall) string {
	what := fmt.Sprintf("%d keys", len(c.ask.Keys))
	if c.paysFee() {
		what = "the hot account"
	}
	return fmt.Sprintf("%s in call %d for %s of table %v: %s", t.when(c.asked()), c.ask.Call, what, c.ask.Table, c.result())
}

func (c *tracedCall) result() string {
	switch e := c.answer; {
	case e.Outcome == history.OK:
		return fmt.Sprint("granted, queued for ", round(e.Waited))
	case e.Terms != nil && e.Terms.ToQueue:
		return "yielded to a long queue"
	default:
		return strings.TrimSpace(fmt.Sprint(e.Outcome, " ", e.More().Error))
	}
}

func (t *trace) when(at clock.Time) string { return fmt.Sprintf("from %.3f", at.Sub(t.dawn).Seconds()) }

func round(d time.Duration) time.Duration { return d.Round(time.Millisecond) }

// abridge joins the lines of the first and the last few items.
func abridge[T any](items []T, line func(T) string) string {
	const few = 5
	var b strings.Builder
	for i, item := range items {
		if i < few || i >= len(items)-few {
			b.WriteString(line(item))
		} else if i == few {
			fmt.Fprintf(&b, "        (%d more)\n", len(items)-2*few)
		}
	}
	return b.String()
}

type counts[K comparable] map[K]int

// most returns the commonest dozen, the commonest first.
func (c counts[K]) most() []K {
	return slices.SortedFunc(maps.Keys(c), func(a, b K) int { return c[b] - c[a] })[:min(len(c), 12)]
}

func (c counts[K]) top(before string) string {
	var b strings.Builder
	for _, k := range c.most() {
		fmt.Fprintf(&b, "%s%v (%d)", before, k, c[k])
	}
	return b.String()
}
