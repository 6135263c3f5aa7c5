package gateway_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"rowlock"
	"rowlock/internal/node/gateway"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/suite"
)

// renew returns the instant that one KeepAlive lets the caller trust its locks until.
func renew(t testing.TB, locks pb.LocksClient, txn string) time.Time {
	t.Helper()
	sent := time.Now()
	renewal := must(locks.KeepAlive(soon(t), &pb.KeepAliveRequest{Txns: []string{txn}}))(t).Renewals[0]
	if renewal.Ended != "" {
		t.Fatal(renewal.Ended)
	}
	return sent.Add(time.Duration(renewal.TrustMs) * time.Millisecond)
}

// lockAndTrust returns the instant that the grant lets the caller trust its locks until.
func lockAndTrust(t testing.TB, locks pb.LocksClient, txn string, table uint64, key int64) time.Time {
	t.Helper()
	sent := time.Now()
	return sent.Add(time.Duration(must(locks.Lock(soon(t), exclusive(txn, table, key)))(t).TrustMs) * time.Millisecond)
}

func TestALiveCallerKeepsItsLocksAndASilentOneLosesThem(t *testing.T) {
	t.Parallel()
	locks, c, table := sharedLocks(t), native(t, shared), newTable()
	txn := begin(t, locks, 0)
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
	granted := rival(t, c.Begin(), table, 1)
	var trusted time.Time
	for _, pause := range []time.Duration{250, 250, 1000, 250, 250} {
		time.Sleep(pause * time.Millisecond)
		trusted = renew(t, locks, txn)
	}
	wantAfterTrust(t, granted(), trusted)
	wantCode(t, second(locks.Validate(soon(t), &pb.ValidateRequest{Txn: txn})), connect.CodeAborted)
	wantCode(t, second(locks.Release(soon(t), &pb.ReleaseRequest{Txn: txn})), connect.CodeAborted)
}

func TestAWaitingCallRenewsNothingAndTrustEndsWithAShortLease(t *testing.T) {
	t.Parallel()
	locks, c, table := sharedLocks(t), native(t, shared), newTable()
	must(c.Begin().Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(2)))(t)
	txn := begin(t, locks, 500)
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
	granted, trusted := rival(t, c.Begin(), table, 1), renew(t, locks, txn)
	wantCode(t, second(locks.Lock(soon(t), exclusive(txn, table, 2))), connect.CodeAborted)
	wantAfterTrust(t, granted(), trusted)
}

// The caller's last news is good, and it never reads the answer that makes it the victim.
func TestAVictimThatCannotBeToldHasStoppedTrustingInTime(t *testing.T) {
	t.Parallel()
	locks, table := sharedLocks(t), newTable()
	txn, winner := begin(t, locks, minute), native(t, shared).Begin(rowlock.WithPriority(1))
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
	must(winner.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(2)))(t)
	go locks.Lock(t.Context(), exclusive(txn, table, 2))
	trusted := renew(t, locks, txn)
	wantAfterTrust(t, rival(t, winner, table, 1)(), trusted)
}

// A way is how a victim talks to the node. None may make a difference, and nor may the fields for acknowledging, which are ignored.
type way struct{ http1, acknowledges, proxied bool }

func (w way) locksAt(t *testing.T, addr string) pb.LocksClient {
	if w.http1 {
		return pb.NewLocksClient(&http.Client{Transport: new(http.Transport)}, "http://"+addr)
	}
	return locksAt(t, addr)
}

// node returns the address of the shared cluster's first node, or of a proxy for it that speaks HTTP/2 to both sides.
func (w way) node(t *testing.T) string {
	addr := shared.Nodes()[0].HTTP
	if !w.proxied {
		return addr
	}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: addr})
	proxy.Transport = h2c(t).Transport
	return serveH2C(t, proxy)
}

func serveH2C(t *testing.T, handler http.Handler) (addr string) {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() { server.Config.Close() })
	return server.Listener.Addr().String()
}

func (w way) begin(t *testing.T, locks pb.LocksClient) string {
	return must(locks.Begin(soon(t), &pb.BeginRequest{LeaseMs: minute, Acknowledges: w.acknowledges}))(t).Txn
}

