package placement

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/clock"
	"rowlock/internal/placement/record"
	"rowlock/internal/placement/store"
)

const (
	// Lease is how long an incarnation outlives its last renewal.
	Lease = record.Lease
	// Late is the age at which a renewal is overdue: its node gets no new shards, and loses the controller's job.
	Late       = 1200 * time.Millisecond
	renewEvery = 400 * time.Millisecond
)

// The reasons for which an incarnation ends.
var (
	ErrExpired    = errors.New("its lease was ended")
	ErrRolledBack = errors.New("etcd has forgotten something that it acknowledged")
	ErrResigned   = errors.New("it resigned")
)

// Config describes a node to its incarnation.
type Config struct {
	Store   *store.Store
	Cluster record.Cluster
	// Self returns the node's current record, but for its ID.
	Self func() record.Member
	// Renewed is told, from one goroutine, each time that the lease is extended.
	Renewed func(until clock.Time)
	Log     *slog.Logger
}

// An Incarnation is one unbroken membership of a node. What it owns, no later one inherits.
type Incarnation struct {
	ID   string
	View *View

	cfg      Config
	timeline timeline
	hurry    chan struct{}
	ctx      context.Context
	end      context.CancelCauseFunc
	done     sync.WaitGroup

	bids     bool // its next renewal asks for the controller's job; only the renewer touches this
	controls atomic.Bool
	mu       sync.Mutex
	last     renewal
	renewed  chan struct{} // closed at the next renewal
}

type renewal struct {
	sent     clock.Time
	revision int64
}

func (r renewal) until() clock.Time { return r.sent.Add(clock.Discount(Lease)) }

// Join starts an incarnation, which lasts until ctx ends or its lease is ended.
// It waits for a quorum for as long as it takes.
func Join(ctx context.Context, cfg Config) (*Incarnation, error) {
	cfg.Store = cfg.Store.In(cfg.Cluster.Group)
	for ctx.Err() == nil {
		in := &Incarnation{ID: rand.Text()[:16], View: NewView(cfg.Store, cfg.Cluster.Shards), cfg: cfg,
			hurry: make(chan struct{}, 1), renewed: make(chan struct{})}
		in.ctx, in.end = context.WithCancelCause(ctx)
		if err := in.register(); err != nil {
			in.end(err)
			continue
		}
		in.done.Go(in.keepAlive)
		in.done.Go(func() { in.View.follow(in.ctx) })
		return in, nil
	}
	return nil, ctx.Err()
}

// register creates the record. A late copy of that write could bring an ended incarnation back to
// life, so each is conditional on the map being as it was: ending an incarnation changes the map.
func (in *Incarnation) register() error {
	for {
		ctx, cancel := context.WithTimeout(in.ctx, Lease)
		m, err := in.View.Refresh(ctx)
		var resp *clientv3.TxnResponse
		if err == nil {
			resp, err = in.cfg.Store.Txn(ctx, []clientv3.Cmp{unchanged(in.key(), 0), unchanged(versionKey, m.Version)},
				[]clientv3.Op{in.record()}, clientv3.OpGet(in.key()))
		}
		cancel()
		if err != nil {
			return err
		}
		if resp.Succeeded || len(found(resp, 0)) > 0 {
			return in.renew()
		}
	}
}

// Cluster returns the cluster that it joined.
func (in *Incarnation) Cluster() record.Cluster { return in.cfg.Cluster }

// Store returns the way to the raft group that it joined, and to no other.
func (in *Incarnation) Store() *store.Store { return in.cfg.Store }

func (in *Incarnation) key() string { return memberPrefix + in.ID }

func (in *Incarnation) record() clientv3.Op {
	m := in.cfg.Self()
	m.ID = in.ID
	return put(in.key(), m)
}

// alive holds while the record is there and etcd remembers the last renewal. Every write that an
// incarnation makes is conditional on it.
func (in *Incarnation) alive() clientv3.Cmp {
	last, _ := in.lastRenewal()
	return clientv3.Compare(clientv3.ModRevision(in.key()), ">", max(last.revision-1, 0))
}

func (in *Incarnation) lastRenewal() (renewal, <-chan struct{}) {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.last, in.renewed
}

// await renews at once, and again, until a renewal satisfies ok.
func (in *Incarnation) await(ctx context.Context, ok func(renewal) bool) error {
	for {
		last, renewed := in.lastRenewal()
		if ok(last) {
			return in.ctx.Err()
		}
		in.Hurry()
		select {
		case <-renewed:
		case <-ctx.Done():
			return ctx.Err()
		case <-in.ctx.Done():
			return context.Cause(in.ctx)
		}
	}
}

// Hurry renews now, so that a change in the node's record is seen soon.
func (in *Incarnation) Hurry() {
	select {
	case in.hurry <- struct{}{}:
	default:
	}
}

// Renew returns once a renewal sent after the call has been answered.
func (in *Incarnation) Renew(ctx context.Context) error {
	now := clock.Now()
	return in.await(ctx, func(r renewal) bool { return r.sent >= now })
}

// Outlast returns once the lease runs past t.
func (in *Incarnation) Outlast(ctx context.Context, t clock.Time) error {
	return in.await(ctx, func(r renewal) bool { return r.until() > t })
}

// Witness returns once a renewal follows the given revision in etcd's log. If etcd then ever
// forgets that revision, it forgets the renewal too, and the incarnation ends.
func (in *Incarnation) Witness(ctx context.Context, revision int64) error {
	return in.await(ctx, func(r renewal) bool { return r.revision > revision })
}

// Left returns what remains of the lease.
func (in *Incarnation) Left() time.Duration {
	last, _ := in.lastRenewal()
	if in.ctx.Err() != nil {
		return 0
	}
	return max(last.until().Sub(clock.Now()), 0)
}

// Renewed returns a channel that is closed at the next renewal.
func (in *Incarnation) Renewed() <-chan struct{} {
	_, renewed := in.lastRenewal()
	return renewed
}

// Controls reports whether, at its last renewal, it had the controller's job.
func (in *Incarnation) Controls() bool { return in.controls.Load() }

// OlderThan returns a revision such that whatever was written up to it was sent at least age ago.
func (in *Incarnation) OlderThan(age time.Duration) int64 {
	return in.timeline.asOf(clock.Now().Add(-age))
}

// Context ends when the incarnation does, with the reason as its cause.
func (in *Incarnation) Context() context.Context { return in.ctx }

// Wait returns why the incarnation ended, once it has and Renewed will not be told again.
func (in *Incarnation) Wait() error {
	in.done.Wait()
	return context.Cause(in.ctx)
}

// Resign ends the incarnation without waiting out its lease, provided that it owns no shard.
func (in *Incarnation) Resign(ctx context.Context) error {
	for {
		m, err := in.View.Refresh(ctx)
		if err != nil {
			return err
		}
		if len(m.Owned(in.ID)) > 0 {
			return errors.New("it still owns shards")
		}
		// The map must be as it was: a shard handed over just now comes with its clients' leases.
		resp, err := in.cfg.Store.Txn(ctx, []clientv3.Cmp{unchanged(versionKey, m.Version)}, []clientv3.Op{
			clientv3.OpDelete(in.key()), clientv3.OpPut(versionKey, ""),
			clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Value(controllerKey), "=", in.ID)}, []clientv3.Op{clientv3.OpDelete(controllerKey)}, nil),
		})
		if err != nil {
			return err
		}
		if resp.Succeeded {
			in.end(ErrResigned)
			return nil
		}
	}
}
