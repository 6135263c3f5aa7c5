package engine

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rowsql/locking"
	"rowsql/store"
)

// An index has one entry for each row. In the primary key its value is the row, and in any other index the row's primary key.
type index struct {
	indexDefinition
	table *table
}

func (ix *index) isPrimary() bool { return ix == ix.table.indexes[0] }

func (ix *index) column(i int) *sql.Column { return ix.table.schema.Schema[ix.Columns[i]] }

func (ix *index) all() store.Span {
	return store.Span{Lo: locking.Prefix(ix.Number), Hi: locking.Prefix(ix.Number) + afterAll}
}

// An entry is a row's in one index.
type entry struct {
	index      *index
	key, value string
	// Two rows could want the key of a unique entry, so it must be locked. Any other ends in the row's primary key,
	// and the row's own lock covers it. That includes an entry of a unique index that has a NULL.
	unique bool
}

// entryOf needs the row's primary key, unless ix is that.
func (ix *index) entryOf(ctx *sql.Context, row sql.Row, primaryKey string) (entry, error) {
	e := entry{index: ix, key: locking.Prefix(ix.Number), value: primaryKey, unique: ix.Unique}
	for i, c := range ix.Columns {
		part, err := encodeKey(ctx, ix.column(i).Type, row[c])
		if err != nil {
			return e, err
		}
		e.key, e.unique = e.key+part, e.unique && row[c] != nil
	}
	if ix.isPrimary() {
		e.value = encodeRow(row)
	} else if !e.unique {
		e.key += primaryKey[locking.PrefixLen:]
	}
	return e, nil
}

// A span of one whole key is known by its end.
const justAfter = "\x00"

func isOneKey(s store.Span) bool { return s.Hi == s.Lo+justAfter }

const unsorted = -1

// spansOf returns ascending spans that cover some ranges, and the column of the index that their rows are sorted by.
func (ix *index) spansOf(ctx *sql.Context, ranges sql.MySQLRangeCollection) (spans []store.Span, sortedBy int, _ error) {
	var all []store.Span
	for _, r := range ranges {
		span, fixed, err := ix.spanOf(ctx, r)
		if err != nil {
			return nil, 0, err
		}
		if sortedBy = fixed; span.Lo < span.Hi {
			all = append(all, span)
		}
	}
	slices.SortFunc(all, func(a, b store.Span) int { return strings.Compare(a.Lo, b.Lo) })
	for _, span := range all {
		if last := len(spans) - 1; last >= 0 && span.Lo < spans[last].Hi {
			spans[last].Hi = max(spans[last].Hi, span.Hi)
		} else {
			spans = append(spans, span)
		}
	}
	if len(ranges) > 1 {
		sortedBy = 0
	}
	return spans, sortedBy, nil
}

// spanOf goes by the leading columns that r fixes, and by its bounds for the next.
func (ix *index) spanOf(ctx *sql.Context, r sql.MySQLRange) (_ store.Span, fixed int, _ error) {
	prefix := locking.Prefix(ix.Number)
	for i, bounds := range r {
		lo, err := encodeCut(ctx, ix.column(i).Type, bounds.LowerBound)
		if err != nil {
			return store.Span{}, 0, err
		}
		hi, err := encodeCut(ctx, ix.column(i).Type, bounds.UpperBound)
		if err != nil || hi != lo+afterAll {
			return store.Span{Lo: prefix + lo, Hi: prefix + hi}, i, err
		}
		prefix += lo
	}
	if ix.isPrimary() && len(r) == len(ix.Columns) {
		return store.Span{Lo: prefix, Hi: prefix + justAfter}, len(r), nil
	}
	return store.Span{Lo: prefix, Hi: prefix + afterAll}, len(r), nil
}

func encodeCut(ctx *sql.Context, column sql.Type, cut sql.MySQLRangeCut) (string, error) {
	switch cut := cut.(type) {
	case sql.BelowNull:
		return null, nil
	case sql.AboveNull:
		return null + afterAll, nil
	case sql.Below:
		return encodeKey(ctx, column, cut.Key)
	case sql.Above:
		key, err := encodeKey(ctx, column, cut.Key)
		return key + afterAll, err
	}
	return afterAll, nil
}

// The rest is sql.OrderedIndex.

func (ix *index) ID() string                                 { return ix.Name }
func (ix *index) Database() string                           { return database{}.Name() }
func (ix *index) Table() string                              { return ix.table.name }
func (ix *index) IsUnique() bool                             { return ix.Unique }
func (ix *index) IsSpatial() bool                            { return false }
func (ix *index) IsFullText() bool                           { return false }
func (ix *index) IsVector() bool                             { return false }
func (ix *index) IsGenerated() bool                          { return false }
func (ix *index) Comment() string                            { return "" }
func (ix *index) IndexType() string                          { return "BTREE" }
func (ix *index) CanSupport(*sql.Context, ...sql.Range) bool { return true }
func (ix *index) CanSupportOrderBy(sql.Expression) bool      { return false }
func (ix *index) CoversColumns([]string) bool                { return false }
func (ix *index) PrefixLengths() []uint16                    { return nil }
func (ix *index) Order(*sql.Context) sql.IndexOrder          { return sql.IndexOrderAsc }
func (ix *index) Reversible(*sql.Context) bool               { return true }

func (ix *index) Expressions() (names []string) {
	for i := range ix.Columns {
		names = append(names, ix.table.name+"."+ix.column(i).Name)
	}
	return names
}

func (ix *index) ColumnExpressionTypes(*sql.Context) (all []sql.ColumnExpressionType) {
	for i, name := range ix.Expressions() {
		kind := ix.column(i).Type
		if types.IsTime(kind) { // or the bounds of a range would be rounded to the column's precision
			kind = types.DatetimeMaxPrecision
		}
		all = append(all, sql.ColumnExpressionType{Expression: name, Type: kind})
	}
	return all
}
