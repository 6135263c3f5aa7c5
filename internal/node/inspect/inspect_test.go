package inspect_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// A scene is a cluster, and a client whose locks go when the test ends.
type scene struct {
	*testing.T
	api.Client
	cluster *local.Cluster
	addr    string
	client  *rowlock.Client
}

func newScene(t *testing.T, cluster *local.Cluster) *scene {
	s := &scene{T: t, cluster: cluster, addr: cluster.Seeds()[0]}
	var err error
	s.client, err = rowlock.Dial(t.Context(), cluster.Seeds(), rowlock.WithLease(time.Minute))
	s.must(err)
	t.Cleanup(func() { s.client.Close() })
	return s
}

func (s *scene) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func ints(numbers ...int64) (keys []rowlock.Key) {
	for _, n := range numbers {
		keys = append(keys, rowlock.Int(n))
	}
	return keys
}

func (s *scene) hold(label string, table rowlock.Table, keys ...int64) *rowlock.Txn {
	s.Helper()
	txn := s.client.Begin(rowlock.WithLabel(label))
	_, err := txn.Lock(s.Context(), table, rowlock.Exclusive, ints(keys...)...)
	s.must(err)
	return txn
}

// ask starts a call that will have to wait, and returns where its outcome arrives.
func (s *scene) ask(txn *rowlock.Txn, table rowlock.Table, keys ...int64) <-chan error {
	outcome := make(chan error, 1)
	go func() {
		_, err := txn.Lock(s.Context(), table, rowlock.Exclusive, ints(keys...)...)
		outcome <- err
	}()
	return outcome
}

func (s *scene) awaitWaiting(calls int) api.Waits {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), 30*time.Second)
	defer cancel()
	for ; ; time.Sleep(10 * time.Millisecond) {
		w, err := s.Waits(ctx, s.addr, api.Query{})
		s.must(err)
		if w.TotalWaiting == calls {
			// The count may have been reached while that survey was under way.
			w, err = s.Waits(ctx, s.addr, api.Query{})
			s.must(err)
			return w
		}
	}
}

func (s *scene) wantChains(w api.Waits, want string) {
	s.Helper()
	var got []string
	for _, l := range w.Links {
		got = append(got, fmt.Sprintf("%s%s/%d", strings.Repeat(">", l.Depth), l.Txn.Label, l.Behind))
	}
	if !strings.HasPrefix(strings.Join(got, " ")+" ", want+" ") {
		s.Errorf("the chains are %q, want %q", got, want)
	}
}

// tablesApart returns tables of two nodes other than the one that the scene asks, and the first one's node.
func (s *scene) tablesApart() (a, b rowlock.Table, owner int) {
	status, err := s.Status(s.Context(), s.addr)
	s.must(err)
	return rowlock.Table(status.Nodes[1].Shards[0]), rowlock.Table(status.Nodes[2].Shards[0]), 1
}

func TestInspection(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 3, Shards: 6, Budget: 4})
	for _, c := range []struct {
		name string
		run  func(*scene)
	}{
		{"locks are filtered and bounded", listLocks},
		{"a chain is followed across nodes", followChain},
		{"a link that a report left out is not taken for a root", followHiddenLink},
		{"a place in a queue is a wait too", followQueue},
		{"those that yield are shown with their obstacle", showYields},
		{"a deadlock is remembered", rememberDeadlock},
		{"top knows of waits that are over", rankKeys},
		{"bad queries are refused", refuseQueries},
		{"a sharded table's holdings are added up", sumShards},
		{"a silent node is named", nameSilentNode},
	} {
		t.Run(c.name, func(t *testing.T) { c.run(newScene(t, cluster)) })
	}
}