// The caller's connection stalls, within its lease. The stall lasts until the winner has the key, so only that end is timed,
// and a slow machine cannot make it early.
func TestAVictimThatIsNotHeardFromKeepsItsLocksWhileItTrustsThem(t *testing.T) {
	t.Parallel()
	stallVictim(t, way{}, true)
}

func TestAVictimWhoseAnswersStallKeepsItsLocksWhileItTrustsThem(t *testing.T) {
	t.Parallel()
	stallVictim(t, way{}, false)
}

func TestAVictimBehindAProxyKeepsItsLocksWhileItTrustsThem(t *testing.T) {
	t.Parallel()
	stallVictim(t, way{proxied: true}, true)
	stallVictim(t, way{proxied: true, acknowledges: true}, false)
}

func TestAVictimThatAcknowledgesInHTTP1KeepsItsLocksWhileItTrustsThemAndForASecondAtMost(t *testing.T) {
	t.Parallel()
	stallVictim(t, way{http1: true, acknowledges: true}, false)
	tellVictim(t, way{http1: true, acknowledges: true}, true, false)
}

func TestAVictimInHTTP1KeepsItsLocksWhileItTrustsThemAndForASecondAtMost(t *testing.T) {
	t.Parallel()
	stallVictim(t, way{http1: true}, false)
	tellVictim(t, way{http1: true}, false, false)
	tellVictim(t, way{http1: true}, true, true)
}

func stallVictim(t *testing.T, w way, requestsToo bool) {
	var stalled atomic.Bool
	due := func(stalls bool) func(time.Time) time.Time {
		return func(opened time.Time) time.Time {
			if stalls && stalled.Load() {
				return opened.Add(time.Hour)
			}
			return opened
		}
	}
	locks, table := w.locksAt(t, delayedTo(t, w.node(t), due(requestsToo), due(true))), newTable()
	txn, winner := w.begin(t, locks), native(t, shared).Begin(rowlock.WithPriority(1))
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
	must(winner.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(2)))(t)
	outcome := make(chan error, 1)
	go func() { outcome <- second(locks.Lock(t.Context(), exclusive(txn, table, 2))) }()
	awaitWaiter(t, table)

	closed := time.Now()
	trusted := renew(t, locks, txn)
	stalled.Store(true)
	time.AfterFunc(100*time.Millisecond, func() { _, _ = locks.KeepAlive(t.Context(), &pb.KeepAliveRequest{Txns: []string{txn}}) })
	wantKeptUntold(t, closed, trusted, rival(t, winner, table, 1)())
	stalled.Store(false)
	wantCode(t, <-outcome, connect.CodeAborted)
	wantCode(t, second(locks.Release(soon(t), &pb.ReleaseRequest{Txn: txn})), connect.CodeAborted)
}

// wantKeptUntold checks when the winner had the key of a victim whose caller has heard nothing since the cycle closed.
func wantKeptUntold(t *testing.T, closed, trusted, granted time.Time) {
	t.Helper()
	wantAfterTrust(t, granted, trusted)
	wantWithin2s(t, closed, granted)
}

// A short transaction needs no KeepAlive. Its caller's connection stalls as the call that closes the cycle arrives.
func TestAVictimThatHasSentNoKeepAliveKeepsItsLocksWhileItTrustsThem(t *testing.T) {
	t.Parallel()
	var stalled atomic.Bool
	locks := locksAt(t, delayedEachWay(t, func(opened time.Time) time.Time { return opened }, func(opened time.Time) time.Time {
		if stalled.Load() {
			return opened.Add(time.Hour)
		}
		return opened
	}))
	table, txn, winner := newTable(), begin(t, locks, minute), native(t, shared).Begin(rowlock.WithPriority(1))
	trusted := lockAndTrust(t, locks, txn, table, 1)
	must(winner.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(2)))(t)
	granted, closed := rival(t, winner, table, 1), time.Now()
	stalled.Store(true)
	go locks.Lock(t.Context(), exclusive(txn, table, 2))
	wantKeptUntold(t, closed, trusted, granted())
}

