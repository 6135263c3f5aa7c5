package packed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"rowlock/internal/core/keyspace"
)

// An entry is a key and its call, unpacked.
type entry struct {
	key  []byte
	call uint64
}

func byKey(a, b entry) int {
	if x, y := wordOf(a.key), wordOf(b.key); x != y {
		return cmp.Compare(x, y)
	}
	return bytes.Compare(a.key, b.key)
}

// A leaf is ascending entries of one width, so a search decodes nothing. Its data is a margin of 8 bytes, the prefix of all keys, and for each:
//
//	word     the next 8 bytes of the key, as a number, less base
//	tail     the rest of the key, padded with zeros
//	length   of the key, unless all have the same
//	call     less minCall
//
// Each number has as few bytes as the largest needs. So one integer in ten takes two bytes, and its call up to three.
type leaf struct {
	data    []byte
	deleted [LeafKeys / 64]uint64 // a bit for each entry, since data is never written again
	base    uint64
	minCall uint64 // no entry has a lower one
	maxCall uint64 // nor a higher one

	prefix, tail, longest          uint16
	n                              uint8
	wordSize, lengthSize, callSize uint8
}

// The margin lets any number be read as the 8 bytes that end with it. The bound on bytes limits what one long key wastes.
const margin, leafBytes = 8, 8192

// A prefix costs a search one more cache miss. The base does as well for a short one.
const shortestPrefix = 5

func sizeOf(n uint64) uint8 { return uint8(bits.Len64(n)+7) / 8 }

func wordOf(b []byte) uint64 {
	if len(b) >= 8 {
		return binary.BigEndian.Uint64(b)
	}
	var word [8]byte
	copy(word[:], b)
	return binary.BigEndian.Uint64(word[:])
}

// pack returns a leaf of some of the first entries, at most of most.
// Unless it takes all, it takes as many as fill one of the heap's sizes, which are up to an eighth apart.
func pack(entries []entry, most int) leaf {
	n := min(len(entries), most)
	l := layOut(entries[:n])
	for n > 2 && l.offset(n) > leafBytes {
		n /= 2
		l = layOut(entries[:n])
	}
	var data []byte
	if n < len(entries) && n > 16 {
		data = spareBytes.Get(l.offset(n * 7 / 8))
		n = min(n, (cap(data)-l.offset(0))/max(l.stride(), 1))
		l = layOut(entries[:n])
	}
	l.data = slices.Grow(data, l.offset(n))[:l.offset(n)]
	l.write(entries[:n])
	return l
}

func layOut(entries []entry) leaf {
	first, last := entries[0].key, entries[len(entries)-1].key
	l := leaf{n: uint8(len(entries)), minCall: entries[0].call}
	for _, e := range entries {
		l.minCall, l.maxCall, l.longest = min(l.minCall, e.call), max(l.maxCall, e.call), max(l.longest, uint16(len(e.key)))
		if len(e.key) != len(first) {
			l.lengthSize = 2
		}
	}
	// The prefix leaves a whole word, or the word would end in zeros that take space.
	if most := min(len(first), len(last), int(l.longest)-8); most >= shortestPrefix && bytes.Equal(first[:shortestPrefix], last[:shortestPrefix]) {
		l.prefix = uint16(sort.Search(most, func(i int) bool { return !bytes.Equal(first[:i+1], last[:i+1]) }))
	}
	l.base, l.tail = wordOf(first[l.prefix:]), max(l.longest-l.prefix, 8)-8
	l.wordSize, l.callSize = sizeOf(wordOf(last[l.prefix:])-l.base), sizeOf(l.maxCall-l.minCall)
	return l
}

func (l *leaf) stride() int      { return int(l.wordSize+l.lengthSize+l.callSize) + int(l.tail) }
func (l *leaf) offset(i int) int { return margin + int(l.prefix) + i*l.stride() }

// number reads one that ends at a position.
func (l *leaf) number(end int, size uint8) uint64 {
	return binary.BigEndian.Uint64(l.data[end-8:end]) & (1<<(8*size) - 1)
}

func (l *leaf) call(i int) uint64 { return l.minCall + l.number(l.offset(i+1), l.callSize) }

func (l *leaf) length(i int) int {
	if l.lengthSize == 0 {
		return int(l.longest)
	}
	return int(l.number(l.offset(i+1)-int(l.callSize), l.lengthSize))
}

func (l *leaf) appendKey(b []byte, i int) []byte {
	end, tail := len(b)+l.length(i), l.offset(i)+int(l.wordSize)
	if l.prefix > 0 {
		b = append(b, l.data[margin:margin+l.prefix]...)
	}
	if b = binary.BigEndian.AppendUint64(b, l.base+l.number(tail, l.wordSize)); l.tail > 0 {
		b = append(b, l.data[tail:tail+int(l.tail)]...)
	}
	return b[:end]
}

func (l *leaf) key(i int) keyspace.Key {
	var space [64]byte
	return keyspace.Bytes(l.appendKey(space[:0], i))
}

// write goes backwards, since each number also overwrites the bytes before it.
func (l *leaf) write(entries []entry) {
	end, stride := len(l.data), l.stride()
	for _, e := range slices.Backward(entries) {
		b, rest := l.data[end-stride-8:end], e.key[l.prefix:]
		binary.BigEndian.PutUint64(b[stride:], e.call-l.minCall)
		if l.lengthSize > 0 {
			binary.BigEndian.PutUint64(b[stride-int(l.callSize):], uint64(len(e.key)))
			clear(b[8+l.wordSize:][:l.tail])
		}
		if len(rest) > 8 {
			copy(b[8+l.wordSize:], rest[8:])
		}
		binary.BigEndian.PutUint64(b[l.wordSize:], wordOf(rest)-l.base)
		end -= stride
	}
	copy(l.data[margin:], entries[0].key[:l.prefix])
}

// seek returns the first position whose key is not below k.
func (l *leaf) seek(k []byte) (at int, found bool) {
	switch order := bytes.Compare(k[:min(len(k), int(l.prefix))], l.data[margin:margin+l.prefix]); {
	case order > 0:
		return int(l.n), false
	case order < 0 || wordOf(k[l.prefix:]) < l.base:
		return 0, false
	}
	word, first, stride := wordOf(k[l.prefix:])-l.base, l.offset(0)+int(l.wordSize), l.stride()
	var space [64]byte
	return sort.Find(int(l.n), func(i int) int {
		if own := l.number(first+i*stride, l.wordSize); own != word {
			return cmp.Compare(word, own)
		}
		return bytes.Compare(k, l.appendKey(space[:0], i))
	})
}

func (l *leaf) isDeleted(i int) bool { return l.deleted[i/64]>>(i%64)&1 != 0 }

// delete keeps maxCall tight. A range that absorbs keys in slices would otherwise scan all earlier leaves again for each.
func (l *leaf) delete(at int) {
	if l.deleted[at/64] |= 1 << (at % 64); l.call(at) < l.maxCall {
		return
	}
	had := l.maxCall
	l.maxCall = l.minCall
	for i := int(l.n) - 1; i >= 0 && l.maxCall < had; i-- {
		if !l.isDeleted(i) {
			l.maxCall = max(l.maxCall, l.call(i))
		}
	}
}

// isLive reports whether entry i is neither deleted, nor of a call after last.
func (l *leaf) isLive(i int, last uint64) bool { return !l.isDeleted(i) && l.call(i) <= last }
