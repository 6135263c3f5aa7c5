-- rowlock_usual finds no row unless the guards, the caller's rights and the pin are plainly in order.
create or replace function rowlock_usual(top regclass, relation oid, mine text) returns setof oid language sql stable as $$
    select * from @home@.rowlock_plain_guards(top, relation)
    where has_any_column_privilege(@home@.rowlock_caller(), top, 'update') and mine = (select cluster || moves_version from @home@.rowlock_pin)
$$;

-- rowlock_stamp_one is a shortcut for one row when all is as usual: it has been written and has no stamp before a read, and its own before an UPDATE.
-- Any other case, and every refusal, is left to rowlock_stamp.
create or replace function rowlock_stamp_one(top regclass, cluster text, operation text, its_table oid, key text, last_write bigint, mine bigint, locks text = null)
    returns text language plpgsql security definer
    set search_path = pg_catalog, pg_temp set jit = off set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
begin
    if operation = 'READ' then
        insert into @home@.rowlock_stamps (relation, id, written, fence, previous)
        select its_table, @home@.rowlock_digest(key), last_write, mine, last_write from @home@.rowlock_usual(top, its_table, cluster) where last_write between 1 and mine
        on conflict do nothing;
    elsif operation = 'UPDATE' and current_setting('transaction_isolation') <> 'serializable'
        and (its_table = top or not @home@.rowlock_cascades_back(top, its_table)) then
        delete from @home@.rowlock_stamps where (relation, id, written, fence) = (its_table, @home@.rowlock_digest(key), last_write, mine)
            and exists (select from @home@.rowlock_usual(top, its_table, cluster)) and exists (select from @home@.rowlock_marks(its_table));
    end if;
    if not found then
        return @home@.rowlock_stamp(top, cluster, operation, array[its_table], array[key], array[last_write], array[mine], locks);
    end if;
    return case operation when 'READ' then '' else set_config('rowlock.checked', top::oid::text, true) end;
end $$;

-- rowlock_has_stamp changes nothing. A stamp outranks the row's column fence, which may be that of its former key.
create or replace function rowlock_has_stamp(its_table oid, key text, last_write bigint, mine bigint)
    returns boolean language sql security definer set search_path = pg_catalog, pg_temp as $$
    select exists (select from @home@.rowlock_stamps where (relation, id, written, fence) = (its_table, @home@.rowlock_digest(key), last_write, mine))
$$;

-- An UPDATE of one row locks it by itself, and has its stamp checked afterwards. That spares a statement, and its plan.
-- Nothing is counted: it names the version of the row that it replaces, and the guard refuses the change of any other.
--
-- rowlock_open_one does that, gives the row's new fence, and notes what RETURNING could not show. If the UPDATE waits for another,
-- PostgreSQL calls it again with the row that it has then locked.
create or replace function rowlock_open_one(top regclass, relation oid, place tid, key text, written bigint, mine bigint) returns bigint language plpgsql as $$
begin
    if written > mine then -- before a constraint can object to what a later holder has written
        perform @home@.rowlock_fence(written, mine, true) where not @home@.rowlock_has_stamp(relation, key, written, mine);
    end if;
    return case when current_setting('rowlock.new_key', true) <> '' then mine -- the id has a second row, which the guard is to refuse
        when num_nulls(set_config('rowlock.row', concat(relation, place), true), set_config('rowlock.key', key, true),
            set_config('rowlock.written', coalesce(written, 0)::text, true), set_config('rowlock.checked', top::oid::text, true)) = 0 then mine end;
end $$;

-- rowlock_close_one follows that UPDATE if it has changed no row, or the row's key. In the first case, the statement that opens
-- any other write tells whether the lock has been lost.
create or replace function rowlock_close_one(opening text, unstamp text, top text, cluster text, id text, mine bigint, locks text) returns void language plpgsql as $$
begin
    if current_setting('rowlock.new_key', true) <> '' then
        perform @home@.rowlock_stamp(top::regclass, cluster, 'OLD KEY', null, null, null, null, locks);
        execute unstamp using top, cluster, current_setting('rowlock.new_key');
    else
        execute opening using top, cluster, id, mine, 1::bigint, locks;
        perform @home@.rowlock_close(1, unstamp, top, cluster, locks);
    end if;
end $$;
