package locktable

import (
	"cmp"
	"math"
	"slices"

	"rowlock/internal/core/keyspace"
)

// A Request is a call, or one part of a big one.
type Request struct {
	ID          uint64
	Table       keyspace.Table
	Mode        keyspace.Mode
	Keys        []keyspace.Key // ascending and distinct; only borrowed
	IsRange     bool
	Range       keyspace.Range
	Holder      bool   // its transaction holds locks elsewhere, or has other calls out
	EmptyHanded bool   // with Holder: it holds nothing after all, and this is its only call, though not its first
	NoWait      bool   // Conflict instead of Waiting
	Level       uint32 // the savepoint level

	// A big call comes in parts, with keys that ascend across them. Part 0 starts it, or starts it again.
	Part uint32
	More bool

	Provisional, Passive bool   // see provisional.go
	Revocable            bool   // see revocable.go
	Call                 uint64 // the same in all parts of one call, and all rounds of one LockAvailable
	Turn                 Turn   // from StepAside
}

// UnknownCall is the Call of a part from version 0.1.0, which does not say whose it is, and may never say that it is kept.
const UnknownCall = math.MaxUint64

// A Status says how a request went.
type Status uint8

// Only Granted changes what a transaction holds.
const (
	Granted    Status = iota
	Waiting           // Config.Done will be told
	Staged            // more parts are to come
	Conflict          // it would have had to wait
	OverLimit         // it does not fit the table's exact limit
	OverMemory        // the node is short of lock memory
	Invalid
	OverRecords // it names keys that its transaction has too many records of already
)

func (s Status) String() string {
	return [...]string{"granted", "waiting", "staged", "conflict", "over the limit", "over memory", "invalid", "over the records"}[s]
}

// A Result is the answer to a request.
type Result struct {
	Status    Status
	Entries   int   // retained in the table; a range is 2
	Locked    int64 // the keys that the transaction has locked in this shard so far, folded ones included
	Limit     int   // the limit that refused it
	Gap       bool  // it waits only because of someone's coarsened range, held or awaited
	Coarsened bool  // this grant made a replacement
	Answered  bool  // its wait had ended with the question that its client has answered
}

// takesRange reports whether a table can be locked over r. A sharded one has its keys in no order, so it must be all of them.
func takesRange(id keyspace.Table, r keyspace.Range) bool {
	return !id.IsSharded() || r == keyspace.AllKeys
}

func (r *Request) valid() bool {
	if !r.Mode.Valid() {
		return false
	}
	if r.IsRange {
		return takesRange(r.Table, r.Range) && !r.Range.Hi.Less(r.Range.Lo) && len(r.Keys) == 0 && r.Part == 0 && !r.More
	}
	return keyspace.Ascending(r.Keys)
}

func (r *Request) ask() ask {
	a := ask{id: r.ID, keys: r.Keys, span: r.Range, isRange: r.IsRange, mode: r.Mode, level: r.Level}
	if (r.Provisional || r.Revocable) && r.ID != 0 {
		a.part, a.revocable, a.call = r.ID, r.Revocable, r.Call
	}
	return a
}

// Lock grants a call, queues it, or refuses it. A call that is already waiting keeps its place.
func (s *Shard) Lock(t *Txn, r *Request) Result {
	defer s.reconcile()
	c := t.call(r.ID)
	if c != nil && c.age != 0 {
		if holds := r.Holder && !r.EmptyHanded; holds && c.opens() {
			s.holdsElsewhere(t)
		} else if holds {
			s.becomeHolder(t)
		}
		return c.waitingResult()
	}
	continues := c != nil && c.continuedBy(r)
	if c != nil && !continues {
		s.withdraw(c)
	}
	if !continues && (r.Part != 0 || !r.valid()) {
		return Result{Status: Invalid, Locked: t.locked}
	}
	h := s.holding(t, r.Table, r.Keys)
	if h == nil {
		return Result{Status: OverMemory, Locked: t.locked}
	}
	s.noteRequest(t, r)
	a := r.ask()
	if r.More || continues {
		if !continues {
			c = &call{ask: a, holding: h}
			c.keys = nil
			t.addCall(c)
		}
		if res := s.stage(c, r.Keys); res.Status != Staged || r.More {
			return res
		}
		a = c.ask
		s.withdraw(c)
	}
	return s.try(h, &a, r)
}

func (c *call) continuedBy(r *Request) bool {
	sameCall := r.Table == c.holding.table.id && r.Mode == c.mode && r.Level == c.level
	comesNext := r.Part == c.parts && len(r.Keys) > 0 && c.last.Less(r.Keys[0])
	return sameCall && comesNext && r.valid()
}

