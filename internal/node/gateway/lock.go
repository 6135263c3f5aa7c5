package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"rowlock"
	"rowlock/internal/client/driver"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

// An answer must fit the 4 MiB that gRPC's libraries take by default, or a call would seem to fail though it holds its locks.
// A request has at most 1 MiB, and these bound the two parts of an answer that can be over three times as long.
const (
	mostRangeBytes   = 1 << 20 // each grant of a LockAll repeats up to 16 ranges
	mostShardedPicks = 150_000 // each comes back as an integer, as bytes and with a fence
)

// A lockRequest is any of the calls for locks.
type lockRequest interface {
	GetTxn() string
	GetRollbacks() uint32
	GetLockTimeoutMs() uint32
}

// A lockCall is one of those on its way, whether it came as a request or in a stream:
//
//	open, admit, pack and driver.Launch; then, once it has landed, outcome. In any case, close.
type lockCall struct {
	driver.Flight
	session  *session
	asked    lockRequest // after pack only its type counts: a stream reuses its memory
	noWait   bool
	requests []rowlock.Request
	single   [1]rowlock.Request // the memory of those, unless it is a LockAll
	admitted bool
}

func (c *lockCall) open(s *session, asked lockRequest) (err error) {
	if c.requests, err = c.requestsFrom(asked); err == nil {
		r, mayTry := asked.(interface{ GetNoWait() bool })
		c.session, c.asked, c.noWait = s, asked, mayTry && r.GetNoWait()
		s.board(&c.Flight)
	}
	return err
}

func (c *lockCall) requestsFrom(asked lockRequest) ([]rowlock.Request, error) {
	one := func(r rowlock.Request, err error) ([]rowlock.Request, error) { return append(c.single[:0], r), err }
	switch r := asked.(type) {
	case *pb.LockRequest:
		return one(requestFrom(r.Table, r.Sharded, r.Mode, r.Keys...))
	case *pb.LockAvailableRequest:
		if r.Sharded && min(int(r.Limit), len(r.Keys)) > mostShardedPicks {
			return nil, fmt.Errorf("%w: one LockAvailable may take %d keys of a sharded table; lower its limit", rowlock.ErrLimit, mostShardedPicks)
		}
		return one(requestFrom(r.Table, r.Sharded, r.Mode, r.Keys...))
	case *pb.LockTableRequest:
		return one(requestFrom(r.Table, r.Sharded, r.Mode))
	case *pb.LockRangeRequest:
		return one(requestFrom(r.Table, r.Sharded, r.Mode, r.Lo, r.Hi))
	case *pb.LockPrefixRequest:
		if r.Prefix == nil { // or a misspelt field would lock the whole table
			return nil, fmt.Errorf("%w: the prefix is missing", rowlock.ErrInvalid)
		}
		keys := rangeTo(keyspace.Prefix(r.Prefix))
		return one(requestFrom(r.Table, r.Sharded, r.Mode, keys.Lo, keys.Hi))
	}
	var requests []rowlock.Request
	for _, r := range asked.(*pb.LockAllRequest).Requests {
		request, err := requestFrom(r.GetTable(), r.GetSharded(), r.GetMode(), r.GetKeys()...)
		if err != nil {
			return nil, err
		}
		requests = append(requests, request)
	}
	return requests, nil
}

// isRange reports whether the call is for a range. The keys of its one request, if it has any, are then the ends.
func (c *lockCall) isRange() bool {
	switch c.asked.(type) {
	case *pb.LockRangeRequest, *pb.LockPrefixRequest, *pb.LockTableRequest:
		return true
	}
	return false
}

