package placement

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
	"rowlock/internal/notify"
)

const (
	// CallLimit is how long one call to etcd is waited for: time to ask three slow members in turn.
	CallLimit = 3 * time.Second
	// checkEvery is how often an incarnation reads its own record. No lease depends on that, so it is only often enough
	// that a few checks can be lost within QuorumLasts.
	checkEvery = QuorumLasts / 4
	// recheckEvery is how often it does while its grantors tell it what they read. That only shows whether it could reach etcd.
	recheckEvery = 5 * time.Second
	// QuorumLasts is how long ago a check may have been answered for the node to say that etcd has a quorum. It outlasts an election.
	QuorumLasts = 2 * time.Second
)

// The reasons for which an incarnation ends.
var (
	ErrEnded      = errors.New("a majority of the coordinators found it overdue")
	ErrRolledBack = errors.New("etcd has forgotten something that it acknowledged")
	ErrResigned   = errors.New("it resigned")
)

// Config describes a node to its incarnation.
type Config struct {
	Store   *store.Store
	Cluster record.Cluster
	// Self returns the node's current record, but for its ID.
	Self func() record.Member
}

// An Incarnation is one unbroken membership of a node. What it owns, no later one inherits.
type Incarnation struct {
	ID   string
	View *View

	cfg    Config
	joined int64 // the revision at which it registered
	hurry  notify.Signal
	ctx    context.Context
	end    context.CancelCauseFunc
	done   sync.WaitGroup

	mu        sync.Mutex
	last      check
	checked   chan struct{} // closed at the next check
	confirmed clock.Time    // when the latest read began that found it a member: a check, or a grantor's
	told      clock.Time    // when a grantor last sent news
	checking  bool          // a check is unanswered, and no grantor's read stands in for that
}

// A check is a read of the incarnation's record, through a quorum, that found it there and up to date.
type check struct {
	sent     clock.Time
	revision int64
	self     record.Member
}

// Join starts an incarnation, which lasts until ctx ends or its record is deleted.
// It waits for a quorum for as long as it takes.
func Join(ctx context.Context, cfg Config) (*Incarnation, error) {
	for ctx.Err() == nil {
		cfg.Store = cfg.Store.In(cfg.Cluster.Group) // anew for each try, since the last may have found a damaged record
		in := &Incarnation{ID: idPrefix(cfg.Self()) + rand.Text()[:12], View: NewView(cfg.Store, cfg.Cluster.Shards), cfg: cfg,
			hurry: notify.New(), checked: make(chan struct{})}
		in.ctx, in.end = context.WithCancelCause(ctx)
		err := in.register()
		// A record that a slow etcd has taken would be dialled, found overdue and ended, and each end makes all who are joining try again.
		for errors.Is(err, store.ErrNoQuorum) && ctx.Err() == nil && !cfg.Store.Distrusts() {
			err = in.register()
		}
		if err != nil {
			in.end(err)
			continue
		}
		in.done.Go(in.keepChecking)
		in.done.Go(func() { in.View.follow(in.ctx, cfg.Self().Addr) })
		return in, nil
	}
	return nil, ctx.Err()
}

// register creates the record. A late copy of that write could bring an ended incarnation back to
// life, so each is conditional on a key that the end of an incarnation writes. It tries the two such keys in turn:
// settings may keep changing the map's version, and a thousand nodes that join at once the census.
func (in *Incarnation) register() error {
	for try := 0; ; try++ {
		ctx, cancel := context.WithTimeout(in.ctx, CallLimit)
		m, err := in.View.Refresh(ctx)
		notEnded := unchanged(versionKey, m.Version)
		var resp *clientv3.TxnResponse
		if err == nil && try%2 == 1 {
			if resp, err = in.cfg.Store.Do(ctx, clientv3.OpGet(memberListKey)); err == nil {
				notEnded = unchanged(memberListKey, modified(resp, 0))
			}
		}
		if err == nil {
			resp, err = in.cfg.Store.Txn(ctx, []clientv3.Cmp{unchanged(in.key(), 0), notEnded},
				[]clientv3.Op{in.record(), clientv3.OpPut(memberListKey, "")}, clientv3.OpGet(in.key()))
		}
		cancel()
		if err != nil {
			return err
		}
		if resp.Succeeded {
			in.joined = resp.Header.Revision
			return in.check()
		} else if own := found(resp, 0); len(own) > 0 {
			in.joined = own[0].CreateRevision
			return in.check()
		}
	}
}

// Cluster returns the cluster that it joined.
func (in *Incarnation) Cluster() record.Cluster { return in.cfg.Cluster }

// Store returns the way to the raft group that it joined, and to no other.
func (in *Incarnation) Store() *store.Store { return in.cfg.Store }

// Self returns the node's current record.
func (in *Incarnation) Self() record.Member {
	m := in.cfg.Self()
	m.ID = in.ID
	return m
}

func (in *Incarnation) key() string { return memberPrefix + in.ID }

func (in *Incarnation) record() clientv3.Op { return put(in.key(), in.Self()) }

