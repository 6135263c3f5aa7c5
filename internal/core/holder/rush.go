package holder

import (
	"cmp"
	"math"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/list"
	"rowlock/internal/net/wire"
)

// A wait that times out costs its owner several times what a grant does, and no pause can slow a caller's first attempt. So a rush
// for a few keys can be more than the owner carries, and everybody's calls would then stand in one line for credit.
//
// Once a call has timed out at a key, further impatient calls for that key get a line of their own. One of them leaves for each that
// is granted, so the key never stands idle, and one more in each round trip. A prompt owner thus gets them all at once, and one that
// is behind gets fewer. The rest time out here, at no cost to the owner. journal/a-line-for-a-rush.md has the figures.
//
// A call that may have no need to wait stays out of that line: one in a mode that has not timed out, and one of the key's own holder.
const (
	// No owner sees the edges of a call in that line. So it is only for calls whose own timeout ends any cycle in time.
	mostImpatient = creditPatience
	// A key is taken to be rushed for so long after a timeout. In a rush each client sees dozens a second.
	rushLasts = 2 * wire.LongAfter
	// These bound what a link remembers, and the work for one call.
	mostRushedKeys, mostKeysInARush = 256, 64
	// Turns that are not used are kept up to this many, which is a small part of the least that a busy owner allows.
	mostSpareTurns = 8
	// Callers that time out in the line may always return this often. So a few callers pause only briefly, even at a key that has stopped.
	retryEvery = time.Millisecond
)

type tableKey struct {
	table keyspace.Table
	key   keyspace.Key
}

// A rush is a session's line for such calls. Each branch in it has one unsent request.
type rush struct {
	line  list.List[branch]
	keys  map[tableKey]*rushedKey
	until clock.Time // the latest of theirs
	turns int        // that grants have given
	probe clock.Time // when the call left that had the last round trip's turn

	retryAt  clock.Time     // see retryEvery
	unpacked []keyspace.Key // scratch space
}

type rushedKey struct {
	since, until clock.Time
	modes        uint8      // a bit for the Index of each in which a call has timed out
	grants       int64      // to calls from the line
	retryAt      clock.Time // of the last that has timed out there
	blocker      *Blocker   // of the last that has timed out at the owner
	isOwnBlocker bool       // it is a transaction of this client
	blockedAt    clock.Time
	isAsked      bool // a call has since left the line to be withdrawn: see leaveRush
}

// noteTimeout takes in the obstacle of a wait that has been withdrawn.
func (r *rush) noteTimeout(b *Blocker, isOwn bool, now clock.Time) {
	if r.keys == nil || now >= r.until || len(r.keys) >= mostRushedKeys {
		r.keys = map[tableKey]*rushedKey{}
	}
	id := tableKey{b.Table, b.Keys.Lo}
	k := r.keys[id]
	if k == nil || now >= k.until {
		k = &rushedKey{since: now}
		r.keys[id] = k
	}
	k.blocker, k.isOwnBlocker, k.blockedAt, k.isAsked = b, isOwn, now, false
	if b.Mode.Valid() {
		k.modes |= 1 << b.Mode.Index()
	}
	r.prolong(k, now)
}

func (r *rush) prolong(k *rushedKey, now clock.Time) {
	k.until = now.Add(rushLasts)
	r.until = k.until
}

func (r *rush) noteGrant(k *rushedKey) {
	k.grants, k.isAsked = k.grants+1, false
	r.turns = min(r.turns+1, mostSpareTurns)
}

// leaveRush comes before c is withdrawn. Unless somebody is known to have been in its way, it must ask after all: its key may be free,
// and its error must name a blocker. Only one does so at a time, or a late answer would bring more such calls and so be later still.
func (h *Holder) leaveRush(c *Call, q *request) {
	switch br, l := q.branch, q.branch.route.link; {
	case l == nil || !l.rush.line.Has(&br.inLine):
	case q.rushed.blockedAt > c.since || q.rushed.isAsked:
		l.rush.giveUp(c, q.rushed, h.now)
	case l.spent < l.credit:
		q.rushed.isAsked = true
		h.takeTurn(br)
	}
}

