package server

import (
	"errors"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
)

func TestOnlyACrowdedConnectionHasAThreadOfItsOwn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	type load struct{ turns, perTurn int } // in 0.1 s
	crowded := load{500, 4}
	for name, row := range map[string]struct {
		cores   int
		loads   []load
		isApart bool
	}{
		"many messages come together":       {4, []load{crowded}, true},
		"there are few cores":               {3, []load{crowded}, false},
		"one prepared call follows another": {4, []load{{2000, 2}}, false},
		"idle copies are probed":            {4, []load{{1, 64}}, false},
		"its own thread keeps up":           {4, []load{crowded, {1000, 2}}, true},
		"the crowd has gone":                {4, []load{crowded, {2000, 1}}, false},
		"it has become idle":                {4, []load{crowded, {1, 64}}, false},
	} {
		runtime.GOMAXPROCS(row.cores)
		var c crowding
		now := clock.Time(0)
		for _, l := range row.loads {
			for range l.turns {
				c.messages, now = c.messages+l.perTurn, now.Add(crowdingEvery/time.Duration(l.turns))
				_ = c.endTurn(now)
			}
		}
		if c.isApart != row.isApart {
			t.Errorf("%s: it is apart: %t", name, c.isApart)
		}
		c.leaveThread()
	}
}

func TestAConnectionLosesNothingAsItChangesThreads(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, dialErr := net.Dial("tcp", listener.Addr().String())
	accepted, acceptErr := listener.Accept()
	if err := errors.Join(dialErr, acceptErr); err != nil {
		t.Fatal(err)
	}
	var sender *transport.Conn
	var greeting sync.WaitGroup
	greeting.Go(func() { sender, dialErr = transport.Client(t.Context(), dialled, nil) })
	in := transport.NewIncoming(accepted)
	receiver, acceptErr := in.Link(in)
	if greeting.Wait(); dialErr != nil || acceptErr != nil {
		t.Fatal(dialErr, acceptErr)
	}
	shared := transport.NewPoller()
	defer shared.Close()
	defer receiver.Free()
	defer sender.Close()
	const all = 300
	for position := range uint64(all) {
		if sender.Queue(&wire.Ack{Position: position + 1}); position%7 == 0 || position == all-1 {
			sender.Flush()
		}
	}
	var c crowding
	var last wire.Ack
	errDone := errors.New("done")
	err = c.read(shared, receiver, func(message []byte) error {
		want := last.Position + 1
		if err := last.UnmarshalVT(message); err != nil || last.Position != want {
			t.Errorf("message %d is %d: %v", want, last.Position, err)
		}
		if want == all {
			return errDone
		} else if c.isApart {
			c.leaveThread()
		} else {
			c.isApart = takeThread()
		}
		return errOtherThread
	})
	if !errors.Is(err, errDone) || threadsApart.Load() != 0 {
		t.Errorf("it ends with %v, and %d threads are counted", err, threadsApart.Load())
	}
}
