package holder

import (
	"fmt"
	"runtime"
	"slices"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A Call is one thing that a transaction asks for. It is filled in by one of its Set methods, which need no
// Holder and may take long; then it belongs to the Holder, from Start until Env.Finished. It can be used again.
type Call struct {
	Data any // the caller's

	// The outcome.
	Err        error
	Fence      int64
	Fences     map[int]int64 // by shard, for a sharded table
	Ranges     []keyspace.Range
	RangeModes []keyspace.Mode // of each of those
	Entries    int
	Waited     time.Duration
	Picked     []keyspace.Key

	op     wire.Op
	table  keyspace.Table
	mode   keyspace.Mode
	noWait bool
	limit  int
	level  uint32
	weight int64 // the keys that its transaction had locked when it began

	serial uint64 // rises with each call that its client starts

	packed []byte
	lent   bool // a census may still be reading packed and parts, so they are not used again
	parts  []part
	next   int            // the part that is out
	keys   []keyspace.Key // scratch space for sorting; SetAvailable leaves its candidates here

	txn      *Txn // nil once finished
	requests []*request
	answered bool // it has succeeded, and only doubt can hold it up
	queuing
	yield     *YieldError // set once it is being withdrawn in order to yield
	census    *census     // set while its keys are being counted
	scouts    []*scout
	scouted   bool   // they have been planned
	unscouted []part // those whose scouts have yet to leave
	refused   []part // those whose scouts were turned away
}

// A part is as many of a call's keys in one shard as fit a request.
type part struct {
	shard      int
	start, end int // in Call.packed
	keys       int
}

// maxKeptKeys bounds the buffers that a reused Call keeps.
const maxKeptKeys = 2048

func (c *Call) reset(op wire.Op, table keyspace.Table, mode keyspace.Mode) {
	if c.lent {
		c.packed, c.parts = nil, nil
	}
	*c = Call{Data: c.Data, op: op, table: table, mode: mode, packed: c.packed[:0], parts: c.parts[:0], keys: c.keys[:0], requests: c.requests[:0]}
}

// Trim lets go of the buffers of a big call.
func (c *Call) Trim() {
	if cap(c.keys) > maxKeptKeys || cap(c.packed) > 2*wire.MaxKeyBytes {
		c.keys, c.packed, c.parts = nil, nil, nil
	}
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
	c.reset(wire.Op_LOCK, table, mode)
	c.noWait = noWait
	if err := checkKeys(mode, keys...); err != nil {
		return err
	}
	switch {
	case table.IsSharded():
		// One shard after another, in the same order everywhere, so that two single calls cannot deadlock.
		c.packByShard(shards, keys)
	case keyspace.Ascending(keys):
		c.pack(shards, keys)
	default:
		c.keys = appendInPieces(c.keys, keys)
		keyspace.Sort(c.keys)
		c.pack(shards, slices.Compact(c.keys))
	}
	return nil
}

// The collector cannot interrupt append while it copies, or slices.Grow while it clears, and while it waits for one goroutine it
// holds up the others. With millions of keys, every transaction in the process would stand still for longer than a lease.

// appendInPieces is append for a call of any size.
func appendInPieces(to, keys []keyspace.Key) []keyspace.Key {
	for to = grow(to, len(keys)); len(keys) > maxKeptKeys; keys = keys[maxKeptKeys:] {
		to = append(to, keys[:maxKeptKeys]...)
		runtime.Gosched()
	}
	return append(to, keys...)
}

// grow is slices.Grow for a call of any size.
func grow[T any](s []T, n int) []T {
	if len(s)+n <= cap(s) {
		return s
	}
	return append(make([]T, 0, len(s)+n), s...)
}

// packByShard packs keys by shard and then in order. It hashes each just once, which for a long one costs far more than comparing it.
func (c *Call) packByShard(shards int, keys []keyspace.Key) {
	type place struct{ shard, index int }
	var few [32]place
	places := grow(few[:0], len(keys))
	for i, k := range keys {
		places = append(places, place{c.table.ShardOf(k, shards), i})
	}
	slices.SortFunc(places, func(a, b place) int {
		if a.shard != b.shard {
			return a.shard - b.shard
		}
		return keys[a.index].Compare(keys[b.index])
	})
	c.keys = grow(c.keys, len(keys))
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
	c.reset(wire.Op_LOCK_RANGE, table, mode)
	switch err := checkKeys(mode, lo, hi); {
	case err != nil:
		return err
	case table.IsSharded():
		return fmt.Errorf("%w: sharded table %s takes no ranges", ErrInvalid, table)
	case hi.Less(lo):
		return fmt.Errorf("%w: the range from %s to %s is inverted", ErrInvalid, lo, hi)
	}
	c.pack(shards, []keyspace.Key{lo, hi})
	return nil
}

// SetAvailable makes c lock the first limit keys that are free.
func (c *Call) SetAvailable(shards int, table keyspace.Table, mode keyspace.Mode, limit int, keys []keyspace.Key) error {
	c.reset(wire.Op_LOCK_AVAILABLE, table, mode)
	if err := checkKeys(mode, keys...); err != nil {
		return err
	}
	if c.limit = min(limit, len(keys)); limit < 0 {
		return fmt.Errorf("%w: the limit is %d", ErrInvalid, limit)
	}
	c.keys = grow(c.keys, len(keys))
	seen := make(map[keyspace.Key]bool, len(keys))
	for _, k := range keys {
		if !seen[k] && limit > 0 {
			seen[k], c.keys = true, append(c.keys, k)
		}
	}
	c.pack(shards, c.keys)
	return nil
}

// SetRollback makes c free what was locked above a savepoint's level.
func (c *Call) SetRollback(level uint32) {
	c.reset(wire.Op_ROLLBACK, 0, 0)
	c.level = level
}

// SetValidate makes c ask every owner whether the locks have been held without a break.
func (c *Call) SetValidate() { c.reset(wire.Op_CHECK, 0, 0) }

// SetRelease makes c end the transaction.
func (c *Call) SetRelease() { c.reset(wire.Op_RELEASE, 0, 0) }

// pack cuts keys into parts wherever the shard changes or a request is full.
func (c *Call) pack(shards int, keys []keyspace.Key) {
	c.makeRoom(keys)
	for len(keys) > 0 {
		shard, n := c.table.ShardOf(keys[0], shards), len(keys)
		if c.table.IsSharded() {
			for n = 1; n < len(keys) && c.table.ShardOf(keys[n], shards) == shard; {
				n++
			}
		}
		c.packFor(shard, keys[:n])
		keys = keys[n:]
	}
}

func (c *Call) makeRoom(keys []keyspace.Key) {
	most := 0
	for _, k := range keys {
		most += k.Len() + 2 + k.Len()/128 // with its length, and perhaps the first byte of a part
	}
	c.packed = grow(c.packed, most)
}

// packFor packs keys that all lie in one shard.
func (c *Call) packFor(shard int, keys []keyspace.Key) {
	for len(keys) > 0 {
		n, size := 0, 1
		for _, k := range keys {
			if size += k.Len() + 2; size > wire.MaxKeyBytes {
				break
			}
			n++
		}
		start := len(c.packed)
		c.packed = keyspace.Pack(c.packed, keys[:n])
		c.parts = append(c.parts, part{shard: shard, start: start, end: len(c.packed), keys: n})
		keys = keys[n:]
	}
}

func (c *Call) locks() bool {
	return c.op == wire.Op_LOCK || c.op == wire.Op_LOCK_RANGE || c.op == wire.Op_LOCK_AVAILABLE
}

// waits reports whether c is a call for locks that can stand in a queue.
func (c *Call) waits() bool { return c.op == wire.Op_LOCK && !c.noWait || c.op == wire.Op_LOCK_RANGE }

// partOut returns the packed keys of the part that is out.
func (c *Call) partOut() []byte { return c.packed[c.parts[c.next].start:c.parts[c.next].end] }

// continues reports whether part i belongs with the one before it, to be granted together.
func (c *Call) continues(i int) bool {
	return c.op == wire.Op_LOCK && i > 0 && i < len(c.parts) && c.parts[i].shard == c.parts[i-1].shard
}

// firstPart returns where the parts begin that are granted together with the one that is out.
func (c *Call) firstPart() int {
	i := c.next
	for c.continues(i) {
		i--
	}
	return i
}

// givesUpOn reports whether c should fail, now that the shard of st has been away for long.
// Where the transaction has locks it waits for as long as its lease: there is nothing else that it could do without them.
func (c *Call) givesUpOn(st *stake, pastLease bool) bool {
	if !slices.ContainsFunc(c.requests, func(r *request) bool { return r.stake == st }) {
		return false
	}
	if st.hasLocks() {
		return pastLease
	}
	return !c.locks() || st.txn.cannotWaitFor(st.shard)
}

// cannotWaitFor reports whether t could hold others up for as long as s is away. One that may yield lets go if it does.
func (t *Txn) cannotWaitFor(s *shard) bool { return t.holdsBeside(s) && !t.holdsIn(s) && !t.mayYield() }

func (t *Txn) holdsIn(s *shard) bool {
	return slices.ContainsFunc(t.stakes, func(st *stake) bool { return st.shard == s && st.hasLocks() })
}

func (t *Txn) holdsBeside(s *shard) bool {
	return slices.ContainsFunc(t.stakes, func(st *stake) bool { return st.shard != s && st.belief != none })
}
