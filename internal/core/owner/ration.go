package owner

import (
	"sync"

	"rowlock/internal/core/locktable"
)

// Lock memory ranks transactions by their size alone, so many small ones could take all that is kept for short ones.
// So once it is scarce, what is left is rationed. What a transaction or a connection takes from then on is counted until it ends,
// against its client and against its caller. A client is refused once it has as much as is left, and a caller at three times that.
//
// What is not counted was taken below the line, and cannot pass it. So one client leaves about half of the rest, and one caller
// a quarter, however it spreads its locks and whatever it frees and takes again. While memory is not scarce, this costs nothing.
type rations struct {
	mu    sync.Mutex
	taken map[drawer]int64
}

// A drawer is a client, a caller, or the unread replies of a caller.
type drawer struct {
	isCaller bool
	client   uint64
	caller   string
}

// A draw is what one record or connection has taken while memory was scarce.
type draw struct {
	by    [2]drawer
	bytes int64
}

func drawersOf(client uint64, l *Link) [2]drawer {
	return [2]drawer{{client: client}, {isCaller: true, caller: l.Caller}}
}

// spent reports whether a client or its caller has had its ration.
func (r *rations) spent(by [2]drawer, memory *locktable.Memory) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	left := max(0, memory.Left())
	return r.taken[by[0]] > left || r.taken[by[1]] > 3*left
}

// count adds bytes, which may be negative, to a draw. It returns that, or a new one for nil.
func (r *rations) count(d *draw, by [2]drawer, bytes int64) *draw {
	if d == nil {
		d = &draw{by: by}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	bytes = max(bytes, -d.bytes)
	d.bytes += bytes
	for _, who := range d.by {
		if r.taken[who] += bytes; r.taken[who] == 0 {
			delete(r.taken, who)
		}
	}
	return d
}

func (r *rations) giveBack(d *draw) {
	if d != nil {
		r.count(d, d.by, -d.bytes)
	}
}

// ration is for a call that arrives while memory is scarce. If its ration is spent, the lock table treats it as it does when memory
// is full, so one that adds nothing is still granted. The function that is returned must follow the call.
func (o *Owner) ration(l *Link, s *shard, txn uint64) (done func()) {
	c, rations := l.client, &o.rations
	by := drawersOf(c.id, l)
	used := func() (*record, int64) {
		rec := c.records[recordKey(txn, s.number)]
		if rec == nil {
			return nil, s.locks.Memory()
		}
		return rec, s.locks.Memory() + rec.picksCharged
	}
	_, before := used()
	s.locks.Ration(rations.spent(by, o.config.Memory))
	return func() {
		s.locks.Ration(false)
		if rec, after := used(); rec != nil {
			if arrived := rec.draw; arrived != nil && arrived.by != by {
				rec.draw = rations.count(nil, by, arrived.bytes)
				rations.giveBack(arrived)
			}
			rec.draw = rations.count(rec.draw, by, after-before)
		}
	}
}

// rationArrival counts a record's part of the scarce memory that its shard has taken by moving here, or each move would bring its client
// and its caller a new ration. If the snapshot names no caller, the client stands for its caller until the record's next call.
func (o *Owner) rationArrival(rec *record, c *client, caller *string, bytes int64) {
	by := [2]drawer{{client: c.id}, {isCaller: true, client: c.id}}
	if caller != nil {
		by[1] = drawer{isCaller: true, caller: *caller}
	}
	if bytes > 0 {
		rec.draw = o.rations.count(nil, by, bytes)
	}
}

// nameIfDrawing is what a snapshot says of a caller. One that has nothing of a ration here cannot gain a second by the move.
// To name it would let one large transaction that fills its new owner spend the ration of a whole fleet.
func (r *rations) nameIfDrawing(c *client) *string {
	if !c.callerKnown || r.takenBy(drawer{isCaller: true, caller: c.caller}) == 0 {
		return nil
	}
	return new(c.caller)
}

// Unread is what the replies that one link's client has yet to read have taken while memory was scarce.
type Unread struct{ draw *draw }

// ChargeUnread changes the lock memory of a link's unread replies by so many bytes, and reports whether that fits.
// All of a caller's have one ration, apart from that of its locks: a link that is refused is closed, which locks must not bring about.
// For the same reason there is some even when others have left nothing.
func (s *Shared) ChargeUnread(u *Unread, caller string, bytes int64, memory *locktable.Memory) bool {
	by := [2]drawer{{caller: caller}, {isCaller: true, caller: caller}}
	if bytes < 0 {
		memory.Free(-bytes)
		if u.draw != nil {
			s.rations.count(u.draw, by, bytes)
		}
		return true
	}
	scarce := memory.Scarce()
	if scarce && s.rations.takenBy(by[0])+bytes > max(memory.Left(), memory.Limit()/200) || !memory.Reserve(bytes) {
		return false
	}
	if scarce {
		u.draw = s.rations.count(u.draw, by, bytes)
	}
	return true
}

func (r *rations) takenBy(who drawer) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.taken[who]
}