// admit has the transaction pay for what the call may add to it. It returns what the call itself costs beyond its request:
// twenty bytes can ask for a part in every shard, or for a grant with long ranges.
func (c *lockCall) admit(ctx context.Context) (cost int64, _ error) {
	s := c.session
	parts := mostParts(c.requests, c.isRange(), s.client.Shards())
	if err := s.admitCall(parts); err != nil {
		return 0, err
	}
	s.client.countAsking(c.requests, 1)
	err := s.gateway.clients.reach(ctx, s.client, c.requests)
	if err == nil {
		cost, err = s.ask(c.requests, c.isRange())
	}
	if c.admitted = err == nil; !c.admitted {
		s.client.countAsking(c.requests, -1)
	}
	return cost + int64(parts)*partCost, err
}

// pack makes the call ready for its launch, which must follow unless this fails.
func (c *lockCall) pack(mayWait bool) error {
	if err := c.fill(c.Driver.Shards()); err != nil {
		return err
	}
	c.Timeout = cmp.Or(millis(c.asked.GetLockTimeoutMs()), c.session.lockTimeout)
	return driver.Admit(c.session.txn, c.Call, mayWait)
}

func (c *lockCall) fill(shards int) error {
	if _, all := c.asked.(*pb.LockAllRequest); all {
		return c.Call.SetLockAll(shards, c.requests)
	}
	q := c.requests[0]
	switch r := c.asked.(type) {
	case *pb.LockRequest:
		return c.Call.SetLock(shards, q.Table, q.Mode, r.NoWait, q.Keys)
	case *pb.LockAvailableRequest:
		return c.Call.SetAvailable(shards, q.Table, q.Mode, int(r.Limit), q.Keys)
	case *pb.LockTableRequest:
		return c.Call.SetTable(shards, q.Table, q.Mode)
	}
	if c.noWait {
		return c.Call.SetTryRange(shards, q.Table, q.Mode, q.Keys[0], q.Keys[1])
	}
	return c.Call.SetRange(shards, q.Table, q.Mode, q.Keys[0], q.Keys[1])
}

// outcome returns a grant for each request, and the keys that LockAvailable has picked. They must not be told before session.promiseAll.
// It fills in the spare grants if their number is right.
func (c *lockCall) outcome(spare []*pb.Grant) (grants []*pb.Grant, picked []*pb.Key, _ error) {
	if c.Call.Err != nil {
		return nil, nil, c.failure()
	}
	_, took := c.asked.(*pb.LockTableRequest) // on a sharded table it counts as no entries
	_, picks := c.asked.(*pb.LockAvailableRequest)
	if grants = spare; len(spare) != len(c.requests) {
		grants = make([]*pb.Grant, len(c.requests))
		for i := range grants {
			grants[i] = new(pb.Grant)
		}
	}
	roomForRanges := mostRangeBytes
	for i, r := range c.requests {
		if picks {
			r.Keys = c.Call.Picked
		}
		setGrant(grants[i], c.Call.Grant(i), r, c.isRange(), c.Driver.Shards())
		roomForRanges = showRanges(grants[i], c.Call.Grant(i), roomForRanges)
		took = took || grants[i].Entries > 0
	}
	for _, k := range c.Call.Picked {
		picked = append(picked, keyTo(k))
	}
	c.session.holds.CompareAndSwap(false, took)
	return grants, picked, nil
}

func (c *lockCall) failure() error {
	err := c.Call.Err
	if err == holder.ErrWithdrawn {
		if err = c.Why; errors.Is(err, context.DeadlineExceeded) {
			err = c.Call.StoppedBy.Explain(err)
		}
	} else if y, yields := errors.AsType[*rowlock.YieldError](err); yields && c.noWait {
		// It yields only to a shard that is away. The code of a yield would say that another has the key.
		err = fmt.Errorf("%w: shard %d does not answer, and others wait for this transaction", rowlock.ErrUnavailable, y.Shard)
	} else if yields {
		c.session.yielded.Store(true)
	}
	return c.session.explain(err)
}

func (c *lockCall) close() {
	if c.admitted {
		c.session.answered(c.requests)
		c.session.client.countAsking(c.requests, -1)
	}
	c.session.disembark(&c.Flight)
}
