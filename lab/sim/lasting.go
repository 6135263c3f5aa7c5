package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/sim/world"
)

// What is lasting does not pass by itself, so the work must get done in spite of it.
type lasting struct {
	roundTrip time.Duration   // of a route that turns slow, and stays so until the work is done
	deaths    int             // of connections, without a word
	scans     bool            // short ranges follow one another at several places of a table, until the work is done
	crowd     int             // so many transactions of two statements are at work, until the work is done
	hotKey    bool            // their second statements all want one key
	hotModes  []keyspace.Mode // in these, to draw from, and otherwise exclusively
}

func (p *profile) addLasting(random *rand.Rand) {
	p.lasting = lasting{
		roundTrip: oneOf(random, 0, 0, time.Duration(100+random.IntN(600))*ms),
		deaths:    oneOf(random, 0, 0, 1, 1, 3), scans: random.IntN(3) == 0,
	}
	if p.roundTrip > 0 {
		p.cluster.Lateness = 0 // an owner that says that it is overloaded may refuse whoever waits a round trip for credit
	}
	if random.IntN(2) == 0 {
		// Any other fault would excuse most of what these can do.
		p.faults, p.ambushes, p.commitAmbushes, p.orderAmbushes, p.detours = 0, 0, 0, 0, 0
	}
	if random.IntN(3) == 0 {
		p.cluster.Nodes, p.cluster.Shards = 2+random.IntN(7), oneOf(random, 12, 33, 64)
		p.operations = append(p.operations, lockAvailable)
		p.tables[len(p.tables)-1].id = keyspace.Sharded(uint64(len(p.tables) - 1))
		p.tables[len(p.tables)-1].limits.ExactLimit += 30
	}
	if random.IntN(4) == 0 {
		// Within the budget no LockAvailable is truncated, so all its picks are judged.
		p.operations = append(p.operations, lockAvailable, lockAvailable)
		for i := range p.tables {
			p.tables[i].limits.Budget, p.tables[i].limits.ExactLimit = 500, 500
		}
	}
	p.scans = p.scans && !p.tables[0].id.IsSharded()
}

func (p *profile) addCrowd(random *rand.Rand) {
	p.cluster.Shards, p.perClient = max(p.cluster.Shards, 3), max(p.perClient, 3)
	p.operations = append(p.operations, lockAll, lockAll, lockTable)
	if random.IntN(2) == 0 {
		last := &p.tables[len(p.tables)-1]
		last.id, last.limits.ExactLimit = keyspace.Sharded(uint64(len(p.tables)-1)), last.limits.ExactLimit+30
		p.scans = p.scans && !p.tables[0].id.IsSharded()
	}
	if random.IntN(3) == 0 && p.roundTrip == 0 {
		p.crowd = 4 + random.IntN(12)
		if p.hotKey = p.crowd%2 == 1; p.hotKey {
			p.crowd += 10
		}
	}
}

// addAccount has a crowd want one key in several modes, so that it is served in phases.
func (p *profile) addAccount(random *rand.Rand) {
	const k, s, i, n, x = keyspace.KeyShare, keyspace.Shared, keyspace.Increment, keyspace.NoKeyUpdate, keyspace.Exclusive
	if p.roundTrip == 0 {
		p.crowd, p.hotKey = 6+random.IntN(15), true
		p.hotModes = oneOf(random, [][]keyspace.Mode{{i, i, i, i, n, s}, {i, s}, {k, k, k, k, x}, {s, s, n}, {k, s, i, n, x}}...)
	}
}

// twoStatements locks one key and then another, each for a moment, and begins again.
func (r *run) twoStatements(c *world.Client) {
	if !r.atWork() || r.closing[c] {
		return
	}
	if c.Holder.Shards() == 0 {
		c.After(holder.TickEvery, func() { r.twoStatements(c) })
		return
	}
	t := r.newTxn(c)
	t.scans = true
	statement := func(then func()) {
		table := r.Rand.IntN(len(r.tables))
		r.lockOne(t, table, keyspace.Exclusive, oneOf(r.Rand, r.tables[table].keys...), func(error) { then() })
	}
	end := func() { r.release(t, func() { c.After(0, func() { r.twoStatements(c) }) }) }
	statement(func() { statement(end) })
}

