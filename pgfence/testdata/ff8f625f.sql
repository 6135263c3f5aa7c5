-- Two transactions cannot replace a function at once, so they take turns. The number is "rowlock" in ASCII.
select pg_advisory_xact_lock(x'726f776c6f636b'::bigint);

-- These are of earlier releases, whose programs would not see the stamps of this one.
drop function if exists rowlock_open(regclass, text), rowlock_close(text), rowlock_need_guard, rowlock_changed(bigint[], anyarray, bigint[], text), rowlock_all;

-- rowlock_install guards a table and all that are below it. It changes only what is missing: even an ALTER TABLE that
-- has nothing to do waits for every reader of the table, and all later readers wait for it.
--
-- A trigger for each statement fires only for the table that the statement names, so the rows have one too. Partitions inherit that
-- kind and no other, whenever they are made. They inherit its name too, so each partitioned table has another,
-- or one that has been installed could not be attached.
create or replace function rowlock_install(top regclass) returns void language plpgsql as $$
declare
    guarded regclass;
    suffix text;
    trigger_name name;
begin
    if not exists (select from pg_attribute where attrelid = top and attname = 'fence') then
        execute format('alter table %s add column if not exists fence bigint not null default 0', top);
    end if;
    for guarded, suffix in
        with recursive tree(id, depth) as (select top::oid, 0 union select inhrelid, depth + 1 from pg_inherits join tree on inhparent = tree.id)
        select id, case relkind when 'p' then '_' || id else '' end from tree join pg_class on pg_class.oid = tree.id order by depth
    loop
        for trigger_name in select tgname from pg_trigger where tgrelid = guarded and tgname in ('rowlock_guard', 'rowlock_admit') loop
            execute format('drop trigger %I on %s', trigger_name, guarded); -- of an earlier release
        end loop;
        if not exists (select from pg_trigger where tgrelid = guarded and tgname = 'rowlock_guard_statements') then
            execute format('create or replace trigger rowlock_guard_statements before update or delete or truncate on %s execute function rowlock_counting_guard()', guarded);
        end if;
        if not exists (select from pg_trigger where tgrelid = guarded and starts_with(tgname, 'rowlock_guard_rows')) then
            execute format('create or replace trigger rowlock_guard_rows%s after update or delete on %s for each row execute function rowlock_counting_guard()', suffix, guarded);
        end if;
        for trigger_name in select tgname from pg_trigger where tgrelid = guarded and starts_with(tgname, 'rowlock_guard_') and tgenabled not in ('O', 'A') loop
            execute format('alter table %s enable trigger %I', guarded, trigger_name);
        end loop;
    end loop;
    delete from rowlock_stamps where not exists (select from pg_class where oid = relation); -- of tables that have been dropped
end $$;
-- rowlock_guarded_tables returns the tables that a statement on top can change, the topmost first, and fails unless each has a guard
-- that fires. A view stands for the table that its fence comes from. Nothing may do the operation instead, if one is named,
-- for it could change other rows than those whose stamps were checked.
-- Once any table has many partitions, the planner would scan the catalogs, and plan and compile this query each time.
create or replace function rowlock_guarded_tables(top regclass, operation text) returns oid[] language plpgsql
    set jit = off set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    tables oid[];
    bare regclass;
