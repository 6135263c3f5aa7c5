package world

import (
	"slices"
	"time"
)

// Reroute adds half of roundTrip to every message between a and b, until the caller ends the fault. Nothing is lost.
func (w *World) Reroute(a, b Hosts, roundTrip time.Duration) *Fault {
	f := w.note(SlowRoute, a, b, Forever)
	f.Extra = roundTrip / 2
	w.Logf("  by %v each way", f.Extra)
	return f
}

// A death is that of a connection which delivers nothing more, not even its end, as when a router on the way forgets it.
type death struct {
	*Fault
	used bool // its client has sent something since
}

// Kill lets a connection die without a word, be it busy or idle. At most one of its ends is told.
func (w *World) Kill() {
	k := w.pick()
	if k == nil {
		return
	}
	if w.OneIn(2) {
		k = w.conns[w.Rand.IntN(len(w.conns))]
	}
	w.conns = slices.DeleteFunc(w.conns, func(o *conn) bool { return o == k })
	k.death = &death{Fault: w.note(Death, k.client.Host, k.node.Host, timeToNotice)}
	k.client.reached[k.node] = false
	told := []*pipe{nil, nil, &k.up, &k.down}[w.Rand.IntN(4)]
	w.Logf("  of #%d; its client is told: %t; its node is told: %t", k.number, told == &k.down, told == &k.up)
	for _, p := range []*pipe{&k.up, &k.down} {
		if p == told {
			p.sever(0)
		} else {
			p.held = Forever
		}
	}
}

// noteUse follows what the client of a dead connection sends. If that was idle, the client's time to notice begins only now.
func (k *conn) noteUse() {
	w, d := k.client.world, k.death
	if d == nil || d.used {
		return
	}
	if w.Now > d.From+timeToNotice/2 {
		d.Fault = w.note(Death, d.A, d.B, timeToNotice)
	}
	d.used, d.Held = true, Forever
}

// noteClose follows the client's giving a connection up.
func (k *conn) noteClose() {
	if d := k.death; d != nil && d.used {
		d.Held = min(d.Held, k.client.world.Now)
	}
}
