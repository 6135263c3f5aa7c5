package admission

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
)

// A hall is a Control with the calls that are inside, in the order in which they came in.
type hall struct {
	*Control
	inside []*visitor
}

type visitor struct {
	hall   *hall
	ticket Ticket
	entry  *Entry
	late   bool
}

func (v *visitor) LetIn()       { v.hall.inside = append(v.hall.inside, v) }
func (v *visitor) IsLate() bool { return v.late }

// newHall has the widest window.
func newHall() *hall {
	h := &hall{Control: New(shards, DefaultMaxOpen, DefaultBurst)}
	h.widened.Store((MostWindow - leastWindow) * stepsPerCall)
	return h
}

func (h *hall) arrive(n, shard int) (visitors []*visitor) {
	for range n {
		v := &visitor{hall: h}
		if v.entry = h.Arrive(shard, &v.ticket); v.entry == nil {
			v.LetIn()
		} else {
			v.entry.Join(v)
		}
		visitors = append(visitors, v)
	}
	return visitors
}

// serve ends the oldest call inside, and returns it.
func (h *hall) serve() *visitor {
	v := h.inside[0]
	h.inside = h.inside[1:]
	v.ticket.Served()
	return v
}

func TestAPileIsServedInOrderAndAWindowAtATime(t *testing.T) {
	h := newHall()
	pile := h.arrive(5*MostWindow, 0)
	for i, v := range pile {
		if want := min(MostWindow, len(pile)-i); len(h.inside) != want || h.serve() != v {
			t.Fatalf("call %d is out of order, or %d are inside and not %d", i, len(h.inside), want)
		}
	}
	if h.all.Load() != 0 {
		t.Errorf("%x is left of the count", h.all.Load())
	}
}

func TestWhoIsLetInNext(t *testing.T) {
	for name, tc := range map[string]struct {
		event func(h *hall, waiting []*visitor)
		want  int
	}{
		"a call is served":       {func(h *hall, _ []*visitor) { h.serve() }, 0},
		"a call steps aside":     {func(h *hall, _ []*visitor) { h.inside[0].ticket.StepAside() }, 0},
		"a call's shard is away": {func(h *hall, _ []*visitor) { h.inside[0].ticket.AwaitShard(false) }, 0},
		"the oldest is late":     {func(h *hall, w []*visitor) { w[0].late = true; h.serve() }, 2},
		"the oldest has left":    {func(h *hall, w []*visitor) { w[0].entry.Leave(); h.serve() }, 1},
		"one is hurried":         {func(_ *hall, w []*visitor) { w[1].entry.Hurry(); w[1].entry.Hurry() }, 1},
	} {
		h := newHall()
		last := h.arrive(MostWindow, 0)[MostWindow-1]
		waiting := h.arrive(3, 0)
		tc.event(h, waiting)
		if got := h.inside[slices.Index(h.inside, last)+1:]; !slices.Equal(got, waiting[tc.want:][:1]) || got[0].entry.Leave() {
			t.Errorf("%s: %d were let in, want just waiter %d, and for good", name, len(got), tc.want)
		}
	}
}

func TestACallerThatIsHurriedBeforeItJoinsDoesNotWait(t *testing.T) {
	h := newHall()
	h.arrive(2*MostWindow, 0)
	v := &visitor{hall: h}
	v.entry = h.Arrive(0, &v.ticket)
	v.entry.Hurry()
	if v.entry.Join(v); !slices.Contains(h.inside, v) {
		t.Error("it waits")
	}
}

func TestStuckShardsLeaveAnotherItsShareOfTheWindow(t *testing.T) {
	for _, stuck := range []int{1, shards / 4} {
		h := newHall()
		for i := range 10 * MostWindow {
			h.arrive(1, i%stuck)
		}
		before := len(h.inside)
		if h.arrive(MostWindow, shards-1); len(h.inside)-before < MostWindow/(stuck+1)*3/4 {
			t.Errorf("beside %d stuck shards, another has %d calls inside", stuck, len(h.inside)-before)
		}
	}
}

