package record

import (
	"strings"
	"testing"
)

// A move of c's seat to d has not begun when e is named.
func TestAMoveOfAFixedSeatSupersedesOneThatHasNotBegun(t *testing.T) {
	node := func(name string) Node { return Node{Name: name, Addr: name} }
	seats := Coordinators{Nodes: []Node{node("a"), node("b"), node("c")}}
	for _, test := range []struct {
		auto       bool
		from, want string
	}{{false, "c", "a b e"}, {false, "b", "a d e"}, {true, "c", "a b d e"}} {
		s := Seating{Auto: test.auto}.Naming(seats.Nodes).Prefer(node("c"), node("d"), seats).Prefer(node(test.from), node("e"), seats)
		if got := strings.Join(Addrs(s.Named), " "); got != test.want {
			t.Errorf("%+v: it names %s", test, got)
		}
	}
}
