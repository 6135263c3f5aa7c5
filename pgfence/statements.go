package pgfence

import (
	"fmt"

	"github.com/jackc/pgx/v5/pgtype"
)

// single says that the statements take an id and a fence in place of arrays. They then need no join,
// and PostgreSQL finds the row's partition as it does for a plain statement.
func (s Stamp[ID]) single() bool { return len(s.ids) == 1 }

// encodeKeys gives the ids as text. Behind a pooler pgx is not told a parameter's type, and cannot guess that of a UUID.
// Each id is encoded by itself, since pgx knows no array of an enum, and takes a []uint8 for a bytea.
func (s Stamp[ID]) encodeKeys(types *pgtype.Map) (*string, error) {
	texts := make([]*string, len(s.ids))
	for i, id := range s.ids {
		text, err := types.Encode(s.layout.keyType, pgtype.TextFormatCode, id, []byte{})
		if err != nil {
			return nil, err
		}
		if text != nil { // or else the id is NULL
			texts[i] = new(string(text))
		}
	}
	if s.single() {
		return texts[0], nil
	}
	array, err := types.Encode(pgtype.TextArrayOID, pgtype.TextFormatCode, texts, nil)
	return new(string(array)), err
}

func (s Stamp[ID]) fenceArg() any {
	if s.single() {
		return s.fences[0]
	}
	return s.fences
}

// keyParam gives parameter n its type without a cast. One to varchar(8) or numeric(9) would cut or round an id into another row's.
func (s Stamp[ID]) keyParam(n int) string {
	if s.single() {
		return fmt.Sprintf("coalesce($%d, null::%s)", n, s.table.KeyType)
	}
	return fmt.Sprintf("coalesce($%d, null::%s[])", n, s.table.KeyType)
}

// mostPruned is the most ids that are worth comparing each with each, to spare a plan for every partition.
const mostPruned = 200

// rows joins the table to the ids and the fences, which are parameter number first and the next.
func (s Stamp[ID]) rows(first int) string {
	return s.join(s.keyParam(first), fmt.Sprint("$", first+1))
}

func (s Stamp[ID]) join(keys, fences string) string {
	source, match := "unnest(%[1]s, %[2]s::bigint[]) with ordinality", "%[3]s = rowlock_id"
	if s.single() {
		source = "(select %[1]s, %[2]s::bigint, 1::bigint)"
	} else if s.layout.kind == partitioned && len(s.ids) <= mostPruned {
		// A join prunes no partitions from the plan. IS TRUE keeps an index from being searched for each pair of ids.
		match = "%[3]s = any(%[1]s) and (%[3]s = rowlock_id) is true"
	}
	return fmt.Sprintf(source+" as rowlock_rows(rowlock_id, rowlock_mine, rowlock_n) where "+match, keys, fences, s.table.Key)
}

// lock is a subquery that locks rows, and selects what rowlock_stamp needs and more. from continues a FROM clause after the table's name.
func (s Stamp[ID]) lock(more, from string) string {
	outer := ""
	if s.layout.kind == view { // if it has no column tableoid, that name finds the outer null
		outer = "(select null::oid as tableoid) as rowlock_view, lateral "
	}
	return fmt.Sprintf("%s(select %s as rowlock_relation, %s as rowlock_key, coalesce(fence, 0) as rowlock_written%s from %s%s for no key update) as rowlock_locked",
		outer, s.layout.relation(), s.table.Key, more, s.table.Name, from)
}

// stampOne is a call for each row that lock gives, and stampAll is one for them all.
// Parameters 1 and 2 are the table's name and the cluster's id, and 3 and 4 are the ids and the fences. A read has its locks in 5, and a write in 6.
func (s Stamp[ID]) stampOne(operation string) string {
	locks := "$6"
	if operation == "READ" {
		locks = "$5"
	}
	return fmt.Sprintf("%srowlock_stamp_one($1::text::regclass, $2, '%s', rowlock_relation, %s, rowlock_written, $4, %s)",
		s.layout.home, operation, s.layout.text("rowlock_key"), locks)
}

func (s Stamp[ID]) stampAll(operation, locks string) string {
	return fmt.Sprintf("%[1]srowlock_stamp($1::text::regclass, $2, '%[2]s', array_agg(rowlock_relation), "+
		"%[1]srowlock_texts(array_agg(rowlock_key)), array_agg(rowlock_written), array_agg(rowlock_mine), %[3]s)",
		s.layout.home, operation, locks)
}

// withOrder is the expression for the list in parameter param. A slack must reach no other row than its own,
// so the list is told which id each locked row is of: an id may have no row, or several.
func (l lockList) withOrder(param string) string {
	if l.Slack == nil {
		return param
	}
	return "(" + param + "::text::jsonb || jsonb_build_object('order', array_agg(rowlock_n)))::text"
}

func (s Stamp[ID]) lockOne(id string) string {
	return s.lock("", " where "+s.table.Key+" = "+id)
}

// lockAll keeps to the order of the ids. Left to the plan, two increments of the same rows could deadlock.
func (s Stamp[ID]) lockAll() string {
	return s.lock(", rowlock_mine, rowlock_n", ", "+s.rows(3)+" order by rowlock_n")
}

