package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"rowlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/callers"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

func tableFrom(number uint64, sharded bool) (rowlock.Table, error) {
	if number > math.MaxInt64 {
		return 0, fmt.Errorf("%w: table %d is not below 2^63", rowlock.ErrInvalid, number)
	} else if sharded {
		return rowlock.Sharded(number), nil
	}
	return rowlock.Table(number), nil
}

var modes = [math.MaxUint8 + 1]pb.Mode{
	rowlock.KeyShare: pb.Mode_KEY_SHARE, rowlock.Shared: pb.Mode_SHARED, rowlock.Increment: pb.Mode_INCREMENT,
	rowlock.NoKeyUpdate: pb.Mode_NO_KEY_UPDATE, rowlock.Exclusive: pb.Mode_EXCLUSIVE,
}

func modeFrom(asked pb.Mode) (rowlock.Mode, error) {
	for _, mode := range keyspace.Modes {
		if modes[mode] == asked {
			return mode, nil
		}
	}
	return 0, fmt.Errorf("%w: the mode must be KEY_SHARE, SHARED, INCREMENT, NO_KEY_UPDATE or EXCLUSIVE", rowlock.ErrInvalid)
}

func keysFrom(asked []*pb.Key) ([]rowlock.Key, error) {
	keys := make([]rowlock.Key, len(asked))
	for i, k := range asked {
		switch {
		case k == nil || k.Int == nil && k.Bytes == nil:
			return nil, fmt.Errorf("%w: a key needs int or bytes", rowlock.ErrInvalid)
		case k.Int == nil:
			keys[i] = rowlock.Bytes(k.Bytes)
		case k.Bytes != nil && rowlock.Bytes(k.Bytes) != rowlock.Int(*k.Int):
			return nil, fmt.Errorf("%w: a key's int and bytes differ", rowlock.ErrInvalid)
		default:
			keys[i] = rowlock.Int(*k.Int)
		}
	}
	return keys, nil
}

func requestFrom(number uint64, sharded bool, named pb.Mode, asked ...*pb.Key) (rowlock.Request, error) {
	table, badTable := tableFrom(number, sharded)
	mode, badMode := modeFrom(named)
	keys, badKey := keysFrom(asked)
	return rowlock.Request{Table: table, Mode: mode, Keys: keys}, cmp.Or(badTable, badMode, badKey)
}

func unlockFrom(r *pb.UnlockRequest) (rollback, error) {
	table, badTable := tableFrom(r.Table, r.Sharded)
	keys, badKey := keysFrom(r.Keys)
	return rollback{number: r.Rollbacks, attempt: r.Attempt, savepoint: r.Savepoint, unlocks: true, table: table, keys: keys}, cmp.Or(badTable, badKey)
}

func keyTo(k rowlock.Key) *pb.Key {
	key := &pb.Key{Bytes: k.Append([]byte{})}
	if n, ok := k.Int(); ok {
		key.Int = &n
	}
	return key
}

func rangeTo(r rowlock.Range) *pb.Range { return &pb.Range{Lo: keyTo(r.Lo), Hi: keyTo(r.Hi)} }

func setGrant(grant *pb.Grant, g *holder.Grant, granted rowlock.Request, isRange bool, shards int) {
	*grant = pb.Grant{Cluster: g.Cluster, Entries: uint32(g.Entries), Budget: int64(g.Budget), WaitedMs: uint32(g.Waited.Milliseconds()), Truncated: g.Truncated}
	if !granted.Table.IsSharded() {
		grant.Fence = g.Fence
		return
	}
	if isRange {
		for shard := range shards {
			grant.ShardFences = append(grant.ShardFences, g.Fences[shard])
		}
		return
	}
	for _, k := range granted.Keys {
		grant.Fences = append(grant.Fences, cmp.Or(g.Fences[granted.Table.ShardOf(k, shards)], g.Fence))
	}
}

// showRanges gives a grant all its ranges if they fit in so many bytes, and otherwise none. It returns how many bytes are left.
func showRanges(grant *pb.Grant, g *holder.Grant, room int) (left int) {
	const framing = 40 // the tags and lengths of a range, its mode, and its ends again as integers
	left = room
	for _, r := range g.Ranges {
		left -= framing + r.Lo.Len() + r.Hi.Len()
	}
	if left < 0 {
		grant.RangesOmitted = true
		return room
	}
	for i, r := range g.Ranges {
		grant.Ranges, grant.RangeModes = append(grant.Ranges, rangeTo(r)), append(grant.RangeModes, modes[g.RangeModes[i]])
	}
	return left
}

