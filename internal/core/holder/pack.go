package holder

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sort"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/internal/poison"
)

// A Request is some keys of one table, in one mode.
type Request struct {
	Table keyspace.Table
	Mode  keyspace.Mode
	Keys  []keyspace.Key
}

// packing is a call's keys as they will be sent. Its lists and bytes are used again, and so are the Holder's only until Env.Finished.
// An UNDO or a count can need a frame long after its call has returned, so those call keepFrames.
type packing struct {
	asks   []ask
	askOf  []int // by request, if there are several
	parts  []part
	frames []frame
	packed []byte         // what the frames point into
	keys   []keyspace.Key // scratch space for sorting
}

// inline is where a packing begins, so that a short call is one object beside its packed keys.
type inline struct {
	ask   [1]ask
	part  [1]part
	frame [1]frame
}

func (i *inline) packing() packing {
	return packing{asks: i.ask[:0], parts: i.part[:0], frames: i.frame[:0]}
}

// An ask is all that a call wants in one table.
type ask struct {
	Grant
	table keyspace.Table
	mode  keyspace.Mode // of one of its requests
	shape wire.Shape
	fit

	shownBy  *branch // the one that has told of its Ranges, if there are any
	counting *part   // of a bounded range in a sharded table: the part that counts as its two keys
}

// A frame is as many of a part's keys in one mode as fit a request.
type frame struct {
	shard  int
	mode   keyspace.Mode
	keys   int
	packed []byte
}

// askIn returns that of c in a table, or nil.
func (c *Call) askIn(table keyspace.Table) *ask {
	if i := sort.Search(len(c.asks), func(i int) bool { return c.asks[i].table >= table }); i < len(c.asks) && c.asks[i].table == table {
		return &c.asks[i]
	}
	return nil
}

// keysPerFrame is about how many integers fit one. Work on so many keys is a short step, and a Call that is used again keeps room for no more.
const keysPerFrame = wire.MaxKeyBytes / 8

// One step goes through all the requests and parts of a call, and while the Holder works it renews no lease.
const maxRequests, maxParts = 1024, 2 * keyspace.MaxShards

// empty leaves no pointer to a branch. That leads to some transaction, and the Call goes on to serve others.
func (p *packing) empty() {
	p.emptyParts()
	clear(p.asks)
	p.asks, p.askOf = p.asks[:0], p.askOf[:0]
}

func (p *packing) emptyParts() {
	clear(p.parts)
	clear(p.frames)
	poison.Bytes(p.packed)
	p.parts, p.frames, p.packed = p.parts[:0], p.frames[:0], p.packed[:0]
}

// keepFrames gives up the bytes of the present frames, which are then never written again.
func (p *packing) keepFrames() { p.packed = nil }

func (p *packing) isBig() bool {
	return cap(p.keys) > keysPerFrame || cap(p.packed) > 2*wire.MaxKeyBytes || cap(p.frames)+cap(p.asks) > 4*keyspace.DefaultShards
}