// storageOfOne selects a row's table and that table's file, for sql/storage.sql.
func (s Stamp[ID]) storageOfOne() string {
	if s.layout.kind == view || s.layout.kind == someColumns {
		return fmt.Sprintf("%[1]s[1], %[1]s[2]", "("+s.storageOf("array[rowlock_relation]")+")")
	}
	return "rowlock_relation::bigint, coalesce(pg_relation_filenode(rowlock_relation), 0)::bigint"
}

// storageOf gives an array of such pairs.
func (s Stamp[ID]) storageOf(relations string) string {
	return fmt.Sprintf("%srowlock_storage($1::text::regclass, %s)", s.layout.home, relations)
}

// stampForRead also selects a number of rows, that of the ids which have one, and their storage. A single id gets that answer for each of its rows.
func (s Stamp[ID]) stampForRead(locks lockList) string {
	if s.single() {
		return fmt.Sprintf("select %s, 1, 1, %s from %s", s.stampOne("READ"), "array["+s.storageOfOne()+"]", s.lockOne(s.keyParam(3)))
	}
	return fmt.Sprintf("select %s, count(*), count(distinct rowlock_n), %s from %s",
		s.stampAll("READ", locks.withOrder("$5")), s.storageOf("array_agg(distinct rowlock_relation)"), s.lockAll())
}

// stampAndSelect is for a single row's own columns, which are as new as the row that it locks. Those of a view need not be,
// so there it finds nothing. OFFSET keeps the stamping from being moved before the lock. The row's storage is in the last two columns.
func (s Stamp[ID]) stampAndSelect(columns string) string {
	locked := s.lock(", "+columns, fmt.Sprintf(" as stamped where %s = %s and %t offset 0", s.table.Key, s.keyParam(3), s.layout.kind != view))
	return fmt.Sprintf("select %s, %s from %s where %s is not null", columns, s.storageOfOne(), locked, s.stampOne("READ"))
}

// open checks the stamps before a write. Parameter 5 is the number of ids.
func (s Stamp[ID]) open(operation string) string {
	if s.single() {
		return s.openOne(operation, s.keyParam(3))
	}
	return fmt.Sprintf("select %s, %srowlock_open(count(*), $5) from %s", s.stampAll(operation, "$6"), s.layout.home, s.lockAll())
}

func (s Stamp[ID]) openOne(operation, id string) string {
	return fmt.Sprintf("select %srowlock_open(count(%s), $5) from %s", s.layout.home, s.stampOne(operation), s.lockOne(id))
}

// closeOne follows the UPDATE of updateOne. Parameters 5 and 6 are the layout's opening and unstamp, 7 is the locks, and 8 and 9 are the storage.
func (s Stamp[ID]) closeOne() string {
	return fmt.Sprintf(`select case when current_setting('rowlock.new_key', true) <> '' then %[1]srowlock_stamp_one($1::text::regclass, $2, 'UPDATE',
			split_part(current_setting('rowlock.row'), '(', 1)::oid, current_setting('rowlock.key'), current_setting('rowlock.written')::bigint, $4, null) end,
		case when current_setting('rowlock.new_key', true) is distinct from 'same' then %[1]srowlock_close_one($5, $6, $1, $2, $3, $4, $7) end,
		set_config('rowlock.new_key', '', true), set_config('rowlock.checked', '', true),
		case when pg_relation_filenode($8::oid) <> $9::oid then %[1]srowlock_need_storage(array[$8, $9]::bigint[]) end`, s.layout.home)
}

// unstamp is for the rows that a write has given the new keys in parameter 3.
func (s Stamp[ID]) unstamp() string {
	return fmt.Sprintf("select %s from %s", s.stampAll("NEW KEY", "null"),
		s.lock(", 0::bigint as rowlock_mine", fmt.Sprintf(" where %s = any($3::%s[])", s.table.Key, s.table.KeyType)))
}

// selectColumns looks the rows' positions up, since a join would add its columns to those of "*".
func (s Stamp[ID]) selectColumns(columns string) string {
	if s.single() {
		return fmt.Sprintf("select %s from %s as stamped where %s = %s", columns, s.table.Name, s.table.Key, s.keyParam(1))
	}
	return fmt.Sprintf(`select %[1]s from %[2]s as stamped where %[3]s = any(%[4]s)
		order by (select jsonb_object_agg(%[3]s::text, rowlock_n) from %[2]s, %[5]s) -> %[3]s::text`,
		columns, s.table.Name, s.table.Key, s.keyParam(1), s.join(s.keyParam(1), "null"))
}

// noteChanges has an UPDATE or a DELETE tell rowlock_close how many rows it has changed, and which of their keys.
// returning and more continue its RETURNING and its SELECT.
func (s Stamp[ID]) noteChanges(sql, returning, more string) string {
	return fmt.Sprintf(`with changed as (%s returning rowlock_id, rowlock_n, %s as rowlock_key%s)
		select set_config('rowlock.changed', count(*)::text, true),
			set_config('rowlock.new_keys', coalesce((array_agg(rowlock_key) filter (where rowlock_key <> rowlock_id))::text, ''), true),
			set_config('rowlock.rekeyed', coalesce(array_agg(rowlock_n) filter (where rowlock_key <> rowlock_id), '{}')::text, true)%s
		from changed`, sql, s.table.Key, returning, more)
}
