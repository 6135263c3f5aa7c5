package placement

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/clock"
	"rowlock/internal/placement/record"
	"rowlock/internal/wire"
)

// A Change is one conditional write. Its outcome is learnt by reading, never from an error.
type Change struct {
	when []clientv3.Cmp
	then clientv3.Op
	err  error // why it cannot be made
}

func replace(shard int, old, s record.Shard, when ...clientv3.Cmp) Change {
	if s.Epoch > wire.MaxEpoch {
		return Change{err: fmt.Errorf("shard %d: %w", shard, record.ErrOutOfEpochs)}
	}
	return Change{when: append(when, unchanged(shardKey(shard), old.Revision)), then: put(shardKey(shard), s)}
}

// Assign gives a shard, empty, to a live owner, provided that the old owner's incarnation has ended.
// The new epoch is above floor.
func Assign(shard int, old record.Shard, to record.Owner, floor uint64) Change {
	return replace(shard, old, record.Shard{Owner: to, Epoch: max(old.Epoch, floor) + 1},
		unchanged(memberPrefix+old.Owner.ID, 0), exists(memberPrefix+to.ID))
}

// Propose asks a shard's owner to hand it over. With the zero Owner, it withdraws the request.
func Propose(shard int, old record.Shard, to record.Owner) Change {
	s := old
	s.Next = to
	return replace(shard, old, s)
}

// HandOver gives a frozen shard, locks and all, to a live owner that has its state. Only the
// shard's owner may make this change, and it may name itself.
func HandOver(shard int, old record.Shard, to record.Owner) Change {
	return replace(shard, old, record.Shard{Owner: to, Epoch: old.Epoch + 1, Inherit: true}, exists(memberPrefix+to.ID))
}

// Apply makes each change whose conditions hold, provided that this incarnation is alive.
// When it returns nil, the view shows what happened.
func (in *Incarnation) Apply(ctx context.Context, changes ...Change) error {
	for batch := range slices.Chunk(changes, 100) { // etcd takes 128 operations at once
		ops := []clientv3.Op{clientv3.OpPut(versionKey, "")}
		for _, c := range batch {
			if c.err != nil {
				return c.err
			}
			ops = append(ops, clientv3.OpTxn(c.when, []clientv3.Op{c.then}, nil))
		}
		resp, err := in.cfg.Store.Txn(ctx, []clientv3.Cmp{in.alive()}, ops)
		if err != nil {
			return err
		} else if !resp.Succeeded {
			in.Hurry()
			return ErrExpired
		}
	}
	_, err := in.View.Refresh(ctx)
	return err
}

// Census reads every member, and notes when.
func (in *Incarnation) Census(ctx context.Context) (Census, error) {
	c, err := ReadCensus(ctx, in.cfg.Store)
	if err == nil {
		in.timeline.saw(c.Revision, clock.Now())
	}
	return c, err
}

// Expire ends the incarnations, among members, whose leases have run out, and returns those that it tried.
func (in *Incarnation) Expire(ctx context.Context, members []record.Member) (ended []record.Member, err error) {
	// After an outage every lease has run out. That is nobody's fault: let them renew first.
	if in.timeline.steadyFor(clock.Now()) < Late {
		return nil, nil
	}
	var changes []Change
	stale := in.OlderThan(Lease)
	for _, m := range members {
		if m.Revision <= stale {
			key := memberPrefix + m.ID
			ended, changes = append(ended, m), append(changes, Change{when: []clientv3.Cmp{unchanged(key, m.Revision)}, then: clientv3.OpDelete(key)})
		}
	}
	if len(changes) == 0 {
		return nil, nil
	}
	return ended, in.Apply(ctx, changes...)
}