func checkKeys(mode keyspace.Mode, keys ...keyspace.Key) error {
	if !mode.Valid() {
		return fmt.Errorf("%w: %s is none of KeyShare, Shared, Increment, NoKeyUpdate and Exclusive", ErrInvalid, mode)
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
	if c.reset(lockOp); noWait {
		c.op = tryOp
	}
	if err := checkKeys(mode, keys...); err != nil {
		return err
	}
	c.asks = append(c.asks, ask{table: table, mode: mode})
	c.packKeys(shards, table, mode, keys)
	c.divide(&c.asks[0], 0)
	return nil
}

// SetLockAll makes c lock the keys of all the requests.
func (c *Call) SetLockAll(shards int, requests []Request) error {
	c.reset(lockOp)
	if len(requests) > maxRequests {
		return fmt.Errorf("%w: a call may have %d requests, and this has %d; put a table's keys into one request, or make several calls",
			ErrLimit, maxRequests, len(requests))
	}
	var few [8]int
	order := few[:0]
	for i, r := range requests {
		if err := checkKeys(r.Mode, r.Keys...); err != nil {
			return err
		}
		order, c.askOf = append(order, i), append(c.askOf, 0)
	}
	slices.SortFunc(order, func(i, j int) int { // the strongest mode first, which lets an owner drop the keys that it covers as they come
		return cmp.Or(cmp.Compare(requests[i].Table, requests[j].Table), requests[j].Mode.Index()-requests[i].Mode.Index())
	})
	c.asks = slices.Grow(c.asks, len(requests)) // parts point into it
	for len(order) > 0 {
		order = c.packTable(shards, requests, order)
		if len(c.parts) > maxParts {
			return fmt.Errorf("%w: a call may have %d parts, one for each table and shard, and this has more; make several calls", ErrLimit, maxParts)
		}
	}
	return nil
}

// packTable makes an ask of the first requests in order, which are those of one table, and returns the rest.
func (c *Call) packTable(shards int, requests []Request, order []int) []int {
	table, from := requests[order[0]].Table, len(c.frames)
	c.asks = append(c.asks, ask{table: table, mode: requests[order[0]].Mode})
	for len(order) > 0 && requests[order[0]].Table == table {
		first, n := requests[order[0]], 0
		for ; n < len(order) && requests[order[n]].Table == table && requests[order[n]].Mode == first.Mode; n++ {
			c.askOf[order[n]] = len(c.asks) - 1
		}
		if n > 1 {
			first.Keys = distinctKeys(requests, order[:n])
		}
		c.packKeys(shards, table, first.Mode, first.Keys)
		order = order[n:]
	}
	slices.SortStableFunc(c.frames[from:], func(a, b frame) int { return a.shard - b.shard })
	c.divide(&c.asks[len(c.asks)-1], from)
	return order
}

// distinctKeys returns the keys of some of the requests, in order.
func distinctKeys(requests []Request, some []int) (keys []keyspace.Key) {
	distinct := 0
	for n, i := range some {
		keys = appendInPieces(keys, requests[i].Keys)
		if len(keys) > 4*distinct+keysPerFrame || n == len(some)-1 { // so that the repetitions are never all kept at once
			keyspace.Sort(keys)
			keys = slices.Compact(keys)
			distinct = len(keys)
		}
	}
	return keys
}

// divide makes the parts of a, whose frames are the last ones, by shard.
func (c *Call) divide(a *ask, from int) {
	for frames := c.frames[from:]; len(frames) > 0; {
		p, n := part{ask: a, shard: frames[0].shard}, 0
		for ; n < len(frames) && frames[n].shard == p.shard; n++ {
			p.keys += frames[n].keys
		}
		p.frames, frames = frames[:n], frames[n:]
		c.parts = append(c.parts, p)
	}
}

// SetRange makes c lock a range.
func (c *Call) SetRange(shards int, table keyspace.Table, mode keyspace.Mode, lo, hi keyspace.Key) error {
	c.reset(lockOp)
	switch err := checkKeys(mode, lo, hi); {
	case err != nil:
		return err
	case hi.Less(lo):
		return fmt.Errorf("%w: the range from %s to %s is inverted", ErrInvalid, lo, hi)
	}
	c.packRange(shards, table, mode, keyspace.Range{Lo: lo, Hi: hi})
	return nil
}

// SetTryRange makes c lock a range if it need not wait.
func (c *Call) SetTryRange(shards int, table keyspace.Table, mode keyspace.Mode, lo, hi keyspace.Key) error {
	err := c.SetRange(shards, table, mode, lo, hi)
	c.op = tryOp
	return err
}

// SetTable makes c lock every key of a table.
func (c *Call) SetTable(shards int, table keyspace.Table, mode keyspace.Mode) error {
	return c.SetRange(shards, table, mode, keyspace.AllKeys.Lo, keyspace.AllKeys.Hi)
}

// packRange asks for r in each shard of the table.
func (c *Call) packRange(shards int, table keyspace.Table, mode keyspace.Mode, r keyspace.Range) {
	c.asks = append(c.asks, ask{table: table, mode: mode, shape: wire.Shape_RANGE})
	c.packed = keyspace.Pack(c.packed, []keyspace.Key{r.Lo, r.Hi})
	if !table.IsSharded() {
		c.frames = append(c.frames, frame{shard: table.Shard(shards), mode: mode, packed: c.packed})
	}
	for shard := 0; table.IsSharded() && shard < shards; shard++ {
		c.frames = append(c.frames, frame{shard: shard, mode: mode, packed: c.packed})
	}
	if c.divide(&c.asks[0], 0); table.IsSharded() && r != keyspace.AllKeys {
		c.asks[0].counting = &c.parts[table.Shard(shards)]
		c.asks[0].counting.keys = 2
	}
}

// packKeys packs keys by shard and then in order, each once.
func (c *Call) packKeys(shards int, table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) {
	switch c.makeRoom(keys); {
	case table.IsSharded():
		c.packByShard(shards, table, mode, keys)
	case keyspace.Ascending(keys):
		c.packFor(table.Shard(shards), mode, keys)
	default:
		c.packFor(table.Shard(shards), mode, slices.Compact(c.sorted(keys)))
	}
}

// sorted returns a sorted copy of keys, in scratch space.
func (c *Call) sorted(keys []keyspace.Key) []keyspace.Key {
	c.keys = appendInPieces(c.keys[:0], keys)
	keyspace.Sort(c.keys)
	return c.keys
}

// packByShard hashes each key just once, which for a long one costs far more than comparing it.
func (c *Call) packByShard(shards int, table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) {
	const indexBits = 48 // each key's shard and index are sorted as one word, in the place that the key then takes
	c.keys = grow(c.keys[:0], len(keys))
	for i, k := range keys {
		c.keys = append(c.keys, keyspace.Word(uint64(table.ShardOf(k, shards))<<indexBits|uint64(i)))
	}
	keyspace.Sort(c.keys)
	for rest := c.keys; len(rest) > 0; {
		first, _ := rest[0].Word()
		n := 0
		for ; n < len(rest); n++ {
			word, _ := rest[n].Word()
			if word>>indexBits != first>>indexBits {
				break
			}
			rest[n] = keys[word%(1<<indexBits)]
		}
		keyspace.Sort(rest[:n])
		c.packFor(int(first>>indexBits), mode, slices.Compact(rest[:n]))
		rest = rest[n:]
	}
}

func (c *Call) makeRoom(keys []keyspace.Key) {
	most := 0
	for _, k := range keys {
		most += k.Len() + 2 + k.Len()/128 // with its length, and perhaps the first byte of a frame
	}
	c.packed = grow(c.packed, most)
}

// packFor packs keys that all lie in one shard.
func (c *Call) packFor(shard int, mode keyspace.Mode, keys []keyspace.Key) {
	for len(keys) > 0 {
		n, start := fitInAFrame(keys), len(c.packed)
		c.packed = keyspace.Pack(c.packed, keys[:n])
		c.frames = append(c.frames, frame{shard: shard, mode: mode, keys: n, packed: c.packed[start:]})
		keys = keys[n:]
	}
}

func packedSize(k keyspace.Key) int { return k.Len() + 2 }

// fitInAFrame returns how many of the first keys do.
func fitInAFrame(keys []keyspace.Key) int {
	size := 1
	for n, k := range keys {
		if size += packedSize(k); size > wire.MaxKeyBytes {
			return n
		}
	}
	return len(keys)
}

// The collector cannot interrupt append while it copies, or slices.Grow while it clears, and while it waits for one goroutine it
// holds up the others. With millions of keys, every transaction in the process would stand still for longer than a lease.

// appendInPieces is append for a call of any size.
func appendInPieces(to, keys []keyspace.Key) []keyspace.Key {
	for to = grow(to, len(keys)); len(keys) > keysPerFrame; keys = keys[keysPerFrame:] {
		to = append(to, keys[:keysPerFrame]...)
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
