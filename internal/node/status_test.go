package node

import (
	"testing"

	"rowlock/internal/api"
	"rowlock/internal/placement"
	"rowlock/internal/placement/record"
)

func TestARemovedCoordinatorIsNotTakenAtItsWord(t *testing.T) {
	m := &placement.Map{Roster: record.Roster{Nodes: []record.Node{{Addr: "chosen"}}, Retiring: []record.Node{{Addr: "retiring"}}}}
	for _, c := range []struct {
		addr         string
		quorum, want bool
	}{{"chosen", true, true}, {"retiring", true, true}, {"removed", true, false}, {"unknown to an old roster", false, true}} {
		s := api.Status{Quorum: c.quorum, Nodes: []api.NodeStatus{{Addr: c.addr, Coordinator: true, Stats: &api.Stats{Coordinator: true}}}}
		if judge(&s, m, placement.Census{}); s.Nodes[0].Coordinator != c.want {
			t.Errorf("%s: it is shown as a coordinator: %v", c.addr, !c.want)
		}
	}
}

func TestAClusterIsNotReadyBeforeItsFirstSpareIsNominated(t *testing.T) {
	three := []record.Node{{Addr: "a"}, {Addr: "b"}, {Addr: "c"}}
	for _, c := range []struct {
		name         string
		nodes, heirs []record.Node
		spare        record.Member
		ready        bool
	}{
		{"it has just joined", three, nil, record.Member{Joined: 8}, false},
		{"it was passed over", three, nil, record.Member{Joined: 6}, true},
		{"it is leaving", three, nil, record.Member{Joined: 8, Draining: true}, true},
		{"it is a coordinator", three, nil, record.Member{Joined: 8, Node: three[0]}, true},
		{"there is an heir", three, []record.Node{{Addr: "d"}}, record.Member{Joined: 8}, true},
		{"a roster of one needs none", three[:1], nil, record.Member{Joined: 8}, true},
	} {
		m := &placement.Map{Roster: record.Roster{Nodes: c.nodes, Heirs: c.heirs, Revision: 7}}
		if problems := judge(&api.Status{}, m, placement.Census{Members: []record.Member{c.spare}}); c.ready != (len(problems) == 0) {
			t.Errorf("%s: the problems are %q", c.name, problems)
		}
	}
}
