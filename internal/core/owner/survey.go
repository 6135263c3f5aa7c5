package owner

import (
	"fmt"
	"strings"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
)

// A Filter selects holdings and waiting calls. Zero fields select everything.
type Filter struct {
	Table *keyspace.Table
	Key   *keyspace.Key
	Txns  map[deadlock.TxnID]bool
	Label string        // a part of it
	Older time.Duration // the age of a holder, or how long a call has waited
}

// A Survey walks a node's transactions in small steps, between which the node carries on.
// It sees whatever lasts from its first step to its last, perhaps twice, and may see anything else.
// A shard that is moving is its last owner's to show until it opens.
type Survey struct {
	Filter
	Holdings, Samples, Waits bool // what to look for

	// What it has found since Forget. Samples are in no order.
	Held      []Held
	Waiting   []Waiting
	Obstacles []Obstacle // with Waits

	// The shards that it has looked into, and those that it has passed over since they had not opened yet. Forget keeps them.
	Entered, Staged []int

	shard  int
	left   int // the records of the shard that are still to come; 0 before it is entered
	at     deadlock.TxnID
	item   int // of the record at left-1, if that is still at's: its tables, its waiting calls, and last its watches
	blocks []locktable.Block
	keys   []keyspace.Key // of all the samples: a step that allocates may be made to help the garbage collector
}

// Forget empties the findings. Their space is used again, that of their samples too.
func (v *Survey) Forget() {
	v.Held, v.Waiting, v.Obstacles, v.keys = v.Held[:0], v.Waiting[:0], v.Obstacles[:0], v.keys[:0]
}

// Rewind readies v for another Owner.
func (v *Survey) Rewind() { v.shard, v.left, v.at = 0, 0, deadlock.TxnID{} }

// A Sighting is what one shard knows of a transaction.
type Sighting struct {
	ID    deadlock.TxnID
	Label string
	Shard int
	Age   time.Duration // since its first call
	Idle  time.Duration // since its last call ended
	Waits bool          // it has a call waiting here, or its client says that it has one elsewhere
	From  fmt.Stringer  // its client's connection, if there is one and it can say
}

// Held is what a transaction holds in one table.
type Held struct {
	Txn Sighting
	locktable.Holding
	Sample []keyspace.Key // a few of the exact keys
}

// Waiting is a waiting call and one of its blockers.
type Waiting struct {
	Waiter, Blocker Sighting
	Call            uint64
	Waited          time.Duration
	Table           keyspace.Table
	Mode            keyspace.Mode
	Keys, Claim     keyspace.Range // as in locktable.Block
	Gap, Queued     bool
	Outside         bool // it has yet to be admitted to the table. It has no Blocker, and Keys is around all that it asks for
	Extra           bool // the call has been reported with another blocker
}

// An Obstacle is a transaction that others have yielded to. They wait in their clients, holding nothing, until it has gone.
type Obstacle struct {
	Txn     Sighting
	Yielded int // by their clients' word
}

const (
	shownBlockers = 8  // of one call; a range can have 100,000
	skippedAtOnce = 32 // records that are of no interest, which take about as long as describing one
)

// Survey takes one step, which describes at most one holding or one call, and reports whether there are more.
func (o *Owner) Survey(v *Survey, now clock.Time) (more bool) {
	o.begin(now)
	for range skippedAtOnce {
		if v.shard == len(o.shards) {
			return false
		}
		s := o.shards[v.shard]
		if s != nil && s.staged() {
			v.Staged = append(v.Staged, v.shard)
		}
		if s == nil || s.staged() || !v.concerns(s, len(o.shards)) || len(s.records) == 0 {
			v.shard, v.left = v.shard+1, 0
			continue
		}
		if v.left == 0 {
			v.Entered = append(v.Entered, v.shard)
		}
		// Backwards, because a release moves the last record into its place: one that has been seen, or is new.
		if v.left == 0 || v.left > len(s.records) {
			v.left = len(s.records)
		}
		if found := o.surveyRecord(v, s.records[v.left-1]); found {
			return true
		}
		v.left, v.at = v.left-1, (deadlock.TxnID{})
		if v.left == 0 {
			v.shard++
		}
	}
	return true
}

