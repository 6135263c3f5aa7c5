-- Two transactions cannot replace a function at once, so they take turns. The number is "rowlock" in ASCII.
select pg_advisory_xact_lock(x'726f776c6f636b'::bigint);

-- Release 0.1.0 has the same two functions, and replaces them without taking its turn. So they are only made if they are missing,
-- and a change to either needs a new name.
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
end $missing$;

-- A statement of pgfence can set off others, by a trigger, a cascade or a function, and those have no fence. Nothing tells a trigger
-- which statement has changed its row: a function runs at the same depth, and may write to the same table. So the guard adds each
-- row to rowlock.unfenced, the statement takes off each of its own, and rowlock_close refuses the transaction if any is left.
-- An own row that no guard counts would hide one of the others, so its table must have the guard. rowlock.guarded is the last that had.
create or replace function rowlock_own(n bigint, home oid) returns bigint language plpgsql as $$
begin
    if current_setting('rowlock.guarded') <> home::text then
        if not exists (select from pg_trigger where tgrelid = home and tgname = 'rowlock_guard_rows') then
            raise object_not_in_prerequisite_state using message = format('table %s lacks the guard of this release: call Install', home::regclass);
        end if;
        perform set_config('rowlock.guarded', home::text, true);
    end if;
    perform set_config('rowlock.unfenced', (current_setting('rowlock.unfenced')::bigint - 1)::text, true);
    return n;
end $$;

-- It guards against a mistake, and not against malice: anyone can change the settings.
-- Release 0.1.0 replaces the function and the trigger named rowlock_guard whenever it installs a table, so nothing may rest on those.
create or replace function rowlock_counting_guard() returns trigger language plpgsql as $$
declare
    unfenced bigint := nullif(current_setting('rowlock.unfenced', true), '');
begin
    if current_setting('rowlock.fenced', true) is distinct from 'on' or unfenced is not null and tg_op = 'TRUNCATE' then
        raise object_not_in_prerequisite_state using message = format('%s on table %s has no fence', tg_op, tg_table_name),
            hint = 'Lock the rows in rowlock, and change them with package pgfence.';
    elsif unfenced is not null and tg_level = 'ROW' then
        perform set_config('rowlock.unfenced', (unfenced + 1)::text, true);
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
create or replace function rowlock_install(top regclass) returns void language plpgsql as $$
declare
    guarded regclass;
    inherits_triggers boolean;
begin
    for guarded, inherits_triggers in
        with recursive tree(id) as (select top::oid union select inhrelid from pg_inherits join tree on inhparent = tree.id)
        select id, relispartition from tree join pg_class on pg_class.oid = tree.id
    loop
        execute format('create or replace trigger rowlock_guard_statements before update or delete or truncate on %s execute function rowlock_counting_guard()', guarded);
        if not inherits_triggers then
            execute format('create or replace trigger rowlock_guard_rows after update or delete on %s for each row execute function rowlock_counting_guard()', guarded);
        end if;
    end loop;
end $$;
