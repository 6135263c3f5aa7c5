package holder

import (
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A transaction can make more calls at once than its owner reads in wire.CycleBound, and no owner sees a cycle through one that has not left.
// A key costs an owner far less than a call does. So the client PEEKs at the keys of a burst, thousands at a time, and sends first the calls that will wait.

// A burst that has lasted so long is looked through, and again after as long.
const peekEvery = wire.CycleBound / 8

// A lookahead is one pass through the unsent requests of a branch. It ends if those are taken back.
type lookahead struct {
	branch     *branch
	next       *request
	peeks      []*peek    // that are out
	began, due clock.Time // this pass, and the next
}

// A peek is the keys of some requests in one table and mode.
type peek struct {
	id    uint64
	table keyspace.Table
	mode  keyspace.Mode
	keys  []keyspace.Key
	of    []*request // by key
}

// lookAhead follows a turn that has left br with more to send.
func (h *Holder) lookAhead(br *branch) {
	if l, first := br.route.link, br.unsent.First(); br.unsent.Len() > h.slice() && br.state != fresh && h.now >= max(first.since.Add(peekEvery), l.ahead.due) {
		l.ahead = lookahead{branch: br, next: first, began: h.now}
		h.peekOn(l)
	}
}

// covers reports whether q has been unsent since a began, and only asks for locks. Any other request ends the pass, since none may overtake that.
func (a *lookahead) covers(q *request) bool {
	return q != nil && a.branch.unsent.Has(&q.inBranch) && q.since < a.began && q.part != nil && q.manner != wire.Manner_PEEK
}

// peekOn leaves out a request that has so many keys that it would gain nothing.
func (h *Holder) peekOn(l *Link) {
	const mostPeeks, leastBytes = 16, 8
	a := &l.ahead
	for bytes := 0; a.covers(a.next) && bytes < wire.MaxKeyBytes*3/4 && len(a.peeks) < mostPeeks; a.next = a.next.inBranch.Next() {
		p := a.next.part
		if f := &p.frames[0]; len(p.frames) == 1 && len(f.packed) <= wire.CallCost && p.ask.shape == wire.Shape_KEYS {
			a.peekAt(p.ask.table, f.mode).add(a.next, f)
			bytes += len(f.packed)
		} else {
			bytes += leastBytes
		}
	}
	a.due = h.now.Add(peekEvery)
	for _, p := range a.peeks {
		m, t := h.messageFor(a.branch, wire.Op_LOCK), a.branch.txn
		p.id, a.due = h.newID(), h.now.Add(wire.CycleBound) // a victim's is not answered
		describePeek(m, t, p.table, p.mode)
		m.Id, m.Shape, m.Keys, m.Limit, m.IsPrepared = p.id, wire.Shape_PICK, keyspace.Pack(nil, p.keys), uint32(len(p.keys)), t.prepared != nil
		h.write(l, m)
	}
}

func (a *lookahead) peekAt(table keyspace.Table, mode keyspace.Mode) *peek {
	i := slices.IndexFunc(a.peeks, func(p *peek) bool { return p.table == table && p.mode == mode })
	if i < 0 {
		i, a.peeks = len(a.peeks), append(a.peeks, &peek{table: table, mode: mode})
	}
	return a.peeks[i]
}

func (p *peek) add(q *request, f *frame) {
	for p.keys, _ = keyspace.Unpack(p.keys, f.packed); len(p.of) < len(p.keys); {
		p.of = append(p.of, q)
	}
}

// peeked handles what may be the answer to a peek.
func (h *Holder) peeked(l *Link, reply *wire.Reply) {
	a := &l.ahead
	at := slices.IndexFunc(a.peeks, func(p *peek) bool { return p.id == reply.Id })
	if at < 0 {
		return
	}
	for i, q := range a.peeks[at].of {
		if _, free := slices.BinarySearch(reply.Picked, uint32(i)); !free && reply.Status == wire.Status_OK && a.covers(q) {
			a.branch.unsent.PushFront(&q.inBranch, q)
		}
	}
	if a.peeks = slices.Delete(a.peeks, at, at+1); len(a.peeks) == 0 {
		h.peekOn(l)
	}
}
