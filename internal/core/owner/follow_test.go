package owner

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// pastOf describes the remembered wait of a transaction, with each holder by its number.
func (p *peer) pastOf(txn uint64) string {
	p.pass(lookEvery, p)
	waits, _ := p.PastWaits()
	for _, w := range waits {
		if w.Waiter == p.id(txn) {
			text := fmt.Sprintf("%v granted=%v", w.Lasted(), w.Granted)
			for _, s := range w.Shares {
				text += fmt.Sprintf(", %d for %v", s.Holder.Seq, s.Lasted)
			}
			return text
		}
	}
	return "none"
}

func TestAWaitIsChargedToEachHolderForItsOwnShare(t *testing.T) {
	const ms, waiter = time.Millisecond, 100
	for name, c := range map[string]struct {
		holds       []time.Duration // of the key, by transactions 1, 2 and so on. The last gives it to the waiter, or outlasts that
		undoes      bool
		givesUp     bool
		past, trace string
		tracedPast  string // if it differs: a traced wait is looked at as it begins
	}{
		"short": {holds: []time.Duration{99 * ms}, past: "none", trace: "1 from 0s"},
		"one":   {holds: []time.Duration{130 * ms}, past: "130ms granted=true, 1 for 130ms", trace: "1 from 0s"},
		"first_is_quick": {holds: []time.Duration{7 * ms, 2000 * ms}, past: "2.007s granted=true, 2 for 2s", trace: "1 from 0s, 2 from 7ms",
			tracedPast: "2.007s granted=true, 1 for 7ms, 2 for 2s"},
		"two": {holds: []time.Duration{310 * ms, 590 * ms}, past: "900ms granted=true, 1 for 310ms, 2 for 590ms", trace: "1 from 0s, 2 from 310ms"},
		"by_rollback": {holds: []time.Duration{310 * ms, 590 * ms}, undoes: true,
			past: "900ms granted=true, 1 for 310ms, 2 for 590ms", trace: "1 from 0s, 2 from 310ms"},
		"brief_between": {holds: []time.Duration{301 * ms, 10 * ms, 200 * ms},
			past: "511ms granted=true, 1 for 301ms, 3 for 200ms", trace: "1 from 0s, 0 from 301ms, 3 from 311ms"},
		"brief_at_the_end": {holds: []time.Duration{301 * ms, 10 * ms}, past: "311ms granted=true, 1 for 301ms", trace: "1 from 0s, 0 from 301ms"},
		"given_up":         {holds: []time.Duration{200 * ms}, givesUp: true, past: "200ms granted=false, 1 for 200ms", trace: "1 from 0s"},
		"longest_four": {holds: []time.Duration{200 * ms, 110 * ms, 300 * ms, 400 * ms, 500 * ms},
			past:  "1.51s granted=true, 1 for 200ms, 3 for 300ms, 4 for 400ms, 5 for 500ms",
			trace: "1 from 0s, 2 from 200ms, 3 from 310ms, 4 from 610ms, 5 from 1.01s"},
	} {
		for _, traced := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/traced=", traced), func(t *testing.T) {
				r := newRig(t, Config{})
				p := r.connect(1)
				for txn := range uint64(len(c.holds)) {
					p.send(lockOf(txn+1, 1, 5))
				}
				began := r.now
				p.waits(with(lockOf(waiter, 1, 5), func(q *wire.Request) { q.Traced = traced }))
				var trace []string
				listen := func() {
					for _, told := range p.all(wire.Kind_BLOCKER) {
						trace = append(trace, fmt.Sprintf("%d from %v", told.Blocker.GetWait().GetHolder().GetSeq(), r.now.Sub(began)-time.Duration(told.WaitedNs)))
					}
					p.replies = nil
				}
				listen()
				for i, hold := range c.holds {
					for range hold / ms {
						r.pass(ms, p)
						listen()
					}
					switch txn := uint64(i + 1); {
					case c.givesUp:
						p.ok(&wire.Request{Op: wire.Op_UNDO, Txn: waiter, Call: 1, LastCall: 1, OnlyWaits: true})
					case c.undoes:
						p.ok(&wire.Request{Op: wire.Op_UNDO, Txn: txn, Call: 1, LastCall: 1})
					default:
						p.ok(releaseOf(txn))
					}
					listen()
				}
				if got := strings.Join(trace, ", "); traced && got != c.trace || !traced && got != "" {
					t.Errorf("its client is told %q", got)
				}
				if got := p.pastOf(waiter); got != c.past && !traced || traced && got != cmp.Or(c.tracedPast, c.past) {
					t.Errorf("the history says %q", got)
				}
			})
		}
	}
}

func TestACrowdOfLongWaitsHidesNoOtherAndTakesBoundedMemory(t *testing.T) {
	r := newRig(t, Config{})
	p, txn := r.connect(1), uint64(10)
	crowd := func(size int, waits time.Duration, beside func()) {
		p.ok(lockOf(1, 1, span(1000, int64(size))...))
		first := txn
		for key := range int64(size) {
			txn++
			p.waits(lockOf(txn, 1, 1000+key))
			r.pass(time.Millisecond/2, p)
			p.replies = nil
		}
		beside()
		r.pass(waits, p)
		for ; first <= txn; first++ {
			p.send(releaseOf(first))
		}
		p.ok(releaseOf(1))
	}
	crowd(1000, time.Second, func() {
		p.ok(lockOf(2, 1, 5))
		p.waits(lockOf(3, 1, 5))
	})
	p.ok(releaseOf(2))
	const want = "1s granted=true, 2 for 1s"
	if got := p.pastOf(3); got != want {
		t.Fatalf("beside a crowd, the history says %q", got)
	} else if _, lastLoss := r.PastWaits(); lastLoss == 0 {
		t.Error("it does not say that it has missed most of the crowd")
	}
	for range 20 {
		crowd(100, 200*time.Millisecond, func() {})
	}
	if waits, _ := r.PastWaits(); len(waits) > pastPerLength+mostFollowed || p.pastOf(3) != want {
		t.Errorf("after 2,000 shorter waits it has %d, and of the longer says %q", len(waits), p.pastOf(3))
	}
	r.pass(2*lookEvery, p)
	if due := r.shards[0].following.next; due != 0 {
		t.Errorf("with no wait left, it looks again in %v", due.Sub(r.now))
	}
}

// BenchmarkShortWaits hands a key on every 10 µs, with ten calls in its queue. None of those is followed.
func BenchmarkShortWaits(b *testing.B) {
	r := newRig(b, Config{})
	p, txn := r.connect(1), uint64(1)
	for ; txn <= 10; txn++ {
		p.send(lockOf(txn, 1, 5))
	}
	b.ReportAllocs()
	for ; b.Loop(); txn++ {
		p.send(lockOf(txn, 1, 5))
		p.send(releaseOf(txn - 10))
		r.pass(10 * time.Microsecond)
		p.replies = p.replies[:0]
	}
}

func TestTheHistoryKeepsOnlyTheStartOfAKey(t *testing.T) {
	long := keyspace.Bytes([]byte(strings.Repeat("k", 4096)))
	if short := (keyspace.Range{Lo: keyspace.Int(1), Hi: long}).Short(); short.Lo != keyspace.Int(1) || short.Hi.Len() != 64 {
		t.Errorf("got %v", short)
	}
}
