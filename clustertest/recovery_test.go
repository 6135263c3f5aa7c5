package clustertest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"rowlock"
	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// aWhile is for a call that waits for a cluster to start.
func aWhile(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second) // less than Recover waits for a silent node
	t.Cleanup(cancel)
	return ctx
}

// relockKey1 is a recovery of what prepare has made.
func relockKey1(ctx context.Context, c *rowlock.Client, name string, tables ...rowlock.Table) error {
	_, err := c.Relock(ctx, name, func(ctx context.Context, txn *rowlock.Txn) (err error) {
		for i := 0; i < len(tables) && err == nil; i++ {
			_, err = txn.Lock(ctx, tables[i], rowlock.Exclusive, rowlock.Int(1))
		}
		return err
	})
	return err
}

// rival keeps asking for key 1 of a table, and sends the error with which it has ended.
func rival(t testing.TB, c *rowlock.Client, table rowlock.Table) <-chan error {
	ended := make(chan error, 1)
	go func() {
		ended <- c.Run(t.Context(), func(ctx context.Context, txn *rowlock.Txn) error {
			return errOf(txn.Lock(ctx, table, rowlock.Exclusive, rowlock.Int(1)))
		})
	}()
	return ended
}

func TestRecoveriesAtOnceKeepRivalsOutAfterAllLogsAreLost(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for name, config := range map[string]func(*testing.T) local.Config{
		"one node":      func(*testing.T) local.Config { return local.Config{Shards: 4} },
		"three nodes":   func(*testing.T) local.Config { return local.Config{Nodes: 3, Shards: 4} },
		"external etcd": func(t *testing.T) local.Config { return local.Config{Nodes: 3, Shards: 4, Etcd: etcdtest.Start(t)} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := localtest.Start(t, config(t))
			c := dial(t, cluster)
			const undecided = 8
			var rivals []<-chan error
			for i := range rowlock.Table(undecided) {
				prepare(t, c, fmt.Sprint("xid ", i), i, undecided+i+1)
				rivals = append(rivals, rival(t, c, i))
			}
			cutPower(t, cluster, func(i int) { loseLog(t, cluster, i) })
			var starts errgroup.Group
			for range 20 {
				starts.Go(func() error {
					c, err := rowlock.Dial(aWhile(t), cluster.Seeds())
					for ctx := aWhile(t); err != nil && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
						c, err = rowlock.Dial(ctx, cluster.Seeds())
					}
					if err != nil {
						return err
					}
					defer c.Close()
					return c.Recover(aWhile(t), func(ctx context.Context) error {
						var all errgroup.Group
						for i := range rowlock.Table(undecided) {
							all.Go(func() error { return relockKey1(ctx, c, fmt.Sprint("xid ", i), i, undecided+i+1) })
						}
						return all.Wait()
					})
				})
			}
			wantErr(t, starts.Wait(), nil)
			wantFree(t, c, 0, 2)
			wantWaiting(t, rivals...)
			for i, ended := range rivals {
				txn, err := c.Attach(soon(t), fmt.Sprint("xid ", i))
				wantErr(t, err, nil)
				release(t, txn)
				wantOutcome(t, ended, nil)
			}
		})
	}
}

// ownersApart starts a cluster in which the owner and the standby of table 0 are not a majority. It returns those two,
// a table that neither owns, and a name whose home is that table's shard.
func ownersApart(t *testing.T) (cluster *local.Cluster, holders []int, kept rowlock.Table, name string) {
	cluster = localtest.Start(t, local.Config{Nodes: 5, Shards: 5})
	holders, kept, name = nodesOf(t, cluster, 0), 1, "w"
	for slices.Contains(holders, nodesOf(t, cluster, kept)[0]) {
		kept++
	}
	for wire.Home(name, 5) != int(kept) {
		name += "w"
	}
	return cluster, holders, kept, name
}

// awaitLost returns once a node that is no holder shows a lost shard.
func awaitLost(t *testing.T, cluster *local.Cluster, holders []int) {
	t.Helper()
	witness := 0
	for slices.Contains(holders, witness) {
		witness++
	}
	localtest.Eventually(t, "a shard is lost", func() bool {
		status, _ := api.Client{}.Quorum(t.Context(), cluster.Seeds()[witness])
		return len(status.Lost) > 0
	})
}

