package gateway

import (
	"sync"

	"rowlock/internal/client/driver"
	"rowlock/internal/clock"
	"rowlock/internal/node/callers"
)

// A desk does the work of all the streams of one caller, in rounds. With a goroutine for each stream, a message of one command would
// take a turn, a turn of the driver and a write to its owner all by itself, and find the processor's caches cold at each step.
//
//	each connection's reader --> desk.takeRound --> the driver --> landing.conclude --> each connection's socket
//
// So there are two goroutines for a caller, and only while they have work. A stream whose messages are long or slow leaves the desk's
// rounds for its carrier's own goroutine, where it takes turns for itself and holds up no other.
type desk struct {
	gateway *Gateway
	caller  string
	streams int // guarded by the registry's mutex

	marks    marks
	arrivals rounds[*carrier]
	landings rounds[*command]

	// These belong to takeRound.
	turn    *callers.Charge
	batch   batch
	boarded driver.Departures
}

func newDesk(g *Gateway, payer *callers.Charge) *desk {
	d := &desk{gateway: g, caller: payer.Caller(), turn: payer.ForCaller()}
	d.arrivals.do = d.takeRound
	d.landings.do = (&landing{desk: d}).conclude
	return d
}

// takeRound starts the commands that have come on each of the carriers.
func (d *desk) takeRound(carriers []*carrier) {
	mayDial := !d.gateway.clients.isConnected(d.caller)
	for len(carriers) > 0 {
		d.turn.TakeTurn()
		began := clock.Now()
		for now := began; len(carriers) > 0 && now.Sub(began) < longestTurn; carriers = carriers[1:] {
			now = d.takeFrom(carriers[0], mayDial)
		}
		d.boarded.Launch()
		d.turn.EndTurn()
	}
}

// takeFrom returns the time after it.
func (d *desk) takeFrom(c *carrier, mayDial bool) clock.Time {
	st, come := c.stream, c.bypass.Peek()
	whole, isShort := d.batch.addShort(come)
	taken := isShort && (whole == 0 || !mayDial && c.handleAtDesk(&d.batch, d))
	if d.batch.reset(); !taken {
		whole = 0 // the carrier skips the commands that have been started, and meets any error again
	}
	now := c.hear(max(0, len(come)-c.peeked))
	d.marks.noteWait(now.Sub(c.announced))
	if c.peeked = 0; taken {
		c.peeked = len(come) - whole
	}
	if again := c.bypass.Advance(whole, len(come), !taken); again {
		c.announced = now
		d.arrivals.add(c)
	} else {
		st.handling.Add(-1)
	}
	return now
}

// rounds has a goroutine do what has been added, for as long as there is any.
type rounds[T any] struct {
	do func([]T)

	mu      sync.Mutex
	next    []T
	spare   []T
	running bool
}

// keptRound is the longest list whose memory is used again. Nothing pays for that of a burst.
const keptRound = 1 << 10

// add never blocks.
func (r *rounds[T]) add(items ...T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next = append(r.next, items...); !r.running {
		r.running = true
		go r.run()
	}
}

func (r *rounds[T]) run() {
	for more := true; more; {
		r.mu.Lock()
		round := r.next
		r.next, r.spare = r.spare, nil
		r.mu.Unlock()

		r.do(round)
		clear(round)

		r.mu.Lock()
		if cap(round) <= keptRound {
			r.spare = round[:0]
		}
		more = len(r.next) > 0
		r.running = more
		r.mu.Unlock()
	}
}
