package sim

import (
	"slices"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/wire"
	"rowlock/lab/sim/world"
)

func (r *run) planFaults() {
	sometime := func(times int, f func()) {
		for range times {
			r.After(r.Between(warmUp+100*time.Millisecond, r.length), f)
		}
	}
	sometime(r.faults, func() { r.fault(oneOf(r.Rand, r.Clients...)) })
	if r.moves {
		sometime(1+r.Rand.IntN(4), r.move)
	}
	if r.faults > 0 && r.OneIn(4) {
		sometime(1+r.Rand.IntN(2), r.harmCoordinators)
	}
	if r.kills {
		sometime(3, r.kill)
	}
	r.planLasting()
}

// faultLength favours the lengths around a lease, where the mistakes are.
func (r *run) faultLength() time.Duration {
	const ms = time.Millisecond
	return oneOf(r.Rand, r.Between(0, 400*ms), r.Between(800*ms, 1000*ms), r.Between(1400*ms, 1650*ms),
		r.Between(1000*ms, 2200*ms), r.Between(2200*ms, 5000*ms))
}

// ambush strikes while a rare request is under way, which faults at random times seldom manage.
func (r *run) ambush(c *world.Client, m *wire.Request) {
	rare := m.Op == wire.Op_ROLLBACK || m.Op == wire.Op_UNLOCK || m.Op == wire.Op_WITHDRAW || m.Op == wire.Op_CHECK || m.Op == wire.Op_LOCK_AVAILABLE ||
		m.Part > 0 || m.Probe.GetConfirmation() != nil
	if !rare || r.ambushes == 0 || r.Now > r.length || !r.OneIn(6) {
		return
	}
	r.ambushes--
	n := r.views[m.Shard].node
	r.After(r.Between(0, 2*r.Latency), func() {
		switch r.Rand.IntN(4) {
		case 0:
			r.Deafen(n.Host, c.Host, r.faultLength())
		case 1:
			r.Pause(&n.Process, r.faultLength())
		case 2:
			r.Stall(r.faultLength())
		default:
			r.fault(c)
		}
	})
}

func (r *run) fault(c *world.Client) {
	n, d := oneOf(r.Rand, r.Nodes...), r.faultLength()
	some := world.Hosts(r.Rand.Uint64())
	sides := oneOf(r.Rand, [][2]world.Hosts{
		{c.Host, n.Host}, {n.Host, c.Host}, {c.Host, ^c.Host}, {^c.Host, c.Host}, {n.Host, ^n.Host}, {n.Host, world.Etcd}, {some, ^some},
	}...)
	switch r.Rand.IntN(16) {
	case 0, 1:
		r.Partition(sides[0], sides[1], d)
	case 2, 3:
		r.Deafen(sides[0], sides[1], d)
	case 4:
		r.Slow(sides[0], sides[1], oneOf(r.Rand, d/50, d/5, d), d)
	case 5, 6, 7:
		r.Cut(oneOf(r.Rand, 0, d/50, d))
	case 8, 9:
		r.Stall(d)
	case 10, 11:
		r.Pause(&c.Process, d)
	case 12, 13:
		r.harm(n)
	case 14:
		r.replace(c)
	default:
		if r.OneIn(2) {
			r.Stale(n, d)
		} else {
			r.LoseQuorum(d)
		}
	}
}

func (r *run) harm(n *world.Node) {
	if r.OneIn(2) {
		r.Pause(&n.Process, r.faultLength())
	} else {
		r.Restart(n, r.OneIn(2), r.faultLength())
	}
}

// replace ends a client, by a crash or by Close, and starts another.
func (r *run) replace(c *world.Client) {
	if r.closing[c] || c.Lease == wire.MaxLease { // the run would have to outlast it
		return
	}
	r.closing[c] = true
	crash := func() { r.Crash(&c.Process, r.OneIn(2)).To = r.Now + c.Lease + time.Second }
	r.addClient()
	if !r.OneIn(3) {
		crash()
		return
	}
	c.After(0, func() {
		r.Logf("%s closes", c.Name)
		c.Holder.Close(c.Clock())
		c.After(500*time.Millisecond, func() {
			c.Holder.Hangup(c.Clock())
			crash()
		})
	})
}

func (r *run) move() {
	var underWay time.Duration
	if r.OneIn(8) {
		underWay = r.Between(0, 3*time.Second) // longer than an owner ever promises
		r.LastLeasesLate = oneOf(r.Rand, 0, r.Between(0, 3*time.Second))
	}
	r.MoveHeavy(underWay, r.Rand.IntN(r.Shards), oneOf(r.Rand, r.Nodes...), r.harmMove)
}

