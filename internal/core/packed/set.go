// Package packed keeps millions of one transaction's keys in little more than the bytes in which they differ.
//
// A [Set] has a [Tree] for each mode. An entry of a tree is a key, and the number of the call that took it.
//
//	tree    the lowest key of each group
//	group   up to 32 leaves, an inbox for the keys that have come since, and a Bloom filter of them all
//	leaf    up to 128 entries of one width, without the bytes that they share
//
// # Rules
//
//  1. A new key is appended to its group's inbox. To put it in its leaf would take three times as long, in cache misses.
//  2. A rollback looks at no key. It lowers the last call of each group, and the entries above that are dead.
//  3. The counts are exact at once all the same, because ledgers have them for each call.
//  4. A group with a full inbox, dead entries or many deleted ones is due for a [Rebuild], which needs no access to the set while it runs.
//
// journal/packed-holdings.md has the floor, and the designs that lost.
package packed

import (
	"cmp"
	"unsafe"

	"rowlock/internal/core/keyspace"
)

// LeafKeys is the most keys that a leaf can have, and the best number.
const LeafKeys = 128

// A Set is keys in all modes. A key can be in several, and counts in the one with the highest Index.
type Set struct {
	trees   [keyspace.NumModes]Tree
	entries [keyspace.NumModes]ledger
	// outranked has the entries whose key is also in a stronger mode, each under the call from which both are there.
	outranked [keyspace.NumModes]ledger
}

// NewSet returns an empty set whose leaves have up to leafKeys, which must be from 2 to LeafKeys.
func NewSet(leafKeys int, seed uint64) *Set {
	s := new(Set)
	for m := range s.trees {
		s.trees[m] = Tree{config: config{leafKeys, seed}}
	}
	return s
}

// In returns the tree of a mode.
func (s *Set) In(mode keyspace.Mode) *Tree { return &s.trees[mode.Index()] }

// Count returns the entries in a mode, and how many keys count there.
func (s *Set) Count(mode keyspace.Mode) (entries, keys int) {
	m := mode.Index()
	return s.entries[m].total, s.entries[m].total - s.outranked[m].total
}

// Bytes returns what s takes on the heap.
func (s *Set) Bytes() int64 {
	bytes := int(unsafe.Sizeof(*s))
	for m := range s.trees {
		bytes += s.trees[m].bytes + s.entries[m].bytes + s.outranked[m].bytes
	}
	return int64(bytes)
}

// Insert adds the ascending keys of a call, which s must lack in the mode. It reports whether s has any of them in another mode.
func (s *Set) Insert(mode keyspace.Mode, keys []keyspace.Key, call uint64) (doubled bool) {
	s.In(mode).add(keys, call)
	s.entries[mode.Index()].add(call, len(keys))
	return s.rank(mode.Index(), keys, func(int) uint64 { return call }, 1)
}

// Delete takes out ascending keys that s has in the mode, given their calls.
func (s *Set) Delete(mode keyspace.Mode, keys []keyspace.Key, calls []uint64) {
	s.In(mode).delete(keys)
	for _, call := range calls {
		s.entries[mode.Index()].add(call, -1)
	}
	s.rank(mode.Index(), keys, func(i int) uint64 { return calls[i] }, -1)
}

// KeepOnly is Clear, but for some ascending keys that s has in the mode, given their calls.
func (s *Set) KeepOnly(mode keyspace.Mode, keys []keyspace.Key, calls []uint64) {
	m, callOf, scratch := mode.Index(), func(i int) uint64 { return calls[i] }, getScratch()
	defer scratches.Put(scratch)
	s.rank(m, keys, callOf, -1)
	s.Clear(mode)
	entries := scratch.of(keys, 0)
	for i, call := range calls {
		entries[i].call = call
		s.entries[m].add(call, 1)
	}
	for part := range s.trees[m].parts(entries, groupBytes) {
		s.trees[m].append(part)
	}
	s.rank(m, keys, callOf, 1)
}

// A takers has one more than the call that took a key in each mode, or 0.
type takers [keyspace.NumModes]uint64

// rank keeps outranked up to date when keys come to the mode with Index m, or with an n of -1 leave it. It reports whether any is in another mode.
func (s *Set) rank(m int, keys []keyspace.Key, callOf func(i int) uint64, n int) (doubled bool) {
	var others []takers
	for o := range s.trees {
		if o == m {
			continue
		}
		for i, call := range s.trees[o].Find(keys) {
			if others == nil {
				others = make([]takers, len(keys))
			}
			others[i][o] = call + 1
		}
	}
	for i, without := range others {
		with := without
		with[m] = callOf(i) + 1
		if n < 0 {
			with, without = without, with
		}
		s.outrank(with, 1)
		s.outrank(without, -1)
	}
	return others != nil
}

func (s *Set) outrank(key takers, n int) {
	var stronger uint64 // the first taker in a mode above m
	for m := len(key) - 1; m >= 0; m-- {
		if key[m] == 0 {
			continue
		}
		if stronger != 0 {
			s.outranked[m].add(max(key[m], stronger)-1, n)
		}
		stronger = min(cmp.Or(stronger, key[m]), key[m])
	}
}

// Rollback deletes the entries of the calls after last.
func (s *Set) Rollback(last uint64) {
	for m := range s.trees {
		s.trees[m].rollback(last)
		s.entries[m].rollback(last)
		s.outranked[m].rollback(last)
	}
}

// Clear deletes all entries in a mode. Their keys must be in no weaker mode, unless that is cleared too.
func (s *Set) Clear(mode keyspace.Mode) {
	m := mode.Index()
	s.trees[m], s.entries[m], s.outranked[m] = Tree{config: s.trees[m].config}, ledger{}, ledger{}
}

// ClearOthers deletes all entries that are not in the mode. It looks at no key, and spares later deletions the search in those modes.
func (s *Set) ClearOthers(mode keyspace.Mode) {
	for _, other := range keyspace.Modes {
		if other != mode {
			s.Clear(other)
		}
	}
	s.outranked[mode.Index()] = ledger{}
}

// NextRebuild returns one that is due, or nil. Its Run and then its Finish must follow.
func (s *Set) NextRebuild() (r *Rebuild) {
	for m := 0; m < len(s.trees) && r == nil; m++ {
		r = s.trees[m].nextRebuild()
	}
	return r
}

// MayBeDue is false if NextRebuild would return nil.
func (s *Set) MayBeDue() bool {
	for m := range s.trees {
		if len(s.trees[m].due) > 0 {
			return true
		}
	}
	return false
}