func TestTheWindowNarrowsOnlyWhileCallsAreSlowAndInConflict(t *testing.T) {
	for name, tc := range map[string]struct {
		queued        time.Duration
		conflictEvery int
		want          int
	}{
		"slow, and often in conflict":  {time.Second, 10, leastWindow},
		"slow, and seldom in conflict": {time.Second, 1000, MostWindow},
		"quick, and often in conflict": {time.Millisecond, 10, MostWindow},
	} {
		for _, h := range []*hall{newHall(), {Control: New(shards, DefaultMaxOpen, DefaultBurst)}} {
			h.arrive(30*MostWindow, 0)
			for i := range 20 * MostWindow {
				if v := h.serve(); i%tc.conflictEvery == 0 {
					v.ticket.NoteConflict(tc.queued, 0)
				}
			}
			if len(h.inside) != tc.want {
				t.Errorf("%s: %d are inside, want %d", name, len(h.inside), tc.want)
			}
		}
	}
}

// Each call takes 2 ms, whatever the window. One in ten is in conflict, and is slow for another reason.
func TestJitterDoesNotKeepTheWindowNarrow(t *testing.T) {
	const roundTrip, offered = 2 * time.Millisecond, 100
	c, h := newClient(DefaultMaxOpen, DefaultBurst), newHall()
	h.Control = c.Control
	for range 5 * time.Second / roundTrip {
		c.now = c.now.Add(roundTrip)
		c.reviewIfDue(c.now)
		h.arrive(offered, 0)
		for i := range len(h.inside) {
			if v := h.serve(); i%10 == 0 {
				v.ticket.NoteConflict(2*slowAfter, roundTrip)
			}
		}
	}
	if c.Pending() > 2*offered {
		t.Errorf("%d calls wait for a window of %d", c.Pending(), c.window())
	}
}

func TestCallsThatReturnFromAnAbsenceTakeUpTheWindowButNoRoom(t *testing.T) {
	c := newClient(DefaultMaxOpen, DefaultBurst)
	waiting, returned := c.awaitAbsentShard(2*MostWindow, false), 0
	for returned < len(waiting) && waiting[returned].Return() {
		returned++
	}
	if returned != leastWindow || c.Pending() != 0 {
		t.Fatalf("%d have returned, and %d are pending", returned, c.Pending())
	}
	if waiting[0].Served(); !waiting[returned].Return() {
		t.Error("a call that ends makes no room for the next")
	}
}

// The window is full when a call arrives, and empty by the time that the call joins its lobby.
func TestALullLeavesNoShardALargerShare(t *testing.T) {
	h := newHall()
	h.arrive(MostWindow, 0)
	late := &visitor{hall: h}
	late.entry = h.Arrive(0, &late.ticket)
	for len(h.inside) > 0 {
		h.serve()
	}
	late.entry.Join(late)
	for i := range 10 * MostWindow {
		h.arrive(1, i%shards)
	}
	if len(h.inside) > MostWindow+shards {
		t.Errorf("%d are inside", len(h.inside))
	}
}

type sleeper chan struct{}

func (s sleeper) LetIn()       { close(s) }
func (s sleeper) IsLate() bool { return rand.N(2) == 0 }

// A lost wake-up would hang it.
func TestNobodyIsLeftInALobby(t *testing.T) {
	c := New(4, DefaultMaxOpen, DefaultBurst)
	for range MostWindow {
		c.Enter(0)
	}
	var callers sync.WaitGroup
	for range MostWindow {
		callers.Go(func() {
			for range 10 {
				var ticket Ticket
				if entry, in := c.Arrive(1+rand.N(3), &ticket), make(sleeper); entry != nil {
					if entry.Join(in); rand.N(8) > 0 || !entry.Leave() {
						<-in
					}
				}
				runtime.Gosched()
				ticket.Served()
			}
		})
	}
	if callers.Wait(); c.all.pending() != MostWindow || c.all.inside() != MostWindow {
		t.Errorf("the count is %x", c.all.Load())
	}
}
