package bootstrap

import (
	"testing"

	"rowlock/internal/cluster/record"
)

func TestAMoveKnowsACoordinatorByTheNameThatItHasNow(t *testing.T) {
	first := []record.Node{{Name: "n0", Addr: "a:1"}, {Name: "n1", Addr: "b:1"}, {Name: "n2", Addr: "c:1"}}
	c := record.Checkpoint{Coordinators: record.Coordinators{Nodes: first}, Seating: record.Seating{}.Naming(first)}
	members := []record.Member{{Node: record.Node{Name: "new", Addr: "a:1"}}, {Node: record.Node{Name: "n0", Addr: "b:1"}}}
	for word, want := range map[string]string{"new": "a:1", "n0": "b:1", "n1": "", "n2": "c:1"} {
		if from, err := checkMove(c, members, word, record.Node{Name: "n3", Addr: "d:1"}); from.Addr != want || (err != nil) != (want == "") {
			t.Errorf("%s is taken for the node at %q, with %v", word, from.Addr, err)
		}
	}
}
