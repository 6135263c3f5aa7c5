package owner

import (
	"fmt"
	"maps"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

type shard struct {
	number  int
	epoch   uint64
	origin  uint64
	serving bool // else frozen here, or staged from elsewhere, at this epoch
	vouched bool // replies renew the trust in it: it is serving, or see FreezeVouching
	fence   int64

	leasesLeft map[*client]leaseLeft // only while it is staged
	lastLeases map[uint64]leaseLeft  // likewise, by client: see StageLeases
	kills      []stagedKill          // likewise
	vouchedTo  []*client             // only after FreezeVouching: those that have records in it

	locks   *locktable.Shard
	records []*record
	weighed []*record // those that have had a waiting call that could be a victim: all that a sweep need look at
	task    task      // for what the lock table has put off
	closed  bool      // it is in Owner.closed
	waiting int
	watches int // of its records
	pace    pace
	calls   uint64

	hasYielders bool // a transaction that may yield has been here

	soughtAt clock.Time // when one of its holders last needed a livePass
}

// staged reports whether s has come from elsewhere and is not yet open. Some transactions in its lock table may have no record yet.
func (s *shard) staged() bool { return s.leasesLeft != nil }

func (s *shard) nextFence() int64 {
	s.fence++
	if uint64(s.fence>>wire.FenceCountBits) != s.epoch {
		panic("owner: the epoch has run out of fences") // stopIfSpent comes long before
	}
	return s.fence
}

func (s *shard) fencesUsed() int64 { return (1<<wire.FenceCountBits - 1) & s.fence }

// Worn lists the shards that have used half of their epoch's fences. Each should be opened with its locks under the next epoch, after EndEpoch.
func (o *Owner) Worn() (numbers []int) {
	for _, s := range o.shards {
		if s != nil && s.vouched && s.fencesUsed() >= o.config.EpochFences/2 {
			numbers = append(numbers, s.number)
		}
	}
	return numbers
}

// stopIfSpent is for a shard whose next epoch is very late. It takes no more requests, and its locks can still be trusted, as after
// FreezeVouching. The eighth of the fences that is left is far more than the step under way can use.
func (o *Owner) stopIfSpent(s *shard) {
	if s != nil && s.serving && s.fencesUsed() >= o.config.EpochFences-o.config.EpochFences/8 {
		s.serving = false
		o.announce(s.number)
	}
}

func (s *shard) contains(table keyspace.Table, keys []keyspace.Key, shards int) bool {
	if !table.IsSharded() {
		keys = keys[:1]
	}
	return !slices.ContainsFunc(keys, func(k keyspace.Key) bool { return table.ShardOf(k, shards) != s.number })
}

func (o *Owner) shard(number int) *shard {
	if number < 0 || number >= len(o.shards) {
		return nil
	}
	return o.shards[number]
}

func (o *Owner) serves(s *shard) bool { return s != nil && s.serving && !o.lapsed }

func (o *Owner) vouchesFor(s *shard) bool { return s != nil && s.vouched && !o.lapsed }

func (o *Owner) tableConfig() locktable.Config {
	return locktable.Config{
		Memory: o.config.Memory, Seed: o.config.Seed, Slice: o.config.Slice, Bounds: o.config.Bounds, Done: o.waitEnded,
		Queuing: o.queuingChanged, Wanted: o.wanted, Contested: o.contested, Ask: o.askWhichKept, Now: func() clock.Time { return o.now },
		Woken:  func(t *locktable.Txn) { o.schedule(recordOf(t).shard) },
		Limits: func(t keyspace.Table) locktable.Limits { return o.limits(t) },
	}
}

// Open starts to serve a shard. With inherit it serves the state that was frozen or staged in the epoch before.
// Without, it starts empty. Either way the node's lease must cover that epoch, as far as SetLease has ever reached.
func (o *Owner) Open(number int, epoch uint64, inherit bool, now clock.Time) error {
	o.begin(now)
	s := o.shard(number)
	switch {
	case number < 0 || number >= len(o.shards) || epoch == 0 || epoch > wire.MaxEpoch:
		return fmt.Errorf("there is no shard %d of epoch %d", number, epoch)
	case s != nil && s.epoch >= epoch:
		return fmt.Errorf("shard %d is already at epoch %d", number, s.epoch)
	case inherit && (s == nil || s.vouched || s.epoch != epoch-1):
		return fmt.Errorf("the state of shard %d at epoch %d is not here", number, epoch-1)
	case !inherit:
		o.Drop(number, now)
		s = &shard{number: number, origin: epoch, locks: locktable.NewShard(o.tableConfig())}
		o.shards[number] = s
	default:
		o.resumeLeases(s)
	}
	s.vouched = true
	s.epoch, s.fence, s.serving = epoch, int64(epoch)<<wire.FenceCountBits, true
	o.schedule(s)
	o.announce(number)
	return nil
}

// Drop forgets a shard, whatever state it is in.
func (o *Owner) Drop(number int, now clock.Time) {
	o.begin(now)
	s := o.shard(number)
	if s == nil {
		return
	}
	o.shards[number] = nil
	o.stopServing(s)
	for work := o.newSlicer(); len(s.records) > 0; work.did(1) {
		o.forget(s.records[len(s.records)-1])
	}
	s.locks.Close()
}

func (o *Owner) stopServing(s *shard) {
	if s.vouched {
		s.serving, s.vouched = false, false
		o.announce(s.number)
	}
}

// SetRoutes notes where shards are, for clients that ask. Those of shards that have just left are announced.
func (o *Owner) SetRoutes(routes []*wire.Route, now clock.Time) {
	o.begin(now)
	var left []int
	for _, r := range routes {
		if int(r.Shard) >= len(o.routes) || r.Epoch <= o.routes[r.Shard].GetEpoch() || r.Addr == "" {
			continue
		}
		o.routes[r.Shard] = r
		if s := o.shards[r.Shard]; s != nil && s.epoch < r.Epoch {
			left = append(left, s.number)
		}
	}
	o.announce(left...)
}

// noteUnreachable counts a client's question about a shard. It was told all routes when it began, so it asks only about one that it cannot reach.
// That replaces nobody: one rack that is cut off must not be able to end a settlement.
func (o *Owner) noteUnreachable(route *wire.Route) {
	if o.unreachable == nil {
		o.unreachable = map[string]uint64{}
	}
	if route != nil {
		o.unreachable[route.Addr]++
	}
}

// UnreachableReports returns how often clients have told this node that they cannot reach a shard, by the address of its owner at the time.
func (o *Owner) UnreachableReports() map[string]uint64 { return maps.Clone(o.unreachable) }

func (o *Owner) lookup(shards []uint32) (routes []*wire.Route) {
	if len(shards) == 0 {
		routes = slices.Clone(o.routes)
	}
	for _, number := range shards[:min(len(shards), len(o.routes))] {
		if int(number) < len(o.routes) {
			routes = append(routes, o.routes[number])
			o.noteUnreachable(o.routes[number])
		}
	}
	return slices.DeleteFunc(routes, func(r *wire.Route) bool { return r == nil })
}
