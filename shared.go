package rowlock

import (
	"context"
	"math"
	"slices"
	"time"

	"rowlock/internal/client/remote"
	"rowlock/internal/client/remote/pb"
	"rowlock/internal/net/wire"
)

// BeginShared starts a transaction that other processes can [Client.Join] with the token, as the nodes of a distributed database
// do for one statement. All of them then lock at once, with one budget and one place in the wait-for graph. The token is a secret.
//
// The transaction lives in one of the cluster's nodes, so each call takes one more hop. It ends with this client's lease or with
// that node, unless it is prepared. Its Release frees the locks of all, but first waits, for up to 0.3 s, until no worker that has not
// left trusts them. RollbackTo and Unlock likewise abort and wait out the workers that have asked for locks since the savepoint.
//
// It differs from another transaction in these ways. Savepoint takes a round trip. A call with over 1 MiB of keys fails with ErrLimit.
// A call that is given up while the node is silent may keep its locks until the end.
// WithRetryOf counts only an earlier shared transaction. In an overload it is BeginShared that waits, or fails with ErrFull: see WithBurst.
func (c *Client) BeginShared(ctx context.Context, opts ...TxnOption) (txn *Txn, token string, err error) {
	t := c.Begin(append([]TxnOption{func(t *Txn) { t.shared = new(sharedTxn) }}, opts...)...)
	asked := t.state()
	begin := &pb.Begin{Priority: int32(max(math.MinInt32, min(asked.Priority, math.MaxInt32))), Label: asked.Label,
		MayYield: asked.MayYield, Durable: asked.Durable, Recovery: asked.Recovery}
	if t.shared.Txn, err = c.remotes.Share(ctx, begin, t.shared.retryOf); err != nil {
		return nil, "", err
	}
	t.attached, t.shared.retryOf = &t.shared.ID, nil
	return t, t.shared.Token, nil
}

// Join makes this process a worker of the transaction that [Client.BeginShared] has returned the token for. The result must be released.
//
// A worker locks for the whole transaction, and its Err is not nil before a rival can get a lock of any member. Its Release only
// leaves, and frees nothing, and nor does its death. It gets ErrInvalid from RollbackTo, Unlock and Prepare, and ErrAborted once
// the transaction has ended.
//
// Join fails with ErrAborted if the transaction has ended. With TLS it also does unless this client's certificate has the role and the name
// of the creator's. It fails with ErrUnavailable if the transaction's node cannot be reached.
func (c *Client) Join(ctx context.Context, token string) (*Txn, error) {
	joined, err := c.remotes.Join(ctx, token)
	if err != nil {
		return nil, err
	}
	t := c.Begin()
	t.shared, t.attached = &sharedTxn{Txn: joined}, &joined.ID
	return t, nil
}

// A sharedTxn takes the place of a Txn's driver.
type sharedTxn struct {
	*remote.Txn
	retryOf *remote.Txn // until it has begun
}

// lockShared is for a call of one request.
func (t *Txn) lockShared(ctx context.Context, call remote.Call, table Table, mode Mode, keys ...Key) (Grant, []Key, error) {
	call.Requests = []Request{{Table: table, Mode: mode, Keys: slices.Clone(keys)}} // or every caller's keys would escape to the heap
	grants, picked, err := t.askShared(ctx, call)
	if err != nil {
		return Grant{}, nil, err
	}
	return grants[0], picked, nil
}

func (t *Txn) lockAllShared(ctx context.Context, requests []Request) ([]Grant, error) {
	call := remote.Call{Kind: remote.LockAll}
	for _, r := range requests {
		call.Requests = append(call.Requests, Request{Table: r.Table, Mode: r.Mode, Keys: slices.Clone(r.Keys)})
	}
	grants, _, err := t.askShared(ctx, call)
	return grants, err
}

func (t *Txn) awaitSharedTurn(ctx context.Context) (err error) {
	if t.shared.AwaitsTurn() {
		_, err = t.Lock(ctx, 0, Exclusive) // a call for no keys only waits, whatever its table
	}
	return err
}

func (t *Txn) askShared(ctx context.Context, call remote.Call) (grants []Grant, picked []Key, err error) {
	call.Timeout = time.Duration(t.lockTimeout.Load())
	if tracer := t.client.tracer; tracer != nil && tracer.Traces(ctx) && len(call.Requests) > 0 {
		w := LockWait{Wait: Wait{Waiter: t.ID(), Label: t.state().Label, Table: call.Requests[0].Table, Mode: call.Requests[0].Mode}, Began: time.Now()}
		defer func() { // the node does not say whom a call has waited for
			w.Ended, w.Err = time.Now(), err
			if w.Ended.Sub(w.Began) > wire.LongAfter || slices.ContainsFunc(grants, func(g Grant) bool { return g.Waited > 0 }) {
				tracer.Waited(ctx, w)
			}
		}()
	}
	began := t.log.Now()
	granted, picked, err := t.shared.Lock(ctx, call)
	for i := range granted {
		grants = append(grants, t.takeGrant(call.Requests[i].Table, call.Requests[i].Mode, &granted[i], began))
	}
	return grants, picked, err
}

// onlyGrant drops the keys that a call has picked.
func onlyGrant(grant Grant, _ []Key, err error) (Grant, error) { return grant, err }
