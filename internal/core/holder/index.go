package holder

// An index finds the branches and requests of a transaction that has asked many shards. Most have a few, which are searched.
// With thousands, the search would make a call's start quadratic, and one read's worth of answers take longer than a lease.
type index struct {
	branches map[*shard]*branch
	requests map[uint64]*request // by id

	shardsChanged bool // see followShards
}

// manyBranches are searched in about a microsecond.
const manyBranches = 64

// branchIn returns nil if t has none in s.
func (t *Txn) branchIn(s *shard) *branch {
	if t.index != nil {
		return t.index.branches[s]
	}
	for _, br := range t.branches {
		if br.shard == s {
			return br
		}
	}
	return nil
}

func (t *Txn) request(id uint64) *request {
	if t.index != nil {
		return t.index.requests[id]
	}
	for _, br := range t.branches {
		if i, found := br.findRequest(id); found {
			return br.requests[i]
		}
	}
	return nil
}

// indexBranch must follow when br has joined the branches of t.
func (t *Txn) indexBranch(br *branch) {
	if t.index != nil {
		t.index.branches[br.shard] = br
	} else if len(t.branches) > manyBranches {
		t.index = &index{branches: map[*shard]*branch{}, requests: map[uint64]*request{}}
		for _, br := range t.branches {
			t.index.branches[br.shard] = br
			for _, r := range br.requests {
				t.index.add(r)
			}
		}
	}
}

// These do nothing for a transaction that has no index.

func (x *index) add(r *request) {
	if x != nil {
		x.requests[r.id] = r
	}
}

func (x *index) remove(requests ...*request) {
	for i := 0; x != nil && i < len(requests); i++ {
		delete(x.requests, requests[i].id)
	}
}

func (x *index) removeBranch(br *branch) {
	if x != nil {
		x.remove(br.requests...)
		delete(x.branches, br.shard)
	}
}
