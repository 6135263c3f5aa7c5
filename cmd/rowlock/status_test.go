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
