package workload

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"rowlock/internal/core/keyspace"
)

// LedgerCalls is the pattern of Ledger.
const LedgerCalls Pattern = "ledger"

// The tables of a ledger, in the order in which a payment locks them.
const (
	AccountsTable = iota // ids in sequence, of which some are busier than others
	PaymentsTable        // 16 bytes that begin with the time, as in a UUID of version 7
	EntriesTable         // ids in sequence: every payment appends
	IndexTable           // 16 random bytes: a payment's idempotency key, and one key for each entry
	ledgerTables
)

// Ledger is payments as a SQL database makes them. Each updates two accounts, and inserts a payment, two entries and three keys
// of an index: eight locks, in one call for each table. It then validates, and commits for 2 to 5 ms.
func Ledger(rate float64) Short {
	return Short{Pattern: LedgerCalls, Rate: rate, Tables: ledgerTables, KeySkew: 0.3, Validate: true,
		Hold: 2 * time.Millisecond, HoldJitter: 3 * time.Millisecond, LockTimeout: 5 * time.Second}
}

// LedgerSettlements returns up to two settlements. The first takes a span of the accounts, which coarsens.
// The second takes keys all over the index, so its table needs a budget that keeps them exact.
func LedgerSettlements(rows ...int64) []Settlement {
	all := Settlements(rows...)
	if len(all) > 1 {
		all[1].Table, all[1].Scatter, all[1].Probes = IndexTable, Bytes16, 64
	}
	return all
}

func (g *shortGenerator) drawPayment(r *rand.Rand, t *shortTxn) []call {
	id := int64(t.number)*int64(g.env.parts()) + int64(g.env.Part) // rises with time, and no other payment has it
	keys := t.room.keys[:0]
	for range 2 {
		keys = append(keys, g.daytimeKey(r, AccountsTable))
	}
	keys = append(keys, uuid(uint64(t.Due.Sub(g.env.Start).Milliseconds())<<16|r.Uint64N(1<<16), r.Uint64()))
	keys = append(keys, keyspace.Int(firstPrivateKey+2*id), keyspace.Int(firstPrivateKey+2*id+1))
	for range 3 {
		keys = append(keys, uuid(r.Uint64(), r.Uint64()))
	}
	return append(t.calls,
		call{g.Table(AccountsTable), keyspace.NoKeyUpdate, sortedSet(keys[0:2])},
		call{g.Table(PaymentsTable), keyspace.Exclusive, keys[2:3]},
		call{g.Table(EntriesTable), keyspace.Exclusive, keys[3:5]},
		call{g.Table(IndexTable), keyspace.Exclusive, sortedSet(keys[5:8])})
}

func uuid(high, low uint64) keyspace.Key {
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], high)
	binary.BigEndian.PutUint64(id[8:], low)
	return keyspace.Bytes(id[:])
}

// NoService grants every call at once, and sends nothing. What a workload costs with it is the generator's own cost.
type NoService struct{}

// Begin implements Client.
func (NoService) Begin(Options) Txn { return noTxn{} }

// Close does nothing.
func (NoService) Close() error { return nil }

type noTxn struct{}

func (noTxn) Lock(context.Context, keyspace.Table, keyspace.Mode, []keyspace.Key) (Grant, error) {
	return Grant{}, nil
}
func (noTxn) Validate(context.Context) error { return nil }
func (noTxn) Err() error                     { return nil }
func (noTxn) Release(context.Context) error  { return nil }
