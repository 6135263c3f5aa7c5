package server

import (
	"bytes"
	"errors"
	"runtime"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"rowlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
)

// as opens a link for the client with the given number.
func (r *rig) as(client int) *rawLink {
	l, own := r.connect(), make([]byte, wire.TokenLen)
	own[0], own[1], own[2] = 1, byte(client), byte(client>>8)
	l.send(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: own, Generation: 1, LeaseNs: int64(time.Minute)}})
	return l
}

// settle returns once the node has handled all that was sent.
func (l *rawLink) settle() {
	l.send(&wire.Request{Op: wire.Op_PING})
	l.await(wire.Kind_PONG)
}

// padded returns m with a field that no version knows, which protobuf keeps and passes on.
func padded[M interface{ UnmarshalVT([]byte) error }](m M, bytes int) M {
	_ = m.UnmarshalVT(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, bytes)))
	return m
}

func TestNoRequestReachesAnotherClientsTransaction(t *testing.T) {
	r := newRig(t)
	l, victim := r.hello(1), r.txn.ID()
	for op := wire.Op_RESUME; op <= wire.Op_PROGRESS; op++ {
		for epoch := range uint64(3) {
			for id := range uint64(3) {
				request := lockRequest(victim.Seq, id, keyspace.Int(1))
				request.Op, request.Epoch, request.Manner, request.LastCall = op, epoch, wire.Manner_NO_WAIT, 9
				request.Holder, request.Priority, request.Txns = true, 1<<62, []uint64{victim.Seq}
				l.send(request)
			}
		}
	}
	l.settle()
	// Nor does the id that everyone can see stand in for the token.
	impostor, guess := r.connect(), protowire.AppendFixed64(make([]byte, 8), victim.Client)
	impostor.send(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: guess, Generation: 1 << 62, LeaseNs: int64(time.Second)}})
	impostor.send(&wire.Request{Op: wire.Op_RELEASE, Txn: victim.Seq, Id: 1, Epoch: 1})
	impostor.await(wire.Kind_ANSWER)
}

func TestATransactionMayHaveOnlySoManyCallsWaiting(t *testing.T) {
	r := newRigOf(t, Config{LockMemory: 256 << 20})
	holder, txn := r.client.Begin(), r.client.Begin()
	_, err := holder.Lock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(2))
	r.must(err)
	outcomes := make(chan error, wire.MaxWaiting+1)
	for i := range cap(outcomes) {
		// The node shares this process, and would be starved by so many goroutines that were all ready at once.
		for i%500 == 0 && r.server.Stats().Waiters < i && len(outcomes) == 0 {
			time.Sleep(time.Millisecond)
		}
		go func() {
			_, err := txn.Lock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(2))
			outcomes <- err
		}()
	}
	select {
	case err := <-outcomes:
		if !errors.Is(err, rowlock.ErrLimit) || !strings.Contains(err.Error(), "calls waiting") {
			t.Fatalf("the call past the limit got %v", err)
		}
	case <-time.After(time.Minute):
		t.Fatal("no call was refused")
	}
	_, err = txn.Lock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(3)) // one that need not wait
	r.must(errors.Join(err, holder.Release(t.Context())))
	for range wire.MaxWaiting {
		r.must(<-outcomes)
	}
}

