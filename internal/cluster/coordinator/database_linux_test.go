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
	"regexp"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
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

func useMemoryFiles(t *testing.T, kind memoryFileKind) {
	memoryFiles = kind
	t.Cleanup(func() { memoryFiles = systemMemoryFiles })
}

func TestNoMemberStartsWhereFilesInMemoryAreForbidden(t *testing.T) {
	r := voters(t, 1)[0]
	useMemoryFiles(t, memoryFileKind{create: func(string) (*os.File, error) { return nil, unix.EPERM }})
	if err := CheckMemory(); !errors.Is(err, unix.EPERM) {
		t.Errorf("the check gives %v", err)
	}
	attempt := newAttempt()
	m, err := startMember(r.cfg, attempt, map[string][]url.URL{attempt: r.cfg.learnerURLs(attempt)}, "group")
	if err == nil {
		m.stop()
	}
	if !errors.Is(err, unix.EPERM) {
		t.Errorf("a member's start gives %v", err)
	}
}

// This is what macOS does, on the kernel that is at hand. One of the members has its database from a snapshot.
func TestAPinnedDatabaseIsLockedInMemoryAndHasNoPath(t *testing.T) {
	suite.Long(t)
	room := make([]byte, 128<<20)
	if err := errors.Join(unix.Mlock(room), unix.Munlock(room)); err != nil {
		t.Skip("this process may lock too little memory: ", err)
	}
	useMemoryFiles(t, pinnedFiles)
	rigs := votersWithASnapshot(t)
	rigs[2].stop()
	untilVoting(t, rigs[2])
	maps, err := os.ReadFile("/proc/self/smaps")
	must(t, err)
	for i, r := range rigs {
		r.wantSoundValue(t)
		// A file's first mapping begins with its first page.
		locked := regexp.MustCompile(` 00000000 .*` + regexp.QuoteMeta(r.cfg.Dir) + `/rowlock-etcd\d+ \(deleted\)\n(?:[^V].*\n)*VmFlags:.* lo `)
		if !locked.Match(maps) {
			t.Errorf("member %d has no such database", i)
		}
	}
}
