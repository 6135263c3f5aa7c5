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
