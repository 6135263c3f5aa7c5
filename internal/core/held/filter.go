package held

import (
	"encoding/binary"
	"math/bits"
)

// A filter says which thin grants may have a hash. It keeps only 15 bits of each, so it errs once in some 20,000 times,
// and always by naming one too many. In return it fits in the cache, and an insertion takes no branch that is hard to predict.
//
// A hash chooses a bucket of eight cells, whose tags are compared as one word. Nothing moves, so a cell is emptied without a search.
// A full bucket refuses.
type filter struct {
	tags  []uint8 // 0 if the cell is empty
	cells []sharers
}

// A sharers is the grants that have one hash in one kind. From the top it has the kind, seven more bits of the hash,
// how many they are, and the exclusive or of their slots. So the slot is known while there is only one.
type sharers uint32

const (
	ways = 8
	// A kind is a mode's Index, or this for the hash of a transaction's id.
	idKind = 7

	// The slots do for a stall at 100,000 transactions a second. Sharers beyond the most take another cell.
	slotBits, sharerBits           = 15, 7
	mostSlots, mostSharers         = 1<<slotBits - 1, 1<<sharerBits - 1
	oneSharer              sharers = 1 << slotBits
	allSharers                     = mostSharers * oneSharer
	checkBits              sharers = 0x7f << (slotBits + sharerBits)
	kindShift                      = 29

	// With 1.5 hashes for each bucket, one in 6,000 finds its bucket full. The most cells do for one key in every slot, or for three in half of them.
	leastCells, mostCells = 16 * ways, 1 << 18
	mostHashes            = mostCells / 4
)

func newFilter(cells int) filter { return filter{make([]uint8, cells), make([]sharers, cells)} }

// larger returns an empty filter. All hashes are entered again in one step, so the last growth comes early, and is eightfold.
func (f *filter) larger() filter {
	if 8*len(f.tags) >= mostCells {
		return newFilter(mostCells)
	}
	return newFilter(max(2*len(f.tags), leastCells))
}

func (f *filter) hasRoomFor(hashes int) bool {
	return 16*hashes <= 3*len(f.tags) || len(f.tags) == mostCells
}

func (c sharers) count() int   { return int(c & allSharers / oneSharer) }
func (c sharers) slot() uint16 { return uint16(c & mostSlots) }
func (c sharers) kind() int    { return int(c >> kindShift) }

func (c sharers) matches(hash uint64) bool { return (c^sharers(hash))&checkBits == 0 }

func tagOf(hash uint64) uint8 { return uint8(max(hash>>56, 1)) }

const everyByte = 0x0101010101010101

// zeroBytes returns the top bit of each byte of w that is zero.
func zeroBytes(w uint64) uint64 {
	const low = 0x7f * everyByte
	return ^(w&low + low | w | low)
}

func firstByte(w uint64) int { return bits.TrailingZeros64(w) / 8 }

// bucket returns the position of the first cell that hash may have, and the tags from there on.
func (f *filter) bucket(hash uint64) (first int, tags uint64) {
	first = int(hash) & (len(f.tags) - ways)
	return first, binary.LittleEndian.Uint64(f.tags[first : first+ways])
}

// cell keeps the first cells of all buckets together, and so on. The later ones are seldom used, and take no room in the cache.
func (f *filter) cell(at int) *sharers {
	return &f.cells[uint(at)%ways*(uint(len(f.cells))/ways)+uint(at)/ways]
}

// find returns how many grants may have hash in some kinds, and if that is one, its slot.
func (f *filter) find(hash uint64, kinds modeSet) (slot uint16, count int) {
	first, tags := f.bucket(hash)
	for same := zeroBytes(tags ^ everyByte*uint64(tagOf(hash))); same != 0; same &= same - 1 {
		if c := *f.cell(first + firstByte(same)); c.matches(hash) && kinds.has(c.kind()) {
			slot, count = c.slot(), count+c.count()
		}
	}
	return slot, count
}

// add enters a slot under all the hashes, and notes their positions. It enters none if a bucket is full, or another may have one in a barred kind.
func (f *filter) add(slot uint16, hashes []uint64, kind int, barred modeSet, positions []uint32) bool {
	alone := sharers(kind)<<kindShift | oneSharer | sharers(slot)
	for i, hash := range hashes {
		first, tags := f.bucket(hash)
		tag := tagOf(hash)
		if same := zeroBytes(tags ^ everyByte*uint64(tag)); same != 0 {
			if _, others := f.find(hash, barred); others > 0 {
				f.remove(slot, positions[:i])
				return false
			}
			if at, joined := f.join(slot, hash, kind, first, same); joined {
				positions[i] = uint32(at)
				continue
			}
		}
		empty := zeroBytes(tags)
		if empty == 0 {
			f.remove(slot, positions[:i])
			return false
		}
		at := first + firstByte(empty)
		f.tags[at], *f.cell(at), positions[i] = tag, alone|sharers(hash)&checkBits, uint32(at)
	}
	return true
}

// join adds a slot to those that share hash in one of the cells that have the same tag.
func (f *filter) join(slot uint16, hash uint64, kind, first int, same uint64) (at int, joined bool) {
	for ; same != 0; same &= same - 1 {
		at = first + firstByte(same)
		if c := f.cell(at); c.matches(hash) && c.kind() == kind && c.count() < mostSharers {
			*c = (*c + oneSharer) ^ sharers(slot)
			return at, true
		}
	}
	return 0, false
}

// empty is remove for a kind that is barred to itself, and so has no sharers.
func (f *filter) empty(positions []uint32) {
	tags := f.tags
	for _, at := range positions {
		tags[at] = 0
	}
}

func (f *filter) remove(slot uint16, positions []uint32) {
	for _, at := range positions {
		if c := f.cell(int(at)); c.count() == 1 {
			f.tags[at] = 0
		} else {
			*c = (*c - oneSharer) ^ sharers(slot)
		}
	}
}