begin
    with recursive tree(id, kind, has_children, has_rules) as (
        select oid, relkind, relhassubclass, relhasrules from pg_class where oid = top
        union
        select pg_class.oid, relkind, relhassubclass, relhasrules from tree, lateral (
            select inhrelid from pg_inherits where has_children and inhparent = tree.id
            union all
            select refobjid from pg_rewrite
                join pg_depend on classid = 'pg_rewrite'::regclass and objid = pg_rewrite.oid and refclassid = 'pg_class'::regclass
                join pg_attribute on attrelid = refobjid and attnum = refobjsubid and attname = 'fence'
                where kind = 'v' and ev_class = tree.id and ev_type = '1'
        ) as below(id), lateral (select oid, relkind, relhassubclass, relhasrules from pg_class where oid = below.id offset 0) as pg_class
    )
    select array_agg(id) filter (where kind <> 'v'), min(id) filter (where case
        when has_rules and (select count(*) > 0 from pg_rewrite where ev_class = id and is_instead and ev_enabled <> 'D'
            and ev_type = case operation when 'UPDATE' then '2' when 'DELETE' then '4' end::"char") then true
        when kind = 'v' then (select count(*) > 0 from pg_trigger where tgrelid = id and tgtype & 64 <> 0 -- INSTEAD OF
            and tgtype & case operation when 'UPDATE' then 16 when 'DELETE' then 8 end <> 0)
        else (select count(*) filter (where tgname = 'rowlock_guard') > 0 -- of an earlier release, and now shut for good
            or kind <> 'p' and count(*) filter (where starts_with(tgname, 'rowlock_guard_rows')
                and tgenabled in ('A', case current_setting('session_replication_role') when 'replica' then 'R' else 'O' end::"char")) = 0
            from pg_trigger where tgrelid = id)
    end) into tables, bare from tree;
    if bare is not null or tables is null then
        raise object_not_in_prerequisite_state using message = format('%s lacks the guard of this release, or it is disabled: call Install', coalesce(bare, top)),
            hint = 'No guard is of use if a rule or a trigger runs INSTEAD of the statement.';
    end if;
    return tables;
end $$;

-- A write of pgfence can set off others, by a trigger, a cascade or a function, and those have no fence. Nothing tells a trigger
-- which statement has changed its row: a function runs at the same depth, and may write to the same table. So the guard adds each
-- row to rowlock.unfenced, the write takes off each of its own, and rowlock_close refuses the transaction if any is left.
-- An own row that no guard counts would hide one of the others, so its table must have the guard.
create or replace function rowlock_open(locked bigint, expected bigint) returns void language plpgsql as $$
begin
    if locked <> expected then
        raise serialization_failure using constraint = 'rowlock_fence',
            message = format('the lock has been lost: only %s of %s rows are still there', locked, expected);
    end if;
    perform set_config('rowlock.unfenced', '0', true), set_config('rowlock.last_table', '', true);
end $$;

create or replace function rowlock_own(n bigint) returns bigint language plpgsql as $$
begin
    perform set_config('rowlock.unfenced', (current_setting('rowlock.unfenced')::bigint - 1)::text, true);
    return n;
end $$;

-- It guards against a mistake, and not against malice: anyone can change the settings.
create or replace function rowlock_counting_guard() returns trigger language plpgsql as $$
declare
    unfenced bigint := nullif(current_setting('rowlock.unfenced', true), '');
begin
    if unfenced is null or tg_op = 'TRUNCATE' then
        raise object_not_in_prerequisite_state using message = format('%s on table %s has no fence', tg_op, tg_table_name),
            hint = 'Lock the rows in rowlock, and change them with package pgfence.';
    elsif tg_level = 'STATEMENT' then
        -- The statement may be one of a function that has its own search_path.
        execute format('select %s.rowlock_guarded_tables($1, null)', (select pronamespace::regnamespace from pg_proc
            where oid = (select tgfoid from pg_trigger where tgrelid = tg_relid and tgname = tg_name))) using tg_relid;
    -- A partition can have a guard of its own and those of the tables above. Only the first to fire counts the row.
    elsif current_setting('rowlock.last_table') <> tg_relid::text or tg_name <= current_setting('rowlock.last_guard', true)::name then
        perform set_config('rowlock.unfenced', (unfenced + 1)::text, true),
            set_config('rowlock.last_table', tg_relid::text, true), set_config('rowlock.last_guard', tg_name, true);
    end if;
    return null;
end $$;

-- rowlock_changed fails unless a write has changed all its rows. They were locked, with their stamps in place,
-- so no lock has been lost, and another attempt would end in the same way.
create or replace function rowlock_changed(changed bigint, expected bigint) returns void language plpgsql as $$
begin
    if changed <> expected then
        raise object_not_in_prerequisite_state using message = format('a trigger or a policy has skipped %s of %s rows', expected - changed, expected);
    end if;
