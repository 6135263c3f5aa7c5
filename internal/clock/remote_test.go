package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestARemoteIsNeverAheadOfASlowClock(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, rate := range []float64{0.9801, 1, 1.02} {
		var r Remote
		theirs := func(real time.Duration) Time { return Time(float64(real) * rate) }
		for real := time.Second; real < time.Hour; real += time.Duration(random.Int64N(1e8)) {
			sent := theirs(real - time.Duration(random.Int64N(5e8)))
			if got := sent.Add(r.Note(sent, Time(7*time.Hour+real))); got > theirs(real) || got < sent {
				t.Fatalf("at rate %v it estimates %d, and the clock reads %d", rate, got, theirs(real))
			}
		}
	}
}

func TestARemoteSeesAQueue(t *testing.T) {
	var r Remote
	r.Note(Time(time.Second), Time(time.Hour))
	if got := r.Note(Time(1700*time.Millisecond), Time(time.Hour+time.Second)); got.Round(time.Millisecond) != 280*time.Millisecond {
		t.Errorf("%v under way, of 300 ms less the drift", got)
	}
}
