package clustertest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// preparedRows is one for each of a cluster's shards, by default.
const preparedRows = 64

func nameOfRow(table int) string { return fmt.Sprint("xid-", table) }

// prepareEverywhere leaves a prepared transaction with key 1 of each table, and no client.
func prepareEverywhere(t *testing.T, cluster *local.Cluster) {
	t.Helper()
	c := dial(t, cluster)
	defer c.Close()
	for table := range preparedRows {
		prepare(t, c, nameOfRow(table), rowlock.Table(table))
	}
}

// sendRivals keeps asking for every prepared row, until stop is called.
func sendRivals(t *testing.T, cluster *local.Cluster) (stop func()) {
	c := dial(t, cluster)
	ctx, cancel := context.WithCancel(t.Context())
	var rivals sync.WaitGroup
	for table := range rowlock.Table(preparedRows) {
		rivals.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				txn := c.Begin()
				_, err := txn.TryLock(ctx, table, rowlock.Exclusive, rowlock.Int(1))
				if _ = txn.Release(ctx); err == nil {
					t.Errorf("a rival is granted the prepared row of table %v", table)
					return
				}
			}
		})
	}
	stop = func() { cancel(); rivals.Wait() }
	t.Cleanup(stop)
	return stop
}

func statusOf(t *testing.T, cluster *local.Cluster, node int) api.Status {
	s, _ := api.Client{}.Status(soon(t), cluster.Seeds()[node])
	return s
}

func awaitReady(t *testing.T, cluster *local.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	wantErr(t, cluster.WaitReady(ctx), nil)
}

// loseHolders ends or pauses the owner and the standby of a table together. It returns them, once a shard has no owner.
func loseHolders(t *testing.T, cluster *local.Cluster, coordinators int, signal syscall.Signal) (holders []int) {
	t.Helper()
	table := rowlock.Table(0)
	for holders = nodesOf(t, cluster, table); slices.Max(holders) < coordinators || slices.Contains(holders, 0); holders = nodesOf(t, cluster, table) {
		table++
	}
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, signal} {
		wantErr(t, errors.Join(cluster.Signal(holders[0], signal), cluster.Signal(holders[1], signal)), nil)
	}
	eventually(t, "a shard has no owner", func() bool { return len(statusOf(t, cluster, 0).Lost) > 0 })
	return holders
}

func TestPreparedLocksOutliveTheIncarnationsOfTheirHolders(t *testing.T) {
	suite.Long(t)
	pauseHolders := func(t *testing.T, cluster *local.Cluster, coordinators int) {
		holders := loseHolders(t, cluster, coordinators, syscall.SIGSTOP)
		wantErr(t, cluster.Kill(holders[0]), nil)
		wantErr(t, errors.Join(cluster.StartNode(holders[0]), cluster.Signal(holders[1], syscall.SIGCONT)), nil)
	}
	coordinatorsOwnNothing := func(ownersFlags ...string) func(int) []string {
		return func(i int) []string {
			if i < 3 {
				return []string{"--capacity", "0"}
			}
			return ownersFlags
		}
	}
	for name, test := range map[string]struct {
		config local.Config
		etcd   bool
		fault  func(*testing.T, *local.Cluster)
	}{
		"one holder is paused, and the other restarts": {
			config: local.Config{Nodes: 5, Coordinators: 3},
			fault:  func(t *testing.T, cluster *local.Cluster) { pauseHolders(t, cluster, 3) },
		},
		"likewise beside an external etcd": {
			config: local.Config{Nodes: 7}, etcd: true,
			fault: func(t *testing.T, cluster *local.Cluster) { pauseHolders(t, cluster, 0) },
		},
		"the coordinators restart, beside scratch owners": {
			config: local.Config{Nodes: 6, Coordinators: 3, Args: coordinatorsOwnNothing("--scratch")},
			fault: func(t *testing.T, cluster *local.Cluster) {
				for _, step := range []func(int) error{cluster.Kill, cluster.StartNode} {
					wantErr(t, errors.Join(step(0), step(1), step(2)), nil)
				}
			},
		},
		"an operator recovers a lost quorum": {
			config: local.Config{Nodes: 7, Coordinators: 3, Args: coordinatorsOwnNothing()},
			fault: func(t *testing.T, cluster *local.Cluster) {
				eventually(t, "all are keepers", func() bool {
					lists := statusOf(t, cluster, 0).Keepers.Lists()
					return len(lists) == 1 && len(lists[0]) == 7
				})
				wantErr(t, errors.Join(cluster.Kill(1), cluster.Kill(2)), nil)
				seeds := cluster.Seeds()
				recovery := api.Recover{Coordinators: []string{seeds[0], seeds[3], seeds[4]}, Stopped: []string{"n1", "n2"}}
				localtest.Eventually(t, "the recovery is accepted", func() bool {
					_, err := api.Client{}.Recover(t.Context(), seeds[0], recovery)
					return err == nil
				})
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			if test.etcd {
				test.config.Etcd = etcdtest.Start(t)
			}
			cluster := localtest.Start(t, test.config)
			prepareEverywhere(t, cluster)
			stopRivals := sendRivals(t, cluster)
			test.fault(t, cluster)
			awaitReady(t, cluster)
			c := dial(t, cluster)
			var attached []*rowlock.Txn
			for table := range preparedRows {
				wantHeld(t, c, rowlock.Table(table), 1)
				txn, err := c.Attach(soon(t), nameOfRow(table))
				if err != nil {
					t.Fatal(err)
				}
				attached = append(attached, txn)
			}
			stopRivals()
			release(t, attached...)
			for table := range rowlock.Table(preparedRows) {
				wantFree(t, c, table, 1)
			}
		})
	}
}