// A slow machine can only add to the time, so the least of a few is the node's.
func TestAVictimThatSendsNoKeepAliveKeepsItsLocksForASecondAtMost(t *testing.T) {
	t.Parallel()
	tellVictim(t, way{}, false, false)
}

func TestAVictimThatGoesOnWithKeepAlivesKeepsItsLocksForASecondAtMost(t *testing.T) {
	t.Parallel()
	tellVictim(t, way{}, true, true)
}

func TestAVictimWhoseKeepAlivesStopKeepsItsLocksForASecondAtMost(t *testing.T) {
	t.Parallel()
	tellVictim(t, way{}, true, false)
}

func tellVictim(t *testing.T, w way, renewsBefore, renewsAfter bool) {
	var kept []time.Duration
	for range 8 {
		locks, table := w.locksAt(t, w.node(t)), newTable()
		txn, winner := w.begin(t, locks), native(t, shared).Begin(rowlock.WithPriority(1))
		must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
		must(winner.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(2)))(t)
		granted := rival(t, winner, table, 1)
		if renewsBefore {
			renew(t, locks, txn)
		}
		wantCode(t, second(locks.Lock(soon(t), exclusive(txn, table, 2))), connect.CodeAborted)
		if renewsAfter {
			must(locks.KeepAlive(soon(t), &pb.KeepAliveRequest{Txns: []string{txn}}))(t)
		} else if w.acknowledges {
			must(locks.KeepAlive(soon(t), &pb.KeepAliveRequest{Acknowledged: []string{txn}}))(t)
		}
		told := time.Now()
		if kept = append(kept, granted().Sub(told)); slices.Min(kept) <= time.Second {
			return
		}
	}
	t.Fatalf("victims kept their locks for %v after they were told", kept)
}

// Its lease is shorter than a victim's time to undo, so it is the node that releases it, and the client sees nothing amiss.
func TestAVictimThatFallsSilentIsNotToldThatItsLocksLasted(t *testing.T) {
	t.Parallel()
	locks, table := sharedLocks(t), newTable()
	winner := native(t, shared).Begin(rowlock.WithPriority(1))
	must(winner.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(2)))(t)
	txn := begin(t, locks, 500)
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
	granted := rival(t, winner, table, 1)
	wantCode(t, second(locks.Lock(soon(t), exclusive(txn, table, 2))), connect.CodeAborted)
	granted()
	wantCode(t, second(locks.Release(soon(t), &pb.ReleaseRequest{Txn: txn})), connect.CodeAborted)
}

func TestAGatewayThatClosesKeepsItsPromises(t *testing.T) {
	t.Parallel()
	g, locks := serve(t, gateway.Config{})
	table, txn := newTable(), begin(t, locks, minute)
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
	granted, trusted := rival(t, native(t, shared).Begin(), table, 1), renew(t, locks, txn)
	g.Close()
	wantAfterTrust(t, granted(), trusted)
	wantCode(t, second(locks.Validate(soon(t), &pb.ValidateRequest{Txn: txn})), connect.CodeAborted)
	wantCode(t, second(locks.Begin(soon(t), &pb.BeginRequest{})), connect.CodeUnavailable)
}

// A fading link lets one more write through, and delays what comes back.
type fading struct {
	net.Conn
	faded  *atomic.Bool
	writes atomic.Int32
}

func (f *fading) Write(b []byte) (int, error) {
	if f.faded.Load() && f.writes.Add(1) > 1 {
		return len(b), nil
	}
	return f.Conn.Write(b)
}

func (f *fading) Read(b []byte) (int, error) {
	n, err := f.Conn.Read(b)
	if f.faded.Load() {
		time.Sleep(time.Second)
	}
	return n, err
}