func TestRecoverWaitsForCopiesThatMayReturn(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	cluster, holders, _, name := ownersApart(t)
	c := dial(t, cluster)
	id := prepare(t, c, name, 0).ID()
	for _, node := range holders {
		wantErr(t, cluster.Signal(node, syscall.SIGSTOP), nil)
	}
	awaitLost(t, cluster, holders)
	// One comes back with nothing, and the other stays silent for longer than a closure takes.
	wantErr(t, errors.Join(cluster.Kill(holders[0]), cluster.StartNode(holders[0])), nil)
	time.AfterFunc(7*time.Second, func() { _ = cluster.Signal(holders[1], syscall.SIGCONT) })
	wantErr(t, c.Recover(aWhile(t), func(context.Context) error { return errors.New("the cluster was closed") }), nil)
	if txn, err := c.Attach(aWhile(t), name); err != nil || txn.ID() != id {
		t.Fatalf("the prepared transaction has not come back: %v", err)
	}
}

func TestCloseGivesUpSilentHoldersAndRemainsAreFreed(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	cluster, holders, kept, whole := ownersApart(t)
	first, second := dial(t, cluster), dial(t, cluster)
	prepare(t, first, whole+" is not", 0, kept)
	prepare(t, first, whole, kept+5)
	first.Close()
	wantErr(t, errors.Join(cluster.Signal(holders[1], syscall.SIGSTOP), cluster.Kill(holders[0]), cluster.Signal(holders[1], os.Kill)), nil)
	awaitLost(t, cluster, holders)
	waiting := rival(t, second, kept)

	brief, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if err := second.Recover(brief, nil); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "may still have the prepared locks") {
		t.Errorf("Recover does not say for whom it waits: %v", err)
	}
	wantWaiting(t, waiting) // its holder is no remains while the other shard may come back

	wantErr(t, second.ReopenCluster(soon(t), closeCluster(t, second)), nil)
	select {
	case err := <-waiting:
		wantErr(t, err, nil)
	case <-time.After(time.Minute):
		t.Fatal("the remains have not been freed")
	}
	if _, err := second.Attach(soon(t), whole); err != nil {
		t.Errorf("the one that has lost nothing: %v", err)
	}
}

// restartHolders returns once that has cost a shard its prepared locks.
func restartHolders(t *testing.T, cluster *local.Cluster, holders []int) {
	t.Helper()
	for _, signal := range []os.Signal{syscall.SIGSTOP, os.Kill} {
		for _, node := range holders {
			wantErr(t, cluster.Signal(node, signal), nil)
		}
	}
	for _, node := range holders {
		<-cluster.Ended(node)
		loseLog(t, cluster, node)
		wantErr(t, cluster.StartNode(node), nil)
	}
	awaitLost(t, cluster, holders)
}

// Each of them must first free the remains, which takes an Attach that no other overtakes.
func TestManyRecoveriesOfAPartlyLostTransactionEnd(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	cluster, holders, kept, name := ownersApart(t)
	clients := make([]*rowlock.Client, 20)
	for i := range clients {
		clients[i] = dial(t, cluster)
	}
	prepare(t, clients[0], name, 0, kept)
	restartHolders(t, cluster, holders)
	var starts errgroup.Group
	for _, c := range clients {
		starts.Go(func() error {
			return c.Recover(aWhile(t), func(ctx context.Context) error { return relockKey1(ctx, c, name, 0, kept) })
		})
	}
	wantErr(t, starts.Wait(), nil)
	wantHeld(t, clients[0], 0, 1)
	wantHeld(t, clients[0], kept, 1)
}

func TestRecoverStartsOverAfterAFurtherLoss(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	cluster, holders, _, name := ownersApart(t)
	c := dial(t, cluster)
	prepare(t, c, name, 0)
	restartHolders(t, cluster, holders)
	waiting := rival(t, c, 0)
	var rounds atomic.Int32
	wantErr(t, c.Recover(t.Context(), func(ctx context.Context) error {
		err := relockKey1(ctx, c, name, 0)
		if rounds.Add(1) == 1 {
			stale := closeCluster(t, c)
			restartHolders(t, cluster, settledNodesOf(t, cluster, 0))
			if closeCluster(t, c) == stale {
				t.Error("the closure has kept its name")
			}
		}
		return err
	}), nil)
	if wantWaiting(t, waiting); rounds.Load() != 2 {
		t.Errorf("the recovery has run %d times", rounds.Load())
	}
}

// settledNodesOf is nodesOf once the shards are spread evenly over five nodes, so that none is about to move.
func settledNodesOf(t *testing.T, cluster *local.Cluster, table rowlock.Table) []int {
	t.Helper()
	var before []int
	localtest.Eventually(t, "the shard stays where it is", func() bool {
		time.Sleep(2 * time.Second)
		status, _ := api.Client{}.Status(t.Context(), cluster.Seeds()[0])
		even := len(status.Nodes) == 5 && !slices.ContainsFunc(status.Nodes, func(n api.NodeStatus) bool { return len(n.Shards) != 1 || !n.Coordinator })
		was := before
		before = nodesOf(t, cluster, table)
		return even && slices.Equal(was, before)
	})
	return before
}
