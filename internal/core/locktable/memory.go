package locktable

import (
	"sync/atomic"
	"unsafe"

	"rowlock/internal/core/keyspace"
)

// Memory is a node's lock memory, shared by its shards and its links. It is safe for concurrent use.
type Memory struct {
	limit      int64
	used, peak atomic.Int64
}

// NewMemory returns a Memory of limit bytes.
func NewMemory(limit int64) *Memory { return &Memory{limit: limit} }

// Used returns the bytes in use.
func (m *Memory) Used() int64 { return m.used.Load() }

// Limit returns the most bytes that can be in use.
func (m *Memory) Limit() int64 { return m.limit }

// Peak returns the most bytes that were ever in use.
func (m *Memory) Peak() int64 { return m.peak.Load() }

// Reserve takes n bytes if they are free. It may use the room that is kept for short transactions.
func (m *Memory) Reserve(n int64) bool { return m.reserve(n, m.limit) }

// Admits reports whether a short transaction could grow by n bytes.
func (m *Memory) Admits(n int64) bool { return m.Used()+n <= m.ceiling(1) }

// Scarce reports whether what is left is to be rationed: see Shard.Ration.
func (m *Memory) Scarce() bool { return m.Used() > m.scarceAbove() }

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

// ceiling returns how full m may be for a transaction to grow to the given number of entries.
// The larger it is, the sooner it is refused, so each size leaves room for all smaller ones.
// The last 4% are for links, and for growth that was estimated too low.
func (m *Memory) ceiling(entries int) int64 {
	percent := int64(80)
	switch {
	case entries <= 32:
		percent = 96
	case entries <= 256:
		percent = 88
	case entries <= 4096:
		percent = 84
	}
	return m.limit / 100 * percent
}

// What things cost on the heap, in bytes. TestAccountingFollowsTheHeap keeps these honest.
const (
	txnBytes       = int64(unsafe.Sizeof(Txn{})) + 32 + 448 // with its place in lists, and the owner's record
	callBytes      = int64(unsafe.Sizeof(call{})) + 48 + 64 // likewise
	stagedBytes    = callBytes + keyspace.MaxKeyLen         // with the last key that has come
	holdingBytes   = int64(unsafe.Sizeof(holding{})) + 32
	tableBytes     = int64(unsafe.Sizeof(table{})) + 96
	provisionBytes = 2 * int64(unsafe.Sizeof(provision{}))
	countBytes     = int64(unsafe.Sizeof(count{}))
	shareBytes     = countBytes + 2*(8+8) // in a grant's list and a count's, which may outlive its claim
	claimBytes     = int64(unsafe.Sizeof(claim{})) + 16
	spanBytes      = int64(unsafe.Sizeof(spanNode{}))
	pieceBytes     = int64(unsafe.Sizeof(piece{}))
	keyBytes       = int64(unsafe.Sizeof(keyspace.Key{}))
	entryBytes     = 2 * int64(unsafe.Sizeof(entry{}))       // in a leaf or a segment that is half full
	hashedBytes    = bucketBytes * fullBuckets / segmentKeys // in a large hash table
)

// Bulk estimates the bytes that t takes, to compare it with other transactions.
func (t *Txn) Bulk() int64 {
	return txnBytes + holdingBytes*int64(len(t.holdings)) + (8+entryBytes)*int64(t.entries)
}

// tailBytes returns what keys keep on the heap beyond their first 8 bytes.
func tailBytes(keys ...keyspace.Key) (n int64) {
	for i := range keys {
		if _, whole := keys[i].Word(); !whole {
			n += int64(max(keys[i].Len()-7, 1)+15) &^ 15
		}
	}
	return n
}

// cost estimates the bytes that claims on pieces take.
func cost(pieces []piece) (bytes int64) {
	for i := range pieces {
		keys := pieces[i].keys
		tails := tailBytes(keys...)
		bytes += claimBytes + 8*roomyWords + (8+entryBytes)*int64(len(keys)) + tails
		if tails > 0 {
			bytes += keyBytes * int64(len(keys))
		}
	}
	return bytes
}

// admit reserves about the bytes that a transaction needs to grow to the given number of entries.
func (s *Shard) admit(bytes int64, entries int) bool {
	ceiling := s.config.Memory.ceiling(entries)
	if s.rationed {
		ceiling = min(ceiling, s.config.Memory.scarceAbove())
	}
	if !s.config.Memory.reserve(bytes, ceiling) {
		return false
	}
	s.charged += bytes
	return true
}

// Ration says whether requests are from now on refused all memory that is scarce. It must be off during Work.
func (s *Shard) Ration(on bool) { s.rationed = on }

// reconcile ends every step: it corrects what was admitted to what was used.
func (s *Shard) reconcile() {
	if m, n := s.config.Memory, s.used-s.charged; n != 0 {
		m.notePeak(m.used.Add(n))
		s.charged = s.used
	}
}
