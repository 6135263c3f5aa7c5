package placement

import (
	"context"
	"reflect"
	"slices"
	"strconv"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
)

func shardWritten(shard int, revision int64) *mvccpb.KeyValue {
	op := put(shardKey(shard), record.Shard{Owner: record.Owner{ID: "a"}, Epoch: uint64(revision)})
	return &mvccpb.KeyValue{Key: op.KeyBytes(), Value: op.ValueBytes(), CreateRevision: 1, ModRevision: revision}
}

// The grantor has read two revisions at a time, and a node may have either.
func TestANodeGetsItsGrantorsMapFromAnyVersionThatIsKept(t *testing.T) {
	const shards, last = 1000, 20_001
	upTo := func(first, version int64) (kvs []*mvccpb.KeyValue) {
		for revision := max(first, version-shards+1); revision <= version; revision++ {
			kvs = append(kvs, shardWritten(int(revision%shards), revision))
		}
		return kvs
	}
	grantor := NewView(nil, shards)
	for version := int64(1); version <= last; version += 2 {
		must(t, grantor.apply(upTo(max(version-1, 1), version)))
	}
	want, _ := grantor.Map()
	for behind, wantPages := range map[int64]int{1: 1, 2: 1, 3: 1, 3000: 3, 10_000: 0} {
		in := &Incarnation{View: NewView(nil, shards)}
		must(t, in.View.apply(upTo(1, last-behind)))
		pages := 0
		for has := last - behind; len(grantor.Changes(has)) > 0; pages++ {
			has = in.Hear(&wire.MapNews{After: has, Records: grantor.Changes(has)})
		}
		if got, _ := in.View.Map(); min(pages, 2) != min(wantPages, 2) || pages > 0 && !reflect.DeepEqual(got.Shards, want.Shards) {
			t.Errorf("from %d behind it took %d messages to version %d, or has other shards", behind, pages, got.Version)
		}
	}
}

func TestAMemberListThatIsRefreshedIsAsOneThatIsRead(t *testing.T) {
	etcd := newCluster(t)
	a, b := join(t, etcd), join(t, etcd)
	list := a.memberList()
	for i, change := range []func(){
		func() { join(t, etcd) },
		func() { a.draining.Store(true); must(t, a.Check(t.Context())) },
		func() { must(t, b.Resign(t.Context())); join(t, etcd) },
	} {
		change()
		var err error
		list, err = list.Refresh(t.Context(), a.Store())
		if want := a.memberList(); err != nil || !slices.Equal(list.Members, want.Members) {
			t.Errorf("after change %d it has %v (%v), want %v", i, list.Members, err, want.Members)
		}
	}
}

func TestANodeThatJoinsReadsOnlyItsNamesakesAndOtherVersions(t *testing.T) {
	etcd := etcdtest.Store(t, newCluster(t))
	called := func(name string, version uint8) record.Member {
		return record.Member{Node: record.Node{Name: name}, Versions: wire.Versions{Oldest: version, Newest: version}}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for i, version := range []uint8{7, 7, 7, 6, 70, 8} {
		_, err := Join(ctx, Config{Store: etcd, Cluster: testCluster, Self: func() record.Member { return called(strconv.Itoa(i), version) }})
		must(t, err)
	}
	rivals, err := Rivals(ctx, etcd, called("1", 7))
	var names []string
	for _, m := range rivals {
		names = append(names, m.Name)
	}
	if slices.Sort(names); err != nil || !slices.Equal(names, []string{"1", "3", "4", "5"}) {
		t.Errorf("got %v (%v)", names, err)
	}
}
