package placement

import (
	"context"
	"errors"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
)

// ErrOccupied is why no cluster is founded in an external etcd.
var ErrOccupied = errors.New("etcd already holds a cluster, or what is left of one under /rowlock/, and a cluster is founded only once")

// FoundExternal is Found for an external etcd, in which another founder may be at work, or may have stopped half way.
// It returns nil only if etcd holds c's cluster, with c's settings and no others.
func FoundExternal(ctx context.Context, s *store.Store, c record.Checkpoint) error {
	if err := claim(ctx, s, c.Cluster.ID); err != nil {
		return err
	}
	ours := clientv3.Compare(clientv3.Value(founderKey), "=", c.Cluster.ID)
	if err := Found(ctx, s, c, ours); err != nil {
		return err
	}
	resp, err := s.Txn(ctx, []clientv3.Cmp{ours, exists(clusterKey)}, nil)
	if err == nil && !resp.Succeeded {
		return errors.New(`another "rowlock init" is founding a cluster in that etcd`)
	}
	return err
}

// claim makes id the only cluster that may be founded, and removes the settings that an earlier founder has written.
func claim(ctx context.Context, s *store.Store, id string) error {
	ctx, cancel := context.WithTimeout(ctx, CallLimit)
	defer cancel()
	vacant := []clientv3.Cmp{unchanged(clusterKey, 0), unchanged(store.GroupKey, 0), unchanged(versionKey, 0), unchanged(chosenKey, 0),
		unchanged(placedKey, 0), unchanged(shardPrefix, 0).WithPrefix(), unchanged(memberPrefix, 0).WithPrefix()}
	resp, err := s.Txn(ctx, vacant, []clientv3.Op{clientv3.OpGet(founderKey)})
	if err != nil {
		return err
	} else if !resp.Succeeded {
		return ErrOccupied
	}
	_, err = s.Txn(ctx, append(vacant, unchanged(founderKey, modified(resp, 0))),
		[]clientv3.Op{clientv3.OpPut(founderKey, id), clientv3.OpDelete(tablePrefix, clientv3.WithPrefix())})
	return err
}

// A clusterRecord is a record.Cluster as etcd holds it.
type clusterRecord struct {
	record.Cluster
	// Versioned is true. A node from before 0.1.0 checks no version, and would take over the shards of any cluster that it could read.
	// It expects a string under this name.
	Versioned any `json:"founder"`
}

func putCluster(c record.Cluster) clientv3.Op { return put(clusterKey, clusterRecord{c, true}) }

// oldRenewalWithin is over three of the pauses after which a node from before 0.1.0 writes its record again.
const oldRenewalWithin = 1500 * time.Millisecond

var errOldNodesRun = errors.New("nodes of a release before 0.1.0 still serve this cluster, and speak another version of the protocol: stop every one of them first")

// MigrateExternal brings the record of the cluster with that ID up to date, if an earlier release founded it in an external etcd.
// It changes nothing in any other etcd. The settings and the shards' records have kept their form, so epochs go on from where they were.
func MigrateExternal(ctx context.Context, s *store.Store, id string) error {
	resp, err := s.Do(ctx, clientv3.OpGet(clusterKey))
	if err != nil || len(found(resp, 0)) == 0 {
		return err
	}
	old := found(resp, 0)[0]
	switch c, damage := decode(old, clusterRecord{}, nil); {
	case damage != nil: // ReadCluster says what is wrong
	case c.Group == "" && strings.HasSuffix(id, "/"+c.ID):
		c.ID, c.Group, c.Expect = id, id, 0
		return rename(ctx, s, c.Cluster, resp.Header.Revision)
	case c.ID == id && c.Versioned != true:
		writes := []clientv3.Op{putCluster(c.Cluster)}
		if old.Version == 1 { // a record that has been written twice must have a tally
			first := clientv3.OpTxn([]clientv3.Cmp{unchanged(placedKey, 0)}, []clientv3.Op{put(placedKey, tally{}), clientv3.OpPut(versionKey, "")}, nil)
			writes = append(writes, first)
		}
		_, err = s.Txn(ctx, []clientv3.Cmp{unchanged(clusterKey, old.ModRevision)}, writes)
	}
	return err
}

// NameExternal migrates a cluster from before 0.1.0, which has no name, where no folder is left to say its ID.
// It returns that ID, or ErrOccupied if etcd holds anything else.
func NameExternal(ctx context.Context, s *store.Store, name string) (id string, _ error) {
	resp, err := s.Do(ctx, clientv3.OpGet(clusterKey))
	if err != nil || len(found(resp, 0)) == 0 {
		return "", ErrOccupied
	}
	c, damage := decode(found(resp, 0)[0], clusterRecord{}, nil)
	if damage != nil || c.Group != "" || c.ID == "" || c.ID != c.Name() {
		return "", ErrOccupied
	}
	id = name + "/" + c.ID
	return id, MigrateExternal(ctx, s, id)
}

// rename writes c over a cluster from before 0.1.0, when an ID had no name and there were no groups, unless a member has run since the revision.
func rename(ctx context.Context, s *store.Store, c record.Cluster, revision int64) error {
	_ = clock.Sleep(ctx, oldRenewalWithin) // the write fails with ctx
	resp, err := s.Txn(ctx, []clientv3.Cmp{notWrittenAfter(clusterKey, revision), exists(clusterKey), notWrittenAfter(memberPrefix, revision).WithPrefix()},
		[]clientv3.Op{putCluster(c), clientv3.OpPut(store.GroupKey, c.Group), put(placedKey, tally{}), clientv3.OpPut(versionKey, ""),
			clientv3.OpDelete(memberPrefix, clientv3.WithPrefix())}, clientv3.OpGet(clusterKey))
	if err == nil && !resp.Succeeded && modified(resp, 0) <= revision {
		return errOldNodesRun
	}
	return err
}

// HoldsCluster reports whether a cluster has been founded in etcd. Unlike ReadCluster, it does not wait for one.
func HoldsCluster(ctx context.Context, s *store.Store) (bool, error) {
	resp, err := s.Do(ctx, clientv3.OpGet(clusterKey, clientv3.WithKeysOnly()))
	return err == nil && modified(resp, 0) > 0, err
}
