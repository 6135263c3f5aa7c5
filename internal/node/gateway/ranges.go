package gateway

import (
	"slices"

	"rowlock"
	"rowlock/internal/core/keyspace"
)

// The grant of every request repeats the transaction's lowest ranges in its table. So a LockAll of a few kilobytes can make
// the node keep a thousand copies of 128 KiB. Which ranges there will be is not known beforehand, but each end is a key
// that the transaction has named in that table, and calls are charged by that.
const (
	shownEnds   = 2 * 16
	endCost     = 160     // the messages and the slices around one
	endByteCost = 3       // it is kept by the client, converted, and encoded
	tableCost   = 64      // a namedKeys
	freeRanges  = 8 << 10 // is included in what a request costs anyway
)

// namedKeys sums up what a transaction has asked for in one table. A sharded table is never coarsened, so there only the ends of ranges count.
type namedKeys struct {
	count, bytes, longest int64
	asking                int64 // requests that are out
}

// namedTables has a transaction's namedKeys. Most use few tables, and need no map.
type namedTables struct {
	tables [3]rowlock.Table
	first  [3]namedKeys
	count  int // of those
	rest   map[rowlock.Table]*namedKeys
}

// find returns nil if nothing has been named in the table.
func (all *namedTables) find(table rowlock.Table) *namedKeys {
	if i := slices.Index(all.tables[:all.count], table); i >= 0 {
		return &all.first[i]
	}
	return all.rest[table]
}

func (all *namedTables) add(table rowlock.Table, n namedKeys) {
	if all.count < len(all.first) {
		all.tables[all.count], all.first[all.count] = table, n
		all.count++
		return
	} else if all.rest == nil {
		all.rest = map[rowlock.Table]*namedKeys{}
	}
	all.rest[table] = new(n)
}

func (n namedKeys) with(keys []rowlock.Key) namedKeys {
	if len(keys) == 0 { // it may be for the whole table
		keys = []rowlock.Key{keyspace.AllKeys.Lo, keyspace.AllKeys.Hi}
	}
	for _, k := range keys {
		length := int64(min(k.Len(), keyspace.MaxKeyLen))
		n.count, n.bytes, n.longest = n.count+1, n.bytes+length, max(n.longest, length)
	}
	return n
}

// grantCost bounds the memory of the ranges in one grant. A key can be both ends of a range, in each of the two writing modes.
func (n namedKeys) grantCost() int64 {
	ends := min(shownEnds, 4*n.count)
	return ends*endCost + min(ends*n.longest, 4*n.bytes)*endByteCost
}

// ask returns what the ranges in the grants of a call may cost. Unless it fails, answered must follow.
// What the call adds to the grants of others that are out is charged to the transaction, since those have paid already.
func (s *session) ask(requests []rowlock.Request, isRange bool) (cost int64, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended != nil {
		return 0, s.ended
	}
	for _, r := range requests {
		if err := s.name(r, isRange); err != nil {
			return 0, err
		}
	}
	return s.countAsking(requests, 1), nil
}

func (s *session) name(r rowlock.Request, isRange bool) error {
	if s.named.find(r.Table) == nil {
		if err := s.grow(tableCost); err != nil {
			return err
		}
		s.named.add(r.Table, namedKeys{})
	}
	if r.Table.IsSharded() && !isRange {
		return nil
	}
	n := s.named.find(r.Table)
	after := n.with(r.Keys)
	err := s.grow(n.asking * (after.grantCost() - n.grantCost()))
	if err == nil {
		*n = after
	}
	return err
}

func (s *session) answered(requests []rowlock.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.countAsking(requests, -1)
}

// countAsking returns what the grants of the requests may cost. s.mu is held.
func (s *session) countAsking(requests []rowlock.Request, change int64) (cost int64) {
	for _, r := range requests {
		if n := s.named.find(r.Table); n != nil {
			n.asking += change
			cost += n.grantCost()
		}
	}
	return cost
}
