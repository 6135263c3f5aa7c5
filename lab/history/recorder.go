package history

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/workload"
)

// checkEvery is how often a Recorder calls Err on the transactions that hold locks. Each nil extends the time for
// which one is known to have counted on them, and a killed process has no other way to say so.
//
// Bystanders are checked only as they release, and of the others a random few hundred each time: a stall leaves tens
// of thousands holding locks, and checking them all was a load of its own on the client.
const (
	checkEvery  = 40 * time.Millisecond
	mostChecked = 256
	// A bystander is also checked when a call has taken this long, so that the history shows whether it waits in doubt.
	slowCall = time.Second
)

// A Recorder is a client that writes down each of its calls. It is a workload.Client.
type Recorder struct {
	// MoreOptions, if set, gives each transaction options beyond its workload's, which win. earlier is the last to be released, or nil.
	MoreOptions func(o workload.Options, earlier *Txn) Options

	last   atomic.Pointer[Txn]
	client *rowlock.Client
	out    *Writer
	stop   func()

	mu      sync.Mutex
	holders map[*Txn]bool
}

// NewRecorder records the calls made through it to c. Several Recorders may share out.
func NewRecorder(c *rowlock.Client, out *Writer) *Recorder {
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	r := &Recorder{client: c, out: out, holders: map[*Txn]bool{}, stop: func() { cancel(); watching.Wait() }}
	watching.Go(func() {
		for ticks := time.Tick(checkEvery); ctx.Err() == nil; <-ticks {
			for _, t := range r.someHolders() {
				_ = t.Err()
			}
		}
	})
	return r
}

func (r *Recorder) someHolders() (some []*Txn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for t := range r.holders {
		if some = append(some, t); len(some) == mostChecked {
			break
		}
	}
	return some
}

// Close closes the client, and leaves the Writer open.
func (r *Recorder) Close() error {
	r.stop()
	return r.client.Close()
}

// Options are a transaction's. Those that the checker needs to know are spelled out.
type Options struct {
	Yield    bool
	Priority int
	RetryOf  *Txn
	Others   []rowlock.TxnOption
}

// Begin implements workload.Client. It returns a *Txn.
func (r *Recorder) Begin(o workload.Options) workload.Txn {
	var options Options
	if r.MoreOptions != nil {
		options = r.MoreOptions(o, r.last.Load())
	}
	if o.LockTimeout > 0 {
		options.Others = append(options.Others, rowlock.WithLockTimeout(o.LockTimeout))
	}
	t := r.BeginWith(options)
	t.bystander = o.Class == workload.Bystander
	return t
}

// BeginWith begins a transaction with just these options.
func (r *Recorder) BeginWith(o Options) *Txn {
	t, options := &Txn{recorder: r}, o.Others
	if earlier := o.RetryOf; earlier != nil {
		earlier.mu.Lock()
		t.terms = earlier.terms
		earlier.mu.Unlock()
		options = append(options, rowlock.WithRetryOf(earlier.txn))
	}
	// The defaults are left to the client, so that they are checked too.
	if o.Yield {
		options = append(options, rowlock.WithYield(true))
	}
	if o.Priority != 0 {
		options = append(options, rowlock.WithPriority(o.Priority))
	}
	t.terms.MayYield, t.terms.Raised, t.terms.Retry = o.Yield, o.Priority > 0, o.RetryOf != nil
	t.txn = r.client.Begin(options...)
	t.id = TxnID(t.txn.ID())
	return t
}

// A Retrier is a Recorder that is a workload.Retrier too, so that what a workload retries goes through rowlock.Client.Run.
type Retrier struct{ *Recorder }

