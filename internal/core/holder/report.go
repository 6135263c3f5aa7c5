package holder

import (
	"cmp"
	"math"
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A Grant reports what its transaction holds in the table, and callers rely on that. Usually the answer to a part says it.
// Where there is no such answer, or it may show a range that is being taken back, the call PEEKs at the table with no keys.
// That is no part, so the call goes on with those meanwhile.

// askForReports is for the tables in which c has no part, unless its transaction can have nothing there, or in a sharded one no range.
func (h *Holder) askForReports(c *Call) {
	parts := c.parts
	for i := range c.asks {
		a, before := &c.asks[i], len(parts)
		for len(parts) > 0 && parts[0].ask == a {
			parts = parts[1:]
		}
		if len(parts) < before || a.table.IsSharded() && !c.txn.tallyOf(a.table).hadRange {
			continue
		}
		br := c.txn.branchIn(&h.routes[a.table.Shard(len(h.routes))])
		if br != nil && (br.state == holding || br.state == asked && c.txn.prepared == nil) {
			h.askForReport(c, a, br)
		}
	}
}

func (h *Holder) askForReport(c *Call, a *ask, br *branch) {
	q := h.request(br, wire.Op_LOCK)
	q.manner, q.report = wire.Manner_PEEK, a
	c.reports++
	h.sendFor(c, q)
}

func describeReport(m *wire.Request, q *request) {
	t := q.branch.txn
	describePeek(m, t, q.report.table, q.report.mode)
	m.Floor = t.locking.First().first
}

// describePeek names no call that there is, since a LOCK replaces what its call has.
func describePeek(m *wire.Request, t *Txn, table keyspace.Table, mode keyspace.Mode) {
	m.Table, m.Manner, m.Mode, m.Call = uint64(table), wire.Manner_PEEK, uint32(mode), math.MaxUint64
	m.Born, m.Label, m.Priority = t.Born, t.Label, t.Priority
}

func (h *Holder) reportAnswered(c *Call, a *ask, br *branch, reply *wire.Reply) {
	switch c.reports--; {
	case reply.Status == wire.Status_OK:
		a.Budget = cmp.Or(a.Budget, wire.UnpackBudget(reply.Budget))
		h.takeReport(c, a, br, reply)
	case len(reply.Pending) > 0:
		h.askForReport(c, a, br)
	default:
		h.fail(c, refusal(a.table, reply))
	}
}

// takeReport reads a table's off an answer. It leaves out the range of another call that is open, which can yet fail,
// or be sent again and have to wait for what it had.
func (h *Holder) takeReport(c *Call, a *ask, br *branch, reply *wire.Reply) {
	if a.Entries, a.Ranges, a.RangeModes, a.shownBy = int(reply.Entries), nil, nil, nil; len(reply.RangeModes) == 0 {
		return
	}
	if br.failedRanges > 0 {
		h.askForReport(c, a, br)
		return
	}
	ends, _ := keyspace.Unpack(nil, reply.Ranges) // they are only shown, so what is malformed is left out
	for i := range min(len(ends)/2, len(reply.RangeModes), len(reply.RangeCalls)) {
		r, call := keyspace.Range{Lo: ends[2*i], Hi: ends[2*i+1]}, reply.RangeCalls[i]
		if call != c.number && c.txn.isOpen(call) || a.tally != nil && !a.tally.mayShow(c.txn, r, call) {
			continue
		}
		a.Ranges = append(a.Ranges, r)
		a.RangeModes = append(a.RangeModes, keyspace.Mode(reply.RangeModes[i]))
		a.shownBy = br
	}
}

// renewReports is for a shard on whose ranges c cannot rely. It reports whether c was to show any.
func (h *Holder) renewReports(c *Call, br *branch) (some bool) {
	for i := range c.asks {
		if a := &c.asks[i]; a.shownBy == br {
			if a.Ranges, a.RangeModes, a.shownBy, some = nil, nil, nil, true; !c.hasPartIn(a, br) {
				h.askForReport(c, a, br)
			}
		}
	}
	return some
}

func (t *Txn) isOpen(call uint64) bool { return t.openCall(call) != nil }

// openCall returns the call for locks that a number belongs to, or nil once that has been handed back.
func (t *Txn) openCall(number uint64) *Call {
	for o := range t.locking.All {
		if o.first > number {
			break
		} else if number <= o.first+uint64(len(o.all)) {
			return o
		}
	}
	return nil
}

// dropPeeks forgets the reports and the counts that c has asked for.
func (h *Holder) dropPeeks(c *Call) {
	for q := range c.requests.All {
		if q.op == wire.Op_LOCK {
			h.forget(q)
		}
	}
	c.reports = 0
}

// reportSharded adds what no one owner knows: the sum of the entries, and the strongest LockTable.
func (c *Call) reportSharded(a *ask) {
	a.Entries = a.tally.entries
	for _, fence := range a.Fences {
		a.Fence = min(a.Fence, fence)
	}
	var strongest keyspace.Mode
	for _, l := range a.tally.locks {
		if l.mode.Writes() && l.mode.Covers(strongest) && (l.call == c.first || !c.txn.isOpen(l.call)) {
			strongest = l.mode
		}
	}
	if strongest != 0 {
		others := min(len(a.Ranges), wire.ShownRanges-1)
		a.Ranges, a.RangeModes = slices.Insert(a.Ranges[:others], 0, keyspace.AllKeys), slices.Insert(a.RangeModes[:others], 0, strongest)
	}
}

func (c *Call) hasPartIn(a *ask, br *branch) bool {
	return c.firstIn(func(p *part) bool { return p.ask == a && p.branch == br }) != nil
}
