package peak

import (
	"context"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
	"rowlock/lab/workload"
)

// A trace is what a history says about some stragglers: their calls, who held their keys meanwhile, and how their tables fared.
type trace struct {
	dawn     clock.Time
	paths    []string                     // by source
	attempts map[history.TxnID]*tracedTxn // the stragglers'
	open     map[history.TxnID]*tracedTxn
	wanted   map[row][]*tracedCall // by the stragglers' open calls
	tables   map[tableSecond]*tablePace
}

type row struct {
	table keyspace.Table
	key   keyspace.Key
}

type tracedTxn struct {
	id                history.TxnID
	calls             []*tracedCall
	release, released clock.Time
}

type tracedCall struct {
	ask, answer *history.Event // the latter is the former until it has returned
	holds       []hold         // only for a straggler
}

func (c *tracedCall) asked() clock.Time    { return c.ask.At.Earliest }
func (c *tracedCall) answered() clock.Time { return c.answer.At.Earliest }
func (c *tracedCall) took() time.Duration  { return c.answered().Sub(c.asked()) }
func (c *tracedCall) paysFee() bool        { return slices.Contains(c.ask.Keys, workload.FeeAccount) }

// A hold is a transaction's having a key that a straggler had asked for. It lasts until the transaction's release.
type hold struct {
	key  keyspace.Key
	txn  *tracedTxn
	call int        // the place of the call that got it
	from clock.Time // not before the straggler asked
}

func (h hold) lasted() time.Duration { return h.txn.release.Sub(h.from) }

type tableSecond struct {
	table  keyspace.Table
	second int
}

// A tablePace tells a gate, which holds up only first calls, from a slow owner, which holds up releases too.
type tablePace struct {
	first, later, release mean
	feeRelease            mean // of those who got the hot account, in time or not
}

type mean struct {
	sum time.Duration
	n   int64
}

func (m *mean) add(d time.Duration) { m.sum, m.n = m.sum+d, m.n+1 }
func (m mean) value() time.Duration { return m.sum / time.Duration(max(m.n, 1)) }

func (t *trace) pace(table keyspace.Table, at clock.Time) *tablePace {
	key := tableSecond{table, int(at.Sub(t.dawn) / time.Second)}
	p := t.tables[key]
	if p == nil {
		p = new(tablePace)
		t.tables[key] = p
	}
	return p
}

func newTrace(stragglers []*straggler) *trace {
	t := &trace{attempts: map[history.TxnID]*tracedTxn{}, open: map[history.TxnID]*tracedTxn{}, wanted: map[row][]*tracedCall{},
		tables: map[tableSecond]*tablePace{}}
	for _, s := range stragglers {
		for _, id := range s.Attempts {
			t.attempts[history.TxnID(id)] = &tracedTxn{id: history.TxnID(id)}
		}
	}
	return t
}

func (t *trace) read(ctx context.Context, dir string) error {
	merge, err := history.Open(dir)
	if err != nil {
		return err
	}
	defer merge.Close()
	t.paths = merge.Paths
	for ctx.Err() == nil {
		e, err := merge.Next()
		if e == nil {
			return err
		}
		t.add(e)
	}
	return ctx.Err()
}

func (t *trace) add(e *history.Event) {
	switch txn := t.open[e.Txn]; {
	case e.Note == dawn && t.dawn == 0:
		t.dawn = e.Began()
	case e.Kind == history.Ask:
		t.ask(txn, e)
	case txn == nil:
	case e.Kind == history.Answer:
		t.answer(txn, e)
	case e.Kind == history.Release:
		t.release(txn, e.At.Earliest)
	case e.Kind == history.Released:
		txn.released = e.At.Earliest
		delete(t.open, txn.id)
		last, took := txn.calls[len(txn.calls)-1], txn.released.Sub(txn.release)
		if len(txn.calls) == 1 {
			t.pace(last.ask.Table, txn.release).release.add(took)
		} else if last.answer.Outcome == history.OK && last.paysFee() {
			t.pace(last.ask.Table, txn.release).feeRelease.add(took)
		}
	}
}

func (t *trace) ask(txn *tracedTxn, e *history.Event) {
	call := &tracedCall{ask: e, answer: e}
	if attempt := t.attempts[e.Txn]; attempt != nil {
		txn = attempt
		for _, key := range e.Keys {
			t.wanted[row{e.Table, key}] = append(t.wanted[row{e.Table, key}], call)
		}
	} else if txn == nil {
		txn = &tracedTxn{id: e.Txn}
	}
	t.open[e.Txn], txn.calls = txn, append(txn.calls, call)
}

func (t *trace) answer(txn *tracedTxn, e *history.Event) {
	call := txn.calls[e.Call-1]
	call.answer = e
	if pace := t.pace(call.ask.Table, call.asked()); e.Call == 1 {
		pace.first.add(call.took())
	} else {
		pace.later.add(call.took())
	}
	if t.attempts[txn.id] == nil {
		return
	}
	for _, key := range call.ask.Keys {
		r := row{call.ask.Table, key}
		if t.wanted[r] = slices.DeleteFunc(t.wanted[r], func(c *tracedCall) bool { return c == call }); len(t.wanted[r]) == 0 {
			delete(t.wanted, r)
		}
	}
}

func (t *trace) release(txn *tracedTxn, at clock.Time) {
	txn.release = at
	for i, call := range txn.calls {
		if call.answer.Outcome != history.OK {
			continue
		}
		for _, key := range call.ask.Keys {
			for _, waiter := range t.wanted[row{call.ask.Table, key}] {
				if waiter.ask.Mode.Conflicts(call.ask.Mode) {
					waiter.holds = append(waiter.holds, hold{key, txn, i, max(call.answered(), waiter.asked())})
				}
			}
		}
	}
}
