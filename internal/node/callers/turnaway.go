package callers

import (
	"cmp"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"

	"rowlock/internal/clock"
)

// A request that reaches a handler costs the node about a quarter of a transaction, even if it is refused there. So in a surge the detour
// refuses the Begins for which the line has no place, at a thirtieth of that cost. Callers who retry at once would still take all the time.
// So a caller's refusals leave at a bounded rate, and the more of its requests spin, the longer each waits.
const (
	// refusalGap is for a node of one core, of which such a caller then takes about a twentieth.
	refusalGap = 100 * time.Microsecond
	// A connection that asks for more than so long a wait takes steps. That also bounds the memory.
	longestRefusal = 8 * time.Second
	// refusalsEvery lets many share a write.
	refusalsEvery = 100 * time.Millisecond
)

// refusals are those that a connection has yet to write. The detour's mutex guards them.
type refusals struct {
	waiting []refusal // in the order of their streams, and of their times
	due     int       // how many of the first may be written
	block   []byte
	timed   bool // writeRefusals is running
}

type refusal struct {
	stream uint32
	at     clock.Time
}

// turnAway reports whether it has undertaken to refuse the request.
func (d *detour) turnAway(stream uint32) bool {
	c, now := d.conn, clock.Now()
	if c.proven.Load() == 0 { // net/http's answer must be the first, in case the peer wants a smaller table for headers
		return false
	}
	at, refuses := c.account.caller.line.turnsAway(now, refusalGap/time.Duration(runtime.GOMAXPROCS(0)))
	if !refuses {
		return false
	} else if at.Sub(now) >= longestRefusal {
		c.step()
	}
	c.unseen.Add(-1)
	c.starting.Add(-1)
	c.account.pool.offenders.note(c.account, refused)
	d.mu.Lock()
	defer d.mu.Unlock()
	r := &d.refusals
	if r.waiting = append(r.waiting, refusal{stream, at}); !r.timed {
		r.timed = true
		go d.writeRefusals()
	}
	return true
}

// isRefused reports whether net/http must not see the stream's frames. It would take them for an error. d.mu is held, as for appendRefusals.
func (d *detour) isRefused(stream uint32) bool {
	_, waits := slices.BinarySearchFunc(d.refusals.waiting, stream, func(r refusal, stream uint32) int { return cmp.Compare(r.stream, stream) })
	return waits || d.headers.passed < stream && stream <= d.conn.lastStream
}

func (d *detour) appendRefusals(frames []byte) []byte {
	r := &d.refusals
	if r.due > 0 && r.block == nil {
		fields := []hpack.HeaderField{{Name: ":status", Value: "200"}}
		for name := range d.shortcuts.Refusal {
			fields = append(fields, hpack.HeaderField{Name: strings.ToLower(name), Value: d.shortcuts.Refusal.Get(name)})
		}
		r.block = unindexed(fields...)
	}
	for _, due := range r.waiting[:r.due] {
		frames = append(appendFrameHead(frames, len(r.block), headersFrame, endHeadersFlag|endStreamFlag, due.stream), r.block...)
	}
	if r.waiting, r.due = r.waiting[r.due:], 0; len(r.waiting) == 0 {
		r.waiting = nil
	}
	return frames
}

// writeRefusals returns once none is waiting.
func (d *detour) writeRefusals() {
	for r, more := &d.refusals, true; more; {
		time.Sleep(refusalsEvery)
		d.mu.Lock()
		for now := clock.Now(); r.due < len(r.waiting) && r.waiting[r.due].at <= now; {
			r.due++
		}
		more = r.due < len(r.waiting)
		r.timed = more
		d.mu.Unlock()
		if _, err := d.conn.Write(nil); err != nil {
			return
		}
	}
}
