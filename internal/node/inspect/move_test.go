package inspect

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/node/api"
)

// The shard goes to a standby after the map has been read, and before its old owner answers.
func TestAKillFollowsAShardThatMovesWhileItAsks(t *testing.T) {
	s, cluster := etcdtest.Store(t, etcdtest.Start(t)), record.Cluster{ID: "c", Group: "g", Shards: 1}
	if err := placement.Found(t.Context(), s, record.Checkpoint{Cluster: cluster}); err != nil {
		t.Fatal(err)
	}
	join := func(name string, answer func() api.KilledHere) *placement.Incarnation {
		srv := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(answer()) }))
		t.Cleanup(srv.Close)
		in, err := placement.Join(t.Context(), placement.Config{Store: s, Cluster: cluster, Self: func() record.Member {
			return record.Member{Node: record.Node{Name: name, Addr: srv.Listener.Addr().String()}}
		}})
		if err != nil {
			t.Fatal(err)
		}
		return in
	}
	var told atomic.Bool
	standby := join("standby", func() api.KilledHere { return api.KilledHere{Remains: !told.Swap(true), Serves: []int{0}} })
	old := join("old", func() api.KilledHere {
		m, _ := standby.View.Refresh(t.Context())
		if err := standby.Apply(t.Context(), placement.HandOver(0, m.Shards[0], standby.Self().Owner())); err != nil {
			t.Error(err)
		}
		return api.KilledHere{}
	})
	if err := old.Apply(t.Context(), placement.Assign(0, record.Shard{}, record.Member{}, old.Self().Owner(), 0)); err != nil {
		t.Fatal(err)
	}
	in := New(Config{Self: old.Self().Node, Incarnation: func() *placement.Incarnation { return standby }, Log: slog.New(slog.DiscardHandler)})
	k, err := in.Kill(t.Context(), api.Kill{Txn: deadlock.TxnID{Client: 1, Seq: 1}.String()})
	if err != nil || !slices.Equal(k.Found, []string{"standby"}) || len(k.Remaining) > 0 {
		t.Errorf("the kill ended with %+v, %v", k, err)
	}
}

// The shard goes to the other node whenever its owner is asked, until no move is left. Both then show it.
func TestAListOfLocksIsWholeThoughAShardMovesOrElseSaysSo(t *testing.T) {
	s, cluster := etcdtest.Store(t, etcdtest.Start(t)), record.Cluster{ID: "c", Group: "g", Shards: 3}
	if err := placement.Found(t.Context(), s, record.Checkpoint{Cluster: cluster}); err != nil {
		t.Fatal(err)
	}
	var movesLeft atomic.Int64
	var nodes [2]*placement.Incarnation
	var asked sync.Mutex
	moved := false
	for i, name := range []string{"a", "b"} {
		srv := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			asked.Lock()
			defer asked.Unlock()
			var r api.Report
			if movesLeft.Load() == 0 && !moved {
				r.Locks = api.Locks{Held: []api.Holding{{Shard: 2}}, TotalHeld: 1}
			} else if moved = !moved; moved { // the first of the two that is asked in a round
				m, _ := nodes[0].View.Refresh(t.Context())
				from := slices.IndexFunc(nodes[:], func(n *placement.Incarnation) bool { return n.ID == m.Shards[2].Owner.ID })
				if err := nodes[from].Apply(t.Context(), placement.HandOver(2, m.Shards[2], nodes[1-from].Self().Owner())); err != nil {
					t.Error(err)
				}
				movesLeft.Add(-1)
			}
			json.NewEncoder(w).Encode(r)
		}))
		t.Cleanup(srv.Close)
		var err error
		nodes[i], err = placement.Join(t.Context(), placement.Config{Store: s, Cluster: cluster, Self: func() record.Member {
			return record.Member{Node: record.Node{Name: name, Addr: srv.Listener.Addr().String()}}
		}})
		if err != nil {
			t.Fatal(err)
		}
	}
	for shard := range 3 {
		if err := nodes[0].Apply(t.Context(), placement.Assign(shard, record.Shard{}, record.Member{}, nodes[shard%2].Self().Owner(), 0)); err != nil {
			t.Fatal(err)
		}
	}
	in := New(Config{Self: nodes[0].Self().Node, Incarnation: func() *placement.Incarnation { return nodes[0] }, Log: slog.New(slog.DiscardHandler)})
	for _, moves := range []int64{0, 1, 100} {
		movesLeft.Store(moves)
		l, err := in.Locks(t.Context(), api.Query{Limit: 10})
		whole, saysSo := len(l.Held) == 1 && l.TotalHeld == 1, len(l.Moved) > 0
		if err != nil || whole == saysSo {
			t.Errorf("with %d moves the list is %+v, %v", moves, l, err)
		}
	}
}

// cutOffFromEtcd returns an Inspector that still takes a node for the only shard's owner, which gives that answer to everything.
func cutOffFromEtcd(t *testing.T, answer func() any) *Inspector {
	s, cluster := etcdtest.Store(t, etcdtest.Start(t)), record.Cluster{ID: "c", Group: "g", Shards: 1}
	if err := placement.Found(t.Context(), s, record.Checkpoint{Cluster: cluster}); err != nil {
		t.Fatal(err)
	}
	srv := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(answer()) }))
	t.Cleanup(srv.Close)
	self := record.Node{Name: "old", Addr: srv.Listener.Addr().String()}
	old, err := placement.Join(t.Context(), placement.Config{Store: s, Cluster: cluster, Self: func() record.Member { return record.Member{Node: self} }})
	if err == nil {
		err = old.Apply(t.Context(), placement.Assign(0, record.Shard{}, record.Member{}, old.Self().Owner(), 0))
	}
	if err != nil {
		t.Fatal(err)
	}
	old.Store().Distrust(errors.New("it is cut off"))
	return New(Config{Self: self, Incarnation: func() *placement.Incarnation { return old }, Log: slog.New(slog.DiscardHandler)})
}

func TestAKillThroughANodeThatIsCutOffFromEtcdClaimsNothing(t *testing.T) {
	var told atomic.Bool
	in := cutOffFromEtcd(t, func() any { return api.KilledHere{Remains: !told.Swap(true)} })
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if k, err := in.Kill(ctx, api.Kill{Txn: deadlock.TxnID{Client: 1, Seq: 1}.String()}); !errors.Is(err, store.ErrNoQuorum) || !told.Load() {
		t.Errorf("the kill ended with %+v, %v; the owner that it knew was told: %v", k, err, told.Load())
	}
}

func TestANodeThatIsCutOffFromEtcdSaysThatAListLacksAShardWhichHasMoved(t *testing.T) {
	for _, serves := range [][]int{nil, {0}} {
		in := cutOffFromEtcd(t, func() any { return api.Report{Serves: serves} })
		if l, err := in.Locks(t.Context(), api.Query{Table: "7", Limit: 10}); err != nil || (len(l.Moved) > 0) != (serves == nil) {
			t.Errorf("the owner that it knew serves %v, and the list is %+v, %v", serves, l, err)
		}
	}
}
