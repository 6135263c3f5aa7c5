//go:build !linux

package workload

import "time"

// An alarm is only as precise as time.Sleep here. A run reports how late that made it.
type alarm struct{}

func newAlarm() *alarm { return &alarm{} }

func (*alarm) sleep(d time.Duration) { time.Sleep(d) }

func (*alarm) close() {}
