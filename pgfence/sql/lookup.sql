-- The fields of a layout, for the table $1 with keys of the type $2, and whether the role is a writer that lacks pgfence's columns.
-- There is no row if neither it nor any table below it has a guard.
with recursive tree(id) as (
    select $1::text::regclass::oid
    union
    select below.id from tree, lateral (
        select inhrelid from pg_inherits where inhparent = tree.id
        union all
        select refobjid from pg_rewrite
            join pg_depend on classid = 'pg_rewrite'::regclass and objid = pg_rewrite.oid and refclassid = 'pg_class'::regclass
            join pg_attribute on attrelid = refobjid and attnum = refobjsubid and attname = 'fence'
            where ev_class = tree.id and ev_type = '1'
    ) as below(id)
), guard as (
    select guards.* from tree, lateral (
        select tgfoid, pg_get_triggerdef(oid) like '%old.ctid%' as knows_places from pg_trigger
        where tgrelid = tree.id and starts_with(tgname, 'rowlock_guard_rows') order by tgname desc limit 1
    ) as guards limit 1
)
select (select case when pg_function_is_visible(oid) then '' else pronamespace::regnamespace || '.' end from pg_proc where oid = tgfoid),
    case when relkind = 'p' then 'partitioned' when relkind = 'v' then 'view'
        when relhassubclass or has_column_privilege(top.oid, 'tableoid', 'select') then 'plain' else 'some columns' end,
    key.oid,
    knows_places and relkind <> 'v' and (select count(*) = 2 from pg_attribute
        where attrelid = top.oid and attname in ('tableoid', 'ctid') and has_column_privilege(attrelid, attnum, 'select')),
    exists (select from pg_attribute where attrelid = top.oid and attname = 'tableoid' and has_column_privilege(attrelid, attnum, 'select')),
    has_any_column_privilege(top.oid, 'update') and exists (
        select from pg_attribute, unnest('{select, update}'::text[]) as privilege
        where attrelid = top.oid and (attname = 'fence' or attname = 'tableoid' and privilege = 'select' and relhassubclass)
            and not has_column_privilege(attrelid, attnum, privilege))
from guard, pg_class as top, pg_type as key
where top.oid = $1::text::regclass and key.oid = (select coalesce(nullif(typbasetype, 0), oid) from pg_type where oid = $2::text::regtype)
