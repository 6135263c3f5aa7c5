package driver

import (
	"context"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/admission"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
)

const (
	// The pool uses as few drivers as keep each at work for less than this share of the time.
	// Past it, the wait for a turn grows quickly.
	mostBusy = 0.8
	// One that holds everybody up may never get so far, since its callers run and its writes are made between its turns.
	// So the share is lower wherever each driver would still have enough pending calls to fill its packets.
	mostBusyInACrowd, crowd = 0.5, 4 * mostGathered
	// With cores to spare, a driver gets so many transactions a second. More go round in ever larger batches, and wait for one another.
	rateAtEase = 10_000
	// That is thousands of turns at a busy driver, and yet a rise in load is met before any wait is long.
	reviewEvery = wire.LongAfter
	// Each is one more link at every node, and a machine of 32 cores would use no more.
	maxDrivers = 16
	// A transaction that has so many keys, and goes on in bulk, is a settlement. Its driver is left to it until it has paused for so long.
	settlementKeys, settlementPause = 10_000, time.Second
	// Fewer transactions a second seldom meet a settlement's call, and may all be settlements.
	rateToMakeWay = 100
)

// A Pool lets a process use more than the one core that a Driver can. Its drivers are separate clients to the nodes,
// each with its own id, links and leases, and a transaction stays with one for life. They share one ration of lock memory.
//
// Messages that are spread over more links share fewer packets and wake more threads. So all transactions
// go to the first driver for as long as that keeps up, unless cores stand idle. One that is out of use sends nothing.
//
// A node takes a link's requests in order, and a settlement's call can take it most of a millisecond.
// So new transactions keep away from a driver that a settlement is using.
type Pool struct {
	Admission *admission.Control

	inUse      atomic.Pointer[[]*Driver] // the first few of all, but for those of settlements
	nextReview atomic.Int64              // a clock.Time

	mu       sync.Mutex
	all      []*Driver
	reviewed clock.Time
	closed   bool

	begun, begunBefore uint64 // transactions, by this review and by the last
}

// Start returns once a seed has answered, or all have failed.
func Start(ctx context.Context, config Config) (*Pool, error) {
	first := newDriver(config)
	first.running.Go(first.tick)
	if err := first.awaitSeed(ctx); err != nil {
		first.close()
		return nil, err
	}
	p := &Pool{Admission: admission.New(first.shards, config.MaxOpen, config.Burst), all: []*Driver{first}, reviewed: clock.Now()}
	first.With(func(*holder.Holder, clock.Time) { first.admission = p.Admission })
	p.inUse.Store(&[]*Driver{first})
	return p, nil
}

// Shards returns how many shards the cluster has.
func (p *Pool) Shards() int { return (*p.inUse.Load())[0].shards }

// What a driver takes beside its links, and for each shard, in bytes of memory.
const driverBytes, shardBytes = 64 << 10, 512

// Footprint returns about how much memory the pool takes without any transaction, once it has links to the owners of the marked shards.
func (p *Pool) Footprint(shards []bool) (bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, d := range p.all {
		var links int
		d.With(func(h *holder.Holder, _ clock.Time) { links = h.MostLinks(shards) })
		bytes += int64(driverBytes + d.shards*shardBytes + links*transport.Footprint(d.config.TLS != nil))
	}
	return bytes
}

// HangUpUnused is holder.Holder.HangUpUnused for each driver. It also returns how many transactions they have open.
func (p *Pool) HangUpUnused(shards []bool) (closed, open int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, d := range p.all {
		d.With(func(h *holder.Holder, now clock.Time) {
			closed, open = closed+h.HangUpUnused(shards, now), open+h.Open()
		})
	}
	return closed, open
}

// Open returns how many transactions have asked for something and are not yet confirmed as released.
func (p *Pool) Open() (open int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, d := range p.all {
		d.With(func(h *holder.Holder, _ clock.Time) { open += h.Open() })
	}
	return open
}

