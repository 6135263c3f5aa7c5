package main

import (
	"strings"
	"testing"

	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

func TestTheStatusSaysThatAFullStartWouldWaitForASilentCoordinator(t *testing.T) {
	for _, nodes := range []string{"a b c", "a b c d e"} {
		s := api.Status{Quorum: true}
		for name := range strings.FieldsSeq(nodes) {
			s.Keepers.Nodes = append(s.Keepers.Nodes, record.Node{Name: name, Addr: name})
			s.Nodes = append(s.Nodes, api.NodeStatus{Name: name, Addr: name, Stats: &api.Stats{}})
		}
		s.Coordinators.Nodes, s.Nodes[2].Stats = s.Keepers.Nodes, nil
		var out strings.Builder
		printAwaitedKeepers(&out, s)
		if got := out.String(); strings.Count(got, "\n") != 1 || !strings.Contains(got, "would wait for the keeper c") || !strings.Contains(got, "move-coordinator") {
			t.Errorf("%s: it says %q", nodes, got)
		}
	}
}

func TestTheStatusShowsOverloadedClients(t *testing.T) {
	for want, stats := range map[string]*api.Stats{
		"ready":                                {},
		"OVERLOADED: clients are refusing":     {ClientsRefusing: true, ClientsBehind: true},
		"OVERLOADED: new transactions wait in": {ClientsBehind: true},
	} {
		if got := health(api.Status{Ready: true, Nodes: []api.NodeStatus{{}, {Stats: stats}}}); !strings.HasPrefix(got, want) {
			t.Errorf("it says %q, want %q", got, want)
		}
	}
}

func TestTheStatusMarksAKeeperThatWasGivenUp(t *testing.T) {
	nodes := []record.Node{{Name: "n0", Addr: "a"}, {Name: "n1", Addr: "b"}}
	s := api.Status{Coordinators: record.Coordinators{Nodes: nodes[:1]}, Keepers: record.FirstKeepers(nodes).GiveUp([]string{"b"})}
	var out strings.Builder
	if err := printStatus(&out, s); err != nil || !strings.Contains(out.String(), "keepers: n0, n1 (given up)\n") {
		t.Errorf("it says:\n%s%v", &out, err)
	}
}

func TestTheStatusNamesASickNodeAndWhatWasSeen(t *testing.T) {
	for first, shards := range map[string][]int{": SLOW: n1 is sick and has 2 shards\n": {3, 4}, ": ready\n": nil} {
		s := api.Status{Ready: true, Sick: record.Sick{{Name: "n1", Addr: "a", Seen: "it is late", Sheds: true}},
			Nodes: []api.NodeStatus{{Name: "n1", Addr: "a", Shards: shards, Stats: &api.Stats{LeaseMs: 1}}}}
		var out strings.Builder
		if err := printStatus(&out, s); err != nil {
			t.Fatal(err)
		}
		if got := out.String(); !strings.Contains(got, first) || !strings.Contains(got, "SICK: n1: it is late. It gives up") || !strings.HasSuffix(got, "SICK\n") {
			t.Errorf("it says:\n%s", got)
		}
	}
}