// stage adds a part to c. What is sure to be coarsened is folded now, so that a call of any size takes little memory.
func (s *Shard) stage(c *call, part []keyspace.Key) Result {
	h := c.holding
	if len(part) == 0 {
		s.withdraw(c)
		return h.result(Invalid)
	}
	c.parts, c.last = c.parts+1, part[len(part)-1]
	had := c.bytes - c.named.cost() // those are admitted as they are named, and no call is refused for them
	part, _ = s.sift(h, &c.ask, part)
	before := cap(c.keys)
	c.keys = append(c.keys, part...)
	bytes := max(had, stagedBytes) + keyBytes*int64(cap(c.keys)-before) + tailBytes(part...)

	limits := s.config.Limits(h.table.id)
	if c.mustFold(h.table.id, limits) {
		s.fold(h, &c.ask, limits)
		bytes = c.cost() - c.named.cost() - callBytes + stagedBytes
	} else if from, to := within(c.keys, h.bounds); len(c.keys)-(to-from) > limits.exact() {
		// Keys within the holding's bounds may yet prove to be upgrades, or fall into a replacement.
		s.withdraw(c)
		return h.overLimit(limits.exact())
	} else if len(c.keys) > max(2*limits.exact(), 2*h.tally.keys.all(), maxClaim) {
		// Most of these are no upgrades, so they fit only if a replacement absorbs them.
		a := c.ask
		p := s.plan(h, &a)
		if p.limit != 0 {
			s.withdraw(c)
			return h.refuse(p)
		}
		s.foldAbsorbed(h, &a, p.cut.cover)
		c.ask = a
		bytes = c.cost() - c.named.cost() - callBytes + stagedBytes
	}
	if bytes > had && !s.admitStaged(c, bytes-had) {
		s.withdraw(c)
		return h.result(OverMemory)
	}
	s.resize(c, c.size(), bytes+c.named.cost())
	return h.result(Staged)
}

// A staged call that ends leaves its room to its transaction, as a spare. New calls reuse only those beyond maxSpares, so a transaction
// has room for its last few, and for as many as it has ever had staged at once. That is enough for all that lose their answers with one
// connection: each had the answer to its first part before any was lost, so they were all staged together.
const maxSpares = 16

// admitStaged admits the growth of a staged call. While that has named only what its transaction holds, it may be one that was
// granted and whose answer was lost. It can then use any spare, however full memory is.
func (s *Shard) admitStaged(c *call, bytes int64) bool {
	t := c.holding.txn
	reuses := c.bytes == 0 && t.spares > maxSpares
	switch {
	case c.size() > 0:
		if !s.admit(bytes, t.entries-c.entries+c.size()) {
			return false
		}
	case !s.admit(bytes, 0):
		if reuses = true; t.spares == 0 {
			return false
		}
	}
	if reuses {
		t.spares--
		s.used -= stagedBytes
	}
	return true
}

func (s *Shard) keepSpare(t *Txn) {
	t.spares++
	s.used += stagedBytes
}

// try is the first look at a call.
func (s *Shard) try(h *holding, a *ask, r *Request) Result {
	if r.NoWait {
		s.renewReservations(h, a)
	}
	p := s.plan(h, a)
	if p.limit != 0 {
		return h.refuse(p)
	}
	if r.Passive {
		return s.tryPassive(h, a, p, r.ID)
	}
	if len(h.claims) == 0 {
		h.wentRound = r.NoWait
	}
	if !r.NoWait && !h.txn.holder {
		h.permit = noPermit
		if h.table.standsBy(0) {
			h.permit = exempt
		} else if h.gate.closed() {
			return s.tryOutside(h, a, p, r.ID)
		}
	}
	arrival := s.arrival(h)
	arrival.passes = a.isPart() && h.txn.partsPass && !r.NoWait && r.Turn.age == 0
	arrival.age, arrival.turn = cmp.Or(r.Turn.age, latest), r.Turn
	o := arrival.obstacle(p.need)
	switch {
	case o.claim == nil && s.admitGrant(h, p):
		s.countPasses(arrival, p.need)
		return s.grant(h, a, p)
	case o.claim != nil && r.NoWait:
		return h.result(Conflict)
	case o.claim == nil || !s.admitWait(h, a, p):
		return h.result(OverMemory)
	}
	c := &call{ask: ask{id: r.ID}, holding: h, passes: arrival.passes}
	if r.Turn.age != 0 {
		c.age, c.passed, c.turn = r.Turn.age, s.config.Bounds.passes(), r.Turn
	}
	s.enqueue(c)
	c.noteUpgrade(p.need, o)
	s.park(c, a, p, o)
	return c.waitingResult()
}

func (s *Shard) tryOutside(h *holding, a *ask, p *plan, id uint64) Result {
	if !s.admitWait(h, a, p) {
		return h.result(OverMemory)
	}
	c := &call{ask: ask{id: id}, holding: h}
	s.enqueue(c)
	s.keepOut(c, a, p)
	return c.waitingResult()
}

