package locktable

import "rowlock/internal/core/keyspace"

// Each part has records of its own, so a key can have thousands in one holding. Every waiting call that names the key goes through
// them all when it is planned. That is a short step for each call, but an import plans them all at once.
//
// To any call but its own, a provisional record says only that the holding has that key in that mode. One such record says it
// as well as thousands. So the others are out of the indexes while an import plans the calls. They stay among their holding's claims,
// from which tallies and replacements are made, and nothing is granted meanwhile.

// hiddenRecords are those that are out of their indexes.
type hiddenRecords struct {
	records []indexedKey
	bytes   int64 // by which the indexes have grown. That is negative, and stays charged.
}

type indexedKey struct {
	claim *claim
	at    int
}

// A savedCallID names a call in a snapshot.
type savedCallID struct {
	txn int
	id  uint64
}

func hideRepeats(txns []*Txn, calls []savedCall) (hidden hiddenRecords) {
	waiting := make(map[savedCallID]bool, len(calls))
	for _, c := range calls {
		waiting[savedCallID{c.Txn, c.ID}] = true
	}
	for i, t := range txns {
		for _, h := range t.holdings {
			if len(calls) > 0 && len(t.provisions) > 1 && h.tally.twice {
				hidden.hide(h, func(id uint64) bool { return waiting[savedCallID{i, id}] })
			}
		}
	}
	return hidden
}

func (r *hiddenRecords) hide(h *holding, waits func(call uint64) bool) {
	type lock struct {
		key  keyspace.Key
		mode keyspace.Mode
	}
	shown := map[lock]bool{}
	for _, m := range h.claims {
		c := m.value
		if c.run || c.provision() == nil || waits(c.part) { // few runs overlap
			continue
		}
		before := c.index.heapBytes()
		for at := range c.len() {
			if l := (lock{c.key(at), c.mode}); shown[l] {
				c.index.removeKey(c, at)
				r.records = append(r.records, indexedKey{c, at})
			} else {
				shown[l] = true
			}
		}
		r.bytes += c.index.heapBytes() - before
	}
}

func (s *Shard) showRepeats(r hiddenRecords) {
	for _, k := range r.records {
		before := k.claim.index.heapBytes()
		k.claim.index.addKey(k.claim, k.at)
		r.bytes += k.claim.index.heapBytes() - before
	}
	s.used += r.bytes
}
