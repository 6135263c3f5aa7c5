package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	"rowlock"
	members "rowlock/internal/core/deadlock"
	"rowlock/internal/net/certs"
	"rowlock/internal/net/certs/certstest"
	"rowlock/internal/node/callers"
	"rowlock/internal/node/gateway"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// listen runs a gateway to the shared cluster in this process, beside what mux has already. It has TLS unless folder is nil.
func listen(t testing.TB, mux *http.ServeMux, folder *certs.Folder) (_ *callers.Frontend, addr string) {
	return listenWithMemory(t, mux, folder, 1<<30)
}

func listenWithMemory(t testing.TB, mux *http.ServeMux, folder *certs.Folder, lockMemory int64) (_ *callers.Frontend, addr string) {
	g := gateway.New(gateway.Config{Seeds: shared.Seeds()})
	g.Mount(mux)
	front := callers.New(callers.Config{LockMemory: lockMemory, Certs: folder, Handler: mux, Essential: gateway.Serves, Shortcuts: gateway.Shortcuts("")})
	l := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	go front.Serve(l)
	t.Cleanup(func() {
		g.Close()
		l.Close()
		front.Close(0)
	})
	return front, l.Addr().String()
}

// listenWithHogs is listen for a gateway whose turns can all be taken, for a time. The context says when that is over.
func listenWithHogs(t *testing.T) (addr string, hog func(time.Duration) context.Context) {
	return listenWithHogsAndMemory(t, 1<<30)
}

// slowProcedure counts as a request about locks. A gateway with hogs serves at most 500 a second, and needs next to no CPU for them.
const slowProcedure = "/" + pb.LocksName + "/Slow"

func listenWithHogsAndMemory(t *testing.T, lockMemory int64) (addr string, hog func(time.Duration) context.Context) {
	mux, taken := http.NewServeMux(), make(chan struct{})
	hogging, stop := context.WithCancel(t.Context())
	mux.HandleFunc("/hog", func(_ http.ResponseWriter, r *http.Request) {
		callers.ChargeOf(r.Context()).TakeTurn()
		select {
		case taken <- struct{}{}:
		case <-hogging.Done():
		}
		<-hogging.Done()
	})
	turns := max(1, runtime.GOMAXPROCS(0)-1)
	mux.HandleFunc(slowProcedure, func(_ http.ResponseWriter, r *http.Request) {
		callers.ChargeOf(r.Context()).TakeTurn()
		time.Sleep(time.Duration(turns) * 2 * time.Millisecond)
	})
	t.Cleanup(stop)
	_, addr = listenWithMemory(t, mux, nil, lockMemory)
	return addr, func(howLong time.Duration) context.Context {
		for range turns {
			go h2c(t).Get("http://" + addr + "/hog")
			<-taken
		}
		time.AfterFunc(howLong, stop)
		return hogging
	}
}

// One stream carries any number of questions. Outside the turns, hundreds of streams would keep the node from renewing its lease.
func TestEachQuestionOfReflectionWaitsForATurn(t *testing.T) {
	t.Parallel()
	addr, hog := listenWithHogs(t)
	stream := grpcreflect.NewClient(h2c(t), "http://"+addr, connect.WithGRPC()).NewStream(t.Context())
	defer stream.Close()
	must(stream.ListServices())(t)
	hogging := hog(500 * time.Millisecond)
	must(stream.ListServices())(t)
	if hogging.Err() == nil {
		t.Fatal("a question was answered while others had all the turns")
	}
}

// Others have the cores, so the node is slow to read a burst. The KeepAlives that follow it on its connection lie unread.
func TestTimeInWhichTheNodeDoesNotReadIsNotItsCallersSilence(t *testing.T) {
	t.Parallel()
	const lease = 3 * time.Second
	addr, hog := listenWithHogs(t)
	locks, table := locksAt(t, addr), newTable()
	txn := begin(t, locks, uint32(lease.Milliseconds()))
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
	hog(lease + time.Second)
	var burst sync.WaitGroup
	for range 200 {
		burst.Go(func() { _, _ = locks.Begin(t.Context(), &pb.BeginRequest{}) })
	}
	trusted := renew(t, locks, txn)
	must(locks.Validate(soon(t), &pb.ValidateRequest{Txn: txn}))(t)
	burst.Wait()
	wantAfterTrust(t, rival(t, native(t, shared).Begin(), table, 1)(), trusted) // now that it is silent
}

