package pgfence

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"rowlock"
	"rowlock/internal/client/grants"
)

// A lockList names the locks that a write is made under. sql/removals.sql says what for.
type lockList struct {
	Rows []rowLock          `json:"rows"`           // in the order of the ids
	Own  map[string][]int64 `json:"own,omitempty"`  // by space, the later fences of the same transaction
	Seen int64              `json:"seen,omitempty"` // a generation of removals that had begun while the locks were still held

	origin grants.Origin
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
		origin.Log.Use(origin.Table, shard, s.fences[i])
	}
	return lockList{Rows: rows, origin: origin}
}

// withOwn adds the later fences that the transaction has by now.
func (l lockList) withOwn() lockList {
	l.Own = map[string][]int64{}
	for _, row := range l.Rows {
		if _, known := l.Own[row.Space]; !known { // a grant has one fence in each shard
			l.Own[row.Space] = l.ownAfter(row)
		}
	}
	return l
}

// writeResult reads the result of a write's statement. One that a later stamp of its own transaction has refused is not Stale,
// since every attempt would end so. Nor can it be accepted: it could undo that change, or a rival's increment which that stamp hides.
func (l lockList) writeResult(results pgx.BatchResults) error {
	_, err := results.Exec()
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || !Stale(err) {
		return err
	}
	var n, total int
	var stamped int64
	if _, unread := fmt.Sscanf(refusal.Detail, "Checked row %d of %d has fence %d", &n, &total, &stamped); unread != nil || total != len(l.Rows) {
		return err
	}
	if row := l.Rows[n-1]; !slices.Contains(l.ownAfter(row), stamped) {
		return err
	}
	return fmt.Errorf("%w: the transaction has since incremented or read the row under a later grant: write first, or lock and read it again", rowlock.ErrInvalid)
}

func (l lockList) ownAfter(row rowLock) []int64 {
	return l.origin.Log.After(l.origin.Table, row.shard, row.Fence)
}

// param is text, which PostgreSQL need not parse for an update that changes no key. It is null if the locks are unknown.
func (l lockList) param() *string {
	if l.Rows == nil {
		return nil
	}
	text, _ := json.Marshal(l) // none of its types can fail
	return new(string(text))
}
