package coordinator

import (
	"bytes"
	"context"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/version"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
	"rowlock/lab/suite"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A rig is a Supervisor with its two ports. The test takes its steps.
type rig struct {
	*Supervisor
	peerPort  http.Handler
	intercept atomic.Pointer[func(http.ResponseWriter, *http.Request) (answered bool)]
	relayed   sync.Map // the connections that its peer port has made to its members
}

func listen(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

func (r *rig) serve(etcd, peer net.Listener) {
	relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: "member"})
	relay.FlushInterval, relay.ErrorLog = -1, log.New(io.Discard, "", 0)
	relay.Transport = &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
		conn, err := r.DialPeer()
		if err == nil {
			r.relayed.Store(conn, nil)
		}
		return conn, err
	}}
	r.peerPort = relay
	go http.Serve(peer, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if f := r.intercept.Load(); f == nil || !(*f)(w, request) {
			relay.ServeHTTP(w, request)
		}
	}))
	go func() {
		for outer, err := etcd.Accept(); err == nil; outer, err = etcd.Accept() {
			inner, err := r.DialEtcd()
			if err != nil {
				outer.Close()
				continue
			}
			go func() { io.Copy(inner, outer); inner.Close() }()
			go func() { io.Copy(outer, inner); outer.Close() }()
		}
	}()
}

// voters returns the n coordinators of a new cluster, once they all vote.
func voters(t *testing.T, n int) (rigs []*rig) {
	s := store.New(insecure.NewCredentials())
	t.Cleanup(s.Close)
	var nodes []record.Node
	var endpoints []string
	survey := func(context.Context) (reports []membership.Report) {
		for _, r := range rigs {
			reports = append(reports, r.Report())
		}
		return reports
	}
	ask := func(_ context.Context, addr string, request membership.Request) (membership.Report, error) {
		return rigs[slices.Index(record.Addrs(nodes), addr)].Take(request)
	}
	for range n {
		etcd, peer := listen(t), listen(t)
		self := record.Node{Addr: peer.Addr().String(), Etcd: etcd.Addr().String(), Peer: peer.Addr().String()}
		r := &rig{Supervisor: New(Config{Dir: filepath.Join(t.TempDir(), "etcd"), Self: self, Store: s, Survey: survey, Ask: ask,
			Save: func(membership.Disk) error { return nil }, Log: slog.New(slog.DiscardHandler)})}
		r.serve(etcd, peer)
		t.Cleanup(r.stop)
		rigs, nodes, endpoints = append(rigs, r), append(nodes, self), append(endpoints, self.Etcd)
	}
	s.SetMembers(endpoints)
	var parties []membership.State
	for _, r := range rigs {
		parties = append(parties, r.Report().State)
	}
	p, err := membership.PlanInit(record.Backup{Shards: 1}.First("test", nodes), parties)
	must(t, err)
	must(t, rigs[0].Carry(t.Context(), p))
	untilVoting(t, rigs...)
	return rigs
}

// stepUntil takes the rigs' steps in turn until something holds.
func stepUntil(t *testing.T, what string, holds func() bool, rigs ...*rig) {
	t.Helper()
	for end := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("it never came true that %s", what)
		}
		for _, r := range rigs {
			for _, other := range rigs {
				_ = r.Learn(other.Known().Checkpoint) // as a survey does; one that cannot save it has heard it
			}
			r.step(t.Context())
		}
	}
}

func untilVoting(t *testing.T, rigs ...*rig) {
	t.Helper()
	stepUntil(t, "they vote", func() bool { return !slices.ContainsFunc(rigs, func(r *rig) bool { return !r.Report().Serves() }) }, rigs...)
}

func (r *rig) memberID() uint64 { return uint64(r.member.Load().Server.MemberID()) }

// connect reaches m as a client, and no other member.
func connect(t *testing.T, m *member) *grpc.ClientConn {
	conn, err := grpc.NewClient("passthrough:///member", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return m.clientPipes.dial() }))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func (r *rig) runs() bool { return r.member.Load() != nil }

