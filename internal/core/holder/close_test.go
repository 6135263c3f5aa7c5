package holder

import "testing"

func TestHangupHandsBackEveryCall(t *testing.T) {
	r := newRig(t)
	txn := r.holding(0)
	var releases []*Call
	for range 3 * r.slice() {
		releases = append(releases, r.start(txn, (*Call).SetRelease))
	}
	r.Close(r.clock)
	r.Hangup(r.clock)
	for _, c := range releases {
		r.wantOutcome(c, ErrUnavailable)
	}
}
