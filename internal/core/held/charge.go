package held

import (
	"math"
	"unsafe"

	"rowlock/internal/core/keyspace"
)

// What things cost on the heap, in bytes. TestChargesFollowTheHeap keeps these honest.
const (
	branchBytes  = int64(unsafe.Sizeof(Branch{})) + 8
	holdingBytes = int64(unsafe.Sizeof(Holding{})+unsafe.Sizeof(log{})) + 48 // with its places in lists and maps
	tableBytes   = int64(unsafe.Sizeof(Table{})) + 48
	recordBytes  = int64(unsafe.Sizeof(record{})) + 32
	nodeBytes    = int64(unsafe.Sizeof(node{})) + 8
	claimBytes   = int64(unsafe.Sizeof(Claim{}))
	keyBytes     = int64(unsafe.Sizeof(keyspace.Key{}))
	hashedBytes  = 4 * int64(unsafe.Sizeof(cell{})) // in a segment that has just split, or in a crowd
)

// tailBytes returns what keys keep on the heap beyond their first 8 bytes.
func tailBytes(keys []keyspace.Key) (n int64) {
	for i := range keys {
		if _, whole := keys[i].Word(); !whole {
			tail := max(keys[i].Len()-7, 1)
			n += int64(tail+tail/128*16+15) &^ 15 // the heap rounds up by as much as an eighth
		}
	}
	return n
}

func rangeBytes(r keyspace.Range) int64 { return tailBytes([]keyspace.Key{r.Lo, r.Hi}) }

// bytes leaves out the tails of the keys.
func (l *keyList) bytes() int64 { return 8*int64(cap(l.words)) + keyBytes*int64(cap(l.keys)) }

// cost is given the tailBytes of its keys.
func (r *record) cost(tails int64) int64 {
	bytes := recordBytes + r.keys.bytes() + tails
	switch {
	case r.place == ranged:
		return bytes + nodeBytes + rangeBytes(r.span)
	case r.place == run && !r.piled:
		return bytes + nodeBytes
	}
	return bytes + hashedBytes*int64(r.keys.len())
}

// costOfKeys estimates what records of keys would take if they were hashed.
func costOfKeys(keys []keyspace.Key) int64 {
	n := int64(len(keys))
	if tails := tailBytes(keys); tails > 0 {
		return recordBytes*(1+tails/maxRecordTails) + (keyBytes+hashedBytes)*n + tails
	}
	return costOfWords(len(keys))
}

func costOfWords(n int) int64 { return recordBytes + (8+hashedBytes)*int64(n) }

func (c *Claim) cost() int64 {
	if c.IsDrafted() {
		return c.drafts.cost()
	}
	if c.Form == Keys {
		return costOfKeys(c.Keys)
	}
	return recordBytes + nodeBytes + rangeBytes(c.Range)
}

func costOf(claims []Claim) (bytes int64) {
	for i := range claims {
		bytes += claims[i].cost()
	}
	return bytes
}

// size returns what the locks of h are charged.
func (h *Holding) size() int64 {
	if h.packing == nil {
		return h.bytes
	}
	return h.bytes + h.packing.bytes
}

// bytesOf estimates the part of that for so many of its entries.
func (h *Holding) bytesOf(entries int) int64 {
	return int64(float64(h.size()) * (float64(entries) / float64(max(h.Entries(), 1))))
}

// ceiling returns how full memory may be for a transaction to grow to the given number of entries.
func (s *Store) ceiling(entries int) int64 {
	if s.unbound {
		return math.MaxInt64
	}
	m := s.config.Memory
	ceiling := m.ceiling(entries)
	if s.rationed {
		ceiling = min(ceiling, m.scarceAbove())
	}
	return ceiling
}

func (s *Store) admits(bytes int64, entries int) bool {
	return s.config.Memory.Used()+bytes <= s.ceiling(entries)
}

// hasRoom reports whether h may grow by so many bytes and entries.
func (s *Store) hasRoom(h *Holding, bytes int64, more int) bool {
	entries := h.Branch.entries + more
	return s.admits(bytes, entries) && (!h.Branch.Mirrored || s.fitsWithCopy(h, bytes, entries))
}

// fitsWithCopy reports whether a grant leaves room to queue it for a standby, which would otherwise have to be dropped, and fits there.
func (s *Store) fitsWithCopy(h *Holding, bytes int64, entries int) bool {
	return s.config.Memory.Used()+2*bytes <= s.config.Memory.Limit() && (s.config.CopyFits == nil || s.config.CopyFits(h, bytes, entries))
}

// admit charges bytes if the store admits them.
func (s *Store) admit(bytes int64, entries int) bool { return s.admitBelow(bytes, s.ceiling(entries)) }

func (s *Store) admitBelow(bytes, ceiling int64) bool {
	if !s.config.Memory.reserve(bytes, ceiling) {
		return false
	}
	s.bytes += bytes
	return true
}

// spend charges for what a plan has been admitted for.
func (s *Store) spend(bytes int64) {
	s.bytes += bytes
	s.config.Memory.notePeak(s.config.Memory.used.Add(bytes))
}

// Charge takes lock memory for something that is kept on behalf of b, by the rule for its size, and reports whether that fits.
func (s *Store) Charge(b *Branch, bytes int64) bool { return s.admit(bytes, b.entries) }

// ChargeFor is Charge by the size that b will have with so many more keys.
func (s *Store) ChargeFor(b *Branch, keys int, bytes int64) bool {
	return s.admit(bytes, b.entries+keys)
}

// Refund is the inverse of Charge.
func (s *Store) Refund(bytes int64) {
	if bytes != 0 {
		s.bytes -= bytes
		s.config.Memory.Free(bytes)
	}
}

// Ration says whether growth is from now on refused all memory that is scarce.
func (s *Store) Ration(on bool) { s.rationed = on }

// Outgrows reports whether memory is fuller than a branch of the size of b may make it.
func (s *Store) Outgrows(b *Branch) bool { return !s.admits(0, b.entries) }

// Size returns about how many bytes a copy of b would take, and its entries.
func (s *Store) Size(b *Branch) (bytes int64, entries int) {
	extra := s.config.Extra
	bytes = branchBytes + extra.Branch
	for _, h := range b.holdings {
		bytes += holdingBytes + extra.Holding + tableBytes + extra.Table + h.size()
	}
	return bytes, b.entries
}

// Unbound admits any growth, even past the limit, until the function that it returns is called.
func (s *Store) Unbound() (done func()) {
	s.unbound = true
	return func() { s.unbound = false }
}

// Bytes returns the lock memory that the store uses, with what has been charged.
func (s *Store) Bytes() int64 { return s.bytes }

// Close gives all memory back. The store may not be used again.
func (s *Store) Close() {
	s.Refund(s.bytes)
	s.config.Memory.freeing.Add(-s.toldFreeing)
	s.config.Memory.uncoarsenable.Add(-s.uncoarsenable)
	s.toldFreeing, s.uncoarsenable = 0, 0
}
