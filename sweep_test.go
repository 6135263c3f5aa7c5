package rowlock_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"rowlock"
	"rowlock/internal/api"
	"rowlock/internal/lab/local"
	"rowlock/internal/lab/local/localtest"
)

func TestSweepsGoOnWithoutTheNodeThatShouldLeadThem(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Nodes: 4})
	nodes := cluster.Nodes()
	leader := slices.MinFunc(nodes, func(a, b local.Node) int { return strings.Compare(a.Addr, b.Addr) })
	var tables []rowlock.Table
	for len(tables) < 100 {
		table := newTable()
		owner, err := api.Client{}.Owner(soon(t), leader.Addr, fmt.Sprint(uint64(table)))
		if wantErr(t, err, nil); owner.Node != leader.Name {
			tables = append(tables, table)
		}
	}
	txns, next := tangle(t, cluster, 500, tables)
	wantErr(t, cluster.Signal(slices.Index(nodes, leader), syscall.SIGSTOP), nil)
	defer cluster.Kill(slices.Index(nodes, leader))
	if victims := unwind(t, txns, next); slices.Contains(victims, 0) || len(victims) == 0 {
		t.Fatalf("the victims are %v", victims)
	}
}
