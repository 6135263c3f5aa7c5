package callers

import (
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// A bench is a pool whose connections only note that they were closed.
type bench struct {
	*pool
	closed []string
}

func newBench(size, files int64) *bench {
	return &bench{pool: newPool("HTTP", size, files, &offenders{log: slog.New(slog.DiscardHandler), records: map[Offender]*record{}})}
}

func (b *bench) connect(caller, name string) *account {
	return b.open(caller, &net.TCPAddr{}, 10, func(bool) { b.closed = append(b.closed, name) })
}

func TestTheLargestCallersWorstConnectionMakesRoom(t *testing.T) {
	b := newBench(1000, 1000)
	b.connect("small", "older").request(100)
	b.connect("large", "idle")
	waiting := b.connect("large", "waiting").request(300)
	if err := waiting.Reserve(); err != nil {
		t.Fatal(err)
	}
	b.connect("large", "stalled").request(250)
	time.Sleep(50 * time.Millisecond)
	if b.connect("large", "fresh").request(350) == nil || !slices.Equal(b.closed, []string{"stalled"}) {
		t.Errorf("%v were closed", b.closed)
	}
	if got := b.offenders.list(); len(got) != 1 || got[0] != (Offender{"large", "evicted", 1}) {
		t.Errorf("the offenders are %v", got)
	}
}

func TestConnectionsPayForTheirFiles(t *testing.T) {
	b := newBench(1<<20, 2)
	for _, name := range []string{"first", "second", "third"} {
		b.connect("caller", name)
		time.Sleep(20 * time.Millisecond)
	}
	if len(b.closed) == 0 || b.closed[0] != "first" || slices.Contains(b.closed, "third") {
		t.Errorf("%v were closed", b.closed)
	}
}

func TestOneCallerMayReserveNearlyAllAndOthersStillFindRoom(t *testing.T) {
	const size, each = 800_000, 100
	b := newBench(size, size)
	fill := func(a *account) (taken int64) {
		for request := a.request(1); ; taken += each {
			if _, err := request.Transaction(each); errors.Is(err, ErrFull) && strings.Contains(err.Error(), a.caller.name) {
				return taken
			} else if err != nil {
				t.Fatal(err)
			}
		}
	}
	const all = size / 4
	greedy := b.connect("shared", "")
	if first, sibling, other := fill(greedy), fill(b.connect("shared", "")), fill(b.connect("other", "")); first < all*8/10 || sibling < all/25 || other < all/15 {
		t.Errorf("of %d bytes, a connection got %d, another of its caller's %d, and another caller %d", all, first, sibling, other)
	}
	for greedy.request(each).Reserve() == nil {
	}
	if keepAlive := greedy.request(size / 8); keepAlive == nil || len(b.closed) > 0 {
		t.Error("a caller that has reserved all that it may has no room for a KeepAlive")
	}
}

func TestSeveralCallersThatReserveAllTheyMayLeaveANewcomerRoom(t *testing.T) {
	suite.KnownIssue(t)
	const size, each = 800_000, 100
	b := newBench(size, size)
	for earlier := range 25 {
		request := b.connect(strings.Repeat("c", earlier+1), "").request(1)
		_, err := request.Transaction(each)
		if err != nil {
			t.Fatalf("after %d callers: %v", earlier, err)
		}
		for err == nil {
			_, err = request.Transaction(each)
		}
	}
}

// A fleet's connections break together, as when a proxy restarts, while another caller wants all the room that it can get.
func TestTheRoomOfBrokenLinksIsKeptForTheirCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(3000, 3000)
		connect := func(caller string, most int) (open []*account) {
			for len(open) < most {
				l := &Link{account: b.connect(caller, "")}
				if l.account.reserveLink() != nil {
					l.account.closeLink()
					break
				}
				l.WhenUnused(func() time.Duration { return 0 })
				open = append(open, l.account)
			}
			return open
		}
		breakAll := func(open []*account) {
			for _, a := range open {
				a.closeLink()
			}
		}
		fleet, hoard := connect("fleet", 100), connect("hoarder", 1000)
		breakAll(fleet)
		time.Sleep(time.Second)
		hoard = append(hoard, connect("hoarder", 1000)...)
		if fleet = connect("fleet", 100); len(fleet) != 100 {
			t.Errorf("%d of 100 links could come back", len(fleet))
		}
		breakAll(hoard)
		if again := connect("hoarder", 1000); len(again) > len(hoard) {
			t.Errorf("the hoarder went from %d links to %d by breaking them", len(hoard), len(again))
		} else {
			breakAll(again)
		}
		breakAll(fleet)
		time.Sleep(keepRoomFor)
		synctest.Wait()
		if b.used != 0 {
			t.Errorf("%d bytes are still kept", b.used)
		}
	})
}

