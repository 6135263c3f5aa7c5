package driver

import (
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/transport"
	"rowlock/internal/notify"
)

// With more transactions open, ticks are the least of a client's costs.
const fewOpen = 8

// A pulse times a driver's ticks. Those of a nearly idle driver go by an alarm, which costs its process far less than a timer.
// But a process that is short of CPU hears timers much sooner. So one follows each alarm, and none is set while the last is overdue.
type pulse struct {
	due      notify.Signal
	timer    *time.Timer
	alarm    transport.Alarm
	rings    atomic.Int64  // the clock.Time for which the alarm is set; 0 once it has been heard
	patience time.Duration // with an alarm
}

func newPulse(lease time.Duration) *pulse {
	p := &pulse{due: notify.New(), patience: lease / 2}
	p.timer = time.AfterFunc(0, p.due.Send)
	p.alarm.Ring = func() {
		p.rings.Store(0)
		p.due.Send()
	}
	return p
}

func (p *pulse) set(after time.Duration, nearlyIdle bool) {
	now := clock.Now()
	if rings := clock.Time(p.rings.Load()); nearlyIdle && (rings == 0 || now < rings) {
		if p.rings.Store(int64(now.Add(after))); p.alarm.Set(after) {
			after += p.patience
		}
	}
	p.timer.Reset(after)
}

func (p *pulse) close() {
	p.timer.Stop()
	p.alarm.Close()
}
