package packed

import (
	"iter"
	"math"
	"math/bits"
	"slices"
	"sync"

	"rowlock/internal/core/fifo"
	"rowlock/internal/core/keyspace"
)

// A Rebuild packs a group anew, with its inbox and without its dead entries, into as many groups as it needs.
// That is most of the work of a set. So it is done on a copy, while the set is in use.
type Rebuild struct {
	config
	tree   *Tree
	groups []*group // one, or two small ones in a row
	copies []group
	made   []*group
}

// groupBytes is for long keys, as groupKeys is for short ones. Either takes about a quarter of a millisecond to rebuild.
const groupBytes = 256 << 10

func (c config) groupKeys() int { return c.leafKeys * max(c.leafKeys/4, 2) }

// nextRebuild returns nil if none is due.
func (t *Tree) nextRebuild() *Rebuild {
	for len(t.due) > 0 {
		g := t.due[0]
		t.due, g.queued = fifo.Delete(t.due, 0), false
		if at := slices.Index(t.groups, g); at >= 0 {
			return t.rebuild(at)
		}
	}
	return nil
}

func (t *Tree) rebuild(at int) *Rebuild {
	r := &Rebuild{config: t.config, tree: t, groups: []*group{t.groups[at]}}
	size := func(g *group) int { return max((g.built-g.lost+g.added)*groupBytes/t.groupKeys(), g.bytes) }
	if at > 0 && size(t.groups[at-1])+size(t.groups[at]) <= groupBytes/2 {
		r.groups = []*group{t.groups[at-1], t.groups[at]}
	}
	for _, g := range r.groups {
		r.copies = append(r.copies, g.share())
	}
	return r
}

// Run does the work. It may run in another goroutine than the set's. It calls pause every few microseconds, which may let others have the core.
func (r *Rebuild) Run(pause func()) {
	s := getScratch()
	defer scratches.Put(s)
	for entries := range r.parts(s.unpack(r.copies, pause), groupBytes) {
		r.made = append(r.made, r.newGroup(entries, pause))
	}
}

// noPause is for work that others wait for.
func noPause() {}

// parts divides entries evenly, so that a part has no more than a group takes, and about so many bytes at most.
func (c config) parts(entries []entry, most int) iter.Seq[[]entry] {
	bytes := 0
	for _, e := range entries {
		bytes += len(e.key)
	}
	parts := max((len(entries)+c.groupKeys()-1)/c.groupKeys(), (bytes+most-1)/most, 1)
	return slices.Chunk(entries, max((len(entries)+parts-1)/parts, 1))
}

// Finish puts what Run has made into the set, with the keys that have come meanwhile. After any other change, the rebuild is due again.
func (r *Rebuild) Finish() {
	t := r.tree
	for _, g := range r.groups {
		g.readers--
	}
	at := slices.Index(t.groups, r.groups[0])
	for i, g := range r.groups {
		if at < 0 || at+i >= len(t.groups) || t.groups[at+i] != g || g.version != r.copies[i].version {
			t.noteChange(r.groups[len(r.groups)-1], r.groups[len(r.groups)-1].bytes)
			return
		}
	}
	t.replace(at, at+len(r.groups), r.made)
	for i, g := range r.groups {
		for e := range entriesOf(g.inbox[len(r.copies[i].inbox):], g.inboxTo) {
			t.add([]keyspace.Key{keyspace.Bytes(e.key)}, e.call)
		}
		g.end()
	}
}

// A scratch is unpacked entries, and the space of their keys.
type scratch struct {
	entries, fresh []entry
	space          []byte
	ends           []int32 // of the buckets in sortInto
}

// scratches are shared by all shards, and are not charged.
var scratches = sync.Pool{New: func() any { return new(scratch) }}

func getScratch() *scratch { return scratches.Get().(*scratch) }

// of returns the entries of a call's keys. Like those of unpack, they are good until s is next used.
func (s *scratch) of(keys []keyspace.Key, call uint64) []entry {
	s.entries, s.space = s.entries[:0], s.space[:0]
	for _, k := range keys {
		start := len(s.space)
		s.space = k.Append(s.space)
		s.entries = append(s.entries, entry{s.space[start:], call})
	}
	return s.entries
}

// sortInto first deals the entries into as many buckets, by their first words. That leaves scattered keys all but sorted,
// where comparing them took two fifths of a rebuild.
func (s *scratch) sortInto(sorted, entries []entry) {
	least, most := uint64(math.MaxUint64), uint64(0)
	for _, e := range entries {
		least, most = min(least, wordOf(e.key)), max(most, wordOf(e.key))
	}
	bucketBits := bits.Len(uint(len(entries)))
	shift := max(bits.Len64(most-least)-bucketBits, 0)
	s.ends = append(s.ends[:0], make([]int32, 1<<bucketBits+1)...)
	for _, e := range entries {
		s.ends[(wordOf(e.key)-least)>>shift+1]++
	}
	for i := range s.ends[1:] {
		s.ends[i+1] += s.ends[i]
	}
	for _, e := range entries {
		end := &s.ends[(wordOf(e.key)-least)>>shift]
		sorted[*end] = e
		*end++
	}
	start := int32(0)
	for _, end := range s.ends {
		if end-start > 1 {
			slices.SortFunc(sorted[start:end], byKey)
		}
		start = end
	}
}

// unpack returns the live entries of some groups in a row, in order.
func (s *scratch) unpack(groups []group, pause func()) []entry {
	s.entries = s.entries[:0]
	for _, g := range groups {
		s.entries = slices.AppendSeq(s.entries, entriesOf(g.inbox, g.inboxTo))
	}
	s.fresh = slices.Grow(s.fresh[:0], len(s.entries))[:len(s.entries)]
	s.sortInto(s.fresh, s.entries)
	s.entries, s.space = s.entries[:0], s.space[:0]
	fresh := s.fresh
	for _, g := range groups {
		for li := range g.leaves {
			pause()
			for l, i := &g.leaves[li], 0; i < int(l.n); i++ {
				call, start := l.call(i), len(s.space)
				if call > g.leavesTo || l.isDeleted(i) {
					continue
				}
				s.space = l.appendKey(s.space, i)
				e := entry{s.space[start:], call}
				for ; len(fresh) > 0 && byKey(fresh[0], e) < 0; fresh = fresh[1:] {
					s.entries = append(s.entries, fresh[0])
				}
				s.entries = append(s.entries, e)
			}
		}
	}
	s.entries = append(s.entries, fresh...)
	return s.entries
}
