package inspect

import (
	"strconv"
	"strings"
	"testing"

	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

// Each node is its zone, its machine, and v if it votes, d if it is a dead coordinator, or - if it is none.
func TestTheStatusSaysWhichLossWouldStopTheCluster(t *testing.T) {
	for nodes, want := range map[string]string{
		"a1v a2-":                 "a single coordinator",
		"a1v a2v a3v":             "",
		"a1v a1v a1v":             "", // nothing would be left to stop
		"a1v a2v a3d":             "one more loss or restart of a coordinator would stop the cluster: 2 of 3 vote",
		"a1v a2v a3v a4v a5d":     "",
		"a1v a2v a3v a4d a5d a6-": "3 of 5 vote",
		"a1v a2v b3v b4v c5v":     "",
		"a1v a2v b3v b4v c5d":     `the zone "a"`,
		"a1v b2v b3v":             `the zone "b"`,
		"a1v a2v a2v":             `the machine "2"`,
	} {
		s := api.Status{Quorum: true}
		for i, n := range strings.Fields(nodes) {
			node := api.NodeStatus{Addr: strconv.Itoa(i), Place: record.Place{Zone: n[:1], Machine: n[1:2]}, Coordinator: n[2] == 'v'}
			if n[2] != 'd' {
				node.Stats = new(api.Stats)
			}
			if s.Nodes = append(s.Nodes, node); n[2] != '-' {
				s.Coordinators.Nodes = append(s.Coordinators.Nodes, record.Node{Addr: node.Addr})
			}
		}
		if got := risk(s); (got == "") != (want == "") || !strings.Contains(got, want) {
			t.Errorf("%s: got %q, want %q", nodes, got, want)
		}
	}
}
