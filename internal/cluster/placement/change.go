package placement

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
)

// A Change is one conditional write.
type Change struct {
	when []clientv3.Cmp
	then []clientv3.Op
	err  error // why it cannot be made
}

func replace(shard int, old, s record.Shard, when ...clientv3.Cmp) Change {
	if s.Epoch > wire.MaxEpoch {
		return Change{err: fmt.Errorf("shard %d: %w", shard, record.ErrOutOfEpochs)}
	}
	return Change{when: append(when, unchanged(shardKey(shard), old.Revision)), then: []clientv3.Op{put(shardKey(shard), s)}}
}

// Assign gives a shard, empty, to a live owner, under an epoch above floor. The old owner's incarnation must have ended, and
// then lost is zero; or lost is that owner, and is given to End in the same write. It may still have a lease: the new one waits for its own.
func Assign(shard int, old record.Shard, lost record.Member, to record.Owner, floor uint64) Change {
	return replace(shard, old, record.Shard{Owner: to, Epoch: max(old.Epoch, floor) + 1},
		exists(memberPrefix+to.ID), notWrittenAfter(memberPrefix+old.Owner.ID, lost.Revision))
}

// Raise has a shard's owner begin it again, empty, under an epoch above floor. Its locks have fences that were used before.
func Raise(shard int, old record.Shard, floor uint64) Change {
	return replace(shard, old, record.Shard{Owner: old.Owner, Epoch: max(old.Epoch, floor) + 1}, exists(memberPrefix+old.Owner.ID))
}

// End ends an incarnation that a majority of the coordinators have found overdue since its record was read.
// A node that comes back writes its record again, so this does nothing if it arrives after that.
func End(lost record.Member) Change {
	key := memberPrefix + lost.ID
	return Change{when: []clientv3.Cmp{notWrittenAfter(key, lost.Revision)}, then: []clientv3.Op{clientv3.OpDelete(key)}}
}

// Propose asks a shard's owner to hand it over. With the zero Owner, it withdraws the request.
func Propose(shard int, old record.Shard, to record.Owner) Change {
	s := old
	s.Next = to
	return replace(shard, old, s)
}

// HandOver gives a frozen shard, locks and all, to a live owner that has its state. Only the
// shard's owner may make this change, and it may name itself, in which case the shard need not be frozen yet.
func HandOver(shard int, old record.Shard, to record.Owner) Change {
	return replace(shard, old, record.Shard{Owner: to, Epoch: old.Epoch + 1, Inherit: true}, exists(memberPrefix+to.ID))
}

// Apply makes each change whose conditions hold, provided that this incarnation is alive.
// When it returns nil, the view shows what happened.
func (in *Incarnation) Apply(ctx context.Context, changes ...Change) error {
	for batch := range slices.Chunk(changes, batchSize) {
		ops := []clientv3.Op{clientv3.OpPut(versionKey, "")}
		if slices.ContainsFunc(batch, Change.endsMembers) {
			ops = append(ops, clientv3.OpPut(memberListKey, ""))
		}
		for _, c := range batch {
			if c.err != nil {
				return c.err
			}
			ops = append(ops, clientv3.OpTxn(c.when, c.then, nil))
		}
		resp, err := in.cfg.Store.Txn(ctx, []clientv3.Cmp{exists(in.key())}, ops)
		if err != nil {
			return err
		} else if !resp.Succeeded {
			in.Hurry()
			return ErrEnded
		}
	}
	_, err := in.View.Refresh(ctx)
	return err
}

func (c Change) endsMembers() bool { return len(c.then) > 0 && c.then[0].IsDelete() }
