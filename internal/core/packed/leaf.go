package packed

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/prefetch"
)

// An entry is a key and its call, unpacked.
type entry struct {
	key  []byte
	call uint64
}

// A leaf is ascending entries of one width, so a search decodes nothing. Its data is 8 spare bytes, the prefix of all keys, and for each:
//
//	word     the next 8 bytes of the key, as a number, less base
//	tail     the rest of the key, padded with zeros
//	length   of the key, unless all have the same
//	call     less minCall
//
// Each number has as few bytes as the largest needs. So one integer in ten takes two bytes, and its call up to three.
type leaf struct {
	data    []byte
	base    uint64
	minCall uint64 // no entry has a lower one
	maxCall uint64 // an entry with a higher one is dead

	scale float32 // from a word to about its place among the entries, from 0 to 1

	prefix, tail, longest          uint16
	n                              uint8
	wordSize, lengthSize, callSize uint8
	dirty                          bool // it may have dead entries
	shared                         bool // a clone may be reading data
}

// The spare bytes let any number be read as the 8 bytes that end with it. The bound on bytes is that of an insertion's copying.
const spare, leafBytes = 8, 4096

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

// pack returns a leaf of as many of the first entries as fit, and at most of most.
func pack(entries []entry, most int) leaf {
	for entries = entries[:min(len(entries), most)]; ; entries = entries[:(len(entries)+1)/2] {
		l := layOut(entries)
		if size := l.offset(len(entries)); size <= leafBytes || len(entries) <= 2 {
			l.data = slices.Grow(l.data, size)[:size]
			copy(l.data[spare:], entries[0].key[:l.prefix])
			for i, e := range entries {
				l.write(i, e)
			}
			return l
		}
	}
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
	for most := min(len(first), len(last), int(l.longest)-8); int(l.prefix) < most && first[l.prefix] == last[l.prefix]; {
		l.prefix++
	}
	if l.prefix < shortestPrefix {
		l.prefix = 0
	}
	l.base, l.tail = wordOf(first[l.prefix:]), max(l.longest-l.prefix, 8)-8
	span := wordOf(last[l.prefix:]) - l.base
	l.wordSize, l.callSize, l.scale = sizeOf(span), sizeOf(l.maxCall-l.minCall), 1/(1+float32(span))
	return l
}

func (l *leaf) stride() int      { return int(l.wordSize+l.lengthSize+l.callSize) + int(l.tail) }
func (l *leaf) offset(i int) int { return spare + int(l.prefix) + i*l.stride() }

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
		b = append(b, l.data[spare:spare+l.prefix]...)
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
func (l *leaf) write(i int, e entry) {
	b, rest := l.data[l.offset(i)-8:l.offset(i+1)], e.key[l.prefix:]
	before := binary.BigEndian.Uint64(b)
	binary.BigEndian.PutUint64(b[len(b)-8:], e.call-l.minCall)
	binary.BigEndian.PutUint64(b[len(b)-8-int(l.callSize):], uint64(len(e.key)))
	if tail := b[8+l.wordSize:][:l.tail]; len(tail) > 0 {
		clear(tail[copy(tail, rest[min(8, len(rest)):]):])
	}
	binary.BigEndian.PutUint64(b[l.wordSize:], wordOf(rest)-l.base)
	binary.BigEndian.PutUint64(b, before)
}

// near returns the positions between which a word lies, if the words are spread evenly.
func (l *leaf) near(word uint64) (from, to int) {
	const slack = 8
	guess := int(min(float32(word)*l.scale, 1) * float32(l.n))
	return max(guess-slack, 0), min(guess+slack, int(l.n))
}

// fetch begins to load the entries where k likely is, and for an insertion those that it moves.
func (l *leaf) fetch(k []byte, toInsert bool) {
	from, to := l.near(wordOf(k[min(len(k), int(l.prefix)):]) - l.base)
	if toInsert {
		to = int(l.n)
	}
	for part := range slices.Chunk(l.data[l.offset(from):l.offset(to)], 256) {
		prefetch.Slice(part)
	}
}