// The node closes each link at once. On a machine that stands still for long enough the room is rightly given up.
func TestARealLinkLeavesItsRoomToItsCallersNext(t *testing.T) {
	var room atomic.Int64
	f := New(Config{LockMemory: 1 << 30, Link: func(l *Link) {
		room.Store(l.account.own.bytes)
		l.WhenUnused(func() time.Duration { return 0 })
	}})
	defer f.Close(0)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	go f.Serve(l)
	began := time.Now()
	for range 2 {
		socket, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		link, err := transport.Client(t.Context(), socket, nil)
		if err != nil {
			t.Fatal(err)
		}
		link.Queue(&wire.Reply{Text: "any first message"})
		link.Flush()
		for err == nil {
			_, err = link.Read()
		}
		link.Free()
		f.links.mu.Lock()
		kept := f.links.used
		f.links.mu.Unlock()
		if want := room.Load(); (want == 0 || kept != want) && time.Since(began) < keepRoomFor {
			t.Fatalf("%d bytes are kept, and a link takes %d", kept, want)
		}
	}
}

// A fleet has more than half of the room for links, and another caller has taken the rest. The fleet's links then die without a word.
func TestALinkThatReplacesASilentOneTakesItsRoom(t *testing.T) {
	f := New(Config{LockMemory: 4 << 20, Link: func(l *Link) {
		l.WhenUnused(func() time.Duration { return 0 })
		l.Queue(&wire.Reply{Kind: wire.Kind_WELCOME})
		l.Flush()
		_, _ = l.Read()
	}})
	defer f.Close(0)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	go f.Serve(l)
	const fleet, hoarder = "127.0.0.1", "127.0.0.2"
	connect := func(from string, client int, generation uint64) (welcomed bool) {
		socket, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socket.Close() })
		link, err := transport.Client(t.Context(), socket, nil)
		if err != nil {
			t.Fatal(err)
		}
		token := binary.BigEndian.AppendUint64(make([]byte, wire.TokenLen-8), uint64(client))
		link.Queue(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: token, Generation: generation}})
		link.Flush()
		var reply wire.Reply
		message, err := link.Read()
		return err == nil && reply.UnmarshalVT(message) == nil && reply.Kind == wire.Kind_WELCOME
	}
	const clients = 45
	for client := range clients {
		if !connect(fleet, client, 2) {
			t.Fatalf("there is room for only %d links", client)
		}
	}
	for client := 100; connect(hoarder, client, 1); client++ {
	}
	for client := range clients {
		if connect(fleet, client, 1) || connect(hoarder, client, 9) {
			t.Fatal("a link took the room of a later one, or of another caller's")
		} else if !connect(fleet, client, 3) {
			t.Fatalf("client %d of %d could not replace its link", client, clients)
		}
	}
	if connect(fleet, clients, 1) {
		t.Error("the fleet has gained room by replacing its links")
	}
}

