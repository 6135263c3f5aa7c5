package holder

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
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
//  2. A branch exists, and is at its standby, before any other lists it. All list it before it is asked for a lock. So Attach finds every lock.
//  3. It always has a branch in its name's home shard, which decides every race. It is asked first, so it refuses a name that is in use,
//     and gives each generation to one client. Prepare asks it last too, and so fails if an Attach has come between.
//     The request for the name never makes that branch. So its repeat cannot replace a home that an Attach has ended.
//  4. Attach reads the id and the generation, and then asks for the next one. So a request that is late takes nothing from a later Attach.
//     It takes every listed branch, until the lists stop growing. It waits out the earlier client's trust, and has the owners
//     confirm that. Its calls are numbered above all earlier ones.
//  5. Its locks are freed only by a Release that was called while they lasted, or by an Attach that finds some of them lost.
//     Whatever else ends it here leaves them with their owners.
type preparation struct {
	stage      stage
	name       string
	id         deadlock.TxnID
	idProof    []byte
	generation uint64
	unrevised  uint64 // as in wire.Prepared
	tickets    wire.Tickets
	edition    int        // of those: it rises whenever they change
	out        int        // PREPAREs
	loss       error      // that Attach has found
	whole      bool       // Attach has taken every listed branch, and has found none lost
	quietAt    clock.Time // when no earlier client trusts the locks any more
	frees      bool
}

// Two values of branch.listed are no editions.
const (
	bare = -1          // its owner has made it, but has no standby for it yet, or no room for its list; in an Attach, its loss is not yet final
	gone = math.MaxInt // its owner does not have it, and is not asked again
)

// isEnlisted reports whether the owner has made br, which can then show what its calls wait for.
func (br *branch) isEnlisted() bool { return br.state == holding || br.listed == bare }

// The stages of a preparation. A call that is given up leaves it where it is.
//
//	Prepare: (beginning ──►) naming ──► listing ──────────────────► prepared
//	Attach:  attaching ──► found or finding ──► claiming ──► taking ──┘
//	             ▲                                 │
//	             └──── it has changed meanwhile ───┘
type stage uint8

const (
	prepared  stage = iota
	beginning       // it has no locks in the home, which is asked for a plain branch
	naming          // the home is asked for the name
	listing         // all branches are told
	attaching       // the home is asked for the transaction
	found           // it has described it
	finding         // it has none, so all shards are asked for remains
	claiming        // the home is asked for the next generation, even of remains, whose Prepare may have begun meanwhile
	taking          // all listed branches are taken over
)

