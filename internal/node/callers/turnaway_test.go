package callers

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"rowlock/internal/clock"
)

// beginSurge has every further Begin of the request's caller turned away.
func beginSurge(request *Charge) {
	l := &request.account.caller.line
	l.mu.Lock()
	defer l.mu.Unlock()
	l.surgeEnds, l.waiting = clock.Now().Add(time.Minute), make([]chan error, 1)
}

// Each request adds a header to the connection's table, and uses that of the request before.
func TestRequestsKeepTheirHeadersAmongBeginsThatAreTurnedAway(t *testing.T) {
	p := newStrictPeer(t, firstWindow, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/surge" {
			beginSurge(ChargeOf(r.Context()))
		}
		fmt.Fprint(w, r.URL.Path, r.Header.Values("Number"), ChargeOf(r.Context()).Bypass() != nil)
	})
	p.ReadMetaHeaders = hpack.NewDecoder(tableBytes, nil)
	p.give(0, 1<<20)
	for p.open(1, "/surge"); !p.ended[1]; {
		p.read()
	}
	const requests = 600
	paths := []string{"/begin", "/other", "/begin", "/begin", "/stream", "/begin"}
	streamOf := func(i int) uint32 { return uint32(3 + 2*i) }
	for i := range requests {
		number := func(i int) hpack.HeaderField { return hpack.HeaderField{Name: "number", Value: fmt.Sprint(i)} }
		p.open(streamOf(i), paths[i%len(paths)], hpack.HeaderField{Name: "content-type", Value: "application/grpc"}, number(i-1), number(i))
		if earlier := i - i%2; paths[earlier%len(paths)] == "/begin" { // its body comes before and after a later request
			p.must(p.WriteData(streamOf(earlier), earlier < i, make([]byte, 500)))
		}
	}
	refusals := map[uint32]bool{}
	for i := 0; i < requests; {
		frame, err := p.ReadFrame()
		p.must(err)
		if f, ok := frame.(*http2.MetaHeadersFrame); ok && slices.Contains(f.Fields, hpack.HeaderField{Name: "refused", Value: "yes", Sensitive: true}) {
			refusals[f.StreamID] = f.StreamEnded() && !p.ended[f.StreamID]
		}
		for p.take(frame); i < requests && (p.ended[streamOf(i)] || refusals[streamOf(i)]); {
			i++
		}
	}
	for i := range requests {
		path, got := paths[i%len(paths)], string(p.got[streamOf(i)])
		if want := fmt.Sprint(path, []int{i - 1, i}, path == "/stream"); path == "/begin" && !refusals[streamOf(i)] || path != "/begin" && got != want {
			t.Fatalf("request %d, for %s, got %q; refused: %t", i, path, got, refusals[streamOf(i)])
		}
	}
}

func TestInASurgeOnlyAsManyBeginsReachTheLineAsLeaveIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBeginners(t)
		l := &b.conn.account.caller.line
		b.come(t, 3000, time.Millisecond)
		pass := func() (passed int) {
			for ; passed <= surgeRoom; passed++ {
				if _, refuses := l.turnsAway(clock.Now(), refusalGap); refuses {
					break
				}
			}
			return passed
		}
		if passed := pass(); passed > 1 {
			t.Errorf("%d pass while the line is full", passed)
		}
		before := b.admitted.Load()
		time.Sleep(lateAfter + 3*time.Millisecond) // by then the node has time to spare
		synctest.Wait()
		if admitted, passed := b.admitted.Load()-before, pass(); admitted == 0 || int64(passed) != admitted {
			t.Errorf("%d have left the line, and %d pass", admitted, passed)
		}
		b.catchUp()
		if _, refuses := l.turnsAway(clock.Now(), refusalGap); refuses {
			t.Error("one is turned away after the surge")
		}
	})
}

func TestRefusalsLeaveAtABoundedRate(t *testing.T) {
	now := clock.Now()
	l := &line{surgeEnds: now.Add(surgeAfter), waiting: make([]chan error, 1)}
	for n := 1; n < 100_000; n++ {
		if at, _ := l.turnsAway(now, refusalGap); at.Sub(now) != min(time.Duration(n)*refusalGap, longestRefusal) {
			t.Fatalf("refusal %d leaves after %v", n, at.Sub(now))
		}
	}
}
