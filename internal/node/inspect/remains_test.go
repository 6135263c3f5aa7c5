package inspect_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// leaveRemains has a client leave so many prepared branches, each with a key, that list a home which has none.
// The cluster has one node and two shards. It returns the table and the keys.
func (s *scene) leaveRemains(name string, count int) (rowlock.Table, []rowlock.Key) {
	table, token := rowlock.Table(1-wire.Home(name, 2)), make([]byte, wire.TokenLen)
	at, err := s.Owner(s.Context(), s.addr, table.String())
	s.must(err)
	socket, err := net.Dial("tcp", s.addr)
	s.must(err)
	conn, err := transport.Client(s.Context(), socket, nil)
	s.must(err)
	defer conn.Close()
	ask := func(r *wire.Request) {
		r.Id, r.Shard, r.Epoch = 1, uint32(at.Shard), at.Epoch
		conn.Queue(r)
		conn.Flush()
		for reply := new(wire.Reply); reply.Id == 0; {
			message, err := conn.Read()
			if s.must(errors.Join(err, reply.UnmarshalVT(message))); reply.Status != wire.Status_OK {
				s.Fatal(reply)
			}
		}
	}
	ask(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: token, Generation: 1, LeaseNs: int64(time.Minute)}})
	var keys []rowlock.Key
	for txn := uint64(1); len(keys) < count; txn++ {
		ask(&wire.Request{Op: wire.Op_PREPARE, Txn: txn, Prepared: &wire.Prepared{
			Name: name, Txn: &wire.TxnID{Client: wire.ClientID(token), Seq: txn}, IdProof: wire.IDProof(token), Tickets: wire.TicketsOf(0, 0, 1), Creates: true,
		}})
		keys = append(keys, rowlock.Int(int64(txn)))
		ask(&wire.Request{Op: wire.Op_LOCK, Txn: txn, Call: 1, Floor: 1, Table: uint64(table), Mode: uint32(keyspace.Exclusive), Keys: keyspace.Pack(nil, keys[txn-1:])})
	}
	return table, keys
}

// Rule 27.8. The deadline is four times what that allows, for the sake of busy machines.
func TestThousandsOfRemainsGoAsSoonAsOne(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	s := newScene(t, localtest.Start(t, local.Config{Nodes: 1, Shards: 2}))
	table, keys := s.leaveRemains("x", 4000)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := s.client.Begin().Lock(ctx, table, rowlock.Exclusive, keys...)
	s.must(err)
}

func TestKillByNameEndsTheTransactionThatHasItAndNotOlderRemains(t *testing.T) {
	t.Parallel()
	s := newScene(t, localtest.Start(t, local.Config{Nodes: 1, Shards: 2}))
	s.leaveRemains("x", 1)
	txn := s.client.Begin()
	s.must(txn.Prepare(t.Context(), "x"))
	s.kill("x", 1)()
	if err := txn.Validate(t.Context()); !errors.Is(err, rowlock.ErrAborted) {
		t.Errorf("Validate got %v", err)
	}
}
