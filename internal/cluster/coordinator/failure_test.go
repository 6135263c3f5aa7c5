package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/store"
)

func stopsInTime(t *testing.T, r *rig) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if !finishes(ctx, r.stop) {
		t.Fatalf("the member has not stopped after 20 s, and its node still reports the phase %q", r.state.Load().Phase)
	}
}

// A member stops while one read is under way, and another member asks for its version, as a leader does in every new term.
// The read is made long, in the place of one whose thread has lost its core for a few milliseconds.
func TestAMemberStopsThoughAReadIsUnderWay(t *testing.T) {
	t.Parallel()
	for range 10 {
		r := voters(t, 1)[0]
		m := r.member.Load()
		kv := store.KV(connect(t, m))
		var reads []clientv3.Op
		for batch := range 100 {
			var puts []clientv3.Op
			for i := range 100 {
				puts = append(puts, clientv3.OpPut(fmt.Sprint("key/", batch, "/", i), ""))
			}
			_, err := kv.Txn(t.Context()).Then(puts...).Commit()
			must(t, err)
			reads = append(reads, clientv3.OpGet("key/", clientv3.WithPrefix(), clientv3.WithMinModRev(1<<40))) // as in View.Refresh
		}
		m.Server.Backend().ForceCommit()

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go kv.Txn(ctx).Then(reads...).Commit()
		peer := &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return m.peerPipes.dial() }}}
		go func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				if answer, err := peer.Get("http://member/version"); err == nil {
					answer.Body.Close()
				}
			}
		}()
		time.Sleep(50 * time.Millisecond)
		stopsInTime(t, r)
		cancel()
	}
}

// A member that is removed stops by itself, and then nothing has ended its requests.
func TestANodeGoesOnWithoutAMemberWhoseDatabaseNeverCloses(t *testing.T) {
	t.Parallel()
	rigs := voters(t, 3)
	r, m := rigs[2], rigs[2].member.Load()
	read := m.Server.Backend().ConcurrentReadTx()
	defer read.RUnlock()
	go m.Server.HardStop()
	<-m.Server.StoppingNotify()
	stopsInTime(t, r)
	untilVoting(t, r)
}

// failHoldingLocks fails as etcd does when a commit does: with its database locked, so that it applies nothing more, and never gets to stop raft.
func failHoldingLocks(t *testing.T, m *member, fail func(*zap.Logger, string, ...zap.Field)) {
	tx := m.Server.Backend().BatchTx()
	tx.LockOutsideApply()
	tx.UnsafePut(schema.Meta, []byte("pending"), nil)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, _ = store.KV(connect(t, m)).Txn(ctx).Then(clientv3.OpPut("key", "")).Commit() // it is stuck in this one
	go fail(m.Server.Logger(), "a write has failed, as the test wants")
	<-m.failed
}

func TestAMemberThatFailsIsReplaced(t *testing.T) {
	for name, fail := range map[string]func(*zap.Logger, string, ...zap.Field){"fatal": (*zap.Logger).Fatal, "panic": (*zap.Logger).Panic} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rigs := voters(t, 3)
			r, m := rigs[0], rigs[0].member.Load()
			failHoldingLocks(t, m, fail)
			stepUntil(t, "a new member votes", func() bool { return r.Report().Serves() && r.member.Load() != m }, rigs...)
		})
	}
}

// A node that says that it is idle must have no member that votes, or there could be two groups.
func TestAMemberThatIsAbandonedSendsNothingMore(t *testing.T) {
	t.Parallel()
	rigs := voters(t, 3)
	r, m := rigs[0], rigs[0].member.Load()
	failHoldingLocks(t, m, (*zap.Logger).Fatal)
	stopsInTime(t, r)

	var requests atomic.Int32
	time.Sleep(time.Second) // for what was on its way
	for _, other := range rigs[1:] {
		other.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
			if request.Header.Get("X-Server-From") == m.Server.MemberID().String() {
				requests.Add(1)
			}
			return false
		}))
	}
	rigs[1].stop()
	stepUntil(t, "the last member has no leader", func() bool { return !rigs[2].Report().HasLeader })
	time.Sleep(5 * electionTimeout)
	if leader := rigs[2].Report().HasLeader; leader || requests.Load() > 0 {
		t.Errorf("it has made %d requests, and has helped the last member to a leader: %v", requests.Load(), leader)
	}
}

