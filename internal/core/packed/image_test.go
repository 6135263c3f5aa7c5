package packed

import (
	"math"
	"slices"
	"sync"
	"testing"

	"rowlock/internal/core/keyspace"
)

// The race detector sees more here than the comparison does.
func TestAnImageIsReadAheadWhileItsSetChanges(t *testing.T) {
	const mode, calls = keyspace.Exclusive, 100
	keysOf := func(call uint64) (keys []keyspace.Key) {
		for i := range uint64(100) {
			keys = append(keys, keyspace.Word(keyspace.Mix(call<<16+i)))
		}
		keyspace.Sort(keys)
		return keys
	}
	set, copied := NewSet(16, 1), NewSet(16, 2)
	insert := func(call uint64) {
		set.Insert(mode, keysOf(call), call)
		for r := set.NextRebuild(); r != nil; r = set.NextRebuild() {
			r.Run(noPause)
			r.Finish()
		}
	}
	for call := range uint64(calls) {
		insert(call)
	}
	image := set.In(mode).Image()
	var changing sync.WaitGroup
	changing.Go(func() {
		for call := range uint64(calls) {
			insert(calls + call)
			set.Delete(mode, keysOf(call), slices.Repeat([]uint64{call}, 100))
		}
		set.Rollback(calls)
	})
	for pauses := 0; ; {
		image.ReadAhead(func() { pauses++ })
		left, piece := len(image.groups), image.Next()
		if piece == nil {
			break
		}
		if _, ok := copied.Load(mode, piece); !ok || pauses == 0 || len(image.groups) != left {
			t.Fatalf("a piece is sound: %t, after %d pauses, and Next has unpacked %d groups", ok, pauses, left-len(image.groups))
		}
	}
	changing.Wait()
	n := 0
	for key, call := range copied.In(mode).Scan(keyspace.AllKeys, 0, math.MaxUint64) {
		if n++; call >= calls || !slices.Contains(keysOf(call), key) {
			t.Fatalf("the copy has %v of call %d", key, call)
		}
	}
	if n != 100*calls {
		t.Errorf("the copy has %d keys", n)
	}
}
