package locktable

import (
	"cmp"
	"math"
	"slices"

	"rowlock/internal/core/keyspace"
)

// Rollback takes one slice of the locks and upgrades that t asked for at levels above the given one, and reports whether it must be
// called again. A coarsened range stays. Calls at those levels must have been withdrawn, and none may be made until it has finished.
func (s *Shard) Rollback(t *Txn, level uint32) (more bool) {
	defer s.reconcile()
	effort := s.slice()
	for _, h := range t.holdings {
		if h.topLevel > level {
			h.topLevel, h.unexamined = level, len(h.claims)
		}
		if h.unexamined == 0 {
			continue
		}
		if effort <= 0 {
			return true
		}
		effort = s.rollBack(h, level, effort)
		if h.unexamined > 0 {
			return true
		}
	}
	return false
}

// rollBack returns the effort that is left. It goes backwards, because a removal moves the last claim into its place.
func (s *Shard) rollBack(h *holding, level uint32, effort int) int {
	before := h.records
	for h.unexamined = min(h.unexamined, len(h.claims)); h.unexamined > 0 && effort > 0; effort-- {
		h.unexamined--
		if c := h.claims[h.unexamined].value; c.level > level {
			if h.table.waiters > 0 {
				h.noteLapse(&piece{keys: sorted(c.appendKeys(nil)), span: c.span, mode: c.mode, kind: c.kind})
				effort -= c.len()
			}
			keys := c.keysInRanges()
			effort -= s.uncountAndLetGo(h, c) + len(keys)
			s.noteLeftInRange(h, keys, level)
		} else {
			h.topLevel = max(h.topLevel, c.level) // a rollback to an earlier level may have been left unfinished
		}
	}
	s.settleDoubts(h)
	if h.records < before {
		s.noteLoss(h)
	}
	return effort
}

// uncountAndLetGo takes a claim from h and from its tally, and returns how many keys it had to look up for that.
func (s *Shard) uncountAndLetGo(h *holding, c *claim) (lookedUp int) {
	switch {
	case c.kind != exactKeys:
		h.tally.addRanges(c.mode, c.kind, -1)
	case !h.tally.twice:
		h.tally.keys.add(c.mode, -c.len())
	default:
		keys := slices.Compact(sorted(c.appendKeys(nil)))
		defer s.recountKeys(h, keys, s.notExact(h, keys))
		lookedUp = len(keys)
	}
	s.letGo(h, c)
	return lookedUp
}

// recountKeys brings the tally of h up to date for some keys of which it has lost records. before is what notExact said of them.
func (s *Shard) recountKeys(h *holding, keys []keyspace.Key, before keyCount) {
	for i, after := range s.notExact(h, keys) {
		h.tally.keys[i] -= after - before[i]
	}
}

// Unlock is Rollback for just the given keys of one table, which are ascending and distinct. Ranges stay.
// It reports whether it freed anything. No call of t may be waiting in that table, since it relies on what t holds.
//
// A scan gives back thousands of keys, a few at a time. So they are taken out of their claims in place, and only they are
// counted afresh: a cut would make each of those claims anew.
func (s *Shard) Unlock(t *Txn, table keyspace.Table, keys []keyspace.Key, level uint32) (freed bool) {
	h := t.find(table)
	if h == nil || len(keys) == 0 {
		return false
	}
	type record struct {
		claim *claim
		key   keyspace.Key
	}
	var records []record
	p := keysPiece(keys, keyspace.Exclusive)
	h.meetKeys(&p, func(c *claim, at keyspace.Range) step {
		if c.kind == exactKeys && c.level > level {
			records = append(records, record{c, at.Lo})
		}
		return next
	})
	if len(records) == 0 {
		return false
	}
	before := s.notExact(h, keys)
	var unlocked []keyspace.Key
	slices.SortStableFunc(records, func(a, b record) int { return cmp.Compare(a.claim.slot, b.claim.slot) })
	for len(records) > 0 {
		c, gone := records[0].claim, s.scratch.keys[:0]
		for ; len(records) > 0 && records[0].claim == c; records = records[1:] {
			gone = append(gone, records[0].key)
		}
		gone = slices.Compact(sorted(gone)) // meetKeys can show a record twice
		lost := keysPiece(gone, c.mode)
		if h.remembersKeysInRanges() {
			unlocked = append(unlocked, gone...)
		}
		if h.noteUnlock(&lost, keys); len(gone) == c.len() {
			s.letGo(h, c)
		} else {
			s.thin(c, lost.keys)
		}
	}
	s.settleDoubts(h)
	s.recountKeys(h, keys, before)
	s.noteLeftInRange(h, sorted(unlocked), math.MaxUint32)
	s.noteLoss(h)
	s.reconcile()
	return true
}

