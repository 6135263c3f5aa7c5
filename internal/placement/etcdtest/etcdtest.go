// Package etcdtest runs a real etcd of one member inside a test.
package etcdtest

import (
	"context"
	"log/slog"
	"testing"

	"google.golang.org/grpc/credentials/insecure"

	"rowlock/internal/lab/local"
	"rowlock/internal/placement/coordinator"
	"rowlock/internal/placement/record"
	"rowlock/internal/placement/store"
)

// Start returns the address of an empty etcd that lasts until the test ends.
func Start(t testing.TB) string {
	t.Helper()
	ports, claim, err := local.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	k := coordinator.New(coordinator.Config{
		Dir: t.TempDir(), Self: record.Node{Etcd: ports.Etcd, Peer: ports.Peer}, ListenEtcd: ports.Etcd, ListenPeer: ports.Peer,
		Roster: func() (record.Roster, <-chan struct{}) { return record.Roster{}, nil },
		Log:    slog.New(slog.DiscardHandler),
	})
	if err := k.Found(ports.Peer); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		ended, end := context.WithCancel(context.Background())
		end()
		k.Run(ended)
		claim.Close()
	})
	return ports.Etcd
}

// Store returns a store of the given members, which lasts until the test ends.
func Store(t testing.TB, addrs ...string) *store.Store {
	s := store.New(insecure.NewCredentials())
	s.SetMembers(addrs)
	t.Cleanup(s.Close)
	return s
}
