package check

import (
	"slices"
	"unsafe"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
)

// The checker's time goes on waiting for memory. On a virtual machine a read that depends on the one before took 300
// to 700 ns, and one among many that do not took 20. So what a batch of events will need is read beforehand, one link
// of the chain at a time for all of them. Nothing here changes a verdict.
type warmer struct {
	sum    byte // of all that was read, so that the compiler keeps the reads
	events []*history.Event
	cells  []**txn
	owners []*txn
	calls  []*call // those that will be granted, then those that will be dropped
	asks   []*history.Event
	hashes []uint64
	slots  []*slot
	crowds []*crowd
}

const (
	warmSize  = 128 // events
	cacheLine = 64
)

func touch[T any](w *warmer, p *T) {
	if p != nil {
		w.read(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

func touchAll[T any](w *warmer, items []T) {
	if len(items) > 0 {
		w.read(unsafe.Pointer(&items[0]), uintptr(len(items))*unsafe.Sizeof(items[0]))
	}
}

func (w *warmer) read(p unsafe.Pointer, size uintptr) {
	sum := *(*byte)(unsafe.Add(p, size-1))
	for at := uintptr(0); at < size; at += cacheLine {
		sum += *(*byte)(unsafe.Add(p, at))
	}
	w.sum += sum
}

func (c *Checker) warm(steps []step) {
	w := &c.warmer
	w.events, w.cells, w.owners, w.calls = w.events[:0], w.cells[:0], w.owners[:0], w.calls[:0]
	for _, s := range steps {
		if s.event != nil {
			touch(w, s.event)
			w.events = append(w.events, s.event)
		}
	}
	events := w.events
	for _, e := range events {
		w.cells = append(w.cells, c.txns.cell(e.Txn))
	}
	for _, cell := range w.cells {
		w.owners = append(w.owners, *cell)
	}
	for _, t := range w.owners {
		touch(w, t)
	}
	for i, t := range w.owners {
		if t != nil && events[i].Kind == history.Answer && events[i].Outcome == history.OK {
			w.calls = append(w.calls, t.open...)
		}
	}
	granted := len(w.calls)
	for i, t := range w.owners {
		if t != nil && events[i].Kind == history.Released && events[i].Outcome == history.OK {
			w.noteCalls(t)
		}
	}
	w.warmCalls()
	c.fences.warm(w.hash(w.asks[:granted]))
	w.asks = slices.Delete(w.asks, 0, granted)
	for _, e := range events {
		if e.Kind == history.Ask {
			w.asks = append(w.asks, e)
		}
	}
	c.keys.reserve(0)
	c.keys.warm(w.hash(w.asks))
	c.warmCrowds()
}

func (w *warmer) noteCalls(t *txn) {
	for _, h := range t.holdings {
		w.calls = append(w.calls, &h.firstCall)
	}
}

func (w *warmer) warmCalls() {
	for _, k := range w.calls {
		touch(w, k)
	}
	w.asks = w.asks[:0]
	for _, k := range w.calls {
		touch(w, k.holding)
		touch(w, k.ask)
		touchAll(w, k.members)
		w.asks = append(w.asks, k.ask)
	}
}

// hash returns the hashes of the keys that were asked for, valid until it is called again.
func (w *warmer) hash(asks []*history.Event) []uint64 {
	const most = 64 // a larger call warms its own, and would push the rest out of the cache
	for _, e := range asks {
		touchAll(w, e.Keys[:min(len(e.Keys), most)])
	}
	w.hashes = w.hashes[:0]
	for _, e := range asks {
		for _, key := range e.Keys[:min(len(e.Keys), most)] {
			w.hashes = append(w.hashes, hashOf(e.Table, key))
		}
	}
	return w.hashes
}

func (c *Checker) warmCrowds() {
	w, x := &c.warmer, &c.keys
	w.slots, w.crowds = w.slots[:0], w.crowds[:0]
	for _, k := range w.calls {
		for _, m := range k.members {
			touch(w, m)
		}
	}
	for _, hash := range w.hashes {
		if s := x.likely(uint32(hash)); s != nil && s.nth == crowded {
			w.slots = append(w.slots, s)
		}
	}
	for _, s := range w.slots {
		w.crowds = append(w.crowds, x.crowds.all[s.id])
	}
	for _, g := range w.crowds {
		touch(w, g)
	}
	for _, g := range w.crowds {
		touch(w, g.roll)
		touchAll(w, g.holders[keyspace.Exclusive.Index()])
	}
}
