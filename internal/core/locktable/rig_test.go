package locktable

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
)

// A rig is one shard with an owner that only keeps count.
type rig struct {
	*Shard
	testing.TB
	memory  *Memory
	limits  Limits
	granted []*Txn // after a wait
	calls   uint64
	rand    *rand.Rand
}

func newRig(tb testing.TB, budget int, memory int64) *rig {
	r := &rig{TB: tb, memory: NewMemory(memory), limits: Limits{Budget: budget}, rand: rand.New(rand.NewPCG(1, 2))}
	r.Shard = NewShard(Config{
		Memory: r.memory,
		Limits: func(keyspace.Table) Limits { return r.limits },
		Done:   func(t *Txn, _ uint64, _ Result) { r.granted = append(r.granted, t) },
	})
	return r
}

// withoutGates is for tests that open thousands of transactions at once, and have no clock to admit them by.
func (r *rig) withoutGates() *rig {
	r.config.Bounds = Bounds{Permits: 1 << 30, Few: 1 << 30}
	return r
}

func (r *rig) lock(t *Txn, mode keyspace.Mode, keys ...keyspace.Key) Result {
	r.calls++
	return r.Lock(t, &Request{ID: r.calls, Table: 1, Mode: mode, Keys: keys})
}

func (r *rig) lockRange(t *Txn, mode keyspace.Mode, lo, hi int64) Result {
	r.calls++
	return r.Lock(t, &Request{ID: r.calls, Table: 1, Mode: mode, IsRange: true, Range: keyspace.Range{Lo: keyspace.Int(lo), Hi: keyspace.Int(hi)}})
}

// lockAll is what an owner sees of a LockAll whose requests name one table: a provisional part for each, all kept afterwards.
func (r *rig) lockAll(t *Txn, mode keyspace.Mode, level uint32, requests ...[]keyspace.Key) {
	first := r.calls + 1
	for _, keys := range requests {
		r.calls++
		r.want(Granted, r.Lock(t, &Request{ID: r.calls, Table: 1, Mode: mode, Keys: keys, Level: level, Provisional: true}))
	}
	for id := first; id <= r.calls; id++ {
		r.Keep(t, id)
	}
}

// lockInParts sends a big call as a client would, and also returns the most entries that t had meanwhile.
func (r *rig) lockInParts(t *Txn, mode keyspace.Mode, keys []keyspace.Key) (res Result, kept int) {
	const each = 1600
	r.calls++
	for part := uint32(0); part == 0 || res.Status == Staged; part++ {
		n := min(each, len(keys))
		res = r.Lock(t, &Request{ID: r.calls, Table: 1, Mode: mode, Keys: keys[:n], Part: part, More: n < len(keys)})
		keys, kept = keys[n:], max(kept, t.entries)
	}
	return res, kept
}

// lockAs begins a transaction that asks for one key exclusive, as a holder of locks elsewhere or as a newcomer.
func (r *rig) lockAs(holder bool, table keyspace.Table, key int64) (*Txn, Status) {
	t := r.Begin()
	r.calls++
	res := r.Lock(t, &Request{ID: r.calls, Table: table, Mode: keyspace.Exclusive, Keys: []keyspace.Key{keyspace.Int(key)}, Holder: holder})
	r.drain()
	return t, res.Status
}

func (r *rig) tryLock(t *Txn, mode keyspace.Mode, keys ...keyspace.Key) Result {
	r.calls++
	return r.Lock(t, &Request{ID: r.calls, Table: 1, Mode: mode, Keys: keys, NoWait: true})
}

// move hands the shard to another owner, and returns its transactions there, in the order of Export.
func (r *rig) move() []*Txn {
	_, state := r.Export()
	return r.takeOver(state)
}

func (r *rig) takeOver(state []byte) []*Txn {
	r.Close()
	moved, txns, err := Import(r.config, state)
	if err != nil {
		r.Fatal(err)
	}
	r.Shard = moved
	r.drain()
	return txns
}

func (r *rig) want(status Status, res Result) {
	if res.Status != status {
		r.Helper()
		r.Fatalf("got %+v, want %v", res, status)
	}
}

// open begins a transaction that locks keys exclusive.
func (r *rig) open(status Status, keys ...keyspace.Key) *Txn {
	t := r.Begin()
	r.want(status, r.lock(t, keyspace.Exclusive, keys...))
	return t
}

func (r *rig) finish(t *Txn) {
	r.Release(t)
	r.drain()
}

func (r *rig) drain() {
	for r.Work() {
	}
}

// ascending fills keys with every other number from the given one on.
func ascending(keys []keyspace.Key, from int64) []keyspace.Key {
	for i := range keys {
		keys[i] = keyspace.Int(from + 2*int64(i))
	}
	return keys
}

// keysEvery returns every so many numbers from one up to another.
func keysEvery(step, from, to int64) (keys []keyspace.Key) {
	for k := from; k <= to; k += step {
		keys = append(keys, keyspace.Int(k))
	}
	return keys
}

// scattered returns n ascending keys from all over the non-negative numbers.
func (r *rig) scattered(n int, key func(int64) keyspace.Key) []keyspace.Key {
	keys := make([]keyspace.Key, n)
	for i := range keys {
		keys[i] = key(r.rand.Int64())
	}
	return sorted(keys)
}

func longKey(n int64) keyspace.Key {
	return keyspace.Bytes(fmt.Appendf(nil, "/accounts/eu-west/%020d", n))
}

func liveHeap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // pools let go on the second
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func without[T comparable](s []T, v T) []T {
	return slices.DeleteFunc(s, func(o T) bool { return o == v })
}

// edges takes a whole Walk.
func (s *Shard) edges(t *Txn, w Walk, yield func(Edge)) {
	for !w.Done() {
		for _, e := range w.Step(t, nil) {
			yield(e)
		}
	}
}

// edgesOfEachCall yields a holder for every call that it blocks.
func (s *Shard) edgesOfEachCall(t *Txn, yield func(Edge)) {
	for _, c := range t.calls {
		s.edges(t, Walk{Call: c.id}, yield)
	}
}

func (s *Shard) blockers(yield func(*Txn)) {
	for l := s.ListBlockers(); !l.Done(); {
		l.Step(yield)
	}
}
