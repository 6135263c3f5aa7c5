package check

import "rowlock/lab/history"

// running has the transactions that can still block someone. A client numbers them in order, so they are kept
// in pages: the map stays small enough for the cache, and neighbours in time are neighbours in memory.
type running struct {
	pages map[history.TxnID]*page
	count int
	none  *txn

	recent [64]*page
}

const pageSize = 128

type page struct {
	first history.TxnID
	count int
	txns  [pageSize]*txn
}

func pageOf(id history.TxnID) history.TxnID {
	return history.TxnID{Client: id.Client, Seq: id.Seq - id.Seq%pageSize}
}

// page returns nil, or a page with a transaction in it.
func (r *running) page(id history.TxnID) *page {
	first := pageOf(id)
	recent := &r.recent[(id.Client+id.Seq/pageSize)%uint64(len(r.recent))]
	if p := *recent; p == nil || p.first != first || p.count == 0 {
		*recent = r.pages[first]
	}
	return *recent
}

// cell returns where to read a transaction, which is nil if it is not running.
func (r *running) cell(id history.TxnID) **txn {
	if p := r.page(id); p != nil {
		return &p.txns[id.Seq%pageSize]
	}
	return &r.none
}

func (r *running) add(t *txn) {
	p := r.page(t.id)
	if p == nil {
		p = &page{first: pageOf(t.id)}
		r.pages[p.first] = p
	}
	p.txns[t.id.Seq%pageSize] = t
	p.count++
	r.count++
}

func (r *running) remove(t *txn) {
	p := r.page(t.id)
	p.txns[t.id.Seq%pageSize] = nil
	r.count--
	if p.count--; p.count == 0 {
		delete(r.pages, p.first)
	}
}

func (r *running) all(yield func(*txn) bool) {
	for _, p := range r.pages {
		for _, t := range &p.txns {
			if t != nil && !yield(t) {
				return
			}
		}
	}
}
