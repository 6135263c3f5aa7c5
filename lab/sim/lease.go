package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/lease"
	"rowlock/internal/net/wire"
	"rowlock/lab/sim/world"
)

// drawLease favours the leases that a fault can outlast. Under those between the default and the longest fault, a
// transaction is first in doubt, and then loses its locks.
func (r *run) drawLease() time.Duration {
	if !r.anyLease {
		return holder.DefaultLease
	}
	if r.losses > 0 || r.orderAmbushes > 0 && r.OneIn(2) {
		return 6 * time.Second // so that it does not end a cycle in time
	}
	return oneOf(r.Rand, holder.DefaultLease, holder.DefaultLease, wire.MinLease, wire.MaxLease,
		r.Between(wire.MinLease, holder.DefaultLease), r.Between(holder.DefaultLease, 3*time.Second),
		r.Between(holder.DefaultLease, 3*time.Second), r.Between(2*time.Second, 6*time.Second))
}

func (r *run) mayAmbushCommit(t *txn) bool {
	return r.commitAmbushes > 0 && r.Now < r.length && t.cause == nil && len(t.granted) > 0 && t.client.Lease != holder.DefaultLease
}

// ambushCommit strikes between a transaction's last call and its release, and returns how long its commit takes.
// Faults at random times seldom have it release in doubt: they find it in a call, which waits until the doubt is over.
func (r *run) ambushCommit(t *txn) time.Duration {
	r.commitAmbushes--
	c, d := t.client, r.Between(time.Second, 6*time.Second)
	switch r.Rand.IntN(3) {
	case 0:
		r.After(0, func() { r.Pause(&c.Process, d) })
	case 1:
		r.Partition(c.Host, ^c.Host, d)
	default:
		// It is the last to hear that an owner has been replaced.
		n := oneOf(r.Rand, r.Nodes...)
		r.After(0, func() { r.Restart(n, true, d) })
		r.Partition(c.Host, ^c.Host, d)
	}
	return r.Between(d/2, d)
}

// auditDoubt looks for a transaction that lives on, though its client has had no word for a whole lease from a shard where it has locks.
// It has longer if a standby has them, or the shard is moving.
func (r *run) auditDoubt() {
	const noticed = 3 * holder.TickEvery
	for _, t := range r.open {
		c := t.client
		if t.cause != nil || t.stage != unprepared || c.Dead || r.pausedSince(c, r.Now-noticed) {
			continue
		}
		for shard := range r.views {
			patience := c.Lease
			if c.Stretched != 0 && r.Now-c.Stretched <= slow(wire.StretchedLease)+noticed && patience >= holder.DefaultLease {
				patience = max(patience, wire.StretchedLease)
			}
			if t.toldCopied[shard] != 0 || r.toldLeft[c]&(1<<shard) != 0 {
				patience = max(patience, longestDoubt)
			}
			if silence := r.Now - r.lastHeard(c, shard); silence > slow(patience)+noticed && r.believesIn(t, shard) {
				r.fail(DoubtEnds, "%s lives on under a lease of %v, and shard %d has been silent for %v", t, c.Lease, shard, silence)
			}
		}
	}
}

func (r *run) pausedSince(c *world.Client, since time.Duration) bool {
	return slices.ContainsFunc(r.Faults, func(f *world.Fault) bool { return f.Kind == world.Pause && f.A == c.Host && f.To > since })
}

// lastHeard returns when c last had a reply from any node that has owned the shard.
func (r *run) lastHeard(c *world.Client, shard int) (last time.Duration) {
	for _, n := range r.Nodes {
		if r.views[shard].owners&n.Host != 0 {
			last = max(last, c.Heard[n.Host])
		}
	}
	return last
}

// believesIn reports whether t has been granted a lock in the shard, and has not given it up.
func (r *run) believesIn(t *txn, shard int) bool {
	for i, tb := range r.tables {
		for _, k := range tb.keys {
			if t.believed[i].all&(1<<numberOf(k)) != 0 && tb.id.ShardOf(k, r.Shards) == shard {
				return true
			}
		}
	}
	return false
}

