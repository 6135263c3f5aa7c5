package workload

import (
	"context"

	"rowlock"
	"rowlock/internal/core/keyspace"
)

// Partitioned is the client of a database whose tables have outgrown one owner.
// Each range partition is locked as a table of its own, and a call for keys in several becomes one LockAll.
//
// The daytime keys are cut into equal ranges. The keys above them are dealt out in ranges of the same width,
// so that a settlement passes through the very partitions that short transactions use.
type Partitioned struct {
	Client
	Partitions int // of every table
}

// Begin implements Client.
func (p Partitioned) Begin(o Options) Txn { return partitionedTxn{p.Client.Begin(o), p.Partitions} }

// Run implements Retrier.
func (p Partitioned) Run(ctx context.Context, o Options, attempt func(Txn) error) error {
	return Retry(ctx, p.Client, o, func(t Txn) error { return attempt(partitionedTxn{t, p.Partitions}) })
}

type partitionedTxn struct {
	Txn
	partitions int
}

func (t partitionedTxn) Lock(ctx context.Context, table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) (Grant, error) {
	parts := t.split(nil, rowlock.Request{Table: table, Mode: mode, Keys: keys})
	if len(parts) == 1 {
		return t.Txn.Lock(ctx, parts[0].Table, mode, parts[0].Keys)
	}
	grants, err := LockAll(ctx, t.Txn, parts)
	return combine(grants), err
}

func (t partitionedTxn) LockAll(ctx context.Context, requests []rowlock.Request) ([]Grant, error) {
	var parts []rowlock.Request
	bounds := make([]int, len(requests)+1) // request i has the parts from bounds[i] up to bounds[i+1]
	for i, r := range requests {
		parts = t.split(parts, r)
		bounds[i+1] = len(parts)
	}
	ofParts, err := LockAll(ctx, t.Txn, parts)
	if err != nil {
		return nil, err
	}
	grants := make([]Grant, len(requests))
	for i := range grants {
		grants[i] = combine(ofParts[bounds[i]:bounds[i+1]])
	}
	return grants, nil
}

// split appends a request for each run of r's keys that lie in one partition.
func (t partitionedTxn) split(parts []rowlock.Request, r rowlock.Request) []rowlock.Request {
	for keys := r.Keys; len(keys) > 0; {
		table, n := t.tableOf(r.Table, keys[0]), 1
		for n < len(keys) && t.tableOf(r.Table, keys[n]) == table {
			n++
		}
		parts, keys = append(parts, rowlock.Request{Table: table, Mode: r.Mode, Keys: keys[:n]}), keys[n:]
	}
	return parts
}

// tableOf numbers a table's partitions in sequence, which puts them in different shards.
func (t partitionedTxn) tableOf(table keyspace.Table, key keyspace.Key) keyspace.Table {
	row, _ := key.Int()
	partitions := uint64(t.partitions)
	return table*keyspace.Table(partitions) + keyspace.Table(uint64(row)%DaytimeKeys*partitions/DaytimeKeys)
}

// combine reports the worst of a call's grants. Fences and ranges mean something only within one partition, so it leaves them out.
func combine(grants []Grant) (all Grant) {
	for _, g := range grants {
		all.Entries, all.Waited = max(all.Entries, g.Entries), max(all.Waited, g.Waited)
	}
	return all
}