var (
	errTaken     = errors.New("a later Attach has taken it over")
	errPreparing = fmt.Errorf("%w: Prepare has not succeeded; repeat it, or release the transaction", ErrInvalid)
	errNoStandby = fmt.Errorf("%w: a shard has had no owner, no standby or no lock memory for the prepared transaction for %v", ErrUnavailable, wire.LongestDoubt)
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

// Revision names a prepared transaction and its generation. Until it is first attached, that is its id.
func (t *Txn) Revision() string {
	if p := t.prepared; p.generation > p.unrevised {
		return fmt.Sprintf("%s+%d", p.id, p.generation-p.unrevised)
	}
	return t.prepared.id.String()
}

// A RevisionError says that Attach has taken nothing, because the transaction has this revision and not Txn.IfRevision.
type RevisionError string

func (e RevisionError) Error() string {
	return "the prepared transaction has the revision " + string(e)
}

// WasOvertakenWhole reports whether the Attach of t had found all its locks, and only waited out an earlier client's trust when a later Attach came.
func (t *Txn) WasOvertakenWhole() bool {
	return t.prepared != nil && t.prepared.whole && t.prepared.loss == nil && errors.Is(t.err, errTaken)
}

// MayBeAttached reports whether another client may get t, or have got it. That can be so after a Prepare that has failed.
func (t *Txn) MayBeAttached() bool { return t.prepared != nil && !t.prepared.frees }

// Leave aborts t if it is prepared, so that a release leaves its locks for another client, unless it was called earlier.
func (h *Holder) Leave(t *Txn, cause error, now clock.Time) {
	if h.now = now; t.prepared != nil {
		h.abortFromNow(t, cause)
	}
}

func (h *Holder) startPrepare(c *Call) {
	t := c.txn
	switch p := t.prepared; {
	case p == nil && (t.locking.Len() > 0 || t.others.Len() > 1):
		h.fail(c, fmt.Errorf("%w: Prepare must wait until the transaction's other calls have returned", ErrInvalid))
	case p != nil && p.name != c.name:
		h.fail(c, fmt.Errorf("%w: the transaction is already called %q", ErrInvalid, p.name))
	case p == nil:
		p = &preparation{stage: naming, name: c.name, id: deadlock.TxnID{Client: h.id, Seq: t.Seq}, idProof: wire.IDProof(h.config.Token)}
		var shards []int
		for _, br := range t.branches {
			if br.state == holding {
				shards = append(shards, int(br.route.shard))
			}
		}
		if !slices.Contains(shards, wire.Home(c.name, len(h.routes))) {
			p.stage = beginning
		}
		slices.Sort(shards)
		p.learn(wire.TicketsOf(0, shards...))
		t.prepared, t.awaits = p, nil
	}
}

func (h *Holder) startAttach(c *Call) {
	c.txn.prepared, c.txn.awaits = &preparation{stage: attaching, name: c.name}, nil
}

// stepPrepare is the whole protocol of Prepare and of Attach.
func (h *Holder) stepPrepare(c *Call) {
	t, p := c.txn, c.txn.prepared
	switch h.watch(t); {
	case h.now.Sub(c.since) > wire.LongestDoubt:
		h.fail(c, errNoStandby)
	case p.out > 0 || slices.ContainsFunc(t.branches, func(br *branch) bool { return br.state >= releasing }):
	case p.stage >= attaching && h.askAgain(t):
	case p.isUnnamed() || p.stage == attaching:
		h.branch(t, h.home(t))
	case p.stage == finding && p.tickets == nil:
		h.fail(c, p.notFound())
	case p.stage == found || p.stage == finding:
		h.claim(c)
	case h.now < p.quietAt:
		p.whole = p.stage == taking && p.loss == nil
	case !h.enlisted(t):
	case p.loss != nil && t.weight == 0 && t.branchIn(&h.routes[h.home(t)]).listed == gone: // only empty branches have outlived it
		p.frees = true
		h.fail(c, p.notFound())
	case p.loss != nil:
		p.frees = true
		h.abort(t, p.loss)
	case h.vouched(c):
		if p.stage == taking {
			t.inheritRanges(len(h.routes))
		}
		p.stage = prepared
		h.finish(c, nil)
	}
}

func (h *Holder) claim(c *Call) {
	t, p := c.txn, c.txn.prepared
	if t.IfRevision != nil && *t.IfRevision != t.Revision() {
		h.fail(c, RevisionError(t.Revision()))
		return
	}
	p.stage, p.generation = claiming, p.generation+1
	if t.KeepsRevision {
		p.unrevised++
	}
	h.branch(t, h.home(t))
}

// askAgain is for the branches whose loss was not yet final, and reports whether there are any.
func (h *Holder) askAgain(t *Txn) bool {
	for _, br := range t.branches {
		if br.listed == bare {
			br.listed = 0
			h.sendPrepare(br)
		}
	}
	return t.prepared.out > 0
}

func (p *preparation) isUnnamed() bool { return p.stage == beginning || p.stage == naming }

func (p *preparation) notFound() error { return fmt.Errorf("%w: %q", ErrNotFound, p.name) }

// learn adds to the list, and reports whether that has changed it.
func (p *preparation) learn(tickets wire.Tickets) (changed bool) {
	merged := p.tickets.Merge(tickets)
	if changed = !bytes.Equal(merged, p.tickets); changed {
		p.tickets, p.edition = merged, p.edition+1
	}
	return changed
}

func (h *Holder) home(t *Txn) int { return wire.Home(t.prepared.name, len(h.routes)) }

// enlist is for a branch that a prepared transaction is about to use. Its PREPARE has no keys, so it leaves ahead of any LOCK.
func (h *Holder) enlist(br *branch) {
	if p := br.txn.prepared; p != nil && br.txn.state == active && (br.state < holding || p.stage == naming) {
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
		case br.state != holding || br.listed >= p.edition:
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
	if c.txn.prepared == nil || !c.takesAFirstLock() {
		return false
	}
	return c.firstIn(func(p *part) bool { return p.branch.state < holding }) != nil || !h.enlisted(c.txn)
}

func (c *Call) takesAFirstLock() bool {
	return c.firstIn(func(p *part) bool { return p.branch.weight == 0 }) != nil
}

// stepListing is all that such a call does. It has no request by which to notice that a shard is away.
func (h *Holder) stepListing(c *Call) {
	h.watch(c.txn)
	for i := range c.parts {
		br := c.parts[i].branch
		if br.waitsForShard(h.now) && h.giveUp(c, br) {
			return
		}
		if br.state < holding && !br.enlisting && h.now.Sub(c.since) > wire.LongestDoubt {
			h.fail(c, errNoStandby)
			return
		}
		h.enlist(br)
	}
}

// takeListed asks for the listed branches that have not been asked for.
func (h *Holder) takeListed(t *Txn) {
	for shard := range t.prepared.tickets.Shards {
		if br := t.branchIn(&h.routes[shard]); br == nil || br.listed != gone {
			h.branch(t, shard)
		}
	}
}

func describePrepare(m *wire.Request, br *branch) {
	t, p := br.txn, br.txn.prepared
	steps := [...]wire.Prepared_Step{beginning: wire.Prepared_BEGIN, attaching: wire.Prepared_FIND, finding: wire.Prepared_FIND, taking: wire.Prepared_LIST}
	m.Born, m.Label, m.Priority = t.Born, t.Label, t.Priority
	m.Prepared = &wire.Prepared{
		Step: steps[p.stage], Name: p.name, Txn: p.id.Wire(), Generation: p.generation, Unrevised: p.unrevised, Tickets: p.tickets,
		Creates: br.state < holding && p.stage <= beginning, Preparer: t.Preparer, IdProof: p.idProof,
	}
}

func (p *preparation) describeRelease(m *wire.Request) {
	if p != nil {
		m.IsPrepared, m.Prepared = !p.frees, &wire.Prepared{Txn: p.id.Wire(), Generation: p.generation}
	}
}

func (h *Holder) prepareAnswered(br *branch, reply *wire.Reply) {
	t, p := br.txn, br.txn.prepared
	switch {
	case t.state != active:
	case p.stage == listing && reply.Status == wire.Status_OVER_MEMORY,
		reply.Prepared.GetBare() && (reply.Status == wire.Status_LOST && p.stage >= attaching || p.stage == listing || p.stage == prepared && br.state < holding):
		br.listed = bare
		return // it is asked again at the next tick
	case reply.Status == wire.Status_OK && p.stage == beginning:
		p.stage = naming
	case reply.Status != wire.Status_OK || !reply.Prepared.Valid(len(h.routes)):
		h.prepareRefused(br, reply.Status)
	case p.stage == attaching:
		p.stage, p.id, p.generation, p.unrevised = found, deadlock.IDOf(reply.Prepared.Txn), reply.Prepared.Generation, reply.Prepared.Unrevised
	case p.stage != finding:
		h.takePrepared(br, reply)
	case p.tickets == nil || deadlock.IDOf(reply.Prepared.Txn) == p.id:
		p.id, p.generation = deadlock.IDOf(reply.Prepared.Txn), max(p.generation, reply.Prepared.Generation)
		p.unrevised = max(p.unrevised, reply.Prepared.Unrevised)
		p.learn(reply.Prepared.Tickets)
	}
	if p.out == 0 {
		h.stepCalls(t)
	}
}

func (h *Holder) takePrepared(br *branch, reply *wire.Reply) {
	t, p, said := br.txn, br.txn.prepared, reply.Prepared
	isNews := p.learn(said.Tickets)
	br.become(holding)
	t.mirrored = true
	if isAskedAgain := p.stage == naming && (t.holds > 1 || said.Bare) || said.TrustedNs > 0; !isAskedAgain && bytes.Equal(said.Tickets, p.tickets) {
		br.listed = p.edition
	}
	switch p.stage {
	case naming:
		p.stage = listing
		h.releaseUnlisted(t)
	case claiming:
		p.stage, isNews = taking, true
		p.idProof, t.Preparer = bytes.Clone(said.IdProof), strings.Clone(said.Preparer)
	}
	if p.stage == taking {
		if h.inherit(br, reply); isNews {
			h.takeListed(t)
		}
	}
	if shard := int(br.route.shard); !p.tickets.Has(shard, said.Ticket) {
		h.noteLoss(t, shard)
	} else if p.stage == prepared && p.out == 0 {
		h.enlisted(t) // even if the call that wanted br has gone, or a later client's Release would miss it
	}
}

// freeListed is for a Release that was called in time, and finds that t has been aborted since, and may have left its branches.
func (h *Holder) freeListed(t *Txn) {
	t.prepared.frees = true
	for shard := range t.prepared.tickets.Shards {
		if br := h.branch(t, shard); br.state != holding {
			br.state = max(br.state, asked)
			h.release(br, releasing)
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
		y := t.tallyOf(keyspace.Table(r.Table))
		br.retain(y, int(r.Entries))
		br.shareOf(y).found = &wire.Retained{WholeModes: r.WholeModes, RangeCalls: slices.Clone(r.RangeCalls)}
	}
	br.weigh(reply.Weight)
}

func (h *Holder) prepareRefused(br *branch, status wire.Status) {
	t, p := br.txn, br.txn.prepared
	switch hadHome := p.tickets == nil; {
	case p.stage == claiming && (status == wire.Status_SUPERSEDED || status == wire.Status_LOST && hadHome):
		p.stage, p.generation, p.unrevised, p.tickets = attaching, 0, 0, nil
	case status == wire.Status_SUPERSEDED:
		h.abort(t, errTaken)
	case status == wire.Status_CONFLICT:
		h.refuseCalls(br, fmt.Errorf("%w %q", ErrNameInUse, p.name))
	case status == wire.Status_OVER_MEMORY:
		h.refuseCalls(br, fmt.Errorf("%w: the owner of shard %d has no room for a prepared transaction", ErrLimit, br.route.shard))
	case status == wire.Status_DENIED && p.stage == attaching:
		h.refuseCalls(br, fmt.Errorf("%w: %q was prepared with another certificate, and only that one or an admin's can attach it", ErrInvalid, p.name))
	case p.stage == attaching:
		p.stage = finding
		for shard := range h.routes {
			h.branch(t, shard)
		}
	case p.stage == claiming:
		p.stage, br.listed = taking, gone
		h.noteLoss(t, int(br.route.shard))
		h.takeListed(t)
	case p.stage != finding:
		br.listed = gone
		h.noteLoss(t, int(br.route.shard))
	}
}

// refuseCalls fails those that wait for the PREPARE of br. If it is the home that has refused, nothing has changed.
func (h *Holder) refuseCalls(br *branch, err error) {
	t := br.txn
	if t.prepared.isUnnamed() {
		t.prepared = nil
	}
	for _, c := range t.calls() {
		if c.op == prepareOp || c.op == attachOp || c.txn == t && c.op.locks() && c.needsListed(br) {
			h.fail(c, err)
		}
	}
}

// needsListed reports whether a call for locks cannot go on until br has been made, or has heard of one that is new.
func (c *Call) needsListed(br *branch) bool {
	if br.state == holding {
		return !c.busy() && c.takesAFirstLock()
	}
	countsThere := slices.ContainsFunc(c.requests.Snapshot(), func(q *request) bool { return q.branch == br })
	return countsThere || c.firstIn(func(p *part) bool { return p.branch == br }) != nil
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

// onCycle handles CYCLE. Each searcher can send one, so it may be about a call that has returned.
func (h *Holder) onCycle(reply *wire.Reply) {
	t := h.txns.get(reply.Txn)
	if t == nil || t.state != active || reply.Call != 0 && !t.isOpen(reply.Call) {
		return
	}
	for _, c := range t.locking.Snapshot() {
		if isNamed := c.number == reply.Call || reply.Call == 0 && c.firm; isNamed || c.progress != wire.Progress_RUNNING {
			h.fail(c, deadlock.ErrorOf(reply.Cycle))
		}
	}
}
