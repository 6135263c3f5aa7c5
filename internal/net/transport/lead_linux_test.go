package transport

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// join returns once g reads a new connection, and send then has one message arrive on it.
func join(t *testing.T, g *Group, handle func()) (send func()) {
	client, server := pair(t)
	var joined sync.WaitGroup
	t.Cleanup(joined.Wait)
	t.Cleanup(client.Close)
	joined.Go(func() {
		_ = g.Join(client, func([]byte, clock.Time) error {
			handle()
			return nil
		})
	})
	for members := 0; members == 0; time.Sleep(time.Millisecond) {
		g.mu.Lock()
		members = len(g.members)
		g.mu.Unlock()
	}
	return func() {
		server.Queue(&wire.Reply{})
		server.Flush()
	}
}

func takeLead(t *testing.T, g *Group) {
	if !g.TakeLead() || g.TakeLead() {
		t.Fatal("a group must have room for exactly one leader")
	}
}

func TestNoReplyGoesUnnoticedAsLeadersComeAndGo(t *testing.T) {
	g, handled := newGroup(t), make(chan struct{}, 1)
	send := join(t, g, func() {
		handled <- struct{}{}
		g.Recall()
	})
	for round := range 3000 {
		takeLead(t, g)
		switch round % 3 {
		case 0:
			send()
		case 1:
			go send()
		case 2: // the leader goes without reading it
			send()
			g.Recall()
		}
		g.Lead()
		<-handled
	}
}

func TestOnlyTheLeaderReads(t *testing.T) {
	g := newGroup(t)
	var handled atomic.Bool
	send := join(t, g, func() {
		handled.Store(true)
		g.Recall()
	})
	takeLead(t, g)
	send()
	if time.Sleep(20 * time.Millisecond); handled.Load() {
		t.Error("the group's goroutine has read the reply")
	}
	if g.Lead(); !handled.Load() {
		t.Error("the leader has not")
	}
}

func TestALeaderThatSleepsIsWoken(t *testing.T) {
	for _, wake := range []func(*Group){(*Group).Recall, (*Group).Close} {
		g := newGroup(t)
		takeLead(t, g)
		go func() {
			for g.lead.state.Load() != asleep {
				time.Sleep(time.Millisecond)
			}
			wake(g)
		}()
		g.Lead()
	}
}

func TestNobodyLeadsWhileLookoutsWatch(t *testing.T) {
	g := newGroup(t)
	g.Spin()
	_, end := beginWatch(t)
	if g.TakeLead() {
		t.Fatal("the group would never join the watch")
	}
	end()
}