func TestAKeepAliveIsWaitedForOnAnyConnectionThatItsTransactionHasUsed(t *testing.T) {
	t.Parallel()
	const lease = 3 * time.Second
	addr, hog := listenWithHogs(t)
	var pool [2]pb.LocksClient
	for i := range pool {
		pool[i] = pb.NewLocksClient(&http.Client{Transport: &http.Transport{MaxConnsPerHost: 1}}, "http://"+addr)
	}
	txn := begin(t, pool[0], uint32(lease.Milliseconds()))
	must(pool[1].Lock(soon(t), exclusive(txn, newTable(), 1)))(t)
	hog(lease + 500*time.Millisecond)
	if ended := must(pool[0].KeepAlive(soon(t), &pb.KeepAliveRequest{Txns: []string{txn}}))(t).Renewals[0].Ended; ended != "" {
		t.Fatal(ended)
	}
}

// The burst is more than the sockets hold, so the KeepAlives would wait inside net/http, which answers the node's ping before it writes them.
func TestACallerKeepsItsLeaseThoughItsLibraryQueuesItsKeepAlivesBehindABurst(t *testing.T) {
	keepAliveBehindABurst(t, 1<<30, paddedBurst{pb.LocksBeginProcedure, 3500, 7 << 10}, time.Second)
}

// The smallest node has room for 8 of its 28 MB. The rest takes it over a second on the fastest machine, and not much longer on a slow one.
func TestACallerKeepsItsLeaseBehindABurstThatTheNodeHasNoRoomFor(t *testing.T) {
	suite.Long(t)
	keepAliveBehindABurst(t, 0, paddedBurst{slowProcedure, 1000, 28 << 10}, time.Second)
}

func TestACallerKeepsItsLeaseThoughTheNodeIsSlowToCatchUpWithItsBurst(t *testing.T) {
	suite.KnownIssueByTiming(t)
	keepAliveBehindABurst(t, 0, paddedBurst{pb.LocksBeginProcedure, 20_000, 7 << 10}, 12*time.Second)
}

type paddedBurst struct {
	procedure           string
	requests, bytesEach int
}

func keepAliveBehindABurst(t *testing.T, lockMemory int64, burst paddedBurst, stallsPastLease time.Duration) {
	const lease = 3 * time.Second
	addr, hog := listenWithHogsAndMemory(t, lockMemory)
	web := h2c(t)
	locks := pb.NewLocksClient(web, "http://"+addr, connect.WithGRPC())
	txn := begin(t, locks, uint32(lease.Milliseconds()))
	must(locks.Lock(soon(t), exclusive(txn, newTable(), 1)))(t)
	stall := hog(lease + stallsPastLease)
	var asking sync.WaitGroup
	padding := strings.Repeat("~", burst.bytesEach)
	for range burst.requests {
		asking.Go(func() {
			r, _ := http.NewRequestWithContext(t.Context(), "POST", "http://"+addr+burst.procedure, strings.NewReader("{}"))
			r.Header = http.Header{"Content-Type": {"application/json"}, "Padding": {padding}}
			if answer, err := web.Do(r); err == nil {
				answer.Body.Close()
			}
		})
	}
	time.Sleep(lease / 3)
	for range lease / (100 * time.Millisecond) {
		asking.Go(func() { _, _ = locks.KeepAlive(t.Context(), &pb.KeepAliveRequest{Txns: []string{txn}}) })
		time.Sleep(100 * time.Millisecond)
	}
	<-stall.Done()
	must(locks.Validate(soon(t), &pb.ValidateRequest{Txn: txn}))(t)
	asking.Wait()
}

// sendKeepAliveLate sends a KeepAlive's head, and its body when the function that it returns is called.
func sendKeepAliveLate(t *testing.T, web *http.Client, addr, txn string) (finish func() string) {
	body, rest := io.Pipe()
	t.Cleanup(func() { rest.Close() })
	answer := make(chan []byte, 1)
	go func() {
		defer close(answer)
		if response, err := web.Post("http://"+addr+pb.LocksKeepAliveProcedure, "application/json", body); err == nil {
			defer response.Body.Close()
			text, _ := io.ReadAll(response.Body)
			answer <- text
		}
	}()
	must(io.WriteString(rest, `{"txns":`))(t)
	return func() string {
		fmt.Fprintf(rest, `[%q]}`, txn)
		rest.Close()
		return string(<-answer)
	}
}

