package heap

import (
	"testing"

	"pgregory.net/rapid"
)

type item struct{ rank, place int }

type byRank struct{}

func (byRank) Less(a, b *item) bool     { return a.rank < b.rank }
func (byRank) Moved(x *item, place int) { x.place = place }

func TestItemsKnowTheirPlacesAndTheLeastIsFirst(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var h Heap[*item, byRank]
		all := make([]item, 20)
		for range 200 {
			x, rank := &all[rapid.IntRange(0, len(all)-1).Draw(t, "item")], rapid.IntRange(0, 9).Draw(t, "rank")
			switch {
			case x.place == 0:
				x.rank = rank
				h.Push(x)
			case rank == 0:
				if least := h[0]; h.Pop() != least || least.place != 0 {
					t.Fatalf("%v was not popped", least)
				}
			case rank < 4:
				if h.Remove(x.place) != x || x.place != 0 {
					t.Fatalf("%v was not removed", x)
				}
			default:
				x.rank = rank
				h.Fix(x.place)
			}
			placed := 0
			for i := range all {
				if x := &all[i]; x.place > 0 {
					if placed++; h[x.place-1] != x || x.rank < h[0].rank {
						t.Fatalf("%v is misplaced, with %v first", x, h[0])
					}
				}
			}
			if placed != len(h) {
				t.Fatalf("%d items have a place, in a heap of %d", placed, len(h))
			}
		}
	})
}
