package holder

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A prepared transaction has a name, by which another client can take it over. Package owner has the other half.
//
//  1. Each of its branches has a ticket, and a list of them all. So any one of them shows whether another is missing.
//  2. A branch exists before any other lists it, and all list it before it is asked for a lock. So Attach finds every lock.
//  3. It always has a branch in its name's home shard, which is asked first. So that one refuses a name that is in use,
//     and gives each client that attaches a higher generation.
//  4. Attach takes every listed branch, until the lists stop growing, and then waits out the earlier client's trust.
//     Its calls are numbered above all earlier ones.
//  5. Its locks are freed only by a Release that comes while it is active, or by an Attach that finds some of them lost.
//     Whatever else ends it here leaves them with their owners.
type preparation struct {
	stage      stage
	name       string
	id         deadlock.TxnID
	generation uint64
	tickets    []uint64
	out        int        // PREPAREs
	loss       error      // that Attach has found
	quietAt    clock.Time // when no earlier client trusts the locks any more
	frees      bool
}

// The stages of a preparation. A call that is given up leaves it where it is.
//
//	Prepare: naming ──► listing ───────────────────────────► prepared
//	Attach:  attaching ──► (finding ──► claiming) ──► taking ──┘
type stage uint8

const (
	prepared  stage = iota
	naming          // the home is asked for the name
	listing         // all branches are told
	attaching       // the home is asked for the transaction
	finding         // it has none, so all shards are asked for remains
	claiming        // some were found, but their Prepare may have begun meanwhile, so the home is asked for them
	taking          // all listed branches are taken over
)

var (
	errTaken     = errors.New("another client has attached it")
	errPreparing = fmt.Errorf("%w: Prepare has not succeeded; repeat it, or release the transaction", ErrInvalid)
)

// SetPrepare makes c give its transaction a name.
func (c *Call) SetPrepare(name string) error { return c.setName(prepareOp, name) }

// SetAttach makes c, the first call of its transaction, take over the one that has the name.
func (c *Call) SetAttach(name string) error { return c.setName(attachOp, name) }

func (c *Call) setName(op op, name string) error {
	c.reset(op)
	if c.name = name; wire.CheckName(name) != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, wire.CheckName(name))
	}
	return nil
}

// PreparedID returns the id of the transaction that t has attached.
func (t *Txn) PreparedID() deadlock.TxnID { return t.prepared.id }

// Leave aborts t if it is prepared, so that a release leaves its locks for another client.
func (h *Holder) Leave(t *Txn, cause error, now clock.Time) {
	if h.now = now; t.prepared != nil {
		h.abort(t, cause)
	}
}

func (h *Holder) startPrepare(c *Call) {
	t := c.txn
	switch p := t.prepared; {
	case t.locking.len > 0 || t.others.len > 1:
		h.fail(c, fmt.Errorf("%w: Prepare must wait until the transaction's other calls have returned", ErrInvalid))
	case p != nil && p.name != c.name:
		h.fail(c, fmt.Errorf("%w: the transaction is already called %q", ErrInvalid, p.name))
	case p == nil:
		p = &preparation{stage: naming, name: c.name, id: deadlock.TxnID{Client: h.id, Seq: t.Seq}}
		for _, br := range t.branches {
			if br.state == holding {
				p.tickets = append(p.tickets, wire.Ticket(int(br.route.shard), 0))
			}
		}
		t.prepared, t.awaits = p, nil
	}
}

func (h *Holder) startAttach(c *Call) { c.txn.prepared = &preparation{stage: attaching, name: c.name} }

// stepPrepare is the whole protocol of Prepare and of Attach.
func (h *Holder) stepPrepare(c *Call) {
	t, p := c.txn, c.txn.prepared
	switch h.watch(t); {
	case h.now.Sub(c.since) > wire.LongestDoubt:
		h.fail(c, fmt.Errorf("%w: a shard of the transaction has had no owner, or no standby, for %v", ErrUnavailable, wire.LongestDoubt))
	case p.out > 0 || slices.ContainsFunc(t.branches, func(br *branch) bool { return br.state >= releasing }):
	case p.stage == naming || p.stage == attaching:
		h.branch(t, h.home(t))
	case p.stage == finding && p.tickets == nil:
		h.fail(c, fmt.Errorf("%w: %q", ErrNotFound, p.name))
	case p.stage == finding:
		p.stage, p.generation = claiming, p.generation+1
		h.branch(t, h.home(t))
	case p.loss == nil && !h.enlisted(t) || h.now < p.quietAt:
	case p.loss != nil:
		p.frees = true
		h.abort(t, p.loss)
	case h.vouched(t):
		p.stage = prepared
		h.finish(c, nil)
	}
}

