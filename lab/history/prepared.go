package history

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rowlock"
	"rowlock/internal/clock"
)

// A Phase marks the Verified events of a prepared transaction. It stays one transaction of one source, whichever client has it.
type Phase string

// The phases, in their order.
const (
	Preparing Phase = "preparing" // Prepare is about to be called. The event says nothing else
	Prepared  Phase = "prepared"  // it has returned nil
	Attached  Phase = "attached"  // Attach has returned. ErrNotFound counts as ErrAborted
	Displaced Phase = "displaced" // what the earlier client's Err, or else its Release, returned after that
	Decided   Phase = "decided"   // it may leave the database's log from now on, so that no recovery locks its rows again
)

// A database's recovery notes these, from its own source, for each transaction that is undecided while the cluster is closed.
const (
	Relocking Phase = "relocking" // it has lost locks, and Details.Holder is about to ask for them in its name
	Recovered Phase = "recovered" // Relock has returned, and may have taken it from its client
)

// NoteRecovery records one of those.
func (w *Writer) NoteRecovery(txn TxnID, phase Phase, holder TxnID) {
	w.Add(&Event{Kind: Verified, Txn: txn, Details: &Details{Phase: phase, Holder: holder}})
}

// NoteDecided records that phase.
func (t *Txn) NoteDecided() { t.notePhase(Decided, clock.Now(), nil) }

func (t *Txn) notePhase(phase Phase, called clock.Time, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.outcome(Verified, err)
	details := *e.More()
	details.Phase, e.Details = phase, &details
	t.recorder.out.AddSince(&e, called)
}

// Prepare records no failure, since the Release that must follow one says what became of the locks.
// After a success, the only call to make is AttachTo, so t's client may be closed.
func (t *Txn) Prepare(ctx context.Context, name string) error {
	called := clock.Now()
	t.notePhase(Preparing, called, nil)
	if err := t.direct.Prepare(ctx, name); err != nil {
		return err
	}
	t.notePhase(Prepared, called, nil)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.released = true // what this client believes no longer bears on the locks
	t.setHolding(false)
	return nil
}

// displacedWithin ends the Release of an earlier client that has no connections. Its heir would otherwise have no time left for its own calls.
const displacedWithin = 2 * time.Second

// AttachTo has another client take t over. That one's Recorder must write to the same file.
func (t *Txn) AttachTo(ctx context.Context, r *Recorder, name string) (*Txn, error) {
	called := clock.Now()
	txn, err := r.client.Attach(ctx, name)
	if errors.Is(err, rowlock.ErrNotFound) {
		err = fmt.Errorf("%w: %w", rowlock.ErrAborted, err)
	}
	if t.notePhase(Attached, called, err); err != nil {
		return nil, err
	}
	called = clock.Now()
	if err = t.direct.Err(); err != nil {
		ctx, cancel := context.WithTimeout(ctx, displacedWithin)
		defer cancel()
		err = t.direct.Release(ctx)
	}
	t.notePhase(Displaced, called, err)
	heir := r.wrap(txn, Terms{})
	heir.id, heir.calls, heir.durable = t.id, t.calls, t.durable // a recovery may have given it another id
	return heir, nil
}
