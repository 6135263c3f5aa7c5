package coordinator

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/version"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"rowlock/internal/clock"
	"rowlock/internal/lab/local"
	"rowlock/internal/placement/record"
	"rowlock/internal/placement/store"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("it never came true that %s", what)
		}
	}
}

// keepers returns n that have started nothing. The test takes their steps.
func keepers(t *testing.T, n int) (ks []*Keeper) {
	s := store.New(insecure.NewCredentials())
	t.Cleanup(s.Close)
	var addrs []string
	for range n {
		ports, claim, err := local.Reserve()
		must(t, err)
		k := New(Config{
			Dir: filepath.Join(t.TempDir(), "etcd"), Self: record.Node{Addr: ports.Addr, Etcd: ports.Etcd, Peer: ports.Peer},
			ListenEtcd: ports.Etcd, ListenPeer: ports.Peer, Store: s, Log: slog.New(slog.DiscardHandler),
			Survey:   func(context.Context) ([]record.Seat, bool) { return nil, false },
			Silent:   func([]record.Seat) []string { return nil },
			Resuming: func() {},
		})
		t.Cleanup(func() {
			halt(k)
			claim.Close()
		})
		ks, addrs = append(ks, k), append(addrs, ports.Etcd)
	}
	s.SetMembers(addrs)
	return ks
}

func halt(k *Keeper) {
	if e := k.running(); e != nil {
		stopEtcd(e)
		k.readDisk()
	}
}

// seat steps k until it votes.
func seat(t *testing.T, k *Keeper) {
	t.Helper()
	eventually(t, "the member votes", func() bool {
		settled, _ := k.step(t.Context(), record.Roster{Nodes: []record.Node{k.cfg.Self}})
		return settled
	})
}

// relayPeer relays k's peer port, but for the requests that intercept answers.
func relayPeer(t *testing.T, k *Keeper, intercept func(http.ResponseWriter, *http.Request) bool) http.Handler {
	relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: k.cfg.ListenPeer})
	relay.FlushInterval, relay.ErrorLog = -1, log.New(io.Discard, "", 0)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !intercept(w, r) {
			relay.ServeHTTP(w, r)
		}
	})}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go server.Serve(l)
	t.Cleanup(func() { server.Close() })
	k.cfg.Self.Peer = l.Addr().String()
	return relay
}

// delayMembers relays k's peer port. After freeze, the list of members that it gives is as old as that call.
func delayMembers(t *testing.T, k *Keeper) (freeze func()) {
	var frozen atomic.Pointer[httptest.ResponseRecorder]
	relay := relayPeer(t, k, func(w http.ResponseWriter, r *http.Request) bool {
		old := frozen.Load()
		if old == nil || r.URL.Path != "/members" {
			return false
		}
		w.Header().Set("X-Etcd-Cluster-ID", old.Header().Get("X-Etcd-Cluster-ID"))
		w.Write(old.Body.Bytes())
		return true
	})
	return func() {
		answer := httptest.NewRecorder()
		relay.ServeHTTP(answer, httptest.NewRequest("GET", "/members", nil))
		frozen.Store(answer)
	}
}

// A leader that was cut off while a node gave up its member still lists that member, and still sends it heartbeats.
func TestANewMemberNeverTakesTheIDOfAnOldOne(t *testing.T) {
	t.Parallel()
	ks := keepers(t, 3)
	leader, k := ks[0], ks[2]
	freezes := []func(){delayMembers(t, ks[0]), delayMembers(t, ks[1])}
	must(t, leader.Found("test"))
	seat(t, ks[1])
	seat(t, k)
	for _, freeze := range freezes {
		freeze()
	}
	old := k.Seat()
	halt(k)

	eventually(t, "a new member runs", func() bool {
		k.step(t.Context(), record.Roster{Nodes: []record.Node{k.cfg.Self}})
		return k.Seat().Running
	})
	heartbeat, err := proto.Marshal(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(leader.Seat().ID), To: &old.ID, Term: &old.Term, Commit: &old.Index,
	})
	must(t, err)
	post, err := http.NewRequest("POST", "http://"+k.cfg.Self.Peer+"/raft", bytes.NewReader(heartbeat))
	must(t, err)
	post.Header.Set("X-Etcd-Cluster-ID", leader.running().Server.Cluster().ID().String())
	post.Header.Set("X-Server-Version", version.Version)
	post.Header.Set("X-Min-Cluster-Version", version.MinClusterVersion)
	answer, err := http.DefaultClient.Do(post)
	must(t, err)
	answer.Body.Close()
	if k.Seat().ID == old.ID || answer.StatusCode == http.StatusNoContent {
		t.Fatalf("member %x came back as %x, and answered the old one's heartbeat with %s", old.ID, k.Seat().ID, answer.Status)
	}
	seat(t, k)
}

// A leader that was out of reach while a member started from an old disk remembers what that member has forgotten.
func TestAMemberThatResumesFromAnOldDiskOutlivesTheOldLeader(t *testing.T) {
	t.Parallel()
	ks := keepers(t, 3)
	k, old := ks[2], filepath.Join(t.TempDir(), "old")
	must(t, ks[0].Found("test"))
	seat(t, ks[1])
	seat(t, k)
	k.cfg.Survey = func(context.Context) ([]record.Seat, bool) { return []record.Seat{ks[1].Seat()}, false }
	resumeAndCatchUp := func() {
		eventually(t, "it starts from its disk", func() bool {
			k.lonely = clock.Now() - clock.Time(2*doubt)
			return k.resume(t.Context()) == nil && k.Seat().Running
		})
		for range 10 {
			eventually(t, "a write succeeds", func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				_, err := k.cfg.Store.Do(ctx, clientv3.OpPut("key", "value"))
				return err == nil
			})
		}
		index := max(ks[0].Seat().Index, ks[1].Seat().Index)
		eventually(t, "it has caught up", func() bool { return k.running().Server.AppliedIndex() >= index })
	}
	halt(k)
	must(t, os.CopyFS(old, os.DirFS(k.cfg.Dir)))
	resumeAndCatchUp()

	halt(k)
	must(t, errors.Join(os.RemoveAll(k.cfg.Dir), os.Rename(old, k.cfg.Dir)))
	k.readDisk()
	resumeAndCatchUp()
}
