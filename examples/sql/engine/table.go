package engine

import (
	"encoding/json"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rowsql/locking"
	"rowsql/store"
)

// A table is one version of a definition, as go-mysql-server wants it. It never changes.
type table struct {
	name    string
	stored  store.Entry // in the catalog
	schema  sql.PrimaryKeySchema
	indexes []*index
}

// parsed has the table that was last made for each key of the catalog, since the types of its columns are slow to parse.
var parsed sync.Map

func tableOf(ctx *sql.Context, stored store.Entry) (*table, error) {
	if t, ok := parsed.Load(stored.Key); ok && t.(*table).stored == stored {
		return t.(*table), nil
	}
	var d definition
	if err := json.Unmarshal([]byte(stored.Value), &d); err != nil {
		return nil, err
	}
	schema, err := d.schema(ctx)
	if err != nil {
		return nil, err
	}
	t := &table{name: d.Name, stored: stored, schema: sql.NewPrimaryKeySchema(schema, d.Indexes[0].Columns...)}
	for _, definition := range d.Indexes {
		t.indexes = append(t.indexes, &index{definition, t})
	}
	parsed.Store(stored.Key, t)
	return t, nil
}

func (t *table) Name() string                                                 { return t.name }
func (t *table) String() string                                               { return t.name }
func (t *table) Schema(*sql.Context) sql.Schema                               { return t.schema.Schema }
func (t *table) PrimaryKeySchema(*sql.Context) sql.PrimaryKeySchema           { return t.schema }
func (t *table) Collation() sql.CollationID                                   { return sql.Collation_Default }
func (t *table) IsTemporary() bool                                            { return false }
func (t *table) Inserter(*sql.Context) sql.RowInserter                        { return &editor{table: t} }
func (t *table) Updater(*sql.Context) sql.RowUpdater                          { return &editor{table: t} }
func (t *table) Deleter(*sql.Context) sql.RowDeleter                          { return &editor{table: t} }
func (t *table) Replacer(*sql.Context) sql.RowReplacer                        { return &editor{table: t} }
func (t *table) AutoIncrementSetter(*sql.Context) sql.AutoIncrementSetter     { return &editor{table: t} }
func (t *table) PeekNextAutoIncrementValue(*sql.Context) (uint64, error)      { return 0, nil }
func (t *table) IndexedAccess(*sql.Context, sql.IndexLookup) sql.IndexedTable { return t }

// PreciseMatch keeps a query's whole filter in its plan, where a scan finds it for its recheck.
func (t *table) PreciseMatch() bool { return false }

// There are no statistics. The planner is told that every table is large, so that it uses indexes.
func (t *table) RowCount(*sql.Context) (n uint64, exact bool, _ error) { return 1e6, false, nil }
func (t *table) DataLength(*sql.Context) (uint64, error)               { return 1e8, nil }

func (t *table) GetIndexes(*sql.Context) (usable []sql.Index, _ error) {
	for _, index := range t.indexes {
		if len(index.Columns) > 0 && !index.Building {
			usable = append(usable, index)
		}
	}
	return usable, nil
}

func (t *table) GetNextAutoIncrementValue(ctx *sql.Context, given any) (uint64, error) {
	count := store.Count{Counter: locking.Prefix(t.indexes[0].Number)}
	if given != nil {
		n, _, err := types.Uint64.Convert(ctx, given)
		if err != nil {
			return 0, err
		}
		count.Use = n.(uint64)
	}
	return sessionOf(ctx).locking.Store.Count(count)
}

func (t *table) Partitions(ctx *sql.Context) (sql.PartitionIter, error) {
	s, primary := sessionOf(ctx), t.indexes[0]
	return sql.PartitionsToPartitionIter(newScan(ctx, primary, []store.Span{primary.all()}, s.now.along(primary, 0), s.clause, false)), nil
}

func (t *table) LookupPartitions(ctx *sql.Context, lookup sql.IndexLookup) (sql.PartitionIter, error) {
	if lookup.IsEmptyRange {
		return sql.PartitionsToPartitionIter(), nil
	}
	s, index := sessionOf(ctx), lookup.Index.(*index)
	spans, sortedBy, err := index.spansOf(ctx, lookup.Ranges.(sql.MySQLRangeCollection))
	if err != nil {
		return nil, err
	} else if lookup.IsReverse {
		sortedBy = unsorted
	}
	return sql.PartitionsToPartitionIter(newScan(ctx, index, spans, s.now.along(index, sortedBy), s.clause, lookup.IsReverse)), nil
}

func (t *table) PartitionRows(_ *sql.Context, p sql.Partition) (sql.RowIter, error) {
	return p.(*scan), nil
}