// Some libraries send the headers of a whole burst before its bodies, and those then wait for the window that the burst has taken.
func TestAKeepAliveWhoseBodyIsOvertakenIsNotTakenForHandled(t *testing.T) {
	t.Parallel()
	const lease = 3 * time.Second
	addr, hog := listenWithHogs(t)
	web := h2c(t)
	locks := pb.NewLocksClient(web, "http://"+addr, connect.WithGRPC())
	txn := begin(t, locks, uint32(lease.Milliseconds()))
	finish := sendKeepAliveLate(t, web, addr, txn)
	begin(t, locks, 0)
	hog(2 * lease)
	go locks.Begin(t.Context(), &pb.BeginRequest{})
	time.Sleep(lease + 500*time.Millisecond)
	if answer := finish(); answer != `{"renewals":[{}]}` {
		t.Fatalf("the KeepAlive was answered with %q", answer)
	}
}

// Here the window really is taken, by a body that is not read for longer than a lease. The node has nothing else to do for the KeepAlive.
func TestAKeepAliveWhoseBodyHasNoWindowIsWaitedFor(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	const lease = 3 * time.Second
	addr, hog := listenWithHogs(t)
	web := h2c(t)
	locks := pb.NewLocksClient(web, "http://"+addr, connect.WithGRPC())
	txn := begin(t, locks, uint32(lease.Milliseconds()))
	finish := sendKeepAliveLate(t, web, addr, txn)
	begin(t, locks, 0)
	hog(lease + time.Second)
	go web.Post("http://"+addr+"/hog", "", bytes.NewReader(make([]byte, 1<<20)))
	time.Sleep(lease / 3)
	if answer := finish(); answer != `{"renewals":[{}]}` {
		t.Fatalf("the KeepAlive was answered with %q", answer)
	}
}

func TestACallerThatStopsHalfwayThroughAKeepAliveLosesItsLocks(t *testing.T) {
	t.Parallel()
	for name, web := range map[string]*http.Client{"HTTP/2": h2c(t), "HTTP/1": {Transport: &http.Transport{MaxConnsPerHost: 1}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			addr, table := shared.Nodes()[0].HTTP, newTable()
			locks := pb.NewLocksClient(web, "http://"+addr)
			txn := begin(t, locks, 3000)
			must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
			sendKeepAliveLate(t, web, addr, txn)
			rival(t, native(t, shared).Begin(), table, 1)()
		})
	}
}

// The caller stops just after a KeepAlive whose answer is larger than its window. The node waits 10 s for that to be read.
func TestACallerThatLeavesAnAnswerUnreadLosesItsLocksAfterItsLease(t *testing.T) {
	t.Parallel()
	web, addr, table := h2c(t), shared.Nodes()[0].HTTP, newTable()
	web.Transport.(*http.Transport).HTTP2.MaxReceiveBufferPerStream = 1 << 10
	locks := pb.NewLocksClient(web, "http://"+addr)
	txn := begin(t, locks, 3000)
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
	body := fmt.Sprintf(`{"txns":[%q%s]}`, txn, strings.Repeat(`,""`, 2000))
	answer := must(web.Post("http://"+addr+pb.LocksKeepAliveProcedure, "application/json", strings.NewReader(body)))(t)
	defer answer.Body.Close()
	if stopped := time.Now(); rival(t, native(t, shared).Begin(), table, 1)().Sub(stopped) > 8*time.Second {
		t.Error("its locks lasted until its connection was closed")
	}
}

// Behind a proxy, the connection of a caller that has died carries others' work, and always has a request that waits for a turn.
func TestADeadCallerOnABusyConnectionLosesItsLocksAfterItsLease(t *testing.T) {
	dieOnABusyConnection(t, 8, false, 0)
}

func TestADeadCallerLosesItsLocksThoughNobodyBeginsOnItsBusyConnection(t *testing.T) {
	dieOnABusyConnection(t, 0, false, 0)
}

func TestADeadCallerLosesItsLocksThoughItLeftHalfAKeepAliveOnItsBusyConnection(t *testing.T) {
	dieOnABusyConnection(t, 0, true, 0)
}

