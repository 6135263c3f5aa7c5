package driver

import (
	"testing"
	"time"
)

func TestTicksGoOnThoughNoAlarmIsHeard(t *testing.T) {
	p := newPulse(20 * time.Millisecond)
	defer p.close()
	p.alarm.Ring = func() {}
	<-p.due
	for tick := range 3 {
		p.set(time.Millisecond, true)
		select {
		case <-p.due:
		case <-time.After(time.Minute):
			t.Fatalf("tick %d has not come", tick)
		}
		p.patience = time.Hour // only the first may wait for an alarm
	}
}
