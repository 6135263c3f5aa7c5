package coordinator

import (
	"context"
	"errors"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"rowlock/internal/clock"
	"rowlock/internal/placement/record"
)

func TestWhenOneOfTwoVotersGoesOnAlone(t *testing.T) {
	two, three := []uint64{1, 2}, []uint64{1, 2, 3}
	self := record.Seat{ID: 1, Term: 5, Index: 90, Voters: two}
	for _, c := range []struct {
		name   string
		self   record.Seat
		others []record.Seat
		lost   uint64
	}{
		{"the partner's disk is empty", self, []record.Seat{{}, {}}, 2},
		{"it has an earlier member", self, []record.Seat{{ID: 7, Term: 4, Index: 50, Voters: []uint64{1, 7}}, {}}, 2},
		{"the third was removed", self, []record.Seat{{}, {ID: 3, Term: 4, Index: 95, Voters: three}}, 2},
		{"the third is joining", self, []record.Seat{{}, {ID: 3, Running: true}}, 2},
		{"a learner is ahead", self, []record.Seat{{}, {ID: 3, Term: 5, Index: 91, Voters: two}}, 2},
		{"the partner is there, however old", self, []record.Seat{{ID: 2, Term: 1, Index: 5, Voters: two}, {}}, 0},
		{"but from before it had a partner", self, []record.Seat{{ID: 2, Term: 1, Index: 5, Voters: []uint64{2}}, {}}, 2},
		{"the partner has gone on alone", self, []record.Seat{{ID: 2, Term: 105, Index: 91, Voters: []uint64{2}}, {}}, 0},
		{"its own disk is the old one", self, []record.Seat{{ID: 8, Term: 5, Index: 200, Voters: []uint64{8, 9}}, {}}, 0},
		{"a running voter's log is not known", self, []record.Seat{{}, {ID: 3, Running: true, Term: 4, Voters: three}}, 0},
		{"one of three may have missed a write", record.Seat{ID: 1, Term: 5, Index: 90, Voters: three}, []record.Seat{{}, {}}, 0},
		{"it is no voter", record.Seat{ID: 3, Term: 5, Index: 90, Voters: two}, []record.Seat{{}, {}}, 0},
		{"it has heard of nobody", self, nil, 0},
	} {
		if lost := lostPartner(c.self, c.others); lost != c.lost {
			t.Errorf("%s: got %d, want %d", c.name, lost, c.lost)
		}
	}
}

// The leader logged the third voter's removal and was cut off. The other two went on without it, and later removed
// the third after all. That one looks like a learner now, but what it has beyond the old leader's log was committed.
func TestOneOfTwoVotersDoesNotGoOnAloneBehindARemovedOne(t *testing.T) {
	change := func(kind raftpb.ConfChangeType, id uint64) *raftpb.Entry {
		return &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: pbutil.MustMarshalMessage(&raftpb.ConfChange{Type: kind.Enum(), NodeId: &id})}
	}
	disk := func(id, lastTerm uint64, writes int) record.Seat {
		entries := []*raftpb.Entry{change(raftpb.ConfChangeAddNode, 1), change(raftpb.ConfChangeAddNode, 2), change(raftpb.ConfChangeAddNode, 3)}
		for range writes {
			entries = append(entries, new(raftpb.Entry))
		}
		entries = append(entries, change(raftpb.ConfChangeRemoveNode, 3))
		for i, e := range entries {
			if e.Index, e.Term = new(uint64(i+1)), new(lastTerm); i < 3 {
				e.Term = new(uint64(1))
			}
		}
		dir := t.TempDir()
		must(t, newDisk(dir, id, 7))
		w, err := wal.Open(zap.NewNop(), datadir.ToWALDir(dir), &walpb.Snapshot{Index: new(uint64(0)), Term: new(uint64(0))})
		must(t, err)
		_, _, _, err = w.ReadAll()
		must(t, errors.Join(err, w.Save(&raftpb.HardState{Term: &lastTerm, Commit: new(uint64(3))}, entries), w.Close()))
		seat, err := readDisk(dir)
		must(t, err)
		return seat
	}
	self := disk(1, 1, 0)
	if lost := lostPartner(self, []record.Seat{{}, disk(3, 2, 50)}); lost != 0 {
		t.Errorf("it goes on without %d, and without 50 writes", lost)
	}
	if lost := lostPartner(self, []record.Seat{{}, disk(3, 1, 0)}); lost != 2 {
		t.Errorf("with the same log as the removed voter: got %d, want 2", lost)
	}
}

func TestTwoVotersOutliveTheLossOfOneDisk(t *testing.T) {
	t.Parallel()
	ks := keepers(t, 2)
	leader, follower := ks[0], ks[1]
	must(t, leader.Found("test"))
	seat(t, follower)
	do := func(op clientv3.Op) (resp *clientv3.TxnResponse) {
		eventually(t, "etcd answers", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			var err error
			resp, err = leader.cfg.Store.Do(ctx, op)
			return err == nil
		})
		return resp
	}
	do(clientv3.OpPut("key", "value"))
	halt(leader)
	must(t, leader.wipe())

	follower.cfg.Survey = func(context.Context) ([]record.Seat, bool) { return []record.Seat{leader.Seat()}, true }
	follower.cfg.Roster = func() (record.Roster, <-chan struct{}) { return record.Roster{}, nil }
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		follower.Run(ctx)
		follower.readDisk()
		close(stopped)
	}()
	defer func() {
		stop()
		<-stopped
	}()
	seat(t, leader)
	if kvs := do(clientv3.OpGet("key")).Responses[0].GetResponseRange().Kvs; len(kvs) != 1 {
		t.Fatalf("the last write is lost: %v", kvs)
	}
}

// A power cut has kept the entry that removes the lost partner, and not the record that commits it.
func TestAVoterThatWasCutShortGoingOnAloneWaitsForAllAndThenLeads(t *testing.T) {
	t.Parallel()
	ks := keepers(t, 2)
	k := ks[0]
	must(t, k.Found("test"))
	seat(t, ks[1])
	lost := ks[1].Seat().ID
	halt(ks[1])
	halt(k)

	var w *wal.WAL
	eventually(t, "etcd lets go of its log", func() bool {
		var err error
		w, err = wal.Open(zap.NewNop(), datadir.ToWALDir(k.cfg.Dir), &walpb.Snapshot{Index: new(uint64(0)), Term: new(uint64(0))})
		return err == nil
	})
	_, state, entries, err := w.ReadAll()
	must(t, err)
	removal := &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: new(state.GetTerm() + termMargin), Index: new(uint64(len(entries) + 1)),
		Data: pbutil.MustMarshalMessage(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &lost})}
	must(t, errors.Join(w.Save(state, []*raftpb.Entry{removal}), w.Close()))
	k.readDisk()

	resume := func(all bool) bool {
		k.cfg.Survey = func(context.Context) ([]record.Seat, bool) { return []record.Seat{{}}, all }
		k.lonely = clock.Now() - clock.Time(2*stuck)
		return k.resume(t.Context()) == nil && k.Seat().Running
	}
	if resume(false) {
		t.Error("it starts although a node has not answered")
	} else {
		eventually(t, "it starts from its disk", func() bool { return resume(true) })
	}
	eventually(t, "it leads", k.Leads)
}
