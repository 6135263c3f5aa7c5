package pgfence

import (
	"encoding/json"
	"fmt"
	"slices"

	"rowlock"
)

// A lockList names the locks that a statement is made under. sql/removals.sql says what for.
type lockList struct {
	Rows  []rowLock `json:"rows"`            // in the order of the ids
	Slack []int64   `json:"slack,omitempty"` // for each row, how far its stamp may be above the statement's fence: see excusingOwn
	Seen  int64     `json:"seen,omitempty"`  // a generation of removals that had begun while the locks were still held
}

type rowLock struct {
	Space string `json:"space"` // the lock's table and shard, within which fences can be compared
	Key   []byte `json:"key"`
	Fence int64  `json:"fence"`
	shard int
}

// listLocks also notes that the transaction uses these fences.
func (s Stamp[ID]) listLocks() lockList {
	rows := make([]rowLock, len(s.ids))
	spaces := map[int]string{}
	for i, key := range s.lockKeys {
		shard := s.origin.Table.ShardOf(key, s.origin.Shards)
		if spaces[shard] == "" { // a grant has one fence in each shard
			spaces[shard] = fmt.Sprintf("%v/%d", s.origin.Table, shard)
			s.origin.Log.Use(s.origin.Table, shard, s.granted[i])
		}
		rows[i] = rowLock{spaces[shard], key.Append([]byte{}), s.granted[i], shard}
	}
	return lockList{Rows: rows}
}

// held reports whether no rival can have been granted a conflicting lock since the grant. writing is false for an increment,
// which other increments do not conflict with.
func (s Stamp[ID]) held(writing bool) bool {
	excludesRivals := s.origin.Mode.Writes() || !writing && s.origin.Mode == rowlock.Increment
	return excludesRivals && s.origin.Held(s.ctx, s.lockKeys)
}

// excusingOwn returns the locks for a read or an increment, which the transaction's own later fences are not to refuse.
//
// Let a key have been held from its grant, with the fence 5, until after the transaction got the fence 9 in the same shard.
// Each rival's grant of that key came before the first or comes after the second, so its fence is below 5 or above 9.
// Every fence from 5 to 9 thus refuses the same rivals, and is refused by the same. The statement may be checked as 9, and still stamp 5.
func (s Stamp[ID]) excusingOwn(writing bool) lockList {
	excused := lockList{Rows: slices.Clone(s.locks.Rows), Slack: make([]int64, len(s.locks.Rows))}
	anyLater := false
	for i, row := range s.locks.Rows {
		highest := s.origin.Log.Use(s.origin.Table, row.shard, row.Fence)
		excused.Rows[i].Fence, excused.Slack[i] = highest, highest-row.Fence
		anyLater = anyLater || highest > row.Fence
	}
	if !anyLater || !s.held(writing) { // asked second, so that it covers the time of all those grants
		return s.locks
	}
	return excused
}

// param is text, which PostgreSQL need not parse for an update that changes no key. It is null if the locks are unknown.
func (l lockList) param() *string {
	if l.Rows == nil {
		return nil
	}
	text, _ := json.Marshal(l) // none of its types can fail
	return new(string(text))
}