func (r *run) harmMove(from, to *world.Node) {
	if r.faults > 1 && r.OneIn(10) {
		victim := oneOf(r.Rand, from, to)
		r.After(0, func() { r.harm(victim) })
	}
}

func (r *run) kill() {
	if len(r.open) == 0 {
		return
	}
	t := oneOf(r.Rand, r.open...)
	r.Logf("an operator kills %s", t)
	t.killed = true
	for _, n := range r.Nodes {
		n.After(0, func() { n.Owner.Kill(deadlock.TxnID{Client: t.client.Holder.ID(), Seq: t.Seq}, "killed", n.Clock()) })
	}
}

// aftermath is how long a fault may still be felt once it is over, while connections are made again.
const aftermath = 300 * time.Millisecond

// delay returns how many faults have come between the given hosts since then, and how long they kept them apart.
func (r *run) delay(since time.Duration, among world.Hosts) (faults int, total time.Duration) {
	for _, f := range r.Faults {
		if felt(f, since, among) {
			faults, total = faults+1, total+min(f.To, r.Now)-f.From+4*f.Extra
		}
	}
	return faults, total
}

// disturbance is delay for what has to be kept. A crash loses state however short it is.
func (r *run) disturbance(since time.Duration, among world.Hosts) (faults int, total time.Duration) {
	faults, total = r.delay(since, among)
	loses := func(f *world.Fault) bool {
		return (f.Kind == world.Crash || f.Kind == world.Failover) && felt(f, since, among)
	}
	if slices.ContainsFunc(r.Faults, loses) {
		total += world.Forever
	}
	return faults, total
}

// only reports whether all that has come between the given hosts since then was of one kind.
func (r *run) only(kind world.Kind, since time.Duration, among world.Hosts) bool {
	return !slices.ContainsFunc(r.Faults, func(f *world.Fault) bool { return f.Kind != kind && felt(f, since, among) })
}

// onlyClientsPaused reports whether every fault since then was the pause of a client, which silences no shard.
func (r *run) onlyClientsPaused(since time.Duration) bool {
	return !slices.ContainsFunc(r.Faults, func(f *world.Fault) bool {
		paused := f.Kind == world.Pause && slices.ContainsFunc(r.Clients, func(c *world.Client) bool { return c.Host == f.A })
		return !paused && felt(f, since, world.Everyone)
	})
}

func felt(f *world.Fault, since time.Duration, among world.Hosts) bool {
	return f.Among(among) && f.To+4*f.Extra+aftermath >= since
}

func (r *run) disturbed(since time.Duration, among world.Hosts) bool {
	faults, _ := r.disturbance(since, among)
	return faults > 0
}

// excused reports whether faults among the given hosts could rightly have cost t what it began at since.
// At the default lease or a longer one, a fault that is over within a second cannot, nor can a planned move.
func (r *run) excused(t *txn, since time.Duration, among world.Hosts) bool {
	return r.outlasted(since, among, min(t.client.Lease, holder.DefaultLease))
}

// troubleSince is when c began, unless a failover was still held up then. If no node was left to take a shard, the one that was
// replaced can get a lease for it until it hears of that, seconds later. Faults then count from when the transaction began.
func (r *run) troubleSince(c *call) time.Duration {
	if slices.ContainsFunc(r.Faults, func(f *world.Fault) bool { return f.Promised > f.To && f.Promised+aftermath >= c.began }) {
		return c.txn.began
	}
	return c.began
}

// mayBeAborted reports whether faults could rightly have cost t its locks. Its lease rides out those that touch
// only its client, however long that lease is. The others can cost an owner its shard.
func (r *run) mayBeAborted(t *txn) bool {
	return r.outlasted(t.began, t.hosts, t.client.Lease) || r.excused(t, t.began, t.hosts&^t.client.Host)
}

// outlasted reports whether faults among the given hosts left less than half a second of a lease.
// Several add up, each with its aftermath.
func (r *run) outlasted(since time.Duration, among world.Hosts, lease time.Duration) bool {
	since -= max(lease, holder.DefaultLease)
	faults, total := r.disturbance(since, among)
	return faults > 0 && !r.servedSlowly(since, among, lease) && total+time.Duration(faults-1)*aftermath > lease-500*time.Millisecond
}
