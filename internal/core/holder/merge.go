package holder

import (
	"cmp"
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A merge lists the keys that several calls on a sharded table have asked for: by shard, in order, and each once.
// It reads a request's worth at a time. A call may have any number of keys, and while the Holder works it renews no lease.
type merge []*cursor

// A cursor is a place in one call's keys. They are lent to it for good, since the call may finish and be used again.
type cursor struct {
	packed []byte
	chunks []chunk        // those not yet read to their end
	keys   []keyspace.Key // what is left of the first, if that has been unpacked
}

func (m *merge) add(c *Call, table keyspace.Table) {
	for i := range c.asks {
		if a := &c.asks[i]; a.table == table && a.from < a.to {
			c.lent, *m = true, append(*m, &cursor{packed: c.packed, chunks: c.chunks[a.from:a.to]})
		}
	}
}

// visits reports whether any key that is left lies in shard.
func (m merge) visits(shard int) bool {
	return slices.ContainsFunc(m, func(c *cursor) bool {
		_, found := slices.BinarySearchFunc(c.chunks, shard, func(p chunk, shard int) int { return cmp.Compare(p.shard, shard) })
		return found
	})
}

// take removes as many keys of the first shard as fit a request. m must not be empty.
func (m *merge) take() (shard int, keys []keyspace.Key) {
	shard = slices.MinFunc(*m, func(a, b *cursor) int { return cmp.Compare(a.chunks[0].shard, b.chunks[0].shard) }).chunks[0].shard
	elsewhere := func(c *cursor) bool { return len(c.chunks) == 0 || c.chunks[0].shard != shard }
	here := slices.DeleteFunc(slices.Clone(*m), elsewhere)
	for size := 1; len(here) > 0; here = slices.DeleteFunc(here, elsewhere) {
		least := slices.MinFunc(here, func(a, b *cursor) int { return a.key().Compare(b.key()) }).key()
		size += least.Len() + 2
		if size > wire.MaxKeyBytes {
			break
		}
		keys = append(keys, least)
		for _, c := range here {
			c.skip(least)
		}
	}
	*m = slices.DeleteFunc(*m, func(c *cursor) bool { return len(c.chunks) == 0 })
	return shard, keys
}

func (c *cursor) key() keyspace.Key {
	if p := c.chunks[0]; len(c.keys) == 0 {
		c.keys, _ = keyspace.Unpack(make([]keyspace.Key, 0, p.keys), c.packed[p.start:p.end]) // it was packed here
	}
	return c.keys[0]
}

// skip moves past k, if that is where c stands.
func (c *cursor) skip(k keyspace.Key) {
	if c.key() != k {
		return
	}
	c.keys = c.keys[1:]
	if len(c.keys) == 0 {
		c.chunks = c.chunks[1:]
	}
}
