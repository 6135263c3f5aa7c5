package owner

import (
	"encoding/binary"
	"runtime"
	"testing"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// A spender is a client that tries to make its owner keep more than it is charged for.
type spender struct {
	*Owner
	link   *Link
	in     *inbox
	lastID uint64
}

func (s *spender) become(client byte) { s.link, s.in = connect(s.Owner, client, at(0)) }

// ask gives r the next id, unless it has one. It returns OK if there is no answer yet.
func (s *spender) ask(r *wire.Request) (status wire.Status) {
	if r.Epoch = 1; r.Id == 0 {
		s.lastID++
		r.Id = s.lastID
	}
	for s.Receive(s.link, r, at(0)); s.Busy(); {
		s.Work(at(0))
	}
	status = wire.Status_OK
	for _, reply := range s.in.replies {
		if reply.Kind == wire.Kind_ANSWER {
			status = reply.Status
		}
	}
	s.in.replies = nil
	return status
}

func readOf(txn uint64, level uint32, keys ...keyspace.Key) *wire.Request {
	return &wire.Request{Op: wire.Op_LOCK, Txn: txn, Level: level, Mode: uint32(keyspace.Shared), Keys: keyspace.Pack(nil, keys)}
}

func longestKey(n int64) keyspace.Key {
	return keyspace.Bytes(append(binary.BigEndian.AppendUint64(nil, uint64(n)), make([]byte, keyspace.MaxKeyLen-8)...))
}

func heapInUse() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // pools let go on the second
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestWhatAnOwnerKeepsIsCharged(t *testing.T) {
	suite.Long(t)
	rollBackLongKeys := func(keepsOne bool) func(*spender) {
		return func(s *spender) {
			for txn := uint64(1); txn <= 3000; txn++ {
				if keepsOne {
					s.ask(readOf(txn, 0, keyspace.Word(2)))
				}
				s.ask(readOf(txn, 1, longestKey(1), longestKey(3)))
				s.ask(&wire.Request{Op: wire.Op_ROLLBACK, Txn: txn})
			}
		}
	}
	withdrawCalls := func(txns, calls uint64, provisional bool) func(*spender) {
		return func(s *spender) {
			s.ask(lockKey(-1, 1))
			for txn := uint64(2); txn <= txns; txn++ {
				for k := range calls {
					r := readOf(txn, 0, keyspace.Int(-1)) // it waits
					if provisional {
						r = readOf(txn, 0, keyspace.Int(int64(k)))
					}
					r.Provisional, r.Alone = provisional, true // which keeps it out of the owner's bounded list of new waits
					s.ask(r)
				}
				for back := range calls {
					s.ask(&wire.Request{Op: wire.Op_WITHDRAW, Txn: txn, Id: s.lastID - back})
				}
			}
		}
	}
	for name, spend := range map[string]func(*spender){
		"one key each": func(s *spender) {
			for txn := range uint64(10_000) {
				s.ask(readOf(1+txn, 0, keyspace.Int(int64(txn))))
			}
		},
		"long keys that were rolled back":            rollBackLongKeys(false),
		"long keys that were rolled back, but one":   rollBackLongKeys(true),
		"many parts that were given back":            withdrawCalls(50, 1000, true),
		"a few parts that were given back":           withdrawCalls(500, 60, true),
		"a few calls that waited and were withdrawn": withdrawCalls(500, 60, false),
		"bursts of transactions that are over": func(s *spender) {
			for client := range byte(30) {
				s.become(2 + client)
				for txn := range uint64(4000) {
					s.ask(readOf(1+txn, 0, keyspace.Int(1)))
				}
				for txn := range uint64(4000) {
					s.ask(&wire.Request{Op: wire.Op_RELEASE, Txn: 1 + txn})
				}
			}
		},
		"big calls of long keys that are left unfinished": func(s *spender) {
			s.SetLimits(func(keyspace.Table) locktable.Limits { return locktable.Limits{Budget: 590, KeepGaps: true} })
			for txn := uint64(1); txn <= 30; txn++ {
				for part := range uint32(40) {
					var keys []keyspace.Key
					for i := range int64(15) {
						keys = append(keys, longestKey(2*(15*int64(part)+i)))
					}
					r := readOf(txn, 0, keys...)
					r.Id, r.Mode, r.Part, r.More = 1, uint32(keyspace.Exclusive), part, true
					s.ask(r)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := &spender{Owner: servingWith(t, 64<<20, locktable.Limits{Budget: keyspace.DefaultBudget})}
			s.become(1)
			before := heapInUse()
			spend(s)
			const fixed = 1 << 20 // the records that wait to be used again, scratch space, and the clients
			heap, charged := heapInUse()-before, s.config.Memory.Used()
			if t.Logf("the live heap is %d KiB, and %d KiB are charged", heap>>10, charged>>10); heap > charged*115/100+fixed {
				t.Fail()
			}
			runtime.KeepAlive(s)
		})
	}
}
