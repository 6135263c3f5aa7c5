package transport

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

func TestAProcessHasLookoutsOnlyIfItIsBusyAndHasCoresToSpare(t *testing.T) {
	for name, c := range map[string]struct {
		reads, handOvers, busy float64
		cores, want            int
	}{
		"quiet":         {5_000, 0, 1, 32, 0},
		"busy":          {15_000, 0, 1, 8, 1},
		"very busy":     {500_000, 10_000, 10, 32, usualLookouts},
		"few cores":     {15_000, 0, 0.5, 7, 0},
		"too few would": {60_000, 0, 1, 8, 0},
		"cores in use":  {15_000, 0, 22, 32, 0},

		"a hot key":                 {9_000, 5_000, 1, 4, 1},
		"a slow one":                {9_000, 500, 1, 4, 0},
		"a hot key, and many reads": {60_000, 20_000, 1, 4, 1},
		"a hot key on two cores":    {9_000, 5_000, 0.2, 2, 0},
		"a hot key on busy cores":   {9_000, 5_000, 2, 4, 0},
	} {
		if n := lookoutsFor(c.reads, c.handOvers, c.busy, c.cores, 4); n != c.want {
			t.Errorf("%s: %d lookouts, want %d", name, n, c.want)
		}
	}
}

func TestAProcessWithManyClientsHasMoreLookoutsIfTheyFit(t *testing.T) {
	for cores, want := range map[int]int{32: mostLookouts, 16: 4, 12: usualLookouts} {
		if n := lookoutsFor(500_000, 0, 4, cores, 200); n != want {
			t.Errorf("%d lookouts on %d cores, want %d", n, cores, want)
		}
	}
}

func TestAClientHasRoomForMoreGroupsOnlyAmongIdleCoresAndFewOthers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for range 3 {
		newGroup(t).Spin()
	}
	for name, c := range map[string]struct {
		idle             bool
		cores, has, want int
	}{
		"alone":         {true, 16, 3, 4},
		"beside others": {true, 16, 1, 2},
		"few cores":     {true, 8, 3, 0},
		"cores in use":  {false, 16, 3, 0},
	} {
		setIdleCores(t, c.idle)
		runtime.GOMAXPROCS(c.cores)
		if n := RoomForGroups(c.has, clock.Now()); n != c.want {
			t.Errorf("%s: room for %d, want %d", name, n, c.want)
		}
	}
}

// beginWatch keeps the roster from beginning one of its own until end is called.
func beginWatch(t *testing.T) (w *watch, end func()) {
	w, err := newWatch()
	if err != nil {
		t.Fatal(err)
	}
	lookouts.mu.Lock()
	lookouts.present.Store(w)
	return w, func() {
		lookouts.present.Store(nil)
		w.close()
		lookouts.mu.Unlock()
	}
}

// converse has a Group read one message after another until stop is called. Each is sent only once the last has been handled,
// so one that went unnoticed would end the count for good.
func converse(t *testing.T, g *Group) (count *atomic.Int64, stop func()) {
	client, server := pair(t)
	var stopped atomic.Bool
	var joined sync.WaitGroup
	count = new(atomic.Int64)
	send := func() {
		server.Queue(&wire.Reply{})
		server.Flush()
	}
	g.Spin()
	send()
	joined.Go(func() {
		_ = g.Join(client, func([]byte, clock.Time) error {
			if count.Add(1); stopped.Load() {
				return errors.New("enough")
			}
			time.AfterFunc(20*time.Microsecond, send)
			return nil
		})
	})
	return count, func() {
		stopped.Store(true)
		joined.Wait()
	}
}

func (w *watch) has(g *Group) bool {
	_, has := w.readers.Load(int32(g.epoll))
	return has
}

func TestNoReplyGoesUnnoticedAsLookoutsComeAndGo(t *testing.T) {
	setIdleCores(t, false)
	counts := map[*Group]*atomic.Int64{}
	for range 5 {
		g := newGroup(t)
		count, stop := converse(t, g)
		defer stop()
		counts[g] = count
	}
	for round := range 9 {
		w, end := beginWatch(t)
		before := map[*Group]int64{}
		for g, count := range counts {
			for !w.has(g) {
				time.Sleep(time.Millisecond)
			}
			before[g] = count.Load()
		}
		// In some rounds nobody looks, so that a reply is unread when the watch ends.
		for g, count := range counts {
			for round%3 > 0 && count.Load() < before[g]+3 {
				w.standShift(round % 3)
			}
		}
		end()
	}
}

func TestNoLookoutOutlivesTheLastGroup(t *testing.T) {
	g := newGroup(t)
	g.Spin()
	var gone atomic.Bool
	lookouts.mu.Lock()
	go func() {
		defer lookouts.mu.Unlock()
		lookouts.keepWatch(2)
		gone.Store(true)
	}()
	for lookouts.present.Load() == nil && !gone.Load() {
		time.Sleep(time.Millisecond)
	}
	if g.Close(); !gone.Load() {
		t.Error("the watch goes on")
	}
}

func TestAGroupClosesDuringAWatch(t *testing.T) {
	newGroup(t).Spin() // for which the watch goes on
	w, end := beginWatch(t)
	defer end()
	var closed atomic.Bool
	var looking sync.WaitGroup
	defer looking.Wait()
	looking.Go(func() {
		for !closed.Load() {
			w.standShift(1)
		}
	})
	g := newGroup(t)
	_, stop := converse(t, g)
	for !w.has(g) {
		time.Sleep(time.Millisecond)
	}
	stop()
	defer time.AfterFunc(time.Minute, func() { panic("Close waits for the watch to end") }).Stop()
	g.Close()
	closed.Store(true)
}
