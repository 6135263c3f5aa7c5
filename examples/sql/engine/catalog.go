package engine

import (
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"

	"rowlock"
	"rowsql/locking"
	"rowsql/store"
)

// The catalog is index 0 of the store, with the definition of each table under its name. DDL locks those keys like any others.
// Other statements read them without a lock, and a commit is refused if a table that it writes has changed since.
var (
	catalogPrefix = locking.Prefix(0)
	lastIndexKey  = catalogPrefix // the highest number that an index has had
)

func catalogKey(table string) string { return catalogPrefix + strings.ToLower(table) }

type definition struct {
	Name    string
	Columns []column
	Indexes []indexDefinition // the first is the primary key, which has no columns in a table without one
}

type column struct {
	Name, Type, Default     string
	Nullable, AutoIncrement bool
}

type indexDefinition struct {
	Name     string
	Number   uint32 // its prefix in the store, and its table in rowlock
	Columns  []int
	Unique   bool
	Building bool // writers keep it up to date, but it does not have all rows yet
}

// provider has the one database, and database has its tables.
type (
	provider struct{}
	database struct{}
)

func (provider) AllDatabases(*sql.Context) []sql.Database     { return []sql.Database{database{}} }
func (provider) HasDatabase(_ *sql.Context, name string) bool { return name == database{}.Name() }

func (p provider) Database(ctx *sql.Context, name string) (sql.Database, error) {
	if !p.HasDatabase(ctx, name) {
		return nil, sql.ErrDatabaseNotFound.New(name)
	}
	return database{}, nil
}

func (database) Name() string { return "test" }

func (database) GetTableNames(ctx *sql.Context) (names []string, _ error) {
	all := store.Span{Lo: catalogKey("\x00"), Hi: locking.Prefix(1)}
	page, err := sessionOf(ctx).locking.Store.Scan(store.Scan{Spans: []store.Span{all}, Limit: -1})
	for _, entry := range page.Entries {
		names = append(names, entry.Key[locking.PrefixLen:])
	}
	return names, err
}

func (database) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	s, key := sessionOf(ctx), catalogKey(name)
	t := s.current()
	if t.tables[key] == nil {
		page, err := s.locking.Store.Scan(store.Scan{Spans: []store.Span{{Lo: key, Hi: key + "\x00"}}, Limit: 1})
		if err != nil || len(page.Entries) == 0 || name == "" {
			return nil, false, err
		}
		if t.tables[key], err = tableOf(ctx, page.Entries[0]); err != nil {
			return nil, false, err
		}
	}
	return t.tables[key], true, nil
}

func (d definition) schema(ctx *sql.Context) (schema sql.Schema, _ error) {
	for i, c := range d.Columns {
		kind, err := planbuilder.ParseColumnTypeString(ctx, c.Type)
		if err != nil {
			return nil, err
		}
		schema = append(schema, &sql.Column{Name: c.Name, Type: kind, Nullable: c.Nullable, AutoIncrement: c.AutoIncrement,
			Source: d.Name, DatabaseSource: database{}.Name(), PrimaryKey: slices.Contains(d.Indexes[0].Columns, i)})
		if c.Default != "" {
			schema[i].Default = sql.NewUnresolvedColumnDefaultValue(c.Default)
		}
	}
	return schema, nil
}

// define changes the definition of a table in a transaction of its own. One without a name stands for no table.
func define(ctx *sql.Context, name string, change func(*definition) error) (err error) {
	s, key := sessionOf(ctx), catalogKey(name)
	s.SetIgnoreAutoCommit(false) // in MySQL, DDL ends the transaction that is open
	if err := s.commit(ctx); err != nil {
		return err
	}
	t := s.current()
	defer s.rollback()
	if err := t.locks.Lock(ctx, rowlock.Exclusive, key); err != nil {
		return mysqlError(err)
	}
	var d definition
	var encoded []byte
	if old := t.value(key); old != "" {
		err = json.Unmarshal([]byte(old), &d)
	}
	if err == nil {
		err = change(&d)
	}
	if err == nil && d.Name != "" {
		encoded, err = json.Marshal(d)
	}
	if err != nil {
		return err
	}
	t.writes.Set(key, string(encoded))
	return s.commit(ctx)
}

