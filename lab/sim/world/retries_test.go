//go:build unix && !race

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// payments take a key at each of four owners and are repeated as Run repeats them.
type payments struct {
	*overload
	tables        []int
	tablesPerCall int
	asked         map[uint64]int // the LOCKs, by table
}

func (p *payments) Requested(_ *Client, r *wire.Request) {
	if r.Op == wire.Op_LOCK {
		p.asked[r.Table]++
	}
}

func (p *payments) Replied(*Node, *Client, *wire.Reply) {}

func (p *payments) pay(c *Client, earlier *txn, backoff *holder.Backoff) {
	t := p.begin(c)
	if t.MayYield, t.Persistent = true, true; earlier != nil {
		t.Retry(&earlier.Txn)
	}
	var requests []holder.Request
	for _, table := range p.tables {
		requests = append(requests, exclusively(keyspace.Table(table), consecutive(int(p.seq), 1)))
	}
	var next func(error)
	next = func(err error) {
		if err == nil && len(requests) > 0 {
			call, some := new(holder.Call), requests[:p.tablesPerCall]
			requests = requests[len(some):]
			t.start(call, call.SetLockAll(64, some), next)
		} else if p.conclude(t, err); errors.Is(err, holder.ErrUnavailable) || errors.Is(err, holder.ErrYield) {
			p.After(p.Between(0, backoff.AfterOutage()), func() { p.pay(c, t, backoff) })
		}
	}
	next(nil)
}

// Each owner can carry 2,500 a second, and 1,800 are offered. For 2 s one has a third of its speed.
func TestRetriesDoNotOutlastAnOverload(t *testing.T) {
	t.Parallel()
	const cost, rate, seconds = 100 * time.Microsecond, 1800, 7
	for name, c := range map[string]struct{ tablesPerCall, slow int }{
		"of the first call": {1, 1}, "of a later call": {1, 3}, "of a part of a LockAll": {4, 2},
	} {
		t.Run(name, func(t *testing.T) {
			p := &payments{overload: newCrowd(20), tablesPerCall: c.tablesPerCall, asked: map[uint64]int{}}
			for _, n := range p.Nodes[1:5] {
				p.tables, n.Cost = append(p.tables, p.tableAt(n)), cost
			}
			p.observer = p
			for range rate * seconds {
				p.After(p.Between(0, seconds*time.Second), func() { p.pay(p.anyClient(), nil, new(holder.Backoff)) })
			}
			p.Nodes[c.slow].Cost = 3 * cost
			p.run(2 * time.Second)
			p.Nodes[c.slow].Cost = cost
			p.run((seconds-2)*time.Second + wire.LongAfter)
			if last := p.asked[uint64(p.tables[3])]; p.refused == 0 || p.aborted > 0 || p.done < rate*seconds || last > rate*seconds*102/100 {
				t.Errorf("%d of %d are done, and the last owner was asked %d times; %v", p.done, rate*seconds, last, p.overload)
			}
		})
	}
}
