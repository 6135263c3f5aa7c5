package node_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
)

func TestASingleNodeSaysWhatToTypeOnlyIfItHasLostPreparedLocks(t *testing.T) {
	t.Parallel()
	c := cluster{TB: t}
	p := c.newProcess()
	advises := func() bool {
		log, _ := os.ReadFile(p.log)
		return strings.Contains(string(log), "rowlock reopen --addr "+p.addr+" $(rowlock close --addr "+p.addr+")")
	}
	p.run("--single", "--shards", "2").awaitReady(1)
	c.hold(c.dialSeeds(p.addr), 1)
	p.kill()
	if p.run("--single").awaitReady(1); advises() {
		t.Error("a node that has never prepared asks for a recovery")
	}
	txn, _ := c.hold(c.dialSeeds(p.addr), 1)
	c.must(txn.Prepare(t.Context(), "xid"))
	p.kill()
	if p.run("--single").awaitReady(1); advises() {
		t.Error("a node that has its log asks for a recovery")
	}
	_, err := c.dialSeeds(p.addr).Attach(t.Context(), "xid")
	c.must(err)
	p.kill()
	p.run("--single", "--closed")
	c.eventually("the node says what to type", advises)
	client := c.dialSeeds(p.addr)
	if _, err := client.Begin().TryLock(t.Context(), 2, rowlock.Exclusive, rowlock.Int(1)); !errors.Is(err, rowlock.ErrUnavailable) {
		t.Errorf("before the recovery, a call ends with %v", err)
	}
	c.must(client.Recover(t.Context(), func(ctx context.Context) error {
		if _, err := client.Attach(ctx, "xid"); !errors.Is(err, rowlock.ErrNotFound) {
			t.Errorf("Attach says %v", err)
		}
		return nil
	}))
	p.awaitReady(1)

	txn, _ = c.hold(client, 1)
	c.must(txn.Prepare(t.Context(), "lost"))
	p.kill()
	c.must(os.Remove(filepath.Join(p.dir, "prepared.db")))
	p.run("--single")
	c.eventually("the node without its log says what to type", advises)
	c.must(c.dialSeeds(p.addr).Recover(t.Context(), func(context.Context) error { return nil }))
	p.awaitReady(1)
}

func TestAForcedRecoveryStartsClosed(t *testing.T) {
	t.Parallel()
	for name, row := range map[string]struct{ prepared, flag bool }{
		"not if it has never prepared": {}, "if it has ever prepared": {prepared: true}, "if it is told to": {flag: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Config{Nodes: 3, Coordinators: 3, Shards: 2})
			client := c.dialVia(2)
			if row.prepared {
				txn, _ := c.hold(client, 1)
				c.must(txn.Prepare(t.Context(), "xid"))
				c.eventually("n2 has saved that", func() bool { return c.hello(c.addr(2)).Disk.EverMarked })
			}
			c.lose(0, 1)
			recovery := onto(c.addr(2), "n0", "n1")
			recovery.Closed = row.flag
			founded := c.recoverVia(2, recovery)
			var status api.Status
			c.eventually("every shard serves", func() bool {
				status, _ = c.admin.Status(t.Context(), c.addr(2))
				return status.Cluster == founded.Cluster && status.Serving == 2
			})
			if !founded.Forced || status.Closed != (row.prepared || row.flag) {
				t.Fatalf("forced: %t; closed: %t", founded.Forced, status.Closed)
			}
			c.must(client.Recover(t.Context(), func(ctx context.Context) error { // a client of the cluster before
				if _, err := client.Attach(ctx, "xid"); !errors.Is(err, rowlock.ErrNotFound) {
					t.Errorf("Attach says %v", err)
				}
				return nil
			}))
			c.hold(client, 1)
		})
	}
}
