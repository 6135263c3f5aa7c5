//go:build unix

package world

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
)

// A stranger is a session of a client's own making. When one of its transactions is a victim, it begins that again.
type stranger struct {
	node    *Node
	shard   int
	epoch   uint64
	session *owner.Session
	asked   map[uint64][]*wire.Request
}

func (s *stranger) Send(r *wire.Reply) {
	if r.Kind == wire.Kind_VICTIM {
		s.send(&wire.Request{Op: wire.Op_RELEASE, Txn: r.Txn, Id: 3})
		s.send(s.asked[r.Txn]...)
	}
}
func (*stranger) SendBriefs(*wire.Reply, []wire.Brief) {}
func (*stranger) Close()                               {}

func (d *bed) stranger(shard int) *stranger {
	s := &stranger{node: d.etcd.shards[shard].owner.node, shard: shard, epoch: d.etcd.shards[shard].Epoch, asked: map[uint64][]*wire.Request{}}
	s.session = owner.NewSession(s)
	s.send(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: slices.Repeat([]byte{7}, wire.TokenLen), Generation: 1, LeaseNs: int64(time.Minute)}})
	d.run(time.Millisecond)
	return s
}

func (s *stranger) send(requests ...*wire.Request) {
	s.node.After(0, func() {
		for _, r := range requests {
			r.Shard, r.Epoch = uint32(s.shard), s.epoch
			s.node.Owner.Receive(s.session, r, s.node.Clock())
		}
	})
}

func (s *stranger) lock(txn, call uint64, mode keyspace.Mode, key int) *wire.Request {
	return &wire.Request{Op: wire.Op_LOCK, Txn: txn, Id: call, Call: call, Floor: call, Holder: call > 1, Table: uint64(s.shard + 64_000),
		Mode: uint32(mode), Keys: keyspace.Pack(nil, []keyspace.Key{keyspace.Int(int64(key))}), Priority: 1, Born: int64(txn)}
}

// stoodBesideAStranger has a stranger do one or both of two things in a table that nobody else uses.
// Then two others deadlock, with one wait at that owner. It returns how long their cycle stood, or 10 s.
func stoodBesideAStranger(churn, knot bool) time.Duration {
	d := newBed(1, time.Millisecond)
	pair, tables := []*txn{d.begin(d.Clients[0]), d.begin(d.Clients[1])}, d.apart(2)
	s := d.stranger(tables[0])

	// For 3 s it takes a key and releases it, 100 times a millisecond.
	if churn {
		for ms := range time.Duration(3000) {
			d.After(ms*time.Millisecond, func() {
				for range 100 {
					s.send(s.lock(1, 1, keyspace.Exclusive, -1), &wire.Request{Op: wire.Op_RELEASE, Txn: 1, Id: 2})
				}
			})
		}
		d.run(3 * time.Second)
	}

	// A chain of 400 ends at a key that 200 others read, and those all wait for its start. That is 200 cycles of 401.
	const chain, readers = 400, 200
	if knot {
		var holds, waits []*wire.Request
		for i := range chain + readers {
			txn := uint64(10 + i)
			if i < chain {
				s.asked[txn] = []*wire.Request{s.lock(txn, 1, keyspace.Exclusive, i), s.lock(txn, 2, keyspace.Exclusive, i+1)}
			} else {
				s.asked[txn] = []*wire.Request{s.lock(txn, 1, keyspace.Shared, chain), s.lock(txn, 2, keyspace.Exclusive, 0)}
			}
			holds, waits = append(holds, s.asked[txn][0]), append(waits, s.asked[txn][1])
		}
		s.send(append(holds, waits...)...)
		d.run(100 * time.Millisecond)
	}

	for i, m := range pair {
		d.take(m, tables[i], 1)
	}
	for i, m := range pair {
		m.lock(tables[1-i], keyspace.Exclusive, 1, func(error) {})
	}
	closed := d.Now
	for d.Now < closed+10*time.Second && !pair[0].lost() && !pair[1].lost() {
		d.run(10 * time.Millisecond)
	}
	return (d.Now - closed).Round(10 * time.Millisecond)
}

func TestOneClientCannotStopTheSearchForOthersCycles(t *testing.T) {
	t.Parallel()
	churn, knot, both := stoodBesideAStranger(true, false), stoodBesideAStranger(false, true), stoodBesideAStranger(true, true)
	t.Logf("the others' cycle stood for %v beside the churn, %v beside the knot, and %v with both", churn, knot, both)
	if max(churn, knot, both) > wire.CycleBound {
		t.Error("that is over 2 s")
	}
}