// addIndex gives an index its number, and tells rowlock of it if its keys will be locked.
func (d *definition) addIndex(ctx *sql.Context, schema sql.Schema, index indexDefinition) error {
	for _, c := range index.Columns {
		if !mayBeInKey(schema[c].Type) {
			return unsupported("a key of type " + schema[c].Type.String())
		}
	}
	s := sessionOf(ctx)
	if err := s.txn.locks.Lock(ctx, rowlock.Exclusive, lastIndexKey); err != nil {
		return mysqlError(err)
	}
	last, _ := strconv.Atoi(s.txn.value(lastIndexKey)) // 0 in a new store
	s.txn.writes.Set(lastIndexKey, strconv.Itoa(last+1))
	index.Number = uint32(last + 1)
	d.Indexes = append(d.Indexes, index)
	if !index.Unique {
		return nil
	}
	return s.locking.Declare(ctx, index.Number, d.Name+"."+index.Name)
}

func (database) CreateTable(ctx *sql.Context, name string, schema sql.PrimaryKeySchema, _ sql.CollationID, _ string) error {
	return define(ctx, name, func(d *definition) error {
		if d.Name != "" {
			return sql.ErrTableAlreadyExists.New(name)
		}
		d.Name = name
		for _, c := range schema.Schema {
			if !mayBeInRow(c.Type) || c.Generated != nil || c.OnUpdate != nil {
				return unsupported("a column such as " + c.Name)
			}
			d.Columns = append(d.Columns, column{c.Name, c.Type.String(), c.Default.String(), c.Nullable, c.AutoIncrement})
		}
		return d.addIndex(ctx, schema.Schema, indexDefinition{Name: "PRIMARY", Columns: schema.PkOrdinals, Unique: true})
	})
}

// DropTable leaves the table's entries in the store, where nobody finds them.
func (database) DropTable(ctx *sql.Context, name string) error {
	var dropped definition
	err := define(ctx, name, func(d *definition) error {
		dropped, *d = *d, definition{}
		return nil
	})
	for _, index := range dropped.Indexes {
		if err == nil && index.Unique {
			err = sessionOf(ctx).locking.Forget(ctx, index.Number)
		}
	}
	return err
}

// CreateIndex lets writers go on meanwhile. It first makes them keep the index up to date, and then adds the rows that were there before.
func (t *table) CreateIndex(ctx *sql.Context, wanted sql.IndexDef) error {
	index := indexDefinition{Name: wanted.Name, Unique: wanted.IsUnique(), Building: true}
	for _, c := range wanted.Columns {
		if c.Length != 0 || t.schema.IndexOfColName(c.Name) < 0 || wanted.IsFullText() || wanted.IsSpatial() || wanted.IsVector() {
			return unsupported("an index on anything but whole columns")
		}
		index.Columns = append(index.Columns, t.schema.IndexOfColName(c.Name))
	}
	// alter is define for this very table, and not a later one of the same name.
	alter := func(change func(*definition) error) error {
		return define(ctx, t.Name(), func(d *definition) error {
			if d.Name == "" || d.Indexes[0].Number != t.indexes[0].Number {
				return sql.ErrTableNotFound.New(t.Name())
			}
			return change(d)
		})
	}
	removeUnfinished := func(d *definition) error {
		d.Indexes = slices.DeleteFunc(d.Indexes, func(i indexDefinition) bool { return i.Building && i.Name == index.Name })
		return nil
	}
	err := alter(func(d *definition) error {
		return errors.Join(removeUnfinished(d), d.addIndex(ctx, t.schema.Schema, index))
	})
	if err != nil {
		return err
	}
	if err = alter(func(d *definition) error { return t.build(ctx, d, index.Name) }); err != nil {
		_ = alter(removeUnfinished) // if this fails too, the next CREATE INDEX of that name does it
	}
	return err
}

func (t *table) DropIndex(*sql.Context, string) error { return unsupported("DROP INDEX") }

func (t *table) RenameIndex(*sql.Context, string, string) error { return unsupported("RENAME INDEX") }

// build locks every row, and gives it its entry in an unfinished index.
func (t *table) build(ctx *sql.Context, d *definition, name string) error {
	i := slices.IndexFunc(d.Indexes, func(i indexDefinition) bool { return i.Building && i.Name == name })
	if i < 0 {
		return sql.ErrIndexNotFound.New(name)
	}
	d.Indexes[i].Building = false
	built, primary := &index{d.Indexes[i], t}, t.indexes[0]
	rows := newScan(ctx, primary, []store.Span{primary.all()}, hints{}, lockClause{mode: rowlock.Shared}, false)
	for !rows.done() {
		batch, err := rows.nextBatch(ctx)
		if err != nil {
			return err
		}
		var edits []edit
		for _, r := range batch {
			entry, err := built.entryOf(ctx, r.row, r.key)
			if err != nil {
				return err
			}
			edits = append(edits, edit{entry: entry, fills: true})
		}
		if err := apply(ctx, edits); err != nil {
			return err
		}
	}
	return nil
}
