package coordinator

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"rowlock/internal/cluster/store"
	"rowlock/lab/suite"
)

const soundValue, flippedValue = "budget 70", "budget 71"

// votersWithASnapshot returns three whose logs no longer have the entry that wrote the key "setting".
func votersWithASnapshot(t *testing.T) []*rig {
	rigs := voters(t, 3)
	put := func(key, value string) error {
		_, err := rigs[0].cfg.Store.Do(t.Context(), clientv3.OpPut(key, value))
		return err
	}
	must(t, put("setting", soundValue))
	var writers errgroup.Group
	writers.SetLimit(10)
	for range 5100 {
		writers.Go(func() error { return put("key", "") })
	}
	must(t, writers.Wait())
	return rigs
}

func (r *rig) wantSoundValue(t *testing.T) {
	t.Helper()
	got, err := store.KV(connect(t, r.member.Load())).Get(t.Context(), "setting", clientv3.WithSerializable())
	if err != nil || len(got.Kvs) != 1 || string(got.Kvs[0].Value) != soundValue {
		t.Errorf("the member gives %v (%v)", got, err)
	}
}

func (r *rig) memberDir() string { return filepath.Join(r.cfg.Dir, r.state.Load().Attempt) }

func TestAMemberUsesNoSnapshotThatItsDiskHasDamaged(t *testing.T) {
	suite.Long(t)
	r := votersWithASnapshot(t)[2]
	r.stop()
	var damaged atomic.Bool
	r.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != rafthttp.RaftSnapshotPrefix || !r.runs() || damaged.Load() {
			return false
		}
		body, err := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(bytes.NewReader(body)); err != nil {
			return false
		}
		var m raftpb.Message
		end := 8 + binary.BigEndian.Uint64(body)
		_ = proto.Unmarshal(body[8:end], &m) // etcd has sent it
		// etcd keeps a file that is there already.
		path := filepath.Join(datadir.ToSnapDir(r.memberDir()), fmt.Sprintf("%016x.snap.db", m.GetSnapshot().GetMetadata().GetIndex()))
		damaged.Store(os.WriteFile(path, bytes.ReplaceAll(body[end:], []byte(soundValue), []byte(flippedValue)), 0o600) == nil)
		return false
	}))
	untilVoting(t, r)
	if r.wantSoundValue(t); !damaged.Load() {
		t.Error("no snapshot was damaged")
	}
}

// As a learner does whose announcement is lost.
func TestAMemberThatStartsAgainKeepsItsDatabaseAndOneThatStopsFreesIt(t *testing.T) {
	suite.Long(t)
	r := votersWithASnapshot(t)[2]
	r.stop()
	stepUntil(t, "a learner has caught up", func() bool { return r.runs() && r.member.Load().ready() }, r)
	m, path := r.member.Swap(nil), datadir.ToBackendFileName(r.memberDir())
	m.Server.HardStop()
	snapshot, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, bytes.ReplaceAll(snapshot, []byte(soundValue), []byte(flippedValue)), 0o600))
	attempt := r.Report().Attempt
	must(t, r.start(map[string][]url.URL{attempt: r.cfg.learnerURLs(attempt)}, ""))
	stepUntil(t, "it is ready again", r.member.Load().ready)
	r.wantSoundValue(t)

	d, _ := databases.Load(path)
	r.stop()
	if _, kept := databases.Load(path); kept || !errors.Is(d.(*database).file.Close(), os.ErrClosed) {
		t.Error("the database has outlived its attempt")
	}
}
