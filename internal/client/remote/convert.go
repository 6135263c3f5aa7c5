package remote

import (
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

// millis rounds up, since 0 means that there is no limit. So does a time that is too long to say.
func millis(d time.Duration) uint32 {
	if d <= 0 || d >= duration(math.MaxUint32) {
		return 0
	}
	return uint32((d + time.Millisecond - 1).Milliseconds())
}

func duration(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }

// modes are in the order of the API's numbers for them, from 1.
var modes = [...]keyspace.Mode{keyspace.Shared, keyspace.Exclusive, keyspace.KeyShare, keyspace.NoKeyUpdate, keyspace.Increment}

// modeTo returns 0, which the node refuses, for what is no mode.
func modeTo(mode keyspace.Mode) uint32 {
	for i, m := range modes {
		if m == mode {
			return uint32(i + 1)
		}
	}
	return 0
}

func modeOf(number uint32) (mode keyspace.Mode) {
	if number-1 < uint32(len(modes)) {
		mode = modes[number-1]
	}
	return mode
}

func numberOf(table keyspace.Table) uint64 { return uint64(table) & math.MaxInt64 }

func tableOf(number uint64, sharded bool) keyspace.Table {
	if sharded {
		return keyspace.Sharded(number)
	}
	return keyspace.Table(number)
}

// intsOf returns nil unless all the keys are integers, which cost both sides far less.
func intsOf(keys []keyspace.Key) (ints []int64, all bool) {
	ints = make([]int64, len(keys))
	for i, k := range keys {
		if ints[i], all = k.Int(); !all {
			return nil, false
		}
	}
	return ints, true
}

func keysTo(keys []keyspace.Key) []*pb.Key {
	list, messages, bytes := make([]*pb.Key, len(keys)), make([]pb.Key, len(keys)), make([]byte, 0, 8*len(keys)+1)
	for i, k := range keys {
		from := len(bytes)
		bytes = k.Append(bytes)
		messages[i].Bytes, list[i] = bytes[from:], &messages[i]
	}
	return list
}

func keysOf(list []*pb.Key) (keys []keyspace.Key) {
	for _, k := range list {
		keys = append(keys, keyspace.Bytes(k.Bytes))
	}
	return keys
}

func rangeOf(r *pb.Range) keyspace.Range {
	return keyspace.Range{Lo: keyspace.Bytes(r.GetLo().GetBytes()), Hi: keyspace.Bytes(r.GetHi().GetBytes())}
}

func grantOf(g *pb.Grant, granted holder.Request, shards int) holder.Grant {
	grant := holder.Grant{Cluster: g.Cluster, Fence: g.Fence, Entries: int(g.Entries), Budget: int(g.Budget), Waited: duration(g.WaitedMs), Truncated: g.Truncated}
	for i, r := range g.Ranges[:min(len(g.Ranges), len(g.RangeModes))] {
		grant.Ranges, grant.RangeModes = append(grant.Ranges, rangeOf(r)), append(grant.RangeModes, modeOf(g.RangeModes[i]))
	}
	note := func(shard int, fence int64) {
		if grant.Fences == nil {
			grant.Fence, grant.Fences = fence, map[int]int64{}
		}
		grant.Fence, grant.Fences[shard] = min(grant.Fence, fence), fence
	}
	for i, fence := range g.Fences[:min(len(g.Fences), len(granted.Keys))] {
		note(granted.Table.ShardOf(granted.Keys[i], shards), fence)
	}
	for shard, fence := range g.ShardFences {
		note(shard, fence)
	}
	return grant
}

// kinds are by gRPC's status codes.
var kinds = map[uint32]error{
	1: context.Canceled, 3: holder.ErrInvalid, 4: driver.ErrTimeout, 8: holder.ErrLimit, 9: holder.ErrConflict, 10: holder.ErrAborted, 14: holder.ErrUnavailable,
}

// A failure has the node's words, which are those of its client.
type failure struct {
	message string
	kind    error
}

func (f failure) Error() string { return f.message }
func (f failure) Unwrap() error { return f.kind }

// errorOf returns the error that the node's client has returned, or nil for no failure.
func errorOf(f *pb.Failure) error {
	if f == nil {
		return nil
	}
	kind, known := kinds[f.Code]
	switch b := f.Blocked; {
	case !known:
		kind = holder.ErrUnavailable
	case kind == context.Canceled:
		return kind
	case f.Deadlock != nil:
		cycle := &deadlock.Error{Length: int(f.Deadlock.Length)}
		for _, w := range f.Deadlock.Cycle {
			cycle.Cycle = append(cycle.Cycle, waitOf(w))
		}
		return cycle
	case f.Yield != nil:
		return &holder.YieldError{Stuck: waitOf(f.Yield.Stuck), Shard: int(f.Yield.Shard), HeldUp: waitOf(f.Yield.HeldUp)}
	case b != nil:
		return &holder.BlockedError{Table: tableOf(b.Table, b.Sharded), Key: keyspace.Bytes(b.Key.GetBytes()), Holder: idOf(b.Holder), Label: b.Label,
			Mode: modeOf(b.Mode), Gap: b.Gap, Queued: b.Queued, Err: kind}
	}
	return failure{f.Message, kind}
}

// verdictOf is errorOf for the end of a transaction, which is always ErrAborted.
func verdictOf(f *pb.Failure) error {
	switch err := errorOf(f); {
	case errors.Is(err, holder.ErrAborted):
		return err
	case errors.Is(err, deadlock.Err):
		return fmt.Errorf("%w: %w", holder.ErrAborted, err)
	default:
		return fmt.Errorf("%w: %v", holder.ErrAborted, err)
	}
}

// idOf returns the zero id for an empty name.
func idOf(name string) deadlock.TxnID {
	id, _ := deadlock.ParseTxnID(name)
	return id
}

func waitOf(w *pb.Wait) deadlock.Wait {
	wait := deadlock.Wait{Waiter: idOf(w.GetWaiter()), Label: w.GetLabel(), Holder: idOf(w.GetHolder()),
		Table: tableOf(w.GetTable(), w.GetSharded()), Mode: modeOf(w.GetMode()), Gap: w.GetGap()}
	if w.GetKeys() != nil {
		wait.Keys = rangeOf(w.Keys)
	}
	return wait
}