func (v *Survey) concerns(s *shard, shards int) bool {
	hasTable := v.Table == nil || v.Table.IsSharded() || v.Table.Shard(shards) == s.number
	return hasTable && (v.Holdings || s.waiting+s.watches > 0)
}

func (v *Survey) selects(rec *record) bool {
	hasItems := v.Holdings || len(rec.waiting)+len(rec.watches) > 0
	return hasItems && (v.Txns == nil || v.Txns[rec.id()]) && strings.Contains(rec.label, v.Label)
}

// surveyRecord looks at the next item of rec, and reports whether there was one.
func (o *Owner) surveyRecord(v *Survey, rec *record) bool {
	if !v.selects(rec) {
		return false
	}
	if v.at != rec.id() {
		v.at, v.item = rec.id(), 0
	}
	tables := 0
	if v.Holdings {
		tables = rec.locks.Tables()
	}
	i := v.item
	v.item++
	switch {
	case i < tables:
		o.surveyHolding(v, rec, i)
	case v.Waits && i-tables < len(rec.waiting):
		o.surveyCall(v, rec, &rec.waiting[i-tables])
	case v.Waits && i-tables == len(rec.waiting) && len(rec.watches) > 0:
		o.surveyObstacle(v, rec)
	default:
		return false
	}
	return true
}

func (o *Owner) surveyHolding(v *Survey, rec *record, i int) {
	table := rec.locks.TableAt(i)
	if v.Table != nil && *v.Table != table || o.now.Sub(rec.began) < v.Older {
		return
	}
	if v.Key != nil && !rec.locks.Holds(table, *v.Key) {
		return
	}
	if h, ok := rec.locks.HoldingAt(i); ok {
		held := Held{Txn: o.sight(rec), Holding: h}
		if start := len(v.keys); v.Samples {
			v.keys = rec.locks.SampleAt(v.keys, i)
			held.Sample = v.keys[start:]
		}
		v.Held = append(v.Held, held)
	}
}

func (o *Owner) surveyCall(v *Survey, rec *record, w *waitingCall) {
	if v.Table != nil && *v.Table != w.table || o.now.Sub(w.since) < v.Older {
		return
	}
	if at, outside := rec.locks.Outside(w.id); outside && (v.Key == nil || at.Keys.Contains(*v.Key)) {
		v.Waiting = append(v.Waiting, Waiting{
			Waiter: o.sight(rec), Call: w.id, Waited: o.now.Sub(w.since), Table: w.table, Mode: at.Mode, Keys: at.Keys, Outside: true,
		})
	}
	extra := false
	v.blocks = rec.locks.Blocks(v.blocks[:0], w.id, shownBlockers)
	for _, b := range v.blocks {
		if v.Key == nil || b.Keys.Contains(*v.Key) {
			v.Waiting = append(v.Waiting, Waiting{
				Waiter: o.sight(rec), Blocker: o.sight(recordOf(b.Blocker)), Call: w.id, Waited: o.now.Sub(w.since),
				Table: w.table, Mode: b.Mode, Keys: b.Keys, Claim: b.Claim, Gap: b.Gap, Queued: b.Queued, Extra: extra,
			})
			extra = true
		}
	}
}

// surveyObstacle goes by what the obstacle holds, since a watch does not say what its transactions asked for.
func (o *Owner) surveyObstacle(v *Survey, rec *record) {
	inTable := v.Table == nil || rec.locks.Uses(*v.Table)
	atKey := v.Key == nil || v.Table != nil && rec.locks.Holds(*v.Table, *v.Key)
	if yielded := rec.yielded(); yielded > 0 && inTable && atKey && o.now.Sub(rec.began) >= v.Older {
		v.Obstacles = append(v.Obstacles, Obstacle{o.sight(rec), yielded})
	}
}

func (o *Owner) sight(rec *record) Sighting {
	s := Sighting{ID: rec.id(), Label: rec.label, Shard: rec.shard.number, Age: o.now.Sub(rec.began)}
	s.Waits = len(rec.waiting) > 0 || rec.said != locktable.Running
	if len(rec.waiting) == 0 {
		s.Idle = o.now.Sub(rec.lastCall)
	}
	if l := rec.client.link; l != nil {
		s.From, _ = l.conn.(fmt.Stringer)
	}
	return s
}
