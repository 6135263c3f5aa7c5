//go:build unix && !race

package world

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/lab/suite"
)

// A burst is one client with two transactions. The bystander holds a key and is idle. The other makes many calls at once.
type burst struct {
	*bed
	client          *Client
	bystander, wide *txn
	calls           []*holder.Call
	out             int
}

// burstCost is what a message costs an owner, as in the other scenes of an overload.
const burstCost = 100 * time.Microsecond

func newBurst() *burst {
	s := &burst{bed: new(bed)}
	s.World = New(Config{
		Nodes: 2, Shards: 64, Latency: 200 * time.Microsecond, Memory: 2 << 30,
		Limits: func(keyspace.Table) locktable.Limits { return locktable.Limits{Budget: 10_000} },
	}, rand.New(rand.NewPCG(1, 0)), s.bed)
	s.run(time.Second)
	s.client = s.AddClient(holder.DefaultLease)
	s.AddClient(holder.DefaultLease)
	s.run(time.Second)
	s.bystander, s.wide = s.begin(s.client), s.begin(s.client)
	for table := range 64 {
		s.bystander.lock(table, keyspace.Exclusive, -1, func(error) {})
	}
	s.run(time.Second)
	return s
}

func (s *burst) slowDown() {
	for _, n := range s.Nodes {
		n.Cost = burstCost
	}
}

// lockAll asks for a key in each of 1,000 tables.
func (s *burst) lockAll(t *txn, firstTable, key int) {
	var requests []holder.Request
	for table := range 1000 {
		requests = append(requests, holder.Request{Table: keyspace.Table(firstTable + table), Mode: keyspace.Shared, Keys: []keyspace.Key{keyspace.Int(int64(key))}})
	}
	c := new(holder.Call)
	s.calls, s.out = append(s.calls, c), s.out+1
	t.start(c, c.SetLockAll(64, requests), func(error) { s.out-- })
}

// giveUp does what the driver does when a call's context ends.
func (s *burst) giveUp(c *holder.Call) {
	s.client.After(0, func() { s.client.Holder.Withdraw(c, s.client.Clock()) })
	s.client.After(holder.WithdrawPatience, func() { s.client.Holder.Abandon(c, s.client.Clock()) })
}

// No fault is made. The owners are slow, but they read without a pause, and the wide calls may take long or be refused.
// Rule 17 says that a live client keeps its locks, however long it idles.
func TestManyCallsAtOnceCostTheirClientNoLease(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for name, play := range map[string]func(*burst){
		// The refusal withdraws a part in each branch, and each withdrawal takes along all that waits for credit there.
		"one call is refused": func(s *burst) {
			s.slowDown()
			for i := range 50 {
				s.lockAll(s.wide, 1000*(i+1), 1)
			}
		},
		// The same, long before anything is refused.
		"the context of one call ends": func(s *burst) {
			s.slowDown()
			for i := range 50 {
				s.lockAll(s.wide, 1000*(i+1), 1)
			}
			s.run(5 * time.Millisecond)
			s.giveUp(s.calls[0])
		},
		// Nothing waits for credit here. The parts have all been sent, in their time, and stand at the owners.
		"calls of many transactions time out together": func(s *burst) {
			blocker := s.begin(s.Clients[1])
			blocker.lock(1000, keyspace.Exclusive, 1, func(error) {})
			s.run(time.Second)
			for i := range 50 {
				holds := s.begin(s.client)
				holds.lock(999, keyspace.Exclusive, i, func(error) { s.lockAll(holds, 1000, 1) })
				s.run(20 * time.Millisecond)
			}
			s.run(2 * time.Second)
			s.slowDown()
			for _, c := range s.calls {
				s.giveUp(c)
			}
		},
		// These never wait for credit.
		"plain calls": func(s *burst) {
			s.slowDown()
			for key := range 20_000 {
				s.out++
				s.wide.lock(1000, keyspace.Exclusive, key, func(error) { s.out-- })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBurst()
			defer s.Close()
			play(s)
			began := s.Now
			for s.run(100 * time.Millisecond); s.Now-began < 5*time.Second || s.out > 0 && s.Now-began < time.Minute; s.run(100 * time.Millisecond) {
				if err := s.client.Holder.Err(&s.bystander.Txn, s.client.Clock()); errors.Is(err, holder.ErrAborted) {
					t.Fatalf("after %v, an idle transaction of the same client has: %v", (s.Now - began).Round(100*time.Millisecond), err)
				}
			}
			if s.out > 0 {
				t.Errorf("%d calls have not ended", s.out)
			}
		})
	}
}

// This is TestAHugeLockAllCostsNobodyElseALock of package gateway, in virtual time, on nodes that are short of CPU.
// One transaction makes 50 calls of 1,000 parts at once. Another of the same client only holds a lock, and must keep it.
func TestWideCallsCostTheirClientNoLease(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for _, cost := range []time.Duration{20 * time.Microsecond, 50 * time.Microsecond, 100 * time.Microsecond, 200 * time.Microsecond} {
		t.Run(fmt.Sprint(cost, " for a message"), func(t *testing.T) {
			d := new(bed)
			d.World = New(Config{
				Nodes: 2, Shards: 64, Latency: 100 * time.Microsecond, Memory: 2 << 30,
				Limits: func(keyspace.Table) locktable.Limits { return locktable.Limits{Budget: 10_000} },
			}, rand.New(rand.NewPCG(1, 0)), d)
			d.run(time.Second)
			client := d.AddClient(holder.DefaultLease)
			d.run(time.Second)
			bystander := d.begin(client)
			for table := range 64 {
				bystander.lock(table, keyspace.Exclusive, 1, func(err error) { must(0, err) })
				d.run(10 * time.Millisecond)
			}
			for _, n := range d.Nodes {
				n.Cost = cost
			}

			wide, table, outcomes := d.begin(client), uint64(0), map[string]int{}
			for call := range 50 {
				requests := make([]holder.Request, 1000)
				for i := range requests {
					table++
					requests[i] = holder.Request{Table: keyspace.Sharded(table), Mode: keyspace.Exclusive, Keys: []keyspace.Key{keyspace.Int(1)}}
				}
				client.After(time.Duration(call)*5*time.Millisecond, func() {
					c := new(holder.Call)
					wide.start(c, c.SetLockAll(64, requests), func(err error) { outcomes[fmt.Sprintf("%.60v", err)]++ })
				})
			}
			d.run(20 * time.Second)
			t.Log("the wide calls ended with", outcomes)
			if err := bystander.Cause(); err != nil {
				t.Errorf("the bystander lost its lock: %v", err)
			}
		})
	}
}
