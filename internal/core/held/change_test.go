package held

import (
	"bytes"
	"math"
	"testing"

	"rowlock/internal/core/keyspace"
)

// history returns the changes of a branch that has done a bit of everything.
func history() (changes [][]byte) {
	r := newRig(plenty, Limits{Budget: 8, KeepGaps: true})
	r.config.Changed = func(_ *Branch, c *Change) { changes = append(changes, c.Append(nil)) }
	r.sizes.pack = 1
	b := r.Begin()
	b.Mirrored = true
	r.lock(b, shared, keysFrom(0, 4, 3)...)
	r.lock(b, exclusive, key(3), longKeys(0, 1, 10)[0])
	r.Undo(b.Holding(testTable), 2, math.MaxUint64, longKeys(0, 1, 10))
	for image, c := b.Image(1), new(Change); c != nil; {
		if c = image.Next(); c != nil {
			c.table++
			changes = append(changes, c.Append(nil))
		}
	}
	r.lockRange(b, shared, 0, 6)
	r.lock(b, exclusive, keysFrom(100, 9, 5)...)
	r.lock(b, exclusive, key(100))
	return changes
}

// FuzzChangesCannotBreakAStore applies whatever can be read, in a stream in which each change follows its length.
func FuzzChangesCannotBreakAStore(f *testing.F) {
	var stream []byte
	for _, c := range history() {
		stream = append(append(stream, byte(len(c))), c...)
		f.Add(bytes.Clone(stream))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		r := newRig(1<<20, Limits{Budget: 8})
		r.sizes.run, r.sizes.pack, r.config.Slice = 3, 2, 1
		b := r.Begin()
		for len(stream) > 0 {
			end := min(1+int(stream[0]), len(stream))
			var c, again Change
			err := c.Read(stream[1:end])
			if stream = stream[end:]; err != nil {
				continue
			}
			must(t, again.Read(c.Append(nil)) == nil && bytes.Equal(again.Append(nil), c.Append(nil)), "%+v becomes %+v", c, again)
			if h, _, _, status := r.Open(b, c.Table()); status == Fits {
				r.Apply(h, &c, 1)
				checkHolding(t, h)
			}
		}
		r.calls = 1 << 32
		r.lock(b, exclusive, keysFrom(0, 9, 1)...)
		r.Release(b)
		finishWork(r.Store)
		checkStore(t, r.Store, nil, 0)
	})
}

func TestReadRefusesMalformedChanges(t *testing.T) {
	for name, c := range map[string]Change{
		"an unknown kind":           {op: opPacked + 1, mode: shared, keys: keysFrom(1, 1, 1)},
		"no mode":                   {keys: keysFrom(1, 1, 1)},
		"no keys":                   {mode: shared},
		"too many keys":             {mode: shared, keys: keysFrom(1, maxRecordKeys+1, 1)},
		"descending keys":           {op: opUndo, keys: keysFrom(2, 2, -1)},
		"a reversed range":          {form: Explicit, mode: shared, keys: keysFrom(2, 2, -1)},
		"half a range":              {op: opCoarsen, form: Coarsened, mode: exclusive, keys: keysFrom(1, 3, 1)},
		"overlapping ranges":        {op: opCoarsen, form: Coarsened, mode: exclusive, keys: keysFrom(1, 4, 0)},
		"a coarsened sharing range": {op: opCoarsen, form: Coarsened, mode: shared, keys: keysFrom(1, 2, 1)},
		"half a slice of a pack":    {op: opAbsorbPacked, keys: keysFrom(1, 1, 1)},
		"a pack in no mode":         {op: opPacked, piece: []byte{0, 1}},
		"a negative weight":         {op: opWeigh, weight: -1},
	} {
		must(t, new(Change).Read(c.Append(nil)) != nil, "a change with %s is read", name)
	}
}

func TestChangesAreOfBoundedSizeAndOnlyForMirroredBranches(t *testing.T) {
	r, standby := newRig(plenty, usualLimits), newRig(1<<20, usualLimits)
	var sizes []int
	replica, refused := standby.Begin(), false
	r.config.Changed = func(_ *Branch, c *Change) {
		sizes = append(sizes, len(c.Append(nil)))
		h, _, _, _ := standby.Open(replica, c.Table())
		refused = standby.Apply(h, c, 1) == OverMemory
	}
	b := r.Begin()
	r.lock(b, exclusive, key(1))
	must(t, len(sizes) == 0, "a branch that is not mirrored is told of")
	b.Mirrored = true
	keys := longKeys(0, 5000, keyspace.MaxKeyLen)
	expect(t, r.lock(b, exclusive, keys...), Fits)
	must(t, refused && standby.config.Memory.Peak() <= 1<<20, "the standby has taken %d bytes", standby.Bytes())
	r.Undo(b.Holding(testTable), 0, math.MaxUint64, keys)
	for _, size := range sizes {
		must(t, size <= 2*maxRecordTails, "a change has %d bytes", size)
	}
}