// etcd opens its database in a goroutine of its own, and panics there if it cannot.
func TestAMemberThatCannotWriteAtItsStartIsAnError(t *testing.T) {
	t.Parallel()
	for _, obstacle := range []string{"member/snap/db/x", "member"} {
		r := voters(t, 1)[0]
		r.stop()
		stepUntil(t, "it has accepted a plan", func() bool { return r.Report().Phase == membership.Accepted }, r)
		must(t, r.update(membership.State.Start))
		attempt := r.Report().Attempt
		path := filepath.Join(r.cfg.Dir, attempt, obstacle)
		must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		must(t, os.WriteFile(path, nil, 0o600))
		if err := r.start(map[string][]url.URL{attempt: {r.cfg.url(r.cfg.Self.Peer)}}, "group"); err == nil {
			t.Fatalf("it has started with %s in its way", obstacle)
		}
		untilVoting(t, r)
	}
}

func TestACoordinatorWithAFullDiskActsOnWhatItHears(t *testing.T) {
	t.Parallel()
	fill := func(r *rig) { r.cfg.Save = func(membership.Disk) error { return errors.New("no space") } }
	t.Run("it gives way to a move that its group has missed", func(t *testing.T) {
		r := voters(t, 3)[1]
		moved := r.Disk().Checkpoint
		moved.Cluster.Group, moved.Coordinators.Version = "real", 3
		fill(r)
		if err := r.Learn(moved); !errors.Is(err, ErrDisk) {
			t.Fatalf("it has saved the move (%v)", err)
		}
		if r.step(t.Context()); r.runs() {
			t.Error("its member goes on")
		}
	})
	t.Run("a plan has what only it was told", func(t *testing.T) {
		rigs := voters(t, 3)
		for _, r := range rigs {
			r.stop()
		}
		later := rigs[1].Disk().Checkpoint
		later.Revision, later.Epoch = later.Revision+1000, 5000
		fill(rigs[1])
		_ = rigs[1].Learn(later) // it cannot be saved
		stepUntil(t, "the others serve", func() bool { return rigs[0].Report().Serves() && rigs[2].Report().Serves() }, rigs...)
		if floor := rigs[0].Disk().Cluster.Floor; floor < later.Epoch {
			t.Errorf("epochs begin above %d, and %d was used", floor, later.Epoch)
		}
	})
}

func TestAMemberWhoseWritesHangDoesNotCountAsAVoter(t *testing.T) {
	t.Parallel()
	rigs := voters(t, 3)
	r := rigs[2]
	tx := r.member.Load().Server.Backend().BatchTx()
	tx.LockOutsideApply()
	mend := sync.OnceFunc(tx.Unlock)
	defer mend()
	_, err := store.KV(connect(t, rigs[0].member.Load())).Txn(t.Context()).Then(clientv3.OpPut("key", "")).Commit()
	must(t, err)
	stepUntil(t, "it says that it has no vote", func() bool { return !r.Votes() && !r.Report().Serves() })
	mend()
	stepUntil(t, "it votes again", func() bool { return r.Votes() && r.Report().Serves() })
}

// A request that met the closed database would panic with a lock held, and the member would never finish its stop.
func TestAMemberThatStopsByItselfEndsItsRequestsBeforeItsDatabaseCloses(t *testing.T) {
	t.Parallel()
	m := voters(t, 1)[0].member.Load()
	keepsItOpen := m.Server.Backend().ConcurrentReadTx()
	defer keepsItOpen.RUnlock()
	go m.Server.HardStop()
	select {
	case <-m.clientPipes.closed:
	case <-time.After(20 * time.Second):
		t.Error("it still serves its clients")
	}
}

// A leader asks for the member's version, and that request loses its core just before it reads the database.
func TestAMemberThatStopsByItselfKeepsItsDatabaseOpenForAnotherMembersRequest(t *testing.T) {
	t.Parallel()
	m := voters(t, 1)[0].member.Load()
	beforeTheRead := (*sync.RWMutex)(reflect.ValueOf(m.Server).Elem().FieldByName("bemu").Addr().UnsafePointer())
	beforeTheRead.Lock()
	peer := &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return m.peerPipes.dial() }}}
	go peer.Get("http://member/version")
	stepUntil(t, "the request has been let in", func() bool {
		free := m.guard.reading.TryLock()
		if free {
			m.guard.reading.Unlock()
		}
		return !free
	})
	if finishesInTime(t.Context(), m.Server.HardStop) {
		t.Error("the database has closed under the request")
	}
	beforeTheRead.Unlock()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if !finishes(ctx, m.Server.HardStop) {
		t.Error("the member never finishes its stop")
	}
}
