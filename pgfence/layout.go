package pgfence

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
)

// A layout is what must be known of a table to write its statements. Each connection looks it up once.
// No guard rests on it: rowlock_stamp refuses a statement that an outdated layout has led astray.
type layout struct {
	home             string // what goes before a function's name: its schema and a dot, or nothing if the search_path finds it
	kind             kind
	keyType          uint32
	namesRows        bool   // an update of one row can be as in sql/single.sql
	showsTables      bool   // RETURNING can show in which table or partition a row is
	closing          string // the statement that follows it
	opening, unstamp string // statements that each write sends along, in case it needs them
	moves            moves
	movesVersion     string       // follows the cluster's id in each statement, so that PostgreSQL can tell if there has been another move
	forgotten        *atomic.Bool // set from outside, since the connection is back in its pool when an error is known
}

// A kind is how a table's statements differ from those of a plain one. The values are lookup.sql's.
type kind string

const (
	partitioned kind = "partitioned"
	view        kind = "view"
	someColumns kind = "some columns" // a table with none below it, whose tableoid the role may not select
)

//go:embed sql/lookup.sql
var lookupSQL string

func (t Table[ID]) cacheKey() string {
	return "rowlock/pgfence\x00" + t.Name + "\x00" + t.Key + "\x00" + t.KeyType
}

func (t Table[ID]) cachedLayout(ctx context.Context, conn *pgx.Conn) (layout, error) {
	if l, ok := conn.PgConn().CustomData()[t.cacheKey()].(layout); ok && !l.forgotten.Load() {
		return l, nil
	}
	return t.lookUpLayout(ctx, conn)
}

func (t Table[ID]) lookUpLayout(ctx context.Context, conn *pgx.Conn) (layout, error) {
	l := layout{forgotten: new(atomic.Bool)}
	var lacksColumns bool
	err := conn.QueryRow(ctx, lookupSQL, t.Name, t.KeyType).Scan(&l.home, &l.kind, &l.keyType, &l.namesRows, &l.showsTables, &lacksColumns)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return layout{}, fmt.Errorf("pgfence: %s lacks the guard of this release: call Install", t.Name)
	case err != nil:
		return layout{}, err
	case lacksColumns:
		return layout{}, fmt.Errorf("pgfence: the role lacks SELECT (fence, tableoid) or UPDATE (fence) on %s: have its owner call Install, which grants them", t.Name)
	}
	if err := conn.QueryRow(ctx, "select * from "+l.home+"rowlock_moves()").Scan(&l.moves, &l.movesVersion); err != nil {
		return layout{}, err
	}
	s := Stamp[ID]{table: t, layout: l}
	l.opening, l.unstamp = s.openOne("UPDATE", "$3::"+t.KeyType), s.unstamp()
	l.closing = s.closeOne()
	conn.PgConn().CustomData()[t.cacheKey()] = l
	return l, nil
}

// text is the expression for a key's text. That of some types, such as times, depends on the connection's settings.
func (l layout) text(key string) string {
	switch l.keyType {
	case pgtype.Int4OID, pgtype.Int8OID, pgtype.TextOID, pgtype.VarcharOID, pgtype.UUIDOID:
		return key + "::text"
	}
	return "(" + l.home + "rowlock_texts(array[" + key + "]))[1]"
}

// relation is the expression for a row's own table.
func (l layout) relation() string {
	if l.kind == someColumns {
		return "null::oid"
	}
	return "tableoid"
}

func (l layout) forget() {
	if l.forgotten != nil {
		l.forgotten.Store(true)
	}
}
