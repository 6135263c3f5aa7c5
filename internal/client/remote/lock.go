package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"rowlock/internal/client/driver"
	"rowlock/internal/client/remote/pb"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// A Kind says which of the calls for locks a Call is.
type Kind uint8

// They are named as the methods of rowlock.Txn are.
const (
	Lock Kind = iota
	LockAll
	LockRange // whose request has its two ends as keys
	LockTable
	LockAvailable
)

// A Call asks for locks. Only a LockAll has other than one request.
type Call struct {
	Kind     Kind
	Requests []holder.Request
	NoWait   bool
	Limit    int           // of LockAvailable
	Timeout  time.Duration // the lock timeout, unless it is 0
}

// AwaitsTurn reports whether t's first call may wait for an earlier attempt's obstacle.
func (t *Txn) AwaitsTurn() bool { return t.isRetry }

// Lock returns a grant for each request, and the keys that LockAvailable has taken.
//
// The node keeps the lock timeout and the deadline of ctx, so that it can say who was in the way. A call that it does not
// withdraw in time is given up. If that is granted after all, its locks stay until the transaction ends.
func (t *Txn) Lock(ctx context.Context, call Call) (grants []holder.Grant, picked []keyspace.Key, _ error) {
	within, isDeadline := call.Timeout, false
	var left time.Duration
	if deadline, has := ctx.Deadline(); has {
		if left = max(time.Until(deadline), 1); within <= 0 || left < within {
			within, isDeadline = left, true
		}
	}
	asked, err := call.command(millis(within))
	if err != nil {
		return nil, nil, err
	}
	asked.PatienceMs = millis(left)
	c, err := t.sendInTurn(ctx, asked)
	if err != nil {
		return nil, nil, err
	} else if !t.awaitGrant(ctx, c, within) {
		return nil, nil, cmp.Or(ctx.Err(), driver.ErrTimeout)
	} else if c.err != nil {
		return nil, nil, t.explain(blame(ctx, c.err, isDeadline))
	} else if len(c.answer.Grants) != len(call.Requests) {
		return nil, nil, fmt.Errorf("%w: the node has answered %d requests of %d", holder.ErrUnavailable, len(c.answer.Grants), len(call.Requests))
	}
	picked = keysOf(c.answer.Keys)
	for i, r := range call.Requests {
		if call.Kind == LockAvailable {
			r.Keys = picked
		}
		grants = append(grants, grantOf(c.answer.Grants[i], r, t.stream.pool.network.Shards()))
	}
	return grants, picked, nil
}

// awaitGrant reports whether c has its answer. The node withdraws c by itself after within, unless that is 0.
func (t *Txn) awaitGrant(ctx context.Context, c *command, within time.Duration) bool {
	if c.awaitFor(ctx, within) {
		return true
	}
	cancel := func() { t.stream.ask(&pb.Command{Cancel: c.asked.Id}) }
	if ctx.Err() == context.Canceled {
		cancel()
	}
	answered := c.awaitFor(context.Background(), t.stream.patience())
	if !answered {
		cancel()
	}
	return answered
}

// explain has the node say whether a deadlock has aborted t, since a prepared transaction outlives one.
func (t *Txn) explain(err error) error {
	if errors.Is(err, deadlock.Err) && t.why() == nil {
		t.stream.ask(&pb.Command{Renew: new(pb.Empty)}).awaitFor(context.Background(), t.stream.patience()) // its verdict comes first
	}
	return err
}

// blame puts the context's error in the place of the node's, if it was the context that ended the call.
func blame(ctx context.Context, err error, isDeadline bool) error {
	if isTimeout := errors.Is(err, driver.ErrTimeout); !isTimeout || !isDeadline {
		return err
	}
	<-ctx.Done() // the node's clock may run a little faster
	if blocked, is := errors.AsType[*holder.BlockedError](err); is {
		blocked.Err = ctx.Err()
		return blocked
	}
	return ctx.Err()
}

func (call Call) command(timeoutMs uint32) (*pb.Command, error) {
	if call.Kind == LockAll {
		all := &pb.LockAll{LockTimeoutMs: timeoutMs}
		for _, r := range call.Requests {
			all.Requests = append(all.Requests, &pb.TableKeys{Table: numberOf(r.Table), Sharded: r.Table.IsSharded(), Mode: modeTo(r.Mode), Keys: keysTo(r.Keys)})
		}
		return &pb.Command{LockAll: all}, nil
	}
	r := call.Requests[0]
	lock := &pb.Lock{Table: numberOf(r.Table), Sharded: r.Table.IsSharded(), Mode: modeTo(r.Mode), NoWait: call.NoWait, LockTimeoutMs: timeoutMs}
	switch call.Kind {
	case LockTable:
		return &pb.Command{LockTable: lock}, nil
	case LockRange:
		ends := keysTo(r.Keys)
		return &pb.Command{LockRange: &pb.LockRange{Table: lock.Table, Sharded: lock.Sharded, Mode: lock.Mode, Lo: ends[0], Hi: ends[1],
			NoWait: call.NoWait, LockTimeoutMs: timeoutMs}}, nil
	case LockAvailable:
		if call.Limit < 0 {
			return nil, fmt.Errorf("%w: the limit is %d", holder.ErrInvalid, call.Limit)
		}
		return &pb.Command{LockAvailable: &pb.LockAvailable{Table: lock.Table, Sharded: lock.Sharded, Mode: lock.Mode, Keys: keysTo(r.Keys),
			Limit: uint32(min(call.Limit, math.MaxInt32)), LockTimeoutMs: timeoutMs}}, nil
	}
	ints, all := intsOf(r.Keys)
	if !all {
		lock.Keys = keysTo(r.Keys)
	}
	return &pb.Command{Lock: lock, Ints: ints}, nil
}

func asksForLocks(c *pb.Command) bool {
	return c.Lock != nil || c.LockAll != nil || c.LockTable != nil || c.LockRange != nil || c.LockAvailable != nil
}
