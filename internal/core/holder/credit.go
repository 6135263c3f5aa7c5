package holder

import (
	"math"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// Each owner says how many calls it may be sent that it has not read yet (see owner/credit.go). A transaction's first call to
// a shard waits for that credit: in the shard's backlog if it is the first of all, and otherwise in the link's credit queue.
// So do the parts of a call that spans shards. Whatever else a transaction sends never waits, nor
// does one that has locked many keys, unless it has several calls out and they span shards: there are few, and each has much to lose.
// overload.go says who is refused.
const (
	heavy = keyspace.ManyKeys
	// The credit queue goes first, since work that is begun should be finished. Those that hold nothing get one turn
	// in this many, so that they do not starve.
	newcomersTurn = 4
	// While calls go unread for this long, more credit is of no use: the client or the network is behind, which the owner cannot see.
	// It is longer than any round trip.
	longUnread = 250 * time.Millisecond
)

// credit is what a link's owner has allowed on the present connection, and who waits for it.
type credit struct {
	limit      int
	unread     []clock.Time // when the requests left that have spent it, oldest first
	pauseUntil clock.Time
	shortage   shortage

	queue line
	// The calls that go again on a new connection and are all that their transactions have asked. There can be tens
	// of thousands, standing in queues. They keep their places there, and are on no cycle, so they need not hurry.
	// Nor need the parts of calls that wait elsewhere.
	again    line
	backlogs []*shard // those that have one, in the order of their turns
	turns    int

	probesLeft int // how many more PROBED replies the owner has been told that it may send
	probesRead uint64
	probeLimit uint64 // the highest ProbeCredit that has left
}

// Probes have credit in the other direction. In a tangle each one that a client passes on comes back as many, from owners that
// together are faster than it. The answers to its renewals would queue behind them until its lease ran out.
// probeCredit is a millisecond of a client's work, so dozens of owners can use theirs at once, even on a client that is starved.
const probeCredit = 256

// giveProbeCredit tops it up with whatever request leaves next, once half has been used.
func (c *credit) giveProbeCredit(r *wire.Request) {
	r.ProbeCredit = 0
	if c.probesLeft <= probeCredit/2 {
		c.probesLeft, r.ProbeCredit = probeCredit, c.probesRead+probeCredit
	}
}

// countProbe sends a request of its own if the probes that were read have led to none.
func (h *Holder) countProbe(l *Link) {
	l.credit.probesRead++
	l.credit.probesLeft--
	if l.credit.probesLeft <= probeCredit/4 {
		h.send(l, h.newRequest(wire.Op_RENEW))
	}
}

func (c *credit) spend(r *wire.Request) {
	c.unread = append(c.unread, clock.Time(r.Sent))
	r.Unread, r.UnreadMs = uint32(len(c.unread)-1), uint32(clock.Time(r.Sent).Sub(c.unread[0]).Milliseconds())
}

// receive takes back the credit of all that the owner had read when it sent r.
func (c *credit) receive(r *wire.Reply, now clock.Time) {
	read := 0
	for read < len(c.unread) && c.unread[read] <= clock.Time(r.Echo) {
		read++
	}
	if read > 0 || r.PauseNs == 0 {
		c.pauseUntil = now.Add(time.Duration(r.PauseNs))
	}
	if read == len(c.unread) {
		c.unread, c.limit = c.unread[:0], int(r.Credit)
		return
	}
	c.unread = c.unread[read:]
	if keepsUp := now.Sub(c.unread[0]) < longUnread; keepsUp || int(r.Credit) < c.limit {
		c.limit = int(r.Credit)
	}
}

func (l *Link) hasCredit(now clock.Time) bool {
	return len(l.credit.unread)+l.window.spending < l.credit.limit && now >= l.credit.pauseUntil && !l.silent(now)
}

// A line is oldest first. A place in it can outlive its request, and even its branch, which is reused.
type line []place

type place struct {
	branch *branch
	id     uint64
}

func (l *line) join(r *request) {
	r.putOff, r.branch.somePutOff, *l = true, true, append(*l, place{r.branch, r.id})
}

// oldest returns the request that is next, or nil.
func (l *line) oldest() *request {
	for ; len(*l) > 0; *l = (*l)[1:] {
		if p := (*l)[0]; len(p.branch.requests) > 0 && p.branch.shard.bound {
			if i, found := p.branch.findRequest(p.id); found && p.branch.requests[i].putOff {
				return p.branch.requests[i]
			}
		}
	}
	*l = nil
	return nil
}

// lineFor returns where r has to wait for credit, or nil if it may be sent now.
func (h *Holder) lineFor(r *request) *line {
	br, l := r.branch, r.branch.shard.link
	// Each of many wide calls could have thousands of parts, and the link's renewals would queue behind them all.
	oneOfMany := r.call != nil && r.call.spans && len(br.txn.calls) > 1
	switch {
	case br.txn.Locked() >= heavy && !oneOfMany:
		return nil
	case br.asked && r.call != nil && r.call.spans:
		return h.lineForPart(r)
	case br.asked: // it has begun here, and to hold it back would keep others waiting
		return nil
	case r.alone: // it has waited in the backlog already
		return nil
	case l.hasCredit(h.now) && !br.requests[0].putOff:
		return nil
	}
	return &l.credit.queue
}

// lineForPart is lineFor for a call that spans, at a shard that it has asked before. When a holder turns long, and again when it
// lets go, every call behind it rearranges all its parts at once. So a part is given back only when there is credit, and the
// request that takes its place goes with that. Its edges are in sight all the while, so there is no hurry, and no need to refuse it.
func (h *Holder) lineForPart(r *request) *line {
	br, l := r.branch, r.branch.shard.link
	i, _ := br.findRequest(r.id)
	switch givesBack := r.op == wire.Op_WITHDRAW; {
	case r.call.failure != nil || r.sent && !givesBack:
		return nil
	case givesBack && !l.hasCredit(h.now), i > 0 && br.requests[i-1].putOff:
		return &l.credit.again
	case !givesBack && !r.passive && !l.hasCredit(h.now):
		return &l.credit.queue
	}
	return nil
}

// spendCredit sends those that wait for a link's credit. It stops after one slice, and the next reply brings the next.
func (h *Holder) spendCredit(l *Link) {
	c := &l.credit
	for left := defaultSlice - h.beginOverdueHolders(l); left > 0 && l.hasCredit(h.now); c.turns, left = c.turns+1, left-1 {
		r := c.queue.oldest()
		if r == nil || c.turns%newcomersTurn == 0 {
			if sent := h.sendNewcomer(c); sent {
				continue
			}
		}
		if r == nil {
			c.shortage = shortage{}
			return
		}
		h.letIn(r.branch)
	}
	h.shed(l)
}

// letIn sends all the requests of a branch that wait for credit, in order.
func (h *Holder) letIn(br *branch) { h.letInUpTo(br, math.MaxUint64) }

// letInUpTo leaves those after the request with that id where they are. There can be thousands, which would hold up the whole link.
func (h *Holder) letInUpTo(br *branch, id uint64) {
	if !br.somePutOff || !br.shard.bound {
		return
	}
	br.somePutOff = false
	for _, r := range br.requests {
		if r.putOff && r.id > id {
			br.somePutOff = true
			return
		} else if r.putOff {
			h.resend(r)
		}
	}
}

// sendNewcomer lets the calls that go again and the backlogs take turns. After a break the former can take seconds.
func (h *Holder) sendNewcomer(c *credit) bool {
	if c.turns/newcomersTurn%2 == 0 {
		return h.sendAgain(c) || h.beginNext(c)
	}
	return h.beginNext(c) || h.sendAgain(c)
}

func (h *Holder) sendAgain(c *credit) bool {
	r := c.again.oldest()
	if r != nil {
		h.letIn(r.branch)
	}
	return r != nil
}

// noLongerAlone must come before any further call of t.
func (h *Holder) noLongerAlone(t *Txn) {
	if len(t.branches) == 0 || len(t.branches[0].requests) == 0 {
		return
	}
	r := t.branches[0].requests[0]
	hurry := r.alone && r.putOff && r.branch.shard.bound
	r.alone = false
	if hurry {
		h.resend(r)
	}
}

func (c *credit) forget(s *shard) {
	c.backlogs = slices.DeleteFunc(c.backlogs, func(o *shard) bool { return o == s })
}
