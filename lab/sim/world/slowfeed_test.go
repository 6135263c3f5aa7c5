//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// readOrdersSlowly has n take so long over each order, whichever searcher it comes from.
func (d *bed) readOrdersSlowly(n *Node, each time.Duration) {
	var free time.Duration
	for _, f := range d.feeds {
		if f.node != n {
			continue
		}
		var turn time.Duration
		f.orders.stalled = func() bool {
			if turn == 0 {
				free = max(free, d.Now) + each
				turn = free
			}
			if d.Now >= turn {
				turn = 0
			}
			return turn != 0
		}
	}
}

// The checks alone take longer than a pin lasts, so all cuts come too late if all cycles are tried at once.
func TestASlowOwnerIsGivenNoMoreCyclesAtOnceThanItCanEnd(t *testing.T) {
	const cycles = 100
	d := newBed(1, time.Millisecond)
	tables := d.apart(2)
	var pairs [cycles][2]*txn
	for key := range pairs {
		for i, table := range tables {
			pairs[key][i] = d.begin(d.anyClient())
			d.take(pairs[key][i], table, key)
		}
	}
	d.readOrdersSlowly(d.etcd.shards[tables[0]].owner.node, 10*time.Millisecond)
	victims := 0
	for key, pair := range pairs {
		for i, member := range pair {
			member.lock(tables[1-i], keyspace.Exclusive, key, func(err error) {
				if member.release(); errors.Is(err, deadlock.Err) {
					victims++
				}
			})
		}
	}
	if d.run(15 * time.Second); victims != cycles {
		t.Errorf("%d cycles have had %d victims", cycles, victims)
	}
}

func TestACycleEndsInTimeThoughItsOwnersAreFarFromTheCoordinators(t *testing.T) {
	suite.KnownIssue(t)
	for _, ms := range []time.Duration{180, 250, 350, 450} {
		for _, far := range [][]int{{0}, {1}, {0, 1}} {
			d := newBed(1, time.Millisecond)
			tables, members := d.apart(2), []*txn{d.begin(d.Clients[0]), d.begin(d.Clients[1])}
			for _, i := range far {
				d.Reroute(d.etcd.shards[tables[i]].owner.node.Host, Etcd, ms*time.Millisecond)
			}
			d.run(3 * time.Second)
			for i, member := range members {
				d.take(member, tables[i], 1)
			}
			granted := false
			for i, member := range members {
				member.lock(tables[1-i], keyspace.Exclusive, 1, func(err error) {
					granted = granted || err == nil
					member.release()
				})
			}
			if d.run(wire.CycleBound); !granted {
				d.run(10 * time.Second)
				t.Errorf("with the owners %v at a round trip of %d ms, the cycle still stands; it ends in the next 10 s: %t", far, ms, granted)
			}
		}
	}
}
