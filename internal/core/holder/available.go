package holder

import (
	"fmt"
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// LockAvailable goes through its candidates in rounds. A whole table's owner gets as many as fit a request, and picks.
// No owner of a sharded table knows which are the first free ones, and to take more than are missing would keep them
// from other callers. So a round asks all shards for just the next so many. If some were held, the next round only peeks,
// to drop the candidates that are not free, and the one after takes the rest: three round trips, however many are held.
type picking struct {
	limit      int
	all        []keyspace.Key
	candidates []keyspace.Key // those that are left, in the caller's order: the end of all
	round      int            // how many of the first are out
	peeking    bool
	seenFree   int // how many of the first a peek has found free
	taken      []round
	startsOver bool // see giveBackPicks
}

// mostPerRound bounds the step that packs a round. It is about as many integers as fit one request.
const mostPerRound = keysPerRequest

// SetAvailable makes c lock the first limit keys that are free.
func (c *Call) SetAvailable(shards int, table keyspace.Table, mode keyspace.Mode, limit int, keys []keyspace.Key) error {
	c.reset(wire.Op_LOCK_AVAILABLE)
	if err := checkKeys(mode, keys...); err != nil {
		return err
	}
	c.limit = min(limit, len(keys))
	if limit < 0 {
		return fmt.Errorf("%w: the limit is %d", ErrInvalid, limit)
	}
	c.candidates = grow(c.candidates, len(keys))
	seen := make(map[keyspace.Key]bool, len(keys))
	for _, k := range keys {
		if !seen[k] {
			seen[k], c.candidates = true, append(c.candidates, k)
		}
	}
	c.all, c.asks = c.candidates, append(c.asks, ask{table: table, mode: mode})
	c.planRound(shards, false)
	return nil
}

func (c *Call) missing() int { return c.limit - len(c.Picked) }

// mostToTake is 0 for any other call. The keys of a sharded table's part are in no order of the caller's, so it is all of them.
func (c *Call) mostToTake(p *part) uint32 {
	if c.limit > 0 && p.ask.table.IsSharded() {
		return uint32(p.keys)
	}
	return uint32(c.missing())
}

// planRound makes the parts of the next round. There are none if the call is done.
func (c *Call) planRound(shards int, peek bool) {
	a, keys := &c.asks[0], c.candidates[:min(len(c.candidates), mostPerRound)]
	c.unpack()
	switch {
	case c.missing() == 0:
		keys = nil
	case !a.table.IsSharded():
		keys = keys[:fitInAChunk(keys)]
		c.pack(a.table.Shard(shards), keys)
	default:
		if c.seenFree > 0 {
			keys = keys[:c.seenFree]
		}
		if !peek {
			keys = keys[:min(len(keys), c.missing())]
		}
		c.packByShard(shards, a.table, keys)
	}
	a.to, a.keys, a.sum = len(c.chunks), 0, sum{}
	c.divide()
	c.round, c.peeking, c.spans = len(keys), peek, c.spans || peek
}

// endRound takes in the answers to a round, and plans the next.
func (c *Call) endRound(shards int) {
	free := map[keyspace.Key]bool{}
	for i := range c.parts {
		p := &c.parts[i]
		c.keys, _ = keyspace.Unpack(c.keys[:0], c.packedKeys(p.from)) // they were packed here
		for _, position := range p.answer.picked {
			if int(position) < len(c.keys) {
				free[c.keys[position]] = true
			}
		}
	}
	found := slices.DeleteFunc(c.candidates[:c.round], func(k keyspace.Key) bool { return !free[k] })
	short := len(found) < c.round
	if c.peeking {
		c.candidates, c.seenFree = c.candidates[c.round-len(found):], len(found)
		copy(c.candidates, found)
	} else {
		c.Picked, c.candidates = append(c.Picked, found...), c.candidates[c.round:]
		c.seenFree = max(c.seenFree-c.round, 0)
		if short {
			c.seenFree = 0 // others are taking the same keys
		}
	}
	hasChoice := len(c.candidates) > c.missing()
	peek := c.asks[0].table.IsSharded() && short && c.seenFree == 0 && hasChoice
	c.planRound(shards, peek)
}

// giveBackPicks follows when c may have come to wait for a shard that is away. A waiting call holds none of its keys (rule 2),
// so it gives back its earlier rounds. The present one stays out, to tell when the shard is back, and then the call starts over.
func (h *Holder) giveBackPicks(c *Call) {
	waitsForShard := func(r *request) bool { return r.branch.shard.away && !r.granted && r.op != wire.Op_WITHDRAW }
	if len(c.taken) == 0 || !c.asks[0].table.IsSharded() || !slices.ContainsFunc(c.requests, waitsForShard) {
		return
	}
	picked := c.Picked
	h.giveBackRounds(c)
	c.Picked, c.startsOver = picked, true
}

// startOver is endRound for such a call. The keys that it had picked are its first candidates again.
func (h *Holder) startOver(c *Call) {
	c.candidates = c.all[len(c.all)-len(c.candidates)-len(c.Picked):]
	copy(c.candidates, c.Picked)
	h.giveBackRounds(c)
	c.seenFree, c.startsOver, c.asks[0].Fences = 0, false, nil
	c.planRound(len(h.shards), false)
}