// KeepOneDriver must come before the first transaction.
func (p *Pool) KeepOneDriver() { p.nextReview.Store(math.MaxInt64) }

// ForgoStandbys is holder.Holder.ForgoStandbys, for a pool that keeps one driver.
func (p *Pool) ForgoStandbys() {
	(*p.inUse.Load())[0].With(func(h *holder.Holder, _ clock.Time) { h.ForgoStandbys() })
}

// Pick returns the driver for the nth transaction.
func (p *Pool) Pick(n uint64, now clock.Time) *Driver {
	if int64(now) >= p.nextReview.Load() && p.mu.TryLock() {
		p.begun = n
		p.review(now)
		p.mu.Unlock()
	}
	drivers := *p.inUse.Load()
	return drivers[n%uint64(len(drivers))]
}

// review suits the number of drivers in use to the work that they have done since the last review.
func (p *Pool) review(now clock.Time) {
	elapsed := now.Sub(p.reviewed)
	if p.closed || elapsed < reviewEvery {
		return
	}
	p.reviewed = now
	p.nextReview.Store(int64(now.Add(reviewEvery)))
	var worked time.Duration
	for _, d := range p.all {
		worked += time.Duration(d.worked.Swap(0))
	}
	// The callers need cores too, and more of them than the drivers do.
	most := min(max(runtime.GOMAXPROCS(0)/2, 1), maxDrivers)
	rate := float64(int64(p.begun-p.begunBefore)) / elapsed.Seconds()
	p.begunBefore = p.begun
	n := min(max(driversFor(float64(worked)/float64(elapsed), p.Admission.Pending()), p.driversAtEase(rate, now)), most)
	if rate < rateToMakeWay {
		most = n
	}
	p.use(n, most, now)
}

func (p *Pool) driversAtEase(rate float64, now clock.Time) int {
	n := 1 + int(rate/rateAtEase)
	if first := p.all[0]; n <= 1 || !first.config.Spin || first.readers == nil {
		return 1
	}
	return min(n, transport.RoomForGroups(len(p.all), now))
}

func driversFor(busyCores float64, pending int64) int {
	return max(1+int(busyCores/mostBusy), min(1+int(busyCores/mostBusyInACrowd), int(pending/crowd)))
}

// use takes n of the first so many drivers. It tells each that comes into use where the shards are, since one that has been idle has heard of no changes.
func (p *Pool) use(n, most int, now clock.Time) {
	before, drivers := *p.inUse.Load(), make([]*Driver, 0, n)
	directory := sync.OnceValue(func() (directory holder.Directory) {
		before[0].With(func(h *holder.Holder, _ clock.Time) { directory = h.Directory() })
		return directory
	})
	for i := 0; len(drivers) < n; i++ {
		if i == len(p.all) {
			p.add(directory())
		} else if mayPass := most-i > n-len(drivers); mayPass && p.all[i].isSettling(now) {
			continue
		} else if !slices.Contains(before, p.all[i]) {
			known := directory()
			p.all[i].With(func(h *holder.Holder, now clock.Time) { h.Learn(known, now) })
		}
		drivers = append(drivers, p.all[i])
	}
	p.inUse.Store(&drivers)
}

func (p *Pool) add(directory holder.Directory) {
	first := p.all[0]
	config := first.config
	config.pool = first.token[:]
	d := newDriver(config)
	d.holder.Learn(directory, clock.Now())
	d.shards = first.shards
	d.running.Go(d.tick)
	p.all = append(p.all, d)
}

func (d *Driver) isSettling(now clock.Time) bool {
	latest := clock.Time(d.settled.Load())
	return latest != 0 && now.Sub(latest) < settlementPause
}

// Close aborts and releases what is open, and returns when every goroutine has ended.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return
	}
	p.closed = true
	var closing sync.WaitGroup
	for _, d := range p.all {
		closing.Go(d.close)
	}
	closing.Wait()
}
