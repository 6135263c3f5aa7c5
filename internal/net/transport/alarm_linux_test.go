package transport

import (
	"testing"
	"time"
)

func TestAnAlarmRingsOnceForItsLatestSetting(t *testing.T) {
	rung := make(chan time.Time, 10)
	a := Alarm{Ring: func() { rung <- time.Now() }}
	for range 3 {
		set := time.Now()
		if !a.Set(time.Hour) || !a.Set(time.Millisecond) {
			t.Fatal("it cannot be set")
		}
		if after := (<-rung).Sub(set); after < time.Millisecond {
			t.Errorf("it rang after %v", after)
		}
	}
	if a.Close(); len(rung) > 0 {
		t.Errorf("it rang %d times too often", len(rung))
	}
}
