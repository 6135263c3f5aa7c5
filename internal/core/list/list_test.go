package list

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

type item struct {
	rank  int
	link  Link[item]
	place Place[item]
}

// model is two lists as slices.
type model [2][]*item

func (m *model) remove(x *item) {
	for i := range m {
		m[i] = slices.DeleteFunc(m[i], func(o *item) bool { return o == x })
	}
}

func expect(t *rapid.T, got *items[item], want []*item) {
	ends := [2]*item{}
	if len(want) > 0 {
		ends = [2]*item{want[0], want[len(want)-1]}
	}
	if got.Empty() != (len(want) == 0) || ends != [2]*item{got.First(), got.Last()} || !slices.Equal(got.Snapshot(), want) {
		t.Fatalf("it has %v, want %v", got.Snapshot(), want)
	}
	lastThree := slices.Collect(got.Backward(3))
	if slices.Reverse(lastThree); !slices.Equal(lastThree, want[max(len(want)-3, 0):]) {
		t.Fatalf("the last three are %v, of %v", lastThree, want)
	}
}

func TestRingsAndListsFollowSlices(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			all            [8]item
			rings          [2]Ring[item]
			lists          [2]List[item]
			inRing, inList model
		)
		for range 100 {
			rank, i := rapid.IntRange(0, len(all)-1).Draw(t, "item"), rapid.IntRange(0, 1).Draw(t, "list")
			x := &all[rank]
			x.rank = rank
			inRing.remove(x)
			inList.remove(x)
			switch rapid.IntRange(0, 3).Draw(t, "step") {
			case 0:
				rings[i].Push(&x.link, x)
				lists[i].Push(&x.place, x)
				inRing[i], inList[i] = append(inRing[i], x), append(inList[i], x)
			case 1:
				rings[i].PushPast(&x.link, x, 2, func(o *item) bool { return o.rank > rank })
				lists[i].PushFront(&x.place, x)
				at := len(inRing[i])
				for at > max(len(inRing[i])-2, 0) && inRing[i][at-1].rank > rank {
					at--
				}
				inRing[i], inList[i] = slices.Insert(inRing[i], at, x), slices.Insert(inList[i], 0, x)
			case 2:
				rings[i].Take(&rings[1-i])
				inRing[i], inRing[1-i] = append(inRing[i], inRing[1-i]...), nil
				fallthrough
			default:
				x.link.Leave()
				x.place.Leave()
			}
			for i := range rings {
				expect(t, &rings[i].items, inRing[i])
				expect(t, &lists[i].items, inList[i])
				if lists[i].Len() != len(inList[i]) || lists[i].Has(&x.place) != slices.Contains(inList[i], x) {
					t.Fatalf("list %d miscounts %v, or is wrong about %v", i, inList[i], x)
				}
			}
		}
	})
}

func TestTheItemInHandMayLeave(t *testing.T) {
	var l List[item]
	for i := range 3 {
		x := &item{rank: i}
		l.Push(&x.place, x)
	}
	var ranks []int
	for x := range l.All {
		x.place.Leave()
		ranks = append(ranks, x.rank)
	}
	if !slices.Equal(ranks, []int{0, 1, 2}) || l.Len() != 0 {
		t.Errorf("it yielded %v, and kept %d", ranks, l.Len())
	}
}