// Memory is scarce, and a caller's links ask without end and read nothing. What is left would be enough for a few of them.
func TestUnreadRepliesLeaveMemoryForShortTransactions(t *testing.T) {
	const lockMemory, hogs = 8 << 20, 6
	r := newRigOf(t, Config{LockMemory: lockMemory})
	var links []*rawLink
	for client := range hogs {
		links = append(links, r.as(client))
		links[client].settle()
	}
	r.server.memory.Reserve(lockMemory/100*93 - r.server.memory.Used())
	for _, l := range links {
		go func() {
			for t.Context().Err() == nil {
				for range 1000 {
					l.conn.Queue(&wire.Request{Op: wire.Op_PING})
				}
				l.conn.Flush()
				l.conn.AwaitSent()
				time.Sleep(time.Millisecond)
			}
		}()
	}
	stillRead := func() (n int) {
		r.server.mu.Lock()
		defer r.server.mu.Unlock()
		for l := range r.server.links {
			if l.conn.Unsent() <= congestedBytes {
				n++
			}
		}
		return n
	}
	for stillRead() > 1 { // the rig's own client
		time.Sleep(10 * time.Millisecond)
	}
	_, err := r.client.Begin().Lock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(7))
	r.must(err)
}

func heap() int64 {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestWhatAClientMakesANodeKeepIsCharged(t *testing.T) {
	var keys []keyspace.Key
	for i := range 1500 {
		keys = append(keys, keyspace.Int(int64(100+i)))
	}
	for name, attack := range map[string]func(l *rawLink, txn uint64){
		"a padded call that waits": func(l *rawLink, txn uint64) {
			request := lockRequest(txn, 1, keyspace.Int(1))
			request.Holder = true
			l.send(padded(request, 16_000))
		},
		"picks that were rolled back": func(l *rawLink, txn uint64) {
			for id := range uint64(2) {
				request := lockRequest(txn, 1+2*id, keys...)
				request.Shape, request.Manner, request.Limit = wire.Shape_PICK, wire.Manner_NO_WAIT, uint32(len(keys))
				l.send(request)
				l.send(&wire.Request{Op: wire.Op_UNDO, Txn: txn, LastCall: 9, Id: 2 + 2*id, Epoch: 1})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			l := r.hello(1)
			heapBefore, before := heap(), r.server.Stats().Memory
			for txn := range uint64(200) {
				attack(l, 1+txn)
				l.settle()
			}
			if grown, charged := heap()-heapBefore, r.server.Stats().Memory-before; grown > charged+1<<20 {
				t.Errorf("the heap grew by %d bytes, and %d were charged", grown, charged)
			}
			for txn := range uint64(200) {
				l.send(&wire.Request{Op: wire.Op_RELEASE, Txn: 1 + txn, Id: 9, Epoch: 1})
			}
			l.settle()
			if left := r.server.Stats().Memory - before; left > 256<<10 {
				t.Errorf("%d bytes are still charged", left)
			}
		})
	}
}

func TestIdleLinksLeaveRoomForLocksAndNewcomers(t *testing.T) {
	const memory = 4 << 20
	r := newRigOf(t, Config{LockMemory: memory})
	for client := range 2 * memory / transport.Footprint(false) {
		r.as(client).conn.Read()
	}
	if text := r.as(1000).await(wire.Kind_REFUSED).Text; !strings.Contains(text, "lock memory") {
		t.Errorf("the refusal says %q", text)
	}
	if peak := r.server.Stats().PeakMemory; peak > memory*6/10 {
		t.Errorf("links took %d of %d bytes", peak, memory)
	}
	time.Sleep(silence + 100*time.Millisecond)
	newcomer, err := rowlock.Dial(t.Context(), []string{r.addr})
	r.must(err)
	defer newcomer.Close()
	_, err = newcomer.Begin().Lock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(2))
	r.must(err)
}

func TestLimitsSayWhatWasPassed(t *testing.T) {
	r := newRigOf(t, Config{MaxTxns: 2})
	second, third := r.client.Begin(), r.client.Begin()
	_, err := second.Lock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(2))
	r.must(err)
	if _, err := third.Lock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(3)); !errors.Is(err, rowlock.ErrLimit) || !strings.Contains(err.Error(), "--max-txns") {
		t.Errorf("a third transaction got %v", err)
	}
	r.must(second.Release(t.Context()))
	_, err = third.Lock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(3))
	r.must(errors.Join(err, third.Release(t.Context())))
}

