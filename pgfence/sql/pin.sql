-- The id of the one cluster whose grants may stamp and write. Two clusters would both grant a key, and their fences cannot be compared.
create table if not exists rowlock_pin (
    only_row boolean primary key default true check (only_row),
    cluster  text not null
);

create or replace function rowlock_need_pin(mine text) returns void language plpgsql as $$
declare
    pinned text;
begin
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
begin
    if pinned = new_cluster then
        return format('already pinned to %s', pinned);
    end if;
    -- This waits for all transactions that have passed the check. Unlike an UPDATE, it leaves no old pin for an old snapshot to see.
    truncate @home@.rowlock_pin;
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
    return format('pinned to %s', new_cluster);
end $$;
