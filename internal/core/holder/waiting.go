package holder

import "rowlock/internal/net/wire"

// A waitingRoom holds the requests that do not fit a link's window. In a single line, one transaction's thousands of calls
// would hold up another's probes and release for seconds, and with them every cycle that it is on.
// So what a transaction has beyond its first few waits in a second line, and the two take turns.
//
// Nor must that burst hold up the cycles of its own transaction. So a probe always joins the first line: it changes no lock,
// and only follows the calls that have left. So does a release, once it has made void all that it would pass.
// So do two that their senders hurry. One is a FORK, which changes no lock either. The other is a call that is asked again after
// a verdict, under its old id: it passes only what it was ahead of the first time.
type waitingRoom struct {
	few, bulk []waiter // each oldest first
	bulksTurn bool
	arrivals  uint64
	byTxn     map[uint64]waiters // requests of no transaction count as those of one
}

// A waiter is an encoded request, or else the end of what was sent again to a shard.
type waiter struct {
	arrival uint64
	txn     uint64
	request []byte
	resent  *shard

	op             wire.Op
	spends, search bool // what the window has counted it as
	hurried        bool
}

// waiters counts a transaction's requests in each line.
type waiters struct {
	few, bulk int
	void      bool // it is being released everywhere
}

// fewWaiters covers a statement of a short transaction.
const fewWaiters = 16

// isBurst reports whether the transaction's next request would join the second line.
func (n waiters) isBurst() bool { return n.bulk > 0 || n.few >= fewWaiters }

// isBehindBurst reports whether what is sent next for br would wait behind a burst of its own transaction.
func (br *branch) isBehindBurst() bool {
	return br.shard.bound && br.shard.link.window.waiting.byTxn[br.txn.Seq].isBurst()
}

// sendHurried is sendFor, ahead of any such burst.
func (h *Holder) sendHurried(br *branch, out *wire.Request) {
	h.hurrying = true
	h.sendFor(br, out)
	h.hurrying = false
}

func (q *waitingRoom) empty() bool { return len(q.few)+len(q.bulk) == 0 }

func (q *waitingRoom) push(w waiter) {
	if q.byTxn == nil {
		q.byTxn = map[uint64]waiters{}
	}
	q.arrivals++
	w.arrival = q.arrivals
	n := q.byTxn[w.txn]
	passes := w.hurried || w.op == wire.Op_PROBE || w.op == wire.Op_RELEASE && n.void
	if passes || w.resent == nil && !n.isBurst() {
		q.few, n.few = append(q.few, w), n.few+1
	} else {
		q.bulk, n.bulk = append(q.bulk, w), n.bulk+1
	}
	q.byTxn[w.txn] = n
}

// makeVoid must be followed by a release of each of the transaction's branches. None of its other requests will leave.
func (q *waitingRoom) makeVoid(txn uint64) {
	if n := q.byTxn[txn]; n.bulk > 0 {
		n.void = true
		q.byTxn[txn] = n
	}
}

// pop lets nothing in bulk pass an older waiter. That keeps each transaction's order, and the end of a resending behind all of it.
func (q *waitingRoom) pop() (w waiter, void bool) {
	fromBulk := len(q.few) == 0 || len(q.bulk) > 0 && q.bulksTurn && q.bulk[0].arrival < q.few[0].arrival
	if q.bulksTurn = !fromBulk; fromBulk {
		w, q.bulk[0], q.bulk = q.bulk[0], waiter{}, q.bulk[1:]
	} else {
		w, q.few[0], q.few = q.few[0], waiter{}, q.few[1:]
	}
	n := q.byTxn[w.txn]
	if fromBulk {
		n.bulk--
	} else {
		n.few--
	}
	if q.byTxn[w.txn] = n; n.few+n.bulk == 0 {
		delete(q.byTxn, w.txn)
	}
	return w, n.void && w.op != wire.Op_RELEASE
}
