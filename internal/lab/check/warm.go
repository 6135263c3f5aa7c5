package check

import (
	"unsafe"

	"rowlock/internal/lab/history"
)

// The checker's time goes on waiting for memory. On a virtual machine a read that depends on the one before took 300
// to 700 ns, and one among many that do not took 20. So what a batch of events will need is read beforehand, one link
// of the chain at a time for all of them. Nothing here changes a verdict.
type warmer struct {
	sum    byte // of all that was read, so that the compiler keeps the reads
	cells  []**txn
	owners []*txn
	calls  []*call
	asks   []*history.Event
	hashes []uint64
	slots  []*slot
	crowds []*crowd
}

const cacheLine = 64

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

func (c *Checker) warm(events []*history.Event) {
	w := &c.warmer
	w.cells, w.owners, w.calls, w.asks = w.cells[:0], w.owners[:0], w.calls[:0], w.asks[:0]
	for _, e := range events {
		touch(w, e)
	}
	for _, e := range events {
		if w.cells = append(w.cells, c.txns.cell(e.Txn)); e.Kind == history.Ask {
			w.asks = append(w.asks, e)
		}
	}
	for _, cell := range w.cells {
		w.owners = append(w.owners, *cell)
	}
	for _, t := range w.owners {
		touch(w, t)
	}
	for i, t := range w.owners {
		switch {
		case t == nil:
		case events[i].Kind == history.Answer:
			w.calls = append(w.calls, t.open...)
		case events[i].Kind == history.Released || events[i].Kind == history.Ask:
			for _, h := range t.holdings {
				w.calls = append(w.calls, &h.firstCall)
			}
		}
	}
	for _, k := range w.calls {
		touch(w, k)
	}
	for _, k := range w.calls {
		touch(w, k.holding)
		touch(w, k.ask)
		touchAll(w, k.members)
		w.asks = append(w.asks, k.ask)
	}
	c.warmKeys()
	c.warmCrowds()
}

func (c *Checker) warmKeys() {
	w, x := &c.warmer, &c.keys
	const most = 64 // a larger call warms its own, and would push the rest out of the cache
	for _, e := range w.asks {
		touchAll(w, e.Keys[:min(len(e.Keys), most)])
	}
	w.hashes, w.slots = w.hashes[:0], w.slots[:0]
	for _, e := range w.asks {
		for _, key := range e.Keys[:min(len(e.Keys), most)] {
			w.hashes = append(w.hashes, hashOf(e.Table, key))
		}
	}
	x.reserve(0)
	x.warm(w.hashes)
	c.fences.warm(w.hashes)
}

func (c *Checker) warmCrowds() {
	w, x := &c.warmer, &c.keys
	w.crowds = w.crowds[:0]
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
		touchAll(w, g.holders[1])
	}
}