func (in *Incarnation) keepChecking() {
	for in.ctx.Err() == nil {
		select {
		case <-time.After(clock.ToBeat(checkEvery)):
			if in.mayRelyOnGrantors() {
				continue
			}
		case <-in.hurry:
		case <-in.ctx.Done():
			return
		}
		switch err := in.check(); {
		case errors.Is(err, store.ErrNoQuorum):
			in.Hurry()
		case err != nil:
			in.end(err)
		}
	}
}

// mayRelyOnGrantors holds even while they have no quorum, since a check by every node would not help them to one.
func (in *Incarnation) mayRelyOnGrantors() bool {
	self, crowd := in.Self(), in.Crowd()
	m, _ := in.View.Map()
	in.mu.Lock()
	defer in.mu.Unlock()
	now := clock.Now()
	return self == in.last.self && !m.Coordinators.Has(self.Addr) && now.Sub(in.told) < crowd.Stretch(QuorumLasts/2) && now.Sub(in.last.sent) < crowd.Stretch(recheckEvery)
}

// check learns whether the incarnation still lives and the view is current, and writes the record if the node has changed it.
func (in *Incarnation) check() error {
	ctx, cancel := context.WithTimeout(in.ctx, CallLimit)
	defer cancel()
	in.mu.Lock()
	in.checking = true
	in.mu.Unlock()
	for {
		last, _ := in.lastCheck()
		seen, _ := in.View.Map()
		sent, self := clock.Now(), in.Self()
		want := put(in.key(), self)
		resp, err := in.cfg.Store.Do(ctx, clientv3.OpGet(in.key()), clientv3.OpGet(versionKey))
		if err != nil {
			return err
		}
		own, version := found(resp, 0), modified(resp, 1)
		switch {
		case resp.Header.Revision < last.revision || version < seen.Version:
			return ErrRolledBack
		case len(own) == 0:
			return ErrEnded
		case string(own[0].Value) == string(want.ValueBytes()):
			in.noteCheck(check{sent, resp.Header.Revision, self})
			return in.View.catchUp(ctx, version, resp.Header.Revision)
		}
		if _, err := in.cfg.Store.Txn(ctx, []clientv3.Cmp{unchanged(in.key(), own[0].ModRevision)}, []clientv3.Op{want, clientv3.OpPut(memberListKey, "")}); err != nil {
			return err
		}
	}
}

func (in *Incarnation) noteCheck(c check) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.last, in.confirmed, in.checking = c, max(in.confirmed, c.sent), false
	close(in.checked)
	in.checked = make(chan struct{})
}

func (in *Incarnation) lastCheck() (check, <-chan struct{}) {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.last, in.checked
}

// Hurry checks now. That publishes a change in the node's record, and moves the view off a member of etcd that has gone silent.
func (in *Incarnation) Hurry() { in.hurry.Send() }

// Check returns nil once a check that began after the call has been answered.
func (in *Incarnation) Check(ctx context.Context) error {
	for began := clock.Now(); ; {
		last, checked := in.lastCheck()
		if last.sent >= began {
			return in.ctx.Err()
		}
		in.Hurry()
		select {
		case <-checked:
		case <-ctx.Done():
			return ctx.Err()
		case <-in.ctx.Done():
			return context.Cause(in.ctx)
		}
	}
}

// HasQuorum reports whether a quorum of etcd has lately answered it, or a grantor on its behalf.
func (in *Incarnation) HasQuorum() bool { return in.AnsweredWithin(QuorumLasts) }

// AnsweredWithin is HasQuorum with another limit.
func (in *Incarnation) AnsweredWithin(limit time.Duration) bool {
	return in.ctx.Err() == nil && in.silence() < limit
}

func (in *Incarnation) silence() time.Duration {
	in.mu.Lock()
	defer in.mu.Unlock()
	return clock.Now().Sub(in.confirmed)
}

// AwaitSilence returns once AnsweredWithin is false, and reports whether that had to be waited for.
func (in *Incarnation) AwaitSilence(limit time.Duration) (waited bool) {
	for ; in.AnsweredWithin(limit); waited = true {
		clock.Sleep(in.ctx, limit-in.silence())
	}
	return waited
}

// Context ends when the incarnation does, with the reason as its cause.
func (in *Incarnation) Context() context.Context { return in.ctx }

// Wait returns why the incarnation ended, once it has.
func (in *Incarnation) Wait() error {
	in.done.Wait()
	return context.Cause(in.ctx)
}

// Resign ends the incarnation, provided that it owns no shard.
func (in *Incarnation) Resign(ctx context.Context) error {
	for {
		m, err := in.View.Refresh(ctx)
		if err != nil {
			return err
		}
		if len(m.Owned(in.ID)) > 0 {
			return errors.New("it still owns shards")
		}
		if resigned, err := in.resignAt(ctx, m); resigned || err != nil {
			return err
		}
	}
}

// resignAt does nothing unless the shards are still as in m: one that was handed over just now comes with its clients' locks.
func (in *Incarnation) resignAt(ctx context.Context, m *Map) (resigned bool, _ error) {
	resp, err := in.cfg.Store.Txn(ctx, []clientv3.Cmp{shardsAsIn(m)},
		[]clientv3.Op{clientv3.OpDelete(in.key()), clientv3.OpPut(versionKey, ""), clientv3.OpPut(memberListKey, "")})
	if err != nil || !resp.Succeeded {
		return false, err
	}
	in.end(ErrResigned)
	return true, nil
}
