package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
	"rowlock/lab/sim/world"
)

// An upheaval is what the seeds from firstUpheavalSeed on add to a profile. It is zero for the others, which draw nothing for it.
type upheaval struct {
	suddenMoves int  // that are left to come, each straight after some step of the shard's owner
	moveOdds    int  // one step in so many is followed by one
	repeats     bool // requests often name the keys of the one before, in its mode
	surveys     bool
	detours     int // that are left to come
}

func (p *profile) addUpheaval(random *rand.Rand) {
	p.upheaval = upheaval{
		suddenMoves: oneOf(random, 0, 4, 16, 48), moveOdds: oneOf(random, 10, 50, 200),
		repeats: random.IntN(4) > 0, surveys: random.IntN(4) > 0,
	}
	if p.repeats {
		p.overlap, p.operations = true, append(p.operations, lockAll, lockAll, lockAll, unlock)
	}
	if random.IntN(3) == 0 {
		p.cluster.Memory = oneOf[int64](random, 12, 16, 24, 48) << 10
	}
	if random.IntN(2) == 0 {
		p.cluster.Slice = 1 + random.IntN(4) // so that a move takes many steps
	}
	if p.cluster.Aliases = random.IntN(3) > 0; p.cluster.Aliases {
		p.detours = random.IntN(4)
	}
}

// upheave follows each step of a node.
func (r *run) upheave(n *world.Node) {
	if r.Now < warmUp || r.Now > r.length {
		return
	}
	if r.surveys && (n.Moving() && r.OneIn(4) || r.OneIn(300)) {
		r.survey(n)
	}
	if r.suddenMoves == 0 || !r.OneIn(r.moveOdds) {
		return
	}
	shard, to := r.Rand.IntN(r.Shards), oneOf(r.Rand, r.Nodes...)
	if v := &r.views[shard]; v.node == n && to != n && v.open && len(v.holds) > 0 {
		r.suddenMoves--
		r.MoveAtOnce(oneOf(r.Rand, 0, 0, 0, r.Between(0, 100*time.Millisecond)), shard, to, r.harmMove)
	}
}

// survey requires that each holding and each wait that it is shown of a shard in service is there at that step.
func (r *run) survey(n *world.Node) {
	v := &owner.Survey{Holdings: !r.OneIn(4), Samples: r.OneIn(2), Waits: !r.OneIn(4)}
	if tb := oneOf(r.Rand, r.tables...); r.OneIn(3) {
		v.Table, v.Key = &tb.id, oneOf(r.Rand, nil, &tb.keys[r.Rand.IntN(len(tb.keys))])
	}
	n.Survey(v, func() {
		r.counts.Surveyed += len(v.Held) + len(v.Waiting)
		for _, found := range v.Held {
			t, shard := r.txns[found.Txn.ID], &r.views[found.Txn.Shard]
			has := func(h hold) bool {
				return h.txn == t && h.table == placeOf(found.Table) && setOf(found.Sample)&^h.all == 0
			}
			if shard.node == n && shard.open && !slices.ContainsFunc(shard.holds, has) {
				r.fail(Surveyed, "%s shows %s with %+v", n.Name, t, found)
			}
		}
		for _, found := range v.Waiting {
			t, shard := r.txns[found.Waiter.ID], &r.views[found.Waiter.Shard]
			is := func(w wait) bool { return w.ask == t.asks[found.Call] }
			if shard.node == n && shard.open && !slices.ContainsFunc(shard.waits, is) {
				r.fail(Surveyed, "%s shows %s with %+v", n.Name, t, found)
			}
		}
	})
}

// repeat may turn q into the request that its transaction made before, and returns its keys with some of that one's.
func (r *run) repeat(q *request, keys []keyspace.Key) []keyspace.Key {
	t := q.txn
	if len(t.lastKeys) > 0 && r.OneIn(2) {
		q.table, q.mode = t.lastTable, t.lastMode
		keys = append(slices.Clone(t.lastKeys[r.Rand.IntN(len(t.lastKeys)):]), oneOf(r.Rand, r.tables[q.table].keys...))
	}
	t.lastMode = q.mode
	return keys
}

// ambushAnswer sends a client on a detour as it asks for a lock. The owner may stand still for just so long that its lease
// lapses, so that what is held up on the old connection has an announcement of the shard before the answer.
func (r *run) ambushAnswer(c *world.Client, m *wire.Request) {
	if r.detours == 0 || m.Op != wire.Op_LOCK || r.Now > r.length || r.disturbed(r.Now, world.Everyone) || !r.OneIn(8) {
		return
	}
	r.detours--
	n := r.views[m.Shard].node
	if !r.OneIn(4) {
		r.Lapse(n)
	}
	r.Detour(c, n, oneOf(r.Rand, r.faultLength(), r.Between(3*time.Second, 4*time.Second)))
}
