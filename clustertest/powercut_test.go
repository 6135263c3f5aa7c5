package clustertest

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"rowlock"
	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// cutPower kills every node, and starts them all again. meanwhile, unless nil, is called for each while it is down.
func cutPower(t testing.TB, cluster *local.Cluster, meanwhile func(node int)) {
	t.Helper()
	wantErr(t, cluster.KillAll(), nil)
	for i := range cluster.Nodes() {
		if meanwhile != nil {
			meanwhile(i)
		}
		wantErr(t, cluster.StartNode(i), nil)
	}
}

func loseLog(t testing.TB, cluster *local.Cluster, node int) {
	t.Helper()
	wantErr(t, os.RemoveAll(cluster.PreparedLog(node)), nil)
}

// A book is transactions that have been prepared with key n of two tables each. Those with an even n have been released.
type book struct {
	t       *testing.T
	cluster *local.Cluster
	ids     []rowlock.TxnID
	fence   int64 // the highest so far
}

const bookTables = 6

func (*book) tables(n int) [2]rowlock.Table {
	return [2]rowlock.Table{rowlock.Table(n % bookTables), rowlock.Table((n + 1 + n/bookTables%2) % bookTables)}
}

// add prepares so many more, and then releases those with an even number, earlier ones too.
func (b *book) add(more int) {
	c := dial(b.t, b.cluster)
	defer c.Close()
	var even []*rowlock.Txn
	for range more {
		n, txn := len(b.ids), c.Begin()
		for _, table := range b.tables(n) {
			b.fence = max(b.fence, lock(b.t, txn, table, rowlock.Exclusive, int64(n)).Fence)
		}
		wantErr(b.t, txn.Prepare(aWhile(b.t), nameOfRow(n)), nil)
		if b.ids = append(b.ids, txn.ID()); n%2 == 0 {
			even = append(even, txn)
		}
	}
	release(b.t, even...)
}

func (b *book) check() {
	b.t.Helper()
	awaitReady(b.t, b.cluster)
	c := dial(b.t, b.cluster)
	defer c.Close()
	var attaching errgroup.Group
	for n, id := range b.ids {
		for _, table := range b.tables(n) {
			if n%2 == 0 {
				wantFree(b.t, c, table, int64(n))
			} else {
				wantHeld(b.t, c, table, int64(n))
			}
		}
		attaching.Go(func() error {
			if txn, err := c.Attach(soon(b.t), nameOfRow(n)); n%2 == 0 {
				wantErr(b.t, err, rowlock.ErrNotFound)
			} else if err != nil || txn.ID() != id {
				return fmt.Errorf("%s is not back: %w", nameOfRow(n), err)
			}
			return nil
		})
	}
	wantErr(b.t, attaching.Wait(), nil)
	for table := range rowlock.Table(bookTables) {
		txn := c.Begin()
		if fence := lock(b.t, txn, table, rowlock.Exclusive, -1).Fence; fence <= b.fence {
			b.t.Errorf("table %v has the fence %d, after %d", table, fence, b.fence)
		}
		release(b.t, txn)
	}
}

func TestPreparedTransactionsAreBackAfterAFullStop(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	kill := func(b *book) { cutPower(b.t, b.cluster, nil) }
	// spoil has the log of node 1 replaced during the power cut. with is given that, and an old copy.
	spoil := func(with func(log, old []byte) []byte) func(*book) {
		return func(b *book) {
			path := b.cluster.PreparedLog(1)
			old, err := os.ReadFile(path)
			wantErr(b.t, err, nil)
			b.add(24)
			cutPower(b.t, b.cluster, func(node int) {
				if log, _ := os.ReadFile(path); node == 1 {
					wantErr(b.t, os.WriteFile(path, with(log, old), 0o600), nil)
				}
			})
		}
	}
	for name, test := range map[string]struct {
		nodes int
		etcd  bool
		stop  func(*book)
	}{
		"one node is killed":      {nodes: 1, stop: kill},
		"three are killed twice":  {nodes: 3, stop: func(b *book) { kill(b); b.check(); b.add(12); kill(b) }},
		"beside an external etcd": {nodes: 3, etcd: true, stop: kill},
		"they stop in turn": {nodes: 3, stop: func(b *book) {
			for node := range 3 {
				wantErr(b.t, b.cluster.Signal(node, syscall.SIGTERM), nil)
				<-b.cluster.Ended(node)
			}
			for node := range 3 {
				wantErr(b.t, b.cluster.StartNode(node), nil)
			}
		}},
		"one log is old":     {nodes: 3, stop: spoil(func(_, old []byte) []byte { return old })},
		"one log is empty":   {nodes: 3, stop: spoil(func(_, _ []byte) []byte { return nil })},
		"one log is damaged": {nodes: 3, stop: spoil(func(log, _ []byte) []byte { return bytes.ReplaceAll(log, []byte("xid-"), []byte("xie-")) })},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := local.Config{Nodes: test.nodes, Shards: bookTables}
			if test.etcd {
				config.Etcd = etcdtest.Start(t)
			}
			b := &book{t: t, cluster: localtest.Start(t, config)}
			b.add(24)
			test.stop(b)
			b.check()
		})
	}
}

