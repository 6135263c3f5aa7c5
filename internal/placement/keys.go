// Package placement keeps, in etcd, who is alive and who owns each shard.
//
//	/rowlock/cluster          record.Cluster, written once
//	/rowlock/group            its Group, on which every other call is conditional
//	/rowlock/members/ID       record.Member; its incarnation's lease
//	/rowlock/controller       the ID of the incarnation that places shards
//	/rowlock/map/shards/N     record.Shard
//	/rowlock/map/tables/T     record.Settings
//	/rowlock/map/coordinators record.Coordinators
//	/rowlock/map/version      written with every change to the map
//
// Every node follows the map, which changes rarely. Only the controller reads the members, so
// an idle cluster costs etcd one write for each renewal and nothing else.
//
// # Leases
//
// An incarnation renews its lease by writing its record again, if the record is still there, and
// counts Lease from when it sent that write. The controller ends an incarnation by deleting its
// record, if the record is unchanged since a revision that the controller saw at least Lease ago.
// Both are steps in one log, so one of them comes first and the other fails:
//
//	renewal sent ≤ committed ≤ seen by the controller,  so  sent+Lease ≤ seen+Lease ≤ deleted.
//
// A shard goes to a new owner, empty, only once its old owner's record is gone. Nothing depends on
// who leads etcd, nor on there being just one controller.
package placement

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/placement/record"
	"rowlock/internal/placement/store"
)

const (
	clusterKey      = "/rowlock/cluster"
	controllerKey   = "/rowlock/controller"
	memberPrefix    = "/rowlock/members/"
	mapPrefix       = "/rowlock/map/"
	shardPrefix     = mapPrefix + "shards/"
	tablePrefix     = mapPrefix + "tables/"
	coordinatorsKey = mapPrefix + "coordinators"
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

func exists(key string) clientv3.Cmp { return clientv3.Compare(clientv3.ModRevision(key), ">", 0) }

func found(resp *clientv3.TxnResponse, op int) []*mvccpb.KeyValue {
	return resp.Responses[op].GetResponseRange().GetKvs()
}

// A Census is who was alive at one revision.
type Census struct {
	Members    []record.Member
	Controller string // a member's ID
	Revision   int64
	Version    int64 // of the map
}

// ReadCensus reads every member.
func ReadCensus(ctx context.Context, s *store.Store) (Census, error) {
	resp, err := s.Do(ctx, clientv3.OpGet(memberPrefix, clientv3.WithPrefix()), clientv3.OpGet(controllerKey), clientv3.OpGet(versionKey))
	if err != nil {
		return Census{}, err
	}
	c := Census{Revision: resp.Header.Revision, Members: make([]record.Member, len(found(resp, 0)))}
	for i, kv := range found(resp, 0) {
		c.Members[i] = record.Member{Revision: kv.ModRevision, Joined: kv.CreateRevision}
		if err := json.Unmarshal(kv.Value, &c.Members[i]); err != nil {
			return Census{}, fmt.Errorf("%s: %w", kv.Key, err)
		}
	}
	for _, kv := range found(resp, 1) {
		c.Controller = string(kv.Value)
	}
	for _, kv := range found(resp, 2) {
		c.Version = kv.ModRevision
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