func TestOnlyTheCallerThatHasFilledTheRoomForCallsIsRefused(t *testing.T) {
	const size, each = 800_000, 100
	b := newBench(size, size)
	greedy, other := b.connect("greedy", "greedy"), b.connect("other", "other")
	for greedy.request(each).Reserve() == nil {
	}
	for taken := 0; taken < size/4; taken += each {
		if err := other.request(each).Reserve(); err != nil {
			t.Fatalf("after %d bytes: %v", taken, err)
		}
	}
	if b.sums[calls] > size/2 || len(b.closed) > 0 {
		t.Errorf("calls have reserved %d bytes, and %v were closed", b.sums[calls], b.closed)
	}
}

func TestAPoolStaysWithinItsSizeAndLeaksNothing(t *testing.T) {
	suite.Check(t, 1, func(t *rapid.T) {
		b, bytes := newBench(1000, 100), rapid.Int64Range(1, 300)
		accounts := []*account{b.connect("a", "")}
		requests, txns := []*Charge{accounts[0].request(1)}, []*Charge(nil)
		for range rapid.IntRange(1, 100).Draw(t, "steps") {
			a, c := accounts[rapid.IntRange(0, len(accounts)-1).Draw(t, "account")], requests[rapid.IntRange(0, len(requests)-1).Draw(t, "request")]
			switch rapid.IntRange(0, 6).Draw(t, "step") {
			case 0:
				accounts = append(accounts, b.connect(rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "caller"), ""))
			case 1:
				if c := a.request(bytes.Draw(t, "bytes")); c != nil {
					requests = append(requests, c)
				}
			case 2:
				_ = c.Grow(bytes.Draw(t, "bytes"))
			case 3:
				if c.kind == revocable {
					_ = c.Reserve()
				}
			case 4:
				c.Unreserve()
			case 5:
				if txn, err := c.Transaction(bytes.Draw(t, "bytes")); err == nil {
					txns = append(txns, txn)
				}
			case 6:
				a.close("")
			}
			if b.used > b.size+10 { // a new connection is not closed to make room for itself
				t.Fatalf("%d bytes are charged", b.used)
			}
		}
		for _, c := range append(requests, txns...) {
			c.Free()
		}
		for _, a := range accounts {
			a.close("")
		}
		if b.used != 0 || b.sums != (sums{}) {
			t.Fatalf("%d bytes are still charged: %v", b.used, b.sums)
		}
	})
}

// A lease's renewal is such a message. The test counts turns, and so does not depend on the machine's speed.
func TestAMessageIsReadWithinAFewTurnsOnOneCore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	in, out, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer in.Close()
	defer out.Close()
	const turnsPerYield = 10
	b := newBench(1<<20, 1<<20)
	var turns atomic.Int64
	var done atomic.Bool
	var flood sync.WaitGroup
	for range 300 {
		request := b.connect("flood", "").request(1)
		flood.Go(func() {
			for !done.Load() {
				request.TakeTurn()
				if n := turns.Add(1); n%100 == 0 {
					out.Write(binary.BigEndian.AppendUint64(nil, uint64(n)))
				}
				for began := time.Now(); time.Since(began) < transport.YieldEvery/turnsPerYield; {
				}
				request.EndTurn()
			}
		})
	}
	var delays []int64
	for message := make([]byte, 8); len(delays) < 21; {
		if _, err := io.ReadFull(in, message); err != nil {
			t.Fatal(err)
		}
		delays = append(delays, turns.Load()-int64(binary.BigEndian.Uint64(message)))
	}
	done.Store(true)
	flood.Wait()
	if median := slices.Sorted(slices.Values(delays))[len(delays)/2]; median > 3*turnsPerYield {
		t.Errorf("messages waited for %v turns", delays)
	}
}

// The node is too slow for a caller, whose requests all wait for turns. A flood has the rest of the pool.
func TestAFloodPaysBeforeACallerWhoseRequestsOnlyWaitForTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(1000, 1000)
		b.turns = newTurns(2)
		flood, honest := b.connect("flood", "flood").request(400), b.connect("honest", "honest")
		flood.TakeTurn()
		defer flood.EndTurn()
		for range 60 {
			if charge := honest.request(10); charge != nil {
				go func() {
					charge.TakeTurn()
					charge.EndTurn()
				}()
				synctest.Wait()
			}
		}
		if slices.Contains(b.closed, "honest") {
			t.Errorf("these were closed: %v", b.closed)
		}
	})
}

