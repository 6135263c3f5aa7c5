//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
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
