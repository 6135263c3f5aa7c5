package chaos

import (
	"context"
	"math/rand/v2"
	"time"

	"rowlock/internal/cluster/record"
	"rowlock/internal/core/lease"
	"rowlock/internal/node/api"
)

// drawClusterLease gives one varied run in three a quick lease to begin with.
func (r *run) drawClusterLease() time.Duration {
	if r.Lease == 0 && r.Varied && rand.New(rand.NewPCG(r.Seed, 2)).IntN(3) == 0 {
		return lease.Min
	}
	return r.Lease
}

// setLease asks one node, and gives up soon.
func (r *run) setLease(node int, d time.Duration) error {
	ctx, cancel := context.WithTimeout(r.ctx, 3*time.Second)
	defer cancel()
	_, err := r.admin.SetTable(ctx, r.cluster.Nodes()[node].Listen.Addr, api.TableChange{Table: record.Default, LeaseMs: new(d.Milliseconds())})
	return err
}

// changeLease sets a quick lease or a longer one, and pauses a node while the owners' leases are still on their way to that.
func (r *run) changeLease(s step) error {
	d := []time.Duration{lease.Min, lease.Min, lease.Default, lease.Long}[s.dice.IntN(4)]
	end := r.begin(s, "to "+d.String())
	_ = r.setLease(s.node, d) // another fault may get in its way
	end()
	s.name = "hiccup-node"
	return r.pause(s)
}
