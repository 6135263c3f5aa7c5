package sim

import (
	"fmt"
	"math/bits"

	"rowlock/internal/core/keyspace"
)

// A keySet is some of a table's keys, which are small numbers. A range is all the keys in it.
// The workload uses neither 0 nor 63, which stand for everything below and above its keys.
type keySet uint64

func span(lo, hi int) keySet { return ^keySet(0) >> (63 - hi) &^ (1<<lo - 1) }

func spanOf(r keyspace.Range) keySet { return span(numberOf(r.Lo), numberOf(r.Hi)) }

func numberOf(k keyspace.Key) int {
	word, _ := k.Word()
	n, _ := keyspace.Word(word).Int()
	return int(min(max(n, 0), 63))
}

func setOf(keys []keyspace.Key) (s keySet) {
	for _, k := range keys {
		s |= 1 << numberOf(k)
	}
	return s
}

func (s keySet) len() int { return bits.OnesCount64(uint64(s)) }

func (s keySet) hull() keySet {
	if s == 0 {
		return 0
	}
	return span(bits.TrailingZeros64(uint64(s)), bits.Len64(uint64(s))-1)
}

func (s keySet) String() string {
	if s == span(0, 63) {
		return "[all]"
	}
	var numbers []int
	for ; s != 0; s &= s - 1 {
		numbers = append(numbers, bits.TrailingZeros64(uint64(s)))
	}
	return fmt.Sprint(numbers)
}

// A claim is keys of one table, held or wanted: all of them, and those that are at least shared, incremented, written and exclusive.
type claim struct{ all, shared, incremented, written, exclusive keySet }

func claimOf(keys keySet, mode keyspace.Mode) claim {
	switch mode {
	case keyspace.Shared:
		return claim{all: keys, shared: keys}
	case keyspace.Increment:
		return claim{all: keys, incremented: keys}
	case keyspace.NoKeyUpdate:
		return claim{keys, keys, keys, keys, 0}
	case keyspace.Exclusive:
		return claim{keys, keys, keys, keys, keys}
	}
	return claim{all: keys}
}

func (c *claim) add(o claim) {
	*c = claim{c.all | o.all, c.shared | o.shared, c.incremented | o.incremented, c.written | o.written, c.exclusive | o.exclusive}
}

func (c claim) without(keys keySet) claim {
	return claim{c.all &^ keys, c.shared &^ keys, c.incremented &^ keys, c.written &^ keys, c.exclusive &^ keys}
}

// conflicts is the contract's table, written out apart from the one that the system reads. A written key is both shared and incremented.
func (c claim) conflicts(o claim) bool {
	return c.all&o.exclusive|c.shared&o.incremented|c.incremented&o.shared|c.exclusive&o.all != 0
}

// beyond returns the keys that c has and o has not, or has only in a mode that does not do for c's.
func (c claim) beyond(o claim) keySet {
	return c.all&^o.all | c.shared&^o.shared | c.incremented&^o.incremented | c.written&^o.written | c.exclusive&^o.exclusive
}

func (c claim) String() string {
	return fmt.Sprintf("key-share %v, shared %v, increment %v, no-key-update %v and exclusive %v",
		c.all&^c.shared&^c.incremented, c.shared&^c.written, c.incremented&^c.written, c.written&^c.exclusive, c.exclusive)
}

// Tables are known by their place in the profile, which is also their number.
const maxTables = 6

func placeOf(t keyspace.Table) int { return int(t & 0xff) }

// Three long keys fill a request, so a call for more comes in parts.
var shortKeys, longKeys = func() (short, long [64]keyspace.Key) {
	for i := range short {
		short[i] = keyspace.Int(int64(i))
		long[i] = keyspace.Bytes(append(short[i].Append(nil), make([]byte, keyspace.MaxKeyLen-8)...))
	}
	return short, long
}()
