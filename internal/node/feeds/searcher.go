package feeds

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock/search"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/internal/notify"
)

const (
	// maxUnread is how many reports wait for the searcher. The rest wait at their owners, as edges that are yet to be sent.
	maxUnread = 1024
	// maxUnsent is more orders than a searcher can have on trial. Only an owner that reads nothing leaves so many.
	maxUnsent = 1 << 17
)

// Config is what a Searcher needs from its node.
type Config struct {
	Addr string // the node's own
	// Peers returns the addresses of the owners, sorted, and of the other searchers, and a channel that is closed when the map changes.
	// It returns no owners while the node is no searcher.
	Peers func() (owners, searchers []string, changed <-chan struct{})
	// Dial connects to an owner, through a searcher unless via is empty. The link outlives ctx.
	Dial func(ctx context.Context, owner, via string) (Link, error)
	// Client is the one that Dial uses. Nobody is blamed for the time that its handshakes take.
	Client api.Client
	// LeaseHeard returns when an owner last asked this node for its lease. It may be nil.
	LeaseHeard func(owner string) clock.Time
}

// A Searcher runs a search.Searcher over feeds from all owners.
type Searcher struct {
	cfg                    Config
	search                 *search.Searcher // work alone touches it
	steps                  chan func()
	dials, redials, relays *rate.Limiter
	others                 atomic.Int32 // how many other searchers there are
}

// NewSearcher starts nothing.
func NewSearcher(cfg Config) *Searcher {
	return &Searcher{cfg: cfg, search: search.New(search.Config{}), steps: make(chan func(), maxUnread),
		dials:   rate.NewLimiter(dialsPerSecond, dialsAtOnce),
		redials: rate.NewLimiter(doubtsPerSecond, doubtsAtOnce), relays: rate.NewLimiter(doubtsPerSecond, doubtsAtOnce)}
}

// Run searches whenever there are owners, until ctx ends. It is called once.
func (s *Searcher) Run(ctx context.Context) {
	var worker, tasks sync.WaitGroup
	worker.Go(s.work)
	defer worker.Wait()
	defer close(s.steps)
	defer tasks.Wait()
	followed := map[string]context.CancelFunc{}
	for ctx.Err() == nil {
		owners, others, changed := s.cfg.Peers()
		s.others.Store(int32(len(others)))
		for addr, stop := range followed {
			if _, owns := slices.BinarySearch(owners, addr); !owns {
				stop()
				delete(followed, addr)
			}
		}
		for _, addr := range owners {
			if followed[addr] == nil {
				ctx, stop := context.WithCancel(ctx)
				followed[addr] = stop
				tasks.Go(func() { s.follow(ctx, addr) })
			}
		}
		again := lateAfter
		if len(owners) == 0 && changed != nil {
			again = time.Second // most nodes never search
		}
		select {
		case <-changed:
		case <-time.After(clock.ToBeat(again)): // the node may have joined again, with another map
		case <-ctx.Done():
		}
	}
}

// work takes all reports that have come before it searches on. If they only took turns with the search, as under a mutex,
// the answers in a tangle would be read too late to count.
func (s *Searcher) work() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case step, open := <-s.steps:
			if !open {
				return
			}
			step()
		case <-timer.C:
		}
		for range len(s.steps) {
			(<-s.steps)()
		}
		s.search.Work(clock.Now())
		now := clock.Now()
		switch due := s.search.Due(); {
		case due == 0:
			timer.Stop()
		case due <= now:
			transport.YieldToNetwork() // on one core, leases and answers take turns with a long search
			fallthrough
		default:
			timer.Reset(due.Sub(now))
		}
	}
}

// follow keeps a feed from one owner. One that has gone silent stays until the next is there, since its owner may only be slow.
func (s *Searcher) follow(ctx context.Context, addr string) {
	var feeds sync.WaitGroup
	defer feeds.Wait()
	hangUp := func() {}
	for link, via := s.connect(ctx, addr, s.isFirst()); link != nil; link, via = s.connect(ctx, addr, false) {
		hangUp()
		f := &incoming{link: link, relayed: via != "", wake: notify.New()}
		f.heard.Store(int64(clock.Now()))
		f.ctx, f.hangUp = context.WithCancel(ctx)
		hangUp = f.hangUp
		feeds.Go(func() { s.read(f) })
		_ = clock.Sleep(ctx, redialAfter) // however soon it fails
		s.awaitTrouble(f, addr)
	}
}

// isFirst reports whether the owners will choose this searcher, by rule 2.
func (s *Searcher) isFirst() bool {
	_, others, _ := s.cfg.Peers()
	return len(others) == 0 || s.cfg.Addr < slices.Min(others)
}

// An incoming is one connection from an owner.
type incoming struct {
	ctx     context.Context
	hangUp  context.CancelFunc
	link    Link
	relayed bool
	heard   atomic.Int64 // a clock.Time
	wake    notify.Signal

	mu     sync.Mutex
	unsent []*wire.Order
}

// awaitTrouble returns when f has ended or is silent. It looks twice, since it may be this process that was paused.
func (s *Searcher) awaitTrouble(f *incoming, owner string) {
	for looks := 0; f.ctx.Err() == nil && (looks < 2 || !s.redials.Allow()); {
		left := s.lastSign(f, owner).Add(silentAfter).Sub(clock.Now())
		if looks++; left > 0 {
			looks = 0
		}
		_ = s.cfg.Client.Await(f.ctx, max(left, time.Duration(min(max(looks-1, 1), 10))*wire.Tick))
	}
}

// lastSign is the searcher's half of rule 5. It returns when f was last known to be sound.
func (s *Searcher) lastSign(f *incoming, owner string) clock.Time {
	heard := clock.Time(f.heard.Load())
	if s.cfg.LeaseHeard == nil || f.relayed || 1+s.others.Load() < severalSearchers {
		return heard
	}
	return max(heard, min(s.cfg.LeaseHeard(owner), heard.Add(idlePingEvery+pingEvery)))
}

func (s *Searcher) read(f *incoming) {
	context.AfterFunc(f.ctx, func() { f.link.Close() })
	var writer sync.WaitGroup
	writer.Go(func() { f.write(); f.hangUp() })
	var feed *search.Feed
	s.steps <- func() { feed = s.search.Open(f.send) }
	for {
		report := new(wire.Report)
		if f.link.Receive(report) != nil {
			break
		}
		f.heard.Store(int64(clock.Now()))
		s.steps <- func() {
			if feed.Receive(report, clock.Now()) != nil {
				f.hangUp()
			}
		}
	}
	f.hangUp()
	s.steps <- func() { feed.Close() }
	writer.Wait()
}

func (f *incoming) send(o *wire.Order) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.unsent) == maxUnsent {
		f.hangUp()
		return
	}
	f.unsent = append(f.unsent, o)
	f.wake.Send()
}

func (f *incoming) write() {
	for f.link.Flush() == nil {
		select {
		case <-f.wake:
		case <-f.ctx.Done():
			return
		}
		f.mu.Lock()
		orders := f.unsent
		f.unsent = nil
		f.mu.Unlock()
		for _, o := range orders {
			if f.link.Queue(o) != nil {
				return
			}
		}
	}
}
