package inspect

import (
	"encoding/hex"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/owner"
	"rowlock/internal/node/api"
)

// These put an owner's findings in the words of the admin interface.

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func keyOf(k keyspace.Key) api.Key {
	b := k.Append(nil)
	return api.Key{Text: k.String(), Hex: hex.EncodeToString(b[:min(len(b), 64)])}
}

func rangeOf(r keyspace.Range) api.Range { return api.Range{Lo: keyOf(r.Lo), Hi: keyOf(r.Hi)} }

func txnOf(s owner.Sighting) api.Txn {
	t := api.Txn{ID: s.ID.String(), Label: s.Label, AgeMs: millis(s.Age), IdleMs: millis(s.Idle)}
	if s.From != nil {
		t.Client = s.From.String()
	}
	return t
}

func (in *Inspector) holdingOf(h owner.Held, inGaps int) api.Holding {
	var coarsening *api.Coarsening
	if h.CoarsenedAt != 0 {
		coarsening = &api.Coarsening{AgoMs: millis(clock.Now().Sub(h.CoarsenedAt)), Cause: h.Cause.String(), Because: h.Cause.Explain(), Waiting: inGaps}
	}
	keyspace.Sort(h.Sample)
	return api.Holding{
		Txn: txnOf(h.Txn), Node: in.config.Self.Name, Shard: h.Txn.Shard, Table: h.Table.String(),
		KeyShare: h.Keys[keyspace.KeyShare.Index()], Shared: h.Keys[keyspace.Shared.Index()], Increment: h.Keys[keyspace.Increment.Index()],
		NoKeyUpdate: h.Keys[keyspace.NoKeyUpdate.Index()], Exclusive: h.Keys[keyspace.Exclusive.Index()],
		Sample: convert(slices.Compact(h.Sample), keyOf), Bounds: rangeOf(h.Bounds),
		Locked: h.Locked, Entries: h.Entries, Bytes: h.Bytes, Coarsening: coarsening,
		Ranges: convert(h.Ranges, func(r held.HeldRange) api.HeldRange {
			return api.HeldRange{Range: rangeOf(r.Range), Mode: r.Mode.String(), Coarsened: r.Coarsened}
		}),
	}
}

func (in *Inspector) waitOf(w owner.Waiting) api.Wait {
	wait := api.Wait{
		Waiter: txnOf(w.Waiter), Node: in.config.Self.Name, Table: w.Table.String(),
		Mode: w.Mode.String(), Keys: rangeOf(w.Keys), WaitedMs: millis(w.Waited), Gap: w.Gap, Queued: w.Queued, Outside: w.Outside,
	}
	if !w.Outside {
		wait.Blocker = txnOf(w.Blocker)
	}
	return wait
}

func stepOf(w deadlock.Wait) api.Step {
	return api.Step{
		Waiter: w.Waiter.String(), Label: w.Label, Holder: w.Holder.String(),
		Table: w.Table.String(), Mode: w.Mode.String(), Keys: rangeOf(w.Keys),
	}
}
