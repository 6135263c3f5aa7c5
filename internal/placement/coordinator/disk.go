package coordinator

import (
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"rowlock/internal/placement/record"
)

// readDisk describes the member in dir, if any. It reads only the log: etcd's database is written later.
func readDisk(dir string) (record.Seat, error) {
	dir = datadir.ToWALDir(dir)
	if !wal.Exist(dir) {
		return record.Seat{}, nil
	}
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil || len(snapshots) == 0 {
		return record.Seat{}, errors.Join(errors.New("its log is damaged"), err)
	}
	snapshot := snapshots[len(snapshots)-1]
	w, err := wal.OpenForRead(zap.NewNop(), dir, snapshot)
	if err != nil {
		return record.Seat{}, err
	}
	defer w.Close()
	metadata, _, entries, err := w.ReadAll()
	var meta pb.Metadata
	if err := errors.Join(err, proto.Unmarshal(metadata, &meta)); err != nil {
		return record.Seat{}, err
	}
	seat := record.Seat{ID: meta.GetNodeID(), Term: snapshot.GetTerm(), Index: snapshot.GetIndex(),
		Voters: votersAfter(snapshot.GetConfState().GetVoters(), entries)}
	if n := len(entries); n > 0 {
		seat.Term, seat.Index = entries[n-1].GetTerm(), entries[n-1].GetIndex()
	}
	return seat, nil
}

func votersAfter(voters []uint64, entries []*raftpb.Entry) []uint64 {
	var removed []uint64
	for _, e := range entries {
		var change raftpb.ConfChange
		if e.GetType() != raftpb.EntryConfChange || proto.Unmarshal(e.GetData(), &change) != nil {
			continue
		}
		switch id := change.GetNodeId(); change.GetType() {
		case raftpb.ConfChangeAddNode:
			if !slices.Contains(voters, id) {
				voters = append(voters, id)
			}
		case raftpb.ConfChangeRemoveNode:
			removed = append(removed, id)
		}
	}
	return slices.DeleteFunc(voters, func(id uint64) bool { return slices.Contains(removed, id) })
}
