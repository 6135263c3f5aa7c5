package gateway_test

import (
	"testing"
	"time"
)

// wantKeptUntold checks when the winner had the key of a victim whose caller has heard nothing since the cycle closed.
func wantKeptUntold(t *testing.T, closed, trusted, granted time.Time) {
	t.Helper()
	wantAfterTrust(t, granted, trusted)
	wantWithin2s(t, closed, granted)
}

func TestAVictimThatDoesNotAcknowledgeInHTTP1KeepsItsLocksWhileItTrustsThem(t *testing.T) {
	t.Parallel()
	stallVictim(t, way{http1: true}, false)
}
