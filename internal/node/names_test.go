package node_test

import (
	"slices"
	"testing"

	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

func TestStatusNamesADeadCoordinatorAsItLastRan(t *testing.T) {
	t.Parallel()
	c := cluster{TB: t}
	nodes := []*process{c.newProcess(), c.newProcess(), c.newProcess()}
	run := func(i int, name string) { nodes[i].run("--cluster", "ledger", "--join", nodes[2].addr, "--name", name) }
	for i := range nodes {
		run(i, "n"+itoa(i))
		c.awaitAnswers(nodes[i].addr)
	}
	c.command("init", nodes[0].addr, nodes[1].addr, nodes[2].addr, "--shards", "1")
	nodes[2].awaitReady(3)
	nodes[0].kill()
	nodes[1].kill()
	run(0, "n1")
	run(1, "n0")
	isRenamed := func(list []record.Node) bool {
		return slices.ContainsFunc(list, func(n record.Node) bool { return n.Addr == nodes[0].addr && n.Name == "n1" })
	}
	nodes[2].await("the seats have the new names", func(s api.Status) bool {
		return s.Ready && isRenamed(s.Coordinators.Nodes) && isRenamed(s.Seating.Named)
	})
	nodes[0].kill()
	nodes[2].await("it misses n1, which is no longer a member", func(s api.Status) bool {
		isNoMember := func(n api.NodeStatus) bool { return n.Addr == nodes[0].addr && n.Capacity == 0 }
		return s.Quorum && slices.ContainsFunc(s.Nodes, isNoMember) && slices.Equal(s.Unanswered, []string{"n1"})
	})
}