// Many windows' worth of bodies pass meanwhile, but never most of one at once.
func TestHalfAKeepAliveIsGivenUpThoughOthersRequestsHaveBodies(t *testing.T) {
	suite.Long(t)
	dieOnABusyConnection(t, 0, true, 8<<10/runtime.GOMAXPROCS(0))
}

func TestHalfAKeepAliveIsGivenUpThoughOthersBodiesAlwaysFillTheWindow(t *testing.T) {
	dieOnABusyConnection(t, 0, true, 64<<10/runtime.GOMAXPROCS(0))
}

// The node never finds this connection's socket empty, so only the answer to a ping shows that it hides no renewal.
func TestADeadCallerLosesItsLocksThoughItsConnectionIsNeverReadToTheEnd(t *testing.T) {
	t.Parallel()
	_, addr := listen(t, http.NewServeMux(), nil)
	proxy, table := h2c(t), newTable()
	locks := pb.NewLocksClient(proxy, "http://"+addr, connect.WithGRPC())
	txn := begin(t, locks, 3000)
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
	for range 100 { // each is a step, and a caller gets 200 of those a second
		go func() {
			for t.Context().Err() == nil {
				if answer, err := proxy.Get("http://" + addr + "/nothing"); err == nil {
					answer.Body.Close()
				}
			}
		}()
	}
	rival(t, native(t, shared).Begin(), table, 1)()
}

// listenWithWork is listen for a gateway at which work takes a turn of 20 ms, and then reads its body.
func listenWithWork(t *testing.T) (addr string, work func(_ *http.Client, bodyBytes int)) {
	mux := http.NewServeMux()
	mux.HandleFunc("/compute", func(_ http.ResponseWriter, r *http.Request) {
		callers.ChargeOf(r.Context()).TakeTurn()
		time.Sleep(20 * time.Millisecond)
		callers.ChargeOf(r.Context()).EndTurn()
		_, _ = io.Copy(io.Discard, r.Body)
	})
	_, addr = listen(t, mux, nil)
	return addr, func(proxy *http.Client, bodyBytes int) {
		r, _ := http.NewRequest("GET", "http://"+addr+"/compute", bytes.NewReader(make([]byte, bodyBytes)))
		if answer, err := proxy.Do(r); err == nil {
			answer.Body.Close()
		}
	}
}

// repeat calls f from so many goroutines until the test ends.
func repeat(t *testing.T, goroutines int, f func()) {
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	for range goroutines {
		load.Go(func() {
			for t.Context().Err() == nil {
				f()
			}
		})
	}
}

func dieOnABusyConnection(t *testing.T, beginners int, halfway bool, bodyBytes int) {
	addr, work := listenWithWork(t)
	ctx, proxy, table := t.Context(), h2c(t), newTable()
	locks := pb.NewLocksClient(proxy, "http://"+addr, connect.WithGRPC())
	txn := begin(t, locks, 3000)
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
	trusted := renew(t, locks, txn)
	if halfway {
		sendKeepAliveLate(t, proxy, addr, txn)
	}
	repeat(t, 4*runtime.GOMAXPROCS(0), func() { work(proxy, bodyBytes) })
	repeat(t, beginners, func() {
		if begun, err := locks.Begin(ctx, &pb.BeginRequest{}); err == nil {
			_, _ = locks.KeepAlive(ctx, &pb.KeepAliveRequest{Txns: []string{begun.Txn}})
			_, _ = locks.Release(ctx, &pb.ReleaseRequest{Txn: begun.Txn})
		}
	})
	wantAfterTrust(t, rival(t, native(t, shared).Begin(), table, 1)(), trusted)
}

// Each KeepAlive takes longer than the lease to get through, and its body races with the others' for the window.
func TestALiveCallerKeepsItsLeaseThoughOthersBodiesAlwaysFillTheWindow(t *testing.T) {
	suite.Long(t)
	addr, work := listenWithWork(t)
	proxy := h2c(t)
	locks := pb.NewLocksClient(proxy, "http://"+addr, connect.WithGRPC())
	txn := begin(t, locks, 500)
	repeat(t, 30*runtime.GOMAXPROCS(0), func() { work(proxy, 64<<10/runtime.GOMAXPROCS(0)) })
	for range 3 {
		renew(t, locks, txn)
	}
}

