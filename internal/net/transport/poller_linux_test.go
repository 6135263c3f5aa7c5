package transport

import (
	"errors"
	"os"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A Poller's threads poll without its mutex, and take in the events afterwards. Here the test is such a thread, and it is held up in
// between. Meanwhile another thread ends that connection, and a new one gets its descriptor.
func TestAnEventOfAClosedConnectionIsNotTakenForItsSuccessors(t *testing.T) {
	p, caller := NewPoller(), new(Share)
	send := func(c *Conn) {
		c.Queue(&wire.Request{Op: wire.Op_PING})
		c.Flush()
	}
	oldClient, old := pair(t)
	client, fresh := pair(t)

	// The Poller's own thread is in a turn of the old connection when that breaks.
	inTurn, goOn, ended := make(chan struct{}), make(chan struct{}), make(chan error)
	go func() {
		ended <- p.Each(old, caller, func([]byte) error {
			close(inTurn)
			<-goOn
			return errors.New("the link has ended")
		})
	}()
	send(oldClient)
	<-inTurn
	oldClient.Close()
	time.Sleep(50 * time.Millisecond)
	late := new(events)
	n := p.poll(late)
	close(goOn)
	<-ended

	// Descriptors are given out lowest first. Once any gaps are filled, the next connection gets this one.
	fd := old.socket.file.fd
	for range 8 {
		gap, err := os.Open(os.DevNull)
		if err != nil {
			t.Fatal(err)
		}
		defer gap.Close()
	}
	old.Free()
	waited := make(chan time.Duration, 1)
	go func() {
		ended <- p.Each(fresh, caller, func([]byte) error {
			waited <- fresh.Waited(clock.Now())
			return nil
		})
	}()
	send(client)
	<-waited
	if fresh.socket.file.fd != fd {
		t.Logf("the descriptor %d was not used again, so this run shows nothing", fd)
	}

	idle := make(chan struct{})
	go func() {
		p.serve(late, n)
		close(idle)
	}()
	select {
	case <-idle:
		time.Sleep(2 * time.Second)
	case <-time.After(2 * time.Second):
		t.Error("a thread has been giving turns to an idle connection for 2 s")
	}
	send(client)
	if w := <-waited; w > time.Second {
		t.Errorf("a request that has just been sent is said to have waited for %v", w.Round(time.Millisecond))
	}
	client.Close()
	<-ended
	<-idle
	fresh.Free()
	p.Close()
}

func TestAPollerIsBusyOnlySinceItsLineWasLastEmpty(t *testing.T) {
	p, since := NewPoller(), make(chan clock.Time)
	defer p.Close()
	client, served := pair(t)
	go func() {
		defer close(since)
		_ = p.Each(served, new(Share), func([]byte) error {
			later := clock.Now().Add(time.Hour)
			since <- later.Add(-served.Busy(later))
			return nil
		})
	}()
	for tries, rested := 0, 0; rested < 2 && !t.Failed(); tries++ { // its thread may be slow to find the line empty
		time.Sleep(10 * time.Millisecond)
		sent := clock.Now()
		client.Queue(&wire.Request{Op: wire.Op_PING})
		client.Flush()
		if began := <-since; began > clock.Now() || tries > 1000 {
			t.Errorf("it says that it became busy %v after the request", began.Sub(sent))
		} else if began >= sent {
			rested++
		}
	}
	client.Close()
	<-since
}

func TestEndlessIdleWorkIsDoneBetweenMessages(t *testing.T) {
	p := NewPoller()
	client, server := pair(t)
	ping := func() {
		client.Queue(&wire.Request{Op: wire.Op_PING})
		client.Flush()
	}
	handled, sent := 0, 1 // these belong to the Poller's thread
	p.WhenIdle(func(clock.Time) bool {
		if handled == sent {
			sent++
			ping()
		}
		return true
	})
	ping()
	errEnough := errors.New("the third message has come")
	err := p.Each(server, new(Share), func([]byte) error {
		if handled++; handled == 3 {
			return errEnough
		}
		return nil
	})
	p.Close()
	if !errors.Is(err, errEnough) {
		t.Error(err)
	}
}
