package coordinator

import (
	"cmp"
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"rowlock/internal/clock"
)

// firstSnapshot is a little more than the entries after which etcd has a snapshot. A leader without one panics when
// a voter claims a longer log, as one can that returns just after the others have started from an old disk.
const firstSnapshot = 110

// promote is the step of a running member that does not vote, in a roster of so many seats.
func (k *Keeper) promote(ctx context.Context, id uint64, seats int) error {
	if err := k.awaitReady(ctx); err != nil {
		return err
	}
	if err := k.cfg.Store.Promote(ctx, id); err != nil {
		return err
	}
	// The last to be seated does this, for those that join a longer log need a snapshot, which is slower.
	seat := runningSeat(k.running())
	if others := count(seat.Voters, func(v uint64) bool { return v != id }); seats > 2 && others >= seats-1 && seat.Index < firstSnapshot {
		if err := k.cfg.Store.Pad(ctx, firstSnapshot-int(seat.Index)); err != nil {
			return err
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.joining {
		k.cfg.Log.Info("this node is now a coordinator")
	}
	k.joining = false
	return nil
}

// awaitReady returns nil once the member has applied its own announcement. That can come as part of a snapshot, or be lost
// with a leader, and etcd would repeat it only after 6 s. So a new member that has caught up and yet waits is restarted.
// Its disk is safe: it has never voted, and this process has only just written it.
func (k *Keeper) awaitReady(ctx context.Context) error {
	for range 30 {
		e := k.running()
		select {
		case <-e.Server.ReadyNotify():
			return nil
		default:
		}
		if k.joining && k.unheard.overdue(e) {
			k.cfg.Log.Info("this node's new etcd member has not heard its own announcement: restarting it")
			stopEtcd(e)
			if err := k.start("", true); err != nil {
				k.readDisk()
				return err
			}
		}
		select {
		case <-k.running().Server.ReadyNotify():
		case <-time.After(10 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return errors.New("still catching up")
}

// An announcement is one that a new member waits for.
type announcement struct {
	since    clock.Time // when the member had caught up, and had a leader
	restarts int
}

// overdue reports whether to make it again. Each restart doubles the wait, or a slow cluster would never have the time to answer.
func (a *announcement) overdue(e *embed.Etcd) bool {
	self := e.Server.Cluster().Member(e.Server.MemberID())
	if self == nil || e.Server.Lead() == 0 {
		a.since = 0
		return false
	}
	wait := 100 * time.Millisecond << a.restarts
	if a.restarts == 0 && len(self.ClientURLs) > 0 {
		wait = 10 * time.Millisecond // it is in the snapshot
	}
	if a.since = cmp.Or(a.since, clock.Now()); clock.Now().Sub(a.since) < wait {
		return false
	}
	*a = announcement{restarts: a.restarts + 1}
	return true
}