func inUse() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // for what pools keep
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc + m.StackInuse)
}

// listenAsSmallest is listen for the smallest node, whose links to six owners have TLS. Its callers are told apart by their addresses.
func listenAsSmallest(t *testing.T) (_ *callers.Frontend, caller func(n int) pb.LocksClient) {
	return listenAsSmallestOf(t, 6)
}

func listenAsSmallestOf(t *testing.T, owners int) (_ *callers.Frontend, caller func(n int) pb.LocksClient) {
	cluster := localtest.Start(t, local.Config{Nodes: owners, TLS: true})
	g, mux := gateway.New(gateway.Config{Seeds: cluster.Seeds()[:1], Options: []rowlock.Option{rowlock.WithCerts(cluster.Certs("client"))}}), http.NewServeMux()
	g.Mount(mux)
	front, l := callers.New(callers.Config{Handler: mux, Essential: gateway.Serves, Shortcuts: gateway.Shortcuts("")}), must(net.Listen("tcp", "127.0.0.1:0"))(t)
	go front.Serve(l)
	t.Cleanup(func() {
		g.Close()
		l.Close()
		front.Close(0)
	})
	return front, func(n int) pb.LocksClient {
		from := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, 0, byte(1+n))}}
		return pb.NewLocksClient(&http.Client{Transport: &http.Transport{DialContext: from.DialContext, DisableKeepAlives: true}}, "http://"+l.Addr().String())
	}
}

// Its room of 8 MiB would be spent on 15 callers if each paid for every owner. And it must not all go on links.
func TestACallerPaysOnlyForTheOwnersThatItUsesAndLinksLeaveRoomForTransactions(t *testing.T) {
	suite.Long(t)
	_, caller := listenAsSmallest(t)
	served := 0
	for ; ; served++ {
		begun, err := caller(served).Begin(soon(t), &pb.BeginRequest{LeaseMs: 10 * minute})
		if err == nil {
			_, err = caller(served).Lock(soon(t), exclusive(begun.Txn, 1, int64(served)))
		}
		if err != nil {
			wantCode(t, err, connect.CodeResourceExhausted)
			break
		}
	}
	if served < 20 {
		t.Errorf("only %d callers of one table were served", served)
	}
	for n := range 300 {
		must(caller(n%served).Lock(soon(t), exclusive(begin(t, caller(n%served), 10*minute), 1, int64(1000+n))))(t)
	}
}

// There is room for more than ten callers that use every owner. Twenty go through the same tables in step, and each leaves when it is refused.
func TestSomeCallersAreServedThoughTooManyStartTogether(t *testing.T) {
	_, caller := listenAsSmallest(t)
	txns := map[int]string{}
	for n := range 20 {
		txns[n] = begin(t, caller(n), 10*minute)
	}
	for table := range uint64(64) {
		for n, txn := range txns {
			if _, err := caller(n).Lock(soon(t), exclusive(txn, 1+table, int64(n))); err != nil {
				wantCode(t, err, connect.CodeResourceExhausted)
				must(caller(n).Release(soon(t), &pb.ReleaseRequest{Txn: txn}))(t)
				delete(txns, n)
			}
		}
	}
	if len(txns) < 10 {
		t.Errorf("%d of 20 callers were served", len(txns))
	}
}

// All are refused, if at all, before any has released. So nothing can be reclaimed.
func TestOneCallerIsServedThoughAllWhoStartTogetherKeepWhatTheyHave(t *testing.T) {
	suite.Long(t)
	startTogetherAndKeep(t, 6)
}

func TestOneCallerIsServedThoughAllWhoStartTogetherUseManyOwners(t *testing.T) {
	suite.Long(t)
	startTogetherAndKeep(t, 16)
}

func startTogetherAndKeep(t *testing.T, owners int) {
	_, caller := listenAsSmallestOf(t, owners)
	txns := map[int]string{}
	for n := range 25 {
		txns[n] = begin(t, caller(n), 10*minute)
	}
	for table := range uint64(64) {
		for n, txn := range txns {
			if _, err := caller(n).Lock(soon(t), exclusive(txn, 1+table, int64(n))); err != nil {
				wantCode(t, err, connect.CodeResourceExhausted)
				delete(txns, n)
			}
		}
	}
	if len(txns) == 0 {
		t.Error("none of 25 callers was served")
	}
}

