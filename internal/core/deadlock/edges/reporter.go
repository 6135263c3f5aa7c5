package edges

import (
	"maps"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/heap"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/list"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

const (
	// ReportAfter is longer than nearly all waits among short transactions, which are thus never reported.
	ReportAfter = 2 * time.Millisecond
	// SpreadAfter is what a cycle loses if its owners differ on which searcher is first.
	SpreadAfter = wire.Patience

	// pace is the least time between two rounds of work, and so between two reports to the first searcher.
	pace = ReportAfter / 4
	// defaultSlice takes about a tenth of a millisecond.
	defaultSlice = 256
)

// Config is what a Reporter needs from its shard's owner. The functions that act are called only by Work and Obey.
type Config struct {
	Memory *held.Memory
	Slice  int // unless 0, how many edges one Work or one report handles; the simulator narrows it

	Branch  func(deadlock.TxnID) *locktable.Branch                              // or nil
	Heard   func(*locktable.Branch) (at clock.Time, audible bool)               // when its session's latest request was read
	Condemn func(b *locktable.Branch, call uint64, _ *wire.Cycle, overdue bool) // it must doom the branch
	Recall  func(b *locktable.Branch, call uint64)
	Pass    func(*locktable.Wait)
	Refuse  func(*locktable.Wait)   // for want of memory; it must end the wait
	Awaited func(*locktable.Branch) // it may be: Reporter.Claimed has become true of it; this must not call the Reporter
}

// A Reporter is the locktable.Observer of one shard.
type Reporter struct {
	cfg   Config
	store *held.Store

	numbered uint64 // waits, claims and edges
	agenda   heap.Heap[*wait, byDue]
	waits    map[uint64]*wait // those that have been reported
	herds    map[herdID]*herd
	claims   map[keyspace.Table]*index // none is empty
	holders  map[*locktable.Branch]*holder
	holds    map[holdKey]*hold
	leaving  list.Ring[holder] // released or doomed, with edges that have yet to be dropped
	crowded  list.Ring[claim]  // with holders that have yet to be found, or dropped
	gains    []gain            // ranges that have yet to be compared with some claims
	checks   list.Ring[check]  // the oldest first

	logs  [audiences]list.Ring[edge]
	feeds []*Feed

	rested      clock.Time // no work is due before this
	bytes, peak int64
	reserve     reserve
	found       []*claim // scratch
}

// New returns a reporter, which must be told by Follow which shard it observes.
func New(cfg Config) *Reporter {
	if cfg.Slice == 0 {
		cfg.Slice = defaultSlice
	}
	return &Reporter{
		cfg: cfg, rested: 1, waits: map[uint64]*wait{}, herds: map[herdID]*herd{}, claims: map[keyspace.Table]*index{},
		holders: map[*locktable.Branch]*holder{}, holds: map[holdKey]*hold{}, reserve: reserve{byClient: map[uint64]int64{}},
	}
}

// Follow names the shard that has r as its Observer.
func (r *Reporter) Follow(s *locktable.Shard) { r.store = s.Store() }

// Due returns when Work next has something to do, which may be in the past, or 0 if it has nothing. It is cheap.
func (r *Reporter) Due() (due clock.Time) {
	if !r.leaving.Empty() || !r.crowded.Empty() || len(r.gains) > 0 {
		return r.rested
	}
	sooner := func(t clock.Time) { due = clock.Earliest(due, max(t, r.rested)) }
	if len(r.agenda) > 0 {
		sooner(r.agenda[0].due)
	}
	if c := r.checks.First(); c != nil {
		sooner(c.at.Add(wire.PinLife))
	}
	for _, f := range r.feeds {
		if f.hasNews() {
			sooner(f.rested)
		}
	}
	return due
}

// Work does one slice of what is due, and tells the feeds that have something to send.
func (r *Reporter) Work(now clock.Time) {
	for c := r.checks.First(); c != nil && now.Sub(c.at) >= wire.PinLife; c = r.checks.First() {
		r.unpin(c)
	}
	work := r.dropLeaving(r.cfg.Slice) + r.tendCrowded(r.cfg.Slice) + r.compareGains(r.cfg.Slice) + r.reportDue(r.cfg.Slice, now)
	if r.rested = now; work < r.cfg.Slice {
		r.rested = now.Add(pace)
	}
	for _, f := range r.feeds {
		f.announce(now)
	}
	if r.peak > 1<<20 && r.bytes < r.peak/64 {
		r.shrink()
	}
}

// shrink gives back the room of a burst that is over. It is no longer charged, and maps would keep it for ever.
func (r *Reporter) shrink() {
	r.waits, r.claims = maps.Collect(maps.All(r.waits)), maps.Collect(maps.All(r.claims))
	r.holders, r.holds = maps.Collect(maps.All(r.holders)), maps.Collect(maps.All(r.holds))
	for _, x := range r.claims {
		x.points = maps.Collect(maps.All(x.points))
	}
	r.found, r.peak = nil, r.bytes
}

// Close gives all memory back. Neither r nor its feeds may be used again.
func (r *Reporter) Close() { r.refund(r.bytes) }

func (r *Reporter) number() uint64 {
	r.numbered++
	return r.numbered
}