// seek returns the first position whose key is not below k. The entry there may be dead.
func (l *leaf) seek(k []byte) (at int, found bool) {
	switch order := bytes.Compare(k[:min(len(k), int(l.prefix))], l.data[spare:spare+l.prefix]); {
	case order > 0:
		return int(l.n), false
	case order < 0 || wordOf(k[l.prefix:]) < l.base:
		return 0, false
	}
	word, first, stride := wordOf(k[l.prefix:])-l.base, l.offset(0)+int(l.wordSize), l.stride()
	var space [64]byte
	from, to := l.near(word)
	for end := int(l.n); at < end; {
		mid := (at + end) / 2
		if lo, hi := max(at, from), min(end, to); lo < hi {
			mid = (lo + hi) / 2
		}
		own := l.number(first+mid*stride, l.wordSize)
		below := own < word
		if own == word {
			order := bytes.Compare(l.appendKey(space[:0], mid), k)
			if below = order < 0; order == 0 {
				return mid, true
			}
		}
		if below {
			at = mid + 1
		} else {
			end = mid
		}
	}
	return at, false
}

// insert reports false, and changes nothing, if the leaf would have to be packed anew.
func (l *leaf) insert(e entry, most int) bool {
	stride, had := l.stride(), len(l.data)
	hasRoom := int(l.n) < most && had+stride <= leafBytes && !l.dirty
	lengthFits := len(e.key) == int(l.longest) || l.lengthSize > 0 && len(e.key) < int(l.longest)
	if !hasRoom || !lengthFits || !bytes.HasPrefix(e.key, l.data[spare:spare+l.prefix]) {
		return false
	}
	if word := wordOf(e.key[l.prefix:]); word < l.base || sizeOf(word-l.base) > l.wordSize || e.call < l.minCall || sizeOf(e.call-l.minCall) > l.callSize {
		return false
	}
	at, _ := l.seek(e.key)
	if had+stride > cap(l.data) || l.shared { // to the heap's next size, where append would double it
		l.data, l.shared = append(slices.Grow([]byte(nil), had+stride), l.data...), false
	}
	l.data = l.data[:had+stride]
	copy(l.data[l.offset(at+1):], l.data[l.offset(at):had])
	l.write(at, e)
	l.n, l.maxCall = l.n+1, max(l.maxCall, e.call)
	return true
}

// sweep takes out the dead entries, and those at some ascending positions.
func (l *leaf) sweep(gone ...int) {
	if l.shared {
		l.data, l.shared = slices.Clone(l.data), false
	}
	n, stride, maxCall := int(l.n), l.stride(), l.minCall
	end, stays := l.offset(0), l.offset(0) // the entries before end are in place, and those from stays on have yet to move there
	for i, at := 0, end; i < n; i, at = i+1, at+stride {
		if call := l.minCall + l.number(at+stride, l.callSize); len(gone) > 0 && gone[0] == i {
			gone = gone[1:]
		} else if call <= l.maxCall {
			maxCall = max(maxCall, call)
			continue
		}
		end += copy(l.data[end:], l.data[stays:at])
		l.n, stays = l.n-1, at+stride
	}
	l.data, l.maxCall, l.dirty = append(l.data[:end], l.data[stays:]...), maxCall, false
}

// A scratch is unpacked entries, and the space of their keys.
type scratch struct {
	entries []entry
	space   []byte
}

func (s *scratch) add(k keyspace.Key, call uint64) {
	start := len(s.space)
	s.space = k.Append(s.space)
	s.entries = append(s.entries, entry{s.space[start:], call})
}

// unpack adds the live entries of l between two positions.
func (s *scratch) unpack(l *leaf, from, to int) {
	for i := from; i < to; i++ {
		if call, start := l.call(i), len(s.space); call <= l.maxCall {
			s.space = l.appendKey(s.space, i)
			s.entries = append(s.entries, entry{s.space[start:], call})
		}
	}
}
