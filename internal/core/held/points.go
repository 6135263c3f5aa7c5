package held

import (
	"slices"
	"sort"

	"rowlock/internal/core/keyspace"
)

// points finds the hashed records that list a key, in all of a shard's tables. A cell names a record, or a crowd of them.
// It has only the key's hash, so whoever finds a record asks it whether it really lists the key.
type points struct {
	cells       hashTable
	records     directory[record]
	crowds      directory[crowd]
	spareCrowds pool[crowd]
}

const crowdBit = 1 << 31

// A crowd is the records under one hash. They are in order, so that those of a mode, or of a holding in it, are found at once.
type crowd struct {
	members []member
	id      uint32
}

type member struct {
	group uint64 // the mode's Index above the holding's era
	call  uint64
	id    uint32
}

const eraBits = 56

func groupOf(modeIndex int, era uint64) uint64 { return uint64(modeIndex)<<eraBits | era }

func (r *record) member() member { return member{groupOf(r.mode.Index(), r.era), r.call, r.id} }

func (m member) before(o member) bool {
	return m.group < o.group || m.group == o.group && (m.call < o.call || m.call == o.call && m.id < o.id)
}

// search returns where m is, or belongs. Mostly the newest joins and the oldest leaves.
func (c *crowd) search(m member) int {
	switch n := len(c.members); {
	case c.members[n-1].before(m):
		return n
	case !c.members[0].before(m):
		return 0
	}
	return sort.Search(len(c.members), func(i int) bool { return !c.members[i].before(m) })
}

// between returns the members of the groups that are at least from, and below to.
func (c *crowd) between(from, to uint64) []member {
	return c.members[c.search(member{group: from}):c.search(member{group: to})]
}

// leave moves the shorter side of a large crowd. Sharers mostly leave in the order in which they came.
func (c *crowd) leave(m member) {
	if i := c.search(m); i+64 < len(c.members)/2 {
		copy(c.members[1:], c.members[:i])
		c.members = c.members[1:]
	} else {
		c.members = slices.Delete(c.members, i, i+1)
	}
	if n := len(c.members); n >= 8 && n&(n-1) == 0 && cap(c.members) > 2*n || n == 4 && cap(c.members) > 16 {
		c.members = slices.Clone(c.members)
	}
}

// hash never gives two words of one table the same value.
func (t *Table) hash(k keyspace.Key) uint64 { return t.hashWord(k.Fold(t.salt)) }

func (t *Table) hashWord(w uint64) uint64 { return keyspace.Mix(w ^ t.salt) }

// find returns the record or the crowd that may have k.
func (p *points) find(t *Table, k keyspace.Key) (*record, *crowd) {
	switch who := p.cells.find(t.hash(k)); {
	case who == 0:
		return nil, nil
	case who&crowdBit == 0:
		return p.records.at(who), nil
	default:
		return nil, p.crowds.at(who &^ crowdBit)
	}
}

// holds reports whether r, which find has returned for k, is a lock on it.
func (r *record) holds(t *Table, k keyspace.Key) bool {
	if r.table != t || !r.held() {
		return false
	}
	if _, whole := k.Word(); whole && len(r.keys.words) > 0 {
		return true
	}
	_, found := r.keys.firstIn(only(k))
	return found
}

func (p *points) add(r *record) {
	for _, w := range r.keys.words {
		p.addHash(r, r.table.hashWord(w))
	}
	for _, k := range r.keys.keys {
		p.addHash(r, r.table.hash(k))
	}
}

func (p *points) addHash(r *record, hash uint64) {
	at := p.cells.claim(hash)
	if at.who == 0 {
		at.who = r.id
		return
	}
	if at.who&crowdBit == 0 {
		c := p.spareCrowds.get()
		if c == nil {
			c = &crowd{members: make([]member, 0, 2)}
			c.id = p.crowds.add(c)
		}
		c.members, at.who = append(c.members, p.records.at(at.who).member()), c.id|crowdBit
	}
	c := p.crowds.at(at.who &^ crowdBit)
	c.members = slices.Insert(c.members, c.search(r.member()), r.member())
}

func (p *points) remove(r *record) {
	for _, w := range r.keys.words {
		p.removeHash(r, r.table.hashWord(w))
	}
	for _, k := range r.keys.keys {
		p.removeHash(r, r.table.hash(k))
	}
}

func (p *points) removeHash(r *record, hash uint64) {
	at := p.cells.remove(hash, r.id)
	if at == nil {
		return
	}
	c := p.crowds.at(at.who &^ crowdBit)
	if c.leave(r.member()); len(c.members) > 1 {
		return
	}
	at.who, c.members = c.members[0].id, c.members[:0]
	if !p.spareCrowds.put(c) {
		p.crowds.remove(c.id)
	}
}
