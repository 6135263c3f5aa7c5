package locktable

import (
	"math"
	"slices"
	"unsafe"

	"rowlock/internal/core/keyspace"
)

// A key that is named inside a range of its own transaction adds to its weight (rule 14), or a settlement would stop gaining any.
// To ask for it again must not (rule 1), but a range cannot tell a new key from an old one. So a holding keeps a sketch:
// the hashes of the keys that its ranges have taken in. It has them all while they and the exact keys are within the budget.
// Beyond that it keeps the sketchSize smallest, and how small those are says how many distinct keys there have been, to about 3%.
//
// That estimate only caps the count, and with a margin of many times its error. So a job that names each key once is weighed exactly.
type sketch struct {
	hashes  []uint64          // the smallest, ascending
	rest    map[uint64]uint64 // the others, while it is whole, with their marks
	counted int64             // how many of its keys have added to the weight
	overlap int               // at most so many of them are held exact too
	form    sketchForm

	uncounted *grouping // see uncounted.go

	backlog []absorbedClaim // see absorbed.go
	slot    slot            // in Shard.absorbing
}

type sketchForm uint8

const (
	capping sketchForm = iota // the keys have passed the budget
	whole
	// There was no memory for the rest. The estimate is then the count, since asking again cannot change it.
	estimating
)

const (
	sketchSize  = 1024
	sketchBytes = int64(unsafe.Sizeof(sketch{}))
	restBytes   = 40 // for each hash, in a map that has just grown

	// mostNoted is about how many keys one step puts into a sketch, which takes some milliseconds. A raised budget allows millions.
	mostNoted = keyspace.DefaultBudget
)

func (k *sketch) cost() int64 {
	if k == nil {
		return 0
	}
	return sketchBytes + 8*int64(cap(k.hashes)) + restBytes*int64(len(k.rest)) + k.uncounted.cost()
}

func (k *sketch) isWhole() bool { return k != nil && k.form == whole }

// hashOf mixes again, since the keys of a sharded table that lie in one shard have some of their hash in common.
func hashOf(key keyspace.Key) uint64 { return keyspace.Mix(key.Hash()) }

func (k *sketch) isCapping() bool { return k != nil && k.form == capping }

func (k *sketch) belongsInRest(hash uint64) bool {
	return len(k.hashes) == sketchSize && hash > k.hashes[sketchSize-1]
}

func (k *sketch) has(hash uint64) bool {
	if k.belongsInRest(hash) {
		_, inRest := k.rest[hash]
		return inRest
	}
	_, found := slices.BinarySearch(k.hashes, hash)
	return found
}

// distinct returns how many keys have been added, or an estimate of that.
func (k *sketch) distinct() int64 {
	switch {
	case k == nil:
		return 0
	case k.isWhole():
		return int64(len(k.hashes) + len(k.rest))
	}
	const most = 1 << 50 // hashes can be forged
	share := (float64(k.hashes[sketchSize-1]) + 1) / math.MaxUint64
	return int64(min(max(sketchSize/share, sketchSize), most))
}

// count returns how much weight so many keys add, which have been added. They count from now on.
func (k *sketch) count(named int64) int64 {
	if k == nil || named == 0 {
		return 0
	}
	most := k.distinct()
	if k.uncounted != nil {
		most -= k.uncounted.keys
	}
	switch k.form {
	case capping:
		most += most / 4
	case estimating:
		named = most
	}
	named = max(min(named, most-k.counted), 0)
	k.counted += named
	return named
}