// thin takes some ascending keys out of a held claim, which has others too. The claim keeps its age, and its line is woken.
func (s *Shard) thin(c *claim, gone []keyspace.Key) {
	x, heap, room := c.index, c.index.heapBytes(), c.room()
	if c.run {
		x.runs = x.runs.remove(c) // its bounds may change
		c.removeFromRun(gone)
		c.span = keyspace.Range{Lo: c.key(0), Hi: c.key(c.len() - 1)}
		x.runs = x.runs.insert(c, s.priority())
	} else {
		for _, k := range gone {
			c.removeIndexed(k)
		}
		if gone[0] == c.span.Lo || gone[len(gone)-1] == c.span.Hi {
			c.span = c.bounds() // a replacement is made from these, so they must be exact
		}
	}
	if room > 8*roomyWords && c.len() < (cap(c.words)+cap(c.keys))/4 {
		c.words, c.keys = slices.Clone(c.words), slices.Clone(c.keys)
	}
	x.size -= len(gone)
	c.holding.resize(-len(gone))
	s.used += x.heapBytes() - heap
	s.charge(c, c.room()-room-tailBytes(gone...))
	s.chargeBounds(c.holding)
	s.wakeAll(&c.parked)
}

// removeFromRun closes the holes that some ascending keys leave in a run.
func (c *claim) removeFromRun(gone []keyspace.Key) {
	to := c.search(0, gone[0])
	for i, from := 0, to+1; i < len(gone); i++ {
		if from > c.len() || c.key(from-1) != gone[i] {
			panic(brokenIndex + "a key to be removed is not in its run")
		}
		end := c.len()
		if i+1 < len(gone) {
			end = c.search(from, gone[i+1])
		}
		c.moveKeys(to, from, end)
		to, from = to+end-from, end+1
	}
	c.truncate(to)
}

// removeIndexed takes k out of a claim whose keys are indexed one by one, and puts the last key in its place.
func (c *claim) removeIndexed(k keyspace.Key) {
	at, last := slices.Index(c.words, head(k)), c.len()-1
	if len(c.keys) > 0 {
		at = slices.Index(c.keys, k)
	}
	if at < 0 {
		panic(brokenIndex + "a key to be removed is not in its claim")
	}
	c.index.removeKey(c, at)
	if at < last {
		c.index.removeKey(c, last)
		c.moveKeys(at, last, last+1)
		c.index.addKey(c, at)
	}
	c.truncate(last)
}

// moveKeys copies the keys of c from one position up to another to a lower place.
func (c *claim) moveKeys(to, from, end int) {
	if len(c.keys) > 0 {
		copy(c.keys[to:], c.keys[from:end])
	} else {
		copy(c.words[to:], c.words[from:end])
	}
}

// truncate leaves a held claim its first n keys.
func (c *claim) truncate(n int) {
	c.words, c.keys = c.words[:min(n, len(c.words))], slices.Delete(c.keys, min(n, len(c.keys)), len(c.keys))
}

// bounds returns the smallest range around the keys of c.
func (c *claim) bounds() keyspace.Range {
	if len(c.keys) > 0 {
		return keyspace.Range{Lo: slices.MinFunc(c.keys, keyspace.Key.Compare), Hi: slices.MaxFunc(c.keys, keyspace.Key.Compare)}
	}
	return keyspace.Range{Lo: keyspace.Word(slices.Min(c.words)), Hi: keyspace.Word(slices.Max(c.words))}
}
