//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// Rule 22.2 without its exception.
func TestNobodyYieldsToAShardThatIsBack(t *testing.T) {
	suite.KnownIssue(t)
	d := newBed(1, time.Millisecond)
	holders, _, errs := d.holdersBehindAnOutage(time.Second)
	last := len(holders) - 1
	d.run(50 * time.Millisecond)
	d.begin(d.Clients[1]).lock(1, keyspace.Exclusive, last, ignore)
	if d.run(time.Second); errors.Is(errs[last], holder.ErrYield) {
		t.Error(errs[last])
	}
}

// Rule 12.5 without its second sentence.
func TestACycleEndsInTimeThoughAllItsClientsAreCutOffFromEveryNode(t *testing.T) {
	suite.KnownIssue(t)
	d := newBed(1, time.Millisecond)
	members := []*txn{d.begin(d.AddClient(time.Minute)), d.begin(d.AddClient(time.Minute))}
	d.run(time.Second)
	d.nameStandbys()
	tables := d.apart(2)
	for i, m := range members {
		m.Durable = true
		d.take(m, tables[i], 1)
	}
	var outcomes []*error
	for i, m := range members {
		d.Partition(m.client.Host, ^m.client.Host, time.Minute)
		outcomes = append(outcomes, m.outcomeOf(tables[1-i], 1))
	}
	d.run(wire.CycleBound)
	if err := errors.Join(*outcomes[0], *outcomes[1]); !errors.Is(err, holder.ErrUnavailable) && !errors.Is(err, holder.ErrAborted) {
		t.Errorf("their calls: %v", err)
	}
}
