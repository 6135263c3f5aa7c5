package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	members "rowlock/internal/core/deadlock"
	"rowlock/internal/net/certs"
	"rowlock/internal/net/certs/certstest"
	"rowlock/internal/node/callers"
	"rowlock/internal/node/gateway"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/suite"
)

// listen runs a gateway to the shared cluster in this process, beside what mux has already. It has TLS unless folder is nil.
func listen(t testing.TB, mux *http.ServeMux, folder *certs.Folder) (_ *callers.Frontend, addr string) {
	g := gateway.New(gateway.Config{Seeds: shared.Seeds()})
	g.Mount(mux)
	front := callers.New(callers.Config{LockMemory: 1 << 30, Certs: folder, Handler: mux, Essential: gateway.Serves})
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
	mux, taken := http.NewServeMux(), make(chan struct{})
	hogging, stop := context.WithCancel(t.Context())
	mux.HandleFunc("/hog", func(_ http.ResponseWriter, r *http.Request) {
		callers.ChargeOf(r.Context()).TakeTurn()
		taken <- struct{}{}
		<-hogging.Done()
	})
	t.Cleanup(stop)
	_, addr = listen(t, mux, nil)
	return addr, func(howLong time.Duration) context.Context {
		for range max(1, runtime.GOMAXPROCS(0)-1) {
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

// Behind a proxy, the connection of a caller that has died carries others' work, and always has a request that waits for a turn.
// Their transactions begin after its lease has ended, so all that it sent has been read.
func TestADeadCallerOnABusyConnectionLosesItsLocksAfterItsLease(t *testing.T) {
	dieOnABusyConnection(t, 8)
}

func TestADeadCallerLosesItsLocksThoughNobodyBeginsOnItsBusyConnection(t *testing.T) {
	suite.KnownIssueByTiming(t)
	dieOnABusyConnection(t, 0)
}

func dieOnABusyConnection(t *testing.T, beginners int) {
	mux := http.NewServeMux()
	mux.HandleFunc("/compute", func(_ http.ResponseWriter, r *http.Request) {
		callers.ChargeOf(r.Context()).TakeTurn()
		time.Sleep(20 * time.Millisecond)
	})
	_, addr := listen(t, mux, nil)
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	repeat := func(times int, f func()) {
		for range times {
			load.Go(func() {
				for ctx.Err() == nil {
					f()
				}
			})
		}
	}
	proxy, table := h2c(t), newTable()
	locks := pb.NewLocksClient(proxy, "http://"+addr, connect.WithGRPC())
	txn := begin(t, locks, 3000)
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
	trusted := renew(t, locks, txn)
	repeat(4*runtime.GOMAXPROCS(0), func() {
		if answer, err := proxy.Get("http://" + addr + "/compute"); err == nil {
			answer.Body.Close()
		}
	})
	repeat(beginners, func() {
		if begun, err := locks.Begin(ctx, &pb.BeginRequest{}); err == nil {
			_, _ = locks.KeepAlive(ctx, &pb.KeepAliveRequest{Txns: []string{begun.Txn}})
			_, _ = locks.Release(ctx, &pb.ReleaseRequest{Txn: begun.Txn})
		}
	})
	wantAfterTrust(t, rival(t, native(t, shared).Begin(), table, 1)(), trusted)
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
		var call sync.WaitGroup
		call.Go(func() { _, _ = locks.LockAll(t.Context(), wide) })
		awaitWaiter(t, blocked)
		if !rangeComesFirst {
			lockRange()
		}
		// They are kept by the client, encoded, and written.
		if least := int64(requests * 3 * 2 * keyLen); used() < least {
			t.Errorf("%d bytes are charged, and the ranges in the answer will take %d", used(), least)
		}
		must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: txn}))(t)
		must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: blocker}))(t)
		call.Wait()
	}
}