// Twenty callers use every owner in turn, which is more than fit at once. Each keeps one lock throughout, so none is ever idle.
func TestOnlyTheLinksThatHaveNoLocksAreReclaimed(t *testing.T) {
	suite.Long(t)
	_, caller := listenAsSmallest(t)
	var lasting []string
	for n := range 20 {
		lasting = append(lasting, begin(t, caller(n), 10*minute))
		must(caller(n).Lock(soon(t), exclusive(lasting[n], uint64(100+n), 1)))(t)
	}
	for n := range 2 * len(lasting) {
		locks := caller(n % len(lasting))
		txn := begin(t, locks, 10*minute)
		must(locks.LockTable(soon(t), &pb.LockTableRequest{Txn: txn, Table: 1, Sharded: true, Mode: pb.Mode_EXCLUSIVE}))(t)
		must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: txn}))(t)
	}
	for n, txn := range lasting {
		must(caller(n).Validate(soon(t), &pb.ValidateRequest{Txn: txn}))(t)
	}
}

// A fresh node has room for twenty callers of one table. Here they are given the idle clients of callers that used every owner.
func TestACallerDoesNotPayForTheOwnersThatAnEarlierCallerUsed(t *testing.T) {
	_, caller := listenAsSmallest(t)
	var earlier []string
	for n := range 13 {
		earlier = append(earlier, begin(t, caller(100+n), 10*minute))
		must(caller(100+n).LockTable(soon(t), &pb.LockTableRequest{Txn: earlier[n], Table: 1, Sharded: true, Mode: pb.Mode_SHARED}))(t)
	}
	for n, txn := range earlier {
		must(caller(100+n).Release(soon(t), &pb.ReleaseRequest{Txn: txn}))(t)
	}
	for n := range 20 {
		must(caller(n).Lock(soon(t), exclusive(begin(t, caller(n), 10*minute), 1, int64(n))))(t)
	}
}

// Callers take locks at every owner, under TLS, until the smallest node refuses one. Then all but one leave.
func TestCallersClientsStayWithinTheirRoomAndGiveItBack(t *testing.T) {
	suite.Long(t)
	front, caller := listenAsSmallest(t)
	lockEverywhere := func(locks pb.LocksClient, txn string) error {
		return second(locks.LockTable(soon(t), &pb.LockTableRequest{Txn: txn, Table: 1, Sharded: true, Mode: pb.Mode_SHARED}))
	}
	before, served := inUse(), 0
	var open []func()
	var silent []string
	for ; served < 250; served++ {
		locks := caller(served)
		begun, err := locks.Begin(soon(t), &pb.BeginRequest{LeaseMs: 10 * minute})
		if err == nil {
			if err = lockEverywhere(locks, begun.Txn); err != nil {
				must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: begun.Txn}))(t)
			}
		}
		if err != nil {
			wantCode(t, err, connect.CodeResourceExhausted)
			break
		}
		open = append(open, func() {
			must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: begun.Txn}))(t)
			silent = append(silent, begin(t, locks, 500))
		})
	}
	charged, limit := front.HTTPMemory()
	if grown := inUse() - before; grown > limit/4 || served < 10 {
		t.Fatalf("%d callers take %d KiB, are charged %d, and may have %d", served, grown>>10, charged>>10, limit/4>>10)
	}
	for _, leave := range open[:len(open)-1] {
		leave()
	}
	localtest.Eventually(t, "the next caller is served", func() bool {
		begun, err := caller(served).Begin(soon(t), &pb.BeginRequest{})
		return err == nil && lockEverywhere(caller(served), begun.Txn) == nil
	})
	localtest.Eventually(t, "the idle clients are closed", func() bool {
		left, _ := front.HTTPMemory()
		return left < 2*charged/int64(served)
	})
	// An aborted transaction that was still remembered would keep the memory of its client.
	if err := second(caller(0).Validate(soon(t), &pb.ValidateRequest{Txn: silent[0]})); !strings.Contains(fmt.Sprint(err), "does not know") {
		t.Errorf("a transaction of a client that has been closed gets: %v", err)
	}
}