func listLocks(s *scene) {
	a, b, _ := s.tablesApart()
	s.hold("old", b, 15)
	big := s.hold("settlement", a, 10, 20, 30, 40, 50)
	s.hold("young", a, 60, 61)
	for _, c := range []struct {
		q     api.Query
		want  string
		total int
	}{
		{api.Query{Table: a.String()}, "settlement young", 2},
		{api.Query{Table: a.String(), Limit: 1}, "settlement", 2},
		{api.Query{Largest: true, Limit: 2}, "settlement young", 3},
		{api.Query{Key: "15", Largest: true}, "settlement old", 2}, // in the gap of one, and exact for the other
		{api.Query{Key: "55"}, "", 0},
		{api.Query{Label: "oun"}, "young", 1},
		{api.Query{Txns: []string{big.ID().String()}}, "settlement", 1},
		{api.Query{Older: time.Hour}, "", 0},
	} {
		l, err := s.Locks(s.Context(), s.addr, c.q)
		s.must(err)
		var labels []string
		for _, h := range l.Held {
			labels = append(labels, h.Txn.Label)
			if h.Txn.Label == "settlement" && (len(h.Ranges) != 1 || !h.Ranges[0].Coarsened || h.Ranges[0].String() != "[10, 50]" || h.Txn.Client == "") {
				s.Errorf("the settlement is shown as %+v", h)
			}
		}
		if got := strings.Join(labels, " "); got != c.want || l.TotalHeld != c.total {
			s.Errorf("%s: got %q of %d, want %q of %d", c.q.Encode(), got, l.TotalHeld, c.want, c.total)
		}
	}
}

func sumShards(s *scene) {
	table, keys := rowlock.Sharded(1), make([]int64, 9000)
	for i := range keys {
		keys[i] = int64(i)
	}
	s.must(s.client.SetTable(s.Context(), table, rowlock.TableSettings{ExactLimit: 10_000}))
	txn, err := s.client.Begin(), rowlock.ErrLimit
	for end := time.Now().Add(time.Minute); errors.Is(err, rowlock.ErrLimit) && time.Now().Before(end); { // until every owner knows the limit
		_, err = txn.Lock(s.Context(), table, rowlock.Exclusive, ints(keys...)...)
	}
	s.must(err)
	_, err = txn.LockRange(s.Context(), table, rowlock.Shared, rowlock.Int(-9), rowlock.Int(-5))
	s.must(err)
	s.hold("short", table, 9000)
	l, err := s.Locks(s.Context(), s.addr, api.Query{Table: table.String(), Largest: true, Limit: 2})
	if s.must(err); len(l.Held) != 2 || l.TotalHeld != 2 {
		s.Fatalf("got %d of %d holdings", len(l.Held), l.TotalHeld)
	}
	if h := l.Held[0]; h.Shards != s.client.Shards() || h.Exclusive != 9000 || h.Entries != 9002 || len(h.Ranges) != 1 || h.Bounds.String() != "[-9, 8999]" {
		s.Errorf("the settlement is shown as %+v", h)
	}
}

func followChain(s *scene) {
	a, b, _ := s.tablesApart()
	s.hold("root", a, 10, 20, 30, 40, 50)
	s.ask(s.hold("middle", b, 1), a, 25)
	s.ask(s.hold("leaf", b, 2), b, 1)
	s.hold("lesser", b, 7)
	s.ask(s.hold("other", b, 8), b, 7)
	w := s.awaitWaiting(3)
	s.wantChains(w, "root/2 >middle/1 >>leaf/0 lesser/1 >other/0")
	if !w.Links[1].Wait.Gap || w.Links[1].Wait.Keys.String() != "25" || w.Links[2].Wait.Gap {
		s.Errorf("only the first wait is for a gap, at key 25: %+v, %+v", w.Links[1].Wait, w.Links[2].Wait)
	}
	w, err := s.Waits(s.Context(), s.addr, api.Query{Label: "leaf"})
	s.must(err)
	s.wantChains(w, "root/2 >middle/1 >>leaf/0")
	if len(w.Links) != 3 {
		s.Errorf("the filter left %d links", len(w.Links))
	}
}

