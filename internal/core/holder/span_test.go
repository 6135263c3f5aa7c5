package holder_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// The test plays another call, which insists on the first part and has always gone by the time that this steps aside.
// Two real calls do that to each other only by a rare timing.
func TestACallDoesNotStepAsideInVainForEver(t *testing.T) {
	const first, second, mostSteps = keyspace.Table(0), keyspace.Table(1), 20
	w, _, b := newStage(t)
	a := w.addClient(3, advertised)
	a.Holder = holder.New(holder.Config{Token: bytes.Repeat([]byte{3}, wire.TokenLen), Seeds: []string{advertised}, Lease: holder.DefaultLease, StepsAsideAtOnce: true}, a)
	w.run(100 * time.Millisecond)
	b.lock(t, &holder.Txn{Seq: 1}, second)
	w.run(5 * time.Millisecond)

	txn, call, key := &holder.Txn{Seq: 1}, new(holder.Call), []keyspace.Key{keyspace.Int(1)}
	if err := call.SetLockAll(shards, []holder.Request{{Table: first, Mode: keyspace.Exclusive, Keys: key}, {Table: second, Mode: keyspace.Exclusive, Keys: key}}); err != nil {
		t.Fatal(err)
	}
	a.Start(txn, call, w.now)
	k := a.conns[0]
	sent := func(is func(*wire.Request) bool) *wire.Request {
		if i := slices.IndexFunc(k.up, is); i >= 0 {
			return k.up[i]
		}
		return nil
	}
	part := sent(func(r *wire.Request) bool { return r.Op == wire.Op_LOCK && keyspace.Table(r.Table) == first })
	for steps := 0; steps <= mostSteps; steps++ {
		w.run(3 * time.Millisecond)
		id := part.Id
		a.Receive(k.near, clientEnd{k}, &wire.Reply{Kind: wire.Kind_CONTESTED, Txn: txn.Seq, Shard: part.Shard, Id: id, Insists: true}, w.now)
		if part = sent(func(r *wire.Request) bool { return r.InPlaceOf == id }); part == nil {
			givenBack := sent(func(r *wire.Request) bool { return r.Op == wire.Op_WITHDRAW && r.Id == id }) != nil
			if steps < 2 || !givenBack {
				t.Errorf("it has stopped after %d steps, and given its part back: %t", steps, givenBack)
			}
			return
		}
	}
	t.Errorf("it has stepped aside in vain over %d times in a row", mostSteps)
}
