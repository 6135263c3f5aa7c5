package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"rowlock"
	"rowlock/internal/client/driver"
	"rowlock/internal/clock"
	"rowlock/internal/net/certs"
	"rowlock/internal/node/callers"
)

// A session is a transaction that the gateway holds for a caller.
type session struct {
	gateway *Gateway
	handle  string
	who     certs.Identity // only that certificate's holder can use the handle
	client  *client
	txn     *rowlock.Txn
	lease   time.Duration
	// It or an earlier attempt has yielded. It is then remembered after its release, for a retry needs the obstacle and the count.
	yielded atomic.Bool

	// It has been granted a lock. Until then it is promised nothing, or its first grant would be held back, with
	// the lock taken, until the owner's lease had caught up with a promise that no owner had limited.
	holds atomic.Bool

	heldBack atomic.Int64 // the clock.Time until which an answer was last held back

	// rolling is held during a rollback, so that a repeat cannot run on after the first has been acknowledged.
	rolling sync.Mutex

	mu         sync.Mutex
	expires    time.Time
	routes     callers.Routes // of the requests that have set expires
	reaper     *time.Timer
	promised   time.Time // the caller may trust its locks until then
	ended      error
	reaped     bool // its locks were released before its caller asked
	charge     *callers.Charge
	shards     int // how many the charge has paid for
	named      map[rowlock.Table]namedKeys
	savepoints []rowlock.Savepoint
	rollbacks  rollbacks
	calls      map[*openCall]struct{}
}

