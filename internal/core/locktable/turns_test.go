package locktable

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

func waitOf(b *Branch) *Wait { return slices.Collect(b.Waits)[0] }

func (r *rig) queueAsHolder() *Branch {
	return r.lockAs(Waiting, asHolder(r.request(exclusive, ints(0)...)))
}

// handOver has the latest holder of key 0 keep it for so long, and returns the next.
func (r *rig) handOver(after time.Duration) *Branch {
	holder := r.granted[len(r.granted)-1]
	r.sleep(after)
	r.finish(holder)
	return r.granted[len(r.granted)-1]
}

// newPacedQueue returns a rig in which three holders wait for key 0, which has been handed over every 12 ms.
func newPacedQueue(t *testing.T) *rig {
	r := newRig(t, 100, 1<<30, withoutGates)
	r.config.Done = func(w *Wait, res Result) {
		if res.Outcome == Granted && w.Manner == wire.Manner_WAIT {
			r.granted = append(r.granted, w.Branch)
		}
	}
	r.granted = []*Branch{r.open(Granted, ints(0)...)}
	for i := range 50 {
		if r.queueAsHolder(); i >= 3 {
			r.handOver(12 * time.Millisecond)
		}
	}
	return r
}

func TestAQueueIsLongOnceItWillNotServeACallIn100ms(t *testing.T) {
	r := newPacedQueue(t)
	for ahead := 3; ahead < 12; ahead++ {
		if got := waitOf(r.queueAsHolder()).Queuing(); got.LongQueue != (ahead >= 9) || got.Long != got.LongQueue || got.Aside != got.Long {
			t.Errorf("behind %d calls of 12 ms each, a call is told %+v", ahead, got)
		}
	}
}

func TestTimeInEarlierQueuesCountsTowardsALongQueue(t *testing.T) {
	r := newPacedQueue(t)
	req := asHolder(r.request(exclusive, ints(0)...))
	req.QueuedBefore = 70 * time.Millisecond
	if !waitOf(r.lockAs(Waiting, req)).Queuing().LongQueue {
		t.Error("it will have queued for 106 ms, and is not told so")
	}
}

func TestAQueueOfReadersIsLongOnlyBehindALongQueueOfWriters(t *testing.T) {
	r := newPacedQueue(t)
	read := func() bool {
		req := asHolder(r.request(shared, ints(0)...))
		req.QueuedBefore = time.Second
		return waitOf(r.lockAs(Waiting, req)).Queuing().LongQueue
	}
	for range 5 {
		if read() {
			t.Fatal("it is long behind three writers")
		}
	}
	for range 10 {
		r.queueAsHolder()
	}
	if !read() {
		t.Error("it is not long behind 13 writers")
	}
}

func TestAQueueIsLongUntilItsTailHasGone(t *testing.T) {
	r := newPacedQueue(t)
	for range 7 {
		r.queueAsHolder()
	}
	for range 7 {
		r.handOver(time.Millisecond)
	}
	last := r.queueAsHolder()
	if !waitOf(last).Queuing().LongQueue {
		t.Fatal("a call behind the tail is not told that the queue is long")
	}
	r.handOver(time.Millisecond)
	if r.handOver(time.Millisecond); waitOf(last).Queuing().Long || waitOf(r.queueAsHolder()).Queuing().Long {
		t.Error("the queue has no tail left, and is still long")
	}
}

func (r *rig) awaitTurn() *Branch {
	req := inManner(wire.Manner_AWAIT, r.request(exclusive, ints(0)...))
	req.AwaitsTurn = true
	return r.lockAs(Waiting, req)
}

func TestOneThatAwaitsItsTurnIsCalledBackWhenItWouldComeToTheFront(t *testing.T) {
	r := newPacedQueue(t)
	for range 17 {
		r.queueAsHolder()
	}
	away := r.awaitTurn()
	r.queueAsHolder()
	for ahead := 20; ahead > 0; ahead-- {
		if calledBack := away.waits == 0; calledBack != (ahead < shortFront) {
			t.Fatalf("with %d calls ahead of it, it has been called back: %t", ahead, calledBack)
		}
		r.handOver(12 * time.Millisecond)
	}
}

