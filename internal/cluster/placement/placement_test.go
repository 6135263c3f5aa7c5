package placement

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
)

type member struct {
	*Incarnation
	t        *testing.T
	store    *store.Store
	draining atomic.Bool
	returns  atomic.Int32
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
		Store: m.store, Cluster: testCluster, Self: func() record.Member {
			return record.Member{Draining: m.draining.Load(), Returns: int(m.returns.Load())}
		},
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

func (m *member) memberList() MemberList {
	c, err := ReadMemberList(m.t.Context(), m.Store())
	must(m.t, err)
	return c
}

// failOver returns the changes that end the owner of shard 0, as its record is now, and give the shard to m.
func (m *member) failOver(s record.Shard) []Change {
	members := m.memberList().Members
	lost := members[slices.IndexFunc(members, func(o record.Member) bool { return o.ID == s.Owner.ID })]
	return []Change{End(lost), Assign(0, s, lost, m.owner(), 0)}
}

func TestALateFailoverSparesANodeThatHasComeBack(t *testing.T) {
	etcd := newCluster(t)
	a, b := join(t, etcd), join(t, etcd)
	s := b.shard(Assign(0, record.Shard{}, record.Member{}, a.owner(), 0))
	late := b.failOver(s)
	a.returns.Add(1)
	must(t, a.Check(t.Context()))
	if got := b.shard(late...); got != s {
		t.Errorf("its shard became %+v", got)
	}
	must(t, a.Check(t.Context()))
}

func TestAShardIsAssignedOnlyWithTheEndOfItsOwner(t *testing.T) {
	etcd := newCluster(t)
	a, b := join(t, etcd), join(t, etcd)
	s := b.shard(Assign(0, record.Shard{}, record.Member{}, a.owner(), 0))
	if got := b.shard(Assign(0, s, record.Member{}, b.owner(), 0)); got != s {
		t.Fatalf("a live owner's shard became %+v", got)
	}

	before := b.memberList()
	next := b.shard(b.failOver(s)...)
	if next.Owner != b.owner() || next.Epoch != 2 || next.Inherit {
		t.Fatalf("after a failover, the shard is %+v", next)
	}
	after, err := before.Refresh(t.Context(), b.Store())
	must(t, err)
	if len(after.Members) != 1 || after.Changed != next.Revision {
		t.Fatalf("the failover was at revision %d, and the member list is %+v", next.Revision, after)
	}
	if err := a.Wait(); !errors.Is(err, ErrEnded) {
		t.Fatalf("the old owner ended with %v", err)
	}
}

// Every coordinator makes the same failover, and the slowest acts on what it knew before the others did.
func TestAControllerWithOldNewsIssuesNoEpoch(t *testing.T) {
	etcd := newCluster(t)
	a, b, c := join(t, etcd), join(t, etcd), join(t, etcd)
	s := b.shard(Assign(0, record.Shard{}, record.Member{}, a.owner(), 0))
	slow := c.failOver(s)
	first := b.shard(b.failOver(s)...)
	if late := c.shard(slow...); late != first {
		t.Fatalf("%+v became %+v", first, late)
	}
}

func TestAMemberWritesOnlyWhenItsRecordChanges(t *testing.T) {
	a := join(t, newCluster(t))
	before := a.memberList()
	must(t, a.Check(t.Context()))
	if after := a.memberList(); after.Revision != before.Revision {
		t.Fatal("a check wrote to etcd")
	}
	a.draining.Store(true)
	must(t, a.Check(t.Context()))
	after, err := before.Refresh(t.Context(), a.Store())
	must(t, err)
	if !after.Members[0].Draining {
		t.Fatalf("the member list is %+v", after)
	}
}

func TestOnlyOneOutcomeOfAMoveHappens(t *testing.T) {
	etcd := newCluster(t)
	a, b := join(t, etcd), join(t, etcd)
	s := a.shard(Assign(0, record.Shard{}, record.Member{}, a.owner(), 41))
	s = a.shard(Propose(0, s, b.owner()))
	kept := a.shard(HandOver(0, s, a.owner()))
	if late := a.shard(HandOver(0, s, b.owner())); late != kept || kept.Epoch != 43 || !kept.Inherit || kept.Next.ID != "" {
		t.Fatalf("kept %+v, and then a late swap left %+v", kept, late)
	}
}

func TestAnOwnerCannotResignAndTheResignedOwnNothing(t *testing.T) {
	etcd := newCluster(t)
	a, b := join(t, etcd), join(t, etcd)
	s := b.shard(Assign(0, record.Shard{}, record.Member{}, a.owner(), 0))
	if a.Resign(t.Context()) == nil {
		t.Fatal("an owner resigned")
	}
	must(t, b.Resign(t.Context()))
	if got := a.shard(HandOver(0, s, b.owner())); got != s {
		t.Fatalf("a shard went to an ended incarnation: %+v", got)
	}
	if err := b.Apply(t.Context(), Propose(0, s, a.owner())); !errors.Is(err, ErrEnded) {
		t.Fatalf("an ended incarnation's write returned %v", err)
	}
}

func TestAnIncarnationEndsIfEtcdForgetsWhatItHasSeen(t *testing.T) {
	a := join(t, newCluster(t))
	for range 5 {
		a.draining.Store(!a.draining.Load())
		must(t, a.Check(t.Context()))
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

func TestAStoreThatRestsAsksNothingUntilItIsWokenOrTheRestIsOver(t *testing.T) {
	s := etcdtest.Store(t, newCluster(t))
	s.Rest(time.Hour)
	if believes(t, NewView(s, 2), 300*time.Millisecond) {
		t.Error("etcd was asked")
	}
	time.AfterFunc(100*time.Millisecond, s.Wake)
	if !believes(t, NewView(s, 2), time.Minute) {
		t.Error("a call was not woken")
	}
	if s.Rest(100 * time.Millisecond); !believes(t, NewView(s, 2), time.Minute) {
		t.Error("the rest did not end")
	}
}

func TestASilentMemberStopsNeitherChecksNorTheView(t *testing.T) {
	etcd := newCluster(t)
	silent, err := net.Listen("tcp", "127.0.0.1:0") // connects, and never answers
	must(t, err)
	defer silent.Close()
	a, b := join(t, etcd), join(t, etcd)
	a.store.SetMembers([]string{silent.Addr().String()})
	a.store.SetMembers([]string{silent.Addr().String(), etcd})

	s := b.shard(Assign(0, record.Shard{}, record.Member{}, b.owner(), 0))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	must(t, a.Check(ctx))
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
	s := b.shard(Assign(0, record.Shard{}, record.Member{}, b.owner(), 0))
	must(t, b.Check(t.Context()))
	now := b.memberList().Revision
	_, err = store.Hedge(t.Context(), b.store, func(ctx context.Context, conn *grpc.ClientConn) (*clientv3.CompactResponse, error) {
		resp, err := store.KV(conn).Compact(ctx, now)
		if errors.Is(err, rpctypes.ErrCompacted) {
			err = nil // by a copy of this call
		}
		return resp, err
	})
	must(t, err)

	go view.follow(t.Context(), "")
	for m, changed := view.Map(); m.Shards[0] != s; m, changed = view.Map() {
		select {
		case <-changed:
		case <-time.After(time.Minute):
			t.Fatal("the view did not catch up")
		}
	}
}

// Both foreign etcds have the same cluster ID of etcd's own, as an etcd has that is emptied and started again.
func TestAForeignEtcdIsNeitherBelievedNorWrittenTo(t *testing.T) {
	own := newCluster(t)
	empty, other := etcdtest.Start(t), etcdtest.Start(t)
	must(t, Found(t.Context(), etcdtest.Store(t, other), record.Checkpoint{Cluster: record.Cluster{ID: "d", Group: "h", Shards: 2}}))
	for range 50 { // so that its revisions would be news
		_, err := etcdtest.Store(t, other).Do(t.Context(), put(shardKey(0), record.Shard{Epoch: 99}), clientv3.OpPut(versionKey, ""))
		must(t, err)
	}
	a := join(t, own)
	for _, foreign := range []string{empty, other} {
		before, err := etcdtest.Store(t, foreign).Do(t.Context())
		must(t, err)
		a.store.SetMembers([]string{foreign})
		for what, call := range map[string]func(context.Context) error{
			"a check":   a.Check,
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
		after, err := etcdtest.Store(t, foreign).Do(t.Context())
		must(t, err)
		if after.Header.Revision != before.Header.Revision {
			t.Error("the foreign etcd was written to")
		}
	}
	a.store.SetMembers([]string{own})
	must(t, a.Check(t.Context()))
	if m, _ := a.View.Map(); m.HighestEpoch() != 0 {
		t.Errorf("the view has the foreign etcd's shards: %+v", m.Shards)
	}
}

func TestAViewTakesInNoDamageAndThenBelievesEtcdNoMore(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]clientv3.Op{
		"a deleted shard":   clientv3.OpDelete(shardKey(0)),
		"an empty shard":    clientv3.OpPut(shardKey(0), "{}"),
		"settings":          clientv3.OpPut(tablePrefix+"7", "{"),
		"the coordinators":  clientv3.OpPut(coordinatorsKey, ""),
		"the grantors":      clientv3.OpPut(chosenKey, "[]"),
		"a deleted version": clientv3.OpDelete(mapPrefix, clientv3.WithPrefix()),
	} {
		t.Run(name, func(t *testing.T) {
			etcd := newCluster(t)
			a, other := join(t, etcd), etcdtest.Store(t, etcd)
			was := a.shard(Assign(0, record.Shard{}, record.Member{}, a.owner(), 0))
			_, err := other.Do(t.Context(), damage)
			must(t, err)
			for silent, began := false, time.Now(); !silent; time.Sleep(10 * time.Millisecond) {
				if time.Since(began) > 20*time.Second {
					t.Fatal("it still believes etcd")
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				_, err := a.Store().Do(ctx, clientv3.OpGet(versionKey))
				cancel()
				silent = errors.Is(err, store.ErrNoQuorum)
			}
			if m, _ := a.View.Map(); m.Shards[0] != was {
				t.Errorf("the shard was %+v, and is %+v", was, m.Shards[0])
			}
		})
	}
}

func TestANewViewNoticesAnyRecordThatWasDeleted(t *testing.T) {
	for name, keys := range map[string][]string{
		"a table's settings":                   {tablePrefix + "7"},
		"a shard, and the note that it exists": {shardKey(0), placedKey},
	} {
		t.Run(name, func(t *testing.T) {
			a := join(t, newCluster(t))
			must(t, ChangeTable(t.Context(), a.Store(), "7", func(s *record.Settings) error { s.Budget = 70; return nil }))
			m, _ := a.View.Map()
			a.shard(Choose(m, m.Chosen.Replace([]record.Node{{Addr: "a"}})),
				Assign(0, record.Shard{}, record.Member{}, a.owner(), 0), Assign(1, record.Shard{}, record.Member{}, a.owner(), 0))
			m, _ = a.View.Map()
			a.shard(NotePlaced(m)...)
			for _, key := range keys {
				_, err := a.store.Do(t.Context(), clientv3.OpDelete(key))
				must(t, err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), CallLimit)
			defer cancel()
			if m, err := NewView(a.store.In(testCluster.Group), testCluster.Shards).Refresh(ctx); err == nil {
				t.Errorf("it believes in the settings %v and the shards %+v", m.Tables, m.Shards)
			}
		})
	}
}

// setWithoutTally writes a table's settings as a node does that ends before it has written the tally.
func setWithoutTally(t *testing.T, s *store.Store, table string) {
	_, err := s.Do(t.Context(), put(tablePrefix+table, record.Settings{Budget: 70}), clientv3.OpPut(versionKey, ""))
	must(t, err)
}

func believes(t *testing.T, v *View, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	_, err := v.Refresh(ctx)
	return err == nil
}

func TestRecordsThatAreInNoTallyNeitherRaiseAnAlarmNorHideADeletion(t *testing.T) {
	a := join(t, newCluster(t))
	var writers sync.WaitGroup
	for writer := range 8 {
		writers.Go(func() {
			for i := range 10 {
				setWithoutTally(t, a.store, strconv.Itoa(10*writer+i/2))
				if writer%2 == 0 {
					_ = a.Tally(t.Context()) // the last one counts
				}
				if !believes(t, NewView(a.store.In(testCluster.Group), 2), time.Minute) {
					t.Error("a false alarm")
					return
				}
			}
		})
	}
	writers.Wait()
	if !believes(t, a.View, time.Minute) {
		t.Fatal("a false alarm")
	}
	must(t, a.Tally(t.Context()))
	_, err := a.store.Do(t.Context(), clientv3.OpDelete(tablePrefix+"1"))
	must(t, err)
	setWithoutTally(t, a.store, "1")
	setWithoutTally(t, a.store, "1000")
	if believes(t, NewView(a.store.In(testCluster.Group), 2), time.Second) {
		t.Error("later records hide the deletion")
	}
}

// Its watch was away, and etcd has compacted the deletion.
func TestAViewNoticesADeletionThatItDidNotWatch(t *testing.T) {
	s := etcdtest.Store(t, newCluster(t))
	setWithoutTally(t, s, "7")
	v := NewView(s.In(testCluster.Group), 2)
	for _, table := range []string{"7", "8"} {
		if setWithoutTally(t, s, table); !believes(t, v, time.Minute) {
			t.Fatal("a false alarm")
		}
	}
	_, err := s.Do(t.Context(), clientv3.OpDelete(tablePrefix+"7"))
	must(t, err)
	if setWithoutTally(t, s, "9"); believes(t, v, time.Second) {
		t.Error("it still believes etcd")
	}
}

func TestTheMembersAreReadThoughTheCensusWasDeleted(t *testing.T) {
	a := join(t, newCluster(t))
	_, err := a.store.Do(t.Context(), clientv3.OpDelete(memberListKey))
	must(t, err)
	if list := a.memberList(); len(list.Members) != 1 {
		t.Errorf("the member list is %+v", list)
	}
}

// Every greeting carries the checkpoint, and each new raft group is filled from it.
func TestTablesThatWereClearedDoNotMakeACheckpointGrowWithoutEnd(t *testing.T) {
	m := Map{Version: 1_000_000, Changes: record.Changes{}}
	for table := range 30 * record.MaxTables {
		m.Changes[strconv.Itoa(table)] = record.Point{Group: "g", Revision: int64(table)}
	}
	cluster := testCluster
	cluster.Ancestors = []record.Point{{Group: "earlier", Revision: 1}}
	c := m.Checkpoint(cluster)
	if len(c.Changes) > 5*record.MaxTables {
		t.Errorf("a checkpoint without settings names %d tables", len(c.Changes))
	}
	late := record.Checkpoint{Cluster: record.Cluster{Group: "earlier"}, Revision: 2, Tables: record.Tables{"7": {Budget: 70}},
		Changes: record.Changes{"7": {Group: "earlier", Revision: 2}}}
	if lost := late.LostBy(c); len(lost) > 0 {
		t.Errorf("the settings of %v would come back, though they have been cleared", lost)
	}
}

func TestOfSeveralFoundersInAnExternalEtcdOneSucceedsWithItsOwnSettings(t *testing.T) {
	t.Parallel()
	s := etcdtest.Store(t, etcdtest.Start(t))
	_, err := s.Do(t.Context(), put(tablePrefix+"9999", record.Settings{Budget: 1})) // by one that stopped half way
	must(t, err)
	founded := make(chan *record.Checkpoint)
	for founder := range 4 {
		go func() {
			c := record.Checkpoint{Cluster: record.Cluster{ID: fmt.Sprint(founder), Group: fmt.Sprint(founder), Shards: 2}, Tables: record.Tables{}}
			for table := range 3 * batchSize {
				c.Tables[fmt.Sprint(table+founder)] = record.Settings{Budget: 10 + founder}
			}
			if FoundExternal(t.Context(), s, c) != nil {
				founded <- nil
			} else {
				founded <- &c
			}
		}()
	}
	winners := slices.DeleteFunc([]*record.Checkpoint{<-founded, <-founded, <-founded, <-founded}, func(c *record.Checkpoint) bool { return c == nil })
	if len(winners) != 1 {
		t.Fatalf("%d founders succeeded", len(winners))
	}
	c, err := ReadCheckpoint(t.Context(), s, winners[0].Cluster.ID)
	must(t, err)
	if !maps.Equal(c.Tables, winners[0].Tables) {
		t.Errorf("founder %s's cluster has the settings %v", c.Cluster.ID, c.Tables)
	}

	// A shard's record alone shows that a cluster has been here.
	_, err = s.Do(t.Context(), clientv3.OpDelete("/", clientv3.WithPrefix()))
	must(t, err)
	_, err = s.Do(t.Context(), put(shardKey(1), record.Shard{Epoch: 5}))
	must(t, err)
	if err := FoundExternal(t.Context(), s, c); !errors.Is(err, ErrOccupied) {
		t.Errorf("founding among the remains of a cluster got %v", err)
	}
}

// With enough settings, or far enough apart, the coordinators need longer than any one try may take.
func TestAFoundingGoesOnWhereItsLastTryEnded(t *testing.T) {
	t.Parallel()
	etcd := etcdtest.Store(t, etcdtest.Start(t))
	c := record.Checkpoint{Cluster: testCluster, Tables: record.Tables{}}
	for table := range 3 * batchesInWrite * batchSize {
		c.Tables[strconv.Itoa(table)] = record.Settings{Name: strings.Repeat("<", 128), Budget: 1} // JSON needs six bytes for each
	}
	f := NewFounding(c)
	writes := len(f.left)
	for tries := 1; ; tries++ {
		// This try ends with its second write.
		ctx, cancel := context.WithCancel(t.Context())
		before, err := ReadMemberList(ctx, etcd)
		must(t, err)
		go func() {
			defer cancel()
			for now := before; ctx.Err() == nil && now.Revision < before.Revision+2; {
				now, _ = ReadMemberList(ctx, etcd)
			}
		}()
		err = f.Continue(ctx, etcd)
		cancel()
		if err == nil {
			break
		} else if tries > 50*writes {
			t.Fatal(err)
		}
	}
	got, err := ReadCheckpoint(t.Context(), etcd, testCluster.ID)
	must(t, err)
	if !maps.Equal(got.Tables, c.Tables) {
		t.Errorf("etcd has the settings of %d tables, want %d", len(got.Tables), len(c.Tables))
	}
}

func TestSettingsThatKeepChangingHoldUpNoOtherWrite(t *testing.T) {
	etcd := newCluster(t)
	s := etcdtest.Store(t, etcd)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	changeSetting := func() {
		_ = ChangeTable(ctx, s, "7", func(s *record.Settings) error { s.Budget++; return nil }) // it fails only with ctx
	}
	// A node is asked for its record after it has read the map, and before it writes.
	a, err := Join(ctx, Config{Store: s, Cluster: testCluster, Self: func() record.Member { changeSetting(); return record.Member{} }})
	if err != nil {
		t.Fatal("it did not join:", err)
	}

	m, _ := a.View.Map()
	changeSetting()
	must(t, a.Apply(ctx, Choose(m, m.Chosen.Replace([]record.Node{{Addr: "a"}}))))
	must(t, a.Apply(ctx, Choose(m, m.Chosen.Replace([]record.Node{{Addr: "late"}}))))
	if m, _ = a.View.Map(); !m.Chosen.Has("a") {
		t.Errorf("the grantors are %+v", m.Chosen)
	}

	changeSetting()
	if resigned, err := a.resignAt(ctx, m); !resigned {
		t.Error("it did not resign:", err)
	}
}

func TestANodeDoesNotResignWithAShardThatItHasNotHeardOf(t *testing.T) {
	etcd := newCluster(t)
	a, b := join(t, etcd), join(t, etcd)
	s := b.shard(Assign(0, record.Shard{}, record.Member{}, b.owner(), 0))
	m, err := a.View.Refresh(t.Context())
	must(t, err)
	b.shard(HandOver(0, s, a.owner()))
	if resigned, err := a.resignAt(t.Context(), m); resigned || err != nil {
		t.Errorf("it resigned: %v, %v", resigned, err)
	}
}

func TestAPromotedStandbyIsToldWhichBranchesHaveEnded(t *testing.T) {
	etcd := newCluster(t)
	a, b := join(t, etcd), join(t, etcd)
	s := a.shard(Assign(0, record.Shard{}, record.Member{}, a.owner(), 0))
	s = a.shard(Rewrite(0, s, record.Shard{Owner: s.Owner, Epoch: s.Epoch, Standby: b.owner(), Stream: 7, Ended: "1.2.3"}))
	s = a.shard(HandOver(0, s, a.owner()))
	members := b.memberList().Members
	lost := members[slices.IndexFunc(members, func(m record.Member) bool { return m.ID == a.ID })]
	if got := b.shard(End(lost), Promote(0, s, lost, 0)); got.From != 7 || got.Ended != "1.2.3" {
		t.Errorf("the shard is %+v", got)
	}
}

// Either order is safe. To do both would promote a copy that has missed changes.
func TestAStandbyIsEitherDismissedOrPromoted(t *testing.T) {
	for _, first := range []string{"dismissed", "promoted"} {
		t.Run(first, func(t *testing.T) {
			etcd := newCluster(t)
			a, b := join(t, etcd), join(t, etcd)
			s := a.shard(Assign(0, record.Shard{}, record.Member{}, a.owner(), 0))
			s = a.shard(Rewrite(0, s, record.Shard{Owner: s.Owner, Epoch: s.Epoch, Standby: b.owner(), Stream: 7}))
			members := b.memberList().Members
			lost := members[slices.IndexFunc(members, func(m record.Member) bool { return m.ID == a.ID })]
			writes, want := [][]Change{{Dismiss(0, s, b.ID)}, {End(lost), Promote(0, s, lost, 0)}}, record.Shard{Owner: a.owner(), Epoch: 1}
			if first == "promoted" {
				slices.Reverse(writes)
				want = record.Shard{Owner: b.owner(), Epoch: 2, From: 7}
			}
			want.Revision = b.shard(writes[0]...).Revision
			if got := b.shard(writes[1]...); got != want {
				t.Errorf("the shard is %+v, want %+v", got, want)
			}
		})
	}
}