// A folder in the file's place fails every write, as a full disk does.
func TestADiskThatTakesNothingIsLeftOut(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	b := &book{t: t, cluster: localtest.Start(t, local.Config{Nodes: 3, Shards: bookTables})}
	wantErr(t, os.Mkdir(b.cluster.PreparedLog(1), 0o700), nil)
	b.add(24)
	if s := statusOf(t, b.cluster, 0); !strings.Contains(s.Risk, "n1 cannot write its log") {
		t.Errorf("the status has the risk %q", s.Risk)
	}
	cutPower(t, b.cluster, nil)
	b.check()
}

// The log of node 1 takes nothing, and an old copy of node 0's is put back. Of three nodes, the third has stood in. Of two, none can.
func TestAnOldFolderIsNotBelievedBesideADiskThatIsLeftOut(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for _, nodes := range []int{2, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			b := &book{t: t, cluster: localtest.Start(t, local.Config{Nodes: nodes, Shards: bookTables})}
			wantErr(t, os.Mkdir(b.cluster.PreparedLog(1), 0o700), nil)
			b.add(24)
			old, err := os.ReadFile(b.cluster.PreparedLog(0))
			wantErr(t, err, nil)
			b.add(24)
			cutPower(t, b.cluster, func(node int) {
				if node == 0 {
					wantErr(t, os.WriteFile(b.cluster.PreparedLog(0), old, 0o600), nil)
				}
			})
			if nodes == 3 {
				b.check()
				return
			}
			eventually(t, "every shard awaits a recovery", func() bool {
				s := statusOf(t, b.cluster, 0)
				return len(s.Lost) == bookTables && strings.Contains(s.Problem, "no copy that can be trusted") && !slices.ContainsFunc(s.Lost, func(l api.LostShard) bool { return l.Returning })
			})
		})
	}
}

func TestALostShardWaitsForItsOtherFolder(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	cluster, holders, _, name := ownersApart(t)
	c := dial(t, cluster)
	prepare(t, c, name, 0)
	for _, signal := range []os.Signal{syscall.SIGSTOP, os.Kill} {
		for _, node := range holders {
			wantErr(t, cluster.Signal(node, signal), nil)
		}
	}
	<-cluster.Ended(holders[0])
	wantErr(t, cluster.StartNode(holders[0]), nil)
	var status api.Status
	eventually(t, "the first holder is back, and the shard still lost", func() bool {
		status = statusOf(t, cluster, holders[0])
		return status.AwaitsRecovery && !strings.Contains(status.Problem, "not joined")
	})
	for _, want := range []string{fmt.Sprint("waits for n", holders[1]), "rowlock close"} {
		if !strings.Contains(status.Problem, want) {
			t.Errorf("the status does not say %q: %s", want, status.Problem)
		}
	}
	wantErr(t, cluster.StartNode(holders[1]), nil)
	_, err := c.Attach(aWhile(t), name)
	wantErr(t, err, nil)
}

func TestAClusterThatNeverPreparesWritesNoLog(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 2, Shards: 2})
	txn := dial(t, cluster).Begin(rowlock.WithDurable())
	lock(t, txn, 0, rowlock.Exclusive, 1)
	release(t, txn)
	for node := range cluster.Nodes() {
		_, err := os.Stat(cluster.PreparedLog(node))
		wantErr(t, err, os.ErrNotExist)
	}
}
