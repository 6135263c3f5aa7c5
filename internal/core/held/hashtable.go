package held

import (
	"math/bits"
	"sync"
)

// A hashTable maps hashes to numbers, and has no pointers but to its segments. It is an extendible hash table:
// the top bits choose a segment, which splits when it is full. So no step moves more than maxCells.
type hashTable struct {
	segments []*segment
	depth    uint8 // there are 1<<depth
	moved    int   // cells, so far, by resizing
}

// A segment probes linearly from the low bits, and has no tombstones.
type segment struct {
	cells       []cell
	used        int
	least, most int   // beyond these it is resized
	depth       uint8 // the top bits that its hashes share
}

type cell struct {
	hash uint64
	who  uint32 // 0 if the cell is empty
	// marks has the mark of each hash whose search begins here, and perhaps of some that have gone. It stays when the rest moves.
	// Nearly every search for a missing hash ends at that, by a branch that the processor predicts.
	marks uint32
}

// markShift is to the bits that choose neither a segment nor a cell.
const markShift = 32

// marked is 1 if g may have hash, and otherwise 0.
func (g *segment) marked(hash uint64) uint32 {
	return g.cells[int(hash)&(len(g.cells)-1)].marks >> (hash >> markShift % 32) & 1
}

const minCells, maxCells = 64, 4096

func newHashTable() hashTable { return hashTable{segments: []*segment{newSegment(minCells, 0)}} }

// spareSegments has empty ones of each size, for all shards. A settlement of small calls makes a table grow and shrink again and again.
var spareSegments [16]sync.Pool

func newSegment(cells int, depth uint8) *segment {
	g, ok := spareSegments[bits.Len(uint(cells))].Get().(*segment)
	if !ok {
		g = &segment{cells: make([]cell, cells)}
	}
	g.used, g.least, g.most, g.depth = 0, cells/8, cells/2, depth
	if depth == 0 { // a sparse table mispredicts fewer branches, and short transactions must not make it swing
		g.least, g.most = cells/64, cells/4
	}
	if cells == minCells || depth == 0 && cells <= 512 {
		g.least = 0
	}
	return g
}

func (t *hashTable) position(hash uint64) int { return int(hash >> (64 - t.depth)) }

// probe returns the position of hash, or else of the empty cell where it belongs.
func (g *segment) probe(hash uint64) int {
	mask := len(g.cells) - 1
	i := int(hash) & mask
	for g.cells[i].who != 0 && g.cells[i].hash != hash {
		i = (i + 1) & mask
	}
	return i
}

// mayHave is false only if t has none of the hashes. It takes no branch, so its cache misses overlap.
func (t *hashTable) mayHave(hashes []uint64) bool {
	var marked uint32
	for _, hash := range hashes {
		marked |= t.segments[t.position(hash)].marked(hash)
	}
	return marked != 0
}

// find returns the number under hash, or 0.
func (t *hashTable) find(hash uint64) uint32 {
	g := t.segments[t.position(hash)]
	if g.marked(hash) == 0 {
		return 0
	}
	return g.cells[g.probe(hash)].who
}

// claim returns the cell of hash. If that is new its who is 0, and the caller must set it.
func (t *hashTable) claim(hash uint64) *cell {
	g := t.segments[t.position(hash)]
	if g.used >= g.most {
		t.grow(g, hash)
		g = t.segments[t.position(hash)]
	}
	return g.claim(hash)
}

func (g *segment) claim(hash uint64) *cell {
	c := &g.cells[int(hash)&(len(g.cells)-1)]
	if c.marks |= 1 << (hash >> markShift % 32); c.who != 0 {
		c = &g.cells[g.probe(hash)]
	}
	if c.who == 0 {
		c.hash = hash
		g.used++
	}
	return c
}

// remove empties the cell of hash if it has who. Otherwise it returns that cell.
func (t *hashTable) remove(hash uint64, who uint32) *cell {
	g := t.segments[t.position(hash)]
	cells, hole := g.cells, g.probe(hash)
	if cells[hole].who != who {
		return &cells[hole]
	}
	mask := len(cells) - 1
	for i := (hole + 1) & mask; cells[i].who != 0; i = (i + 1) & mask {
		if (i-int(cells[i].hash))&mask >= (i-hole)&mask {
			cells[hole].hash, cells[hole].who, hole = cells[i].hash, cells[i].who, i
		}
	}
	cells[hole] = cell{}
	if g.used--; g.used < g.least {
		t.shrink(g, hash)
	}
	return nil
}

func (t *hashTable) grow(g *segment, hash uint64) {
	if len(g.cells) < maxCells {
		t.install(newSegment(2*len(g.cells), g.depth), hash)
		t.refill(g)
		return
	}
	if g.depth == t.depth {
		doubled := make([]*segment, 2*len(t.segments))
		for i := range doubled {
			doubled[i] = t.segments[i/2]
		}
		t.segments, t.depth = doubled, t.depth+1
	}
	t.install(newSegment(maxCells, g.depth+1), hash)
	t.install(newSegment(maxCells, g.depth+1), hash^1<<(63-g.depth))
	t.refill(g)
}

// shrink joins g with its other half if both are sparse, and otherwise halves it.
func (t *hashTable) shrink(g *segment, hash uint64) {
	other := t.segments[t.position(hash^1<<(64-g.depth))]
	if other == g || other.depth != g.depth || g.used+other.used > len(g.cells)/4 {
		t.install(newSegment(len(g.cells)/2, g.depth), hash)
		t.refill(g)
		return
	}
	if g.depth == 1 {
		t.segments, t.depth = make([]*segment, 1), 0
	}
	t.install(newSegment(len(g.cells), g.depth-1), hash)
	t.refill(g)
	t.refill(other)
}

// install makes g the segment of all that share its top bits with hash.
func (t *hashTable) install(g *segment, hash uint64) {
	// Segments empty at the same rate, and must not all shrink in the same few steps. Some do it later: sooner, they would be too full to join.
	if g.depth > 0 && g.least > 0 {
		g.least -= int(hash>>16) & (len(g.cells)/16 - 1)
	}
	n := 1 << (t.depth - g.depth)
	for i := range n {
		t.segments[t.position(hash)&^(n-1)+i] = g
	}
}

// refill moves the cells of a segment that has been replaced.
func (t *hashTable) refill(from *segment) {
	for _, c := range from.cells {
		if c.who != 0 {
			t.segments[t.position(c.hash)].claim(c.hash).who = c.who
		}
	}
	t.moved += from.used
	clear(from.cells)
	spareSegments[bits.Len(uint(len(from.cells)))].Put(from)
}
