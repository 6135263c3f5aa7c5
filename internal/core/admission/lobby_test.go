package admission

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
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

func newHall() *hall { return &hall{Control: New(shards, DefaultMaxOpen)} }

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
	pile := h.arrive(5*Window, 0)
	for i, v := range pile {
		if want := min(Window, len(pile)-i); len(h.inside) != want || h.serve() != v {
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
		"a call's shard is away": {func(h *hall, _ []*visitor) { h.inside[0].ticket.AwaitShard(1, false) }, 0},
		"the oldest is late":     {func(h *hall, w []*visitor) { w[0].late = true; h.serve() }, 2},
		"the oldest has left":    {func(h *hall, w []*visitor) { w[0].entry.Leave(); h.serve() }, 1},
		"one is hurried":         {func(_ *hall, w []*visitor) { w[1].entry.Hurry(); w[1].entry.Hurry() }, 1},
	} {
		h := newHall()
		last := h.arrive(Window, 0)[Window-1]
		waiting := h.arrive(3, 0)
		tc.event(h, waiting)
		if got := h.inside[slices.Index(h.inside, last)+1:]; !slices.Equal(got, waiting[tc.want:][:1]) || got[0].entry.Leave() {
			t.Errorf("%s: %d were let in, want just waiter %d, and for good", name, len(got), tc.want)
		}
	}
}

func TestStuckShardsLeaveAnotherItsShareOfTheWindow(t *testing.T) {
	for _, stuck := range []int{1, shards / 4} {
		h := newHall()
		for i := range 10 * Window {
			h.arrive(1, i%stuck)
		}
		before := len(h.inside)
		if h.arrive(Window, shards-1); len(h.inside)-before < Window/(stuck+1)*3/4 {
			t.Errorf("beside %d stuck shards, another has %d calls inside", stuck, len(h.inside)-before)
		}
	}
}

type sleeper chan struct{}

func (s sleeper) LetIn()       { close(s) }
func (s sleeper) IsLate() bool { return rand.N(2) == 0 }

// A lost wake-up would hang it.
func TestNobodyIsLeftInALobby(t *testing.T) {
	c := New(4, DefaultMaxOpen)
	for range Window {
		c.Enter(0)
	}
	var callers sync.WaitGroup
	for range Window {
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
	if callers.Wait(); c.all.pending() != Window || c.all.inside() != Window {
		t.Errorf("the count is %x", c.all.Load())
	}
}
