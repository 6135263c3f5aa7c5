package gateway_test

import (
	"testing"
	"time"

	"rowlock"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// A node that holds a settlement has a longer lease. After a KeepAlive has promised that, the answer to a grant at another node is held back.
func TestACallerIsNotIdleWhileItsAnswerIsHeldBack(t *testing.T) {
	suite.Long(t)
	cluster := localtest.Start(t, local.Config{Nodes: 3, Env: []string{"ROWLOCK_IDLE_LIMIT=1s"}})
	locks, client := locksAt(t, cluster.Nodes()[0].HTTP), native(t, cluster)
	settled, other := newTable(), newTable()
	for ownerOf(t, cluster, other) == ownerOf(t, cluster, settled) {
		other = newTable()
	}
	var rows []rowlock.Key
	for row := range int64(20_000) {
		rows = append(rows, rowlock.Int(100+row))
	}
	must(client.Begin().Lock(soon(t), rowlock.Table(settled), rowlock.Exclusive, rows...))(t)
	for key := range int64(5) {
		txn := begin(t, locks, minute)
		must(locks.Lock(soon(t), exclusive(txn, settled, key)))(t)
		granted := rival(t, client.Begin(), settled, key)
		time.Sleep(300 * time.Millisecond)
		renew(t, locks, txn)
		sent := time.Now()
		must(locks.Lock(soon(t), exclusive(txn, other, key)))(t)
		answered := time.Now()
		time.Sleep(900 * time.Millisecond)
		if _, err := locks.Validate(soon(t), &pb.ValidateRequest{Txn: txn}); err != nil {
			t.Fatalf("%v after an answer that took %v: %v", time.Since(answered), answered.Sub(sent), err)
		}
		must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: txn}))(t)
		granted()
	}
}