// Six bytes ask for the routes of every shard.
func TestAskingForLongListsStaysWithinLockMemory(t *testing.T) {
	const memory = 16 << 20
	r := newRigOf(t, Config{LockMemory: memory, Shards: keyspace.MaxShards})
	var routes []Route
	for shard := range keyspace.MaxShards {
		routes = append(routes, Route{Shard: shard, Epoch: 1, Addr: r.addr})
	}
	r.server.SetRoutes(routes)
	before, lookups := heap(), bytes.Repeat([]byte{0, 0, 0, 2, 8, byte(wire.Op_LOOKUP)}, 1000)
	for client := range 6 {
		l := r.as(client)
		l.await(wire.Kind_WELCOME)
		l.socket.Write(lookups)
	}
	for range 20 {
		time.Sleep(50 * time.Millisecond)
		if grown := r.heapAtRest() - before; grown > memory {
			t.Fatalf("the heap grew by %d bytes", grown)
		}
	}
}

// heapAtRest holds the links still. Go counts all that is allocated during a collection as live, garbage too.
func (r *rig) heapAtRest() int64 {
	r.server.unwritten.mu.Lock() // each turn ends there, once something is listed
	defer r.server.unwritten.mu.Unlock()
	r.server.unwritten.any.Store(true)
	return heap()
}

// A short request can take long, as the rollback of a million locks does. Here the table's limits are slow to look up.
func TestARunOfSlowRequestsCostsNobodyTheirLocks(t *testing.T) {
	r := newRig(t)
	r.server.SetLimits(func(table keyspace.Table) held.Limits {
		if table == 7 {
			time.Sleep(40 * time.Millisecond)
		}
		return held.Limits{Budget: 100, ExactLimit: 100}
	})
	l := r.hello(1)
	for id := range uint64(64) {
		request := lockRequest(1, 1+id, keyspace.Int(int64(id)))
		request.Table = 7
		l.conn.Queue(request)
	}
	l.settle()
	r.must(r.txn.Err())
}

// The offender fills lock memory with transactions, and what is left with links. It also takes whatever a broken link frees.
func TestAHolderCanComeBackToANodeWhoseMemoryIsFull(t *testing.T) {
	r := newRigOf(t, Config{LockMemory: 4 << 20})
	holder, offender := r.hello(1), r.as(0)
	holder.send(lockRequest(1, 1, keyspace.Int(2)))
	holder.await(wire.Kind_ANSWER)
	for txn, status := uint64(10), wire.Status_OK; status == wire.Status_OK; txn++ {
		offender.send(lockRequest(txn, txn, keyspace.Int(int64(txn))))
		status = offender.await(wire.Kind_ANSWER).Status
	}
	client := 0
	fillWithLinks := func() {
		for reply := new(wire.Reply); reply.Kind != wire.Kind_REFUSED; {
			client++
			message, err := r.as(client).conn.Read()
			r.must(errors.Join(err, reply.UnmarshalVT(message)))
		}
	}
	fillWithLinks()
	holder = r.hello(2) // the node has not noticed that the first has broken
	holder.conn.Close()
	for range 10 {
		time.Sleep(50 * time.Millisecond)
		fillWithLinks()
	}
	holder = r.hello(3)
	holder.send(&wire.Request{Op: wire.Op_RESUME, Txns: []uint64{1}, Id: 2, Epoch: 1})
	if lost := holder.await(wire.Kind_ANSWER).Lost; len(lost) != 0 {
		t.Errorf("the holder has lost %v", lost)
	}
	if stats := r.server.Stats(); stats.PeakMemory > 4<<20 {
		t.Errorf("the node spent %d bytes", stats.PeakMemory)
	}
	for txn := range uint64(5000) { // the rig's last check needs room
		offender.send(&wire.Request{Op: wire.Op_RELEASE, Txn: txn, Id: 1 << 20, Epoch: 1})
	}
	offender.settle()
}
