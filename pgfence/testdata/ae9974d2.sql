-- Two transactions cannot replace a function at once, so they take turns. The number is "rowlock" in ASCII.
select pg_advisory_xact_lock(x'726f776c6f636b'::bigint);

-- Release 0.1.0 has the same two functions, and replaces them without taking its turn. So they are only made if they are missing,
-- and a change to either needs a new name. If it makes them meanwhile, those will do.
do $missing$ begin
if to_regprocedure('rowlock_fence(bigint, bigint, boolean)') is null then
    -- rowlock_fence returns the fence that a row is to have. A read may raise it, and a write must find its own.
    -- "Not lower" would not do for a write: a row that was deleted and inserted again starts from 0.
    create function rowlock_fence(stamped bigint, mine bigint, writing boolean) returns bigint language plpgsql as $$
    begin
        if stamped > mine or writing and stamped <> mine then
            raise serialization_failure using constraint = 'rowlock_fence',
                message = format('the lock has been lost: the row has fence %s, not %s', stamped, mine);
        end if;
        return mine;
    end $$;
end if;
if to_regprocedure('rowlock_all(bigint, bigint)') is null then
    create function rowlock_all(changed bigint, expected bigint) returns void language plpgsql as $$
    begin
        if changed <> expected then
            raise serialization_failure using constraint = 'rowlock_fence',
                message = format('the lock has been lost: only %s of %s rows still have their fence', changed, expected);
        end if;
    end $$;
end if;
exception when unique_violation or duplicate_function then null;
end $missing$;

-- rowlock_changed fails unless a write has changed all its rows. A row that it has not changed, and that still has its fence,
-- shows no lost lock, and the next attempt would end in the same way. count_skipped sees what has committed while the write waited.
create or replace function rowlock_changed(changed bigint[], ids anyarray, fences bigint[], count_skipped text) returns void language plpgsql as $$
declare
    skipped bigint := 0;
begin
    if cardinality(changed) < cardinality(ids) then
        execute count_skipped into skipped using ids, fences, changed;
    end if;
    perform rowlock_all(cardinality(changed) + skipped, coalesce(cardinality(ids), 0));
    if skipped > 0 then
        raise object_not_in_prerequisite_state using message = format('a trigger or a policy has skipped %s of %s rows', skipped, cardinality(ids));
    end if;
end $$;

-- rowlock_need_guard fails unless every row that a statement on top can change has a guard that fires. A view stands for the
-- table that its fence comes from, and nothing may do the operation instead, if one is named: the fence would be checked on a row that is not locked.
-- Once any table has many partitions, the planner would scan the catalogs, and plan and compile this query each time.
create or replace function rowlock_need_guard(top regclass, operation text) returns void language plpgsql
    set jit = off set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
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
    select id into bare from tree where case
        when has_rules and (select count(*) > 0 from pg_rewrite where ev_class = id and is_instead and ev_enabled <> 'D'
            and ev_type = case operation when 'UPDATE' then '2' when 'DELETE' then '4' end::"char") then true
        when kind = 'p' then false
        when kind = 'v' then (select count(*) > 0 from pg_trigger where tgrelid = id and tgtype & 64 <> 0 -- INSTEAD OF
            and tgtype & case operation when 'UPDATE' then 16 when 'DELETE' then 8 end <> 0)
        else (select count(*) = 0 from pg_trigger where tgrelid = id and starts_with(tgname, 'rowlock_guard_rows')
            and tgenabled in ('A', case current_setting('session_replication_role') when 'replica' then 'R' else 'O' end::"char"))
    end;
    if found then
        raise object_not_in_prerequisite_state using message = format('%s lacks the guard of this release, or it is disabled: call Install', bare),
            hint = 'No guard is of use if a rule or a trigger runs INSTEAD of the statement.';
    end if;
end $$;

-- A statement of pgfence can set off others, by a trigger, a cascade or a function, and those have no fence. Nothing tells a trigger
-- which statement has changed its row: a function runs at the same depth, and may write to the same table. So the guard adds each
-- row to rowlock.unfenced, the statement takes off each of its own, and rowlock_close refuses the transaction if any is left.
-- An own row that no guard counts would hide one of the others, so its table must have the guard.
create or replace function rowlock_open(top regclass, operation text) returns void language plpgsql as $$
begin
    perform rowlock_need_guard(top, operation), set_config('rowlock.unfenced', '0', true),
        set_config('rowlock.new_keys', '', true), set_config('rowlock.last_table', '', true);
