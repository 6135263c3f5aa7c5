package placement

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"rowlock/internal/clock"
	"rowlock/internal/placement/etcdtest"
	"rowlock/internal/placement/record"
	"rowlock/internal/placement/store"
)

type member struct {
	*Incarnation
	t     *testing.T
	store *store.Store
	until atomic.Int64
}

var testCluster = record.Cluster{ID: "c", Group: "g", Shards: 2}

func newCluster(t *testing.T) (etcd string) {
	t.Parallel()
	etcd = etcdtest.Start(t)
	must(t, Found(t.Context(), etcdtest.Store(t, etcd), record.Checkpoint{Cluster: testCluster}))
	return etcd
}

func join(t *testing.T, etcd ...string) *member {
	m := &member{t: t, store: etcdtest.Store(t, etcd...)}
	var err error
	m.Incarnation, err = Join(t.Context(), Config{
		Store: m.store, Cluster: testCluster, Log: slog.New(slog.DiscardHandler),
		Self:    func() record.Member { return record.Member{} },
		Renewed: func(until clock.Time) { m.until.Store(int64(until)) },
	})
	must(t, err)
	return m
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (m *member) owner() record.Owner { return record.Owner{ID: m.ID} }

// shard applies changes, and returns shard 0.
func (m *member) shard(changes ...Change) record.Shard {
	m.t.Helper()
	must(m.t, m.Apply(m.t.Context(), changes...))
	current, _ := m.View.Map()
	return current.Shards[0]
}

// expire does the controller's part until it has tried to end some incarnation.
func (m *member) expire(census func() Census) {
	for {
		_, err := m.Census(m.t.Context())
		must(m.t, err)
		ended, err := m.Expire(m.t.Context(), census().Members)
		if must(m.t, err); len(ended) > 0 {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (m *member) census() Census {
	c, err := m.Census(m.t.Context())
	must(m.t, err)
	return c
}

func TestAShardIsNotReassignedWhileItsOwnerTrustsItsLease(t *testing.T) {
	etcd := newCluster(t)
	a, b := join(t, etcd), join(t, etcd)
	s := b.shard(Assign(0, record.Shard{}, a.owner(), 0))
	a.store.SetMembers(nil) // cut off

	if got := b.shard(Assign(0, s, b.owner(), 0)); got != s {
		t.Fatalf("a live owner's shard became %+v", got)
	}
	b.expire(b.census)
	if left := clock.Time(a.until.Load()).Sub(clock.Now()); left > 0 {
		t.Fatalf("ended with %v of its lease left", left)
	}
	if got := b.shard(Assign(0, s, b.owner(), 0)); got.Owner != b.owner() || got.Epoch != 2 || got.Inherit {
		t.Fatalf("after the lease, the shard is %+v", got)
	}

	a.store.SetMembers([]string{etcd})
	if err := a.Wait(); !errors.Is(err, ErrExpired) {
		t.Fatalf("back in touch, the old owner ended with %v", err)
	}
	if clock.Time(a.until.Load()) > clock.Now() {
		t.Fatal("an ended lease was renewed")
	}
}

// This is the case that etcd's own leases get wrong: whoever judges them acts on what it knew before a pause.
func TestAControllerWithOldNewsEndsNobody(t *testing.T) {
	etcd := newCluster(t)
	a, b := join(t, etcd), join(t, etcd)
	old := b.census()
	b.expire(func() Census { return old })
	must(t, a.Renew(t.Context()))
	if n := len(b.census().Members); n != 2 {
		t.Fatalf("%d members are left", n)
	}
}

// deafRelay passes on what is sent to etcd, and no answer once deaf is set.
func deafRelay(t *testing.T, etcd string, deaf *atomic.Bool) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { l.Close() })
	go func() {
		for node, err := l.Accept(); err == nil; node, err = l.Accept() {
			member, err := net.Dial("tcp", etcd)
			if err != nil {
				return
			}
			go func() {
				io.Copy(member, node)
				member.Close()
			}()
			go func() {
				buf := make([]byte, 4096)
				for n, err := member.Read(buf); err == nil; n, err = member.Read(buf) {
					if !deaf.Load() {
						node.Write(buf[:n])
					}
				}
			}()
		}
	}()
	return l.Addr().String()
}

func TestANodeThatHearsNoAnswersStopsRenewing(t *testing.T) {
	etcd := newCluster(t)
	var deaf atomic.Bool
	a, b := join(t, deafRelay(t, etcd, &deaf)), join(t, etcd)
	written := func() int64 {
		resp, err := b.store.Do(t.Context(), clientv3.OpGet(a.key()))
		must(t, err)
		return found(resp, 0)[0].Version
	}
	deaf.Store(true)
	before := written()
	time.Sleep(Lease)
	// It grants nothing by now, so these writes would only keep its shards from everyone else.
	if n := written() - before; n > 2 {
		t.Fatalf("it wrote %d renewals into the void", n)
	}
}

func TestOnlyOneOutcomeOfAMoveHappens(t *testing.T) {
	etcd := newCluster(t)
	a, b := join(t, etcd), join(t, etcd)
	s := a.shard(Assign(0, record.Shard{}, a.owner(), 41))
	s = a.shard(Propose(0, s, b.owner()))
	kept := a.shard(HandOver(0, s, a.owner()))
	if late := a.shard(HandOver(0, s, b.owner())); late != kept || kept.Epoch != 43 || !kept.Inherit || kept.Next.ID != "" {
		t.Fatalf("kept %+v, and then a late swap left %+v", kept, late)
	}
}

func TestAnOwnerCannotResignAndTheResignedOwnNothing(t *testing.T) {
	etcd := newCluster(t)
	a, b := join(t, etcd), join(t, etcd)
	s := b.shard(Assign(0, record.Shard{}, a.owner(), 0))
	if a.Resign(t.Context()) == nil {
		t.Fatal("an owner resigned")
	}
	must(t, b.Resign(t.Context()))
	if got := a.shard(HandOver(0, s, b.owner())); got != s {
		t.Fatalf("a shard went to an ended incarnation: %+v", got)
	}
	if err := b.Apply(t.Context(), Propose(0, s, a.owner())); !errors.Is(err, ErrExpired) {
		t.Fatalf("an ended incarnation's write returned %v", err)
	}
}

func TestAnIncarnationEndsIfEtcdForgetsItsRenewal(t *testing.T) {
	a := join(t, newCluster(t))
	for range 5 {
		must(t, a.Renew(t.Context()))
	}
	// An etcd that knows the incarnation, but is at an earlier revision.
	past := etcdtest.Start(t)
	_, err := etcdtest.Store(t, past).Do(t.Context(), clientv3.OpPut(a.key(), "{}"), clientv3.OpPut(store.GroupKey, testCluster.Group))
	must(t, err)
	a.store.SetMembers([]string{past})
	if err := a.Wait(); !errors.Is(err, ErrRolledBack) {
		t.Fatalf("it ended with %v", err)
	}
}

func TestASilentMemberStopsNeitherRenewalsNorTheView(t *testing.T) {
	etcd := newCluster(t)
	silent, err := net.Listen("tcp", "127.0.0.1:0") // connects, and never answers
	must(t, err)
	defer silent.Close()
	a, b := join(t, etcd), join(t, etcd)
	a.store.SetMembers([]string{silent.Addr().String()})
	a.store.SetMembers([]string{silent.Addr().String(), etcd})

	s := b.shard(Assign(0, record.Shard{}, b.owner(), 0))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	must(t, a.Renew(ctx))
	for m, changed := a.View.Map(); m.Shards[0] != s; m, changed = a.View.Map() {
		select {
		case <-changed:
		case <-ctx.Done():
			t.Fatal("the view did not catch up")
		}
	}
}

func TestAViewCatchesUpWithChangesThatEtcdNoLongerKeeps(t *testing.T) {
	etcd := newCluster(t)
	b, own := join(t, etcd), etcdtest.Store(t, etcd)
	view := NewView(own, 2)
	_, err := view.Refresh(t.Context())
	must(t, err)
	s := b.shard(Assign(0, record.Shard{}, b.owner(), 0))
	must(t, b.Renew(t.Context()))
	now := b.census().Revision
	_, err = store.Race(t.Context(), b.store, func(ctx context.Context, conn *grpc.ClientConn) (*clientv3.CompactResponse, error) {
		resp, err := store.KV(conn).Compact(ctx, now)
		if errors.Is(err, rpctypes.ErrCompacted) {
			err = nil // by a copy of this call
		}
		return resp, err
	})
	must(t, err)

	go view.follow(t.Context())
	for m, changed := view.Map(); m.Shards[0] != s; m, changed = view.Map() {
		select {
		case <-changed:
		case <-time.After(time.Minute):
			t.Fatal("the view did not catch up")
		}
	}
}

// Both strangers have the same cluster ID of etcd's own, as an etcd has that is emptied and started again.
func TestAForeignEtcdIsNeitherBelievedNorWrittenTo(t *testing.T) {
	own := newCluster(t)
	empty, other := etcdtest.Start(t), etcdtest.Start(t)
	must(t, Found(t.Context(), etcdtest.Store(t, other), record.Checkpoint{Cluster: record.Cluster{ID: "d", Group: "h", Shards: 2}}))
	for range 50 { // so that its revisions would be news
		_, err := etcdtest.Store(t, other).Do(t.Context(), put(shardKey(0), record.Shard{Epoch: 99}), clientv3.OpPut(versionKey, ""))
		must(t, err)
	}
	a := join(t, own)
	for _, stranger := range []string{empty, other} {
		before, err := etcdtest.Store(t, stranger).Do(t.Context())
		must(t, err)
		a.store.SetMembers([]string{stranger})
		for what, call := range map[string]func(context.Context) error{
			"a renewal": a.Renew,
			"a refresh": func(ctx context.Context) error { _, err := a.View.Refresh(ctx); return err },
			"a listing": func(ctx context.Context) error { _, err := a.Store().Members(ctx); return err },
			"a search":  func(ctx context.Context) error { _, err := ReadCluster(ctx, a.store, testCluster.ID); return err },
			"a setting": func(ctx context.Context) error {
				_, err := a.Store().Do(ctx, put(tablePrefix+"7", record.Settings{Budget: 7}))
				return err
			},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			if call(ctx) == nil {
				t.Errorf("%s was answered", what)
			}
			cancel()
		}
		after, err := etcdtest.Store(t, stranger).Do(t.Context())
		if must(t, err); after.Header.Revision != before.Header.Revision {
			t.Error("the stranger was written to")
		}
	}
	a.store.SetMembers([]string{own})
	must(t, a.Renew(t.Context()))
	if m, _ := a.View.Map(); m.HighestEpoch() != 0 {
		t.Errorf("the view has the stranger's shards: %+v", m.Shards)
	}
}
