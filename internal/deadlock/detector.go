package deadlock

import "encoding/binary"

// A Sighting is a hard edge in an owner's snapshot.
type Sighting struct {
	Waiter, Holder TxnID
	Call           uint64
	Shard, Stamp   uint32
}

const sightingBytes = 48

// Append encodes s onto a snapshot.
func (s Sighting) Append(b []byte) []byte {
	for _, word := range [...]uint64{s.Waiter.Client, s.Waiter.Seq, s.Holder.Client, s.Holder.Seq, s.Call, uint64(s.Shard)<<32 | uint64(s.Stamp)} {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	return b
}

func readSighting(b []byte) Sighting {
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(b[8*i:]) }
	return Sighting{TxnID{word(0), word(1)}, TxnID{word(2), word(3)}, word(4), uint32(word(5) >> 32), uint32(word(5))}
}

// A Detector is the other way to find cycles, built only far enough to be measured against probes: it joins the
// owners' snapshots of their old waits. An edge counts once two snapshots in a row have had it, as in Db2. The victim
// is the member with the highest sequence number, so that all detectors agree; owners know no weights.
type Detector struct {
	latest  []map[Sighting]bool // by owner; true if seen twice
	changed bool
}

// NewDetector returns one for so many owners.
func NewDetector(owners int) *Detector { return &Detector{latest: make([]map[Sighting]bool, owners)} }

// Take replaces what an owner last reported.
func (d *Detector) Take(owner int, snapshot []byte) {
	edges := make(map[Sighting]bool, len(snapshot)/sightingBytes)
	for ; len(snapshot) >= sightingBytes; snapshot = snapshot[sightingBytes:] {
		s := readSighting(snapshot)
		counted, seen := d.latest[owner][s]
		edges[s], d.changed = seen, d.changed || seen && !counted
	}
	d.latest[owner] = edges
}

// Victims yields the victim's edge of each cycle, and the owner that reported it. It searches only after a new edge.
func (d *Detector) Victims(yield func(owner int, s Sighting)) {
	if !d.changed {
		return
	}
	d.changed = false
	type edge struct {
		Sighting
		owner int
	}
	out := map[TxnID][]edge{}
	for owner, edges := range d.latest {
		for s, twice := range edges {
			if twice {
				out[s.Waiter] = append(out[s.Waiter], edge{s, owner})
			}
		}
	}
	var path []edge
	depth := map[TxnID]int{} // on the path, plus one; -1 once searched
	var search func(TxnID)
	search = func(t TxnID) {
		depth[t] = len(path) + 1
		for _, e := range out[t] {
			path = append(path, e)
			if at := depth[e.Holder]; at == 0 {
				search(e.Holder)
			} else if at > 0 {
				victim := e
				for _, e := range path[at-1:] {
					if e.Waiter.Seq > victim.Waiter.Seq {
						victim = e
					}
				}
				yield(victim.owner, victim.Sighting)
			}
			path = path[:len(path)-1]
		}
		depth[t] = -1
	}
	for t := range out {
		if depth[t] == 0 {
			search(t)
		}
	}
}
