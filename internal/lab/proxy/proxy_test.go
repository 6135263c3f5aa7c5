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

// pair connects this process, as host a, to a listener that is host b.
func pair(t *testing.T) (n *Network, atA, atB net.Conn) {
	n = New(func() map[string]int { return map[string]int{"a": os.Getpid(), "other": os.Getppid()} })
	t.Cleanup(n.Close)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	front, err := n.Front("b", l.Addr().String())
	if err == nil {
		atA, err = net.Dial("tcp", front)
	}
	if err == nil {
		atB, err = l.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { atA.Close(); atB.Close() })
	return n, atA, atB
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
