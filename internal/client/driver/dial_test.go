package driver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
)

func TestAClientDoesNotAddToAQueueOfHandshakes(t *testing.T) {
	const addr = "node:1"
	accepted := make(chan net.Conn, 1)
	d := newDriver(Config{Dial: func(context.Context, string) (net.Conn, error) {
		client, node := net.Pipe()
		accepted <- node
		return client, nil
	}})
	defer d.cancel()
	// queue makes an attempt, and returns once the node has its first byte.
	queue := func() (node net.Conn, first []byte, outcome chan error) {
		first, outcome = make([]byte, 1), make(chan error, 1)
		go func() {
			_, err := d.attempt(d.begin(addr))
			outcome <- err
		}()
		node = <-accepted
		if _, err := node.Read(first); err != nil {
			t.Fatal(err)
		}
		return node, first, outcome
	}

	began := clock.Now()
	node, first, older := queue()
	soon := began.Add(handshakePatience - time.Millisecond)
	if !d.attempts.inQueue(addr, soon) {
		t.Error("it would dial again while the node has yet to answer")
	}
	if d.attempts.inQueue(addr, clock.Now().Add(handshakePatience)) {
		t.Error("it would never dial again, though the connection may be dead")
	}

	_, _, newer := queue()
	if _, err := transport.NewIncoming(node).Link(unread{node, io.MultiReader(bytes.NewReader(first), node)}); err != nil {
		t.Fatal(err)
	}
	if older, newer := <-older, <-newer; older != nil || newer != errNeedless {
		t.Errorf("the attempt that was answered returned %v, and the other %v", older, newer)
	}
}

func TestNoQueueHoldsBackADialWhileALeaseMayBeSaved(t *testing.T) {
	dials := 0
	d := newDriver(Config{Lease: time.Second, Dial: func(context.Context, string) (net.Conn, error) {
		dials++
		return nil, errors.New("refused")
	}})
	defer d.cancel()
	const addr = "node:1"
	answered, link := clock.Now(), new(mute)
	l := d.holder.Connected(addr, link, 0, answered)
	d.attempts.with(addr, func(t *target) { t.open, t.trialEnd = 1, answered.Add(time.Hour) })
	dialAfter := func(wait time.Duration) {
		welcome := &wire.Reply{Kind: wire.Kind_WELCOME, Cluster: &wire.Cluster{Id: "test/1", Shards: 1}, Echo: int64(answered)}
		d.holder.Receive(l, link, welcome, answered.Add(wait))
		(*env)(d).Dial(addr)
		d.running.Wait()
	}
	if dialAfter(d.config.Lease - 1); dials != 1 {
		t.Fatal("it would wait while a lease runs out")
	}
	if dialAfter(d.config.Lease); dials != 1 {
		t.Error("it would add to the node's queue though the lease is over")
	}
}

// mute is a connection on which nothing gets through.
type mute struct{}

func (*mute) Send(*wire.Request) {}
func (*mute) Close()             {}

func TestAttemptsThatAreUnderWayDoubleTheWaitForTheNext(t *testing.T) {
	var a attempts
	var began []time.Duration
	for since := time.Duration(0); since < connectTimeout; since += 100 * time.Millisecond {
		if now := clock.Time(time.Hour).Add(since); !a.inQueue("node:1", now) {
			a.with("node:1", func(t *target) { t.pending[&attempt{began: now}] = struct{}{} })
			began = append(began, since/time.Millisecond)
		}
	}
	if want := []time.Duration{0, 100, 200, 400, 800, 1600}; !slices.Equal(began, want) {
		t.Errorf("attempts began after %d ms, and should have after %d", began, want)
	}
}

