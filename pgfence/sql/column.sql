-- pgfence writes only to a column fence that has its mark. The mark is the column's default, which is a way to spell 0.
-- PostgreSQL gives a default to each table that is made from a marked one, and pg_dump keeps it. A table that is attached keeps its own.
-- A comment would not reach new partitions, and a constraint would be evaluated by each write.
create or replace function rowlock_mark() returns text language sql immutable as $$ select '0 * length(''pgfence'')' $$;

-- rowlock_marks finds a row if the table's column is marked. Each write asks, so it returns a set in order to be inlined,
-- and it scans one catalog: it looks for the bytes of "pgfence" in the stored default, and takes the column's name from the cache.
create or replace function rowlock_marks(relation oid) returns setof oid language sql stable as $$
    select oid from pg_attrdef
    where adrelid = relation and case when adbin::text collate "C" like '% 112 103 102 101 110 99 101 ]%'
        then (pg_identify_object_as_address('pg_class'::regclass, adrelid, adnum)).object_names[3] = 'fence' end
$$;

create or replace function rowlock_is_marked(relation oid) returns boolean language sql stable as $$
    select exists (select from @home@.rowlock_marks(relation))
$$;

create or replace function rowlock_all_marked(relations oid[]) returns boolean language plpgsql stable as $$
begin
    return not exists (select from (select distinct unnest(relations)) as touched(relation) where (select count(*) from @home@.rowlock_marks(relation)) = 0);
end $$;

-- The first release's example made this trigger. It would refuse an increment that comes out of order.
create or replace function rowlock_is_first_guard(trigger_name name, id oid) returns boolean language sql stable as $$
    select trigger_name = 'fence' and pg_get_triggerdef(id) like '% WHEN ((new.fence < old.fence)) EXECUTE FUNCTION %refuse_stale()'
$$;

-- rowlock_awaits_mark says whether the user has given an unmarked column to pgfence by a comment, or an earlier release has guarded its table.
-- Only a release that marks columns gives its guard an argument. A trigger that a partition has inherited shows nothing.
create or replace function rowlock_awaits_mark(relation oid) returns boolean language sql stable as $$
    select not @home@.rowlock_is_marked(relation) and (
        exists (select from pg_attribute where attrelid = relation and attname = 'fence' and col_description(attrelid, attnum) = 'pgfence')
        or (select max(tgnargs) = 0 from pg_trigger
            where tgrelid = relation and tgparentid = 0 and (starts_with(tgname, 'rowlock_guard') or @home@.rowlock_is_first_guard(tgname, oid))) is true)
$$;

-- A policy can hide rows from a SELECT, or fail it. A new constraint sees them all, but keeps readers out until it is undone.
create or replace function rowlock_all_rows_meet(relation regclass, condition text) returns boolean language plpgsql as $$
declare
    met boolean;
begin
    if (select relkind = 'p' from pg_class where oid = relation) then
        return true;
    elsif not row_security_active(relation) then
        execute format('select not exists (select from only %s where not (%s))', relation, condition) into met;
        return met;
    end if;
    execute format('alter table %s add constraint rowlock_unused check (%s) no inherit', relation, condition);
    raise sqlstate 'RLUND';
exception
    when check_violation then return false;
    when sqlstate 'RLUND' then return true;
end $$;

-- rowlock_may_mark says whether the unmarked column fence of a table is pgfence's.
create or replace function rowlock_may_mark(relation oid) returns boolean language plpgsql as $$
declare
    lowest_fence constant bigint := 1::bigint << 43; -- of epoch 1, in every release
    is_inherited boolean := (select not attislocal from pg_attribute where attrelid = relation and attname = 'fence');
begin
    if @home@.rowlock_awaits_mark(relation) then
        return true;
    end if;
    -- Earlier releases wrote to tables below a guarded one that their Install had never seen. Those with a guard for each row wrote only to partitions.
    if exists (select from @home@.rowlock_above(relation) as above where @home@.rowlock_awaits_mark(above)
        and (is_inherited or not exists (select from pg_trigger where tgrelid = above and starts_with(tgname, 'rowlock_guard_rows')))) then
        return @home@.rowlock_all_rows_meet(relation, 'fence = 0 or fence >= ' || lowest_fence);
    end if;
    return false;
end $$;

-- rowlock_mark_columns gives top and the tables below it a marked column fence. It fails if one of them has a column of the user's by that name.
create or replace function rowlock_mark_columns(top regclass) returns void language plpgsql as $$
declare
    unmarked regclass[] := array(
        with recursive tree(id) as (select top::oid union select inhrelid from pg_inherits join tree on inhparent = tree.id)
        select id from tree join pg_attribute on attrelid = id and attname = 'fence' where not @home@.rowlock_is_marked(id));
    relation regclass;
begin
    foreach relation in array unmarked loop -- all are judged first, since a table that has been marked no longer vouches for those below it
        if not @home@.rowlock_may_mark(relation) then
            raise duplicate_column using message = format('pgfence would overwrite the column fence of %s: rename it. '
                'Or, if it is meant for the fences of rowlock, run: comment on column %1$s.fence is ''pgfence''', relation);
        end if;
    end loop;
    foreach relation in array unmarked loop
        execute format('alter table only %s alter fence set default %s', relation, @home@.rowlock_mark());
    end loop;
    if not exists (select from pg_attribute where attrelid = top and attname = 'fence') then
        execute format('alter table %s add column fence bigint not null default %s', top, @home@.rowlock_mark());
        execute format('comment on column %s.fence is ''pgfence''', top); -- which brings the mark back if a tool has reset the default
    end if;
end $$;
