package feeds

import (
	"context"
	"slices"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

const (
	// redialAfter is the least time between two attempts by one route, and the head start of each route over the next.
	redialAfter = wire.Patience / 4
	// directFor is how long after its owner last asked for a lease a feed is dialled only directly. It has passed once a feed is silent.
	directFor = silentAfter - lateAfter
	// dialLimit is for a handshake with a starved owner. The other routes do not wait for it.
	dialLimit = time.Second
)

// connect is rule 3. It returns nil if ctx ends first. If it is urgent, its first try waits for no other.
func (s *Searcher) connect(ctx context.Context, owner string, urgent bool) (_ Link, via string) {
	for began := clock.Now(); urgent || s.dials.Wait(ctx) == nil; urgent = false {
		_, searchers, _ := s.cfg.Peers()
		routes := append([]string{""}, slices.DeleteFunc(slices.Clone(searchers), func(addr string) bool { return addr == owner })...)
		// Each relay costs handshakes. A thousand owners that are new, or twenty that have just died, would all be tried by every route.
		fresh := clock.Now().Sub(began) < directFor
		directWillDo := func() bool {
			return fresh && s.cfg.LeaseHeard != nil && clock.Now().Sub(s.cfg.LeaseHeard(owner)) < directFor
		}
		if link, via := s.race(ctx, owner, routes, directWillDo); link != nil {
			return link, via
		}
		_ = clock.Sleep(ctx, redialAfter)
	}
	return nil, ""
}

// race returns the first link that is made by any of the routes, or nil. It tries only the first for as long as that will do.
func (s *Searcher) race(ctx context.Context, owner string, routes []string, firstWillDo func() bool) (won Link, route string) {
	ctx, cancel := s.cfg.Client.DialWithin(ctx, dialLimit)
	defer cancel()
	var dials sync.WaitGroup
	var first sync.Once
	for i, via := range routes {
		dials.Go(func() {
			for i > 0 && firstWillDo() && s.cfg.Client.Await(ctx, redialAfter) == nil {
			}
			if s.cfg.Client.Await(ctx, time.Duration(i)*redialAfter) != nil || i > 0 && !s.relays.Allow() {
				return
			}
			link, err := s.cfg.Dial(ctx, owner, via)
			if err != nil {
				if i == 0 && firstWillDo() {
					cancel()
				}
				return
			}
			if first.Do(func() { won, route = link, via; cancel() }); won != link {
				link.Close()
			}
		})
	}
	dials.Wait()
	return won, route
}

// Relay passes messages between two links, until one fails or ctx ends. It closes both.
func Relay(ctx context.Context, a, b Link) {
	ctx, hangUp := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { a.Close(); b.Close() })
	pass := func(from, to Link) {
		for m := new(unparsed); from.Receive(m) == nil && to.Queue(m) == nil && to.Flush() == nil; {
		}
		hangUp()
	}
	var back sync.WaitGroup
	back.Go(func() { pass(b, a) })
	pass(a, b)
	back.Wait()
}

type unparsed []byte

func (m *unparsed) MarshalVT() ([]byte, error) { return *m, nil }

func (m *unparsed) UnmarshalVT(b []byte) error {
	*m = b
	return nil
}