// A proxy accepts every attempt, even during a break beyond it. So does the kernel of a paused node, for which each is a burden.
func TestAttemptsBesideASoundConnectionAreFewAndOutlastABreak(t *testing.T) {
	const answered = clock.Time(time.Hour)
	for _, c := range []struct {
		asked, roundTrip time.Duration
		want             []time.Duration
	}{
		{asked: 0, want: []time.Duration{1000, 1200, 2200}},
		{asked: wire.RenewEvery, want: []time.Duration{1200, 1400, 2400}},
		{asked: 2 * wire.RenewEvery, want: []time.Duration{1200, 1400, 2400}},
		{roundTrip: 10 * time.Millisecond, want: []time.Duration{1000, 1200, 2200}},
		// An attempt after a second would be too late, and the break can end at any time before.
		{roundTrip: 100 * time.Millisecond, want: []time.Duration{600, 650, 700, 750, 800, 850, 900, 950, 1000, 1200, 2200}},
	} {
		var a attempts
		var began []time.Duration
		silent := &conn{echo: answered, asked: answered.Add(c.asked), roundTrip: c.roundTrip}
		for since := time.Duration(0); since < 3*time.Second; since += 50 * time.Millisecond {
			if now := answered.Add(since); a.mayHelp("node:1", silent, now) {
				a.with("node:1", func(t *target) { t.pending[&attempt{began: now, accepted: now}] = struct{}{} })
				began = append(began, since/time.Millisecond)
			}
		}
		if !slices.Equal(began, c.want) {
			t.Errorf("asked after %v, with a round trip of %v: attempts began after %d ms, and should have after %d", c.asked, c.roundTrip, began, c.want)
		}
	}
}

// If attempts are accepted, the node is most likely paused. If not, the way is broken, and may be back at any moment.
func TestWithoutAKernelToAskAttemptsAreFewOnceOneIsAccepted(t *testing.T) {
	const answered = clock.Time(time.Hour)
	for _, c := range []struct {
		acceptedFrom time.Duration
		want         []time.Duration
	}{
		{0, []time.Duration{600, 1000, 1200}},
		{1150 * time.Millisecond, []time.Duration{600, 700, 800, 900, 1000, 1100, 1200}},
		{time.Hour, []time.Duration{600, 700, 800, 900, 1000, 1100, 1200, 1300, 1400}},
	} {
		var a attempts
		var began []time.Duration
		silent := &conn{echo: answered, asked: answered}
		const holderAsks = 600 * time.Millisecond
		for since := holderAsks; since < wire.DefaultLease; since += 100 * time.Millisecond {
			if now := answered.Add(since); a.mayHelpUnseen("node:1", silent, now) {
				next := &attempt{began: now}
				if since >= c.acceptedFrom {
					next.accepted = now
				}
				a.with("node:1", func(t *target) { t.pending[next] = struct{}{} })
				began = append(began, since/time.Millisecond)
			}
		}
		if !slices.Equal(began, c.want) {
			t.Errorf("accepted after %v: attempts began after %d ms, and should have after %d", c.acceptedFrom, began, c.want)
		}
	}
}

// A node whose queue is a second long would otherwise see each connection replaced before it had read anything from it.
func TestAConnectionThatWasSlowToMakeIsSparedOnlyWhileItIsOpen(t *testing.T) {
	var a attempts
	const now = clock.Time(time.Hour)
	a.with("node:1", func(t *target) { t.open, t.trialEnd = 1, now+1 })
	during, after := a.inQueue("node:1", now), a.inQueue("node:1", now+1)
	a.with("node:1", func(t *target) { t.open = 0 })
	if closed := a.inQueue("node:1", now); !during || after || closed {
		t.Errorf("held back during its trial: %v; after it: %v; once it had closed: %v", during, after, closed)
	}
}

func TestAddressesThatAreOutOfUseAreForgotten(t *testing.T) {
	d := newDriver(Config{Dial: func(context.Context, string) (net.Conn, error) { return nil, errors.New("refused") }})
	defer d.cancel()
	d.attempts.with("connected", func(t *target) { t.open++ })
	d.attempts.with("dialled", func(t *target) { t.pending[new(attempt)] = struct{}{} })
	for port := range 100 {
		_, _ = d.attempt(d.begin(fmt.Sprint("node:", port)))
	}
	if got, want := slices.Sorted(maps.Keys(d.attempts.byAddr)), []string{"connected", "dialled", "node:99"}; !slices.Equal(got, want) {
		t.Errorf("it remembers %v, and should remember %v", got, want)
	}
}

// unread is a connection that yields again what has been read from it.
type unread struct {
	net.Conn
	all io.Reader
}

func (u unread) Read(b []byte) (int, error) { return u.all.Read(b) }
