package owner

import (
	"sync"

	"rowlock/internal/core/held"
)

// Lock memory ranks transactions by their size alone, so many small ones could take all that is kept for short ones.
// So once it is scarce, what is left is rationed. What a transaction or a connection takes from then on is counted until it ends,
// against its client and against its caller. A client is refused once it has as much as is left, and a caller at three times that.
// The clients of a pool, which are one to their user, count as one.
//
// What is not counted was taken below the line, and cannot pass it. So one client leaves about half of the rest, and one caller
// a quarter, however it spreads its locks and whatever it frees and takes again. While memory is not scarce, this costs nothing.
type rations struct {
	memory *held.Memory

	mu    sync.Mutex
	taken map[drawer]int64
}

// A drawer is a client, a caller, or the unread replies of a caller.
type drawer struct {
	isCaller bool
	client   uint64
	caller   string
}

// A draw is what one branch or connection has taken while memory was scarce.
type draw struct {
	by    [2]drawer
	bytes int64
}

func drawers(client uint64, caller string) [2]drawer {
	return [2]drawer{{client: client}, {isCaller: true, caller: caller}}
}

func (r *rations) takenBy(who drawer) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.taken[who]
}

// spent reports whether a client or its caller has had its ration.
func (r *rations) spent(by [2]drawer) bool {
	left := max(0, r.memory.Left())
	return r.takenBy(by[0]) > left || r.takenBy(by[1]) > 3*left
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

// ration is for a LOCK that arrives while memory is scarce. If its ration is spent, the lock table treats it as it does when memory
// is full, so one that adds nothing is still granted. The function that is returned must follow the request.
func (s *shard) ration(ss *Session, txn uint64) (done func()) {
	rations, store, by := &s.o.rations, s.locks.Store(), drawers(ss.pool, ss.Caller)
	before := store.Bytes()
	store.Ration(rations.spent(by))
	return func() {
		store.Ration(false)
		if b := s.branchFor(ss, txn); b != nil {
			b.draw = rations.count(b.draw, by, store.Bytes()-before)
		}
	}
}

// A room is the lock memory of a client's connection. It stays paid for between connections for as long as the client has branches.
// So a holder can always come back, whoever has filled lock memory meanwhile. And clients that leave a lock behind and go cannot pile up
// for next to nothing.
type room struct {
	bytes int64
	draw  *draw
}

// keepRoom reports whether c has room for the connection of ss.
func (r *rations) keepRoom(c *client, ss *Session) bool {
	if ss.Footprint == 0 || c.room.bytes > 0 {
		return true
	}
	// One that has branches has come after a shard of its locks, and would lose them.
	scarce, by := r.memory.Scarce(), drawers(ss.pool, ss.Caller)
	if scarce && c.branches.Load() == 0 && r.spent(by) || !r.memory.Reserve(ss.Footprint) {
		return false
	}
	c.room.bytes = ss.Footprint
	if scarce {
		c.room.draw = r.count(nil, by, ss.Footprint)
	}
	return true
}

func (r *rations) freeRoom(room *room) {
	r.giveBack(room.draw)
	r.memory.Free(room.bytes)
}

// Unread is what the replies that one link's client has yet to read have taken while memory was scarce.
type Unread struct{ draw *draw }

// ChargeUnread changes the lock memory of a link's unread replies by so many bytes, and reports whether that fits. A Conn may call it.
// All of a caller's have one ration, apart from that of its locks: a link that is refused is closed, which locks must not bring about.
// For the same reason there is some even when others have left nothing.
func (o *Owner) ChargeUnread(u *Unread, caller string, bytes int64) bool {
	r, memory := &o.rations, o.config.Memory
	by := [2]drawer{{caller: caller}, {isCaller: true, caller: caller}}
	if bytes < 0 {
		memory.Free(-bytes)
		if u.draw != nil {
			r.count(u.draw, by, bytes)
		}
		return true
	}
	scarce := memory.Scarce()
	if scarce && r.takenBy(by[0])+bytes > max(memory.Left(), memory.Limit()/200) || !memory.Reserve(bytes) {
		return false
	}
	if scarce {
		u.draw = r.count(u.draw, by, bytes)
	}
	return true
}
