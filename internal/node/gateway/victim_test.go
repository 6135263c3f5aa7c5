//go:build !next

package gateway_test

import (
	"testing"
	"time"

	"rowlock/lab/suite"
)

// wantKeptUntold checks when the winner had the key of a victim whose caller has heard nothing since the cycle closed.
func wantKeptUntold(t *testing.T, closed, _, granted time.Time) {
	t.Helper()
	if took := granted.Sub(closed); took < 1400*time.Millisecond {
		t.Errorf("the winner had the key after %v, and the victim had not been told", took)
	}
}

// The node gets the same bytes from this caller as from the second of those that keep to the guide, so no node can pass both tests.
func TestAVictimThatDoesNotAcknowledgeInHTTP1HearsInTimeThoughItsAnswersStall(t *testing.T) {
	suite.KnownIssueByTiming(t)
	stallVictim(t, way{http1: true}, false)
}
