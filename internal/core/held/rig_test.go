package held

import (
	"bytes"
	"testing"

	"rowlock/internal/core/keyspace"
)

// A rig makes calls as a shard does, and never waits.
type rig struct {
	*Store
	ask    Ask
	claims [1]Claim
	plan   Plan
	calls  uint64
	began  func(*Branch) // may be nil
}

const (
	testTable = keyspace.Table(1)
	plenty    = 8 << 30
	blocked   = Invalid + 1 // somebody is in the way
)

var usualLimits = Limits{Budget: keyspace.LeastBudget}

func newRig(memory int64, limits Limits) *rig { return &rig{Store: newTestStore(memory, limits)} }

type rigMaker func(memory int64, limits Limits) *rig

// withAndWithoutPacking runs a test twice. A large holding stays as records for as long as an early call of its transaction is open.
func withAndWithoutPacking(t *testing.T, test func(*testing.T, rigMaker)) {
	for name, above := range map[string]int{"packed": defaultPackAbove, "as records": mostEntries} {
		t.Run(name, func(t *testing.T) {
			test(t, func(memory int64, limits Limits) *rig {
				r := newRig(memory, limits)
				r.sizes.pack = above
				return r
			})
		})
	}
}

func (r *rig) Begin() *Branch {
	b := r.Store.Begin()
	if r.began != nil {
		r.began(b)
	}
	return b
}

// begin starts a call that follows all earlier ones.
func (r *rig) begin(b *Branch, table keyspace.Table) (*Holding, Status) {
	h, _, _, status := r.Open(b, table)
	r.calls++
	if r.ask = (Ask{Call: r.calls, Floor: r.calls}); status == Fits {
		r.Prepare(h, &r.ask)
	}
	return h, status
}

func (r *rig) finish(h *Holding) Status {
	r.Adapt(h, &r.ask)
	r.Plan(h, &r.ask, &r.plan)
	status := r.plan.Status
	if status == Fits {
		r.Conflicts(h, r.plan.Need, func(*Claim, Lock) bool { status = blocked; return false })
	}
	if status == Fits {
		r.Grant(h, &r.ask, &r.plan, 1)
	}
	r.Discard(&r.ask)
	return status
}

func (r *rig) claim(b *Branch, table keyspace.Table, c Claim) Status {
	h, status := r.begin(b, table)
	if status != Fits {
		return status
	}
	r.claims[0], r.ask.Claims = c, r.claims[:]
	return r.finish(h)
}

func (r *rig) lock(b *Branch, mode keyspace.Mode, keys ...keyspace.Key) Status {
	return r.claim(b, testTable, Claim{Mode: mode, Keys: keys})
}

func (r *rig) lockRange(b *Branch, mode keyspace.Mode, lo, hi int) Status {
	return r.claim(b, testTable, Claim{Form: Explicit, Mode: mode, Range: keyspace.Range{Lo: key(lo), Hi: key(hi)}})
}

// lockInFrames makes one call for n keys that are so far apart.
func (r *rig) lockInFrames(b *Branch, mode keyspace.Mode, n, stride int) Status {
	h, _ := r.begin(b, testTable)
	var frame []keyspace.Key
	for from := 0; from < n; from += 2000 {
		frame = appendKeys(frame[:0], from*stride, min(2000, n-from), stride)
		if status, _ := r.Stage(h, &r.ask, mode, frame); status != Fits {
			r.Discard(&r.ask)
			return status
		}
	}
	return r.finish(h)
}

func key(n int) keyspace.Key { return keyspace.Int(int64(n)) }

func appendKeys(keys []keyspace.Key, from, n, stride int) []keyspace.Key {
	for i := range n {
		keys = append(keys, key(from+i*stride))
	}
	return keys
}

func keysFrom(from, n, stride int) []keyspace.Key { return appendKeys(nil, from, n, stride) }

func longKeys(from, n, length int) (keys []keyspace.Key) {
	for _, k := range keysFrom(from, n, 1) {
		keys = append(keys, keyspace.Bytes(k.Append(bytes.Repeat([]byte{'k'}, length-8))))
	}
	return keys
}

const (
	exclusive = keyspace.Exclusive
	shared    = keyspace.Shared
)

func expect(t *testing.T, got, want Status) {
	t.Helper()
	must(t, got == want, "the status is %d, and not %d", got, want)
}