end $$;

-- rowlock_close follows each write. If that has given rows new keys, it runs the statement that takes their stamps away.
create or replace function rowlock_close(unstamp text, top text, cluster text) returns void language plpgsql as $$
begin
    if current_setting('rowlock.new_keys') <> '' then
        execute unstamp using top, cluster, current_setting('rowlock.new_keys');
    end if;
    if current_setting('rowlock.unfenced')::bigint > 0 then
        raise object_not_in_prerequisite_state using
            message = format('a change by a trigger, a cascade or a function has no fence (rows: %s)', current_setting('rowlock.unfenced')),
            hint = 'Lock those rows in rowlock too, and change them with package pgfence.';
    elsif current_setting('rowlock.unfenced')::bigint < 0 then -- its own rows were not counted, and could hide as many others
        raise object_not_in_prerequisite_state using message = 'the table, or one below it, lacks the guard of this release: call Install';
    end if;
    perform set_config('rowlock.unfenced', '', true);
end $$;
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
-- The id of the one cluster whose grants may stamp and write. Two clusters would both grant a key, and their fences cannot be compared.
create table if not exists rowlock_pin (
    only_row boolean primary key default true check (only_row),
    cluster  text not null
);

create or replace function rowlock_need_pin(mine text) returns void language plpgsql as $$
declare
    pinned text := (select cluster from rowlock_pin where only_row);
begin
    if pinned is null then
        insert into rowlock_pin (cluster) values (mine) on conflict do nothing;
        pinned := (select cluster from rowlock_pin where only_row);
    end if;
    if pinned is distinct from mine then
        raise object_not_in_prerequisite_state using constraint = 'rowlock_pin', message = format(
            'the grant is of the rowlock cluster %L, but this database is pinned to %L. Correct the client''s seeds. '
            'Or, if the pinned cluster has stopped for good, have an operator move the pin: see "rowlock pin --help"', mine, pinned);
    end if;
end $$;

-- rowlock_largest_fence reads every guarded table. It fails if a policy would hide rows.
create or replace function rowlock_largest_fence() returns bigint language plpgsql set row_security = off as $$
declare
    largest bigint := (select coalesce(max(fence), 0) from rowlock_stamps);
    guarded regclass;
begin
    for guarded in select distinct tgrelid from pg_trigger where tgparentid = 0 and (starts_with(tgname, 'rowlock_guard_rows') or tgname = 'rowlock_guard')
        and tgfoid in (to_regproc('rowlock_counting_guard'), to_regproc('rowlock_guard'))
    loop
        execute format('select greatest($1, max(fence)) from %s', guarded) into largest using largest;
    end loop;
    return largest;
end $$;

-- rowlock_move_pin is for the operator, and "rowlock pin" gives its arguments. Every fence of the new cluster is at least lowest_fence.
create or replace function rowlock_move_pin(new_cluster text, lowest_fence bigint) returns text language plpgsql strict as $$
declare
    pinned text := (select cluster from rowlock_pin);
    largest bigint;
begin
    if pinned = new_cluster then
        return format('already pinned to %s', pinned);
    end if;
    -- This waits for all transactions that have passed the check. Unlike an UPDATE, it leaves no old pin for an old snapshot to see.
    truncate rowlock_pin;
    largest := rowlock_largest_fence();
    if pinned is not null and largest >= lowest_fence then
        raise object_not_in_prerequisite_state using message = format(
            'fences would fall: this database has %s, and those of the cluster %s start at %s. '
            'Raise them first, by "rowlock recover" or "rowlock restore" with --above-fence %1$s', largest, new_cluster, lowest_fence);
    end if;
    insert into rowlock_pin (cluster) values (new_cluster);
    return format('pinned to %s', new_cluster);
end $$;

select rowlock_install('accounts');