// The caller goes on opening connections, and a flood has taken its part of the room for calls. So somebody's memory has to go.
func TestACallerThatTheNodeIsTooSlowForKeepsTheConnectionThatRenewsItsLeases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(1000, 1000)
		b.turns = newTurns(2)
		flood := b.connect("flood", "flood").request(400)
		if err := flood.Reserve(); err != nil {
			t.Fatal(err)
		}
		flood.TakeTurn()
		ask := func(a *account) {
			if charge := a.request(10); charge != nil {
				go func() {
					charge.TakeTurn()
					charge.EndTurn()
					charge.Free()
				}()
			}
			time.Sleep(10 * time.Millisecond)
			synctest.Wait()
		}
		leases := b.connect("honest", "leases")
		leases.own.Renewed()
		for range 16 {
			ask(leases)
		}
		for range 100 {
			if ask(b.connect("honest", "other")); b.used > b.size {
				t.Errorf("%d bytes are charged", b.used)
			}
		}
		if len(b.closed) == 0 || slices.Contains(b.closed, "leases") {
			t.Errorf("these were closed: %v", b.closed)
		}
		flood.EndTurn()
		flood.Free()
		if synctest.Wait(); b.sums[queued] != 0 {
			t.Errorf("%d bytes still count as queued", b.sums[queued])
		}
	})
}

// A flood has reserved the room for calls, and its further ones wait for turns.
func TestAFloodThatQueuesBehindItsReservedCallsPaysThoughNoneWasRefused(t *testing.T) {
	b := newBench(1000, 1000)
	if err := b.connect("flood", "reserved").request(400).Reserve(); err != nil {
		t.Fatal(err)
	}
	for range 4 {
		b.connect("flood", "flood").request(55).beginQueueing()
	}
	for range 34 {
		b.connect("honest", "honest")
	}
	if len(b.closed) == 0 || slices.Contains(b.closed, "honest") {
		t.Errorf("these were closed: %v", b.closed)
	}
}

func TestAFloodThatHasMostOfThePoolPaysThoughMuchOfThatIsReserved(t *testing.T) {
	for name, c := range map[string]struct {
		refused   bool
		revocable int64
		pays      string
	}{
		"it wants more calls than fit":           {true, 150, "heavy"},
		"it has only what renewals need besides": {true, 100, "other"},
		"all its calls fit":                      {false, 150, "other"},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(1000, 1000)
			call := b.connect("heavy", "reserved").request(400)
			if call.Reserve() != nil || c.refused && call.Grow(100) == nil {
				t.Fatal("the room for calls is not what this test takes it for")
			}
			b.connect("heavy", "heavy").request(c.revocable)
			for len(b.closed) == 0 {
				time.Sleep(time.Millisecond)
				b.connect("other", "other")
			}
			if slices.ContainsFunc(b.closed, func(name string) bool { return name != c.pays }) {
				t.Errorf("if %s, these are closed: %v", name, b.closed)
			}
		})
	}
}

func TestCallsThatAFloodLeavesNoRoomAreNotHeldAgainstAConnectionThatRenewsLeases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(1000, 1000)
		for flood := b.connect("flood", "flood"); flood.request(10).Reserve() == nil; {
		}
		leases := b.connect("honest", "leases")
		leases.own.Renewed()
		for range 20 {
			if call := leases.request(9); errors.Join(call.Reserve(), call.Grow(1)) != nil {
				t.Fatal("a call was refused")
			}
		}
		for len(b.closed) == 0 {
			time.Sleep(10 * time.Millisecond)
			b.connect("honest", "other")
		}
		if slices.Contains(b.closed, "leases") {
			t.Errorf("these were closed: %v", b.closed)
		}
	})
}
