package placement

import (
	"maps"
	"strings"
	"testing"

	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/keyspace"
)

func TestANewRaftGroupHasEveryMark(t *testing.T) {
	t.Parallel()
	c := record.Checkpoint{Cluster: record.Cluster{ID: "c", Group: "g", Shards: keyspace.MaxShards}, Marks: record.Marks{}}
	longest := strings.Repeat("h", 253) + ":65535"
	for shard := 1; shard < keyspace.MaxShards; shard++ {
		c.Marks[shard] = record.Mark{Holders: [2]string{longest, longest}, Stream: uint64(shard)}
	}
	s := etcdtest.Store(t, etcdtest.Start(t))
	must(t, Found(t.Context(), s, c))
	read, err := ReadCheckpoint(t.Context(), s, "c")
	if must(t, err); !maps.Equal(read.Marks, c.Marks) {
		t.Errorf("it has %d of %d marks", len(read.Marks), len(c.Marks))
	}
}

func TestAMarkOutlivesEveryChangeOfOwners(t *testing.T) {
	old := record.Shard{Owner: record.Owner{ID: "a"}, Epoch: 1, Standby: record.Owner{ID: "b"}, Mark: record.Mark{Holders: [2]string{"a", "b"}, Stream: 1}}
	for name, change := range map[string]Change{
		"Promote":  Promote(0, old, record.Member{}, 0),
		"Vacate":   Vacate(0, old, record.Member{}),
		"Raise":    Raise(0, old, 5),
		"HandOver": HandOver(0, old, old.Owner),
		"Dismiss":  Dismiss(0, old, "b"),
	} {
		if change.Shard.Mark != old.Mark {
			t.Errorf("%s writes %+v", name, change.Shard)
		}
	}
}
