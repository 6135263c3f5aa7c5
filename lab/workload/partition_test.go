package workload

import (
	"testing"

	"rowlock/internal/core/keyspace"
)

// A key that went to two partitions could be held twice, and no checker that sees only the partitions would know.
func TestPartitionsLockEveryKeyInItsOwnRange(t *testing.T) {
	const quarter = DaytimeKeys / 4
	tableOf := map[int64]keyspace.Table{0: 8, quarter - 1: 8, quarter: 9, DaytimeKeys - 1: 11, DaytimeKeys: 8, DaytimeKeys + 2*quarter: 10}
	var keys []keyspace.Key
	for key := range tableOf {
		keys = append(keys, keyspace.Int(key))
	}
	n := &notebook{gate: make(chan struct{})}
	close(n.gate)
	if _, err := (Partitioned{n, 4}).Begin(Options{}).Lock(t.Context(), 2, keyspace.Shared, sortedSet(keys)); err != nil {
		t.Fatal(err)
	}
	for _, c := range n.pages[0].calls {
		for _, k := range c.keys {
			key, _ := k.Int()
			if c.table != tableOf[key] || c.mode != keyspace.Shared {
				t.Errorf("key %d was locked in table %v and mode %v, want table %v", key, c.table, c.mode, tableOf[key])
			}
			delete(tableOf, key)
		}
	}
	if len(tableOf) > 0 {
		t.Errorf("these were not locked: %v", tableOf)
	}
}
