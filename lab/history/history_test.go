package history

import (
	"context"
	"math"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

var samples = []Event{
	{Kind: Ask, Txn: TxnID{math.MaxUint64, 7}, Call: 1, Table: keyspace.Sharded(3), Mode: keyspace.Shared,
		Keys: []keyspace.Key{keyspace.Int(math.MaxInt64), keyspace.Int(math.MinInt64), keyspace.Int(4)}},
	{Kind: Ask, Txn: TxnID{2, 1}, Mode: keyspace.Exclusive, Keys: []keyspace.Key{keyspace.Int(1), keyspace.Bytes([]byte("a"))}},
	{Kind: Answer, Txn: TxnID{2, 0}, Fence: 1 << 50, Entries: 2, Waited: time.Second,
		Ranges: []keyspace.Range{{Lo: keyspace.Bytes(nil), Hi: keyspace.Int(9)}}, RangeModes: []keyspace.Mode{keyspace.NoKeyUpdate}},
	{Kind: Verified, Txn: TxnID{2, 9}, Outcome: Unknown, Ago: 5},
	{Kind: Stall, Note: "pause n1"},
	{Kind: Stall, Note: "pause c1", Host: 2},
	{Kind: Unlock, Txn: TxnID{2, 0}, Call: 3, Since: 1, Table: 7, Keys: []keyspace.Key{keyspace.Int(5)}},
	{Kind: Played, Note: "grace", Ago: 7, Details: &Details{Error: "too late", Slow: true}},
}

func must[T any](t *testing.T) func(T, error) T {
	return func(v T, err error) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

// drain returns all but the ticks.
func drain(t *testing.T, m *Merge) (events []*Event) {
	for e := must[*Event](t)(m.Next()); e != nil; e = must[*Event](t)(m.Next()) {
		if e.Kind != Tick {
			events = append(events, e)
		}
	}
	return events
}

func write(t *testing.T, rounds int) (*Writer, string) {
	path := filepath.Join(t.TempDir(), "a"+Suffix)
	w := must[*Writer](t)(Create(path, Settings{}, ThisMachine()))
	for i := range rounds * len(samples) {
		w.Add(&samples[i%len(samples)])
	}
	return w, path
}

func TestEventsComeBackWithoutAClose(t *testing.T) {
	const rounds = 20_000 // several windows
	w, path := write(t, rounds)
	defer w.Close()
	for _, want := range []Outcome{Unknown, OK} {
		events := drain(t, must[*Merge](t)(Open(path)))
		if end := events[len(events)-1]; len(events) != rounds*len(samples)+1 || end.Kind != End || end.Outcome != want {
			t.Fatalf("%d events, the last %+v", len(events), end)
		}
		for i, e := range events[:len(events)-1] {
			e.At = (Instant{})
			if !reflect.DeepEqual(*e, samples[i%len(samples)]) {
				t.Fatalf("event %d came back as %+v", i, *e)
			}
		}
		if err := Seal(path); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAFileCutAnywhereSaysSo(t *testing.T) {
	w, path := write(t, 1)
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	whole := must[[]byte](t)(os.ReadFile(path))
	for size := range len(whole) {
		// A power loss leaves a short file, or one whose last pages are zeros.
		for _, padding := range []int{0, 4096} {
			if err := os.WriteFile(path, append(whole[:size:size], make([]byte, padding)...), 0o644); err != nil {
				t.Fatal(err)
			}
			if m, err := Open(path); err == nil {
				events := drain(t, m)
				if end := events[len(events)-1]; end.Outcome == OK && len(events) <= len(samples) {
					t.Fatalf("cut to %d bytes, %d events passed for all of them", size, len(events))
				}
			}
		}
	}
}

func TestFollowFindsLateFilesInOrder(t *testing.T) {
	first, path := write(t, 0)
	running, stop := context.WithCancel(t.Context())
	m := must[*Merge](t)(Follow(running, filepath.Dir(path)))
	go func() {
		defer stop()
		time.Sleep(50 * time.Millisecond)
		second, err := Create(filepath.Join(filepath.Dir(path), "b"+Suffix), Settings{}, ThisMachine())
		if err != nil {
			t.Error(err)
			return
		}
		for i := range 100 {
			[]*Writer{first, second}[i%2].Add(&Event{Kind: Ask, Call: i, Mode: keyspace.Shared})
			time.Sleep(time.Millisecond)
		}
		first.Close()
		second.Close()
	}()
	events := slices.DeleteFunc(drain(t, m), func(e *Event) bool { return e.Kind == End })
	for i := range 100 {
		if events[i].Call != i || events[i].Source != i%2 {
			t.Fatalf("event %d is %+v", i, events[i])
		}
	}
}

// The reference is this process's clock, so the true time of each event is known.
func TestBoundsHoldForAClockThatIsFarOffAndDrifts(t *testing.T) {
	server := must[net.PacketConn](t)(net.ListenPacket("udp", "127.0.0.1:0"))
	go ServeTime(server)
	conn := must[net.Conn](t)(net.Dial("udp", server.LocalAddr().String()))
	defer conn.Close()
	path := filepath.Join(t.TempDir(), "a"+Suffix)
	skewed := func() clock.Time { now := clock.Now(); return now + now/1200 + clock.Time(72*time.Hour) }
	w := must[*Writer](t)(create(path, Settings{}, must[*Reference](t)(Remote(conn, 10*time.Second)), skewed))
	var truth []Instant
	for i := range 60 {
		if i == 20 {
			server.Close() // as in a partition
		}
		before := clock.Now()
		w.Add(&Event{Kind: Release})
		truth = append(truth, Instant{before, clock.Now()})
		time.Sleep(15 * time.Millisecond)
	}
	w.Close()
	for i, e := range drain(t, must[*Merge](t)(Open(path)))[:len(truth)] {
		if e.At.Before(truth[i]) || truth[i].Before(e.At) || e.At.Latest.Sub(e.At.Earliest) > time.Second {
			t.Fatalf("event %d happened within %v, and was placed within %v", i, truth[i], e.At)
		}
	}
	if _, err := Open(path, func() string { w, other := write(t, 0); w.Close(); return other }()); err == nil {
		t.Error("histories with different reference clocks were merged")
	}
}

func TestAWindowHasItsEventsAndTheFaultsBeforeIt(t *testing.T) {
	w, path := write(t, 0)
	for _, i := range []int{0, 4, 1, 2, 3} {
		time.Sleep(time.Millisecond)
		w.Add(&samples[i])
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	all := drain(t, must[*Merge](t)(Open(path)))
	some := drain(t, must[*Merge](t)(OpenWindow(Window{all[2].At.Earliest, all[3].At.Earliest}, path)))
	if len(some) != 4 || !reflect.DeepEqual(some[:3], all[1:4]) || some[3].Kind != End {
		t.Errorf("got %v of %v", some, all)
	}
}

func TestEveryLaterTickHasItsSourcesHostAndLease(t *testing.T) {
	var writer, reader codec
	for _, e := range []Event{{Kind: Tick, Host: 3, Lease: 2 * time.Second}, {Kind: Tick}} {
		var got Event
		if err := reader.decode(writer.append(nil, 1, &e), &got); err != nil || got.Host != 3 || got.Lease != 2*time.Second {
			t.Errorf("host %d and lease %v: %v", got.Host, got.Lease, err)
		}
	}
}