// giveUp does for a call that is withdrawn in the line what its owner would have done. The callers return twice as fast as the key
// has served this client, so that an error in that pace leaves it busy.
func (r *rush) giveUp(c *Call, k *rushedKey, now clock.Time) {
	pace := now.Sub(k.since) / time.Duration(k.grants+1)
	after := func(last clock.Time, gap time.Duration) clock.Time {
		return min(max(last, now).Add(gap), now.Add(wire.LongestPause))
	}
	k.retryAt, r.retryAt = after(k.retryAt, pace/2), after(r.retryAt, retryEvery)
	c.txn.retryAt, c.StoppedBy = min(k.retryAt, r.retryAt), k.blocker
	r.prolong(k, now)
}

// takes reports whether all that br has to send is an impatient call for a rushed key, of which its owner has never heard.
// It then sets request.rushed. The client knows no keys that br holds, so it notes each other call for a rushed key.
func (r *rush) takes(br *branch, now clock.Time) bool {
	q := br.unsent.First()
	if now >= r.until || br.unsent.Len() > 1 || q.part == nil || q.manner != wire.Manner_WAIT || br.txn.prepared != nil || br.mayHoldRushed {
		return false
	}
	c, p := q.call, q.part
	isPlain := len(c.parts) == 1 && len(p.frames) == 1 && p.ask.shape == wire.Shape_KEYS && p.keys <= mostKeysInARush
	isUnheardOf := !q.hasBeenSent && q.since == c.since // a later request could follow a shadow
	if !isPlain || !isUnheardOf || c.patience() > mostImpatient {
		return false
	}
	r.unpacked, _ = keyspace.Unpack(r.unpacked[:0], p.frames[0].packed) // this client has packed them
	for _, key := range r.unpacked {
		k := r.keys[tableKey{p.ask.table, key}]
		if k == nil || now >= k.until {
			continue
		}
		isInTheWay := k.isOwnBlocker && k.blocker.Holder.Seq == br.txn.Seq
		if br.mayHoldRushed = isInTheWay || k.modes>>p.frames[0].mode.Index()&1 == 0; !br.mayHoldRushed {
			q.rushed = k
		}
		return !br.mayHoldRushed
	}
	return false
}

// next is the oldest, unless that has used half its patience. A queue serves last the calls that are about to time out.
func (r *rush) next(now clock.Time) *branch {
	c := r.line.First().unsent.First().call
	if now.Sub(c.since) > c.patience()/2 {
		return r.line.Last()
	}
	return r.line.First()
}

// staysInRush reports whether q has stood in that line, and has never left.
func (q *request) staysInRush() bool { return q != nil && q.rushed != nil && !q.hasBeenSent }

// patience returns how long after its start c will be withdrawn.
func (c *Call) patience() time.Duration {
	patience := cmp.Or(c.Timeout, math.MaxInt64)
	if c.Deadline != 0 {
		patience = min(patience, c.Deadline.Sub(c.since))
	}
	return patience
}

// isLateAfter reports whether such a wait uses nearly all the patience of c.
func (c *Call) isLateAfter(wait time.Duration) bool { return wait >= c.patience()/8*7 }

// serveRush comes after the other lines have had their credit.
func (h *Holder) serveRush(l *Link) {
	r := &l.rush
	for r.line.Len() > 0 && l.spent < l.credit && (r.turns > 0 || l.echo >= r.probe) {
		if h.takeTurn(r.next(h.now)); r.turns > 0 {
			r.turns--
		} else {
			r.probe = l.sent
		}
	}
	if r.line.Len() > 0 && max(l.echo, l.echoAsked) < r.probe && l.owedSince == 0 { // a newcomer's wait draws no reply
		h.write(l, h.message(wire.Op_PING))
		l.echoAsked = l.sent
	}
}
