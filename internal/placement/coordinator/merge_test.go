package coordinator_test

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"rowlock/internal/lab/local/localtest"
	"rowlock/internal/placement"
	"rowlock/internal/placement/coordinator"
	"rowlock/internal/placement/etcdtest"
	"rowlock/internal/placement/store"
)

// Three callers race for each of 150 keys, round after round, until some have shared a revision.
func TestMergedWritesKeepTheirOwnOutcomes(t *testing.T) {
	conn, err := grpc.NewClient(coordinator.StartAlone(t), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	const keys = 150
	for round, began, merged := 0, time.Now(), false; round < 3 || !merged; round++ {
		var mu sync.Mutex
		var callers sync.WaitGroup
		winners, revisions := 0, map[int64]bool{}
		for i := range 3 * keys {
			callers.Go(func() {
				key, value := strconv.Itoa(i/3), strconv.Itoa(i)
				resp, err := store.KV(conn).Txn(t.Context()).If(clientv3.Compare(clientv3.Version(key), "=", round)).
					Then(clientv3.OpPut(key, value), clientv3.OpGet(key)).Else(clientv3.OpGet(key)).Commit()
				if err != nil {
					t.Error(err)
					return
				}
				kv := resp.Responses[len(resp.Responses)-1].GetResponseRange().Kvs[0]
				if string(kv.Key) != key || kv.Version != int64(round+1) || resp.Succeeded != (string(kv.Value) == value) ||
					resp.Succeeded && kv.ModRevision != resp.Header.Revision {
					t.Errorf("writing %s to key %s in round %d got %v", value, key, round, resp)
				}
				mu.Lock()
				defer mu.Unlock()
				if resp.Succeeded {
					winners++
					revisions[resp.Header.Revision] = true
				}
			})
		}
		callers.Wait()
		if merged = merged || len(revisions) < keys; winners != keys || !merged && time.Since(began) > time.Minute {
			t.Fatalf("%d callers won the %d keys, in %d revisions", winners, keys, len(revisions))
		}
	}
}

// A node's renewals are conditional on their group too, and that must not keep them apart.
func TestWritesForAGroupAreMerged(t *testing.T) {
	s := etcdtest.Store(t, coordinator.StartAlone(t))
	cluster, err := placement.ReadCluster(t.Context(), s, "")
	if err != nil {
		t.Fatal(err)
	}
	var revisions sync.Map
	var merged atomic.Bool
	localtest.Eventually(t, "two writes share a revision", func() bool {
		var callers sync.WaitGroup
		for i := range 100 {
			callers.Go(func() {
				key := strconv.Itoa(i)
				resp, err := s.In(cluster.Group).Txn(t.Context(), []clientv3.Cmp{clientv3.Compare(clientv3.Version(key), ">", -1)}, []clientv3.Op{clientv3.OpPut(key, "")})
				if err != nil {
					t.Error(err)
				} else if _, shared := revisions.LoadOrStore(resp.Header.Revision, true); shared {
					merged.Store(true)
				}
			})
		}
		callers.Wait()
		return merged.Load()
	})
}
