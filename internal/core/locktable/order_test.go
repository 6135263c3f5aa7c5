package locktable

import (
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

const shared, exclusive = keyspace.Shared, keyspace.Exclusive

// Under traffic that never leaves its keys free, a call is granted once those ahead of it have gone.
func TestNobodyStarves(t *testing.T) {
	dice, all := newDice(), keysEvery(2, 0, 14)
	oneOfAll := func(r *rig) Request { return r.request(exclusive, all[dice.IntN(len(all))]) }
	writer := func(r *rig) Request { return r.request(exclusive, ints(0)...) }
	for _, c := range []struct {
		name          string
		traffic, call func(*rig) Request
	}{
		{"a writer among readers", func(r *rig) Request { return r.request(shared, ints(0)...) }, writer},
		{"a writer among shared ranges", func(r *rig) Request { return asRange(r.request(shared, ints(-dice.IntN(9), dice.IntN(9))...)) }, writer},
		{"many keys among hot keys", oneOfAll, func(r *rig) Request { return r.request(exclusive, all...) }},
		{"a range", oneOfAll, func(r *rig) Request { return asRange(r.request(shared, ints(0, 99)...)) }},
		{"a replacement", oneOfAll, func(r *rig) Request { return r.request(exclusive, keysEvery(2, -5, 33)...) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			const ahead = 30
			r := newRig(t, 10, 1<<30, Bounds{})
			arrive := func() {
				if b, req := r.Begin(), c.traffic(r); r.Lock(b, &req, r.clock).Outcome == Granted {
					r.granted = append(r.granted, b)
				}
			}
			for range ahead {
				arrive()
			}
			patient := r.lockAs(Waiting, c.call(r))
			for gone := 0; !slices.Contains(r.granted, patient); gone++ {
				if gone == ahead {
					t.Fatal("all who came first have gone, and it still waits")
				}
				arrive()
				first := r.granted[0]
				r.granted = r.granted[1:]
				r.finish(first)
			}
		})
	}
}

// Ranges over key 1 and key 11 in turn stop a writer of both, each just before the last has left.
func TestRangesThatShareNoKeyStarveNobody(t *testing.T) {
	for _, p := range []wire.Progress{wire.Progress_RUNNING, wire.Progress_STUCK} {
		r := newRig(t, 100, 1<<30, Bounds{})
		reader := r.lockAs(Granted, asRange(r.request(shared, ints(0, 5)...)))
		writer := r.open(Waiting, ints(1, 11)...)
		for passes := range wire.RetreatsForRanges {
			r.say(reader, p)
			r.drain()
			lo := 10 - passes%2*10
			next := r.lockAs(Granted, asRange(r.request(shared, ints(lo, lo+5)...)))
			r.finish(reader)
			reader = next
		}
		heldUp := r.lockAs(Waiting, asRange(r.request(shared, ints(10, 15)...)))
		r.finish(reader)
		r.finish(writer)
		if !slices.Equal(r.granted, []*Branch{writer, heldUp}) {
			t.Errorf("behind %v readers, %d calls were granted, and not the writer and then the reader", p, len(r.granted))
		}
	}
}

func TestInACrowdACallReservesOnlyWhatStopsItAndStillGetsThrough(t *testing.T) {
	r, keys := newRig(t, 10, 1<<30, Bounds{}), keysEvery(2, 0, 6)
	holder := r.open(Granted, keys[0])
	patient := r.firstInACrowd(keys)
	// Others take each key just before the last is freed.
	for move := 1; move < len(keys); move++ {
		previous := holder
		holder = r.open(Granted, keys[move])
		r.finish(previous)
	}
	for _, k := range keys {
		r.open(Waiting, k)
	}
	if r.finish(holder); !slices.Equal(r.granted, []*Branch{patient}) {
		t.Fatalf("%d calls were granted, and it should be just the one that was stopped by each key in turn", len(r.granted))
	}
}

// If parts went first, as the calls of holders do, each plain call would be passed 64 times.
func TestPartsAndPlainCallsTakeAHotKeyInTurn(t *testing.T) {
	r := newRig(t, 10, 1<<30, Bounds{})
	queue := []*Branch{r.open(Granted, ints(0)...)}
	for i := range 500 {
		req := r.request(exclusive, ints(0)...)
		if i%3 == 0 {
			req = asPart(req)
		}
		queue = append(queue, r.lockAs(Waiting, req))
	}
	for _, holder := range queue {
		r.finish(holder)
	}
	if !slices.Equal(r.granted, queue[1:]) {
		t.Error("they were not served in the order in which they came")
	}
}

// Rule 10.1. In the end only the range from 0 to 5 is held, and a writer of keys 1 and 1001 waits for it.
func TestACallThatCoarsensDoesNotWaitForARangeOutsideItsOwn(t *testing.T) {
	r := newRig(t, 10, 1<<30, Bounds{})
	reader := r.lockAs(Granted, asRange(r.request(shared, ints(0, 5)...)))
	r.open(Waiting, ints(1, 1001)...)
	for passes := range wire.RetreatsForRanges {
		lo := 1000 - passes%2*1000
		next := r.lockAs(Granted, asRange(r.request(shared, ints(lo, lo+5)...)))
		r.finish(reader)
		reader = next
	}
	settlement := r.open(Granted, keysEvery(1, 900, 909)...)
	if got := r.lock(settlement, exclusive, ints(2000)...).Outcome; got != Granted {
		t.Errorf("the settlement's outcome is %d", got)
	}
}

// Rule 10.3.
func TestOnly16ShortRangesPassACallThatHasSteppedAside(t *testing.T) {
	r := newRig(t, 10, 1<<30, Bounds{})
	r.lockAs(Granted, asRange(r.request(shared, ints(0, 5)...)))
	r.open(Waiting, ints(1, 11)...)
	for range 16 {
		r.finish(r.lockAs(Granted, asRange(r.request(shared, ints(10, 15)...))))
	}
	r.lockAs(Waiting, asRange(r.request(shared, ints(10, 15)...)))
	r.open(Granted, ints(11)...)
}

// Rule 4.6.
func TestACallReservesAllItsKeysBesideACrowdAtAnotherKey(t *testing.T) {
	r := newRig(t, 10, 1<<30, Bounds{})
	r.open(Granted, ints(-1)...)
	for range crowd {
		r.open(Waiting, ints(-1)...)
	}
	r.open(Granted, ints(1)...)
	for other := 2; other < 30; other++ {
		r.open(Waiting, ints(1, other)...)
		r.open(Waiting, ints(other)...)
	}
}

// Rule 4.6 with its exception only behind the front.
func TestTheFirstInACrowdedQueueReservesAllItsKeys(t *testing.T) {
	suite.KnownIssue(t)
	r := newRig(t, 10, 1<<30, Bounds{})
	r.open(Granted, ints(1)...)
	r.firstInACrowd(ints(1, 2))
	r.open(Waiting, ints(2)...)
}

// firstInACrowd returns a call that has come to the front of a crowded queue for its first key, which must be held.
func (r *rig) firstInACrowd(keys []keyspace.Key) *Branch {
	var ahead []*Branch
	for range crowd {
		ahead = append(ahead, r.open(Waiting, keys[0]))
	}
	first := r.open(Waiting, keys...)
	for range crowd {
		r.open(Waiting, keys[0])
	}
	for _, b := range ahead {
		r.finish(b)
	}
	return first
}