// freezeMembers makes the list of members that r gives stay as it is now, until thaw is called.
func (r *rig) freezeMembers(asked *atomic.Int32) (thaw func()) {
	old := httptest.NewRecorder()
	r.peerPort.ServeHTTP(old, httptest.NewRequest("GET", "/members", nil))
	r.intercept.Store(new(func(w http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != "/members" {
			return false
		}
		asked.Add(1)
		w.Header().Set("X-Etcd-Cluster-ID", old.Header().Get("X-Etcd-Cluster-ID"))
		w.Write(old.Body.Bytes())
		return true
	}))
	return func() { r.intercept.Store(nil) }
}

// heartbeat returns a function that sends to's address what from would send to's present member, and reports whether that was taken.
func heartbeat(t *testing.T, from, to *rig) (send func() bool) {
	s := from.member.Load().Server
	body, err := proto.Marshal(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(from.memberID()), To: new(to.memberID()), Term: new(s.Term() + 1), Commit: new(s.CommittedIndex() + 1000),
	})
	must(t, err)
	cluster := s.Cluster().ID().String()
	return func() bool {
		post, err := http.NewRequest("POST", "http://"+to.cfg.Self.Peer+"/raft", bytes.NewReader(body))
		must(t, err)
		post.Header.Set("X-Etcd-Cluster-ID", cluster)
		post.Header.Set("X-Server-Version", version.Version)
		post.Header.Set("X-Min-Cluster-Version", version.MinClusterVersion)
		answer, err := http.DefaultClient.Do(post)
		must(t, err)
		answer.Body.Close()
		return answer.StatusCode == http.StatusNoContent
	}
}

// A leader that was cut off while a node gave up its member still lists that member, and still sends it heartbeats.
func TestANewMemberNeverTakesTheIDOfAnOldOne(t *testing.T) {
	t.Parallel()
	rigs := voters(t, 3)
	r := rigs[2]
	var asked atomic.Int32
	thaw0, thaw1 := rigs[0].freezeMembers(&asked), rigs[1].freezeMembers(&asked)
	old, send := r.memberID(), heartbeat(t, rigs[0], r)
	r.stop()

	stepUntil(t, "it has been given the old list three times", func() bool { return r.runs() || asked.Load() >= 3 }, r)
	thaw0()
	thaw1()
	stepUntil(t, "a new member runs", r.runs, r)
	if r.memberID() == old || send() {
		t.Fatalf("member %x came back as %x, or took the old one's heartbeat", old, r.memberID())
	}
	untilVoting(t, r)
}

// A leader that was out of reach while the others started afresh remembers entries that they never had.
func TestANewGroupTakesNoMessageFromTheOld(t *testing.T) {
	t.Parallel()
	rigs := voters(t, 3)
	old, send := rigs[1].Report().Group, heartbeat(t, rigs[0], rigs[1])
	for _, r := range rigs {
		r.stop()
	}
	untilVoting(t, rigs...)
	if rigs[1].Report().Group == old || send() {
		t.Fatal("the group is the old one, or took its heartbeat")
	}
}

