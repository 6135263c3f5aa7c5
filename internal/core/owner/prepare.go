package owner

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// A prepared branch outlives its client, and any client that knows its name can take it over. Package holder has the other half.
//
//  1. It is mirrored, and stops being prepared as it stops being that: at a RELEASE that is meant to free it, or when it is killed.
//  2. When its session ends it loses only its waits. A deadlock fails only its calls.
//  3. It keeps its id. Its handle, by which requests find it, is that of the client with the highest generation.
//  4. TAKEN comes before any later renewal of the earlier client, and the later one is told when that one's trust has run out.
//  5. Only PREPARE creates one, and gives it the ticket of its generation. So a new branch never passes for one that was lost.
type preparation struct {
	name       string
	handle     deadlock.TxnID
	generation uint64
	ticket     uint64   // its own
	tickets    []uint64 // all its transaction's, as far as it has been told. The slice never changes.
	since      clock.Time
}

// preparedBytes is what a preparation takes beside its name and tickets, with its places in the shard's maps.
const preparedBytes = 320

func (p *preparation) bytes() int64 {
	if p == nil {
		return 0
	}
	return int64(preparedBytes + len(p.name) + 8*len(p.tickets))
}

func (b *branch) isPrepared() bool { return b.prepared != nil && b.mirrored }

func (b *branch) handle() deadlock.TxnID {
	if b.prepared != nil {
		return b.prepared.handle
	}
	return b.id
}

// branchFor returns the branch that a client means by a sequence number, or nil.
func (s *shard) branchFor(ss *Session, seq uint64) *branch {
	handle := deadlock.TxnID{Client: ss.client.id, Seq: seq}
	if len(s.handles) == 0 {
		return s.branch(handle)
	}
	b := cmp.Or(s.handles[handle], s.branch(handle))
	if b != nil && b.handle() != handle {
		s.tellTaken(ss, seq) // it may have missed that
		return nil
	}
	return b
}

func (s *shard) tellTaken(ss *Session, seq uint64) {
	s.o.send(ss, &wire.Reply{Kind: wire.Kind_TAKEN, Txn: seq, Shard: uint32(s.number)})
}

// named returns a branch that is prepared under a name, or nil. Only away from the name's home can there be several.
func (s *shard) named(name string) *branch {
	if i := slices.IndexFunc(s.names[name], (*branch).isPrepared); i >= 0 {
		return s.names[name][i]
	}
	return nil
}

// setPrepared reports whether there is room.
func (s *shard) setPrepared(b *branch, p *preparation) bool {
	if more := p.bytes() - b.prepared.bytes(); more > 0 && !s.locks.Store().Charge(b.locks.Held, more) {
		return false
	} else if more < 0 {
		s.locks.Store().Refund(-more)
	}
	s.unlist(b)
	if s.names == nil {
		s.names, s.handles = map[string][]*branch{}, map[deadlock.TxnID]*branch{}
	}
	b.prepared, b.locks.Priority = p, math.MaxInt64
	s.names[p.name], s.handles[p.handle] = append(s.names[p.name], b), b
	return true
}

func (s *shard) unlist(b *branch) {
	if p := b.prepared; p != nil {
		delete(s.handles, p.handle)
		if s.names[p.name] = slices.DeleteFunc(s.names[p.name], func(o *branch) bool { return o == b }); len(s.names[p.name]) == 0 {
			delete(s.names, p.name)
		}
	}
}

func (s *shard) prepare(ss *Session, own *branch, r *wire.Request) {
	asked := r.Prepared
	if !asked.Valid(len(s.o.shards)) || len(r.Label) > wire.MaxLabel {
		s.o.refuse(ss, "a PREPARE is malformed")
		return
	}
	if s.o.config.Memory.Scarce() {
		defer s.ration(ss, r.Txn)()
	}
	b, status := s.toPrepare(own, asked)
	switch {
	case status != wire.Status_OK:
		s.o.send(ss, s.newAnswer(r.Id, status))
	case asked.Step == wire.Prepared_FIND:
		reply := s.newAnswer(r.Id, status)
		reply.Prepared = s.describePrepared(b)
		s.o.send(ss, reply)
	case b != nil:
		s.enlist(ss, b, r)
	default:
		if b = s.beginFor(ss, deadlock.IDOf(asked.Txn), r); b != nil && !s.enlist(ss, b, r) {
			s.release(b)
		}
	}
}

// toPrepare returns the branch that a PREPARE is about, which with OK is nil if it is to be created. own is what its handle leads to.
func (s *shard) toPrepare(own *branch, asked *wire.Prepared) (*branch, wire.Status) {
	b, byName := s.branch(deadlock.IDOf(asked.Txn)), asked.Step == wire.Prepared_ATTACH || asked.Step == wire.Prepared_FIND
	named := s.named(asked.Name)
	if byName {
		b = named
	}
	switch {
	case asked.Step == wire.Prepared_NAME && named != nil && named != b:
		return nil, wire.Status_CONFLICT
	case b == nil && own == nil && asked.Creates && !byName:
		return nil, wire.Status_OK
	case b == nil || b.isEnding() || own != nil && own != b:
		return nil, wire.Status_LOST
	case b.prepared == nil && own == b:
	case !b.isPrepared() || b.prepared.name != asked.Name:
		return nil, wire.Status_LOST
	case own == nil && (!byName && asked.Generation <= b.prepared.generation || b.prepared.generation == wire.MaxGeneration):
		return nil, wire.Status_SUPERSEDED
	}
	return b, wire.Status_OK
}

