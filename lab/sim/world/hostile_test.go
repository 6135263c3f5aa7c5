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

// A stranger is a link of a client's own making. When a call of its own is failed as a victim, it asks again.
type stranger struct {
	node  *Node
	shard int
	epoch uint64
	link  *owner.Link
	asked map[uint64]*wire.Request
}

func (s *stranger) Send(r *wire.Reply) {
	if r.Status == wire.Status_DEADLOCK {
		s.send(s.asked[r.Txn])
	}
}
func (*stranger) Congested() bool { return false }
func (*stranger) Close()          {}

func (d *bed) stranger(shard int) *stranger {
	s := &stranger{node: d.etcd.shards[shard].owner.node, shard: shard, epoch: d.etcd.shards[shard].epoch, asked: map[uint64]*wire.Request{}}
	s.link = owner.NewLink(s)
	s.send(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: slices.Repeat([]byte{7}, wire.TokenLen), Generation: 1, LeaseNs: int64(time.Minute)}})
	d.run(time.Millisecond)
	return s
}

func (s *stranger) send(requests ...*wire.Request) {
	s.node.After(0, func() {
		for _, r := range requests {
			r.Shard, r.Epoch = uint32(s.shard), s.epoch
			s.node.Owner.Of(s.shard).Receive(s.link, r, s.node.Clock())
		}
	})
}

// A and B deadlock across two owners. A stranger, which holds nothing and is on no cycle, queues behind each of them.
// It sends each the other's probes before the other does, with the rounds that are to come: 1, 2, 3 and so on.
// Every client learns the id of whom it waits for, by asking for BLOCKED_BY.
func TestForgedProbesHideNoCycleOfOthers(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	pair, tables := []*txn{d.begin(d.Clients[0]), d.begin(d.Clients[1])}, d.apart(2)
	var strangers []*stranger
	for i, m := range pair {
		d.take(m, tables[i], 1)
		strangers = append(strangers, d.stranger(tables[i]))
		strangers[i].send(&wire.Request{Op: wire.Op_LOCK, Txn: 1, Id: 1, Alone: true, Table: uint64(tables[i]),
			Mode: uint32(keyspace.Exclusive), Keys: keyspace.Pack(nil, []keyspace.Key{keyspace.Int(1)})})
	}
	forge := func(round uint32) {
		for i, s := range strangers {
			other := pair[1-i]
			s.send(&wire.Request{Op: wire.Op_PROBE, Txn: 1,
				Probe: &wire.Probe{Origin: &wire.TxnID{Client: other.client.Holder.ID(), Seq: other.Seq}, Round: round, Fresh: true}})
		}
	}
	var closed time.Duration
	for ms := range 200 { // it need not know when the cycle closes
		if ms == 100 {
			closed = d.Now
			for i, m := range pair {
				m.lock(tables[1-i], keyspace.Exclusive, 1, func(error) {})
			}
		}
		for round := range uint32(4) {
			forge(1 + round)
		}
		d.run(time.Millisecond)
	}
	// From here on, five small requests a second at each owner are enough.
	for round := uint32(5); d.Now < closed+30*time.Second && !pair[0].lost() && !pair[1].lost(); round++ {
		forge(round)
		d.run(200 * time.Millisecond)
	}
	if stood := d.Now - closed; stood > wire.CycleBound {
		t.Errorf("after %v, A is a victim: %t, B is a victim: %t", stood.Round(time.Second), pair[0].lost(), pair[1].lost())
	}
}

func (s *stranger) lock(txn, id uint64, mode keyspace.Mode, key int) *wire.Request {
	return &wire.Request{Op: wire.Op_LOCK, Txn: txn, Id: id, Table: uint64(s.shard + 64_000), Mode: uint32(mode),
		Keys: keyspace.Pack(nil, []keyspace.Key{keyspace.Int(int64(key))}), Weighed: true, Priority: 1, Born: int64(txn)}
}

// stoodBesideAStranger has a stranger do one or both of two things in a table that nobody else uses.
// Then two others deadlock, with one wait at that owner. It returns how long their cycle stood, or 10 s.
func stoodBesideAStranger(overdraw, knot bool) time.Duration {
	d := newBed(1, time.Millisecond)
	pair, tables := []*txn{d.begin(d.Clients[0]), d.begin(d.Clients[1])}, d.apart(2)
	s := d.stranger(tables[0])

	// For 3 s it takes provisional grants and says that they are kept, 100 times a millisecond.
	// Each KEEP draws on the node's allowance for probes.
	if overdraw {
		for ms := range time.Duration(3000) {
			d.After(ms*time.Millisecond, func() {
				for range 100 {
					part := s.lock(1, 1, keyspace.Exclusive, -1)
					part.Provisional = true
					s.send(part, &wire.Request{Op: wire.Op_KEEP, Txn: 1, Id: 1, Kept: []uint64{1}}, &wire.Request{Op: wire.Op_RELEASE, Txn: 1, Id: 2})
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
				holds, s.asked[txn] = append(holds, s.lock(txn, 1, keyspace.Exclusive, i)), s.lock(txn, 2, keyspace.Exclusive, i+1)
			} else {
				holds, s.asked[txn] = append(holds, s.lock(txn, 1, keyspace.Shared, chain)), s.lock(txn, 2, keyspace.Exclusive, 0)
			}
			waits = append(waits, s.asked[txn])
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

func TestOneClientCannotStopBothProbesAndSweeps(t *testing.T) {
	t.Parallel()
	probes, sweeps, both := stoodBesideAStranger(true, false), stoodBesideAStranger(false, true), stoodBesideAStranger(true, true)
	t.Logf("the others' cycle stood for %v with the allowance overdrawn, %v beside the knot, and %v with both", probes, sweeps, both)
	if max(probes, sweeps, both) > wire.CycleBound {
		t.Error("that is over 2 s")
	}
}
