-- A row that takes the place of another starts without a stamp. That refuses a stale write, which must find its own, but not
-- a stale increment, which has none. So whoever deletes a row, or gives it a new key, leaves an entry with its lock and its fence.
--
--  1. An increment is refused if its lock has an entry with a higher fence, unless that fence is of its own transaction.
--     It goes by the lock because PostgreSQL may have several spellings of one key.
--  2. Only the latest entries are kept. Each older one raises the floor of its space, which is its lock's table and shard.
--     A floor counts as an entry for every key there. A new grant is above it, since a shard's fences rise.
--  3. An increment may name an entry that had committed while its lock was still held. No entry up to that one is of a later holder,
--     so neither those nor a floor that is made of them refuses it. Otherwise a long transaction could be refused at every attempt.
--
-- The parameter locks is a lockList of locks.go.
do $$
begin
    if to_regclass('rowlock_recent_removals') is null then
        create table rowlock_recent_removals (
            relation regclass, -- the topmost table, since the next row may be in another partition
            space    text collate "C",
            key      bytea,    -- see rowlock_lock_key. A floor's is empty.
            fence    bigint not null,
            number   bigserial, -- a floor has the highest of its entries'
            primary key (relation, space, key)
        );
        create index on rowlock_recent_removals (number) where key <> '';
        create index on rowlock_recent_removals (number) where key = '' and number > 0;
    end if;
end $$;

-- An earlier release kept this for its own programs, whose increments rowlock_stamp now refuses outright.
drop table if exists rowlock_removals;

create or replace function rowlock_removals_kept() returns bigint language sql immutable as 'select 16384';

create or replace function rowlock_lock_key(key text) returns bytea language sql stable as $$ select @home@.rowlock_digest('=' || key) $$;

-- rowlock_above gives the tables by which a statement can change the rows of relation.
create or replace function rowlock_above(relation oid) returns setof oid language sql stable as $$
    with recursive above(id) as (select relation union select inhparent from pg_inherits join above on inhrelid = above.id)
    select id from above
$$;

create or replace function rowlock_note_removals(top oid, locks json) returns void language plpgsql as $$
begin
    insert into @home@.rowlock_recent_removals as removal (relation, space, key, fence)
    select root, space, @home@.rowlock_lock_key(key), max(fence)
    from json_to_recordset(locks -> 'rows') as removed(space text, key text, fence bigint),
        unnest(array(select id from @home@.rowlock_above(top) as id where not exists (select from pg_inherits where inhrelid = id))) as root
    group by 1, 2, 3
    on conflict (relation, space, key) do update set fence = greatest(removal.fence, excluded.fence), number = excluded.number;
end $$;

create or replace function rowlock_is_own(locks jsonb, space text, fence bigint) returns boolean language sql stable as $$
    select (locks #> array['own', space] @> to_jsonb(fence)) is true
$$;

-- rowlock_check_removal applies the rules to one entry or floor. It fails, or returns false.
create or replace function rowlock_check_removal(removal rowlock_recent_removals, mine bigint, locks jsonb) returns boolean language plpgsql as $$
begin
    if removal.number > coalesce((locks -> 'seen')::bigint, 0) and (removal.key = '' or not @home@.rowlock_is_own(locks, removal.space, removal.fence)) then
        perform @home@.rowlock_fence(removal.fence, mine, false);
    end if;
    return false;
end $$;

-- rowlock_sought gives the entries and floors that could refuse an increment, each with the increment's fence.
create or replace function rowlock_sought(top oid, locks jsonb) returns table (relation oid, space text, key bytea, mine bigint) language sql stable as $$
    select distinct above, held.space, sought, held.fence
    from unnest(array(select * from @home@.rowlock_above(top))) as above, jsonb_to_recordset(locks -> 'rows') as held(space text, key text, fence bigint),
        unnest(array[@home@.rowlock_lock_key(held.key), '']) as sought
$$;

-- A SELECT is right at any isolation level: a snapshot that has the new row also has the removal of the old one.
-- But under SERIALIZABLE it would make transactions fail that have no row in common. There the search is an INSERT that is undone.
-- That sees past the snapshot, so it comes to the floors last, where an entry that it has missed must be by then.
create or replace function rowlock_check_removals(top oid, locks jsonb) returns void language plpgsql as $$
begin
    if current_setting('transaction_isolation') <> 'serializable' then
        perform (select @home@.rowlock_check_removal(removal, mine, locks) from @home@.rowlock_recent_removals as removal
            where (relation, space, key) = (sought.relation::regclass, sought.space, sought.key))
        from @home@.rowlock_sought(top, locks) as sought;
        return;
    end if;
    begin
        insert into @home@.rowlock_recent_removals as removal (relation, space, key, fence, number)
        select relation, space, key, mine, -1 from @home@.rowlock_sought(top, locks) order by key desc, relation, space collate "C"
        on conflict (relation, space, key) do update set fence = removal.fence where @home@.rowlock_check_removal(removal, excluded.fence, locks);
        raise sqlstate 'RLUND';
    exception when sqlstate 'RLUND' then
        return;
    end;
end $$;

-- rowlock_last_folded gives the entry for rule 3. It reads only floors, which seldom change, for the sake of SERIALIZABLE.
create or replace function rowlock_last_folded() returns bigint language sql security definer set search_path = pg_catalog, pg_temp set enable_seqscan = off as $$
    select coalesce(max(number), 0) from @home@.rowlock_recent_removals where key = '' and number > 0
$$;

-- rowlock_fold_removals is rule 2. It runs at a commit, so that its transaction waits for no row of the user's while it has the entries locked.
-- What another transaction has locked or folded meanwhile is left for the next time.
create or replace function rowlock_fold_removals() returns trigger language plpgsql security definer
    set search_path = pg_catalog, pg_temp set jit = off set enable_seqscan = off as $$
declare
    horizon bigint := currval('@home@.rowlock_recent_removals_number_seq') - @home@.rowlock_removals_kept();
    task text := concat(tg_relid, ' ', horizon); -- a large deletion fires this many times
begin
    if current_setting('rowlock.folded', true) = task or not pg_try_advisory_xact_lock(x'726f776c'::int, tg_relid::int) then
        return null;
    end if;
    perform set_config('rowlock.folded', task, true);
    with folded as (
        delete from @home@.rowlock_recent_removals
        where ctid = any(array(select ctid from @home@.rowlock_recent_removals where key <> '' and number between 1 and horizon for update skip locked))
        returning *
    )
    insert into @home@.rowlock_recent_removals as floor (relation, space, key, fence, number)
    select relation, space, '', max(fence), max(number) from folded group by 1, 2 order by 1, 2
    on conflict (relation, space, key) do update set fence = greatest(floor.fence, excluded.fence), number = greatest(floor.number, excluded.number);
    return null;
exception when serialization_failure then
    return null;
end $$;

do $$
begin
    if not exists (select from pg_trigger where tgrelid = 'rowlock_recent_removals'::regclass and tgname = 'rowlock_fold') then
        create constraint trigger rowlock_fold after insert or update on rowlock_recent_removals initially deferred for each row
            when (new.key <> '' and new.number % rowlock_removals_kept() = 0) execute function rowlock_fold_removals();
    end if;
end $$;

create or replace function rowlock_forget_dropped_tables() returns void language sql security definer set search_path = pg_catalog, pg_temp as $$
    delete from @home@.rowlock_stamps where not exists (select from pg_class where oid = relation);
    delete from @home@.rowlock_recent_removals where not exists (select from pg_class where oid = relation)
$$;
