//go:build linux

package proxy

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"
)

var a, b = []string{"a"}, []string{"b"}

// listen makes this process host a, and returns a listener that is host b, with the address that leads to it.
func listen(t *testing.T) (n *Network, l net.Listener, front string) {
	n = New(func() map[string]int { return map[string]int{"a": os.Getpid(), "other": os.Getppid()} })
	t.Cleanup(n.Close)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	if front, err = n.Front("b", l.Addr().String()); err != nil {
		t.Fatal(err)
	}
	return n, l, front
}

func kept(t *testing.T) func(net.Conn, error) net.Conn {
	return func(c net.Conn, err error) net.Conn {
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		return c
	}
}

// pair connects host a to host b.
func pair(t *testing.T) (n *Network, atA, atB net.Conn) {
	n, l, front := listen(t)
	return n, kept(t)(net.Dial("tcp", front)), kept(t)(l.Accept())
}

func read(c net.Conn, patience time.Duration) error {
	c.SetReadDeadline(time.Now().Add(patience))
	_, err := c.Read(make([]byte, 1))
	return err
}

func TestOneWayPartitionDeliversLate(t *testing.T) {
	n, atA, atB := pair(t)
	heal := n.Add(Fault{From: a, To: b, Block: true})
	n.Add(Fault{From: b, To: []string{"other"}, Block: true})
	atA.Write([]byte("x"))
	atB.Write([]byte("y"))
	if err := read(atA, 10*time.Second); err != nil {
		t.Fatal("the open way:", err)
	}
	atA.Close()
	if err := read(atB, 200*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the blocked way:", err)
	}
	heal()
	if err := read(atB, 10*time.Second); err != nil {
		t.Fatal("after healing:", err)
	}
	if err := read(atB, 10*time.Second); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the close did not follow:", err)
	}
}

func TestCutLosesWhatIsHeldBack(t *testing.T) {
	n, atA, atB := pair(t)
	heal := n.Add(Fault{From: b, To: a, Block: true})
	atB.Write([]byte("y"))
	if cut := n.Cut([]string{"other"}, b) + 10*n.Cut(a, b); cut != 10 {
		t.Fatalf("cut %d", cut)
	}
	heal()
	for _, c := range []net.Conn{atA, atB} {
		if err := read(c, 10*time.Second); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("not reset:", err)
		}
	}
}

func TestDelay(t *testing.T) {
	n, atA, atB := pair(t)
	n.Add(Fault{From: a, To: b, Delay: 100 * time.Millisecond})
	sent := time.Now()
	atA.Write([]byte("x"))
	if err := read(atB, 10*time.Second); err != nil || time.Since(sent) < 100*time.Millisecond {
		t.Fatal(err, time.Since(sent))
	}
}

// One reading of a host's files serves many connections, but never one that was made after it.
func TestEveryConnectionOfACrowdIsTracedToItsHost(t *testing.T) {
	n, l, front := listen(t)
	const waves, crowd = 3, 30
	for range waves {
		for range crowd {
			kept(t)(net.Dial("tcp", front))
		}
		for range crowd {
			kept(t)(l.Accept())
		}
	}
	if cut := n.Cut(a, b); cut != waves*crowd {
		t.Fatalf("%d connections were traced to their host", cut)
	}
}
