package owner

import (
	"sort"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A holder's waiters can be so many, and so nearly all of paused clients, that remindWanted gives up before it has found one who answers.
// The search is then turned round: a pass goes through the calls of the clients that are heard, and reads whom they wait for.
// It serves all such holders at once, and a client that does not answer costs it one look, however many calls that has.

// A livePass goes backwards through clients and records, because a removal moves the last into its place.
type livePass struct {
	task
	next   clock.Time // the earliest start of another
	effort int

	clients int     // how many it has yet to begin
	client  *client // the one that it is at
	records int     // how many of that one's it has yet to begin

	waiter bookmark // the one that it is at, unless its shard is nil
	walk   locktable.Walk
}

// seekAmongTheLive follows when the search among the waiters of rec has been given up. A pass that is under way may be too late for it,
// but each round asks again.
func (o *Owner) seekAmongTheLive(rec *record) {
	rec.asking.spare, rec.asking.lastClient, rec.shard.soughtAt = mostAsked, 0, o.now
	if p := &o.livePass; !p.queued && o.now >= p.next {
		p.clients, p.effort = len(o.clientList), 0
		o.enqueue(&p.task)
	}
}

func (o *Owner) livePassSlice() (more bool) {
	p := &o.livePass
	for end := p.effort + o.config.Slice; p.effort < end; p.effort++ {
		switch {
		case p.waiter.shard != nil:
			p.effort += o.askForHoldersInTheWay(p)
		case p.client != nil && min(p.records, len(p.client.list)) > 0:
			p.records = min(p.records, len(p.client.list)) - 1
			if rec := p.client.list[p.records]; len(rec.waiting) > 0 && o.lately(rec.shard.soughtAt) {
				p.waiter, p.walk = rec.bookmark(), locktable.Walk{Call: rec.waiting[0].id}
			}
		case min(p.clients, len(o.clientList)) > 0:
			p.clients, p.client = min(p.clients, len(o.clientList))-1, nil
			if c := o.clientList[p.clients]; o.mayAnswer(c) {
				p.client, p.records = c, len(c.list)
			}
		default:
			// It rests in proportion, and so takes no more of the owner's time than remindWanted may.
			p.client, p.next = nil, o.now.Add(wire.LongAfter*time.Duration(p.effort)/mostSeenBeyond)
			return false
		}
	}
	return true
}

func (o *Owner) mayAnswer(c *client) bool {
	return o.hears(c) && (c.inquired == 0 || o.now.Sub(c.inquired) < wire.LongAfter)
}

// askForHoldersInTheWay reads one slice of the edges of one call, and returns the effort.
// It takes the calls one by one, since a walk of them all would report a holder just for the first, which may be passive.
func (o *Owner) askForHoldersInTheWay(p *livePass) (effort int) {
	waiter, call := o.reopen(p.waiter), p.walk.Call
	if waiter == nil {
		p.waiter = bookmark{}
		return 0
	}
	if w := waiter.waitingCall(call); w != nil && !w.passive {
		for _, e := range o.readEdges(waiter, &p.walk) {
			effort += recordEffort
			if rec := recordOf(e.Blocker); !e.Soft && rec.seeksWordOf(waiter.client) {
				rec.asking.spare, rec.asking.lastClient = rec.asking.spare-1, waiter.client.id
				o.askWaiter(rec, locktable.Waiter{Txn: waiter.locks, Call: call, At: locktable.Stop{Table: e.Table, Mode: e.Mode, Keys: e.Keys}})
				effort += messageEffort
			}
		}
		o.schedule(waiter.shard) // reading the edges can let a call pass
		if !p.walk.Done() {
			return o.config.Slice
		}
	}
	if i := sort.Search(len(waiter.waiting), func(i int) bool { return waiter.waiting[i].id > call }); i < len(waiter.waiting) {
		p.walk = locktable.Walk{Call: waiter.waiting[i].id}
	} else {
		p.waiter = bookmark{}
	}
	return effort
}

// seeksWordOf is true once for each client, because one that has only just been paused still counts as heard.
func (rec *record) seeksWordOf(c *client) bool {
	mayBeStuck := rec.mayYield && rec.ending == nil && rec.locks.State() != locktable.Running
	return mayBeStuck && rec.asking.spare > 0 && rec.asking.lastClient != c.id
}
