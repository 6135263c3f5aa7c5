package server

import (
	"testing"
	"time"
)

func TestATimeIsReportedWithinAnEighthAbove(t *testing.T) {
	for took := time.Duration(1); took < time.Hour; took += took/7 + 1 {
		s := new(Server)
		s.timing.note(took, 3)
		times := s.RequestTimes()
		for micros, n := range times {
			if bound := time.Duration(micros) * time.Microsecond; n != 3 || bound < took || bound > took+took/8+time.Microsecond {
				t.Fatalf("3 requests of %v are reported as %d of %v", took, n, bound)
			}
		}
		if len(times) != 1 {
			t.Fatalf("%v is reported as %v", took, times)
		}
	}
}