// A grant arrives with a third of its lease left, from an owner that is never heard again. Meanwhile the caller
// has been promised more than that, for what it held before.
func TestAPromiseHoldsForLocksGrantedAfterIt(t *testing.T) {
	t.Parallel()
	var faded atomic.Bool
	_, locks := serve(t, gateway.Config{Options: []rowlock.Option{rowlock.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if faded.Load() {
			return nil, net.ErrClosed
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return &fading{Conn: conn, faded: &faded}, err
	})}})
	table, warm := newTable(), begin(t, locks, minute)
	must(locks.Lock(soon(t), exclusive(warm, table, 1)))(t)
	must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: warm}))(t)

	// If the grant comes too late to be believed, the call waits for the owner until this lease ends.
	txn := begin(t, locks, 6000)
	faded.Store(true)
	outcome := make(chan error, 1)
	go func() { outcome <- second(locks.Lock(t.Context(), exclusive(txn, table, 1))) }()
	time.Sleep(850 * time.Millisecond)
	granted, trusted := rival(t, native(t, shared).Begin(), table, 1), renew(t, locks, txn)
	if err := <-outcome; err == nil {
		wantAfterTrust(t, granted(), trusted)
	} else {
		wantCode(t, err, connect.CodeAborted)
		granted()
	}
}

func TestAnUnusedGatewayOpensNoLink(t *testing.T) {
	t.Parallel()
	var dials atomic.Int32
	_, locks := serve(t, gateway.Config{Options: []rowlock.Option{rowlock.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	})}})
	wantCode(t, second(locks.Release(soon(t), &pb.ReleaseRequest{Txn: "unknown"})), connect.CodeAborted)
	time.Sleep(100 * time.Millisecond)
	if dials.Load() != 0 {
		t.Fatal("it dialled before any transaction began")
	}
	begin(t, locks, 0)
	if dials.Load() == 0 {
		t.Fatal("it began a transaction without dialling")
	}
}

// Such a promise once held back each first grant by 0.4 s, so everyone behind waited long enough to get one too.
func TestATransactionIsPromisedNothingBeforeItsFirstLock(t *testing.T) {
	t.Parallel()
	locks := sharedLocks(t)
	txn := begin(t, locks, minute)
	must(locks.Lock(soon(t), exclusive(txn, newTable())))(t) // of no keys
	if trusted := renew(t, locks, txn); trusted.After(time.Now()) {
		t.Fatalf("it may trust no locks for %v", time.Until(trusted))
	}
	if must(locks.Lock(soon(t), exclusive(txn, newTable(), 1)))(t).TrustMs == 0 {
		t.Fatal("its first grant brought no trust")
	}
}

// A node that holds a settlement has a longer lease than the others. A grant there once promised all that it could,
// and the transaction's next grant, at another node, was held back for 0.4 s.
func TestAGrantPromisesNoMoreThanAnyOwnerHasLeft(t *testing.T) {
	t.Parallel()
	locks := sharedLocks(t)
	txn, sent := begin(t, locks, minute), time.Now()
	trust := time.Duration(must(locks.Lock(soon(t), exclusive(txn, newTable(), 1)))(t).TrustMs) * time.Millisecond
	if left := time.Until(sent.Add(trust)); left > 300*time.Millisecond {
		t.Errorf("it is promised a further %v", left)
	}
}

// The node keeps its promise for 300 ms, of which a clock that chrony slows by a twelfth shows only 275.
func TestTrustAllowsForASlewedClock(t *testing.T) {
	t.Parallel()
	locks := sharedLocks(t)
	for range 5 {
		txn, sent := begin(t, locks, minute), time.Now()
		trust := time.Duration(must(locks.Lock(soon(t), exclusive(txn, newTable(), 1)))(t).TrustMs) * time.Millisecond
		if left := time.Until(sent.Add(trust)); left > 275*time.Millisecond {
			t.Fatalf("it is promised a further %v", left)
		}
	}
}

// Rule 12.2. The caller's closing call may be one that has not reached its node.
func TestASilentCallerWithALongLeaseHoldsUpNoOtherHolder(t *testing.T) {
	suite.KnownIssue(t)
	t.Parallel()
	locks, other, table := sharedLocks(t), native(t, shared).Begin(), newTable()
	must(locks.Lock(soon(t), exclusive(begin(t, locks, 4000), table, 1)))(t)
	must(other.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(2)))(t)
	asked := time.Now()
	if waited := rival(t, other, table, 1)().Sub(asked); waited > 2*time.Second {
		t.Errorf("the other waited for %v", waited)
	}
}
