package edges

import "rowlock/internal/core/held"

// What things are charged, with their share of maps and feeds. Each claim has paid for one hold, so that no hand-over needs memory.
const (
	waitBytes  = 256
	needBytes  = 64
	holdBytes  = 384
	claimBytes = 240 + holdBytes
	keyBytes   = 24
)

// A reserve is what the waits of short transactions have taken where any other would have been refused.
type reserve struct {
	bytes    int64
	byClient map[uint64]int64
}

// charge is rule 5, for edges that w needs. When memory is scarce a shard still gets a little, out of the half of the last 4% that
// links can spare. Large waits could use all of that, so short ones have as much again. One client leaves as much of that as it takes.
func (r *Reporter) charge(w *wait, bytes int64) bool {
	m := r.cfg.Memory
	little, left := m.Limit()/64, m.Left()-bytes
	forAny := m.AboveScarce()+bytes <= 0 || r.bytes-r.reserve.bytes+bytes <= little && left >= -m.Limit()/100
	if !forAny && (!w.short || r.reserve.bytes+r.reserve.byClient[w.Branch.ID.Client]+bytes > little || left < -m.Limit()/50) || !m.Reserve(bytes) {
		return false
	}
	if !forAny {
		r.reserve.take(w, bytes)
	}
	r.bytes += bytes
	r.peak = max(r.peak, r.bytes)
	return true
}

func (r *Reporter) refund(bytes int64) {
	r.bytes -= bytes
	r.cfg.Memory.Free(bytes)
}

// take counts bytes, which may be negative, against w.
func (v *reserve) take(w *wait, bytes int64) {
	client := w.Branch.ID.Client
	v.bytes, w.reserved = v.bytes+bytes, w.reserved+bytes
	if v.byClient[client] += bytes; v.byClient[client] == 0 {
		delete(v.byClient, client)
	}
}

// isShort reports whether a wait's transaction will be that, once it has been granted need.
func (w *wait) isShort(need []held.Claim) bool {
	entries := w.Branch.Held.Weight()
	for _, c := range need {
		if entries += int64(len(c.Keys)); c.Form != held.Keys {
			return false
		}
	}
	return entries <= held.ShortEntries
}
