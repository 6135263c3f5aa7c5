package owner

import (
	"cmp"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// JamAfter is how long a table must have kept calls outside, without a break, before operators are told of a jam.
// Any burst closes a gate for some milliseconds. The wait of the oldest call would not do: lock timeouts can keep it short.
const JamAfter = time.Second

// A Jam is a table that has kept calls outside for JamAfter or more.
type Jam struct {
	Shard            int
	Table            keyspace.Table // as in locktable.ClosedGate, and so are the counts
	Lasted, Oldest   time.Duration  // Oldest is how long the first call in line has waited
	Outside          int
	Holders, Waiting int
}

// Jams takes time in proportion to the shards that keep calls out. The longest comes first.
func (o *Owner) Jams(now clock.Time) (jams []Jam) {
	o.begin(now)
	for _, s := range o.closed {
		if !o.serves(s) {
			continue
		}
		for g := range s.locks.ClosedGates {
			j := Jam{Shard: s.number, Table: g.Table, Lasted: o.now.Sub(g.Since), Outside: g.Outside, Holders: g.Holders, Waiting: g.Waiting}
			if j.Lasted < JamAfter {
				continue
			}
			if g.First != nil {
				if w := recordOf(g.First).waitingCall(g.FirstCall); w != nil {
					j.Oldest = o.now.Sub(w.since)
				}
			}
			jams = append(jams, j)
		}
	}
	slices.SortStableFunc(jams, func(a, b Jam) int { return cmp.Compare(b.Lasted, a.Lasted) })
	return jams
}
