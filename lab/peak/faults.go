package peak

import (
	"context"
	"errors"
	"time"

	"rowlock/lab/check"
	"rowlock/lab/history"
)

// Faults are what was done to the cluster during a day.
type Faults struct {
	Restarts bool // nodes were stopped gently, which excuses nothing but a yield to a moving shard

	// SilentZone, if set, was paused or cut off with its generators, at most between these two times into the day.
	SilentZone  string
	From, Until time.Duration
}

// spares reports whether a generator's clients count as live at some time into the day. Those of the silent zone never do again.
func (f Faults) spares(t *tally, at time.Duration) bool {
	return f.SilentZone == "" || t.Zone != f.SilentZone || at <= f.From
}

// events returns the silence as a history would have recorded it, given the event of the day's dawn.
func (f Faults) events(dawn *history.Event) []*history.Event {
	if f.SilentZone == "" {
		return nil
	}
	note := "silence of zone " + f.SilentZone
	return []*history.Event{
		{Kind: history.Stall, Note: note, At: history.Exactly(max(dawn.Began().Add(f.From), dawn.At.Earliest))},
		{Kind: history.Unstall, Note: note, At: history.Exactly(max(dawn.Began().Add(f.Until), dawn.At.Earliest))},
	}
}

// Check judges the histories in dir as one.
func (f Faults) Check(ctx context.Context, dir string, list func(string)) (*check.Report, error) {
	merge, err := history.Open(dir)
	if err != nil {
		return nil, err
	}
	defer merge.Close()
	checker := check.New(check.Config{Settings: merge.Header.Settings, Moves: f.Restarts || f.SilentZone != "", List: list})
	var faults []*history.Event
	for dawned := false; ctx.Err() == nil; {
		e, err := merge.Next()
		switch {
		case err != nil:
			return nil, err
		case e == nil && !dawned:
			return nil, errors.New("the history ends before the day began")
		case e == nil:
			return checker.Finish(), nil
		}
		for ; len(faults) > 0 && faults[0].At.Earliest <= e.At.Earliest; faults = faults[1:] {
			checker.Add(faults[0])
		}
		checker.Add(e)
		if !dawned && e.Note == dawn {
			faults, dawned = f.events(e), true
		}
	}
	return nil, ctx.Err()
}
