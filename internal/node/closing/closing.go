// Package closing closes a cluster that has lost prepared locks, so that its databases can lock those rows again before any rival does.
//
//	open ──Close──► closed ──all owners confirm──► the lost shards begin empty, ──Reopen──► open
//	                                               under a new name of the closure
//
// # Rules
//
//  1. Every shard closes, and not only the lost ones. A transaction that has lost one branch becomes remains, which are freed in all shards.
//  2. A lost shard's mark is cleared only once the closure is saved, every other shard's owner has confirmed it, and each lost shard has
//     been without an owner for lease.Max. Until then a former owner may still have a lease, and not know of the closure.
//  3. The write that clears marks renames the closure, and so does a new raft group. Only the present name reopens the cluster.
//     So a recovery that has missed a loss reopens nothing.
//  4. The name is told only once every shard is served under it, in its latest epoch. So a recovery finds no lock at a former owner.
//  5. With api.Close.IfLost, nothing is closed or cleared while a holder may yet claim a lost shard, until that has been lost for holdersWait.
//
// Every step goes by the map, and is a conditional write. So any number of nodes may do this at once, and any may stop half way.
package closing

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/lease"
	"rowlock/internal/node/api"
)

const (
	// holdersWait outlasts a brief outage. It is as long as the coordinators wait for a silent keeper.
	holdersWait = time.Minute
	// answerWithin is when a request that is not done says what it waits for. It leaves room for lease.Max and a failover.
	answerWithin = 10 * time.Second
	// lookEvery is as often as the controller places shards.
	lookEvery = 100 * time.Millisecond
)

// A Closer carries out the requests that reach one node. It is safe for concurrent use.
type Closer struct {
	// ReadMap returns the map as a quorum has it.
	ReadMap    func(context.Context) (*placement.Incarnation, *placement.Map, error)
	AwaitSaved func(context.Context, record.Checkpoint) error
	Stats      func(ctx context.Context, addr string) (api.Stats, error)
	Holdings   func(context.Context, record.Marks) api.Survey
	Log        *slog.Logger

	losses losses
}

// Close answers api.Client.Close.
func (c *Closer) Close(ctx context.Context, r api.Close) (closure api.Closure, _ error) {
	err := c.repeat(ctx, func(ctx context.Context, in *placement.Incarnation, m *placement.Map) error {
		closure.Name = m.Closure.InForce(in.Cluster())
		return c.stepClose(ctx, in, m, r.IfLost)
	})
	return closure, err
}

// stepClose returns nil if m is as the request wants it. Otherwise it takes the next step, if there is one.
func (c *Closer) stepClose(ctx context.Context, in *placement.Incarnation, m *placement.Map, ifLost bool) error {
	lost := m.Lost()
	lostFor := c.losses.shortest(in.Cluster(), m, clock.Now())
	switch {
	case ifLost && len(lost) == 0 && !m.Closure.Closed:
		// An owner that has just died is still in the map.
		return c.confirm(ctx, in, m, func(s record.Shard) bool { return s.Mark.IsSet() })
	case ifLost && len(lost) > 0 && lostFor < holdersWait:
		if err := c.checkNoCopies(ctx, m); err != nil {
			return err
		}
	}
	if !m.Closure.Closed {
		c.Log.Warn("closing the cluster to all but the recovery of its databases", "lost_shards", len(lost))
		c.logLosses(m, ifLost)
		return apply(ctx, in, placement.Close(m))
	}
	if err := c.save(ctx, in, m); err != nil {
		return err
	}
	if err := c.confirm(ctx, in, m, func(s record.Shard) bool { return !s.Lost() }); err != nil || len(lost) == 0 {
		return err
	}
	if lostFor < lease.Max {
		return errors.New("the leases of the lost shards' former owners have yet to run out")
	}
	c.Log.Warn("giving up the prepared locks of lost shards, which begin empty", "shards", len(lost))
	c.logLosses(m, ifLost)
	return apply(ctx, in, placement.GiveUpLost(m, in.Cluster().Floor)...)
}

// logLosses says which folders should have had the prepared locks of the lost shards. Nothing else will, once their marks are cleared.
func (c *Closer) logLosses(m *placement.Map, ifLost bool) {
	type place struct{ holders, disks string }
	shards := map[place]int{}
	for _, mark := range m.LostMarks() {
		disks := mark.Disks()
		shards[place{strings.Join(mark.Addrs(), ","), strings.Trim(disks[0]+","+disks[1], ",")}]++
	}
	for at, count := range shards {
		c.Log.Warn("prepared locks are missing", "shards", count, "holders", at.holders, "disks", at.disks, "if_lost", ifLost)
	}
}

// Reopen answers api.Client.Reopen.
func (c *Closer) Reopen(ctx context.Context, closure api.Closure) (none struct{}, _ error) {
	name := strings.TrimSpace(closure.Name)
	if name == "" {
		return none, api.Invalid(errors.New(`to reopen the cluster, give the name that "rowlock close" has printed`))
	}
	return none, c.repeat(ctx, func(ctx context.Context, in *placement.Incarnation, m *placement.Map) error {
		switch isLatest := strings.EqualFold(name, m.Closure.Name(in.Cluster())); {
		case !isLatest && !m.Closure.Closed:
			return &api.Error{Status: http.StatusPreconditionFailed, Message: fmt.Sprintf("the cluster is open, and its latest closure was not called %.40q", name)}
		case !isLatest:
			return &api.Error{Status: http.StatusPreconditionFailed, Message: fmt.Sprintf("the closure is not called %.40q, so locks may have been lost again: "+
				`run "rowlock close", and repeat the recovery`, name)}
		case m.Closure.Closed:
			c.Log.Info("reopening the cluster, since every database has recovered", "closure", name)
			return apply(ctx, in, placement.Reopen(m))
		}
		if err := c.save(ctx, in, m); err != nil {
			return err
		}
		return c.confirm(ctx, in, m, func(s record.Shard) bool { return !s.Lost() })
	})
}

var errWritten = errors.New("the cluster's record is being changed")

// apply never returns nil, since only the next map shows what a write has done.
func apply(ctx context.Context, in *placement.Incarnation, changes ...placement.Change) error {
	ctx, cancel := context.WithTimeout(ctx, placement.CallLimit)
	defer cancel()
	if err := in.Apply(ctx, changes...); err != nil {
		return err
	}
	return errWritten
}

// save returns nil once m outlives its raft group.
func (c *Closer) save(ctx context.Context, in *placement.Incarnation, m *placement.Map) error {
	if err := in.Tally(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, placement.CallLimit)
	defer cancel()
	return c.AwaitSaved(ctx, m.Checkpoint(in.Cluster()))
}

// repeat gives step the latest map until it succeeds or refuses. After answerWithin it returns what the last step waited for.
func (c *Closer) repeat(ctx context.Context, step func(context.Context, *placement.Incarnation, *placement.Map) error) error {
	for deadline := clock.Now().Add(answerWithin); ; {
		in, m, err := c.ReadMap(ctx)
		if err == nil {
			err = step(ctx, in, m)
		}
		if _, refused := errors.AsType[*api.Error](err); err == nil || refused {
			return err
		}
		pause := lookEvery
		if err == errWritten {
			pause = 0
		}
		if clock.Now() >= deadline || clock.Sleep(ctx, pause) != nil {
			return fmt.Errorf("not done yet: %w", err)
		}
	}
}
