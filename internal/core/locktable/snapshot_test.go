package locktable

import (
	"errors"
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