// The first attempt has locked more keys than the other member of the cycle, and the retry alone has not.
func TestARetryKeepsItsWeightThoughItsCallersClientHasBeenClosed(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	front, addr := listen(t, http.NewServeMux(), nil)
	locks := pb.NewLocksClient(&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, "http://"+addr)
	table, other, first := newTable(), native(t, shared).Begin(), begin(t, locks, 3000)
	must(locks.Lock(soon(t), exclusive(first, newTable(), 1, 2, 3)))(t)
	localtest.Eventually(t, "its lease runs out, and then its client is closed", func() bool {
		used, _ := front.HTTPMemory()
		return used == 0
	})
	must(other.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(1), rowlock.Int(2)))(t)
	retry := must(locks.Begin(soon(t), &pb.BeginRequest{LeaseMs: minute, RetryOf: first}))(t).Txn
	must(locks.Lock(soon(t), exclusive(retry, table, 3)))(t)
	go other.Lock(t.Context(), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(3))
	must(locks.Lock(soon(t), exclusive(retry, table, 1)))(t)
}

// Each caller has a client in the gateway, and that has a link to every owner that it has used. Here there are only two owners.
func TestTheLinksOfCallersClientsAreCharged(t *testing.T) {
	front, addr := listen(t, http.NewServeMux(), nil)
	before, tables := inUse(), []uint64{newTable(), newTable(), newTable(), newTable()}
	for n := range 200 {
		from := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, 0, byte(1+n))}}
		locks := pb.NewLocksClient(&http.Client{Transport: &http.Transport{DialContext: from.DialContext, DisableKeepAlives: true}}, "http://"+addr)
		txn := begin(t, locks, minute)
		for _, table := range tables {
			must(locks.Lock(soon(t), exclusive(txn, table, int64(n))))(t)
		}
	}
	charged, _ := front.HTTPMemory()
	if grown := inUse() - before; grown > 2*charged {
		t.Errorf("200 callers take %d KiB, and are charged %d", grown>>10, charged>>10)
	}
}

// A KeepAlive has a turn for all its work, and others' KeepAlives wait for that. A slow machine can only add to a time, so the least are compared.
func TestAKeepAliveTakesNoLongerForRepeatingATransactionOfManyShards(t *testing.T) {
	suite.Long(t)
	locks := locksAt(t, localtest.Start(t, local.Config{Shards: 4096}).Nodes()[0].HTTP)
	narrow, wide := begin(t, locks, 10*minute), begin(t, locks, 10*minute)
	must(locks.Lock(soon(t), exclusive(narrow, 1, 1)))(t)
	must(locks.LockTable(soon(t), &pb.LockTableRequest{Txn: wide, Table: 1, Sharded: true, Mode: pb.Mode_SHARED}))(t)
	least := map[string]time.Duration{narrow: time.Hour, wide: time.Hour}
	for range 20 {
		for txn := range least {
			handles, began := slices.Repeat([]string{txn}, 10_000), time.Now()
			must(locks.KeepAlive(soon(t), &pb.KeepAliveRequest{Txns: handles, Acknowledged: handles}))(t)
			least[txn] = min(least[txn], time.Since(began))
		}
	}
	if least[wide] > 3*least[narrow] {
		t.Errorf("it takes %v, and %v for a transaction of one shard", least[wide], least[narrow])
	}
}

// Callers who shared a client would lose their locks together when the calls of one cost it its lease.
func TestNoTwoCallersShareAClient(t *testing.T) {
	const mostCallers = 256
	ca := certstest.NewAuthority(t)
	for name, folder := range map[string]*certs.Folder{"addresses": nil, "certificates": certstest.Load(t, certstest.Issue(t, ca, certs.Node, time.Hour))} {
		t.Run(name, func(t *testing.T) {
			_, addr := listen(t, http.NewServeMux(), folder)
			caller := func(n int) pb.LocksClient {
				transport, site := new(http.Transport), "http://"+addr
				t.Cleanup(transport.CloseIdleConnections)
				if folder == nil {
					transport.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(n/200), byte(1+n%200))}}).DialContext
				} else {
					dir := t.TempDir()
					must(0, ca.Issue(dir, certs.Identity{Role: certs.Client, Name: fmt.Sprint("application-", n)}, time.Hour))(t)
					transport.TLSClientConfig, site = certstest.Presenting(t, dir), "https://"+addr
				}
				return pb.NewLocksClient(&http.Client{Transport: transport}, site)
			}
			clients, request := map[uint64]int{}, &pb.BeginRequest{LeaseMs: 10 * minute}
			var begun *pb.BeginResponse
			for n := range mostCallers {
				begun = must(caller(n).Begin(soon(t), request))(t)
				client := must(members.ParseTxnID(begun.Id))(t).Client
				if other, shared := clients[client]; shared {
					t.Fatalf("callers %d and %d share a client", other, n)
				}
				clients[client] = n
			}
			wantCode(t, second(caller(mostCallers).Begin(soon(t), request)), connect.CodeResourceExhausted)
			must(caller(0).Begin(soon(t), request))(t)
			must(caller(mostCallers-1).Release(soon(t), &pb.ReleaseRequest{Txn: begun.Txn}))(t)
			must(caller(mostCallers).Begin(soon(t), request))(t)
		})
	}
}