// enlist brings the preparation of b up to date and answers. It reports whether there was room.
func (s *shard) enlist(ss *Session, b *branch, r *wire.Request) bool {
	asked, handle := r.Prepared, deadlock.TxnID{Client: ss.client.id, Seq: r.Txn}
	p := preparation{name: strings.Clone(asked.Name), ticket: wire.Ticket(s.number, asked.Generation), since: s.now}
	if b.prepared != nil {
		p = *b.prepared
	}
	if asked.Step == wire.Prepared_ATTACH && p.handle != handle {
		p.generation++
	}
	earlier := b.prepared
	p.handle, p.generation, p.tickets = handle, max(p.generation, asked.Generation), wire.MergeTickets(p.tickets, asked.Tickets, []uint64{p.ticket})
	if len(p.tickets) > 2*len(s.o.shards) || !s.setPrepared(b, &p) {
		s.o.send(ss, s.newAnswer(r.Id, wire.Status_OVER_MEMORY)) // b may still be another session's
		return false
	}
	trusted := wire.MaxTrust // if this is a repeat, whoever had it before is no longer known
	if from := b.session; earlier != nil && earlier.handle != handle {
		s.tellTaken(from, earlier.handle.Seq)
		trusted = from.lastHeard().Add(wire.MaxTrust).Sub(s.now)
		s.forgetRequests(b) // or they would stay as shadows, which this client will never undo
		s.resume(b, ss)
	}
	s.markMirrored(b)
	s.answerPrepare(ss, b, r.Id, trusted)
	return true
}

func (s *shard) answerPrepare(ss *Session, b *branch, id uint64, trusted time.Duration) {
	answer := func() (more bool) {
		reply := s.newAnswer(id, wire.Status_OK)
		reply.Prepared, reply.Weight = s.describePrepared(b), b.weight()
		reply.Prepared.TrustedNs, reply.Prepared.Bare = int64(max(trusted, 0)), !s.isAtStandby(b) && !s.isAlone()
		for _, h := range b.holdings() {
			reply.Retained = appendRetained(reply.Retained, h.Table.ID, h.Retained())
		}
		s.o.send(ss, reply)
		return false
	}
	if s.owesNothing(b) {
		answer()
	} else {
		s.oweFor(ss, b, debtBytes, answer)
	}
}

// isAlone reports whether no standby is to be expected, because this node has the whole cluster's shards.
func (s *shard) isAlone() bool {
	o := s.o
	o.mu.Lock()
	defer o.mu.Unlock()
	return s.record.Standby == "" && s.record.Candidate == "" && !slices.Contains(o.announced, 0)
}

// describePrepared returns nil for a branch that has never been.
func (s *shard) describePrepared(b *branch) *wire.Prepared {
	p := b.prepared
	if p == nil {
		return nil
	}
	return &wire.Prepared{
		Name: p.name, Txn: b.id.Wire(), Generation: p.generation, Tickets: p.tickets, Label: b.label,
		Handle: p.handle.Wire(), Ticket: p.ticket, AgeNs: int64(s.now.Sub(p.since)),
	}
}

// replayPrepared is the inverse, and reports whether there is room.
func (s *shard) replayPrepared(b *branch, p *wire.Prepared) bool {
	return p == nil || b.locks == nil || s.setPrepared(b, &preparation{
		name: strings.Clone(p.Name), handle: deadlock.IDOf(p.Handle), generation: p.Generation,
		ticket: p.Ticket, tickets: slices.Clone(p.Tickets), since: s.now.Add(-time.Duration(p.AgeNs)),
	})
}

// breakCycle carries out a searcher's verdict. That falls on a prepared transaction only if all on its cycle are.
func (s *shard) breakCycle(b *branch, cycle *wire.Cycle, overdue bool) {
	if !b.isPrepared() {
		s.condemn(b, cycle, "", overdue)
		return
	}
	s.noteDeadlock(cycle)
	reply := s.newNotice(wire.Kind_CYCLE, b)
	reply.Cycle = cycle
	s.o.send(b.session, reply)
}

// Prepared is what one shard knows of a prepared transaction.
type Prepared struct {
	ID          deadlock.TxnID
	Name, Label string
	Shard       int
	Shards      []int // where it should have a branch
	Age         time.Duration
	Weight      int64
	Attached    bool // a client is connected for it
	Blocks      bool // somebody waits for it
}

// Prepared calls yield with each prepared branch in the shards that are served, perhaps twice. It works in slices.
func (o *Owner) Prepared(now clock.Time, yield func(Prepared)) {
	for _, s := range o.shards {
		if s.lock(now); len(s.names) > 0 {
			s.inSlices(func(b *branch) {
				if s.state == serving && b.isPrepared() {
					yield(s.sightPrepared(b))
				}
			})
		}
		s.mu.Unlock()
	}
}

func (s *shard) sightPrepared(b *branch) Prepared {
	p := Prepared{
		ID: b.id, Name: b.prepared.name, Label: b.label, Shard: s.number,
		Age: s.now.Sub(b.prepared.since), Weight: b.weight(), Attached: b.session.Open(),
	}
	for _, ticket := range b.prepared.tickets {
		p.Shards = append(p.Shards, wire.ShardOfTicket(ticket))
	}
	_, p.Blocks = b.locks.Blocking()
	return p
}

// Lacks reports whether the node serves a shard, and has no locks of the transaction there. For a branch that is listed, that is final.
func (o *Owner) Lacks(number int, id deadlock.TxnID, now clock.Time) (lacks bool) {
	if s := o.shard(number); s != nil {
		s.look(now, func() {
			b := s.branch(id)
			lacks = s.state == serving && o.leased(s.now) && (b == nil || b.locks == nil)
		})
	}
	return lacks
}
