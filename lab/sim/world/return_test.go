//go:build unix && !race

package world

import (
	"math"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// The waiters are several seconds of the owner's work, so they and their table may be slow for that long. Nobody else need be.
func TestTheReturnOfManyWaitersSparesOtherTables(t *testing.T) {
	suite.KnownIssue(t)
	t.Parallel()
	l := newOffice(4)
	settlement := l.begin(l.Clients[0])
	settlement.lockRange(l.tables[0], keyspace.Exclusive, 0, math.MaxInt64, func(error) {})
	l.run(time.Second / 4)
	l.offer(0.5, 20*time.Second)
	settlement.release()
	released := l.Now
	l.tables = l.tables[1:]
	l.offer(0.5, 4200*time.Millisecond)
	l.wantWell(t, released+2*time.Second, nil, 100*time.Millisecond)
}
