package locktable

import "rowlock/internal/core/keyspace"

// A Listing finds the transactions that hold up a waiting call, in slices between which the shard carries on: with tens
// of thousands waiting it takes milliseconds. It finds each once, and all whose part in that does not change meanwhile.
// Then it goes through the tables again, for those that hold up only calls in tails.
type Listing struct {
	shard *Shard
	mark  uint64 // on the transactions that it has found
	// What is still to come of Shard.contended and Shard.forks. They are walked backwards,
	// because a removal moves the last into its place: one that has been seen, or is new.
	tables, forks int
	inTails       bool // it is going through the tables for the second time
	noTails       bool

	table       *table // the one that it is in, if any
	pass        pass
	mode, claim int    // the next to look at
	search      search // for the holders of that one
	call        int    // the next to look at, of the fork that it is at
	patience    int    // for how many more holders ofWaiters may meet
	keys        []keyspace.Key
}

// A pass is one walk over a layer of claims.
type pass uint8

const (
	ofWaiters   pass = iota // look up the holders of all that is wanted
	amongRanges             // or ask of each holder whether anyone wants what it has; a range usually settles the matter
	amongKeys
)

// listingEffort is one slice, in the units of sliceEffort.
const listingEffort = 1024

// ListBlockers begins a Listing. Only one may be under way in a shard.
func (s *Shard) ListBlockers() Listing {
	return Listing{shard: s, mark: s.tick(), tables: len(s.contended), forks: len(s.forks)}
}

// WithoutTails leaves out those that hold up only calls in tails.
func (l Listing) WithoutTails() Listing {
	l.noTails = true
	return l
}

// Done reports whether Step has nothing left to do. It is true of the zero Listing.
func (l *Listing) Done() bool { return l.tables == 0 && l.forks == 0 }

// InTails reports whether the transaction that is being yielded holds up only calls in tails. No cycle runs through those.
func (l *Listing) InTails() bool { return l.inTails }

// Step does one slice. yield must not re-enter the shard.
func (l *Listing) Step(yield func(*Txn)) {
	s := l.shard
	once := func(t *Txn) {
		if t.listed != l.mark {
			t.listed = l.mark
			yield(t)
		}
	}
	l.tables, l.forks = min(l.tables, len(s.contended)), min(l.forks, len(s.forks))
	left := l.walk(listingEffort, once)
	if l.Done() && !l.inTails && !l.noTails {
		l.inTails, l.tables, l.table = true, len(s.contended), nil
		l.walk(left, once)
	}
}

// walk returns how much of the effort is left.
func (l *Listing) walk(left int, once func(*Txn)) int {
	s := l.shard
	for left > 0 && l.tables > 0 {
		left -= l.next(s.contended[l.tables-1].value, once)
	}
	for ; left > 0 && l.forks > 0; left -= 4 {
		t := s.forks[l.forks-1].value
		if l.call >= len(t.calls) {
			l.forks, l.call = l.forks-1, 0
			continue
		}
		if t.calls[l.call].followers.first() != nil {
			once(t)
		}
		l.call++
	}
	return left
}

// wanted returns the claims of the calls whose blockers are being sought.
func (l *Listing) wanted(tb *table) *layer {
	if l.inTails {
		return tb.inTails
	}
	return &tb.wanted
}

func (l *Listing) begin(p pass) { l.pass, l.mode, l.claim, l.search = p, 0, 0, search{} }

// next looks at one claim of tb, or moves on, and returns the effort.
func (l *Listing) next(tb *table, yield func(*Txn)) (spent int) {
	if l.inTails && tb.tailEntries() == 0 {
		l.tables, l.table = l.tables-1, nil
		return 1
	}
	if l.table != tb {
		l.table, l.patience = tb, tb.held.size()
		l.begin(ofWaiters)
		if l.wanted(tb).size() > tb.held.size() {
			l.begin(amongRanges)
		}
	}
	claims := tb.held[l.mode].claims
	if l.pass == ofWaiters {
		claims = l.wanted(tb)[l.mode].claims
	}
	switch {
	case l.patience < 0: // as when many calls wait for the same many readers
		l.patience = 0
		l.begin(amongRanges)
	case l.claim < len(claims):
		c := claims[l.claim]
		if c != nil && c.holding != nil && l.pass == ofWaiters {
			return l.findHolders(c, yield)
		}
		l.claim, l.search = l.claim+1, (search{})
		if c != nil && c.holding != nil {
			return l.lookForWaiters(c, yield)
		}
	case l.mode+1 < keyspace.NumModes:
		l.mode, l.claim = l.mode+1, 0
		return l.mode / (keyspace.NumModes - 1) // one unit for all the modes of a pass
	case l.pass == amongRanges:
		l.begin(amongKeys)
	default:
		l.tables, l.table = l.tables-1, nil
	}
	return 1
}

// findHolders goes on with the search for those who hold what a claim wants.
func (l *Listing) findHolders(wanted *claim, yield func(*Txn)) (spent int) {
	slice := effort(l.shard.slice())
	left, need := slice, []piece{{keys: wanted.keys, span: wanted.span, mode: wanted.mode, kind: wanted.kind}}
	over := l.search.run(&l.table.held, need, &left, func(held *claim, _ keyspace.Range) {
		if held.holding != wanted.holding {
			l.patience--
			yield(held.holding.txn)
		}
	})
	if over {
		l.claim, l.search = l.claim+1, search{}
	}
	return 8 + 4*int(slice-left)
}

// lookForWaiters yields the transaction of a held claim if anyone wants what that has.
func (l *Listing) lookForWaiters(c *claim, yield func(*Txn)) (spent int) {
	if (c.kind != exactKeys) != (l.pass == amongRanges) || c.holding.txn.listed == l.mark {
		return 2
	}
	l.keys = sorted(c.appendKeys(l.keys[:0]))
	p := piece{keys: l.keys, span: c.span, mode: c.mode, kind: c.kind}
	if !l.wanted(l.table).conflicts(&p, others(c.holding), func(*claim, keyspace.Range) step { return stop }) {
		yield(c.holding.txn)
	}
	return 8 + 6*len(p.keys)
}
