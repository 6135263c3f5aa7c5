package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
	"rowlock/internal/node/preparedlog"
	"rowlock/internal/node/preparedlog/boltstore"
	"rowlock/internal/node/shards"
	"rowlock/internal/notify"
)

// recommitAfter is the pause after a commit has failed. It is shorter than an owner's patience with a disk.
const recommitAfter = 100 * time.Millisecond

// openLog reads and writes the folder's log of prepared locks until ctx ends. stop waits for that, unless the disk hangs.
func (n *node) openLog(ctx context.Context, cluster record.Cluster) (_ *preparedlog.Log, stop func()) {
	path, wake, ended := filepath.Join(n.cfg.Dir, preparedFile), notify.New(), make(chan struct{})
	store := boltstore.New(path)
	log := preparedlog.New(store, cluster.ID, wake.Send)
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer close(ended)
		defer store.Close()
		if err := log.Load(); errors.Is(err, preparedlog.ErrLaterFormat) {
			n.logFailure.Store(&err)
			n.log.Error("the log of prepared locks cannot be used", "file", path, "why", err)
			return
		} else if err != nil {
			n.log.Warn("the log of prepared locks counts as empty", "file", path, "why", err)
		}
		n.keepCommitting(ctx, log, store, wake)
	}()
	return log, func() {
		cancel()
		select {
		case <-ended:
		case <-time.After(stalledAfter):
		}
	}
}

func (n *node) keepCommitting(ctx context.Context, log *preparedlog.Log, store *boltstore.Store, wake notify.Signal) {
	for {
		select {
		case <-wake:
		case <-ctx.Done():
			return
		}
		n.committingSince.Store(int64(clock.Now()))
		err := log.Commit()
		if n.committingSince.Store(0); err != nil {
			if n.logFailure.Swap(&err) == nil {
				n.log.Error("cannot write the log of prepared locks", "err", err)
			}
			_ = clock.Sleep(ctx, recommitAfter)
			wake.Send()
			continue
		}
		n.logFailure.Store(nil)
		if err := store.Shrink(); err != nil {
			n.log.Warn("cannot shrink the log of prepared locks", "err", err)
		}
	}
}

// troubleWithLog is api.Stats.LogFailure.
func (n *node) troubleWithLog() string {
	if err := n.logFailure.Load(); err != nil {
		return (*err).Error()
	} else if since := clock.Time(n.committingSince.Load()); since != 0 && clock.Now().Sub(since) > stalledAfter {
		return "its disk has stalled"
	}
	return ""
}

// getHoldings answers api.Client.Holdings.
func (n *node) getHoldings(_ context.Context, marks record.Marks) (api.Holdings, error) {
	if a := n.agent.Load(); a != nil {
		return a.Holdings(marks)
	}
	return nil, api.ErrNotJoined
}

// discardLog is the first half of Config.Closed. An old copy of the log would bring back transactions that have ended.
func discardLog(dir string) error { return boltstore.New(filepath.Join(dir, preparedFile)).Reset() }

// closeIfTold is the second half. It comes before the incarnation opens any shard.
func (n *node) closeIfTold(in *placement.Incarnation) {
	for ctx := in.Context(); n.cfg.Closed && !n.hasClosed && ctx.Err() == nil; _ = clock.Sleep(ctx, 10*time.Millisecond) {
		m, _ := in.View.Map()
		if n.hasClosed = m.Closure.Closed; !n.hasClosed {
			call, cancel := context.WithTimeout(ctx, placement.CallLimit)
			_ = in.Apply(call, placement.Close(m)) // only the next map shows what it has done
			cancel()
		}
	}
}

// adviseRecovery tells whoever has started a single node what to type, if it is closed or has lost prepared locks.
func (n *node) adviseRecovery(a *shards.Agent) {
	m, _ := a.In.View.Map()
	holdings, err := a.Holdings(m.LostMarks())
	for ; err != nil; holdings, err = a.Holdings(m.LostMarks()) {
		if clock.Sleep(a.In.Context(), recommitAfter) != nil {
			return
		}
	}
	needsRecovery := m.Closure.Closed
	for _, h := range holdings {
		needsRecovery = needsRecovery || !preparedlog.WillReturn([]preparedlog.Holding{h})
	}
	if needsRecovery {
		n.log.Warn(fmt.Sprintf("%s rowlock reopen --addr %s $(rowlock close --addr %[2]s)", api.RecoveryOnOneMachine, n.self.Addr))
	}
}
