package held

import (
	"unsafe"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// A call is granted in one step, but a large one comes in frames. So all that its grant would do for each key is done as the frames come.
//
//  1. Each frame leaves drafts of its records, which nobody else can see. The plan adds them up, and the grant puts them in place.
//  2. They hold for as long as the holding's Basis does. After any change to that, the plan and the grant look at each key again.
//  3. They only save time. So they are given up if the call has two modes, if it folds its keys, or if memory is short.

// A meeting is what the keys of a new record find in their holding.
type meeting struct {
	gain      gain
	doubled   bool // it has another record of one of them
	overtaken bool // by a later call
}

// A draft is a record that has yet to be granted.
type draft struct {
	meeting
	keys    keyList
	tails   int64
	encoded []byte // if its branch is Mirrored: headerRoom, and then its keys as a Change has them
}

// drafts are those of all the keys of an Ask, in order.
type drafts struct {
	at    Basis
	list  []draft
	bytes int64 // of their keys, listed and encoded
	cost  int64 // of the records that they will be
}

// mostDrafts keeps a call of tiny frames from becoming as many records.
const mostDrafts = 4096

func (d *drafts) size() int64 {
	if d == nil {
		return 0
	}
	return int64(unsafe.Sizeof(*d)) + d.bytes + int64(cap(d.list))*int64(unsafe.Sizeof(draft{}))
}

func (a *Ask) isDrafted(h *Holding) bool {
	return a.kept != nil && a.kept.drafts != nil && a.kept.drafts.at == h.Basis()
}

// meet marks the records of h that have any of the keys as doubled. It looks up none if they are fresh.
func (s *Store) meet(h *Holding, mode keyspace.Mode, call uint64, keys []keyspace.Key, fresh bool) (m meeting) {
	var has []possession
	var t tally
	if t.count(mode, len(keys)); !fresh {
		h.meetKeys(keys, allModes, func(o *record, i int) step {
			if has == nil {
				has = s.blankPossessions(len(keys))
			}
			has[i].exact, o.doubled = stronger(has[i].exact, o.mode), true
			m.overtaken = m.overtaken || o.call > call
			return nextMode
		})
	}
	for _, key := range has {
		t.countOnce(mode, key.exact)
	}
	m.gain, m.doubled = t.keys, has != nil
	return m
}

// draft follows when the last claim of a has got the keys of a frame.
func (s *Store) draft(h *Holding, a *Ask, mode keyspace.Mode, keys []keyspace.Key, fresh bool) {
	all := a.kept.drafts
	if !a.isDrafted(h) || a.kept.begun != setOf(mode) || len(all.list) >= mostDrafts {
		a.kept.drafts = nil
		return
	}
	for len(keys) > 0 {
		some := s.recordful(keys)
		d := draft{meeting: s.meet(h, mode, a.Call, some, fresh), tails: tailBytes(some)}
		if d.keys.set(some); h.Branch.Mirrored {
			d.encoded = keyspace.Pack(make([]byte, headerRoom, encodedRoom(len(some), d.tails)), some)
		}
		all.list, all.bytes, all.cost = append(all.list, d), all.bytes+d.keys.bytes()+int64(cap(d.encoded)), all.cost+costOfKeys(some)
		keys = keys[len(some):]
	}
}

// siftDrafted is sift for an ask that isDrafted. Staging has left it no key that it need not add.
func (p *Plan) siftDrafted(a *Ask) {
	p.adds = append(p.adds, a.Claims...)
	for i := range a.kept.drafts.list {
		d := &a.kept.drafts.list[i]
		p.tally.addGain(a.Claims[0].Mode, d.keys.len(), d.gain)
	}
}

// grantDrafted adds the records of a plan that is drafted.
func (s *Store) grantDrafted(h *Holding, a *Ask, now clock.Time) {
	k := a.kept
	left := k.drafts.list
	s.Refund(k.drafts.size()) // the records and the streams are charged for it from now on
	k.bytes, k.drafts = k.bytes-k.drafts.size(), nil
	for _, c := range a.Claims {
		for keys := c.Keys; len(keys) > 0; left = left[1:] {
			d, n := &left[0], left[0].keys.len()
			s.make(h, Change{op: opAdd, mode: c.Mode, first: a.Call, last: h.floor, fresh: !d.doubled, keys: keys[:n], draft: d}, now)
			keys = keys[n:]
		}
	}
}
