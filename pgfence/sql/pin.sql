-- The id of the one cluster whose grants may stamp and write. Two clusters would both grant a key, and their fences cannot be compared.
create table if not exists rowlock_pin (
    only_row boolean primary key default true check (only_row),
    cluster  text not null
);

-- The moves of move.go are kept beside the pin, since each stamp reads that anyway. Their version is empty, or a line break and a random text.
do $$
begin
    if not exists (select from pg_attribute where attrelid = 'rowlock_pin'::regclass and attname = 'moves') then -- or an upgrade would wait for all readers
        alter table rowlock_pin add column moves jsonb not null default '[]', add column moves_version text not null default '';
    end if;
end $$;

-- rowlock_need_pin takes a cluster's id, which a version of the moves may follow.
create or replace function rowlock_need_pin(mine text) returns void language plpgsql as $$
declare
    pinned text;
begin
    mine := split_part(mine, E'\n', 1);
    select cluster into pinned from @home@.rowlock_pin;
    if pinned is null then
        insert into @home@.rowlock_pin (cluster) values (mine) on conflict do nothing;
        pinned := (select cluster from @home@.rowlock_pin where only_row);
    end if;
    if pinned is distinct from mine then
        raise object_not_in_prerequisite_state using constraint = 'rowlock_pin', message = format(
            'the grant is of the rowlock cluster %L, but this database is pinned to %L. Correct the client''s seeds. '
            'Or, if the pinned cluster has stopped for good, have an operator move the pin: see "rowlock pin --help"', mine, pinned);
    end if;
end $$;

-- rowlock_need_moves refuses a new stamp whose fence may lack its offset, or be of a table that its row has left.
create or replace function rowlock_need_moves(mine text) returns void language plpgsql as $$
begin
    if mine is distinct from (select cluster || moves_version from @home@.rowlock_pin) then
        raise serialization_failure using constraint = 'rowlock_moves', message = 'rows have moved between lock tables: try again';
    end if;
end $$;

create or replace function rowlock_moves(out moves jsonb, out version text) language sql security definer set search_path = pg_catalog, pg_temp as $$
    select coalesce((select moves from @home@.rowlock_pin), '[]'), coalesce((select moves_version from @home@.rowlock_pin), '')
$$;

-- rowlock_hold_moves waits for all transactions that have passed the check of the pin, and keeps later ones out until the commit.
-- One of them may be waiting in rowlock for the caller, which neither side could see. So it gives up, before the others have waited for long.
-- The caller may be paused before its commit, so PostgreSQL is told to end its session then.
create or replace function rowlock_hold_moves(mine text) returns jsonb language plpgsql set lock_timeout = '1s' as $$
begin
    perform set_config('idle_in_transaction_session_timeout', '5s', true);
    lock table @home@.rowlock_pin;
    perform @home@.rowlock_need_pin(mine);
    return (select moves from @home@.rowlock_pin);
end $$;

-- Unlike an UPDATE, a TRUNCATE leaves no old version for an old snapshot to see.
create or replace function rowlock_set_moves(mine text, all_moves jsonb) returns void language sql as $$
    truncate @home@.rowlock_pin;
    insert into @home@.rowlock_pin (cluster, moves, moves_version) values (mine, all_moves, E'\n' || gen_random_uuid())
$$;

-- rowlock_largest_fence reads every guarded table. It fails if a policy would hide rows.
create or replace function rowlock_largest_fence() returns bigint language plpgsql set row_security = off as $$
declare
    largest bigint := (select coalesce(max(fence), 0) from @home@.rowlock_stamps);
    guarded regclass;
begin
    for guarded in select distinct tgrelid from pg_trigger where tgparentid = 0 and (starts_with(tgname, 'rowlock_guard_rows') or tgname = 'rowlock_guard')
        and tgfoid in (to_regproc('@home@.rowlock_counting_guard'), to_regproc('@home@.rowlock_guard'))
    loop
        execute format('select greatest($1, max(fence)) from %s', guarded) into largest using largest;
    end loop;
    return largest;
end $$;

-- rowlock_move_pin is for the operator, and "rowlock pin" gives its arguments. Every fence of the new cluster is at least lowest_fence.
create or replace function rowlock_move_pin(new_cluster text, lowest_fence bigint) returns text language plpgsql strict as $$
declare
    pinned text := (select cluster from @home@.rowlock_pin);
    largest bigint;
    kept_moves jsonb;
begin
    if pinned = new_cluster then
        return format('already pinned to %s', pinned);
    end if;
    lock table @home@.rowlock_pin; -- which waits for all transactions that have passed the check
    -- The new fences are above every stamp, so a move needs no offset any more. It must still keep its rows from their former table.
    select jsonb_agg(move || '{"since": 0, "offset": 0}' order by n) into kept_moves
    from @home@.rowlock_pin, jsonb_array_elements(moves) with ordinality as listed(move, n);
    truncate @home@.rowlock_pin; -- unlike an UPDATE, it leaves no old pin for an old snapshot to see
    largest := @home@.rowlock_largest_fence();
    if pinned is not null and largest >= lowest_fence then
        raise object_not_in_prerequisite_state using message = format(
            'fences would fall: this database has %s, and those of the cluster %s start at %s. '
            'Raise them first, by "rowlock recover" or "rowlock restore" with --above-fence %1$s', largest, new_cluster, lowest_fence);
    end if;
    -- From now on, the pin refuses all that these would. TRUNCATE would deadlock with an increment that has read them, and waits for the pin.
    delete from @home@.rowlock_recent_removals;
    delete from @home@.rowlock_floors;
    insert into @home@.rowlock_pin (cluster) values (new_cluster);
    perform @home@.rowlock_set_moves(new_cluster, kept_moves) where kept_moves is not null;
    return format('pinned to %s', new_cluster);
end $$;
