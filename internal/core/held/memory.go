package held

import (
	"sync/atomic"
)

// Memory is a node's lock memory, shared by its shards and its links. It is safe for concurrent use.
type Memory struct {
	limit      int64
	used, peak atomic.Int64

	freeing, uncoarsenable atomic.Int64 // parts of used: see Load
}

// NewMemory returns a Memory of limit bytes.
func NewMemory(limit int64) *Memory { return &Memory{limit: limit} }

// Used returns the bytes in use.
func (m *Memory) Used() int64 { return m.used.Load() }

// Limit returns the most bytes that can be in use.
func (m *Memory) Limit() int64 { return m.limit }

// Load describes m now.
func (m *Memory) Load() Load {
	return Load{Limit: m.limit, Lasting: m.Used() - m.freeing.Load(), Uncoarsenable: m.uncoarsenable.Load()}
}

// Peak returns the most bytes that were ever in use.
func (m *Memory) Peak() int64 { return m.peak.Load() }

// Reserve takes n bytes if they are free. It may use the room that is kept for short transactions.
func (m *Memory) Reserve(n int64) bool { return m.reserve(n, m.limit) }

// Scarce reports whether what is left is to be rationed: see Store.Ration.
func (m *Memory) Scarce() bool { return m.Used() > m.scarceAbove() }

// Crowded reports whether the largest transactions are about to be refused.
func (m *Memory) Crowded() bool { return m.Used() > m.crowdedAbove() }

// CrowdedFor reports whether a transaction with so many entries is about to be refused.
func (m *Memory) CrowdedFor(entries int) bool {
	if entries < SmallEntries {
		return m.Used() > m.limit/100*83
	}
	return m.Crowded()
}

func (m *Memory) crowdedAbove() int64 { return m.limit / 100 * 75 }

// AboveScarce returns how many bytes of what is scarce are in use. It can be negative.
func (m *Memory) AboveScarce() int64 { return m.Used() - m.scarceAbove() }

func (m *Memory) scarceAbove() int64 { return m.limit / 100 * 92 }

// Left returns how many bytes short transactions could still take. It can be negative.
func (m *Memory) Left() int64 { return m.ceiling(1) - m.Used() }

// Free gives n bytes back.
func (m *Memory) Free(n int64) { m.used.Add(-n) }

func (m *Memory) reserve(n, ceiling int64) bool {
	for {
		used := m.used.Load()
		if used+n > ceiling {
			return false
		}
		if m.used.CompareAndSwap(used, used+n) {
			m.notePeak(used + n)
			return true
		}
	}
}

func (m *Memory) notePeak(used int64) {
	for peak := m.peak.Load(); used > peak && !m.peak.CompareAndSwap(peak, used); {
		peak = m.peak.Load()
	}
}

// ShortEntries is the most that a transaction can have and still be among the last to be refused memory.
const ShortEntries = 32

// SmallEntries is the same for those that are refused next to last.
const SmallEntries = 256

// KeptFrom returns how much of Left a transaction with so many entries may not take, in a Memory of limit bytes.
func KeptFrom(entries int, limit int64) int64 {
	m := Memory{limit: limit}
	return m.ceiling(1) - m.ceiling(entries)
}

// ceiling returns how full m may be for a transaction to grow to the given number of entries.
// The larger it is, the sooner it is refused, so each size leaves room for all smaller ones.
// The last 4% are for links, and for growth that was estimated too low.
func (m *Memory) ceiling(entries int) int64 {
	percent := int64(80)
	switch {
	case entries <= ShortEntries:
		percent = 96
	case entries <= SmallEntries:
		percent = 88
	case entries <= 4096:
		percent = 84
	}
	return m.limit / 100 * percent
}