func TestALearnerWhoseAnnouncementIsLostMakesItAgain(t *testing.T) {
	t.Parallel()
	rigs := voters(t, 3)
	r := rigs[2]
	r.stop()
	stepUntil(t, "the others have a leader", func() bool { return rigs[0].Leads() || rigs[1].Leads() })
	var lost atomic.Bool
	loseFirstProposal := func(w http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != "/raft" {
			// Without streams, every message is a request of its own.
			streams := !lost.Load() && filepath.Dir(filepath.Dir(request.URL.Path)) == "/raft/stream"
			if streams {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			return streams
		}
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		var m raftpb.Message
		if proto.Unmarshal(body, &m) != nil || m.GetType() != raftpb.MsgProp || m.GetFrom() == rigs[0].memberID() || m.GetFrom() == rigs[1].memberID() || lost.Swap(true) {
			return false
		}
		w.WriteHeader(http.StatusNoContent)
		return true
	}
	for _, other := range rigs {
		other.intercept.Store(&loseFirstProposal)
	}
	stepUntil(t, "the learner runs", r.runs, r)
	first := r.member.Load()
	stepUntil(t, "it is ready, or has been restarted", func() bool { return first.ready() || r.member.Load() != first }, r)
	if r.member.Load() == first {
		t.Fatalf("it waited for etcd to repeat the announcement (lost: %v)", lost.Load())
	}
	untilVoting(t, r)
}

// The snapshot then has all that there is, the learner's announcement too, and in an idle cluster nothing follows it.
func TestALearnerThatHasOnlyASnapshotDoesNotWaitForOthersToWrite(t *testing.T) {
	suite.Long(t)
	rigs := voters(t, 3)
	const entries = 5100 // more than etcd lets a member seem to be behind
	var writers sync.WaitGroup
	for range 10 {
		writers.Go(func() {
			for range entries / 10 {
				_, _ = rigs[0].cfg.Store.Do(t.Context(), clientv3.OpPut("key", "")) // it tries until the test ends
			}
		})
	}
	writers.Wait()
	r := rigs[2]
	for range 3 {
		r.stop()
		stepUntil(t, "a learner runs", r.runs, r)
		learner := r.member.Load().Server
		stepUntil(t, "it has the snapshot", func() bool { return learner.CommittedIndex() > entries })
		committed := func() uint64 {
			return max(rigs[0].member.Load().Server.CommittedIndex(), rigs[1].member.Load().Server.CommittedIndex())
		}
		attempt := r.Report().Attempt
		for steps := 0; committed() <= learner.CommittedIndex() && learner.AppliedIndex() == 0 && r.Report().Attempt == attempt; steps++ {
			if steps == 20 {
				t.Fatal("nothing follows the snapshot, so the learner cannot announce itself")
			}
			r.step(t.Context())
			time.Sleep(10 * time.Millisecond)
		}
		untilVoting(t, r)
	}
}

func remove(t *testing.T, by *rig, id uint64) {
	t.Helper()
	stepUntil(t, "the member is removed", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		return by.cfg.Store.Remove(ctx, id) == nil
	})
}

// etcd learns of its removal only from a peer. This member is never reached by one, and its own messages are lost.
func TestANodeVotesAgainAfterAMemberThatNobodyEverReached(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	rigs := voters(t, 3)
	r := rigs[2]
	r.stop()
	var deafTo atomic.Pointer[string]
	r.intercept.Store(new(func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	}))
	stepUntil(t, "a new member runs", r.runs, r)
	old := r.memberID()
	deafTo.Store(new(r.member.Load().Server.MemberID().String()))
	for _, other := range rigs[:2] {
		other.intercept.Store(new(func(w http.ResponseWriter, request *http.Request) bool {
			lose := filepath.Base(request.URL.Path) == *deafTo.Load() || request.Header.Get("X-Server-From") == *deafTo.Load()
			if lose {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			return lose
		}))
	}
	remove(t, rigs[0], old)
	r.intercept.Store(nil)
	stepUntil(t, "a new member votes", func() bool { return r.Report().Serves() && r.memberID() != old }, r)
}

