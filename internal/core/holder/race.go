package holder

import (
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// Workers that offer LockAvailable the same candidates of a sharded table all try the first that is free, and only one wins.
// But a key that another call of this client has asked for is taken either way: by that call, or by whoever beats it.
// So the calls that were open by then pass over it, and each tries a key of its own. They return only once that other call has had its answer.

// A race is in the table where the calls of this client have lately lost keys that they had seen free.
type race struct {
	table keyspace.Table
	mode  keyspace.Mode
	until clock.Time
	// The latest bid for each key. The second map has the older keys, and is dropped when the first is full.
	bids [2]map[keyspace.Key]*bid
}

// A bid is one round of a call that tries to take keys.
type bid struct {
	at       clock.Time
	answered bool
}

// A racer is the part that one call has in a race.
type racer struct {
	racing bool
	bid    *bid // its present round, if that is one
	passed []passedKey
	stage  raceStage
}

type passedKey struct {
	key   keyspace.Key
	bid   *bid
	after int // so many keys that the call has picked
}

type raceStage uint8

const (
	passing  raceStage = iota
	flushing           // it has its keys, and has sent a PING after each unanswered bid that it relies on
	alone              // it has started over, and passes nothing
)

const raceRemembered, bidsRemembered = time.Second, 2048

// joinRace must come before each round of c but the first.
func (h *Holder) joinRace(c *Call) {
	r, a := &h.race, &c.asks[0]
	if c.lost > 1 && a.table.IsSharded() { // it had not peeked before the first
		if r.table != a.table || r.mode != a.mode {
			*r = race{table: a.table, mode: a.mode}
		}
		r.until = h.now.Add(raceRemembered)
	}
	c.racing, c.bid = r.table == a.table && r.mode == a.mode && h.now < r.until, nil
	// A key is not taken to a call that could share it, or whose transaction may be the one that holds it.
	if !c.racing || c.stage != passing || !a.mode.Conflicts(a.mode) || c.txn.lockCalls > 1 || c.txn.holds > 0 {
		return
	}
	for c.missing() > 0 && c.hasChoice() {
		b := r.bidFor(c.candidates[0])
		if b == nil || b.at <= c.since {
			return
		}
		c.passed = append(c.passed, passedKey{c.candidates[0], b, len(c.Picked)})
		c.candidates, c.seenFree = c.candidates[1:], max(c.seenFree-1, 0)
	}
}

func (r *race) bidFor(k keyspace.Key) *bid {
	if b := r.bids[0][k]; b != nil {
		return b
	}
	return r.bids[1][k]
}

func (r *race) newBid(keys []keyspace.Key, now clock.Time) *bid {
	if r.bids[0] == nil || len(r.bids[0]) >= bidsRemembered {
		r.bids = [2]map[keyspace.Key]*bid{{}, r.bids[0]}
	}
	b := &bid{at: now}
	for _, k := range keys {
		r.bids[0][k] = b
	}
	return b
}

// awaitBids is for a call that has no more rounds, and reports whether it may not return yet.
// A link keeps its order, so a bid that has had no answer when a later PING has may have been withdrawn. The call then starts over.
func (h *Holder) awaitBids(c *Call) bool {
	var shards []int
	for _, p := range c.passed {
		if !p.bid.answered {
			shards = append(shards, c.asks[0].table.ShardOf(p.key, len(h.routes)))
		}
	}
	switch slices.Sort(shards); {
	case len(shards) == 0:
		return false
	case c.stage == passing:
		c.stage = flushing
		for _, shard := range slices.Compact(shards) {
			h.sendFor(c, h.request(h.branch(c.txn, shard), wire.Op_PING))
		}
	default:
		c.leaveRace()
		h.giveBackRounds(c)
	}
	return true
}

// leaveRace puts the keys that c has passed among those that it has picked, for startOver.
func (c *Call) leaveRace() {
	for _, p := range slices.Backward(c.passed) {
		c.Picked = slices.Insert(c.Picked, p.after, p.key)
	}
	c.passed, c.stage = nil, alone
}
