package pgfence

import (
	"encoding/json"
	"fmt"

	"rowlock/internal/client/grants"
)

// A lockList names the locks that a write is made under. sql/removals.sql says what for.
type lockList struct {
	Rows  []rowLock          `json:"rows"`            // in the order of the ids
	Own   map[string][]int64 `json:"own,omitempty"`   // by space, the later fences of the same transaction
	Freed bool               `json:"freed,omitempty"` // the transaction may have given one of the locks back
	Seen  int64              `json:"seen,omitempty"`  // a generation of removals that had begun while the locks were still held
}

type rowLock struct {
	Space string `json:"space"` // the lock's table and shard, within which fences can be compared
	Key   []byte `json:"key"`
	Fence int64  `json:"fence"`
	shard int
}

func (s Stamp[ID]) listLocks(origin grants.Origin) lockList {
	rows := make([]rowLock, len(s.ids))
	for i, id := range s.ids {
		key := s.table.LockKey(id)
		shard := origin.Table.ShardOf(key, origin.Shards)
		rows[i] = rowLock{fmt.Sprintf("%v/%d", origin.Table, shard), key.Append([]byte{}), s.fences[i], shard}
	}
	return lockList{Rows: rows}
}

func (l lockList) ownFences(origin grants.Origin) map[string][]int64 {
	own := map[string][]int64{}
	for _, row := range l.Rows {
		if _, known := own[row.Space]; !known { // a grant has one fence in each shard
			own[row.Space] = origin.Log.After(origin.Table, row.shard, row.Fence)
		}
	}
	return own
}

// param is text, which PostgreSQL need not parse for an update that changes no key. It is null if the locks are unknown.
func (l lockList) param() *string {
	if l.Rows == nil {
		return nil
	}
	text, _ := json.Marshal(l) // none of its types can fail
	return new(string(text))
}
