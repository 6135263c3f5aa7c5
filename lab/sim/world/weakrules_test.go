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

// Rule 22.2.
func TestNobodyYieldsToAShardThatIsBack(t *testing.T) {
	t.Parallel()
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

// Rule 22.2 with a backlog that leaves before later calls.
func TestNoNewCallPassesTheBacklogOfALongOutage(t *testing.T) {
	suite.KnownIssue(t)
	d := newBed(1, time.Millisecond)
	client, passed := d.Clients[0], false
	d.Partition(client.Host, d.Nodes[0].Host, 3*time.Second)
	var others []time.Duration
	d.stream(client, 0, 2900*time.Millisecond, &others)
	d.begin(client).lock(0, keyspace.Exclusive, -1, ignore)
	for len(others) == 0 {
		d.Step()
	}
	d.begin(client).lock(0, keyspace.Exclusive, -1, func(err error) { passed = err == nil })
	if d.run(5 * time.Second); passed {
		t.Error("the later call for the key was granted first")
	}
}

// Rule 18.7, if rule 12.7 acted only on cycles.
func TestCallsThatAreCutOffCrosswiseWaitIfTheyMakeNoCycle(t *testing.T) {
	suite.KnownIssue(t)
	d := newBed(1, time.Millisecond)
	d.nameStandbys()
	tables := d.apart(2)
	members := []*txn{d.begin(d.Clients[0]), d.begin(d.Clients[1])}
	for i, m := range members {
		m.Durable = true
		d.take(m, tables[i], 1)
	}
	var outcomes []*error
	for i, m := range members {
		d.Partition(m.client.Host, d.etcd.shards[tables[1-i]].owner.node.Host, 3*time.Second)
		outcomes = append(outcomes, m.outcomeOf(tables[1-i], 2))
	}
	if d.run(8 * time.Second); *outcomes[0] != nil || *outcomes[1] != nil {
		t.Errorf("their calls: %v, and %v", *outcomes[0], *outcomes[1])
	}
}
