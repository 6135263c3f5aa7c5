package placement

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"rowlock/internal/clock"
	"rowlock/internal/placement/record"
	"rowlock/internal/placement/store"
)

func (in *Incarnation) keepAlive() {
	lapsed := false
	for in.ctx.Err() == nil {
		last, _ := in.lastRenewal()
		select {
		case <-time.After(onGrid(last.sent.Add(renewEvery).Sub(clock.Now()))):
		case <-in.hurry:
		case <-in.ctx.Done():
			return
		}
		switch err := in.renew(); {
		case err == nil && lapsed:
			in.cfg.Log.Info("the lease is renewed: granting again")
			lapsed = false
		case err == nil, in.ctx.Err() != nil:
		case !errors.Is(err, store.ErrNoQuorum):
			in.end(err)
		case !lapsed && clock.Now() >= last.until():
			in.cfg.Log.Error("the lease has run out: granting nothing until it is renewed", "why", err)
			lapsed = true
		}
	}
}

// onGrid shortens a wait so that it ends on a tick of the wall clock. Renewals that arrive together
// share raft's messages and disk writes. A clock that is wrong only loses that saving.
func onGrid(wait time.Duration) time.Duration {
	const grid = 100 * time.Millisecond
	// The last renewal left just after a tick: aim a little late, so as not to fall back a whole one.
	end := time.Duration(time.Now().UnixNano()) + wait + grid/4
	return wait + grid/4 - end%grid
}

// renew writes the record again, and learns the version of the map and who the controller is.
func (in *Incarnation) renew() error {
	last, _ := in.lastRenewal()
	seen, _ := in.View.Map()
	sent, resp, err := in.write(last)
	if err != nil {
		return err
	}
	if !resp.Succeeded {
		if len(found(resp, 0)) > 0 || resp.Header.Revision < last.revision {
			return ErrRolledBack
		}
		return ErrExpired
	}
	for _, version := range found(resp, len(resp.Responses)-1) {
		if version.ModRevision < seen.Version {
			return ErrRolledBack
		}
		in.View.expect(version.ModRevision, resp.Header.Revision)
	}
	in.timeline.saw(resp.Header.Revision, clock.Now())
	in.noteController(found(resp, len(resp.Responses)-2), seen.Coordinators)

	r := renewal{sent, resp.Header.Revision}
	in.cfg.Renewed(r.until())
	in.mu.Lock()
	defer in.mu.Unlock()
	in.last = r
	close(in.renewed)
	in.renewed = make(chan struct{})
	return nil
}

// noteController learns who has the controller's job, and bids for it at once if that one is late.
// Coordinators bid a renewal earlier than the rest, who are many.
func (in *Incarnation) noteController(job []*mvccpb.KeyValue, coordinators record.Coordinators) {
	in.controls.Store(len(job) > 0 && string(job[0].Value) == in.ID)
	patience := Late + renewEvery
	if coordinators.Has(in.cfg.Self().Addr) {
		patience = Late
	}
	in.bids = len(job) == 0 || !in.Controls() && job[0].ModRevision <= in.OlderThan(patience)
	if in.bids {
		in.Hurry()
	}
}

// write sends a renewal, and says when the copy that was answered was sent. The same step keeps
// the controller's job, or bids for it. One that does neither can be merged with other nodes'.
func (in *Incarnation) write(last renewal) (clock.Time, *clientv3.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(in.ctx, Lease)
	defer cancel()
	alive, ops := in.alive(), []clientv3.Op{in.record()}
	control := func(when clientv3.Cmp) clientv3.Op {
		return clientv3.OpTxn([]clientv3.Cmp{when}, []clientv3.Op{clientv3.OpPut(controllerKey, in.ID)}, nil)
	}
	if in.Controls() {
		ops = append(ops, control(clientv3.Compare(clientv3.Value(controllerKey), "=", in.ID)))
	} else if in.bids {
		ops = append(ops, control(clientv3.Compare(clientv3.ModRevision(controllerKey), "<", in.OlderThan(Late)+1)))
	}
	ops = append(ops, clientv3.OpGet(controllerKey), clientv3.OpGet(versionKey))

	type answer struct {
		sent clock.Time
		resp *clientv3.TxnResponse
	}
	a, err := store.Race(ctx, in.cfg.Store, func(ctx context.Context, conn *grpc.ClientConn) (answer, error) {
		// A node that is heard but hears nothing would keep a lease that it cannot use.
		// So once an answer is overdue, it writes only to a member that has just answered a read.
		if clock.Now().Sub(last.sent) > renewEvery*5/4 {
			if _, err := store.KV(conn).Txn(ctx).Then(clientv3.OpGet(versionKey, clientv3.WithSerializable())).Commit(); err != nil {
				return answer{}, err
			}
		}
		sent := clock.Now()
		resp, err := store.KV(conn).Txn(ctx).If(alive).Then(ops...).Else(clientv3.OpGet(in.key())).Commit()
		return answer{sent, resp}, err
	})
	return a.sent, a.resp, err
}