func (g *Gateway) begin(ctx context.Context, lease time.Duration, opts []rowlock.TxnOption, open opener) (*session, error) {
	callers.ChargeOf(ctx).Heard() // it renews nothing, and may wait for a connection
	charge, err := callers.ChargeOf(ctx).Transaction(txnCost)
	if err != nil {
		return nil, exhausted(err)
	}
	who := arrivalOf(ctx).who
	client, err := g.clients.take(ctx)
	if err != nil {
		charge.Free()
		return nil, err
	}
	s := &session{gateway: g, handle: rand.Text(), who: who, client: client, lease: lease, charge: charge, named: map[rowlock.Table]namedKeys{}}
	if s.txn, err = open(s, append(opts, s.relay)); err != nil {
		g.clients.giveBack(client)
		charge.Free()
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.renew(ctx)
	s.reaper = time.AfterFunc(lease, s.reap)
	g.sessions.add(s)
	return s, nil
}

// relay tells the gateway's client what it cannot see of the caller.
func (s *session) relay(txn *rowlock.Txn) {
	_, state := driver.Unwrap(txn)
	state.RelayedAnswer = func() clock.Time { return clock.Time(s.heldBack.Load()) }
}

// resume returns the session that a request names, and renews its lease.
func (g *Gateway) resume(ctx context.Context, handle string) (*session, error) {
	defer callers.ChargeOf(ctx).Heard() // what follows may wait for long
	return g.renew(ctx, handle)
}

// renew is resume for one of several handles in a request.
func (g *Gateway) renew(ctx context.Context, handle string) (*session, error) {
	s, err := g.sessions.find(ctx, handle)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.renew(ctx)
	return s, s.ended
}

// renew notes a request. s.mu is held.
func (s *session) renew(ctx context.Context) {
	s.routes.Add(callers.ChargeOf(ctx))
	s.expires = time.Now().Add(s.lease)
}

// reprieve returns for how long the reaper has nothing to do. A renewal that was sent in time counts, however long it lies
// behind others on any of its connections. That brings no trust, which still ends with s.expires. s.mu is held.
func (s *session) reprieve() time.Duration {
	left := time.Until(s.expires)
	if left > 0 || s.routes.HeardThrough(clock.Now().Add(left)) {
		return left
	}
	return 5*time.Millisecond - left/4 // ever less often: a burst can leave thousands of reapers waiting
}

// reap releases the transaction of a caller that has been silent for a whole lease.
func (s *session) reap() {
	s.mu.Lock()
	if left := s.reprieve(); left > 0 && s.ended == nil {
		s.reaper.Reset(left)
		s.mu.Unlock()
		return
	}
	s.reaped = s.ended == nil
	s.end(fmt.Errorf("%w: its caller was silent for its lease of %v", rowlock.ErrAborted, s.lease))
	cause := s.ended
	s.mu.Unlock()
	s.leave(cause)
	_ = s.txn.Release(context.Background()) // if a shard is away, the client carries on
	s.forget(true)
}

// end stops all further promises. The first cause stays. s.mu is held.
func (s *session) end(cause error) {
	if s.ended == nil {
		s.ended = s.txn.Err()
		if !errors.Is(s.ended, rowlock.ErrAborted) {
			s.ended = cause
		}
	}
}

func (s *session) forget(failed bool) {
	if s.gateway.sessions.finish(s, failed) {
		s.gateway.clients.giveBack(s.client)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reaper.Stop()
	s.charge.Free()
	s.savepoints, s.named = nil, nil
	s.rollbacks.refused, s.rollbacks.unlocked = nil, nil
}

func (s *session) release(ctx context.Context) error {
	s.mu.Lock()
	s.end(errReleased)
	cause, reaped := s.ended, s.reaped
	s.mu.Unlock()
	callers.ChargeOf(ctx).Heard()
	err := s.txn.Release(ctx)
	if err != nil && !errors.Is(err, rowlock.ErrAborted) {
		return err // not confirmed: the caller may ask again, and otherwise the reaper tidies up
	}
	s.forget(cause != errReleased || err != nil || s.yielded.Load())
	// The client knows if it has lost a lock, but takes the reaper's release for the caller's own.
	if err == nil && reaped {
		return cause
	}
	return err
}

// explain puts the reaper's reason in place of the client's, which only knows that it was told to release.
func (s *session) explain(err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended != nil && errors.Is(err, rowlock.ErrInvalid) {
		return s.ended
	}
	return err
}

// grantTrust is the most that a grant promises. It is what any owner in good health has left of the default lease, so the
// transaction's next grant is not held back. That would be for up to 0.4 s, with its keys taken, if the first owner had the longer lease.
const grantTrust = 300 * time.Millisecond

// promise returns how many milliseconds after its request's arrival the caller may trust its locks, which is at most so long from now.
// It also reports whether every earlier promise holds for all that the transaction has now. Its error may be one of doubt.
func (s *session) promise(arrived time.Time, most time.Duration) (ms uint32, covered bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended != nil {
		return 0, false, s.ended
	} else if s.gateway.clients.closed.Load() {
		return 0, false, fmt.Errorf("%w: %w", rowlock.ErrAborted, errClosing)
	}
	until, err := s.txn.HeldUntil()
	if err != nil {
		return 0, false, err
	}
	if !s.holds.Load() {
		return 0, true, nil
	} else if s.expires.Before(until) {
		until = s.expires
	}
	covered = !until.Before(s.promised)
	if limit := time.Now().Add(most); limit.Before(until) {
		until = limit
	}
	if until.After(s.promised) {
		s.promised = until
	}
	trust := max(0, clock.Discount(until.Sub(arrived)))
	return uint32(trust.Milliseconds()), covered, nil
}

// inDoubt reports whether the error of Txn.Err says only that an owner has yet to answer. The transaction lives on.
func inDoubt(err error) bool {
	return errors.Is(err, rowlock.ErrUnavailable) && !errors.Is(err, rowlock.ErrAborted)
}

// vouch comes before a success that brings no trust, since a caller takes any success to say that its locks have lasted.
// In doubt it waits for the owners' word.
func (s *session) vouch(ctx context.Context) error {
	err := s.txn.Err()
	if inDoubt(err) {
		err = s.txn.Validate(ctx)
	}
	return s.explain(err)
}

// promiseAll is promise after a grant. The new lock may be in a shard whose lease ends before
// an instant already promised. That lease is then renewed or runs out, in under a second.
func (s *session) promiseAll(arrived time.Time, most time.Duration) (uint32, error) {
	for {
		if ms, covered, err := s.promise(arrived, most); covered || err != nil && !inDoubt(err) {
			return ms, err
		}
		const pause = 5 * time.Millisecond
		s.heldBack.Store(int64(clock.Now().Add(pause))) // its caller is not idle
		time.Sleep(pause)
	}
}

func (s *session) lastPromise() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.promised
}

// admitCall checks a call's place among the rollbacks, and pays for the shards that its parts may add.
func (s *session) admitCall(rollbacks uint32, requests []rowlock.Request, parts int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended != nil {
		return s.ended
	} else if !s.rollbacks.admits(rollbacks, requests) {
		return s.rollbacks.outOfTurn(rollbacks)
	}
	shards := min(parts, s.client.Shards()-s.shards)
	err := s.grow(int64(shards) * shardCost)
	if err == nil {
		s.shards += shards
	}
	return err
}

func (s *session) grow(bytes int64) error {
	if bytes == 0 {
		return nil
	}
	return exhausted(s.charge.Grow(bytes))
}

// savepoint returns a number from 1, so that a forgotten field is refused.
func (s *session) savepoint() (uint32, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended != nil {
		return 0, s.ended
	} else if err := s.grow(savepointCost); err != nil {
		return 0, err
	}
	s.savepoints = append(s.savepoints, s.txn.Savepoint())
	return uint32(len(s.savepoints)), nil
}
