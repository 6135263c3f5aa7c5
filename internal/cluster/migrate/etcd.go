package migrate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"rowlock/internal/cluster/record"
)

// A member is what an earlier release's member of etcd had at the end of its log.
type member struct {
	term, index uint64
	cluster     record.Cluster
	epoch       uint64
	tables      record.Tables
}

// readMember returns the zero member if dir has none. It takes the whole log for committed: a change may have been confirmed
// before this member had heard so, and one that was not may as well take effect.
func readMember(dir string) (m member, err error) {
	if _, err := os.ReadDir(datadir.ToWALDir(dir)); err != nil && !errors.Is(err, os.ErrNotExist) { // Exist takes any error for a no
		return m, fmt.Errorf("cannot read etcd's log: %w", err)
	} else if !wal.Exist(datadir.ToWALDir(dir)) {
		return m, nil
	}
	entries, err := m.readLog(datadir.ToWALDir(dir))
	if err != nil {
		return m, fmt.Errorf("cannot read etcd's log: %w", err)
	}
	kvs, err := replay(dir, entries)
	for _, kv := range kvs {
		err = errors.Join(err, m.note(string(kv.Key), kv.Value))
	}
	return m, err
}

// readLog returns the entries since the last snapshot.
func (m *member) readLog(dir string) ([]*raftpb.Entry, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil || len(snapshots) == 0 {
		return nil, errors.Join(errors.New("it has no beginning"), err)
	}
	last := snapshots[len(snapshots)-1]
	w, err := wal.OpenForRead(zap.NewNop(), dir, last)
	if err != nil {
		return nil, err
	}
	defer w.Close()
	_, _, entries, err := w.ReadAll()
	m.term, m.index = last.GetTerm(), last.GetIndex()
	if n := len(entries); n > 0 {
		m.term, m.index = entries[n-1].GetTerm(), entries[n-1].GetIndex()
	}
	return entries, err
}

// replay applies to a copy of the database the entries that it lacks, and returns rowlock's keys. Every write was a transaction.
func replay(dir string, entries []*raftpb.Entry) (_ []*mvccpb.KeyValue, err error) {
	database, err := os.ReadFile(datadir.ToBackendFileName(dir))
	path := filepath.Join(dir, "migrating.db")
	if err == nil {
		err = os.WriteFile(path, database, 0o600)
	}
	if err != nil {
		return nil, err
	}
	defer os.Remove(path)
	defer func() {
		if damage := recover(); damage != nil { // etcd's way to report it
			err = fmt.Errorf("cannot read etcd's database: %v", damage)
		}
	}()
	ctx, log, lessor := context.Background(), zap.NewNop(), &lease.FakeLessor{}
	db := backend.NewDefaultBackend(log, path)
	defer db.Close()
	applied, _ := schema.ReadConsistentIndex(db.ReadTx())
	if len(entries) > 0 && entries[0].GetIndex() > applied+1 {
		return nil, fmt.Errorf("etcd's database ends at entry %d, and its log begins at %d", applied, entries[0].GetIndex())
	}
	keys := mvcc.NewStore(log, db, lessor, mvcc.StoreConfig{})
	defer keys.Close()
	for _, e := range entries {
		var r pb.InternalRaftRequest
		if e.GetIndex() > applied && e.GetType() == raftpb.EntryNormal && proto.Unmarshal(e.GetData(), &r) == nil && r.GetTxn() != nil {
			_, _, _ = txn.Txn(ctx, log, r.GetTxn(), false, keys, lessor, true) // one that is refused was refused then too
		}
	}
	const prefix = "/rowlock/"
	all, _, err := txn.Range(ctx, log, keys, &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix))}, false)
	return all.GetKvs(), err
}

// note takes in one key. The cluster's record, a shard's and a member's each have an epoch or a floor.
func (m *member) note(key string, value []byte) error {
	if table, ok := strings.CutPrefix(key, "/rowlock/map/tables/"); ok {
		var s record.Settings
		err := json.Unmarshal(value, &s)
		if m.tables == nil {
			m.tables = record.Tables{}
		}
		if s != (record.Settings{}) {
			m.tables[table] = s
		}
		return err
	}
	var err error
	switch {
	case key == "/rowlock/cluster":
		err = json.Unmarshal(value, &m.cluster)
	case !strings.HasPrefix(key, "/rowlock/map/shards/") && !strings.HasPrefix(key, "/rowlock/members/"):
		return nil
	}
	var used struct{ Epoch, Floor uint64 }
	err = errors.Join(err, json.Unmarshal(value, &used))
	m.epoch = max(m.epoch, used.Epoch, used.Floor)
	return err
}
