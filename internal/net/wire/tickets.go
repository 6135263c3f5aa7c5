package wire

import (
	"bytes"
	"encoding/binary"
	"math"
)

// Tickets lists the branches of a prepared transaction. A branch's ticket is its shard, and the generation that made it.
//
// Every branch has the whole list, and one request must hold it. So it is kept as runs of shards, from shard 0 on. A run is two varints:
// its length, and its generation plus one, or 0 where there are no branches. That takes at most four bytes a shard, and mostly under one.
// Equal lists have equal bytes, and no list is ever changed.
type Tickets []byte

// A run is so many shards with the same mark.
type run struct{ shards, mark uint64 }

// cut returns the first run and the rest. After the last, and from a malformed one on, there are no branches.
func (t Tickets) cut() (run, Tickets) {
	shards, n := binary.Uvarint(t)
	if n <= 0 {
		return run{shards: math.MaxUint64}, nil
	}
	mark, m := binary.Uvarint(t[n:])
	if m <= 0 {
		return run{shards: math.MaxUint64}, nil
	}
	return run{shards, mark}, t[n+m:]
}

// A ticketWriter joins the runs that have the same mark.
type ticketWriter struct {
	done Tickets
	last run
}

func (w *ticketWriter) add(r run) {
	if r.shards > 0 && r.mark != w.last.mark {
		w.flush()
		w.last.mark = r.mark
	}
	w.last.shards += r.shards
}

func (w *ticketWriter) flush() {
	if w.last.shards > 0 {
		w.done, w.last.shards = binary.AppendUvarint(binary.AppendUvarint(w.done, w.last.shards), w.last.mark), 0
	}
}

func (w *ticketWriter) finish() Tickets {
	if w.last.mark != 0 {
		w.flush()
	}
	return bytes.Clone(w.done) // with no room to spare, since its length is what is charged
}

// TicketsOf lists the branches that one generation has made in some shards, which are ascending.
func TicketsOf(generation uint64, shards ...int) Tickets {
	var w ticketWriter
	next := 0
	for _, shard := range shards {
		w.add(run{uint64(shard - next), 0})
		w.add(run{1, generation + 1})
		next = shard + 1
	}
	return w.finish()
}

// Merge lists the branches of both, and the later of two in one shard. It keeps nothing of other.
func (t Tickets) Merge(other Tickets) Tickets {
	if bytes.Equal(t, other) {
		return t
	}
	var w ticketWriter
	var a, b run
	for len(t)+len(other) > 0 || a.shards > 0 && a.mark > 0 || b.shards > 0 && b.mark > 0 {
		if a.shards == 0 {
			a, t = t.cut()
		}
		if b.shards == 0 {
			b, other = other.cut()
		}
		both := min(a.shards, b.shards)
		w.add(run{both, max(a.mark, b.mark)})
		a.shards, b.shards = a.shards-both, b.shards-both
	}
	return w.finish()
}

// Shards yields those that have a branch, in ascending order.
func (t Tickets) Shards(yield func(int) bool) {
	var r run
	for first := 0; len(t) > 0; first += int(r.shards) {
		r, t = t.cut()
		for i := 0; r.mark > 0 && i < int(r.shards); i++ {
			if !yield(first + i) {
				return
			}
		}
	}
}

// Has reports whether the branch that is listed in a shard is of the given generation.
func (t Tickets) Has(shard int, generation uint64) bool {
	r, t := t.cut()
	for left := uint64(shard); left >= r.shards; r, t = t.cut() {
		left -= r.shards
	}
	return r.mark == generation+1
}

func (t Tickets) valid(shards int) bool {
	var r run
	for left := uint64(shards); len(t) > 0; left -= r.shards {
		if r, t = t.cut(); r.shards == 0 || r.shards > left || r.mark > MaxGeneration+1 {
			return false
		}
	}
	return true
}
