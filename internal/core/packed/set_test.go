package packed

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// A naive tree is a map from keys to calls.
type naive map[keyspace.Key]uint64

func (n naive) sorted() []keyspace.Key { return slices.SortedFunc(maps.Keys(n), keyspace.Key.Compare) }

type model struct {
	set     *Set
	want    [keyspace.NumModes]naive
	pool    []keyspace.Key // ascending
	call    uint64
	images  map[*Image]naive
	begun   []*Rebuild
	running sync.WaitGroup
}

// drawPool returns keys of one kind or several: close and distant integers, short keys, zeros at the end, long prefixes and long tails.
func drawPool(t *rapid.T) (keys []keyspace.Key) {
	kinds := rapid.SliceOfN(rapid.IntRange(0, 5), 1, 3).Draw(t, "kinds")
	for i := range uint64(rapid.SampledFrom([]int{8, 60, 600}).Draw(t, "keys")) {
		random := keyspace.Word(keyspace.Mix(i)).Append(nil)
		keys = append(keys, []keyspace.Key{
			keyspace.Int(int64(i*i) - 100),
			keyspace.Bytes(random),
			keyspace.Bytes(random[:i%9]),
			keyspace.Bytes(append([]byte{byte(i / 20)}, make([]byte, i%20)...)),
			keyspace.Bytes(append([]byte("a prefix of many bytes"[:18+i%5]), random[:i%7]...)),
			keyspace.Bytes(bytes.Repeat(random, 1+int(i%3*i%5)*30)),
		}[kinds[int(i)%len(kinds)]])
	}
	keyspace.Sort(keys)
	return slices.Compact(keys)
}

// some returns ascending keys of the pool that the naive tree has, or lacks.
func (m *model) some(t *rapid.T, n naive, has bool) (keys []keyspace.Key) {
	from, stride := rapid.IntRange(0, len(m.pool)-1).Draw(t, "from"), rapid.SampledFrom([]int{1, 1, 2, 7, 50}).Draw(t, "stride")
	for most := rapid.SampledFrom([]int{1, 3, 20, 500}).Draw(t, "most"); from < len(m.pool) && len(keys) < most; from += stride {
		if _, found := n[m.pool[from]]; found == has {
			keys = append(keys, m.pool[from])
		}
	}
	return keys
}

func drawMode(t *rapid.T) keyspace.Mode {
	return rapid.SampledFrom(append([]keyspace.Mode{keyspace.Shared, keyspace.Shared, keyspace.Shared}, keyspace.Modes[:]...)).Draw(t, "mode")
}

func (m *model) insert(t *rapid.T) {
	mode := drawMode(t)
	n := m.want[mode.Index()]
	keys, doubled := m.some(t, n, false), false
	m.call += rapid.SampledFrom([]uint64{0, 1, 1, 300, 1 << 40}).Draw(t, "step")
	for _, k := range keys {
		doubled = doubled || slices.ContainsFunc(m.want[:], func(o naive) bool { _, has := o[k]; return has })
		n[k] = m.call
	}
	if len(keys) > 0 && m.set.Insert(mode, keys, m.call) != doubled {
		t.Fatalf("doubled is not %v", doubled)
	}
}

func (m *model) delete(t *rapid.T) {
	mode := drawMode(t)
	n := m.want[mode.Index()]
	keys := m.some(t, n, true)
	calls := make([]uint64, len(keys))
	for i, k := range keys {
		calls[i] = n[k]
		delete(n, k)
	}
	m.set.Delete(mode, keys, calls)
}

// aCall returns one at or next to that of an entry.
func (m *model) aCall(t *rapid.T) uint64 {
	calls := slices.Sorted(maps.Values(m.want[drawMode(t).Index()]))
	return max(rapid.SampledFrom(append(calls, m.call)).Draw(t, "call"), 1) - rapid.Uint64Range(0, 1).Draw(t, "before")
}

func (m *model) other(t *rapid.T) {
	switch rapid.IntRange(0, 7).Draw(t, "what") {
	case 0, 1:
		last := m.aCall(t)
		m.set.Rollback(last)
		for _, n := range m.want {
			maps.DeleteFunc(n, func(_ keyspace.Key, call uint64) bool { return call > last })
		}
	case 2:
		mode := drawMode(t)
		m.images[m.set.In(mode).Image()] = maps.Clone(m.want[mode.Index()])
	case 3:
		if rapid.Bool().Draw(t, "others") {
			mode := drawMode(t)
			m.set.ClearOthers(mode)
			for i := range m.want {
				if i != mode.Index() {
					clear(m.want[i])
				}
			}
		}
		for _, mode := range keyspace.Modes[:rapid.IntRange(0, 2).Draw(t, "modes")] {
			m.set.Clear(mode)
			clear(m.want[mode.Index()])
		}
	case 4, 5:
		if r := m.set.NextRebuild(); r != nil {
			m.begun = append(m.begun, r)
			m.running.Go(func() { r.Run(noPause) })
		}
	default:
		m.running.Wait()
		for _, r := range m.begun {
			r.Finish()
		}
		m.begun = nil
	}
}

