package owner

import (
	"testing"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

func TestOnlyALargeTransactionMakesItsShardLarge(t *testing.T) {
	r := newRig(t, Config{})
	r.SetLimits(func(keyspace.Table) held.Limits { return held.Limits{Budget: 1 << 24, ExactLimit: 1 << 24} })
	p, shard := r.connect(1), func() ShardStats { return r.Stats(r.now).Shards[0] }
	const enough = 20 << 20
	for txn := uint64(2); shard().Memory < enough; txn++ {
		p.ok(lockOf(txn, 1, span(int64(txn)*100, 100)...))
	}
	if shard().IsLarge() {
		t.Errorf("short transactions make it large: %+v", shard())
	}

	r = newRig(t, Config{})
	r.SetLimits(func(keyspace.Table) held.Limits { return held.Limits{Budget: 1 << 24, ExactLimit: 1 << 24} })
	p = r.connect(1)
	for call := uint64(1); shard().Memory < enough; call++ {
		keys := make([]keyspace.Key, 3)
		for i := range keys {
			keys[i] = keyspace.Bytes(noise(3*call+uint64(i), keyspace.MaxKeyLen))
		}
		keyspace.Sort(keys)
		request := lockOf(1, call)
		request.Keys = keyspace.Pack(nil, keys)
		if p.ok(request); shard().Memory < 15<<20 && shard().IsLarge() {
			t.Fatalf("it is large while it would soon be copied: %+v", shard())
		}
	}
	if !shard().IsLarge() {
		t.Errorf("a settlement does not make it large: %+v", shard())
	}
	p.ok(releaseOf(1))
	if shard().IsLarge() {
		t.Errorf("it stays large: %+v", shard())
	}
}

func noise(seed uint64, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(keyspace.Mix(seed<<16 + uint64(i)))
	}
	return b
}
