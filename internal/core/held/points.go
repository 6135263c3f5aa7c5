package held

import "rowlock/internal/core/keyspace"

// points finds the hashed records that list a key, in all of a shard's tables. A cell names a record, or a crowd of them.
// It has only the key's hash, so whoever finds a record asks it whether it really lists the key.
type points struct {
	cells       hashTable
	records     directory[record]
	crowds      directory[crowd]
	spareCrowds pool[crowd]
}

const crowdBit = 1 << 31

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
			c = &crowd{block: block{make([]member, 0, 2)}}
			c.id = p.crowds.add(c)
		}
		c.members, at.who = append(c.members, p.records.at(at.who).member()), c.id|crowdBit
	}
	p.crowds.at(at.who &^ crowdBit).join(r.member())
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
	if c.leave(r.member()); len(c.members) > 1 || c.earlier != nil {
		return
	}
	at.who, c.members = c.members[0].id, c.members[:0]
	if !p.spareCrowds.put(c) {
		p.crowds.remove(c.id)
	}
}
