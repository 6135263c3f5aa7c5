package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/client/driver"
	"rowlock/internal/clock"
	"rowlock/internal/node/callers"
)

// A client keeps its links between transactions, and passes them on to its next caller, so that few calls wait for a dial.
// But a link that no open transaction needs is only a cache. Before a caller is refused one, those are closed, and so are idle clients.
// So the room bounds the links that are in use at once, whoever opened the others.
type reclaimer struct {
	reclaimed atomic.Uint64 // how often room has been

	reclaiming sync.Mutex
	inVain     time.Time // when the last search began that found nothing
	owesUntil  time.Time // when the links that have been closed will have been paid for in time
}

// A closed connection keeps its port for a minute, and the node has some 28,000 for each owner, which its own connections need too.
// At this pace callers that take turns at too little room use half of them at most. The burst is all the links of a default node with TLS.
const (
	closeLinkEvery = 5 * time.Millisecond
	closeLinkBurst = 10 * time.Second
)

// withRoom repeats a payment for as long as it is refused and room can be reclaimed. No client's mutex may be held.
func (cs *clients) withRoom(ctx context.Context, pay func() error) error {
	for tries := 0; ; tries++ {
		reclaimed := cs.reclaimed.Load()
		err := pay()
		if !errors.Is(err, callers.ErrFull) || tries == maxClients || ctx.Err() != nil {
			return err
		}
		arrivalOf(ctx).mayWait()
		if found := cs.reclaim(reclaimed); !found {
			return err
		}
	}
}

// reclaim reports whether any room has come free since the count was as given. One search answers for all who were waiting when it began.
func (cs *clients) reclaim(since uint64) bool {
	asked := time.Now()
	cs.reclaiming.Lock()
	defer cs.reclaiming.Unlock()
	began := time.Now()
	if cs.reclaimed.Load() != since {
		return true
	} else if cs.inVain.After(asked) || cs.owesUntil.Sub(began) > closeLinkBurst {
		return false
	}
	for _, c := range cs.longestIdleFirst() {
		if links, freed := cs.reclaimFrom(c); freed {
			cs.owesUntil = began.Add(max(0, cs.owesUntil.Sub(began)) + time.Duration(links)*closeLinkEvery)
			cs.reclaimed.Add(1)
			return true
		}
	}
	cs.inVain = began
	return false
}

func (cs *clients) longestIdleFirst() []*client {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return slices.SortedFunc(slices.Values(cs.all), func(a, b *client) int {
		return cmp.Or(cmp.Compare(min(a.txns, 1), min(b.txns, 1)), a.idleSince.Compare(b.idleSince))
	})
}

// reclaimFrom returns how many of c's links it has closed, and whether that has freed any room.
func (cs *clients) reclaimFrom(c *client) (links int, freed bool) {
	if !c.mayHaveUnused.Swap(false) {
		return 0, false
	}
	links, open, freed := cs.hangUpUnused(c)
	if open > 0 { // these include releases that go on in the background, which Close would wait for
		return links, freed
	}
	if closed := cs.closeIfIdle(c, 0); closed {
		return links + 1, true
	}
	return links, freed
}

func (cs *clients) hangUpUnused(c *client) (links, open int, freed bool) {
	c.preparing.Lock()
	defer c.preparing.Unlock()
	if c.Client == nil || cs.closed.Load() {
		return 0, 0, false
	}
	for i, asking := range c.asking {
		c.reached[i] = c.reached[i] && asking+c.askingAll > 0
	}
	pool := driver.UnwrapClient(c.Client)
	links, open = pool.HangUpUnused(c.reached)
	c.footprint, c.measured = pool.Footprint(c.reached), clock.Now()
	less := c.paid - c.footprint
	if less >= 0 {
		cs.repay(c)
	}
	if less > 0 {
		c.charge.Shrink(less)
		cs.deduct(less)
		c.paid = c.footprint
	}
	return links, open, links > 0 || less > 0
}
