// Package placement keeps, in etcd, who is a member and who owns each shard. Leases are not here: see package lease.
//
//	/rowlock/cluster          record.Cluster, written once
//	/rowlock/group            its Group, on which every other call is conditional
//	/rowlock/members/ID       record.Member, for as long as that incarnation lasts
//	/rowlock/census           written with every change to the members
//	/rowlock/map/shards/N     record.Shard
//	/rowlock/map/tables/T     record.Settings
//	/rowlock/map/coordinators record.Coordinators
//	/rowlock/map/grantors     likewise, with an external etcd: the nodes that grant leases
//	/rowlock/map/version      written with every change to the map
//	/rowlock/heartbeats/ADDR  written by each of those nodes, and by any coordinator just before a failover
//
// Every node follows the map, which changes rarely, and only the coordinators follow the members.
// While nothing changes, nothing is written to an etcd of the cluster's own.
package placement

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
)

const (
	clusterKey      = "/rowlock/cluster"
	censusKey       = "/rowlock/census"
	heartbeatPrefix = "/rowlock/heartbeats/"
	memberPrefix    = "/rowlock/members/"
	mapPrefix       = "/rowlock/map/"
	shardPrefix     = mapPrefix + "shards/"
	tablePrefix     = mapPrefix + "tables/"
	coordinatorsKey = mapPrefix + "coordinators"
	chosenKey       = mapPrefix + "grantors"
	versionKey      = mapPrefix + "version"
)

func shardKey(shard int) string { return shardPrefix + strconv.Itoa(shard) }

func put(key string, v any) clientv3.Op {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err) // every record is plain data
	}
	return clientv3.OpPut(key, string(data))
}

func unchanged(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}

// notWrittenAfter also holds for a key that has been deleted.
func notWrittenAfter(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "<", revision+1)
}

func exists(key string) clientv3.Cmp { return clientv3.Compare(clientv3.ModRevision(key), ">", 0) }

func found(resp *clientv3.TxnResponse, op int) []*mvccpb.KeyValue {
	return resp.Responses[op].GetResponseRange().GetKvs()
}

// modified returns the revision of the key that an operation read, or 0.
func modified(resp *clientv3.TxnResponse, op int) int64 {
	if kvs := found(resp, op); len(kvs) > 0 {
		return kvs[0].ModRevision
	}
	return 0
}

// A Census is the members at one revision.
type Census struct {
	Members  []record.Member
	Revision int64
	Changed  int64 // the revision at which they last changed
	Version  int64 // of the map
}

// ReadCensus reads every member.
func ReadCensus(ctx context.Context, s *store.Store) (Census, error) { return Census{}.Refresh(ctx, s) }

// Refresh returns the present census. It reads the members only if they are not c's.
func (c Census) Refresh(ctx context.Context, s *store.Store) (Census, error) {
	version := clientv3.OpGet(versionKey)
	resp, err := s.Txn(ctx, []clientv3.Cmp{unchanged(censusKey, c.Changed)}, []clientv3.Op{version},
		version, clientv3.OpGet(censusKey), clientv3.OpGet(memberPrefix, clientv3.WithPrefix()))
	if err != nil {
		return Census{}, err
	}
	if c.Revision, c.Version = resp.Header.Revision, modified(resp, 0); resp.Succeeded {
		return c, nil
	}
	c.Changed, c.Members = modified(resp, 1), make([]record.Member, len(found(resp, 2)))
	for i, kv := range found(resp, 2) {
		c.Members[i] = record.Member{Joined: kv.CreateRevision, Revision: kv.ModRevision}
		if err := json.Unmarshal(kv.Value, &c.Members[i]); err != nil {
			return Census{}, fmt.Errorf("%s: %w", kv.Key, err)
		}
	}
	return c, nil
}

// ChangeTable applies change, which must be harmless to repeat, to one table's settings.
func ChangeTable(ctx context.Context, s *store.Store, table string, change func(*record.Settings) error) error {
	key := tablePrefix + table
	for {
		resp, err := s.Do(ctx, clientv3.OpGet(key))
		if err != nil {
			return err
		}
		var settings record.Settings
		var revision int64
		for _, kv := range found(resp, 0) {
			revision = kv.ModRevision
			if err := json.Unmarshal(kv.Value, &settings); err != nil {
				return err
			}
		}
		before := settings
		if err := change(&settings); err != nil || settings == before {
			return err
		}
		resp, err = s.Txn(ctx, []clientv3.Cmp{unchanged(key, revision)}, []clientv3.Op{put(key, settings), clientv3.OpPut(versionKey, "")})
		if err != nil || resp.Succeeded {
			return err
		}
	}
}