// Owners ration scarce lock memory by client, and all of a node's callers share one ration that three clients could spend.
func TestABusyCallerStaysOneClient(t *testing.T) {
	suite.Long(t)
	_, addr := listen(t, http.NewServeMux(), nil)
	locks, until := locksAt(t, addr), time.Now().Add(3*time.Second)
	clientOf := func(begun *pb.BeginResponse) uint64 { return must(members.ParseTxnID(begun.Id))(t).Client }
	var wide []*pb.TableKeys
	for range 128 {
		wide = append(wide, &pb.TableKeys{Table: newTable(), Sharded: true, Mode: pb.Mode_SHARED, Keys: keys(1, 2, 3, 4, 5, 6, 7, 8)})
	}
	var busy sync.WaitGroup
	defer busy.Wait()
	for range 8 {
		txn := begin(t, locks, minute)
		busy.Go(func() {
			for time.Now().Before(until) {
				_, _ = locks.LockAll(soon(t), &pb.LockAllRequest{Txn: txn, Requests: wide})
			}
		})
	}
	first := clientOf(must(locks.Begin(t.Context(), &pb.BeginRequest{}))(t))
	for ; time.Now().Before(until); time.Sleep(20 * time.Millisecond) {
		if client := clientOf(must(locks.Begin(t.Context(), &pb.BeginRequest{}))(t)); client != first {
			t.Fatalf("it is clients %x and %x", first, client)
		}
	}
}

// The grant of each request repeats the transaction's ranges in its table, also those that it takes while the call waits.
func TestAWaitingCallIsChargedForTheRangesInItsGrants(t *testing.T) {
	const requests, keyLen = 200, 1024
	for _, rangeComesFirst := range []bool{true, false} {
		front, addr := listen(t, http.NewServeMux(), nil)
		locks, table, blocked := locksAt(t, addr), newTable(), newTable()
		blocker, txn := begin(t, locks, minute), begin(t, locks, minute)
		must(locks.Lock(soon(t), exclusive(blocker, blocked, 1)))(t)
		lockRange := func() {
			must(locks.LockRange(soon(t), &pb.LockRangeRequest{Txn: txn, Table: table, Mode: pb.Mode_EXCLUSIVE,
				Lo: &pb.Key{Bytes: bytes.Repeat([]byte{0}, keyLen)}, Hi: &pb.Key{Bytes: bytes.Repeat([]byte{2}, keyLen)}}))(t)
		}
		used := func() int64 {
			used, _ := front.HTTPMemory()
			return used
		}
		wide := &pb.LockAllRequest{Txn: txn, Requests: []*pb.TableKeys{{Table: blocked, Mode: pb.Mode_SHARED, Keys: keys(1)}}}
		for range requests {
			wide.Requests = append(wide.Requests, &pb.TableKeys{Table: table, Mode: pb.Mode_EXCLUSIVE, Keys: []*pb.Key{{Bytes: []byte{1}}}})
		}
		if rangeComesFirst {
			lockRange()
		}
		before := used()
		var call sync.WaitGroup
		call.Go(func() { _, _ = locks.LockAll(t.Context(), wide) })
		awaitWaiter(t, blocked)
		if !rangeComesFirst {
			before = used()
			lockRange()
		}
		// They are kept by the client, encoded, and written.
		if more, least := used()-before, int64(requests*3*2*keyLen); more < least {
			t.Errorf("%d more bytes are charged, and the ranges in the answer will take %d", more, least)
		}
		must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: txn}))(t)
		must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: blocker}))(t)
		call.Wait()
	}
}