end $$;

create or replace function rowlock_own(n bigint) returns bigint language plpgsql as $$
begin
    perform set_config('rowlock.unfenced', (current_setting('rowlock.unfenced')::bigint - 1)::text, true);
    return n;
end $$;

-- It guards against a mistake, and not against malice: anyone can change the settings.
--
-- Release 0.1.0 replaces the function and the trigger named rowlock_guard whenever it installs a table, so nothing may rest on those.
-- They count nothing, and let everything pass while rowlock.fenced is on. Triggers fire in the order of their names, so this release
-- has it on only from rowlock_admit to rowlock_guard_statements, and a table that has none but the old guard stays shut.
create or replace function rowlock_counting_guard() returns trigger language plpgsql as $$
declare
    unfenced bigint := nullif(current_setting('rowlock.unfenced', true), '');
begin
    if unfenced is null and current_setting('rowlock.fenced', true) = 'on' then
        null; -- a statement of release 0.1.0
    elsif unfenced is null or tg_op = 'TRUNCATE' then
        raise object_not_in_prerequisite_state using message = format('%s on table %s has no fence', tg_op, tg_table_name),
            hint = 'Lock the rows in rowlock, and change them with package pgfence.';
    elsif tg_name = 'rowlock_admit' then
        perform set_config('rowlock.fenced', 'on', true);
    elsif tg_level = 'STATEMENT' then
        perform set_config('rowlock.fenced', 'off', true);
        -- The statement may be one of a function that has its own search_path.
        execute format('select %s.rowlock_need_guard($1, null)', (select pronamespace::regnamespace from pg_proc
            where oid = (select tgfoid from pg_trigger where tgrelid = tg_relid and tgname = tg_name))) using tg_relid;
    else
        -- A partition can have a guard of its own and those of the tables above. Only the first to fire counts the row.
        if current_setting('rowlock.last_table') <> tg_relid::text or tg_name <= current_setting('rowlock.last_guard', true)::name then
            perform set_config('rowlock.unfenced', (unfenced + 1)::text, true),
                set_config('rowlock.last_table', tg_relid::text, true), set_config('rowlock.last_guard', tg_name, true);
        end if;
    end if;
    return null;
end $$;

-- rowlock_close follows each statement of pgfence. If that has given rows new keys, unstamp is run with those.
create or replace function rowlock_close(unstamp text) returns void language plpgsql as $$
begin
    if current_setting('rowlock.new_keys') <> '' then
        execute unstamp using current_setting('rowlock.new_keys');
    end if;
    if current_setting('rowlock.unfenced')::bigint > 0 then
        raise object_not_in_prerequisite_state using
            message = format('a change by a trigger, a cascade or a function has no fence (rows: %s)', current_setting('rowlock.unfenced')),
            hint = 'Lock those rows in rowlock too, and change them with package pgfence.';
    elsif current_setting('rowlock.unfenced')::bigint < 0 then -- its own rows were not counted, and could hide as many others
        raise object_not_in_prerequisite_state using message = 'the table, or one below it, lacks the guard of this release: call Install';
    end if;
    perform set_config('rowlock.fenced', 'off', true), set_config('rowlock.unfenced', '', true);
end $$;

-- rowlock_install guards a table and all that are below it. A trigger for each statement fires only for the table that the
-- statement names, so the rows have one too. Partitions inherit that kind and no other, whenever they are made.
-- They inherit its name too, so each partitioned table has another, or one that has been installed could not be attached.
create or replace function rowlock_install(top regclass) returns void language plpgsql as $$
declare
    guarded regclass;
    inherits_triggers boolean;
    suffix text;
begin
    for guarded, inherits_triggers, suffix in
        with recursive tree(id) as (select top::oid union select inhrelid from pg_inherits join tree on inhparent = tree.id)
        select id, relispartition, case relkind when 'p' then '_' || id else '' end
        from tree join pg_class on pg_class.oid = tree.id
    loop
        execute format('create or replace trigger rowlock_admit before update or delete on %s execute function rowlock_counting_guard()', guarded);
        execute format('create or replace trigger rowlock_guard_statements before update or delete or truncate on %s execute function rowlock_counting_guard()', guarded);
        if not inherits_triggers then
            execute format('create or replace trigger rowlock_guard_rows%s after update or delete on %s for each row execute function rowlock_counting_guard()', suffix, guarded);
        end if;
    end loop;
end $$;

alter table accounts add column if not exists fence bigint not null default 0;
select rowlock_install('accounts');
