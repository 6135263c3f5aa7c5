package locktable

import (
	"bytes"
	"encoding/gob"
	"errors"
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
)

func busyShard(tb testing.TB) *rig {
	r := newRig(tb, 3, 1<<20)
	a := r.open(Granted, ascending(make([]keyspace.Key, 4), 0)...)
	r.want(Granted, r.lock(a, keyspace.Shared, longKey(1)))
	r.want(Granted, r.lockRange(r.Begin(), keyspace.Shared, 20, 30))
	r.open(Waiting, keyspace.Int(3))
	r.open(Waiting, ascending(make([]keyspace.Key, 9), 10)...)
	r.want(Waiting, r.lockRange(r.Begin(), keyspace.Exclusive, 25, 40))
	return r
}

func TestImportRefusesWhatDoesNotFit(t *testing.T) {
	r := busyShard(t)
	_, state := r.Export()
	small := r.config
	small.Memory = NewMemory(r.memory.Used() / 2)
	if _, _, err := Import(small, state); !errors.Is(err, errNoRoom) || small.Memory.Used() != 0 {
		t.Errorf("got %v, with %d bytes left in use", err, small.Memory.Used())
	}
}

// A payment's LockAll names some even keys in two requests. The readers before and after it put its records into several leaves of the tree.
func TestAReleaseAfterAMoveFreesItsOwnKeysAndNoOthers(t *testing.T) {
	r := newRig(t, keyspace.DefaultBudget, 1<<30)
	for from := int64(0); from < 500; from += 50 {
		r.want(Granted, r.lock(r.Begin(), keyspace.Shared, keysEvery(1, from, from+49)...))
	}
	r.lockAll(r.Begin(), keyspace.Shared, 0, keysEvery(10, 0, 400), keysEvery(10, 10, 400))
	for from := int64(1); from < 500; from += 50 {
		r.want(Granted, r.lock(r.Begin(), keyspace.Shared, keysEvery(2, from, from+49)...))
	}
	for _, txn := range r.move()[:11] {
		r.finish(txn)
	}
	for _, k := range keysEvery(2, 1, 499) {
		r.want(Conflict, r.tryLock(r.Begin(), keyspace.Exclusive, k))
	}
	for _, k := range keysEvery(2, 0, 498) {
		r.want(Granted, r.tryLock(r.Begin(), keyspace.Exclusive, k))
	}
}

func TestAnUnlockAfterAMoveFreesAKeyThatWasGrantedTwice(t *testing.T) {
	r, five := newRig(t, keyspace.DefaultBudget, 1<<30), keysEvery(1, 5, 5)
	other, scan := r.Begin(), r.Begin()
	r.want(Granted, r.lock(other, keyspace.KeyShare, five...))
	r.lockAll(scan, keyspace.KeyShare, 1, five, five)
	r.lockAll(scan, keyspace.KeyShare, 1, keysEvery(1, 1, 1))
	txns := r.move()
	other, scan = txns[0], txns[1]
	r.Unlock(scan, 1, five, 0)
	r.want(Conflict, r.tryLock(r.Begin(), keyspace.Exclusive, five...))
	r.finish(other)
	r.open(Granted, five...)
	r.finish(scan)
}

// Version 0.1.0 writes a key once for each part that was granted it, and breaks its index if it reads one twice.
func TestASnapshotIsWrittenWithoutTwinsAndReadWithThem(t *testing.T) {
	r := newRig(t, keyspace.DefaultBudget, 1<<30)
	r.lockAll(r.Begin(), keyspace.Shared, 0, keysEvery(1, 1, 3), keysEvery(1, 2, 3), keysEvery(1, 3, 4))
	_, state := r.Export()
	var snap snapshot
	if err := gob.NewDecoder(bytes.NewReader(state)).Decode(&snap); err != nil {
		t.Fatal(err)
	}
	h := &snap.Txns[0].Holdings[0]
	var keys []keyspace.Key
	for _, c := range h.Claims {
		p, _ := c.piece(h.Table)
		keys = append(keys, p.keys...)
	}
	if !slices.Equal(sorted(keys), keysEvery(1, 1, 4)) {
		t.Errorf("the snapshot has the keys %v", keys)
	}

	h.Claims = append(h.Claims, h.Claims...)
	var twice bytes.Buffer
	if err := gob.NewEncoder(&twice).Encode(snap); err != nil {
		t.Fatal(err)
	}
	if records := r.takeOver(twice.Bytes())[0].find(1).records; records != 4 {
		t.Errorf("4 keys have %d records", records)
	}
}

// Whatever Import accepts is a shard that works, and that gives all its memory back.
func FuzzImport(f *testing.F) {
	_, state := busyShard(f).Export()
	f.Add(state)
	for i := range state {
		damaged := append([]byte(nil), state...)
		damaged[i] ^= 1
		f.Add(damaged)
	}
	f.Fuzz(func(t *testing.T, state []byte) {
		r := newRig(t, 3, 1<<20)
		if s, txns, err := Import(r.config, state); err == nil {
			r.Shard = s
			for _, txn := range txns {
				r.drain()
				r.edgesOfEachCall(txn, func(Edge) {})
				r.Rollback(txn, 0)
				r.finish(txn)
			}
		}
		if r.memory.Used() != 0 {
			t.Errorf("%d bytes are left", r.memory.Used())
		}
	})
}