// addToSketch reports false if there is no memory for a key's hash. beside is what else h retains.
func (s *Shard) addToSketch(h *holding, hash uint64, beside *tally) (added bool) {
	k := h.sketch
	if k == nil || len(k.hashes) < sketchSize {
		return s.addToSmallSketch(h, hash)
	}
	largest := k.hashes[sketchSize-1]
	if hash >= largest && !k.isWhole() || k.has(hash) {
		return true
	}
	if hash < largest {
		at, _ := slices.BinarySearch(k.hashes, hash)
		k.hashes = slices.Insert(k.hashes[:sketchSize-1], at, hash)
	}
	switch {
	case !k.isWhole():
	case !s.hasRoomForRest(h, beside, 1):
		s.dropRest(k, capping)
	case !s.admit(restBytes, h.txn.entries+int(k.distinct())):
		s.dropRest(k, estimating)
	default:
		hash = max(hash, largest)
		s.addToRest(k, hash, s.takeMark(k, hash))
	}
	return true
}

func (s *Shard) addToSmallSketch(h *holding, hash uint64) (added bool) {
	var hashes []uint64
	if h.sketch != nil {
		hashes = h.sketch.hashes
	}
	at, known := slices.BinarySearch(hashes, hash)
	if known {
		return true
	}
	if len(hashes) == cap(hashes) && !s.growSketch(h, min(max(2*len(hashes), 4), sketchSize)) {
		return false
	}
	h.sketch.hashes = slices.Insert(h.sketch.hashes, at, hash)
	return true
}

// growSketch is admitted as a short transaction's growth is. All the smallest hashes take less than its keys may.
func (s *Shard) growSketch(h *holding, room int) (grown bool) {
	growth := sketchBytes + 8*int64(room)
	if h.sketch != nil {
		growth = 8 * int64(room-cap(h.sketch.hashes))
	}
	if !s.admit(growth, 0) {
		return false
	}
	if h.sketch == nil {
		h.sketch = &sketch{form: whole}
	}
	h.sketch.hashes = append(make([]uint64, 0, room), h.sketch.hashes...)
	s.used += growth
	return true
}

// hasRoomForRest reports whether the keys that h remembers in any way are within the budget, with so many more.
func (s *Shard) hasRoomForRest(h *holding, beside *tally, more int) bool {
	remembered := int(h.sketch.distinct()) + max(beside.keys.all()-h.sketch.overlap, 0)
	return beside.coarse == 0 && remembered+more <= s.config.Limits(h.table.id).Budget
}

func (s *Shard) addToRest(k *sketch, hash, mark uint64) {
	if k.rest == nil {
		k.rest = map[uint64]uint64{}
	}
	before := len(k.rest)
	k.rest[hash] = mark
	s.used += restBytes * int64(len(k.rest)-before)
}

func (s *Shard) dropRest(k *sketch, form sketchForm) {
	s.used -= restBytes*int64(len(k.rest)) + k.uncounted.cost()
	k.rest, k.uncounted, k.form = nil, nil, form
}

// boundSketch must follow when the tally of h has changed.
func (s *Shard) boundSketch(h *holding) {
	if k := h.sketch; k != nil && k.rest != nil && !s.hasRoomForRest(h, &h.tally, 0) {
		s.dropRest(k, capping)
	}
}

// namedKeys are keys inside a range that a call has named, and that have not counted. They go into the sketch only with the grant:
// had the call failed, asking again for others would make up their weight. uncounted.go is about calls that name too many for that.
type namedKeys struct {
	keys  []keyspace.Key
	tails int64
}

func (n *namedKeys) cost() int64 { return keyBytes*int64(cap(n.keys)) + n.tails }

// noteInRange follows when a has named a key that h has only in a range. Beyond the budget or mostNoted, or if memory is short, it goes into the sketch at once.
func (s *Shard) noteInRange(h *holding, a *ask, key keyspace.Key) {
	k, n := h.sketch, &a.named
	mayBeNew := k == nil || k.form != capping && (!k.has(hashOf(key)) || k.isUncounted(hashOf(key)))
	if mayBeNew && len(n.keys) < min(s.config.Limits(h.table.id).Budget, mostNoted) && s.admit(2*keyBytes+tailBytes(key), h.txn.entries+len(n.keys)) {
		n.keys, n.tails = append(n.keys, key), n.tails+tailBytes(key)
	} else if !s.addNamed(h, a, key) {
		a.locked++
	} else if mayBeNew && !h.inBacklog(key) {
		s.putOffCounting(h, hashOf(key), a.id)
	}
}

