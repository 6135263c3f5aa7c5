package clustertest

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// dialsDuringAPause has ten clients hold a lock each at an owner that then pauses, and counts the connections that they ask for meanwhile.
func dialsDuringAPause(t *testing.T, connect func(addr string) (net.Conn, error)) int32 {
	cluster, table := localtest.Start(t, local.Config{}), newTable()
	var dials atomic.Int32
	counting := rowlock.WithDialer(func(_ context.Context, addr string) (net.Conn, error) {
		dials.Add(1)
		return connect(addr)
	})
	for key := range int64(10) {
		lock(t, dial(t, cluster, counting, rowlock.WithLease(time.Minute)).Begin(), table, x, key)
	}
	dials.Store(0)
	wantErr(t, cluster.Signal(0, syscall.SIGSTOP), nil)
	time.Sleep(2 * time.Second)
	during := dials.Load()
	wantErr(t, cluster.Signal(0, syscall.SIGCONT), nil)
	return during
}

// Hundreds of clients that each made a connection every 80 ms would keep the owner from their renewals when it was back.
// These ten would make 150. One that is itself starved for a moment may make one.
func TestClientsDoNotDialAnOwnerThatIsOnlyPaused(t *testing.T) {
	t.Parallel()
	if dials := dialsDuringAPause(t, func(addr string) (net.Conn, error) { return net.Dial("tcp", addr) }); dials > 40 {
		t.Errorf("ten clients dialled %d times, though their connections were sound", dials)
	}
}

// throughProxy connects to addr by way of a proxy, which drops all that it reads once dead is set.
// If it is transparent, the node sees the client's own address and port.
func throughProxy(addr string, transparent bool, dead *atomic.Bool) (net.Conn, error) {
	front, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer front.Close()
	var dialer net.Dialer
	if transparent {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}
		dialer.Control = func(_, _ string, c syscall.RawConn) error {
			return c.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) })
		}
	}
	own, err := dialer.Dial("tcp", front.Addr().String())
	if err != nil {
		return nil, err
	}
	near, err := front.Accept()
	if err != nil {
		own.Close()
		return nil, err
	}
	if transparent {
		dialer.LocalAddr = own.LocalAddr()
	}
	far, err := dialer.Dial("tcp", addr)
	if err != nil {
		near.Close()
		own.Close()
		return nil, err
	}
	pass := func(to, from net.Conn) {
		defer to.Close()
		for buf := make([]byte, 4096); ; {
			n, err := from.Read(buf)
			if err != nil {
				return
			}
			if !dead.Load() {
				to.Write(buf[:n])
			}
		}
	}
	go pass(far, near)
	go pass(near, far)
	return own, nil
}

func throughPlainProxy(addr string) (net.Conn, error) {
	return throughProxy(addr, false, new(atomic.Bool))
}

// A proxy acknowledges all that it is sent, even if its own connection is dead.
func TestClientsDoDialASilentOwnerBehindAProxy(t *testing.T) {
	t.Parallel()
	if dials := dialsDuringAPause(t, throughPlainProxy); dials <= 10 {
		t.Errorf("ten clients dialled only %d times", dials)
	}
}

// A few dials each would show whether it is only the old connection that is dead.
func TestClientsBehindAProxyDoNotStormAPausedOwner(t *testing.T) {
	if dials := dialsDuringAPause(t, throughPlainProxy); dials > 40 {
		t.Errorf("ten clients dialled %d times", dials)
	}
}

// The kernel cannot be asked about a connection that a dialer has wrapped.
func TestClientsWithWrappedConnectionsDoNotStormAPausedOwner(t *testing.T) {
	if dials := dialsDuringAPause(t, wrapped); dials > 40 {
		t.Errorf("ten clients dialled %d times", dials)
	}
}

func wrapped(addr string) (net.Conn, error) {
	conn, err := net.Dial("tcp", addr)
	return struct{ net.Conn }{conn}, err
}

// Hundreds of such clients on a thin path would keep the owner from their renewals when it was back. With bare connections these make none.
func TestClientsWithWrappedConnectionsDialAPausedOwnerAtMostOnce(t *testing.T) {
	suite.KnownIssueByTiming(t)
	if dials := dialsDuringAPause(t, wrapped); dials > 10 {
		t.Errorf("ten clients dialled %d times", dials)
	}
}

// lockAfterASilentDeath has a client hold a lock through a transparent proxy, whose connections then die without a word.
// New ones work at once. It returns the outcome of the transaction's next call.
func lockAfterASilentDeath(t *testing.T, lease time.Duration) error {
	return lockAfterADeathBehind(t, lease, func(conn net.Conn, _ bool) net.Conn { return conn })
}

// Each connection goes through finish before the client gets it.
func lockAfterADeathBehind(t *testing.T, lease time.Duration, finish func(conn net.Conn, afterDeath bool) net.Conn) error {
	cluster, table := localtest.Start(t, local.Config{}), newTable()
	var dead atomic.Pointer[atomic.Bool]
	first := new(atomic.Bool)
	dead.Store(first)
	proxied := rowlock.WithDialer(func(_ context.Context, addr string) (net.Conn, error) {
		conn, err := throughProxy(addr, true, dead.Load())
		if err != nil {
			return nil, err
		}
		return finish(conn, first.Load()), nil
	})
	txn := dial(t, cluster, proxied, rowlock.WithLease(lease)).Begin()
	lock(t, txn, table, x, 1)
	dead.Swap(new(atomic.Bool)).Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err := txn.Lock(ctx, table, x, rowlock.Int(2))
	return err
}

// Such a proxy passes for the node's kernel. A long lease is no reason to believe it for longer.
func TestAClientWithALongLeaseReplacesADeadConnectionThatSeemsSound(t *testing.T) {
	t.Parallel()
	wantErr(t, lockAfterASilentDeath(t, time.Minute), nil)
}

func TestASilentBreakBehindATransparentProxyLosesNothing(t *testing.T) {
	wantErr(t, lockAfterASilentDeath(t, 1500*time.Millisecond), nil)
}

// A tunnel has died with the connection, and takes half a second to come back.
func slowAfterDeath(conn net.Conn, afterDeath bool) net.Conn {
	if afterDeath {
		time.Sleep(500 * time.Millisecond)
	}
	return conn
}

func TestAWrappedConnectionIsReplacedInTimeThoughTheDialIsSlow(t *testing.T) {
	wantErr(t, lockAfterADeathBehind(t, 1500*time.Millisecond, func(conn net.Conn, afterDeath bool) net.Conn {
		return struct{ net.Conn }{slowAfterDeath(conn, afterDeath)}
	}), nil)
}

func TestAConnectionThatDiesBehindAProxyIsReplacedInTimeThoughTheDialIsSlow(t *testing.T) {
	suite.KnownIssueByTiming(t)
	wantErr(t, lockAfterADeathBehind(t, 1500*time.Millisecond, slowAfterDeath), nil)
}

type connWithoutAddress struct{ net.Conn }

func (connWithoutAddress) LocalAddr() net.Addr { return nil }

func TestADialersConnectionNeedsNoLocalAddress(t *testing.T) {
	t.Parallel()
	tunnel := rowlock.WithDialer(func(_ context.Context, addr string) (net.Conn, error) {
		conn, err := net.Dial("tcp", addr)
		return connWithoutAddress{conn}, err
	})
	lock(t, dial(t, localtest.Start(t, local.Config{}), tunnel).Begin(), newTable(), x, 1)
}
