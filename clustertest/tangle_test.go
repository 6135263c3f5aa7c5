package clustertest

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

func TestATangleIsUndoneThoughTheNodeWithTheLowestAddressIsPaused(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Nodes: 4})
	tables, searcher := tablesAwayFromTheSearcher(t, cluster, 100)
	txns, next := tangle(t, cluster, 500, tables)
	wantErr(t, cluster.Signal(searcher, syscall.SIGSTOP), nil)
	defer cluster.Kill(searcher)
	if victims := unwind(t, txns, next); slices.Contains(victims, 0) || len(victims) == 0 {
		t.Fatalf("the victims are %v", victims)
	}
}

// fork has each transaction wait, in a second call, for a key that stays held until the end.
func fork(t testing.TB, cluster *local.Cluster, txns []*rowlock.Txn) {
	holder, tables := dial(t, cluster).Begin(), newTables(64)
	for _, table := range tables {
		_, err := holder.LockRange(soon(t), table, x, rowlock.Int(0), rowlock.Int(int64(len(txns))))
		wantErr(t, err, nil)
	}
	var waiting sync.WaitGroup
	for i, txn := range txns {
		waiting.Go(func() { txn.Lock(t.Context(), tables[i%len(tables)], x, rowlock.Int(int64(i))) })
	}
	t.Cleanup(waiting.Wait)
	time.Sleep(settle)
}

func TestARingWhoseMembersWaitElsewhereTooLosesOnlyItsYoungest(t *testing.T) {
	const n = 200
	txns, tables := chain(t, n)
	fork(t, shared, txns)
	if victims := unwind(t, txns, append(tables[1:], tables[0])); !slices.Equal(victims, []int{n - 1}) {
		t.Fatalf("the victims are %v", victims)
	}
}

// BenchmarkLargeDeadlock logs when the last victim of a long ring or a large tangle was told.
func BenchmarkLargeDeadlock(b *testing.B) {
	for _, members := range []int{2000, 10_000} {
		for _, shape := range []string{"ring", "tangle"} {
			for _, twist := range []string{"plain", "forked", "paused"} {
				b.Run(fmt.Sprintf("%d/%s/%s", members, shape, twist), func(b *testing.B) {
					for b.Loop() {
						largeDeadlock(b, members, shape == "ring", twist)
					}
				})
			}
		}
	}
}

func largeDeadlock(b *testing.B, members int, ring bool, twist string) {
	cluster := localtest.Start(b, local.Config{Nodes: 4})
	tables, bystander := tablesAwayFromTheSearcher(b, cluster, members)
	var txns []*rowlock.Txn
	var next []rowlock.Table
	if ring {
		clients := []*rowlock.Client{dial(b, cluster), dial(b, cluster)}
		for i, table := range tables {
			txns, next = append(txns, clients[i%2].Begin()), append(next, tables[(i+1)%members])
			lock(b, txns[i], table, x, 0)
		}
	} else {
		txns, next = tangle(b, cluster, members, tables[:members/5])
	}
	switch twist {
	case "forked":
		fork(b, cluster, txns)
	case "paused":
		wantErr(b, cluster.Signal(bystander, syscall.SIGSTOP), nil)
		defer cluster.Kill(bystander)
	}
	unwind(b, txns, next)
}

// tablesAwayFromTheSearcher returns tables that the node with the lowest address does not own, and which node that is.
// If it is a coordinator, it is every owner's first searcher.
func tablesAwayFromTheSearcher(t testing.TB, cluster *local.Cluster, n int) (tables []rowlock.Table, index int) {
	nodes := cluster.Nodes()
	searcher := slices.MinFunc(nodes, func(a, b local.Node) int { return strings.Compare(a.Addr, b.Addr) })
	owners := map[int]string{} // by shard
	for len(tables) < n {
		table := newTable()
		shard := keyspace.Table(table).ShardOf(keyspace.Key{}, 64)
		if owners[shard] == "" {
			owner, err := api.Client{}.Owner(soon(t), searcher.Addr, fmt.Sprint(uint64(table)))
			wantErr(t, err, nil)
			owners[shard] = owner.Node
		}
		if owners[shard] != searcher.Name {
			tables = append(tables, table)
		}
	}
	return tables, slices.Index(nodes, searcher)
}
