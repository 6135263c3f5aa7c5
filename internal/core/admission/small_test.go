package admission

import (
	"testing"
	"time"

	"rowlock/lab/suite"
)

// The client is one of a thousand that share a peak of 200,000 transactions a second.
func TestASmallClientsPileIsGoneSoonAfterASurge(t *testing.T) {
	suite.KnownIssue(t)
	const peak = 200
	c := newClient(DefaultMaxOpen, DefaultBurst)
	c.run(2*time.Second, 3*peak, peak)
	c.run(2*time.Second, peak/2, peak)
	if len(c.pile) > peak/10 {
		t.Errorf("%d calls still wait, which is %v of work", len(c.pile), time.Duration(len(c.pile))*time.Second/peak)
	}
}