func (h *Holder) home(t *Txn) int { return wire.Home(t.prepared.name, len(h.routes)) }

// enlist is for a branch that a prepared transaction is about to use. Its PREPARE has no keys, so it leaves ahead of any LOCK.
func (h *Holder) enlist(br *branch) {
	if p := br.txn.prepared; p != nil && (br.state < holding || p.stage == naming) {
		h.sendPrepare(br)
	}
}

func (h *Holder) sendPrepare(br *branch) {
	if !br.enlisting {
		br.enlisting = true
		br.txn.prepared.out++
		h.send(h.request(br, wire.Op_PREPARE))
	}
}

// enlisted reports whether every branch that t is known to have lists all the others, and otherwise sees to that.
// Prepare leaves the home until last. If that is still this client's then, any Attach finds every branch prepared.
func (h *Holder) enlisted(t *Txn) (all bool) {
	var last *branch
	p := t.prepared
	all = true
	for _, br := range t.branches {
		switch {
		case br.state != holding || br.listed >= len(p.tickets):
		case p.stage == listing && int(br.route.shard) == h.home(t):
			last = br
		default:
			all = false
			h.sendPrepare(br)
		}
	}
	if all && last != nil {
		h.sendPrepare(last)
	}
	return all && last == nil
}

// awaitsListing reports whether c must not ask yet, because it would take the first lock in a branch that others may not list.
func (h *Holder) awaitsListing(c *Call) bool {
	if c.txn.prepared == nil || c.firstIn(func(p *part) bool { return p.branch.weight == 0 }) == nil {
		return false
	}
	return c.firstIn(func(p *part) bool { return p.branch.state < holding }) != nil || !h.enlisted(c.txn)
}

// stepListing is all that such a call does. It has no request by which to notice that a shard is away.
func (h *Holder) stepListing(c *Call) {
	h.watch(c.txn)
	for i := range c.parts {
		if br := c.parts[i].branch; br.waitsForShard(h.now) && h.giveUp(c, br) {
			return
		}
	}
}

// takeListed asks for the branches that have been listed since known was the list.
func (h *Holder) takeListed(t *Txn, known []uint64) {
	for _, ticket := range t.prepared.tickets {
		if _, has := slices.BinarySearch(known, ticket); !has {
			h.branch(t, wire.ShardOfTicket(ticket))
		}
	}
}

func describePrepare(m *wire.Request, br *branch) {
	t, p := br.txn, br.txn.prepared
	steps := [...]wire.Prepared_Step{naming: wire.Prepared_NAME, attaching: wire.Prepared_ATTACH, finding: wire.Prepared_FIND, taking: wire.Prepared_LIST}
	m.Born, m.Label, m.Priority = t.Born, t.Label, t.Priority
	m.Prepared = &wire.Prepared{
		Step: steps[p.stage], Name: p.name, Txn: p.id.Wire(), Generation: p.generation, Tickets: p.tickets,
		Creates: br.state < holding && p.stage <= naming,
	}
}

func (h *Holder) prepareAnswered(br *branch, reply *wire.Reply) {
	t, p := br.txn, br.txn.prepared
	switch {
	case t.state != active:
	case reply.Status != wire.Status_OK || !reply.Prepared.Valid(len(h.routes)):
		h.prepareRefused(br, reply.Status)
	case p.stage != finding:
		h.takePrepared(br, reply)
	case p.tickets == nil || deadlock.IDOf(reply.Prepared.Txn) == p.id:
		p.id, p.generation = deadlock.IDOf(reply.Prepared.Txn), max(p.generation, reply.Prepared.Generation)
		p.tickets = wire.MergeTickets(p.tickets, reply.Prepared.Tickets)
	}
	// A shard that has no standby is asked again at the next tick.
	if p.out == 0 && (p.stage != listing || !reply.Prepared.GetBare()) {
		h.stepCalls(t)
	}
}

