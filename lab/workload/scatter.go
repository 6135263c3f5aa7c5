package workload

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"sync"

	"rowlock"
	"rowlock/internal/core/keyspace"
)

// A KeyKind says what the keys of a scattered table look like.
type KeyKind string

// The kinds of key.
const (
	TenthInts KeyKind = "int"   // integers, of which a settlement takes about one in ten
	AnyInts   KeyKind = "int64" // integers from the whole range
	Bytes16   KeyKind = "16"    // a random UUID
	Text36    KeyKind = "36"    // the same as text
)

// KeyKinds lists every KeyKind.
var KeyKinds = []KeyKind{TenthInts, AnyInts, Bytes16, Text36}

// Scatter is the client of a database that locks its rows in a secondary index. Each of a workload's integers has a key of its own,
// at a random place. So a settlement's rows come in random order, and lie among those of the short transactions.
type Scatter struct {
	Client
	Kind KeyKind
	Rows int64 // of the largest settlement
}

// Key returns the key that stands for a workload's integer.
func (s Scatter) Key(k keyspace.Key) keyspace.Key {
	n, _ := k.Int()
	if s.Kind == TenthInts {
		return keyspace.Int(shuffle(n, max(10*s.Rows, DaytimeKeys+2*s.Rows)))
	}
	first := keyspace.Mix(uint64(n))
	if s.Kind == AnyInts {
		return keyspace.Word(first)
	}
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], first)
	binary.BigEndian.PutUint64(id[8:], keyspace.Mix(first))
	if s.Kind == Bytes16 {
		return keyspace.Bytes(id[:])
	}
	text := make([]byte, 0, 37)
	for _, group := range [...][]byte{id[:4], id[4:6], id[6:8], id[8:10], id[10:]} {
		text = append(hex.AppendEncode(text, group), '-')
	}
	return keyspace.Bytes(text[:36])
}

// shuffle puts the integers from 0 up to end in a fixed random order, and leaves the others where they are.
// Each step permutes the integers of so many bits, and is repeated until the result is below end again.
func shuffle(n, end int64) int64 {
	size := bits.Len64(uint64(end))
	for x := uint64(n); 0 <= n && n < end; {
		for range 3 {
			x = (x*0x9e3779b97f4a7c15 + 1) & (1<<size - 1)
			x ^= x >> (size / 2)
		}
		if x < uint64(end) {
			return int64(x)
		}
	}
	return n
}

// Begin implements Client.
func (s Scatter) Begin(o Options) Txn { return scatterTxn{s.Client.Begin(o), s} }

// Run implements Retrier.
func (s Scatter) Run(ctx context.Context, o Options, attempt func(Txn) error) error {
	return Retry(ctx, s.Client, o, func(t Txn) error { return attempt(scatterTxn{t, s}) })
}

type scatterTxn struct {
	Txn
	scatter Scatter
}

// spareKeys keeps the scattering from adding collections to what is measured.
var spareKeys = sync.Pool{New: func() any { return new([]keyspace.Key) }}

func (t scatterTxn) scattered(space, keys []keyspace.Key) []keyspace.Key {
	for _, k := range keys {
		space = append(space, t.scatter.Key(k))
	}
	keyspace.Sort(space)
	return space
}

func (t scatterTxn) Lock(ctx context.Context, table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) (Grant, error) {
	space := spareKeys.Get().(*[]keyspace.Key)
	defer spareKeys.Put(space)
	*space = t.scattered((*space)[:0], keys)
	return t.Txn.Lock(ctx, table, mode, *space)
}

func (t scatterTxn) LockAll(ctx context.Context, requests []rowlock.Request) ([]Grant, error) {
	scattered := make([]rowlock.Request, len(requests))
	for i, r := range requests {
		scattered[i] = rowlock.Request{Table: r.Table, Mode: r.Mode, Keys: t.scattered(nil, r.Keys)}
	}
	return LockAll(ctx, t.Txn, scattered)
}
