package placement

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A tally says how many records the map had at a revision, itself aside. It is how a new view of an external etcd notices a deletion.
//
// No key of the map is ever deleted, so that many records must always have been created by then. This stays true whatever is written later,
// also by a node that ends before it has written the tally. Nor can a record that is written again stand in for one that was deleted.
// Each write of the tally touches the cluster's record, without which nobody joins. So the loss of the tally shows too.
type tally struct {
	Revision int64 `json:"revision"`
	Records  int   `json:"records"`
	Placed   bool  `json:"placed,omitempty"` // Map.Placed
}

// createdIn counts the records that were created after one revision, and up to another. A watch may bring one of them several times.
func createdIn(kvs []*mvccpb.KeyValue, after, through int64) int {
	created := map[string]bool{}
	for _, kv := range kvs {
		if after < kv.CreateRevision && kv.CreateRevision <= through && string(kv.Key) != placedKey {
			created[string(kv.Key)] = true
		}
	}
	return len(created)
}

var errDeleted = errors.New("a record under " + mapPrefix + " has been deleted, such as a table's settings")

// checkTally says what is missing from m, which has been made from kvs alone.
func (m *Map) checkTally(kvs []*mvccpb.KeyValue) error {
	if createdIn(kvs, 0, m.tally.Revision) >= m.tally.Records {
		return nil
	} else if key := m.missing(); m.Placed && key != "" {
		return deleted(key)
	}
	return errDeleted
}

// checkRead looks for deletions that no watch has shown. It is given what a refresh of m has read: the changes, the cluster's record and the tally.
func (m *Map) checkRead(resp *clientv3.TxnResponse) error {
	cluster, tallies := found(resp, 1), len(found(resp, 2))
	if tallied := len(cluster) > 0 && cluster[0].Version > 1; tallied && tallies == 0 {
		return deleted(placedKey)
	}
	all := int(resp.Responses[0].GetResponseRange().GetCount()) // etcd counts the keys that have not changed too
	if all-tallies < m.records+createdIn(found(resp, 0), m.Version, resp.Header.Revision) {
		return errDeleted
	}
	return nil
}

// NotePlaced returns the changes that make the tally count every record of m, if it does not yet.
func NotePlaced(m *Map) []Change {
	if !m.External() || m.tally.Records >= m.records {
		return nil
	}
	next := tally{Revision: m.Version, Records: m.records, Placed: m.missing() == ""}
	return []Change{{when: []clientv3.Cmp{notWrittenAfter(placedKey, m.Version)}, then: []clientv3.Op{put(placedKey, next)}},
		{when: []clientv3.Cmp{exists(clusterKey)}, then: []clientv3.Op{clientv3.OpPut(clusterKey, "", clientv3.WithIgnoreValue())}}}
}

// Tally returns nil once a later view would miss any record that this one has now. That must come before a new record is relied on.
func (in *Incarnation) Tally(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, CallLimit)
	defer cancel()
	m, _ := in.View.Map()
	for wanted := m.records; m.External() && m.tally.Records < wanted; m, _ = in.View.Map() {
		if err := in.Apply(ctx, NotePlaced(m)...); err != nil {
			return err
		}
	}
	return nil
}
