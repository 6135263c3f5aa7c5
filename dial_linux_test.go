package rowlock_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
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

// A proxy acknowledges all that it is sent, even if its own connection is dead.
func TestClientsDoDialASilentOwnerBehindAProxy(t *testing.T) {
	t.Parallel()
	throughProxy := func(addr string) (net.Conn, error) {
		front, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer front.Close()
		own, err := net.Dial("tcp", front.Addr().String())
		if err != nil {
			return nil, err
		}
		near, err := front.Accept()
		if err != nil {
			own.Close()
			return nil, err
		}
		far, err := net.Dial("tcp", addr)
		if err != nil {
			near.Close()
			own.Close()
			return nil, err
		}
		go func() { io.Copy(far, near); far.Close() }()
		go func() { io.Copy(near, far); near.Close() }()
		return own, nil
	}
	if dials := dialsDuringAPause(t, throughProxy); dials <= 10 {
		t.Errorf("ten clients dialled only %d times", dials)
	}
}
