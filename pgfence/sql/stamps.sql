-- A row's column fence is that of its last write. A read leaves its stamp here instead, because an UPDATE of the row would fire
-- the user's triggers. The next write moves the stamp into the row. Whoever touches a stamp has PostgreSQL's lock on its row.
create table if not exists rowlock_stamps (
    relation regclass,        -- the row's own table, however a statement reaches that
    id       bytea,           -- see rowlock_digest
    written  bigint not null, -- the row's column fence at the time. The stamp is void once that has changed.
    fence    bigint not null,
    previous bigint not null, -- the row's stamp before this one, which RETURNING could not show otherwise
    primary key (relation, id)
);

-- rowlock_texts gives keys of any type as texts that do not depend on the connection's settings.
create or replace function rowlock_texts(keys anyarray) returns text[] language plpgsql stable
    set timezone = 'UTC' set datestyle = 'ISO' set intervalstyle = 'postgres' set bytea_output = 'hex' set extra_float_digits = 1 set lc_monetary = 'C' as $$
begin
    return array(select unnest(keys)::text);
end $$;

-- rowlock_digest fits a key of any length into the index. Short ones are not hashed, so that neighbouring rows have their stamps on the same pages.
create or replace function rowlock_digest(key text) returns bytea language sql stable as $$
    select case when octet_length(key) < 32 then convert_to(key, getdatabaseencoding()) else sha256(convert_to(key, getdatabaseencoding())) end
$$;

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

create or replace function rowlock_caller() returns name language sql stable as $$
    select coalesce(nullif(current_setting('role'), 'none')::name, session_user)
$$;

-- rowlock_slacks gives the slacks of a lockList by row, or null if it has none. excusingOwn in locks.go explains them.
create or replace function rowlock_slacks(top oid, relations oid[], keys text[], locks jsonb) returns jsonb language plpgsql as $$
begin
    if locks -> 'slack' is null then
        return null;
    end if;
    return (select jsonb_object_agg(place, slack) from (
        select concat(coalesce(relation, top), ' ', @home@.rowlock_digest(key)) as place,
            min((locks -> 'slack' -> (coalesce((locks -> 'order' -> (n::int - 1))::int, 1) - 1))::bigint) as slack
        from unnest(relations, keys) with ordinality as asked(relation, key, n) group by 1) as slacks);
end $$;

create or replace function rowlock_slack(slacks jsonb, relation oid, id bytea) returns bigint language sql stable as $$
    select case when slacks is null then 0 else coalesce((slacks -> concat(relation, ' ', id))::bigint, 0) end
$$;

-- rowlock_stamp_increments leaves a stamp with the highest fence of any increment, which refuses earlier readers and writers as any stamp does.
-- Its previous is then minus one, less the last reader's or writer's fence, which refuses the earlier increments of other transactions.
-- It stays until the next write.
create or replace function rowlock_stamp_increments(top oid, relations oid[], keys text[], writtens bigint[], fences bigint[], locks jsonb) returns void language plpgsql as $$
declare
    slacks jsonb := @home@.rowlock_slacks(top, relations, keys, locks);
    ignored bigint;
begin
    with asked as (
        select distinct on (1, 2) coalesce(relation, top) as relation, @home@.rowlock_digest(key) as id, written, fence
        from unnest(relations, keys, writtens, fences) as asked(relation, key, written, fence)
    ), stamped as (
        insert into @home@.rowlock_stamps as stamp (relation, id, written, fence, previous)
        select relation, id, fence, greatest(fence, written), -1 - written from asked
        on conflict (relation, id) do update set written = excluded.written,
            fence = case when stamp.written = -1 - excluded.previous then greatest(stamp.fence, excluded.written) else excluded.fence end,
            previous = case when stamp.written <> -1 - excluded.previous then excluded.previous when stamp.previous < 0 then stamp.previous else -1 - stamp.fence end
        returning relation, id, -1 - previous as last_holder, written as mine
    )
    select count(@home@.rowlock_fence(last_holder, mine, false)) into ignored from stamped
    where last_holder > mine + @home@.rowlock_slack(slacks, relation, id);
end $$;

-- rowlock_follow_moves takes the stamp of each row that has just been incremented to the partition where the row now is.
create or replace function rowlock_follow_moves(top oid, relations oid[], keys text[]) returns void language plpgsql as $$
declare
    origins jsonb := current_setting('rowlock.origins');
    moved record;
begin
    for moved in
        select relation, origin, @home@.rowlock_digest(key) as id from unnest(relations, keys) as asked(relation, key), cast(origins ->> key as oid) as origin
        where origin <> relation and top in (select * from @home@.rowlock_above(origin))
    loop
        with stamp as (delete from @home@.rowlock_stamps where (relation, id) = (moved.origin::regclass, moved.id) returning *)
        insert into @home@.rowlock_stamps (relation, id, written, fence, previous) select moved.relation, id, written, fence, previous from stamp
        on conflict (relation, id) do update set written = excluded.written, fence = excluded.fence, previous = excluded.previous;
    end loop;
end $$;

-- rowlock_open_increment is rowlock_open for rows that nobody has read. If one is missing no lock has been lost, and a retry would not help.
-- But a statement that has waited for a holder who was replacing a row cannot see the new one, so the rows are counted again.
create or replace function rowlock_open_increment(locked bigint, expected bigint, recount text, ids text) returns void language plpgsql as $$
declare
    present bigint;
begin
    if locked < expected then
        execute format(recount, ids) into present;
    end if;
    if present = expected then
        raise serialization_failure using message = 'a row was replaced while the increment waited for it: try again';
    elsif locked <> expected then
        raise no_data_found using message = format('no such row: %s ids match %s rows', expected, locked);
    end if;
    perform @home@.rowlock_open(locked, expected);