// Run implements workload.Retrier. It releases each attempt itself, since the client's own release would not be recorded.
func (r Retrier) Run(ctx context.Context, o workload.Options, attempt func(workload.Txn) error) error {
	terms := Terms{MayYield: true}
	return r.client.Run(ctx, func(ctx context.Context, txn *rowlock.Txn) error {
		t := &Txn{recorder: r.Recorder, txn: txn, id: TxnID(txn.ID()), bystander: o.Class == workload.Bystander, terms: terms}
		err := attempt(t)
		_ = t.Release(ctx) // the client asks again, and hears the same
		terms = t.terms
		terms.Retry = true
		return err
	}, o.TxnOptions()...)
}

// A Txn is a rowlock.Txn that is being recorded. Its calls may run concurrently.
type Txn struct {
	recorder  *Recorder
	txn       *rowlock.Txn
	id        TxnID
	bystander bool

	mu                sync.Mutex
	calls             int
	holding, released bool
	terms             Terms // as a retry would inherit them
	yieldedBy         int   // the calls so far, when it last yielded: those that were out together may have yielded as one
}

// Lock implements workload.Txn.
func (t *Txn) Lock(ctx context.Context, table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) (workload.Grant, error) {
	call := t.ask(&Event{Table: table, Mode: mode, Keys: keys})
	if t.bystander && call > 1 {
		defer time.AfterFunc(slowCall, func() { _ = t.Err() }).Stop()
	}
	grant, err := t.txn.Lock(ctx, table, mode, keys...)
	return t.answer(call, table, grant, err)
}

// TryLock is Lock without waiting.
func (t *Txn) TryLock(ctx context.Context, table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) (workload.Grant, error) {
	call := t.ask(&Event{Table: table, Mode: mode, Keys: keys})
	grant, err := t.txn.TryLock(ctx, table, mode, keys...)
	return t.answer(call, table, grant, err)
}

// LockRange is Lock for a range.
func (t *Txn) LockRange(ctx context.Context, table keyspace.Table, mode keyspace.Mode, r keyspace.Range) (workload.Grant, error) {
	call := t.ask(&Event{Table: table, Mode: mode, Ranges: []keyspace.Range{r}})
	grant, err := t.txn.LockRange(ctx, table, mode, r.Lo, r.Hi)
	return t.answer(call, table, grant, err)
}

// LockAll implements workload.AllLocker.
func (t *Txn) LockAll(ctx context.Context, requests []rowlock.Request) ([]workload.Grant, error) {
	t.mu.Lock()
	first := t.calls + 1
	for i, r := range requests {
		t.noteAsk(&Event{Table: r.Table, Mode: r.Mode, Keys: r.Keys, Joins: i > 0})
	}
	t.mu.Unlock()
	granted, err := t.txn.LockAll(ctx, requests...)
	granted, grants := append(granted, make([]rowlock.Grant, len(requests)-len(granted))...), make([]workload.Grant, len(requests))
	for i, r := range requests {
		grants[i], _ = t.answer(first+i, r.Table, granted[i], err)
	}
	if err != nil {
		return nil, err
	}
	return grants, nil
}

// A Savepoint is a rowlock.Savepoint, and how many calls came before it.
type Savepoint struct {
	real  rowlock.Savepoint
	calls int
}

// Savepoint must not be called while a call for locks is out, or the history could not say which came first.
func (t *Txn) Savepoint() Savepoint {
	t.mu.Lock()
	defer t.mu.Unlock()
	return Savepoint{t.txn.Savepoint(), t.calls}
}

// Unlock frees keys that were locked since a savepoint. No call for locks in that table may begin until it has returned.
func (t *Txn) Unlock(ctx context.Context, since Savepoint, table keyspace.Table, keys []keyspace.Key) error {
	t.mu.Lock()
	e := Event{Kind: Unlock, Txn: t.id, Call: t.calls, Since: since.calls, Table: table, Keys: keys}
	t.mu.Unlock()
	t.recorder.out.Add(&e)
	err := t.txn.Unlock(ctx, since.real, table, keys...)
	e.Kind, e.Outcome = Unlocked, OutcomeOf(err)
	t.recorder.out.Add(&e)
	return err
}

func (t *Txn) ask(e *Event) (call int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.noteAsk(e)
}

