package inspect

import (
	"cmp"
	"context"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/owner"
	"rowlock/internal/node/api"
	"rowlock/internal/node/server"
)

// Top ranks keys by the calls that wait for them, and transactions by the keys that they have locked.
// A transaction's size is added up over the nodes where it is among the largest.
func (in *Inspector) Top(ctx context.Context, q api.Query) (api.Top, error) {
	reports, _, coverage, err := in.askOwners(ctx, q, api.TopPart, q)
	if err != nil {
		return api.Top{}, err
	}
	return mergeTop(reports, coverage, q.Limit), nil
}

func mergeTop(reports []api.Report, coverage api.Coverage, limit int) api.Top {
	var keys []api.HotKey
	var shares []api.BigTxn
	for _, r := range reports {
		keys, shares = append(keys, r.Top.Keys...), append(shares, r.Top.Txns...)
	}
	bySize := func(a, b api.BigTxn) int { return cmp.Compare(size(b.Locked, b.Entries), size(a.Locked, a.Entries)) }
	slices.SortStableFunc(shares, bySize) // so that each keeps the table of its largest share
	var txns []api.BigTxn
	position := map[string]int{}
	for _, share := range shares {
		i, known := position[share.Txn.ID]
		if !known {
			position[share.Txn.ID], txns = len(txns), append(txns, share)
			continue
		}
		t := &txns[i]
		t.Txn, t.Locked, t.Entries, t.Bytes = combine(t.Txn, share.Txn), t.Locked+share.Locked, t.Entries+share.Entries, t.Bytes+share.Bytes
	}
	return api.Top{
		Coverage: coverage, Txns: first(txns, limit, bySize),
		Keys: first(keys, limit, func(a, b api.HotKey) int { return cmp.Compare(b.Waiting+b.Recent, a.Waiting+a.Recent) }),
	}
}

// combine joins two sightings of one transaction.
func combine(a, b api.Txn) api.Txn {
	a.Client, a.AgeMs, a.IdleMs = cmp.Or(a.Client, b.Client), max(a.AgeMs, b.AgeMs), min(a.IdleMs, b.IdleMs)
	return a
}

type topList struct {
	limit int
	keys  map[place]contention
	txns  map[deadlock.TxnID]*txnSize
}

// A place is a key, or all the ranges of one holder: a settlement's range is a new one every few calls.
type place struct {
	table  keyspace.Table
	key    keyspace.Key
	holder deadlock.TxnID
}

type contention struct {
	keys            keyspace.Range
	waiting, recent int
}

type txnSize struct {
	txn                 owner.Sighting
	table               keyspace.Table
	most, locked, bytes int64
	entries             int
}

func newTopList(srv *server.Server, f owner.Filter, limit int) *topList {
	l := &topList{limit: limit, keys: map[place]contention{}, txns: map[deadlock.TxnID]*txnSize{}}
	if f.Txns != nil || f.Label != "" || f.Older != 0 {
		return l // a sample does not say whose wait it was
	}
	samples := make([]owner.WaitSample, 0, owner.MaxWaitSamples)
	srv.Look(func(o *owner.Owner, _ clock.Time) { samples = o.WaitSamples(samples) })
	since := clock.Now().Add(-owner.SampledFor)
	for _, s := range samples {
		if s.At > since && meets(f, s.Table, s.Claim) {
			l.addWaits(s.Table, s.Blocker, contention{keys: s.Claim, recent: s.Calls})
		}
	}
	return l
}

func (l *topList) addWaits(table keyspace.Table, holder deadlock.TxnID, by contention) {
	p := place{table: table, holder: holder}
	if by.keys.Lo == by.keys.Hi {
		p = place{table: table, key: by.keys.Lo}
	}
	if h, known := l.keys[p]; known {
		ends := []keyspace.Key{h.keys.Lo, h.keys.Hi, by.keys.Lo, by.keys.Hi}
		by.keys = keyspace.Range{Lo: slices.MinFunc(ends, keyspace.Key.Compare), Hi: slices.MaxFunc(ends, keyspace.Key.Compare)}
		by.waiting, by.recent = h.waiting+by.waiting, h.recent+by.recent
	}
	l.keys[p] = by
}

func (l *topList) waiting(w *owner.Waiting) {
	if !w.Extra && !w.Outside {
		l.addWaits(w.Table, w.Blocker.ID, contention{keys: w.Claim, waiting: 1})
	}
}

func (l *topList) held(h *owner.Held) {
	b := l.txns[h.Txn.ID]
	if b == nil {
		b = &txnSize{txn: h.Txn}
		l.txns[h.Txn.ID] = b
	}
	b.txn.Age, b.txn.Idle = max(b.txn.Age, h.Txn.Age), min(b.txn.Idle, h.Txn.Idle)
	b.locked, b.entries, b.bytes = b.locked+h.Locked, b.entries+h.Entries, b.bytes+h.Bytes
	if n := size(h.Locked, h.Entries); n > b.most {
		b.most, b.table = n, h.Table
	}
}

func (l *topList) write(in *Inspector, r *api.Report) {
	keys := ranking[place]{most: l.limit, order: func(a, b place) int {
		x, y := l.keys[a], l.keys[b]
		return cmp.Or(cmp.Compare(y.waiting+y.recent, x.waiting+x.recent), cmp.Compare(a.table, b.table), x.keys.Lo.Compare(y.keys.Lo))
	}}
	for p := range l.keys {
		keys.add(p)
	}
	r.Top.Keys = convert(keys.list(), func(p place) api.HotKey {
		return api.HotKey{Node: in.config.Self.Name, Table: p.table.String(), Keys: rangeOf(l.keys[p].keys), Waiting: l.keys[p].waiting, Recent: l.keys[p].recent}
	})
	txns := ranking[*txnSize]{most: l.limit, order: func(a, b *txnSize) int {
		return cmp.Or(cmp.Compare(size(b.locked, b.entries), size(a.locked, a.entries)), a.txn.ID.Compare(b.txn.ID))
	}}
	for _, b := range l.txns {
		txns.add(b)
	}
	r.Top.Txns = convert(txns.list(), func(b *txnSize) api.BigTxn {
		return api.BigTxn{Txn: txnOf(b.txn), Table: b.table.String(), Locked: b.locked, Entries: b.entries, Bytes: b.bytes}
	})
}