// addNamed reports false if there is no memory for key even as a short transaction's. It must then be taken to be new.
func (s *Shard) addNamed(h *holding, a *ask, key keyspace.Key) (added bool) {
	if h.inBacklog(key) {
		return true
	}
	if added = s.addToSketch(h, hashOf(key), &h.tally); added {
		a.inRange++
	}
	return added
}

// noteNamed must come before p is carried out. A key that another call has come to hold exact meanwhile has counted as such.
func (s *Shard) noteNamed(h *holding, a *ask, p *plan) {
	keys := slices.Compact(sorted(a.named.keys))
	has, _ := s.alreadyHeld(h, a, keys)
	for i, key := range keys {
		if has != nil && has[i].exact() != 0 {
			continue
		}
		if !s.addNamed(h, a, key) {
			p.locked++
		}
		s.leaveGroup(h.sketch, hashOf(key))
	}
}

// noteUpgradesInRange must come before p is carried out. A key that has been named inside a range is not new when it comes to be held exact.
func (s *Shard) noteUpgradesInRange(h *holding, a *ask, p *plan) {
	if !h.sketch.isWhole() {
		return
	}
	var fresh keyCount
	var known []keyspace.Key
	for keys := range slices.Chunk(p.keys, maxClaim) {
		known = h.appendRemembered(known[:0], keys, true)
		for i := 0; i < len(known) && h.sketch.uncounted != nil; i++ {
			s.leaveGroup(h.sketch, hashOf(known[i]))
		}
		for i, n := range s.notExact(h, known) {
			fresh[i] += n
		}
	}
	p.locked, a.inRange = p.locked-int64(fresh.all()), a.inRange+int64(fresh.all())
	h.sketch.overlap += fresh.all()
}

func (k *sketch) save(saved *savedHolding) {
	if k != nil {
		saved.Sketch, saved.Sketched, saved.SketchForm, saved.SketchOverlap = k.hashes, k.counted, k.form, k.overlap
		saved.SketchGroups, saved.SketchRest = k.saveRest()
		for _, b := range k.backlog {
			saved.SketchBacklog = b.appendHashes(saved.SketchBacklog, b.left)
			if b.twice {
				saved.SketchOverlap += b.left
			}
		}
	}
}

// restoreSketch leaves h without one if there is no memory for it. Its keys may then count once more.
func (s *Shard) restoreSketch(h *holding, saved savedHolding) error {
	hashes, rest := saved.Sketch, slices.Compact(saved.SketchRest)
	if len(hashes) < sketchSize {
		saved.SketchForm = whole
	}
	misplaced := len(rest) > 0 && (len(hashes) < sketchSize || saved.SketchForm != whole)
	if len(hashes) > sketchSize || !slices.IsSorted(hashes) || !slices.IsSorted(rest) || misplaced || saved.SketchForm > estimating {
		return errSnapshot
	}
	if len(hashes) == 0 || !s.growSketch(h, len(hashes)) {
		return nil
	}
	k := h.sketch
	k.hashes, k.counted, k.form, k.overlap = append(k.hashes, hashes...), saved.Sketched, saved.SketchForm, saved.SketchOverlap
	inRest := len(rest)
	for _, g := range saved.SketchGroups {
		inRest += len(g.Hashes)
	}
	if len(hashes) == sketchSize && inRest > 0 && !s.admit(restBytes*int64(inRest), 0) {
		k.form, rest = estimating, nil
	}
	for _, hash := range rest {
		s.addToRest(k, hash, 0)
	}
	for i := 0; i < len(saved.SketchGroups) && k.isWhole(); i++ {
		s.restoreGroup(h, saved.SketchGroups[i])
	}
	s.addCounted(h, saved.SketchBacklog, &h.tally, false)
	return nil
}