// cutOffMember stops raft's messages to and from one rig's present member, until heal is called.
func cutOffMember(one *rig, all []*rig) (heal func()) {
	id := one.member.Load().Server.MemberID().String()
	for _, r := range all {
		r.intercept.Store(new(func(w http.ResponseWriter, request *http.Request) bool {
			refused := r == one || request.Header.Get("X-Server-From") == id
			if refused {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			return refused
		}))
	}
	for _, r := range all {
		for conn := range r.relayed.Range {
			conn.(net.Conn).Close()
		}
	}
	return func() {
		for _, r := range all {
			r.intercept.Store(nil)
		}
	}
}

// Only its peers tell a member that it was removed, and they may all have been replaced as well, in a group that lives on.
func TestAVoterThatOutlivedItsPeersVotesAgain(t *testing.T) {
	t.Parallel()
	rigs := voters(t, 5)
	r, peers, old, group := rigs[4], rigs[:4], rigs[4].memberID(), rigs[4].Report().Group
	r.cfg.Store = store.New(insecure.NewCredentials())
	t.Cleanup(r.cfg.Store.Close)
	var endpoints []string
	for _, peer := range peers {
		endpoints = append(endpoints, peer.cfg.Self.Etcd)
	}
	r.cfg.Store.SetMembers(endpoints)

	heal := cutOffMember(r, rigs)
	remove(t, r, old)
	for _, peer := range peers {
		peer.stop()
		untilVoting(t, peers...)
	}
	if stale := r.Report(); len(stale.Voters) != 5 || slices.ContainsFunc(peers, func(p *rig) bool { return slices.Contains(stale.Voters, p.Report().Voter()) }) {
		t.Fatalf("it has heard of the changes: %+v", stale.Voters)
	}
	heal()
	stepUntil(t, "a new member votes", func() bool { return r.Report().Serves() && r.memberID() != old }, r)
	if got := r.Report().Group; got != group {
		t.Errorf("the group %s became %s", group, got)
	}
}

func TestAVoterWhosePeersHaveAllRestartedVotesAgain(t *testing.T) {
	t.Parallel()
	rigs := voters(t, 3)
	r, old := rigs[2], rigs[2].memberID()
	rigs[0].stop()
	rigs[1].stop()
	stepUntil(t, "a new member votes", func() bool { return r.Report().Serves() && r.memberID() != old }, rigs...)
}

func TestOnlyOneMemberAtATimeMayStop(t *testing.T) {
	t.Parallel()
	rigs := voters(t, 3)
	first, second := rigs[1], rigs[2]
	second.cfg.Survey = func(context.Context) []membership.Report {
		return []membership.Report{rigs[0].Report(), first.Report()}
	}
	first.cfg.Survey = func(ctx context.Context) []membership.Report {
		if first.Report().Stopping && second.AskToStop(ctx) {
			t.Fatal("the second may stop while the first is asking")
		}
		return []membership.Report{rigs[0].Report(), second.Report()}
	}
	stepUntil(t, "the first may stop", func() bool { return first.AskToStop(t.Context()) })
	if second.AskToStop(t.Context()) {
		t.Fatal("the second may stop while the first is about to")
	}
	first.stop()
	if second.AskToStop(t.Context()) {
		t.Fatal("the second may stop while the first is away")
	}
	untilVoting(t, first)
	stepUntil(t, "the second may stop", func() bool { return second.AskToStop(t.Context()) })
}

// A noticingContext closes used when it is first used.
type noticingContext struct {
	context.Context
	once sync.Once
	used chan struct{}
}

func (c *noticingContext) Done() <-chan struct{} {
	c.once.Do(func() { close(c.used) })
	return c.Context.Done()
}

// A full disk leaves only the memory to tell the others of a later checkpoint, so that must never go back.
func TestASlowReadDoesNotUndoWhatWasHeardMeanwhile(t *testing.T) {
	t.Parallel()
	r := voters(t, 1)[0]
	later := r.Disk().Checkpoint
	later.Revision += 1000
	ctx, read := &noticingContext{Context: t.Context(), used: make(chan struct{})}, make(chan error)
	must(t, r.update(func(s membership.State) membership.State {
		go func() { _, err := r.Refresh(ctx); read <- err }()
		<-ctx.used
		return s.Hear(later)
	}))
	must(t, <-read)
	if got := r.Known().Revision; got != later.Revision {
		t.Errorf("it has gone back from revision %d to %d", later.Revision, got)
	}
}
