-- A write of pgfence can set off others, by a trigger, a cascade or a function, and those have no fence. Nothing tells a trigger
-- which statement has changed its row: a function runs at the same depth, and may write to the same table. So rowlock.unfenced starts
-- at minus the number of the write's own rows, the guard adds each row, and rowlock_close refuses the transaction unless that makes 0.
-- An own row that no guard counts would hide one of the others, so its table must have the guard.
--
-- All this guards against a mistake, and not against malice: anyone can change the settings.
-- They are set by assignments, since PERFORM would start the executor.
create or replace function rowlock_open(locked bigint, expected bigint) returns void language plpgsql as $$
declare
    ignored text;
begin
    if locked <> expected then
        raise serialization_failure using constraint = 'rowlock_fence',
            message = format('the lock has been lost: only %s of %s rows are still there', locked, expected);
    end if;
    ignored := set_config('rowlock.unfenced', (-expected)::text, true) || set_config('rowlock.changed', '0', true)
        || set_config('rowlock.last_table', '', true);
end $$;

-- rowlock_need_write is the condition of the guard for each row. That is tested as soon as a row has changed, whereas the trigger
-- fires when the statement ends. So a writer without a fence is refused at its first row. single.sql sets rowlock.row.
create or replace function rowlock_need_write(relation oid, place tid) returns boolean language plpgsql as $$
begin
    if current_setting('rowlock.row', true) = concat(relation, place)
        or relation = 0 then -- a row has moved to another partition, and the guard of the one that it left has seen it
        return false;
    elsif current_setting('rowlock.unfenced', true) <> '' then
        return true;
    elsif current_setting('rowlock.checked', true) <> '' then -- a write of one row has set this off, and may lack a guard itself
        perform @home@.rowlock_guarded_tables(current_setting('rowlock.checked')::oid, null::text);
    end if;
    raise object_not_in_prerequisite_state using message = format('UPDATE or DELETE on table %s has no fence', relation::regclass),
        hint = 'Lock the rows in rowlock, and change them with package pgfence.';
end $$;

-- A statement may turn out to change no row, as an upsert or a cascade often does. So it passes if every row that it could change has a guard.
create or replace function rowlock_counting_guard() returns trigger language plpgsql as $$
declare
    ignored text;
begin
    if tg_level = 'ROW' then
        ignored := @home@.rowlock_count(tg_relid, tg_name);
    elsif tg_op = 'TRUNCATE' then
        raise object_not_in_prerequisite_state using message = format('TRUNCATE on table %s has no fence', tg_table_name),
            hint = 'Lock the rows in rowlock, and delete them with package pgfence.';
    elsif current_setting('rowlock.checked', true) = tg_relid::text then -- rowlock_stamp sees to this one statement
        ignored := set_config('rowlock.checked', '', true);
    else
        perform @home@.rowlock_guarded_tables(tg_relid::regclass, null::text);
    end if;
    return null;
end $$;

-- rowlock_count is not part of the trigger's function, because a connection plans that anew for each partition.
-- A partition can have a guard of its own and those of the tables above. Only the first to fire counts the row.
-- The guard of a table that has not been installed again since an upgrade has no condition.
create or replace function rowlock_count(relation oid, guard name) returns void language plpgsql as $$
declare
    ignored text;
begin
    if @home@.rowlock_need_write(relation, null)
        and (current_setting('rowlock.last_table') <> relation::text or guard <= current_setting('rowlock.last_guard', true)::name) then
        ignored := set_config('rowlock.unfenced', (current_setting('rowlock.unfenced')::bigint + 1)::text, true)
            || set_config('rowlock.last_table', relation::text, true) || set_config('rowlock.last_guard', guard, true);
    end if;
end $$;

-- rowlock_close follows each write. If that has given rows new keys, it notes the old ones, and runs the statement that takes their stamps away.
create or replace function rowlock_close(expected bigint, unstamp text, top text, cluster text, locks text) returns void language plpgsql as $$
declare
    changed bigint := current_setting('rowlock.changed');
    unfenced bigint := current_setting('rowlock.unfenced');
    ignored text := set_config('rowlock.unfenced', '', true) || set_config('rowlock.checked', '', true);
begin
    if changed <> expected then -- The rows were locked, with their stamps in place. So another attempt would end in the same way.
        raise object_not_in_prerequisite_state using message = format('a trigger or a policy has skipped %s of %s rows', expected - changed, expected);
    elsif unfenced > 0 then
        raise object_not_in_prerequisite_state using message = format('a change by a trigger, a cascade or a function has no fence (rows: %s)', unfenced),
            hint = 'Lock those rows in rowlock too, and change them with package pgfence.';
    elsif unfenced < 0 then -- its own rows were not counted, and could hide as many others
        raise object_not_in_prerequisite_state using message = 'the table, or one below it, lacks the guard of this release: call Install';
    elsif current_setting('rowlock.new_keys') <> '' then
        perform @home@.rowlock_stamp(top::regclass, cluster, 'OLD KEY', null, null, null, null, case when locks is not null then json_build_object('rows', json_agg(held))::text end)
        from json_array_elements(locks::json -> 'rows') with ordinality as listed(held, n) join unnest(current_setting('rowlock.rekeyed')::bigint[]) as n using (n);
        execute unstamp using top, cluster, current_setting('rowlock.new_keys');
    end if;
end $$;