func load(t *rapid.T, s *Set, mode keyspace.Mode, image *Image) {
	for piece := image.Next(); piece != nil; piece = image.Next() {
		if _, ok := s.Load(mode, piece[:len(piece)-1]); ok {
			t.Fatal("a piece that is cut short is loaded")
		}
		if _, ok := s.Load(mode, piece); !ok {
			t.Fatal("a piece is refused")
		}
		if _, ok := s.Load(mode, piece); ok {
			t.Fatal("a piece is loaded twice")
		}
	}
}

// move goes on with a copy of the set.
func (m *model) move(t *rapid.T) {
	if rapid.IntRange(0, 3).Draw(t, "moves") > 0 {
		return
	}
	copied := NewSet(m.set.trees[0].leafKeys, 2)
	for _, mode := range keyspace.Modes {
		load(t, copied, mode, m.set.In(mode).Image())
	}
	m.set, m.begun = copied, nil
}

func (m *model) rebuildAll(t *rapid.T) {
	for r := m.set.NextRebuild(); r != nil; r = m.set.NextRebuild() {
		r.Run(noPause)
		r.Finish()
	}
	for i := range m.set.trees {
		if len(m.begun) == 0 && slices.ContainsFunc(m.set.trees[i].groups, (*group).isDue) {
			t.Fatal("a rebuild is forgotten")
		}
	}
}

func (m *model) check(t *rapid.T) {
	for i, mode := range keyspace.Modes {
		n, counted := m.want[i], 0
		for k := range n {
			if !slices.ContainsFunc(m.want[i+1:], func(o naive) bool { _, has := o[k]; return has }) {
				counted++
			}
		}
		if entries, keys := m.set.Count(mode); entries != len(n) || keys != counted {
			t.Fatalf("%v has %d entries and %d keys, and not %d and %d", mode, entries, keys, len(n), counted)
		}
		tree, bytes := m.set.In(mode), 0
		for _, g := range tree.groups {
			bytes += g.bytes
		}
		if bytes != tree.bytes {
			t.Fatalf("the groups have %d bytes, and the tree %d", bytes, tree.bytes)
		}
		m.checkTree(t, tree, n)
	}
}

func (m *model) checkTree(t *rapid.T, tree *Tree, n naive) {
	found := naive{}
	for i, call := range tree.Find(m.pool) {
		found[m.pool[i]] = call
	}
	if !maps.Equal(found, n) {
		t.Fatalf("%v are found, and not %v", found, n)
	}
	if len(n) == 0 {
		return
	}
	all := n.sorted()
	for _, k := range tree.Sample(nil, 4) {
		if _, has := n[k]; !has {
			t.Fatalf("%v is sampled", k)
		}
	}
	lo := rapid.IntRange(0, len(m.pool)-1).Draw(t, "lo")
	r := keyspace.Range{Lo: m.pool[lo], Hi: rapid.SampledFrom(m.pool[lo:]).Draw(t, "hi")}
	inside := slices.DeleteFunc(slices.Clone(all), func(k keyspace.Key) bool { return !r.Contains(k) })
	if bounds, any := tree.Bounds(r); any != (len(inside) > 0) || any && bounds != (keyspace.Range{Lo: inside[0], Hi: inside[len(inside)-1]}) {
		t.Fatalf("%v are the bounds of %v", bounds, inside)
	}
	first, last := rapid.SampledFrom([]uint64{0, m.aCall(t)}).Draw(t, "first"), rapid.SampledFrom([]uint64{math.MaxUint64, m.aCall(t)}).Draw(t, "last")
	want := slices.DeleteFunc(all, func(k keyspace.Key) bool { return !r.Contains(k) || n[k] < first || n[k] > last })
	for k, call := range tree.Scan(r, first, last) {
		if len(want) == 0 || k != want[0] || call != n[k] {
			t.Fatalf("%v of call %d is scanned before %v", k, call, want)
		}
		want = want[1:]
	}
	if len(want) > 0 {
		t.Fatalf("%v are not scanned", want)
	}
}

func TestSetFollowsTheNaiveModel(t *testing.T) {
	suite.Check(t, 1, func(t *rapid.T) {
		m := &model{set: NewSet(rapid.SampledFrom([]int{2, 5, 16, LeafKeys}).Draw(t, "leaf"), 1), pool: drawPool(t), images: map[*Image]naive{}}
		for i := range m.want {
			m.want[i] = naive{}
		}
		for range 3 {
			t.Repeat(map[string]func(*rapid.T){"insert": m.insert, "insert 2": m.insert, "delete": m.delete, "other": m.other, "other 2": m.other, "rebuild": m.rebuildAll, "move": m.move, "": m.check})
		}
		for image, want := range m.images {
			copied := NewSet(LeafKeys, 2)
			load(t, copied, keyspace.Shared, image)
			found := maps.Collect(copied.In(keyspace.Shared).Scan(keyspace.AllKeys, 0, math.MaxUint64))
			if !maps.Equal(found, want) {
				t.Fatalf("an image has %v, and not %v", found, want)
			}
		}
	})
}
