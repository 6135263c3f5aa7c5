package history

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"rowlock"
)

// A Team is a shared transaction, recorded as one. Each call for locks goes to any worker. The transaction counts on its locks for as long as
// any worker does, so the checker holds each of them to rule 17.6, for the locks of all.
type Team struct {
	Creator *rowlock.Txn
	token   string
	clients []*rowlock.Client // of the workers

	mu      sync.Mutex
	workers []*rowlock.Txn
	aborted error // once that has been recorded, though other workers may rightly trust the locks for a moment longer
}

// BeginShared records a transaction of the creator, with a worker on each of the other clients. It has no LockAll and no Unlock.
func (r *Recorder) BeginShared(ctx context.Context, creator *rowlock.Client, workers ...*rowlock.Client) (*Txn, *Team, error) {
	txn, token, err := creator.BeginShared(ctx)
	if err != nil {
		return nil, nil, err
	}
	team := &Team{Creator: txn, token: token, clients: workers}
	if err := team.join(ctx); err != nil {
		return nil, nil, errors.Join(err, team.Release(ctx))
	}
	node, _, _ := strings.Cut(token, "/")
	return r.Adopt(team, TxnID(txn.ID()), node), team, nil
}

func (t *Team) join(ctx context.Context) error {
	for _, client := range t.clients {
		worker, err := client.Join(ctx, t.token)
		if err != nil {
			return t.note(err)
		}
		t.mu.Lock()
		t.workers = append(t.workers, worker)
		t.mu.Unlock()
	}
	return nil
}

// leave returns a worker's ErrAborted, if any had lost the locks.
func (t *Team) leave(ctx context.Context) (lost error) {
	t.mu.Lock()
	workers := t.workers
	t.workers = nil
	t.mu.Unlock()
	for _, worker := range workers {
		if err := worker.Release(ctx); errors.Is(err, rowlock.ErrAborted) {
			lost = err
		}
	}
	return t.note(lost)
}

func (t *Team) note(err error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if errors.Is(err, rowlock.ErrAborted) {
		t.aborted = cmp.Or(t.aborted, err)
	}
	return err
}

func (t *Team) state() (workers []*rowlock.Txn, aborted error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.workers), t.aborted
}

// ask has one of the members make a call.
func (t *Team) ask(call func(*rowlock.Txn) error) error {
	members, aborted := t.state()
	if members = append(members, t.Creator); aborted != nil {
		return aborted
	}
	return t.note(call(members[rand.IntN(len(members))]))
}

// Do implements Backend, as the next six do.
func (t *Team) Do(ctx context.Context, c Call) (g Grant, err error) {
	err = t.ask(func(member *rowlock.Txn) (err error) {
		g, err = goClient{member, t.clients[0].Shards()}.Do(ctx, c)
		return err
	})
	return g, err
}

// Validate asks any member.
func (t *Team) Validate(ctx context.Context) error {
	return t.ask(func(member *rowlock.Txn) error { return member.Validate(ctx) })
}

// Savepoint is the creator's.
func (t *Team) Savepoint() any { return t.Creator.Savepoint() }

// RollbackTo has the workers leave for it, or it would abort them.
func (t *Team) RollbackTo(ctx context.Context, sp any) error {
	if _, aborted := t.state(); aborted != nil {
		return aborted
	} else if err := t.leave(ctx); err != nil {
		return err
	} else if err := t.note(t.Creator.RollbackTo(ctx, sp.(rowlock.Savepoint))); err != nil {
		return err
	}
	return t.join(ctx)
}

// HeldUntil is the latest of any worker's.
func (t *Team) HeldUntil() (latest time.Time, _ error) {
	workers, aborted := t.state()
	if aborted != nil {
		return latest, aborted
	}
	failure := rowlock.ErrUnavailable
	for _, worker := range workers {
		if until, err := worker.HeldUntil(); err == nil && until.After(latest) {
			latest = until
		} else if errors.Is(err, rowlock.ErrAborted) {
			failure = err
		}
	}
	if latest.IsZero() {
		return latest, t.note(failure)
	}
	return latest, nil
}

// Err is nil while any worker's is.
func (t *Team) Err() error {
	_, err := t.HeldUntil()
	return err
}

// Release has the workers leave first.
func (t *Team) Release(ctx context.Context) error {
	_ = t.leave(ctx) // which notes a loss
	err := t.Creator.Release(ctx)
	_, aborted := t.state()
	return cmp.Or(aborted, err)
}