func (r *run) planLasting() {
	sometime := func(f func()) { r.After(r.Between(warmUp+100*time.Millisecond, r.length), f) }
	for range r.deaths {
		sometime(r.Kill)
	}
	if r.roundTrip > 0 {
		sometime(r.reroute)
	}
	work := func() { r.twoStatements(r.Clients[0]) }
	if r.hotKey {
		work = func() { r.pay(r.Clients[0], nil) }
	}
	for range r.crowd {
		r.After(warmUp+100*time.Millisecond, work)
	}
	if r.scans {
		r.After(warmUp+100*time.Millisecond, func() { r.scan(r.Clients[0], 0, func() {}) })
	}
}

// atWork reports whether a transaction of the workload is open, or has yet to begin.
func (r *run) atWork() bool {
	for i, c := range r.Clients {
		if !c.Dead && r.workers[i] > 0 {
			return true
		}
	}
	return false
}

const (
	// slowWork is for how long the clients behind a slow route go on beginning transactions.
	slowWork = 10 * time.Second
	// settling is how long a route that has turned slow may be taken for a silent one: two round trips, and the lease that they cost.
	settling = 3 * time.Second
)

func (r *run) reroute() {
	clients, nodes := oneOf(r.Rand, r.Clients...).Host, oneOf(r.Rand, oneOf(r.Rand, r.Nodes...).Host, r.nodeHosts())
	if r.OneIn(4) {
		clients = ^(r.nodeHosts() | world.Etcd)
	}
	r.slowRoute = r.Reroute(clients, nodes, r.roundTrip)
}

// lastBegin is until when c begins transactions.
func (r *run) lastBegin(c *world.Client) time.Duration {
	if f := r.slowRoute; f != nil && f.A&c.Host != 0 {
		return f.From + slowWork
	}
	return r.length
}

// auditSlowRoute ends it when the work is done. Until then calls must go on returning.
func (r *run) auditSlowRoute() {
	f := r.slowRoute
	switch {
	case f == nil || f.To <= r.Now:
	case !r.atWork():
		r.Logf("the route is fast again")
		f.To = r.Now
	case r.Now-max(r.lastReturn, f.From) > patience && r.only(world.SlowRoute, r.Now-patience, world.Everyone):
		r.fail(Live, "no call has returned for %v, with round trips of %v; open: %v", patience, r.roundTrip, r.open)
	}
}

// servedSlowly reports whether all that has come between the hosts since then is a slow route which excuses nothing:
// it is no longer new, the connections that any other fault broke have been made again over it, and the lease allows for it.
func (r *run) servedSlowly(since time.Duration, among world.Hosts, lease time.Duration) bool {
	return r.slowRoute != nil && lease >= holder.DefaultLease && since > r.slowRoute.From+settling && r.only(world.SlowRoute, since-settling, among)
}

// connectsSlowly reports whether the client of c has had to make a connection over the slow route, which until then is as good as silent.
func (r *run) connectsSlowly(c *call) bool {
	f, client := r.slowRoute, c.txn.client
	if f == nil || f.A&client.Host == 0 {
		return false
	}
	for n, sought := range client.Sought {
		if f.B&n.Host != 0 && sought > max(f.From, c.began-settling) {
			return true
		}
	}
	return false
}

// scanFor is the most that a scan waits for the next to be granted. It is too short to make it long.
const scanFor = 30 * time.Millisecond

// scan locks a short range in the first table, and calls returned when that has. Each scan begins the next, at a place that shares
// no key with its own, and stays until that has its range. So a call that needs something at two places never finds both free.
func (r *run) scan(c *world.Client, place int, returned func()) {
	if !r.atWork() || r.closing[c] {
		returned()
		return
	}
	if c.Holder.Shards() == 0 {
		c.After(holder.TickEvery, func() { r.scan(c, place, returned) })
		return
	}
	tb, t := r.tables[0], r.newTxn(c)
	t.scans = true
	half := slices.Collect(slices.Chunk(tb.keys, len(tb.keys)/2))[place]
	lock := r.newCall(lockRange, t)
	r.addRequest(lock, 0, keyspace.Shared, half)
	must(lock.SetRange(r.Shards, tb.id, keyspace.Shared, half[0], half[len(half)-1]))
	leave := func() {
		if !t.releasing {
			r.release(t, nil)
		}
	}
	lock.then = func() {
		r.counts.Scans++
		c.After(0, returned)
		c.After(scanFor, leave)
		c.After(r.Between(scanFor/6, scanFor/3), func() { r.scan(c, 1-place, leave) })
	}
	r.start(lock)
}