func TestThoseWhoAwaitTheirTurnsAreCalledBackAtTheKeysPaceThoughNoneReturns(t *testing.T) {
	r := newPacedQueue(t)
	for range 100 {
		r.awaitTurn()
	}
	for range 3 {
		r.handOver(12 * time.Millisecond)
	}
	if r.sleep(600 * time.Millisecond); r.waiting < 45 || r.waiting > 50 {
		t.Errorf("after 50 turns, %d of 100 are left", r.waiting)
	}
	if r.sleep(600 * time.Millisecond); r.waiting > 0 {
		t.Errorf("after 100 turns, %d are left", r.waiting)
	}
}

func TestACallThatIsTooLateForItsDeadlineIsServedAfterThoseThatAreNot(t *testing.T) {
	r := newPacedQueue(t)
	for range 10 {
		r.queueAsHolder()
	}
	within := func(d time.Duration) *Branch {
		req := asHolder(r.request(exclusive, ints(0)...))
		req.Deadline = r.clock.Add(d)
		return r.lockAs(Waiting, req)
	}
	late, inTime, patient := within(180*time.Millisecond), within(300*time.Millisecond), r.queueAsHolder()
	last := r.queueAsHolder() // the late one joins it at the front, where age counts again
	for range 17 {
		r.handOver(12 * time.Millisecond)
	}
	if !slices.Equal(r.granted[len(r.granted)-4:], []*Branch{inTime, patient, late, last}) {
		t.Error("they were served in another order")
	}
}

func TestASlowHolderCostsNoWorkForTheTailOfALongQueue(t *testing.T) {
	r := newPacedQueue(t)
	for range 2000 {
		r.queueAsHolder()
	}
	told := 0 // the nine at the front hear that it is slow, and that it has gone
	r.config.Queuing = func(*Wait) { told++ }
	if r.handOver(2 * wire.LongAfter); told > 2*9 {
		t.Errorf("%d calls were told of it", told)
	}
}

func TestTheFirstNoticeOfAShardIsDueAtOnce(t *testing.T) {
	r := newRig(t, 100, 1<<30, withoutGates)
	r.open(Granted, ints(0)...)
	for range crowd + 1 {
		r.queueAsHolder()
	}
	told := 0
	r.config.Queuing = func(*Wait) { told++ }
	r.awaitTurn()
	if r.drain(); told != 1 || r.Due() == 0 {
		t.Errorf("%d calls were told that their queue is long, and the next work is due at %v", told, r.Due())
	}
}

func TestHoldersInATailThatIsNotLongHearThatItsKeyStandsStill(t *testing.T) {
	r := newRig(t, 100, 1<<30, withoutGates)
	r.open(Granted, ints(0)...)
	var last *Branch
	for range 100 {
		last = r.queueAsHolder()
	}
	if r.sleep(2 * wire.LongAfter); waitOf(last).Queuing() != (Queuing{Long: true, Aside: true}) {
		t.Errorf("the last is told %+v", waitOf(last).Queuing())
	}
}

func TestMaxQueueRefusesOnlyTheCallsForAKeyThatHasSoManyWaiting(t *testing.T) {
	for _, most := range []int{1, 5, 100} {
		r := newRig(t, 100, 1<<30, withoutGates)
		r.limits.MaxQueue = most
		holder := r.open(Granted, ints(0)...)
		r.open(Granted, ints(-1)...)
		r.queueUp(most)
		r.open(QueueFull, ints(0)...)
		r.lockAs(QueueFull, asHolder(r.request(shared, ints(0)...)))
		r.open(Waiting, ints(-1)...)
		r.open(Granted, ints(-2)...)
		r.finish(holder)
		r.open(Waiting, ints(0)...)
	}
}

