package placement

import (
	"encoding/json"
	"runtime"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"rowlock/internal/cluster/record"
	"rowlock/lab/suite"
)

// Each move changes its shard's record several times, at every node. So the time of a drain grows with the square of the shards.
func TestAChangeOfOneShardCostsNoMoreAmongThousands(t *testing.T) {
	suite.KnownIssue(t)
	value, _ := json.Marshal(record.Shard{Epoch: 1, Owner: record.Owner{ID: "a", Name: "a", Addr: "a:1"}})
	allocated := func(shards int) uint64 {
		v := NewView(nil, shards)
		v.current.Version = 1
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for revision := range int64(100) {
			must(t, v.apply([]*mvccpb.KeyValue{{Key: []byte(shardPrefix + "0"), Value: value, ModRevision: revision + 2}}))
		}
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) / 100
	}
	if few, many := allocated(64), allocated(4096); many > 8*few {
		t.Errorf("it takes %d bytes among 64 shards, and %d among 4,096", few, many)
	}
}
