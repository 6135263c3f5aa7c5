package workload

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// A Settlement is one transaction that locks many rows in ascending order, directly above the
// daytime keys, paced to take nine tenths of the run. If it fails it starts again and catches up.
// Of several generators, one runs it.
type Settlement struct {
	Table    keyspace.Table
	Rows     int64
	CallSize int
	Shape    Shape
	Mode     keyspace.Mode // zero for Exclusive
	Shuffled bool          // within each call
	Scatter  KeyKind       // if set, each row has a random key of this kind

	// Probes is how many of its rows others ask for once it has them all. That checks keys which no range shows to be held.
	Probes int

	OnFirstPart bool // and not on the generator that its table picks
}

// Settlements returns a settlement of each size in the busiest tables, in calls of 1,000 keys.
func Settlements(rows ...int64) []Settlement {
	var all []Settlement
	for i, n := range rows {
		all = append(all, Settlement{Table: keyspace.Table(i), Rows: n, CallSize: 1000, Shape: Spaced})
	}
	return all
}

// A Shape says how a settlement's rows lie in its span.
type Shape string

// The shapes.
const (
	Spaced    Shape = "spaced"    // every other key
	Dense     Shape = "dense"     // every key
	Clustered Shape = "clustered" // 100 dense clusters that fill a tenth of the span
	Outlier   Shape = "outlier"   // one row, such as a fee account, then a dense block in the span's last tenth
	Scattered Shape = "scattered" // one key at random in every ten
)

// Shapes lists every Shape.
var Shapes = []Shape{Spaced, Dense, Clustered, Outlier, Scattered}

// Row returns the key of row i. Keys rise with i.
func (s Settlement) Row(i int64) int64 {
	switch s.Shape {
	case Spaced:
		i *= 2
	case Clustered:
		size := (s.Rows + 99) / 100
		i += i / size * size * 9
	case Outlier:
		i += min(i, 1) * s.Rows * 9
	case Scattered:
		i = i*10 + int64(keyspace.Mix(uint64(i))%10)
	}
	return DaytimeKeys + i
}

func (s Settlement) key(row int64) keyspace.Key {
	if s.Scatter == "" {
		return keyspace.Int(row)
	}
	return Scatter{Kind: s.Scatter, Rows: s.Rows}.Key(keyspace.Int(row))
}

// AppendRows appends the keys of the call that begins with row i.
func (s Settlement) AppendRows(keys []keyspace.Key, i int64) []keyspace.Key {
	start, r := len(keys), dice(uint64(s.Table), uint64(i))
	for end := min(i+int64(s.CallSize), s.Rows); i < end; i++ {
		keys = append(keys, s.key(s.Row(i)))
	}
	if added := keys[start:]; s.Shuffled {
		r.Shuffle(len(added), func(a, b int) { added[a], added[b] = added[b], added[a] })
	} else if s.Scatter != "" {
		keyspace.Sort(added)
	}
	return keys
}

func (s Settlement) rowsPerNanosecond(env *Env) float64 {
	return float64(s.Rows) / (0.9 * float64(env.End-env.Start))
}

// lastDue returns the last row that is due to be settled at time t. It goes by the schedule, which every generator knows.
func (s Settlement) lastDue(env *Env, t clock.Time) int64 {
	return min(int64(float64(t-env.Start)*s.rowsPerNanosecond(env)), s.Rows-1)
}

// settledRow draws one of the rows that are due to be settled at time t.
func (s Settlement) settledRow(r *rand.Rand, env *Env, t clock.Time) call {
	return call{s.Table, keyspace.Exclusive, []keyspace.Key{s.key(s.Row(r.Int64N(s.lastDue(env, t) + 1)))}}
}

// inside draws a key from the part of the span that is due to be settled at time t.
func (s Settlement) inside(r *rand.Rand, env *Env, t clock.Time) (call, Class) {
	last := s.lastDue(env, t)
	key := s.Row(0) + r.Int64N(s.Row(last)-s.Row(0)+1)
	class := WantedGap
	if i := sort.Search(int(last), func(i int) bool { return s.Row(int64(i)) >= key }); s.Row(int64(i)) == key {
		class = WantedRow
	}
	return call{s.Table, keyspace.Exclusive, []keyspace.Key{s.key(key)}}, class
}

// Run implements Workload.
func (s Settlement) Run(ctx context.Context, env *Env) {
	part := int(uint64(s.Table) % uint64(env.parts()))
	if s.OnFirstPart {
		part = 0
	}
	if part != env.Part {
		return
	}
	for wait := env.Start.Sub(clock.Now()); Sleep(ctx, wait) && clock.Now() < env.End; wait = 100 * time.Millisecond {
		if s.attempt(ctx, env) == nil {
			return
		}
	}
}

func (s Settlement) attempt(ctx context.Context, env *Env) error {
	txn := env.client(uint64(s.Table)).Begin(Options{Class: Settling})
	whole := Outcome{Class: Settling, Table: s.Table, Due: clock.Now(), Begun: clock.Now()}
	keys := make([]keyspace.Key, 0, min(int64(s.CallSize), s.Rows)) // growing a huge one would stall the whole generator
	for i := int64(0); i < s.Rows && whole.Err == nil; i += int64(s.CallSize) {
		keys = s.AppendRows(keys[:0], i)
		due := env.Start + clock.Time(float64(i)/s.rowsPerNanosecond(env))
		Sleep(ctx, due.Sub(clock.Now()))
		begun := clock.Now()
		grant, err := txn.Lock(ctx, s.Table, cmp.Or(s.Mode, keyspace.Exclusive), keys)
		whole.Acquired, whole.Err, whole.Entries = clock.Now(), err, max(whole.Entries, grant.Entries)
		whole.Calls++
		one := Outcome{Class: SettleCall, Table: s.Table, Due: begun, Begun: begun, Acquired: whole.Acquired,
			Released: whole.Acquired, Entries: grant.Entries, Waited: grant.Waited > 0, Err: err}
		if err == nil {
			one.Keys = len(keys)
			whole.Keys += len(keys)
		}
		env.report(one)
	}
	if whole.Err == nil {
		granted := s.probe(ctx, env)
		if whole.Err = txn.Validate(ctx); whole.Err == nil {
			for _, o := range granted {
				env.report(o)
			}
		}
	}
	return env.finish(ctx, txn, whole)
}

// probe asks for rows from all over s, and returns an outcome for each that is granted.
func (s Settlement) probe(ctx context.Context, env *Env) []Outcome {
	const patience = 50 * time.Millisecond
	outcomes := make([]Outcome, s.Probes)
	var probes sync.WaitGroup
	for i := range outcomes {
		probes.Go(func() {
			txn, row := env.client(uint64(i)).Begin(Options{Class: Trespass}), s.Row(s.Rows*int64(i)/int64(s.Probes))
			lockCtx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			_, err := txn.Lock(lockCtx, s.Table, keyspace.Exclusive, []keyspace.Key{s.key(row)})
			now := clock.Now()
			outcomes[i] = Outcome{Class: Trespass, Due: now, Begun: now, Acquired: now, Released: now, Err: err}
			_ = txn.Release(ctx) // the answer has been noted
		})
	}
	probes.Wait()
	return slices.DeleteFunc(outcomes, func(o Outcome) bool { return o.Err != nil })
}