// After a break or a move, later calls can arrive before a waiting call is repeated.
func TestMaxQueueCountsLaterCallsOnlyAgainstACallThatIsNoRepeat(t *testing.T) {
	for _, most := range []int{1, 5, 100} {
		r := newRig(t, 100, 1<<30, withoutGates)
		r.limits.MaxQueue = most
		r.open(Granted, ints(0)...)
		repeat := r.request(exclusive, ints(0)...)
		repeat.Began = r.now
		r.sleep(time.Millisecond)
		r.queueUp(most)
		r.lockAs(QueueFull, repeat)
		repeat.Repeated = true
		r.lockAs(Waiting, repeat)
		if r.sleep(time.Millisecond); r.waiting != most {
			t.Errorf("%d calls wait under a limit of %d", r.waiting, most)
		}
		r.open(QueueFull, ints(0)...)
	}
}

func TestMaxQueueRefusesNoCallOfABurstForFreeKeys(t *testing.T) {
	r := newRig(t, 100, 1<<30, Bounds{})
	r.limits.MaxQueue = 100
	for key := range int64(1000) {
		if r.lock(r.Begin(), exclusive, ints(key)...).Outcome == QueueFull {
			t.Fatalf("call %d is refused", key)
		}
	}
}

func TestMaxQueueHoldsForCallsThatHaveWaitedOutsideInABurst(t *testing.T) {
	r := newRig(t, 100, 1<<30, Bounds{})
	r.limits.MaxQueue = 100
	for key := range int64(1000) {
		r.lock(r.Begin(), exclusive, ints(key)...)
	}
	for range 1000 {
		r.lock(r.Begin(), exclusive, ints(0)...)
	}
	if r.sleep(5 * time.Second); r.waiting != 100 {
		t.Errorf("%d calls wait", r.waiting)
	}
}

func TestMaxQueueRefusesTheLastCallAndNotOneThatABurstKeptOutside(t *testing.T) {
	r := newRig(t, 100, 1<<30, Bounds{})
	r.limits.MaxQueue = 4
	var refused []*Branch
	r.config.Done = func(w *Wait, res Result) {
		if res.Outcome == QueueFull {
			refused = append(refused, w.Branch)
		}
	}
	for key := range int64(1000) {
		r.lock(r.Begin(), exclusive, ints(key)...)
	}
	queue := []*Branch{r.open(Waiting, ints(0)...)}
	for range 4 {
		queue = append(queue, r.queueAsHolder())
	}
	if r.sleep(5 * time.Second); len(refused) != 1 {
		t.Fatalf("%d calls are refused", len(refused))
	}
	if at := slices.Index(queue, refused[0]); at != 4 {
		t.Errorf("call %d of 5 is refused", at+1)
	}
}

// In a crowd, the calls do not reserve their second key.
func TestMaxQueueHoldsForCallsThatComeFromAnotherKey(t *testing.T) {
	for _, bystanders := range []int{0, 40} {
		r := newRig(t, 1000, 1<<30, withoutGates)
		r.limits.MaxQueue = 4
		ofFirstKeys := r.open(Granted, keysEvery(1, 0, 199)...)
		r.open(Granted, keysEvery(1, 1000, 1040)...)
		for i := range bystanders {
			r.open(Waiting, ints(1001+i)...)
		}
		r.sleep(2 * wire.LongAfter)
		for i := range 20 {
			r.lock(r.Begin(), exclusive, ints(i, 1000)...)
			r.sleep(3 * time.Millisecond)
		}
		r.finish(ofFirstKeys)
		if r.sleep(time.Second); r.waiting-bystanders != 4 {
			t.Errorf("beside %d others, %d calls wait for one key", bystanders, r.waiting-bystanders)
		}
	}
}

// Rule 4.2 without the exception of rule 4.10.
func TestACallNearItsDeadlineKeepsItsTurn(t *testing.T) {
	suite.KnownIssue(t)
	r := newPacedQueue(t)
	req := asHolder(r.request(exclusive, ints(0)...))
	req.Deadline = r.clock.Add(20 * time.Millisecond)
	hurried := r.lockAs(Waiting, req)
	for range 3 {
		r.queueAsHolder()
		r.handOver(time.Millisecond)
	}
	if r.handOver(time.Millisecond) != hurried {
		t.Error("a later call was granted first, though this one had 16 ms left")
	}
}
