package engine

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"rsc.io/ordered"

	"rowlock"
)

// An editor gathers the changes of a statement, so that one call locks the new keys of many rows.
type editor struct {
	table *table
	edits []edit
	rows  int
}

// An edit adds an entry to an index, unless it does one of these.
type edit struct {
	entry
	removes  bool
	replaces bool // the key stays, and gets another value
	fills    bool // the index is new, and a writer may have added this very entry already
}

func (e *editor) Insert(ctx *sql.Context, row sql.Row) error { return e.Update(ctx, nil, row) }
func (e *editor) Delete(ctx *sql.Context, row sql.Row) error { return e.Update(ctx, row, nil) }

func (e *editor) Update(ctx *sql.Context, oldRow, newRow sql.Row) error {
	if oldRow != nil && len(e.table.indexes[0].Columns) == 0 {
		return unsupported("changes to a table without a primary key")
	}
	before, err := e.table.entriesOf(ctx, oldRow)
	if err != nil {
		return err
	}
	after, err := e.table.entriesOf(ctx, newRow)
	if err != nil {
		return err
	}
	for i := range e.table.indexes {
		if before[i] == after[i] {
			continue
		}
		sameKey := before[i].key == after[i].key
		if oldRow != nil && !sameKey {
			e.edits = append(e.edits, edit{entry: before[i], removes: true})
		}
		if newRow != nil {
			e.edits = append(e.edits, edit{entry: after[i], replaces: sameKey})
		}
	}
	if e.rows++; e.rows == batchRows || sessionOf(ctx).rowByRow {
		return e.StatementComplete(ctx)
	}
	return nil
}

// entriesOf returns an entry for each index. They are empty if there is no row.
func (t *table) entriesOf(ctx *sql.Context, row sql.Row) (entries []entry, err error) {
	entries = make([]entry, len(t.indexes))
	if row == nil {
		return entries, nil
	}
	for i, ix := range t.indexes {
		if entries[i], err = ix.entryOf(ctx, row, entries[0].key); err != nil {
			return nil, err
		}
		if len(ix.Columns) == 0 { // the rows of a table without a primary key are numbered
			n, err := t.GetNextAutoIncrementValue(ctx, nil)
			if err != nil {
				return nil, err
			}
			entries[i].key += string(ordered.Encode(n))
		}
	}
	return entries, nil
}

func (e *editor) StatementComplete(ctx *sql.Context) error {
	if t := sessionOf(ctx).current(); !slices.Contains(t.written, e.table) {
		t.written = append(t.written, e.table)
	}
	edits := e.edits
	e.edits, e.rows = nil, 0
	return apply(ctx, edits)
}

// apply locks the keys of the unique entries that come or go, and then makes all the edits or none.
// A new key is locked though it is absent, so a second insert of it waits until the first has committed or rolled back.
func apply(ctx *sql.Context, edits []edit) error {
	t := sessionOf(ctx).current()
	var keys []string
	for _, e := range edits {
		if e.unique {
			keys = append(keys, e.key)
		}
	}
	if err := t.locks.Lock(ctx, rowlock.Exclusive, keys...); err != nil {
		return mysqlError(err)
	}
	before := t.writes.Copy()
	for _, e := range edits {
		present := ""
		if e.unique {
			present = t.value(e.key)
		}
		// While a unique index is being built, two rows can have the same key, and its entry is that of only one.
		isAnothers := present != "" && present != e.value
		switch {
		case e.removes && e.index.Building && isAnothers:
		case e.removes:
			t.writes.Set(e.key, "")
		case present == "" || e.replaces || e.fills && !isAnothers:
			t.writes.Set(e.key, e.value)
		default:
			t.writes = before
			return duplicate(ctx, e.index, present)
		}
	}
	return nil
}

// duplicate returns the error for an entry that is there already. It has that entry's row if the statement may go on to change it.
func duplicate(ctx *sql.Context, ix *index, value string) (err error) {
	s := sessionOf(ctx)
	var row sql.Row
	if s.rowByRow && !ix.isPrimary() {
		if err := s.txn.locks.Lock(ctx, rowlock.Exclusive, value); err != nil {
			return mysqlError(err)
		}
		value = s.txn.value(value)
	}
	if s.rowByRow {
		if row, err = decodeRow(ctx, ix.table.schema.Schema, value); err != nil {
			return err
		}
	}
	return sql.NewUniqueKeyErr(ix.Name, ix.isPrimary(), row)
}

// DiscardChanges leaves it to session.run to undo those that have been applied.
func (e *editor) DiscardChanges(*sql.Context, error) error {
	e.edits, e.rows = nil, 0
	return nil
}

func (e *editor) StatementBegin(*sql.Context)                           {}
func (e *editor) Close(*sql.Context) error                              { return nil }
func (e *editor) AcquireAutoIncrementLock(*sql.Context) (func(), error) { return func() {}, nil }

func (e *editor) SetAutoIncrementValue(ctx *sql.Context, next uint64) (err error) {
	if next > 1 {
		_, err = e.table.GetNextAutoIncrementValue(ctx, next-1)
	}
	return err
}
