package packed

import (
	"encoding/binary"
	"math"
	"slices"

	"rowlock/internal/core/keyspace"
)

// An Image is a tree as it was when the image was taken. It shares the tree's memory, and lets go of each group once that has been read.
type Image struct {
	config
	groups []group
	pieces [][]byte // of the latest group
}

// pieceBytes is about the most bytes of keys in a piece.
const pieceBytes = 64 << 10

// Image copies no leaf.
func (t *Tree) Image() *Image {
	m := &Image{config: t.config, groups: make([]group, len(t.groups))}
	for i, g := range t.groups {
		m.groups[len(t.groups)-1-i] = g.share()
	}
	return m
}

// Next returns the next piece for Set.Load, and at the end nil. A piece is ascending entries, in the form of an inbox.
func (m *Image) Next() (piece []byte) {
	if m.ReadAhead(noPause); len(m.pieces) > 0 {
		piece, m.pieces = m.pieces[0], m.pieces[1:]
	}
	return piece
}

// ReadAhead does the work of the next call of Next. Like Rebuild.Run it may run in another goroutine than the set's, and calls pause.
func (m *Image) ReadAhead(pause func()) {
	for n := len(m.groups); len(m.pieces) == 0 && n > 0; n-- {
		s := getScratch()
		for entries := range m.parts(s.unpack(m.groups[n-1:], pause), pieceBytes) {
			pause()
			piece := make([]byte, 0, len(entries)*(len(entries[0].key)+5))
			for _, e := range entries {
				if piece = appendEntry(piece, e); len(piece) > 3*pieceBytes/2 { // its keys are longer than the others
					m.pieces, piece = append(m.pieces, piece), nil
				}
			}
			if len(piece) > 0 {
				m.pieces = append(m.pieces, piece)
			}
		}
		scratches.Put(s)
		m.groups = slices.Delete(m.groups, n-1, n)
	}
}

// Loaded says what a piece has added to a set.
type Loaded struct {
	Span     keyspace.Range
	LastCall uint64
	Doubled  bool // the set has one of its keys in another mode

	NonIntegers bool // one of its keys is not 8 bytes long
}

// Load adds a piece of an image. It refuses one that is malformed, or does not follow all that s has had in the mode.
func (s *Set) Load(mode keyspace.Mode, piece []byte) (l Loaded, ok bool) {
	t, m, read := s.In(mode), mode.Index(), getScratch()
	defer scratches.Put(read)
	for read.entries = read.entries[:0]; len(piece) > 0; {
		length, start := binary.Uvarint(piece)
		if start <= 0 || length > keyspace.MaxKeyLen || start+int(length) > len(piece) {
			return l, false
		}
		call, size := binary.Uvarint(piece[start+int(length):])
		e, n := entry{piece[start : start+int(length)], call}, len(read.entries)
		if size <= 0 || call == math.MaxUint64 || n > 0 && byKey(read.entries[n-1], e) >= 0 {
			return l, false
		}
		read.entries, l.LastCall, piece = append(read.entries, e), max(l.LastCall, call), piece[start+int(length)+size:]
	}
	entries := read.entries
	if len(entries) == 0 || !t.Precedes(keyspace.Bytes(entries[0].key)) {
		return l, false
	}
	l.Span = keyspace.Range{Lo: keyspace.Bytes(entries[0].key), Hi: keyspace.Bytes(entries[len(entries)-1].key)}
	t.append(entries)
	var keys []keyspace.Key
	hasOtherModes := slices.ContainsFunc(keyspace.Modes[:], func(o keyspace.Mode) bool { return o != mode && len(s.In(o).groups) > 0 })
	for _, e := range entries {
		l.NonIntegers = l.NonIntegers || len(e.key) != 8
		if s.entries[m].add(e.call, 1); hasOtherModes {
			keys = append(keys, keyspace.Bytes(e.key))
		}
	}
	l.Doubled = s.rank(m, keys, func(i int) uint64 { return entries[i].call }, 1)
	return l, true
}
