package owner

import (
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

func TestANodeIsBehindOnlyIfFewerRequestsWouldHelp(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		gap, delay time.Duration
		load       Load
		behind     bool
	}{
		"it cannot keep up":              {ms / 100, 10 * ms, Load{Reading: time.Second}, true},
		"its machine cannot":             {ms / 100, 30 * ms, Load{Saturated: true}, true},
		"it is busy, and keeps up":       {ms / 100, ms, Load{Reading: time.Second, Saturated: true}, false},
		"the route has become slower":    {ms / 100, 100 * ms, Load{}, false},
		"it is starved, and nearly idle": {2 * ms, 100 * ms, Load{Reading: time.Second, Saturated: true}, false},
	} {
		o, l, now := new(Owner), &Link{client: new(client)}, clock.Time(time.Hour)
		for _, delay := range []time.Duration{0, c.delay} {
			for end := now.Add(200 * ms); now < end; now = now.Add(c.gap) {
				o.flow.count++
				o.NoteDelay(l, &wire.Request{Sent: int64(now.Add(-time.Minute - delay))}, c.load, now)
			}
		}
		if l.behind != c.behind {
			t.Errorf("%s: behind is %v", name, l.behind)
		}
	}
}