// codes is in order, since an error can be of several kinds.
var codes = []struct {
	kind error
	code connect.Code
}{
	{rowlock.ErrDeadlock, connect.CodeAborted},
	{rowlock.ErrAborted, connect.CodeAborted},
	{rowlock.ErrUnavailable, connect.CodeUnavailable},
	{callers.ErrSurge, connect.CodeUnavailable},
	{rowlock.ErrConflict, connect.CodeFailedPrecondition},
	{rowlock.ErrYield, connect.CodeFailedPrecondition}, // not ABORTED, which says that the locks are lost
	{rowlock.ErrNotFound, connect.CodeNotFound},
	{rowlock.ErrLimit, connect.CodeResourceExhausted},
	{rowlock.ErrInvalid, connect.CodeInvalidArgument},
	{context.DeadlineExceeded, connect.CodeDeadlineExceeded},
	{context.Canceled, connect.CodeCanceled},
}

// status gives an error of the client its code.
func status(err error) error {
	for _, c := range codes {
		if !errors.Is(err, c.kind) {
			continue
		}
		failure := connect.NewError(c.code, errors.New(brief(err)))
		if m := detailOf(err); m != nil {
			if detail, err := connect.NewErrorDetail(m); err == nil {
				failure.AddDetail(detail)
			}
		}
		return failure
	}
	return err
}

// failureTo is status for an answer in a stream.
func failureTo(err error) *pb.Failure {
	failure := &pb.Failure{Code: uint32(connect.CodeUnknown), Message: brief(err)}
	if coded, ok := errors.AsType[*connect.Error](status(err)); ok {
		failure.Code, failure.Message = uint32(coded.Code()), brief(coded.Unwrap())
	}
	switch detail := detailOf(err).(type) {
	case *pb.Deadlock:
		failure.Deadlock = detail
	case *pb.Yield:
		failure.Yield = detail
	case *pb.Blocked:
		failure.Blocked = detail
	}
	return failure
}

func detailOf(err error) proto.Message {
	if d, ok := errors.AsType[*rowlock.DeadlockError](err); ok {
		return deadlockTo(d)
	} else if y, ok := errors.AsType[*rowlock.YieldError](err); ok {
		return &pb.Yield{Stuck: waitTo(y.Stuck), Shard: uint32(y.Shard), HeldUp: waitTo(y.HeldUp)}
	} else if b, ok := errors.AsType[*rowlock.BlockedError](err); ok {
		return blockedTo(b)
	}
	return nil
}

// gRPC sends a status in trailers, of which many clients take only 8 KiB. These keep a long cycle, or the four keys of a yield, within that.
const (
	maxMessage  = 400
	maxWaits    = 8
	maxShownKey = 1 << 10
)

func shown(k rowlock.Key) rowlock.Key {
	if k.Len() <= maxShownKey {
		return k
	}
	return rowlock.Bytes(k.Append(nil)[:maxShownKey])
}

func brief(err error) string {
	text := err.Error()
	if len(text) > maxMessage {
		text = text[:maxMessage] + "..."
	}
	return strings.ToValidUTF8(text, "")
}

func deadlockTo(d *rowlock.DeadlockError) *pb.Deadlock {
	deadlock := &pb.Deadlock{Length: uint32(d.Length)}
	for _, w := range d.Cycle[:min(len(d.Cycle), maxWaits)] {
		deadlock.Cycle = append(deadlock.Cycle, waitTo(w))
	}
	return deadlock
}

func blockedTo(b *rowlock.BlockedError) *pb.Blocked {
	blocked := &pb.Blocked{
		Table: uint64(b.Table) & math.MaxInt64, Sharded: b.Table.IsSharded(), Key: keyTo(shown(b.Key)), Mode: modes[b.Mode], Label: b.Label, Gap: b.Gap, Queued: b.Queued,
	}
	if b.Holder != (rowlock.TxnID{}) {
		blocked.Holder = b.Holder.String()
	}
	return blocked
}

func waitTo(w rowlock.Wait) *pb.Wait {
	wait := &pb.Wait{Waiter: w.Waiter.String(), Label: w.Label, Table: uint64(w.Table) & math.MaxInt64, Sharded: w.Table.IsSharded(), Mode: modes[w.Mode], Gap: w.Gap}
	if w.Holder != (rowlock.TxnID{}) {
		wait.Holder, wait.Keys = w.Holder.String(), rangeTo(rowlock.Range{Lo: shown(w.Keys.Lo), Hi: shown(w.Keys.Hi)})
	}
	return wait
}
