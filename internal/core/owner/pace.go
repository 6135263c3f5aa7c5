package owner

import (
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// With hundreds of links hardly any two requests share a packet, and a small machine is full of packets long before its lock table is.
// They then queue where the node cannot see them, and every lock is held for that much longer, which hot keys cannot bear.
// So the node asks its clients to let new transactions wait for company. They hold nothing meanwhile.
//
// The pace follows how late the packets of thin links are read, by their senders' clocks. journal/one-core-owner.md has the figures.
const (
	thinAfter  = time.Millisecond // a request that comes so long after its link's last has a packet to itself
	pacePeriod = wire.LongAfter
	manyLinks  = 64 // with fewer, a busy node's requests share packets anyway
	leastQueue = 8  // late packets under way, on average. Fewer come from a slow route, and not from a full machine.

	usualLateness, mostLateness = wire.Tick / 8, wire.Tick // beyond that it is a stall
	pacePerLateness             = 10
	leastPace, mostPace         = wire.Tick / 2, 2 * wire.Tick // clients keep it by their ticks

	crowdedPeriods = 3 // a stall, however long, makes packets late in two at most
)

// A pacer is a node's.
type pacer struct {
	links         atomic.Int64 // that are open
	packets, late atomic.Int64 // in the present period; late is a sum of durations
	period        atomic.Int64 // the clock.Time when that began
	lateness      atomic.Int64 // a moving average over the periods
	pace          atomic.Int64
	latePeriods   atomic.Int64 // the latest in a row whose packets were late
}

// note takes in one packet of a thin link.
func (p *pacer) note(late time.Duration, now clock.Time) {
	p.packets.Add(1)
	p.late.Add(int64(min(late, mostLateness)))
	began := p.period.Load()
	periods := int64(now.Sub(clock.Time(began)) / pacePeriod)
	if periods < 1 || !p.period.CompareAndSwap(began, int64(now)) {
		return
	}
	var lateness, latePeriods int64
	if packets, sum := p.packets.Swap(0), p.late.Swap(0); periods < 10 {
		mean, many := sum/max(packets, 1), p.links.Load() >= manyLinks
		if lateness = p.lateness.Load() * 7 / 8; many && sum >= leastQueue*int64(now.Sub(clock.Time(began))) {
			lateness += mean / 8
		}
		if many && mean > int64(2*usualLateness) {
			latePeriods = p.latePeriods.Load() + 1
		}
	}
	p.lateness.Store(lateness)
	p.latePeriods.Store(latePeriods)
	pace := min(pacePerLateness*(time.Duration(lateness)-usualLateness), mostPace)
	if pace < leastPace {
		pace = 0
	}
	p.pace.Store(int64(pace))
}

// Lateness returns how late the node has read the packets of its thin links, over about a second. It is 0 unless there are many.
func (o *Owner) Lateness(now clock.Time) time.Duration {
	if now.Sub(clock.Time(o.pacer.period.Load())) >= 3*pacePeriod {
		return 0
	}
	return time.Duration(o.pacer.lateness.Load())
}

// Crowded reports whether the node is full of packets just now, and has been for longer than the trace of a stall.
func (o *Owner) Crowded(now clock.Time) bool {
	return o.pacer.latePeriods.Load() >= crowdedPeriods && o.Lateness(now) > 0
}

// Invite asks the client of ss to reach this node through a relay.
func (o *Owner) Invite(ss *Session, relay string, ticket uint64) {
	o.send(ss, &wire.Reply{Kind: wire.Kind_RELAY, Text: relay, Ticket: ticket})
}
