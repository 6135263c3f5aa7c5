-- A row's column fence is that of its last write. A read leaves its stamp here instead, because an UPDATE of the row would fire
-- the user's triggers. The next write moves the stamp into the row. Whoever touches a stamp has PostgreSQL's lock on its row.
create table if not exists rowlock_stamps (
    relation regclass,        -- the row's own table, however a statement reaches that
    id       bytea,           -- see rowlock_digests
    written  bigint not null, -- the row's column fence at the time. The stamp is void once that has changed.
    fence    bigint not null,
    previous bigint not null, -- the row's stamp before this one, which RETURNING could not show otherwise
    primary key (relation, id)
);

-- rowlock_digests turns keys of any type and length into ids that do not depend on the connection's settings.
-- Short ones are not hashed, so that neighbouring rows have their stamps on the same pages.
create or replace function rowlock_digests(keys anyarray) returns bytea[] language plpgsql stable
    set timezone = 'UTC' set datestyle = 'ISO' set intervalstyle = 'postgres' set bytea_output = 'hex' set extra_float_digits = 1 set lc_monetary = 'C' as $$
begin
    return array(select case when length(id) < 32 then id else sha256(id) end
        from (select convert_to(unnest(keys)::text, (select getdatabaseencoding()))) as ids(id));
end $$;

-- rowlock_fence checks a row's stamp. A read may raise it, and a write must find its own.
-- "Not lower" would not do for a write: a row that was deleted and inserted again starts from 0.
create or replace function rowlock_fence(stamped bigint, mine bigint, writing boolean) returns bigint language plpgsql as $$
begin
    if stamped > mine or writing and stamped <> mine then
        raise serialization_failure using constraint = 'rowlock_fence',
            message = format('the lock has been lost: the row has fence %s, not %s', stamped, mine);
    end if;
    return mine;
end $$;

-- rowlock_stamp takes rows of top that the caller has locked. For a READ it stamps them. Before an UPDATE or a DELETE it checks their
-- stamps, and uses them up. After a NEW KEY it stamps 0, since the old key's fence may be of another shard, and too high for the new one.
-- A view does not say which table a row is in, so a relation may be null.
--
-- Stamps are looked up only by ON CONFLICT. A SELECT would miss a new one under REPEATABLE READ,
-- and under SERIALIZABLE it would make transactions fail that have no row in common.
--
-- It has its owner's rights, so that a role needs none but those on its own table.
create or replace function rowlock_stamp(top regclass, cluster text, operation text, relations oid[], ids bytea[], writtens bigint[], fences bigint[])
    returns void language plpgsql security definer set jit = off set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    tables oid[] := rowlock_guarded_tables(top, case operation when 'DELETE' then 'DELETE' else 'UPDATE' end);
    caller name := coalesce(nullif(current_setting('role'), 'none'), session_user);
    writing boolean := operation in ('UPDATE', 'DELETE');
    places tid[];
begin
    -- Anyone may make a view of a table, so a right to the view is worth only as much as its owner's.
    if not array_remove(relations, null) <@ tables or not (has_any_column_privilege(caller, tables[1], 'update')
        or has_any_column_privilege(caller, top, 'update') and has_any_column_privilege((select relowner from pg_class where oid = top), tables[1], 'update')) then
        raise insufficient_privilege using message = format('permission denied for the stamps of %s', top);
    end if;
    perform rowlock_need_pin(cluster);
    with stamped as (
        insert into rowlock_stamps as stamp (relation, id, written, fence, previous)
        select distinct on (1, 2) coalesce(relation, tables[1]), id, written, fence, written
        from unnest(relations, ids, writtens, fences) as asked(relation, id, written, fence)
        on conflict (relation, id) do update set written = excluded.written, fence = excluded.fence,
            previous = case stamp.written when excluded.written then stamp.fence else excluded.written end
        returning ctid as place, case when operation <> 'NEW KEY' then rowlock_fence(previous, fence, writing) end
    )
    select array_agg(place) into places from stamped;
    if writing then
        delete from rowlock_stamps where ctid = any(places);
    end if;
end $$;

do $$ begin
    execute format('alter function rowlock_stamp set search_path = %I, pg_temp', current_schema());
end $$;