// noteAsk needs t.mu.
func (t *Txn) noteAsk(e *Event) (call int) {
	t.calls++
	e.Kind, e.Txn, e.Call = Ask, t.id, t.calls
	if t.calls == 1 && t.terms != (Terms{}) {
		e.Terms = new(t.terms)
	}
	t.recorder.out.Add(e)
	return e.Call
}

func (t *Txn) answer(call int, table keyspace.Table, g rowlock.Grant, err error) (workload.Grant, error) {
	e := Event{Kind: Answer, Txn: t.id, Call: call, Outcome: OutcomeOf(err), Entries: g.Entries, Waited: g.Waited, Ranges: g.Ranges, RangeModes: g.RangeModes}
	if !table.IsSharded() {
		e.Fence = g.Fence
	}
	if y, ok := errors.AsType[*rowlock.YieldError](err); ok {
		e.Terms = &Terms{Yielded: true, Obstacle: TxnID(y.Stuck.Holder), HeldUp: TxnID(y.HeldUp.Waiter)}
	}
	t.recorder.out.Add(&e)
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case e.Terms != nil:
		t.terms.Yielded, t.terms.Obstacle = true, e.Terms.Obstacle
		if call > t.yieldedBy {
			t.terms.Yields, t.yieldedBy = t.terms.Yields+1, t.calls
		}
	case err == nil && t.yieldedBy == 0:
		t.terms.Yielded, t.terms.Obstacle = false, TxnID{} // it has done with its earlier attempts' obstacle
	}
	if err == nil && !t.holding && !t.released && !t.bystander {
		t.setHolding(true)
	}
	return workload.Grant{Fence: g.Fence, Ranges: g.Ranges, RangeModes: g.RangeModes, Entries: g.Entries, Waited: g.Waited}, err
}

func (t *Txn) setHolding(holding bool) {
	t.recorder.mu.Lock()
	defer t.recorder.mu.Unlock()
	if t.holding = holding; holding {
		t.recorder.holders[t] = true
	} else {
		delete(t.recorder.holders, t)
	}
}

// Err implements workload.Txn.
func (t *Txn) Err() error { return t.observe(Checked, t.txn.Err) }

// Validate implements workload.Txn.
func (t *Txn) Validate(ctx context.Context) error {
	return t.observe(Verified, func() error { return t.txn.Validate(ctx) })
}

// observe records when the question was put, since the process may be paused before it can record the answer.
func (t *Txn) observe(kind Kind, question func() error) error {
	called := clock.Now()
	err := question()
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.released {
		t.recorder.out.addSince(&Event{Kind: kind, Txn: t.id, Outcome: OutcomeOf(err)}, called)
	}
	return err
}

// Release implements workload.Txn.
func (t *Txn) Release(ctx context.Context) error {
	_ = t.Err()
	t.mu.Lock()
	t.released = true
	if t.holding {
		t.setHolding(false)
	}
	t.mu.Unlock()
	t.recorder.out.Add(&Event{Kind: Release, Txn: t.id})
	err := t.txn.Release(ctx)
	t.recorder.out.Add(&Event{Kind: Released, Txn: t.id, Outcome: OutcomeOf(err)})
	t.recorder.last.Store(t)
	return err
}

var errorClasses = [...]error{Deadlock: rowlock.ErrDeadlock, Aborted: rowlock.ErrAborted, Unavailable: rowlock.ErrUnavailable,
	Conflict: rowlock.ErrConflict, Limit: rowlock.ErrLimit, Invalid: rowlock.ErrInvalid, Timeout: context.DeadlineExceeded, Yield: rowlock.ErrYield}

// OutcomeOf classifies an error that the client returned.
func OutcomeOf(err error) Outcome {
	for outcome, class := range errorClasses {
		if errors.Is(err, class) {
			return Outcome(outcome)
		}
	}
	if errors.Is(err, context.Canceled) {
		return Timeout
	}
	return Unknown
}