end $$;

-- rowlock_stamp takes rows of top that the caller has locked. For a READ it stamps them. Before an UPDATE or a DELETE it checks their
-- stamps, and uses them up. After a NEW KEY it stamps 0, since the old key's fence may be of another shard, and too high for the new one.
-- A DELETE, and the OLD KEY of such a row, are noted as removals.sql explains.
-- A relation is null if the caller cannot see which table the row is in, as in a view.
--
-- Only ON CONFLICT can tell that a row has no stamp. A SELECT would miss a new one under REPEATABLE READ,
-- and under SERIALIZABLE any search would make transactions fail that have no row in common.
--
-- It has its owner's rights, so that a role needs none but those on its own table.
create or replace function rowlock_stamp(top regclass, cluster text, operation text, relations oid[], keys text[], writtens bigint[], fences bigint[], locks text = null)
    returns void language plpgsql security definer
    set search_path = pg_catalog, pg_temp set jit = off set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    caller name := @home@.rowlock_caller();
    writing boolean := operation in ('UPDATE', 'DELETE');
    tables oid[];
    places tid[];
    any_new boolean;
    slacks jsonb;
begin
    if relations is null or not has_any_column_privilege(caller, top, 'update') or exists (
        select from (select distinct unnest(relations)) as touched(relation)
        where (select count(*) from @home@.rowlock_plain_guards(top, relation)) = 0 or writing and relation <> top and @home@.rowlock_cascades_back(top, relation)
    ) or operation <> 'READ' and not @home@.rowlock_all_marked(relations) then -- a read changes no column
        tables := @home@.rowlock_guarded_tables(top, case operation when 'DELETE' then 'DELETE' else 'UPDATE' end);
        -- Anyone may make a view of a table, so a right to the view is worth only as much as its owner's.
        if not array_remove(relations, null) <@ tables or not (has_any_column_privilege(caller, tables[1], 'update')
            or has_any_column_privilege(caller, top, 'update') and has_any_column_privilege((select relowner from pg_class where oid = top), tables[1], 'update')) then
            raise insufficient_privilege using message = format('permission denied for the stamps of %s', top);
        end if;
        -- Either would give a row a second stamp. The caller has to run lookup.sql again.
        if not exists (select from pg_trigger where tgrelid = any(tables) and tgfoid = '@home@.rowlock_counting_guard'::regproc)
            or top = tables[1] and cardinality(tables) > 1 and array_position(relations, null) > 0 then
            raise undefined_function using message = format('%s is not the table that this connection has looked up: try again', top);
        end if;
        -- A view that hides the row's table would give it a second stamp too, which no write by another name would see.
        if cardinality(tables) > 1 and array_position(relations, null) > 0 then
            raise object_not_in_prerequisite_state using message = format('the view %s shows several tables or partitions: give it the column tableoid', top);
        end if;
        top := tables[1];
    end if;
    if cluster is distinct from (select pin.cluster || moves_version from @home@.rowlock_pin as pin)
        and (split_part(cluster, E'\n', 1) is distinct from '' or relations is not null) then -- the grant of no keys names no cluster
        perform @home@.rowlock_need_pin(cluster);
        -- A write only needs its stamp, which any holder since the move has replaced.
        perform @home@.rowlock_need_moves(cluster) where operation in ('READ', 'INCREMENT');
    end if;
    if locks is null and operation in ('DELETE', 'OLD KEY', 'INCREMENT') then
        raise invalid_parameter_value using message = 'the grant is not one that a transaction of this release has returned';
    elsif operation in ('DELETE', 'OLD KEY') then
        perform @home@.rowlock_note_removals(top, locks::json);
    end if;
    if operation = 'OLD KEY' then
        return;
    elsif operation = 'INCREMENT' then
        perform @home@.rowlock_check_removals(top, locks::jsonb);
        perform @home@.rowlock_check_floors(top, locks::jsonb);
        perform @home@.rowlock_stamp_increments(top, relations, keys, writtens, fences, locks::jsonb), set_config('rowlock.checked', top::oid::text, true),
            set_config('rowlock.origins', coalesce(jsonb_object(keys, relations::text[]), '{}')::text, true);
        return;
    elsif operation = 'MOVED' then
        perform @home@.rowlock_follow_moves(top, relations, keys);
        return;
    elsif operation = 'READ' and strpos(locks, '"slack"') > 0 then -- which spares most reads the parsing
        slacks := @home@.rowlock_slacks(top, relations, keys, locks::jsonb);
    end if;
    with stamped as (
        insert into @home@.rowlock_stamps as stamp (relation, id, written, fence, previous)
        select distinct on (1, 2) coalesce(relation, top), @home@.rowlock_digest(key), written, fence, written
        from unnest(relations, keys, writtens, fences) as asked(relation, key, written, fence)
        on conflict (relation, id) do update set written = excluded.written, fence = excluded.fence,
            previous = case stamp.written when excluded.written then stamp.fence else excluded.written end
        returning ctid as place, previous,
            case when operation <> 'NEW KEY' then @home@.rowlock_fence(previous, fence + @home@.rowlock_slack(slacks, relation, id), writing) end
    )
    select array_agg(place), bool_or(previous = 0) into places, any_new from stamped;
    if operation = 'READ' and any_new and locks is not null then
        perform @home@.rowlock_check_removals(top, locks::jsonb);
    elsif writing then
        delete from @home@.rowlock_stamps where ctid = any(places);
        perform set_config('rowlock.checked', top::oid::text, true);
    end if;
end $$;
