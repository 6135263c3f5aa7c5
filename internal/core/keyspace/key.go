// Package keyspace names what can be locked, and how: keys, ranges, tables and modes. Clients and owners must agree on all of it.
//
//  1. Keys are ordered as byte strings, and [Int] keeps the order of integers. A [Range] includes both its ends.
//  2. A key's shard follows from the key, its table and the number of shards, with no lookup. So [Key.Hash] may never change.
//  3. [Mode] alone says which modes conflict.
//
// With 64 shards, all of table 70 lives in shard 6, and its ranges can be locked there. The keys of Sharded(70) are spread over all 64.
package keyspace

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"strconv"
	"strings"
	"unsafe"
)

// MaxKeyLen is the length of the longest key, in bytes, as the contract has it. MySQL's indexes allow 3,072, and an encoding adds some.
const MaxKeyLen = 4096

// A Key is an ordered byte string. Keys can be compared with ==.
//
// Nearly all keys are 8 bytes long, and those cost no allocation and compare as one word.
type Key struct {
	head uint64 // the first 8 bytes, padded with zeros
	rest string // empty for 8 bytes; else one byte of min(length, 9), then the bytes past the head
}

const signBit = 1 << 63

// Int returns the 8-byte key that sorts as n does.
func Int(n int64) Key { return Key{head: uint64(n) ^ signBit} }

// Word returns the 8-byte key whose bytes are w, most significant first.
func Word(w uint64) Key { return Key{head: w} }

// Bytes returns the key made of a copy of b.
func Bytes(b []byte) Key {
	if len(b) > 8 {
		rest := make([]byte, len(b)-7) // to join two strings takes twice as long
		copy(rest, b[7:])
		rest[0] = 9
		return Key{binary.BigEndian.Uint64(b), unsafe.String(&rest[0], len(rest))}
	}
	var head [8]byte
	n := copy(head[:], b)
	const lengths = "\x00\x01\x02\x03\x04\x05\x06\x07"
	return Key{binary.BigEndian.Uint64(head[:]), lengths[n:min(n+1, 8)]}
}

// Clone returns a copy of k that shares no memory with it.
func (k Key) Clone() Key { return Key{k.head, strings.Clone(k.rest)} }

// Word returns the first 8 bytes of k, and whether they are the whole key.
func (k Key) Word() (w uint64, whole bool) { return k.head, k.rest == "" }

// Head returns the first 8 bytes of k. Keys are in the order of their heads, where those differ.
func (k Key) Head() uint64 { return k.head }

// Int is the inverse of the function Int. It reports false unless k is 8 bytes long.
func (k Key) Int() (int64, bool) { return int64(k.head ^ signBit), k.rest == "" }

// Len returns the length of k in bytes.
func (k Key) Len() int {
	switch len(k.rest) { // to read a long key's first byte would miss the cache
	case 0:
		return 8
	case 1:
		return int(k.rest[0])
	}
	return 7 + len(k.rest)
}

// Append appends the bytes of k to b.
func (k Key) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, k.head)
	if n := k.Len(); n <= 8 {
		return b[:len(b)-8+n]
	}
	return append(b, k.rest[1:]...)
}

// Compare orders keys as bytes.Compare orders their bytes.
func (k Key) Compare(o Key) int {
	if k.head != o.head {
		return cmp.Compare(k.head, o.head)
	}
	return k.compareRest(o)
}

// Less reports whether k sorts before o.
func (k Key) Less(o Key) bool {
	if k.head != o.head {
		return k.head < o.head
	}
	return k.compareRest(o) < 0
}

func (k Key) compareRest(o Key) int {
	if len(k.rest)+len(o.rest) == 0 {
		return 0
	}
	return strings.Compare(k.tail(), o.tail())
}

// tail orders the keys that have the same head.
func (k Key) tail() string {
	if k.rest == "" {
		return "\x08"
	}
	return k.rest
}

// Hash is the same in every process and version: it places the keys of sharded tables.
func (k Key) Hash() uint64 {
	h := k.head
	for i := range len(k.rest) {
		h = (h ^ uint64(k.rest[i])) * 0x100000001b3
	}
	return Mix(h)
}

// Fold returns a word that stands for k, and for an 8-byte key is the key itself. It is quicker than Hash, and may change.
func (k Key) Fold(seed uint64) uint64 {
	w := k.head
	if k.rest == "" {
		return w
	}
	add := func(next uint64) {
		hi, lo := bits.Mul64(w^seed, 0x9e3779b97f4a7c15)
		w = hi ^ lo ^ next
	}
	rest, last := k.rest, uint64(len(k.rest))
	for ; len(rest) >= 8; rest = rest[8:] {
		add(binary.LittleEndian.Uint64([]byte(rest[:8])))
	}
	for i := range len(rest) {
		last = last<<8 | uint64(rest[i])
	}
	add(last)
	return w
}

// Mix scatters the bits of x. It is the finalizer of SplitMix64.
func Mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// String shows a key to a person: as a number if it looks like one made by Int, else quoted and cut short.
func (k Key) String() string {
	b := k.Append(nil)
	if n, ok := k.Int(); ok && strings.ContainsFunc(string(b), func(r rune) bool { return r < ' ' || r > '~' }) {
		return strconv.FormatInt(n, 10)
	}
	const shown = 48
	if len(b) > shown {
		return strconv.Quote(string(b[:shown])) + "..."
	}
	return strconv.Quote(string(b))
}

// A Range is the keys from Lo to Hi, both included.
type Range struct{ Lo, Hi Key }

// Prefix returns the range of the keys that begin with prefix.
func Prefix(prefix []byte) Range { return Range{Bytes(prefix), lastWith(prefix)} }

func lastWith(prefix []byte) Key {
	last := append(make([]byte, 0, MaxKeyLen), prefix...)
	return Bytes(append(last, greatestKey[min(len(prefix), MaxKeyLen):]...))
}

var greatestKey = strings.Repeat("\xff", MaxKeyLen)

// AllKeys is the range from the least key to the greatest.
var AllKeys = Prefix(nil)

// Contains reports whether k lies in r.
func (r Range) Contains(k Key) bool { return !k.Less(r.Lo) && !r.Hi.Less(k) }

// Covers reports whether all of o lies in r.
func (r Range) Covers(o Range) bool { return !o.Lo.Less(r.Lo) && !r.Hi.Less(o.Hi) }

// Overlaps reports whether some key lies in both r and o.
func (r Range) Overlaps(o Range) bool { return !r.Hi.Less(o.Lo) && !o.Hi.Less(r.Lo) }

// String shows a range to a person, and a range of one key as that key.
func (r Range) String() string {
	switch {
	case r.Lo == r.Hi:
		return r.Lo.String()
	case r == AllKeys:
		return "every key"
	case r.Hi.Len() == MaxKeyLen && r == Prefix(r.Lo.Append(nil)):
		return "prefix " + r.Lo.String()
	}
	return "[" + r.Lo.String() + ", " + r.Hi.String() + "]"
}