// The middle waits behind a crowd, and so is not among the waits that its node reports. Yet it blocks more than the root does.
func followHiddenLink(s *scene) {
	a, b, _ := s.tablesApart()
	s.hold("root", a, 1)
	middle := s.hold("middle", b, 1)
	for range 100 {
		s.ask(s.client.Begin(), a, 1)
		s.ask(s.client.Begin(), b, 1)
		s.ask(s.client.Begin(), b, 1)
	}
	s.awaitWaiting(300)
	s.ask(middle, a, 1)
	w := s.awaitWaiting(301)
	s.wantChains(w, "root/301 >middle/200")
	if len(w.Links) > api.DefaultLimit || w.Links[0].Unsure {
		s.Errorf("%d links, from %+v", len(w.Links), w.Links[0])
	}
}

// The second reader holds nothing, so it may not pass the writer.
// queueBehindAYoungLock sets its scene again if the machine was so slow that the lock has turned long. All are then shown right behind that.
func (s *scene) queueBehindAYoungLock() api.Waits {
	a, _, _ := s.tablesApart()
	for first := time.Now(); ; s.awaitWaiting(0) {
		root, writer, reader := s.client.Begin(rowlock.WithLabel("root")), s.hold("writer", a, 8), s.client.Begin(rowlock.WithLabel("reader"))
		began := time.Now()
		_, err := root.Lock(s.Context(), a, rowlock.Shared, rowlock.Int(1))
		s.must(err)
		s.ask(writer, a, 1)
		s.awaitWaiting(1)
		go reader.Lock(s.Context(), a, rowlock.Shared, rowlock.Int(1))
		if w := s.awaitWaiting(2); time.Since(began) < wire.LongAfter || time.Since(first) > time.Minute {
			return w
		}
		for _, txn := range []*rowlock.Txn{reader, writer, root} {
			s.must(txn.Release(s.Context()))
		}
	}
}

func followQueue(s *scene) {
	w := s.queueBehindAYoungLock()
	s.wantChains(w, "root/2 >writer/1 >>reader/0")
	if len(w.Links) != 3 || w.Links[1].Wait.Queued || !w.Links[2].Wait.Queued {
		s.Errorf("no holder is in the reader's way, so its wait alone is only a place in a queue: %+v", w.Links)
	}
}

func showYields(s *scene) {
	a, b, _ := s.tablesApart()
	settlement := s.hold("settlement", a, 10, 20, 30, 40, 50)
	impatient, giveUp := context.WithCancel(s.Context())
	defer giveUp()
	for i := range int64(5) {
		ctx := s.Context()
		if i < 2 {
			ctx = impatient
		}
		localtest.Yield(ctx, s, s.client, fmt.Sprint("refund ", i), b, a, rowlock.Int(i), rowlock.Int(25))
	}
	await := func(yielded int) (w api.Waits) {
		s.Helper()
		for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
			w = s.awaitWaiting(0)
			if yielded == 0 && len(w.Links) == 0 || len(w.Links) == 1 && w.Links[0].Yielded == yielded {
				return w
			} else if time.Since(start) > 30*time.Second {
				s.Fatalf("want %d that have yielded, and got %+v", yielded, w.Links)
			}
		}
	}
	w := await(5)
	s.wantChains(w, "settlement/0")
	if len(w.Yields) != 5 {
		s.Fatalf("got %+v", w.Yields)
	}
	y := w.Yields[0]
	if y.Stuck.Label != "refund 4" || y.Stuck.Holder != settlement.ID().String() || y.Stuck.Table != a.String() || y.Stuck.Keys.String() != "25" ||
		y.HeldUp.Label != "payment" || y.HeldUp.Holder != y.Stuck.Waiter || y.HeldUp.Table != b.String() || y.HeldUp.Keys.String() != "4" {
		s.Errorf("the latest yield is %+v", y)
	}
	w, err := s.Waits(s.Context(), s.addr, api.Query{Label: "refund 2"})
	s.must(err)
	if len(w.Yields) != 1 || len(w.Links) != 0 {
		s.Errorf("the filter left %+v", w)
	}
	giveUp()
	await(3)
	s.must(settlement.Release(s.Context()))
	await(0)
}

