package holder

import (
	"fmt"
	"runtime"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A Call is one thing that a transaction asks for. It is filled in by one of its Set methods, which need no
// Holder and may take long; then it belongs to the Holder, from Start until Env.Finished. It can be used again.
type Call struct {
	Data any // the caller's
	// Traced, if it is set after the Set method, asks for Blocker.
	Traced  bool
	Blocker *Blocker // nil unless it waited

	// The outcome, with Grant.
	Err    error
	Picked []keyspace.Key

	op     wire.Op
	noWait bool
	level  uint32
	weight int64 // the keys that its transaction had locked when it began

	serial uint64 // rises with each call that its client starts
	began  clock.Time

	asks   []ask
	askOf  []int  // by request, if some may have been joined
	parts  []part // by table, and then by shard: the order in which every call waits
	chunks []chunk
	packed []byte
	lent   bool           // a recount may still be reading packed and chunks, so they are not used again
	keys   []keyspace.Key // scratch space for sorting

	txn      *Txn // nil once finished
	requests []*request
	admitted bool // it has begun to ask, and takes room under exact limits
	repeats  bool // it is for a table lock that its transaction had by then
	pending  int  // parts that have yet to be granted
	answered bool // it has succeeded, and only doubt can hold it up
	queuing
	span
	picking
	yield   *YieldError // set once it is being withdrawn in order to yield
	recount *recount    // set while its keys are being counted

	lingering lingering

	yieldPlace string // with yield: see obstacle.place

	nextChunk int // of an unlock: the first that has yet to be asked for
}

// A Request is some keys of one table, in one mode.
type Request struct {
	Table keyspace.Table
	Mode  keyspace.Mode
	Keys  []keyspace.Key
}

// A Grant is the outcome of one Request.
type Grant struct {
	Cluster    string // the id of the one that gave the fences
	Fence      int64
	Fences     map[int]int64 // by shard, for a sharded table
	Ranges     []keyspace.Range
	RangeModes []keyspace.Mode // of each of those
	Entries    int
	Waited     time.Duration
}

// Grant returns the outcome of a call's i-th request. Only SetLockAll makes more than one.
func (c *Call) Grant(i int) *Grant {
	if c.askOf == nil {
		return &c.asks[i].Grant
	}
	g := c.asks[c.askOf[i]].Grant
	if slices.Contains(c.askOf[:i], c.askOf[i]) {
		g.Waited = 0 // a transaction's waits are added up, and the first of the joined requests has this one
	}
	return &g
}

// An ask is a Request once it has been packed.
type ask struct {
	Grant
	table    keyspace.Table
	mode     keyspace.Mode
	from, to int // in Call.chunks, by shard
	keys     int
	sum      sum // on a sharded table
}

// A part is what an ask wants of one shard. Its owner grants it in one step.
type part struct {
	ask            *ask
	shard          int
	from, to, next int // in Call.chunks; next is the one that is out
	keys           int
	request        *request // nil until it is asked for, and once it has been given back
	contended      bool     // it has had to wait, or someone waits for it
	looks          bool     // see addLooks
	inPlaceOf      uint64   // unless 0, its request is for the grant with that id, with which it has stepped aside
	queuing        queuing  // of its request
	answer         answer
}

// A chunk is as many of a part's keys as fit a request.
type chunk struct {
	shard      int
	start, end int // in Call.packed
	keys       int
}

// keysPerRequest is about how many integers fit one. Work on so many keys is a short step, and a Call that is used again keeps room for no more.
const keysPerRequest = wire.MaxKeyBytes / 8

func (c *Call) reset(op wire.Op) {
	c.unpack()
	*c = Call{Data: c.Data, op: op, asks: c.asks[:0], parts: c.parts, chunks: c.chunks, packed: c.packed, keys: c.keys[:0], requests: c.requests[:0]}
}

// unpack forgets the parts of c.
func (c *Call) unpack() {
	if c.lent {
		c.packed, c.chunks, c.lent = nil, nil, false
	}
	c.chunks, c.packed = c.chunks[:0], c.packed[:0]
	c.forgetParts()
}

// forgetParts leaves no pointer to a request. That leads to its transaction, and the Call goes on to serve others.
func (c *Call) forgetParts() {
	clear(c.parts)
	c.parts, c.lead = c.parts[:0], nil
}

// Trim lets go of the buffers of a big call, and of all that leads to its transaction.
func (c *Call) Trim() {
	if cap(c.keys) > keysPerRequest || cap(c.packed) > 2*wire.MaxKeyBytes || cap(c.parts)+cap(c.asks) > 4*keyspace.DefaultShards {
		c.keys, c.packed, c.chunks, c.parts, c.asks = nil, nil, nil, nil, nil
	}
	c.all, c.candidates = nil, nil
	c.forgetParts()
}

func checkKeys(mode keyspace.Mode, keys ...keyspace.Key) error {
	if !mode.Valid() {
		return fmt.Errorf("%w: %s is none of KeyShare, Shared, NoKeyUpdate and Exclusive", ErrInvalid, mode)
	}
	for _, k := range keys {
		if k.Len() > keyspace.MaxKeyLen {
			return fmt.Errorf("%w: a key has %d bytes, and the most is %d", ErrInvalid, k.Len(), keyspace.MaxKeyLen)
		}
	}
	return nil
}

// SetLock makes c lock keys, which may come in any order and are not kept.
func (c *Call) SetLock(shards int, table keyspace.Table, mode keyspace.Mode, noWait bool, keys []keyspace.Key) error {
	err := c.SetLockAll(shards, []Request{{table, mode, keys}})
	c.noWait = noWait
	return err
}

// One step goes through all the requests and parts of a call, and while the Holder works it renews no lease.
const maxRequests, maxParts = 1024, 2 * keyspace.MaxShards

// SetLockAll makes c lock the keys of all the requests.
func (c *Call) SetLockAll(shards int, requests []Request) error {
	c.reset(wire.Op_LOCK)
	if len(requests) > maxRequests {
		return fmt.Errorf("%w: a call may have %d requests, and this has %d; put a table's keys into one request, or make several calls",
			ErrLimit, maxRequests, len(requests))
	}
	requests, c.askOf = joinOverlapping(requests)
	for _, r := range requests {
		if err := checkKeys(r.Mode, r.Keys...); err != nil {
			return err
		}
		from := len(c.chunks)
		switch {
		case r.Table.IsSharded():
			c.packByShard(shards, r.Table, r.Keys)
		case keyspace.Ascending(r.Keys):
			c.pack(r.Table.Shard(shards), r.Keys)
		default:
			c.keys = appendInPieces(c.keys[:0], r.Keys)
			keyspace.Sort(c.keys)
			c.pack(r.Table.Shard(shards), slices.Compact(c.keys))
		}
		c.asks = append(c.asks, ask{table: r.Table, mode: r.Mode, from: from, to: len(c.chunks)})
	}
	c.divide()
	if len(c.parts) > maxParts {
		return fmt.Errorf("%w: a call may have %d parts, one for each request and shard, and this has %d; make several calls",
			ErrLimit, maxParts, len(c.parts))
	}
	return nil
}

// divide makes the parts, once the asks are packed. Only the chunks of a LOCK can be staged, to be granted together.
func (c *Call) divide() {
	for i := range c.asks {
		a := &c.asks[i]
		for n := a.from; n < a.to; n++ {
			k := c.chunks[n]
			if c.op != wire.Op_LOCK || n == a.from || k.shard != c.chunks[n-1].shard {
				c.parts = append(c.parts, part{ask: a, shard: k.shard, from: n})
			}
			p := &c.parts[len(c.parts)-1]
			p.to, p.keys, a.keys = n+1, p.keys+k.keys, a.keys+k.keys
		}
	}
	if len(c.asks) > 1 {
		slices.SortStableFunc(c.parts, inWaitingOrder)
	}
	c.pending, c.span = len(c.parts), span{spans: len(c.parts) > 1}
}

// The collector cannot interrupt append while it copies, or slices.Grow while it clears, and while it waits for one goroutine it
// holds up the others. With millions of keys, every transaction in the process would stand still for longer than a lease.

// appendInPieces is append for a call of any size.
func appendInPieces(to, keys []keyspace.Key) []keyspace.Key {
	for to = grow(to, len(keys)); len(keys) > keysPerRequest; keys = keys[keysPerRequest:] {
		to = append(to, keys[:keysPerRequest]...)
		runtime.Gosched()
	}
	return append(to, keys...)
}

// grow is slices.Grow for a call of any size. It at least doubles, since a LockAll grows its bytes for each of a thousand requests.
func grow[T any](s []T, n int) []T {
	if len(s)+n <= cap(s) {
		return s
	}
	return append(make([]T, 0, len(s)+max(n, len(s))), s...)
}

// packByShard packs keys by shard and then in order. It hashes each just once, which for a long one costs far more than comparing it.
func (c *Call) packByShard(shards int, table keyspace.Table, keys []keyspace.Key) {
	type place struct{ shard, index int }
	var few [32]place
	places := grow(few[:0], len(keys))
	for i, k := range keys {
		places = append(places, place{table.ShardOf(k, shards), i})
	}
	slices.SortFunc(places, func(a, b place) int {
		if a.shard != b.shard {
			return a.shard - b.shard
		}
		return keys[a.index].Compare(keys[b.index])
	})
	c.keys = grow(c.keys[:0], len(keys))
	c.makeRoom(keys)
	for i, p := range places {
		c.keys = append(c.keys, keys[p.index])
		if i+1 == len(places) || places[i+1].shard != p.shard {
			c.packFor(p.shard, slices.Compact(c.keys))
			c.keys = c.keys[:0]
		}
	}
}

// SetRange makes c lock a range.
func (c *Call) SetRange(shards int, table keyspace.Table, mode keyspace.Mode, lo, hi keyspace.Key) error {
	c.reset(wire.Op_LOCK_RANGE)
	switch err := checkKeys(mode, lo, hi); {
	case err != nil:
		return err
	case table.IsSharded():
		return fmt.Errorf("%w: sharded table %s takes no ranges; lock its keys, or all of it by LockTable", ErrInvalid, table)
	case hi.Less(lo):
		return fmt.Errorf("%w: the range from %s to %s is inverted", ErrInvalid, lo, hi)
	}
	c.pack(table.Shard(shards), []keyspace.Key{lo, hi})
	c.asks = append(c.asks, ask{table: table, mode: mode, to: len(c.chunks)})
	c.divide()
	return nil
}

// SetTable makes c lock every key of a table.
func (c *Call) SetTable(shards int, table keyspace.Table, mode keyspace.Mode) error {
	all := keyspace.AllKeys
	if !table.IsSharded() {
		return c.SetRange(shards, table, mode, all.Lo, all.Hi)
	}
	c.reset(wire.Op_LOCK_RANGE)
	c.pack(0, []keyspace.Key{all.Lo, all.Hi})
	for len(c.chunks) < shards {
		c.chunks = append(c.chunks, c.chunks[0])
		c.chunks[len(c.chunks)-1].shard = len(c.chunks) - 1
	}
	c.asks = append(c.asks, ask{table: table, mode: mode, to: shards})
	c.divide()
	return checkKeys(mode)
}

// SetRollback makes c free what was locked above a savepoint's level.
func (c *Call) SetRollback(level uint32) {
	c.reset(wire.Op_ROLLBACK)
	c.level = level
}

// SetValidate makes c ask every owner whether the locks have been held without a break.
func (c *Call) SetValidate() { c.reset(wire.Op_CHECK) }

// SetRelease makes c end the transaction.
func (c *Call) SetRelease() { c.reset(wire.Op_RELEASE) }

// pack packs keys that all lie in one shard.
func (c *Call) pack(shard int, keys []keyspace.Key) {
	c.makeRoom(keys)
	c.packFor(shard, keys)
}

func (c *Call) makeRoom(keys []keyspace.Key) {
	most := 0
	for _, k := range keys {
		most += k.Len() + 2 + k.Len()/128 // with its length, and perhaps the first byte of a chunk
	}
	c.packed = grow(c.packed, most)
}

// packFor is pack when there is room already.
func (c *Call) packFor(shard int, keys []keyspace.Key) {
	for len(keys) > 0 {
		n, start := fitInAChunk(keys), len(c.packed)
		c.packed = keyspace.Pack(c.packed, keys[:n])
		c.chunks = append(c.chunks, chunk{shard: shard, start: start, end: len(c.packed), keys: n})
		keys = keys[n:]
	}
}

// fitInAChunk returns how many of the first keys do.
func fitInAChunk(keys []keyspace.Key) int {
	size := 1
	for n, k := range keys {
		size += k.Len() + 2
		if size > wire.MaxKeyBytes {
			return n
		}
	}
	return len(keys)
}

func (c *Call) locks() bool {
	return c.op == wire.Op_LOCK || c.op == wire.Op_LOCK_RANGE || c.op == wire.Op_LOCK_AVAILABLE
}

// mayCoarsen reports whether c could leave a range behind if it fails (rule 2).
func (c *Call) mayCoarsen() bool {
	return c.locks() && slices.ContainsFunc(c.asks, func(a ask) bool { return a.mode.Writes() && !a.table.IsSharded() })
}

// waits reports whether c is a call for locks that can stand in a queue.
func (c *Call) waits() bool { return c.op == wire.Op_LOCK && !c.noWait || c.op == wire.Op_LOCK_RANGE }

func (c *Call) packedKeys(chunk int) []byte {
	return c.packed[c.chunks[chunk].start:c.chunks[chunk].end]
}

// awaited returns the request that c is waiting for, or nil if it has none out.
func (c *Call) awaited() *request {
	if c.lead != nil && c.lead.request != nil {
		return c.lead.request
	}
	for _, r := range c.requests {
		// A call goes on without waiting to hear that a part has been given back, unless it is failing.
		givenBack := r.op == wire.Op_WITHDRAW && r.part == nil && c.failure == nil
		if !r.granted && !givenBack {
			return r
		}
	}
	return nil
}

// givesUpOn reports whether c should fail, now that the shard of br has been away for long.
// Where the transaction has locks it waits for as long as its lease: there is nothing else that it could do without them.
func (c *Call) givesUpOn(br *branch, pastLease bool) bool {
	if !slices.ContainsFunc(c.requests, func(r *request) bool { return r.branch == br && !r.granted }) {
		return false
	}
	if br.hasLocks() {
		return pastLease
	}
	return !c.locks() || br.txn.cannotWaitFor(br.shard)
}

// cannotWaitFor reports whether t could hold others up for as long as s is away. One that may yield lets go if it does.
func (t *Txn) cannotWaitFor(s *shard) bool { return t.holdsBeside(s) && !t.holdsIn(s) && !t.mayYield() }

func (t *Txn) holdsIn(s *shard) bool {
	return slices.ContainsFunc(t.branches, func(br *branch) bool { return br.shard == s && br.hasLocks() })
}

func (t *Txn) holdsBeside(s *shard) bool {
	return slices.ContainsFunc(t.branches, func(br *branch) bool { return br.shard != s && br.belief != none })
}
