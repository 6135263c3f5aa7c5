package owner

import (
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

func watchFor(client byte, txn uint64) *wire.Request {
	holder := &wire.TxnID{Client: wire.ClientID(slices.Repeat([]byte{client}, wire.TokenLen)), Seq: txn}
	return &wire.Request{Op: wire.Op_WATCH, Epoch: 1, Limit: wire.MaxReturning, Obstacle: &wire.Obstacle{Wait: &wire.Wait{Holder: holder}}}
}

func TestAFloodOfWatchesTakesNoMemoryAndDelaysNobodyForLong(t *testing.T) {
	o := serving(t, time.Hour)
	stranger, _ := connect(o, 1, at(0))
	bystander, in := connect(o, 2, at(0))
	before := o.config.Memory.Used()
	for txn := range uint64(10_000) {
		o.Receive(stranger, watchFor(9, txn), at(0))
	}
	if taken := o.config.Memory.Used() - before; taken > 16<<10 {
		t.Errorf("the watches take %d bytes", taken)
	}
	o.Receive(bystander, watchFor(9, 1), at(0))
	for now := time.Duration(0); now < 500*time.Millisecond; now += time.Millisecond {
		o.Tick(at(now))
	}
	if !slices.ContainsFunc(in.replies, func(r *wire.Reply) bool { return r.Kind == wire.Kind_GONE }) {
		t.Error("the bystander's retries are still held back")
	}
}

func TestInventedWatchesOnManyLinksDelayOnlyTheirOwnCaller(t *testing.T) {
	o := serving(t, time.Hour)
	for client := range byte(50) {
		l, _ := connect(o, 2+client, at(0))
		l.Caller = "liar"
		for txn := range uint64(mostReturning) {
			o.Receive(l, watchFor(0, txn), at(0))
		}
	}
	bystander, in := connect(o, 1, at(0))
	o.Receive(bystander, watchFor(0, 1), at(0))
	for now := time.Duration(0); now < 10*time.Millisecond; now += time.Millisecond {
		o.Tick(at(now))
	}
	if in.last().Kind != wire.Kind_GONE {
		t.Error("the bystander's retries are still held back")
	}
}

// A stranger blocks one bystander and waits for another. Whatever it says of its progress, of yields and of watches,
// both keep their places, and nothing is left once all have gone.
func FuzzProgress(f *testing.F) {
	var seeds [][]byte
	add := func(r *wire.Request) {
		r.Txn, r.Epoch = 1, 1
		encoded, _ := r.MarshalVT()
		seeds = append(seeds, encoded)
	}
	for _, p := range []wire.Progress{-1, 0, 2, 3, 5, 6, 256 + 3} {
		add(&wire.Request{Op: wire.Op_PROGRESS, Progress: p})
	}
	for client := range byte(3) {
		add(watchFor(client, 1))
	}
	add(&wire.Request{Op: wire.Op_WATCH, Limit: 1 << 31})
	add(&wire.Request{Op: wire.Op_WATCHERS, Total: 1 << 31, Obstacle: watchFor(1, 1).Obstacle})
	add(&wire.Request{Op: wire.Op_YIELD})
	add(&wire.Request{Op: wire.Op_YIELD, Obstacle: &wire.Obstacle{Shard: 1 << 31, Wait: &wire.Wait{}}})
	add(&wire.Request{Op: wire.Op_ROLLBACK, Id: 3})
	key := keyspace.Pack(nil, []keyspace.Key{keyspace.Int(1)})
	add(&wire.Request{Op: wire.Op_UNLOCK, Id: 4, Keys: key})
	add(&wire.Request{Op: wire.Op_UNLOCK, Id: 4})
	for _, mode := range []uint32{uint32(keyspace.NoKeyUpdate), 5, 256 + 1} {
		add(&wire.Request{Op: wire.Op_LOCK, Id: 2, Level: 1, Mode: mode, Keys: key})
	}
	for _, a := range seeds {
		for _, b := range seeds {
			f.Add(a, b, a)
		}
	}
	f.Fuzz(func(t *testing.T, a, b, c []byte) {
		o := serving(t, time.Hour)
		var links [3]*Link // each waits for the one before, and the stranger is in the middle
		var inboxes [3]*inbox
		for i := range links {
			links[i], inboxes[i] = connect(o, byte(1+i), at(0))
			o.Receive(links[i], lockKey(int64(i), 1), at(0))
			wait := lockKey(int64(max(0, i-1)), 1)
			wait.Id = 2
			o.Receive(links[i], wait, at(0))
		}
		for i, message := range [][]byte{a, b, c} {
			var request wire.Request
			if now := at(time.Duration(i) * 150 * time.Millisecond); request.UnmarshalVT(message) == nil {
				o.Receive(links[1], &request, now)
				o.Tick(now)
			}
		}
		for _, i := range []int{0, 2} {
			failed := func(r *wire.Reply) bool {
				return r.Kind == wire.Kind_KILL || r.Kind == wire.Kind_WANTED || r.Kind == wire.Kind_ANSWER && r.Status != wire.Status_OK
			}
			if inboxes[i].closed || len(links[i].client.list) != 1 || slices.ContainsFunc(inboxes[i].replies, failed) {
				t.Fatalf("a bystander was told %v", inboxes[i].replies)
			}
		}
		for now := time.Minute; now < time.Minute+time.Second; now += 100 * time.Millisecond {
			for o.Tick(at(now)); o.Busy(); {
				o.Work(at(now))
			}
		}
		if stats := o.Stats(at(time.Hour / 2)); stats.Txns+stats.Waiters+len(o.returning) > 0 || stats.Memory != 0 || o.timers.next != &o.timers {
			t.Fatalf("left behind: %+v", stats)
		}
	})
}

// A connection has tens of kilobytes of buffers, which are charged only while it is open.
func TestWhatAClientLeavesBehindDoesNotKeepItsConnection(t *testing.T) {
	for _, leave := range []*wire.Request{lockKey(1, 1), watchFor(1, 1)} {
		o := serving(t, time.Hour)
		holder, _ := connect(o, 1, at(0))
		o.Receive(holder, lockKey(1, 1), at(0))
		l, in := connect(o, 2, at(0))
		conn := weak.Make(in)
		o.Receive(l, leave, at(0))
		o.Disconnect(l)
		runtime.GC()
		if conn.Value() != nil {
			t.Errorf("a %v keeps a closed connection in memory", leave.Op)
		}
		runtime.KeepAlive(o)
	}
}

func TestTheWatchesOfClosedLinksTakeNoMemoryAndDelayNobody(t *testing.T) {
	o := serving(t, time.Hour)
	bystander, in := connect(o, 1, at(0))
	o.Receive(bystander, lockKey(1, 1), at(0))
	before := o.config.Memory.Used()
	for client := range byte(100) {
		l, _ := connect(o, 2+client, at(0))
		o.Receive(l, watchFor(1, 1), at(0))
		for txn := range uint64(mostReturning) {
			o.Receive(l, watchFor(0, txn), at(0))
		}
		o.Disconnect(l)
	}
	o.Receive(bystander, watchFor(0, 1), at(0))
	for now := time.Duration(0); now < 50*time.Millisecond; now += time.Millisecond {
		o.Tick(at(now))
	}
	if in.last().Kind != wire.Kind_GONE {
		t.Error("the bystander's retries are still held back")
	}
	if taken := o.config.Memory.Used() - before; taken > watchBytes {
		t.Errorf("the watches take %d bytes", taken)
	}
}

func TestWatchesLeaveRoomForLinks(t *testing.T) {
	o := serving(t, time.Hour)
	l, in := connect(o, 1, at(0))
	o.Receive(l, lockKey(1, 1), at(0))
	for o.config.Memory.Admits(watchBytes) {
		o.config.Memory.Reserve(watchBytes)
	}
	o.Receive(l, watchFor(1, 1), at(0))
	if in.last().Kind != wire.Kind_GONE {
		t.Error("a watch was given memory that no transaction could have")
	}
}

// These requests take no lock memory, and come faster than the owner gets round to what they ask for.
func TestRepeatingARequestDoesNotPileUpWork(t *testing.T) {
	wait := lockKey(1, 1)
	fork, withdraw := &wire.Request{Op: wire.Op_FORK, Txn: 1, Epoch: 1}, &wire.Request{Op: wire.Op_WITHDRAW, Txn: 1, Id: 1, Epoch: 1}
	for _, requests := range [][]*wire.Request{{wait, fork}, {wait, wait, withdraw}} {
		o := serving(t, time.Hour)
		holder, _ := connect(o, 1, at(0))
		o.Receive(holder, lockKey(1, 1), at(0))
		l, in := connect(o, 2, at(0))
		for range 100_000 {
			for _, r := range requests {
				o.Receive(l, r, at(0))
			}
			in.replies = nil
		}
		if max(len(o.newWaits), o.untoldCalls) > 70_000 {
			t.Errorf("one call has left %d waits to probe, and %d to tell of", len(o.newWaits), o.untoldCalls)
		}
	}
}

// A shard that cannot be moved loses everybody's locks when its node stops.
func TestAnIDThatIsUsedInTwoTablesDoesNotKeepAShardFromMoving(t *testing.T) {
	for _, key := range []int64{1, 2, 3} { // the first part waits, is granted, or is granted and kept
		from, to := serving(t, time.Hour), New(Config{Shards: 1, Memory: locktable.NewMemory(1 << 20)})
		holder, _ := connect(from, 1, at(0))
		from.Receive(holder, lockKey(1, 1), at(0))
		l, _ := connect(from, 2, at(0))
		first, second := lockKey(key, 1), lockKey(key, 1)
		first.Provisional, second.Provisional = true, true
		second.Op, second.Table, second.Limit = wire.Op_LOCK_AVAILABLE, 7, 1
		if key == 3 {
			second.Kept = []uint64{first.Id}
		}
		from.Receive(l, first, at(0))
		from.Receive(l, second, at(0))
		from.Receive(holder, &wire.Request{Op: wire.Op_RELEASE, Id: 2, Txn: 1, Epoch: 1}, at(0))
		snapshot, err := from.Freeze(0, at(0))
		if err == nil {
			err = to.Stage(snapshot, at(0))
		}
		if err != nil {
			t.Error(err)
		}
	}
}

// Two calls of an honest transaction can do this too.
func TestAKeyThatWasGrantedTwiceMovesAgainAndAgain(t *testing.T) {
	o := serving(t, time.Hour)
	l, _ := connect(o, 1, at(0))
	part, other := lockKey(1, 1), lockKey(1, 1)
	part.Provisional, other.Id = true, 2
	for _, r := range []*wire.Request{part, other, {Op: wire.Op_KEEP, Txn: 1, Epoch: 1, Kept: []uint64{part.Id}}} {
		o.Receive(l, r, at(0))
	}
	for epoch := uint64(2); epoch <= 4; epoch++ {
		snapshot, err := o.Freeze(0, at(0))
		o.Drop(0, at(0))
		if err = errors.Join(err, o.Stage(snapshot, at(0)), o.Open(0, epoch, true, at(0))); err != nil {
			t.Fatalf("the move to epoch %d failed: %v", epoch, err)
		}
	}
}

// A stranger fills its share of the line with invented watches, and adds one on another client's transaction.
func TestAStrangerCannotTakeAwayTheAnswerToAnUnlock(t *testing.T) {
	o := serving(t, time.Hour)
	bystander, in := connect(o, 1, at(0))
	lock := lockKey(1, 1)
	lock.Level = 1
	o.Receive(bystander, lock, at(0))
	stranger, _ := connect(o, 2, at(0))
	for txn := range uint64(2 * mostReturning) {
		o.Receive(stranger, watchFor(9, txn), at(0))
	}
	o.Receive(stranger, watchFor(1, lock.Txn), at(0))

	o.Receive(bystander, &wire.Request{Op: wire.Op_UNLOCK, Txn: lock.Txn, Id: 2, Epoch: 1, Keys: lock.Keys}, at(0))
	if r := in.last(); r.Kind != wire.Kind_ANSWER || r.Id != 2 {
		t.Errorf("its UNLOCK was answered with %v, id %d", r.Kind, r.Id)
	}
}