func TestAShardWhoseHoldersHaveBothLostTheirLogsWaitsForAnOperator(t *testing.T) {
	suite.Long(t)
	cluster := localtest.Start(t, local.Config{Nodes: 5, Coordinators: 3})
	prepareEverywhere(t, cluster)
	sendRivals(t, cluster)
	holders := loseHolders(t, cluster, 3, syscall.SIGKILL)
	for _, node := range holders {
		<-cluster.Ended(node)
		loseLog(t, cluster, node)
		wantErr(t, cluster.StartNode(node), nil)
	}
	var status api.Status
	eventually(t, "the holders are back, and all other shards serve", func() bool {
		status = statusOf(t, cluster, 0)
		return status.AwaitsRecovery && len(status.Nodes) == 5 && len(status.Unanswered) == 0 && !strings.Contains(status.Problem, "not joined")
	})
	for _, want := range []string{fmt.Sprint("n", holders[0]), fmt.Sprint("n", holders[1]), "rowlock close", "rowlock reopen"} {
		if !strings.Contains(status.Problem, want) {
			t.Errorf("the status does not say %q: %s", want, status.Problem)
		}
	}
}

// A node with all the shards is its own only holder. Only a stop without prepared locks clears its marks.
func TestAnOnlyNodeRestartsOpenWithoutItsLogIfItStoppedWithoutPreparedLocks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		releases bool
		signal   syscall.Signal
		lost     int
	}{
		"stopped after the release":  {true, syscall.SIGTERM, 0},
		"stopped before the release": {false, syscall.SIGTERM, 1},
		"killed":                     {true, syscall.SIGKILL, 1},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := localtest.Start(t, local.Config{Nodes: 1, Shards: 1})
			c := dial(t, cluster)
			if txn := prepare(t, c, "xid", 1); test.releases {
				release(t, txn)
			}
			c.Close()
			wantErr(t, cluster.Signal(0, test.signal), nil)
			<-cluster.Ended(0)
			loseLog(t, cluster, 0)
			wantErr(t, cluster.StartNode(0), nil)
			var status api.Status
			eventually(t, "the node is back", func() bool {
				status = statusOf(t, cluster, 0)
				return status.Ready || status.AwaitsRecovery
			})
			if len(status.Lost) != test.lost {
				t.Errorf("the status is %q, with the lost shards %v", status.Problem, status.Lost)
			}
			if locks, err := (api.Client{}).Locks(soon(t), cluster.Seeds()[0], api.Query{}); err != nil || len(locks.Unanswered) != test.lost {
				t.Errorf("a list of the locks lacks the answers of %q: %v", locks.Unanswered, err)
			}
		})
	}
}

// The second coordinator to stop ends the quorum, and the owner that stops after it can write nothing.
func TestNodesStoppedInTurnRestartOpenWithoutPreparedLocks(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 3, Shards: 6})
	c := dial(t, cluster)
	for table := range 6 {
		release(t, prepare(t, c, nameOfRow(table), rowlock.Table(table)))
	}
	c.Close()
	for node := range 3 {
		wantErr(t, cluster.Signal(node, syscall.SIGTERM), nil)
		<-cluster.Ended(node)
		loseLog(t, cluster, node)
	}
	for node := range 3 {
		wantErr(t, cluster.StartNode(node), nil)
	}
	var status api.Status
	eventually(t, "the cluster is back", func() bool {
		status = statusOf(t, cluster, 0)
		return status.Ready || status.AwaitsRecovery
	})
	if !status.Ready {
		t.Error(status.Problem)
	}
}