// harmCoordinators does one of the things under which an earlier design of the leases failed.
func (r *run) harmCoordinators() {
	switch r.Rand.IntN(7) {
	case 0:
		r.RestartCoordinators(1, r.faultLength())
	case 1:
		r.RestartCoordinators(3, r.faultLength()/4)
	case 2:
		r.MoveCoordinator(r.faultLength())
	case 3:
		r.Recover(r.OneIn(2))
	default:
		r.SetLease(oneOf(r.Rand, lease.QuickBelow, lease.Default, time.Second, lease.Max))
	}
}

// drawQuickLease has one seed in four begin under a quick lease, or change to one. It has dice of its own, so that a seed
// can be compared with and without it.
func (p *profile) drawQuickLease(seed uint64) {
	dice := rand.New(rand.NewPCG(seed, 2))
	if dice.IntN(4) > 0 {
		return
	}
	p.cluster.Lease = oneOf(dice, lease.Min, lease.Min, lease.Min, 150*ms, lease.Default, lease.Max)
	p.leaseChanges, p.hiccups = oneOf(dice, 0, 0, 1, 4), oneOf(dice, 0, 1, 2, 4)
	if p.cluster.Lease >= lease.QuickBelow {
		p.leaseChanges++
	}
}

// changeLease goes from a quick lease to a long one or back, and often strikes an owner while the nodes disagree about that.
func (r *run) changeLease() {
	if r.ClusterLease() < lease.QuickBelow {
		r.SetLease(oneOf(r.Rand, lease.QuickBelow, lease.Default, lease.Long, lease.Max))
	} else {
		r.SetLease(lease.Min)
	}
	if r.OneIn(2) {
		r.After(r.Between(0, 600*ms), r.hiccup)
	}
}

// hiccup keeps a shard's owner from the coordinators for about a quick lease, so that it is suspected and lives on.
func (r *run) hiccup() {
	n, d := oneOf(r.Rand, r.Nodes...), r.Between(40*ms, 250*ms)
	oneOf(r.Rand,
		func() { r.Pause(&n.Process, d) },
		func() { r.Partition(n.Host, world.Etcd, d) },
		func() { r.Deafen(n.Host, world.Etcd, d) },
		func() { r.Stale(n, 8*d); r.Deafen(n.Host, world.Etcd, d) }, // it goes on asking for a shard that it has lost
	)()
}

// auditFailovers requires a reason for each: the node had crashed, or faults had kept it from the coordinators for longer than
// docs/guarantees.md says that it outlasts.
func (r *run) auditFailovers() {
	for _, failover := range r.Faults {
		if failover.Kind != world.Failover {
			continue
		}
		// The coordinators may have waited for as long as any lease, and before that for the end of their own trouble or etcd's.
		since := failover.From - lease.Max - aftermath
		for _, f := range slices.Backward(r.Faults) {
			if f.A == world.Etcd && f.To >= since {
				since = min(since, f.From)
			}
		}
		var apart time.Duration
		for _, f := range r.Faults {
			if !silences(f, failover.A) || f.From > failover.From || f.To+4*f.Extra < since {
				continue
			}
			apart += min(f.To, failover.From) - f.From + 4*f.Extra
			if f.Kind == world.Crash {
				apart = world.Forever
			}
		}
		tolerated := 600 * time.Millisecond
		if failover.Long {
			tolerated = 850 * time.Millisecond
		} else if failover.Early {
			tolerated = 35 * time.Millisecond
		} else if failover.Lease >= lease.QuickBelow && failover.Lease < lease.Default {
			tolerated -= lease.Default - failover.Lease
		}
		if apart < tolerated {
			r.fail(Justified, "a node was replaced at %v, though it had been out of touch for only %v", failover.From, apart)
		}
	}
}

// silences reports whether f can keep the coordinators from hearing one of the nodes. Their own trouble, and etcd's, must depose nobody.
func silences(f *world.Fault, nodes world.Hosts) bool {
	if f.Kind == world.Failover || f.Kind == world.Moving || f.Kind == world.Stale || f.Kind == world.Unowned {
		return false
	}
	return f.A != world.Etcd && f.Among(nodes|world.Etcd)
}