func (h *Holder) takePrepared(br *branch, reply *wire.Reply) {
	t, p, said := br.txn, br.txn.prepared, reply.Prepared
	known := p.tickets
	p.tickets, t.mirrored = wire.MergeTickets(known, said.Tickets), true
	br.become(holding)
	if again := p.stage == naming && t.holds > 1 || said.Bare && (p.stage == naming || p.stage == listing); !again {
		br.listed = len(said.Tickets)
	}
	if p.stage == claiming {
		known = []uint64{said.Ticket}
	}
	switch p.stage {
	case naming:
		p.stage = listing
		h.releaseUnlisted(t)
	case attaching, claiming:
		p.stage, p.id, p.generation = taking, deadlock.IDOf(said.Txn), said.Generation
	}
	if p.stage == taking {
		h.inherit(br, reply)
		h.takeListed(t, known)
	}
	for i := 1; i < len(p.tickets); i++ {
		if shard := wire.ShardOfTicket(p.tickets[i]); shard == wire.ShardOfTicket(p.tickets[i-1]) {
			h.noteLoss(t, shard)
		}
	}
}

// releaseUnlisted ends the branches that hold nothing, which would be in the way of a later client's.
func (h *Holder) releaseUnlisted(t *Txn) {
	for _, br := range slices.Backward(t.branches) {
		if br.state < holding {
			h.release(br, releasing)
		}
	}
}

// inherit takes in what the earlier clients have left in br.
func (h *Holder) inherit(br *branch, reply *wire.Reply) {
	t, p := br.txn, br.txn.prepared
	trusted := time.Duration(reply.Prepared.TrustedNs)
	p.quietAt = max(p.quietAt, h.now.Add(trusted+2*(trusted-clock.Discount(trusted))))
	t.lastCall, t.lockCalls, t.Label = p.generation<<wire.GenerationShift, 1, cmp.Or(t.Label, strings.Clone(reply.Prepared.Label))
	for _, r := range reply.Retained {
		br.retain(t.tallyOf(keyspace.Table(r.Table)), int(r.Entries))
	}
	br.weigh(reply.Weight)
}

func (h *Holder) prepareRefused(br *branch, status wire.Status) {
	t, p := br.txn, br.txn.prepared
	switch {
	case status == wire.Status_SUPERSEDED:
		h.abort(t, errTaken)
	case status == wire.Status_CONFLICT:
		h.refuseCalls(t, fmt.Errorf("%w: another transaction is prepared as %q", ErrInvalid, p.name))
	case status == wire.Status_OVER_MEMORY:
		h.refuseCalls(t, fmt.Errorf("%w: the owner of shard %d has no room for a prepared transaction", ErrLimit, br.route.shard))
	case p.stage == attaching:
		p.stage = finding
		for shard := range h.routes {
			h.branch(t, shard)
		}
	case p.stage == claiming:
		p.stage = taking
		h.noteLoss(t, int(br.route.shard))
		h.takeListed(t, nil)
	case p.stage != finding:
		h.noteLoss(t, int(br.route.shard))
	}
}

// refuseCalls fails them all. If it is the home that has refused, nothing has changed.
func (h *Holder) refuseCalls(t *Txn, err error) {
	if t.prepared.stage == naming {
		t.prepared = nil
	}
	for _, c := range t.calls() {
		h.fail(c, err)
	}
}

// noteLoss lets an Attach take the remaining branches first, so that it can free them.
func (h *Holder) noteLoss(t *Txn, shard int) {
	p := t.prepared
	if p.loss = fmt.Errorf("%q has lost its locks in shard %d, or was not wholly prepared or released", p.name, shard); p.stage != taking {
		h.abort(t, p.loss)
	}
}

// taken handles TAKEN.
func (h *Holder) taken(reply *wire.Reply) {
	t := h.txns.get(reply.Txn)
	if t == nil || t.prepared == nil {
		return
	}
	t.prepared.frees = false
	if h.abort(t, errTaken); t.state == released {
		t.err = fmt.Errorf("%w: %w", ErrAborted, errTaken)
		h.releaseAll(t, forfeited)
	}
}

// onCycle handles CYCLE.
func (h *Holder) onCycle(reply *wire.Reply) {
	if t := h.txns.get(reply.Txn); t != nil && t.state == active {
		for _, c := range t.locking.snapshot() {
			h.fail(c, deadlock.ErrorOf(reply.Cycle))
		}
	}
}
