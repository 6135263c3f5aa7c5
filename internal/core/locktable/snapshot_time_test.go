//go:build !race

package locktable

import (
	"bytes"
	"encoding/gob"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// A snapshot is one step of its owner. Without revocable grants these take a few milliseconds.
func TestASnapshotOfThousandsOfUnsettledCallsIsQuick(t *testing.T) {
	const calls = 4000
	for name, call := range map[string]func(*rig, *Txn, *Request){
		"ranges that overlap": func(r *rig, txn *Txn, req *Request) {
			lo := calls - int64(req.ID)
			req.IsRange, req.Range = true, keyspace.Range{Lo: keyspace.Int(lo), Hi: keyspace.Int(lo + calls)}
			r.want(Granted, r.Lock(txn, req))
		},
		"LockAvailable of one key": func(r *rig, txn *Txn, req *Request) {
			req.Keys = intKeys([]int{1})
			r.LockAvailable(txn, req, 1)
		},
	} {
		r := newRig(t, 10_000, 1<<30)
		txn := r.Begin()
		for id := uint64(1); id <= calls; id++ {
			call(r, txn, &Request{ID: id, Table: 1, Mode: keyspace.Exclusive, Revocable: true})
		}
		took := time.Hour
		for range 5 { // a busy machine can delay any one
			began := time.Now()
			r.Export()
			took = min(took, time.Since(began))
		}
		if took > 50*time.Millisecond {
			t.Errorf("%s: it took %v", name, took)
		}
	}
}

// A faulty client need never settle a grant, and can keep them from sharing a claim.
// So many take half a second to move twice, and minutes if each is compared with the others.
func TestAMoveDoesNotCompareUnsettledGrantsWithEachOther(t *testing.T) {
	const grants = 60_000
	for name, grant := range map[string]func(i int64) savedClaim{
		"parts for one key": func(i int64) savedClaim {
			return savedClaim{Part: uint64(grants - i), Keys: keyspace.Pack(nil, intKeys([]int{1}))}
		},
		"one key at many levels": func(i int64) savedClaim {
			return savedClaim{Revocable: uint64(1 + i), Level: uint32(i), Keys: keyspace.Pack(nil, intKeys([]int{1}))}
		},
		"ranges that overlap": func(i int64) savedClaim {
			span := keyspace.Range{Lo: keyspace.Int(i), Hi: keyspace.Int(i + grants)}
			return savedClaim{Kind: explicitRange, Revocable: uint64(1 + i), Level: uint32(i), Keys: packRanges(span)}
		},
	} {
		h := savedHolding{Table: 1}
		for i := range int64(grants) {
			c := grant(i)
			c.Mode = keyspace.Exclusive
			h.Claims = append(h.Claims, c)
		}
		var state bytes.Buffer
		if err := gob.NewEncoder(&state).Encode(snapshot{Txns: []savedTxn{{Holdings: []savedHolding{h}}}}); err != nil {
			t.Fatal(err)
		}
		r, began := newRig(t, 2*grants, 1<<30), time.Now()
		r.takeOver(state.Bytes())
		if txn := r.move()[0]; len(txn.provisions) != grants || time.Since(began) > 30*time.Second {
			t.Errorf("%s: %d grants have moved, in %v", name, len(txn.provisions), time.Since(began))
		}
	}
}

// A grant must not go through the other calls of its transaction. These take half a second, and most of a minute if it does.
func TestAllTheCallsThatMayWaitForOneKeyAreGrantedQuickly(t *testing.T) {
	const calls = 1 << 16
	r := newRig(t, 10_000, 1<<30)
	rival, txn := r.open(Granted, keyspace.Int(0)), r.open(Granted, keyspace.Int(1))
	for id := range uint64(calls) {
		r.want(Waiting, r.Lock(txn, &Request{ID: 10 + id, Table: 1, Mode: keyspace.Exclusive, Keys: intKeys([]int{0}), Revocable: true}))
	}
	began := time.Now()
	r.finish(rival)
	r.KeepBelow(txn, 10+calls)
	if r.drain(); len(r.granted) != calls || time.Since(began) > 20*time.Second {
		t.Errorf("%d were granted in %v", len(r.granted), time.Since(began))
	}
}

// Each of the parts has a record of the key. If each call that waits went through them all, the shard would stand still for seconds.
func TestAShardMovesQuicklyThoughWaitingCallsNameAKeyOfThousandsOfParts(t *testing.T) {
	suite.Long(t)
	const calls = 4000
	r := newRig(t, 10_000, 1<<30)
	r.open(Granted, keyspace.Int(0))
	txn := r.Begin()
	for id := uint64(1); id <= calls; id++ {
		r.want(Granted, r.Lock(txn, &Request{ID: id, Table: 1, Mode: keyspace.Exclusive, Keys: intKeys([]int{1}), Provisional: true, Call: id}))
	}
	for id := uint64(calls + 1); id <= 2*calls; id++ {
		r.want(Waiting, r.Lock(txn, &Request{ID: id, Table: 1, Mode: keyspace.Exclusive, Keys: intKeys([]int{0, 1}), Revocable: true}))
	}
	if took := busyFor(func() { r.move() }); took > 500*time.Millisecond {
		t.Errorf("it took %v", took)
	}
	// That leaves out the collector, and any wait.
	took := time.Hour
	for i := 0; i < 5 && took > 500*time.Millisecond; i++ { // a busy machine can delay any one
		began := time.Now()
		r.move()
		took = min(took, time.Since(began))
	}
	if took > 500*time.Millisecond {
		t.Errorf("it took %v by the clock", took)
	}
}

// Each reader has its keys in two records that interleave. The move takes a second, and over a minute if each passes all the others at each key.
func TestAMoveDoesNotCompareTheReadersOfTheSameKeysWithEachOther(t *testing.T) {
	const readers, each = 5000, 200
	r := newRig(t, 10_000, 1<<30)
	var saved snapshot
	h := savedHolding{Table: 1}
	for half := range 2 {
		var keys []int
		for i := range each {
			keys = append(keys, 2*i+half)
		}
		h.Claims = append(h.Claims, savedClaim{Mode: keyspace.Shared, Keys: keyspace.Pack(nil, intKeys(keys))})
	}
	for range readers {
		saved.Txns = append(saved.Txns, savedTxn{Holdings: []savedHolding{h}})
	}
	var state bytes.Buffer
	if err := gob.NewEncoder(&state).Encode(saved); err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	txns := r.takeOver(state.Bytes())
	if entries := txns[readers-1].Entries(1); entries != 2*each || time.Since(began) > 20*time.Second {
		t.Errorf("the last reader has %d entries, after %v", entries, time.Since(began))
	}
}

// The transaction's next call waits for this, and so does the search for a cycle through that.
func TestThousandsOfRangesAreKeptQuicklyThoughAKeyHasBeenUpgraded(t *testing.T) {
	suite.KnownIssueByTiming(t)
	const ranges = 2400
	r := newRig(t, 10_000, 1<<30)
	txn, keys := r.Begin(), keysEvery(10, 0, 49_990)
	r.want(Granted, r.lock(txn, keyspace.Shared, keys...))
	r.want(Granted, r.lock(txn, keyspace.Exclusive, keyspace.Int(49_990)))
	for i := range int64(ranges) {
		span := keyspace.Range{Lo: keyspace.Int(10 * i), Hi: keyspace.Int(10*i + 5)}
		r.want(Granted, r.Lock(txn, &Request{ID: uint64(100 + i), Table: 1, Mode: keyspace.Exclusive, IsRange: true, Range: span, Revocable: true}))
	}
	began := time.Now()
	r.KeepBelow(txn, 100+ranges)
	r.drain()
	if took := time.Since(began); took > 500*time.Millisecond {
		t.Errorf("it took %v to keep them", took)
	}
}
