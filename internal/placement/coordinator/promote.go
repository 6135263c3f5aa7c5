package coordinator

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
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

// awaitReady returns nil once the member has applied its own announcement. If that came as part of a snapshot,
// the member lists itself and yet waits, and etcd would repeat the announcement only after 6 s. So a new member
// is then restarted, once. Its disk is safe: it has never voted, and this process has only just written it.
func (k *Keeper) awaitReady(ctx context.Context) error {
	const look = 20 * time.Millisecond
	for range 15 {
		e := k.running()
		missed := k.joining && k.restarted != e.Server.MemberID() && listsItself(e)
		select {
		case <-e.Server.ReadyNotify():
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(look):
		}
		if missed {
			k.cfg.Log.Info("this node's new etcd member has not heard its own announcement: restarting it")
			k.restarted = e.Server.MemberID()
			stopEtcd(e)
			if err := k.start("", true); err != nil {
				k.readDisk()
				return err
			}
		}
	}
	return errors.New("still catching up")
}

func listsItself(e *embed.Etcd) bool {
	m := e.Server.Cluster().Member(e.Server.MemberID())
	return m != nil && len(m.ClientURLs) > 0
}