func rememberDeadlock(s *scene) {
	a, b, _ := s.tablesApart()
	large, small := s.hold("large", a, 1, 2), s.hold("small", b, 3)
	s.ask(large, b, 3)
	if err := <-s.ask(small, a, 1); !errors.Is(err, rowlock.ErrDeadlock) {
		s.Fatal(err)
	}
	list, err := s.Deadlocks(s.Context(), s.addr, api.Query{Table: b.String()})
	s.must(err)
	if len(list.Deadlocks) != 1 {
		s.Fatalf("got %+v", list)
	}
	if d := list.Deadlocks[0]; d.Length != 2 || d.Cycle[0].Waiter != small.ID().String() || d.Cycle[1].Label != "large" {
		s.Errorf("got %+v", d)
	}
	list, err = s.Deadlocks(s.Context(), s.addr, api.Query{Label: "nobody"})
	if err != nil || len(list.Deadlocks) != 0 {
		s.Errorf("got %+v, %v", list, err)
	}
}

func rankKeys(s *scene) {
	const table = 601 // no other test has waited here
	// Counts are exact only for the first 32 waits of each 100 ms, and an earlier test may just have used those up.
	time.Sleep(100 * time.Millisecond)
	holder := s.hold("holder", table, 1, 2)
	var outcomes []<-chan error
	for _, key := range []int64{1, 2, 2, 2} {
		txn := s.client.Begin()
		outcomes = append(outcomes, s.ask(txn, table, key))
		s.awaitWaiting(len(outcomes))
		defer txn.Release(s.Context())
	}
	s.must(holder.Release(s.Context()))
	s.awaitWaiting(2) // the last two, behind the second
	top, err := s.Top(s.Context(), s.addr, api.Query{Table: "601"})
	s.must(err)
	var got []string
	for _, k := range top.Keys {
		got = append(got, fmt.Sprintf("%s: %d now, %d lately", k.Keys, k.Waiting, k.Recent))
	}
	if want := []string{"2: 2 now, 3 lately", "1: 0 now, 1 lately"}; !slices.Equal(got, want) {
		s.Errorf("got %q, want %q", got, want)
	}

	// A range that grows stays one row.
	growing := s.hold("growing", table+1, 10, 20, 30, 40, 50)
	s.ask(s.client.Begin(), table+1, 15)
	s.awaitWaiting(3)
	s.must(<-s.ask(growing, table+1, 60, 70, 80, 90, 99))
	top, err = s.Top(s.Context(), s.addr, api.Query{Table: "602"})
	s.must(err)
	if len(top.Keys) != 1 || top.Keys[0].Keys.String() != "[10, 99]" || top.Keys[0].Waiting != 1 || top.Keys[0].Recent != 1 {
		s.Errorf("got %+v", top.Keys)
	}
	s.must(growing.Release(s.Context()))

	a, b, _ := s.tablesApart()
	s.must(<-s.ask(s.hold("spread", a, 1, 2, 3), b, 1, 2, 3, 4, 5, 6))
	top, err = s.Top(s.Context(), s.addr, api.Query{Limit: 2})
	s.must(err)
	if len(top.Txns) != 2 || top.Txns[0].Locked != 9 || top.Txns[0].Entries != 5 || top.Txns[0].Table != b.String() {
		s.Errorf("the largest has 9 keys on two nodes, in 5 entries: %+v", top.Txns)
	}
}

func refuseQueries(s *scene) {
	for _, q := range []api.Query{{Table: "x"}, {Txns: []string{"17"}}, {Limit: api.MaxLimit + 1}} {
		_, err := s.Waits(s.Context(), s.addr, q)
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Status != http.StatusBadRequest {
			s.Errorf("%s: %v", q.Encode(), err)
		}
	}
}

func nameSilentNode(s *scene) {
	_, b, silent := s.tablesApart()
	s.hold("elsewhere", b, 1)
	s.ask(s.client.Begin(), b, 1)
	s.awaitWaiting(1)
	s.must(s.cluster.Signal(silent, syscall.SIGSTOP))
	defer s.cluster.Kill(silent)
	w, err := s.Waits(s.Context(), s.addr, api.Query{})
	s.must(err)
	if !slices.Equal(w.Unanswered, []string{"n1"}) || len(w.Links) != 2 || !w.Links[0].Unsure {
		s.Errorf("the root may be waiting on n1, which is silent: got %+v", w)
	}
}
