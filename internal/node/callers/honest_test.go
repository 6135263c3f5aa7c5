package callers_test

import (
	"errors"
	"regexp"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"rowlock"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// A fleet behind one certificate and one address takes over half of the node's room for links, and for open transactions.
// A quota for each caller would refuse it.
func TestCallersWhoShareACertificateMayUseMostOfANode(t *testing.T) {
	suite.Long(t)
	const links, connections, txnsEach, lease = 300, 50, 40, 10 * time.Minute
	cluster := localtest.Start(t, local.Config{TLS: true, LockMemory: 64 << 20})
	node, certs, ctx := cluster.Nodes()[0], cluster.Certs("client"), t.Context()
	var held []*rowlock.Txn
	for i := range int64(links) {
		client, err := rowlock.Dial(ctx, []string{node.Addr}, rowlock.WithCerts(certs), rowlock.WithLease(lease))
		check(t, err)
		defer client.Close()
		held = append(held, client.Begin())
		_, err = held[i].Lock(ctx, heldTable, rowlock.Exclusive, rowlock.Int(i))
		check(t, err)
	}
	var all sync.WaitGroup
	for i := range int64(connections) {
		locks := pb.NewLocksClient(webClient(certs, true), "https://"+node.HTTP, connect.WithGRPC())
		all.Go(func() {
			for n := range int64(txnsEach) {
				begun, err := locks.Begin(ctx, &pb.BeginRequest{LeaseMs: uint32(lease.Milliseconds())})
				if err == nil {
					_, err = locks.Lock(ctx, exclusive(begun.Txn, workTable, i*txnsEach+n))
				}
				if err != nil {
					t.Errorf("transaction %d of connection %d: %v", n, i, err)
					return
				}
			}
		})
	}
	all.Wait()
	for _, txn := range held {
		check(t, errors.Join(txn.Validate(ctx), txn.Release(ctx)))
	}
	limited := regexp.MustCompile(`rowlock_caller_limited_total.*(refused|evicted).*`).FindString(newBystanders(t, node, certs).scrape())
	if limited != "" {
		t.Error(limited)
	}
}
