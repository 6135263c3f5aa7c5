package coordinator

import (
	"errors"
	"io"
	"os"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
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
	snapshot, err := lastSnapshot(dir)
	if err != nil {
		return record.Seat{}, err
	}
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
	voters, removed := votersAfter(snapshot.GetConfState().GetVoters(), entries)
	seat := record.Seat{ID: meta.GetNodeID(), Term: snapshot.GetTerm(), Index: snapshot.GetIndex(),
		Voters: voters, Removed: slices.Contains(removed, meta.GetNodeID())}
	if n := len(entries); n > 0 {
		seat.Term, seat.Index = entries[n-1].GetTerm(), entries[n-1].GetIndex()
	}
	return seat, nil
}

func lastSnapshot(walDir string) (*walpb.Snapshot, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), walDir)
	if err != nil || len(snapshots) == 0 {
		return nil, errors.Join(errors.New("its log is damaged"), err)
	}
	return snapshots[len(snapshots)-1], nil
}

func votersAfter(voters []uint64, entries []*raftpb.Entry) (left, removed []uint64) {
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
	return slices.DeleteFunc(voters, func(id uint64) bool { return slices.Contains(removed, id) }), removed
}

// newDisk writes the empty log of a new member, which fixes its ID. Left to itself, etcd would ask any one
// member for the ID at this address, and one that has fallen behind names a member that once voted.
func newDisk(dir string, member, cluster uint64) error {
	metadata, err := proto.Marshal(&pb.Metadata{NodeID: &member, ClusterID: &cluster})
	if err := errors.Join(err, os.MkdirAll(datadir.ToMemberDir(dir), 0o700)); err != nil {
		return err
	}
	w, err := wal.Create(zap.NewNop(), datadir.ToWALDir(dir), metadata)
	if err != nil {
		return err
	}
	return w.Close()
}

// wipeDisk takes the member away in one step: etcd panics on what a kill would leave of it halfway.
func wipeDisk(dir string) error {
	gone := dir + ".gone"
	if err := os.RemoveAll(gone); err != nil {
		return err
	}
	if err := os.Rename(dir, gone); err != nil && !os.IsNotExist(err) {
		return err
	}
	return os.RemoveAll(gone)
}

// termMargin is how many elections may have been held that no log in reach knows of.
const termMargin = 100

// prepareDisk moves the member in dir past every term that it may have forgotten. So it cannot vote twice in one,
// and it ignores a leader that remembers more of its log than it does, whose heartbeat would make etcd panic.
// If a voter is lost, it also commits the whole log and that voter's removal. So does an only voter:
// the removal that left it alone may be in its log uncommitted, as after a power cut in this very write.
func prepareDisk(dir string, self record.Seat, others []record.Seat, lost uint64) error {
	dir = datadir.ToWALDir(dir)
	snapshot, err := lastSnapshot(dir)
	if err != nil {
		return err
	}
	w, err := wal.Open(zap.NewNop(), dir, snapshot)
	if err != nil {
		return err
	}
	_, state, entries, err := w.ReadAll()
	if err != nil {
		w.Close()
		if errors.Is(err, io.ErrUnexpectedEOF) {
			wal.Repair(zap.NewNop(), dir) // a write was torn: the next try goes further
		}
		return err
	}
	term := max(state.GetTerm(), self.Term)
	for _, s := range others {
		term = max(term, s.Term)
	}
	state = &raftpb.HardState{Term: new(term + termMargin), Commit: new(state.GetCommit())}
	var added []*raftpb.Entry
	if last := snapshot.GetIndex() + uint64(len(entries)); self.Alone() {
		state.Commit = &last
	} else if lost != 0 {
		state.Commit = new(last + 1)
		removal := pbutil.MustMarshalMessage(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &lost})
		added = append(added, &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: state.Term, Index: state.Commit, Data: removal})
	}
	err = w.Save(state, added)
	return errors.Join(err, w.Close())
}