// arrival stands for a call of h that has not had to wait yet, and is younger than all that have.
func (s *Shard) arrival(h *holding) *call {
	c := &s.scratch.call
	c.holding, c.age, c.passes, c.turn, c.onlyAsks = h, latest, false, Turn{}, false
	return c
}

// inquirer is an arrival that asks about one key after another. Thousands of readers' ranges can lie over each.
func (s *Shard) inquirer(h *holding) *call {
	c := s.arrival(h)
	c.onlyAsks = true
	return c
}

func (s *Shard) admitGrant(h *holding, p *plan) bool {
	growth := p.tally.entries() - h.tally.entries()
	if len(p.keys) == 0 && growth <= 0 {
		return !p.absorbsLater || s.admit(cost(p.need), 0)
	}
	return s.admit(cost(p.need), h.txn.entries+growth)
}

func (s *Shard) admitWait(h *holding, a *ask, p *plan) bool {
	if a.mustFold(h.table.id, s.config.Limits(h.table.id)) {
		a = &ask{named: a.named}
	}
	entries := h.txn.entries + a.size() + 2*len(h.txn.calls)
	if p.tally.entries() < h.tally.entries() {
		entries = 0 // it waits in order to shrink
	}
	return s.admit(a.cost()+2*cost(p.need), entries)
}

func (h *holding) overLimit(limit int) Result {
	r := h.result(OverLimit)
	r.Limit = limit
	return r
}

// refuse is the answer to a call whose plan does not fit.
func (h *holding) refuse(p *plan) Result {
	r := h.overLimit(p.limit)
	if p.repeats {
		r.Status = OverRecords
	}
	return r
}

func (c *call) waitingResult() Result {
	r := c.holding.result(Waiting)
	r.Gap = c.gap
	return r
}

// LockAvailable locks the first keys of r, up to limit, that can be had without waiting, and returns their positions.
// Here the keys are in the caller's order. If they would make a replacement that has to wait, it takes only those
// that fit without one. If r is Passive, it only says which it would take.
func (s *Shard) LockAvailable(t *Txn, r *Request, limit int) (picked []int, res Result) {
	defer s.reconcile()
	req := *r
	req.Keys, req.NoWait = sorted(slices.Clone(r.Keys)), true
	if !req.valid() || r.IsRange || r.More || r.Part != 0 {
		return nil, Result{Status: Invalid, Locked: t.locked}
	}
	h := s.holding(t, r.Table, r.Keys)
	if h == nil {
		return nil, Result{Status: OverMemory, Locked: t.locked}
	}
	s.noteRequest(t, r)
	s.renewReservations(h, &ask{keys: req.Keys, mode: r.Mode})
	if r.Passive {
		return s.pick(h, r, limit, true), h.result(Granted)
	}
	for _, mayCoarsen := range []bool{true, false} {
		picked, req.Keys = s.pick(h, r, limit, mayCoarsen), req.Keys[:0]
		for _, i := range picked {
			req.Keys = append(req.Keys, r.Keys[i])
		}
		a := req.ask()
		a.keys = sorted(a.keys)
		res = s.try(h, &a, &req)
		if res.Status != Conflict {
			break
		}
	}
	if res.Status != Granted {
		return nil, res
	}
	return picked, res
}

func (s *Shard) pick(h *holding, r *Request, limit int, mayCoarsen bool) (picked []int) {
	limits, after, a := s.config.Limits(r.Table), h.tally, r.ask()
	s.inquiry++
	// A search for what h holds passes every reader's range once, and every reader of each key. So it takes more candidates each time.
	var inOrder []keyspace.Key
	var has []possession
	for i, searched := 0, 0; i < len(r.Keys) && len(picked) < limit; i++ {
		if i == searched {
			searched += min(max(i, limit), len(r.Keys)-i)
			inOrder = sorted(slices.Clone(r.Keys[i:searched]))
			has, _ = s.alreadyHeld(h, &a, inOrder)
			has = slices.Clone(has)
		}
		key, held := r.Keys[i:i+1], possession(0)
		if has != nil {
			held = has[below(inOrder, key[0])]
		}
		if held&hasEnough == 0 {
			var fresh keyCount
			if fresh.add(keyspace.Exclusive, 1); held != 0 {
				fresh.add(held.exact(), -1)
			}
			with := after
			with.addKeys(r.Mode, 1, fresh)
			if !mayCoarsen && !with.fits(limits) || s.inquirer(h).anotherObstacle([]piece{keysPiece(key, r.Mode)}).claim != nil {
				continue
			}
			after = with
		}
		picked = append(picked, i)
	}
	return picked
}

// Missing returns how many entries the keys of r would add: those that t neither holds exact, in any mode, nor has in a range that does for r.
func (s *Shard) Missing(t *Txn, r *Request) int {
	h, a := t.find(r.Table), r.ask()
	if h == nil {
		return len(r.Keys)
	}
	_, missing := s.alreadyHeld(h, &a, r.Keys)
	return missing.all()
}
