package transport

import (
	"testing"
	"time"
)

func TestAReaderSpinsOnlyAfterAShortSleep(t *testing.T) {
	var s spinner
	finds := func() bool { return true }
	if s.spin(finds) {
		t.Error("it spins by default")
	}
	s.most.Store(int64(time.Minute))
	if !s.spin(finds) {
		t.Error("it does not spin")
	}
	s.slept = 1 // an hour ago
	if s.woke(); s.spin(finds) {
		t.Error("it spins after a long sleep")
	}
	if s.woke(); !s.spin(finds) {
		t.Error("it does not spin again after a short sleep")
	}
}
