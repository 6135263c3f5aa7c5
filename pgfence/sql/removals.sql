-- A row that takes the place of another starts without a stamp. That refuses a stale write, which must find its own, but not
-- a stale increment, which has none. So whoever deletes a row, or gives it a new key, leaves an entry with its lock and its fence.
--
--  1. An increment is refused if its lock has an entry with a higher fence. excusingOwn in locks.go keeps its own transaction's from doing so.
--     It goes by the lock because PostgreSQL may have several spellings of one key.
--  2. Only the latest generations of entries are kept. Each older entry is folded: it raises the floor of its space, which is its lock's
--     table and shard. A floor counts as an entry for every key there. A new grant is above it, since a shard's fences rise.
--  3. An increment may name a generation that had begun while its lock was still held. No earlier one has an entry of a later holder,
--     so a floor that is made of those does not refuse it. Otherwise a long transaction could be refused at every attempt.
--  4. A fold is part of a user's transaction, which may stay open or prepared for long. So others must not need what it locks:
--     removals write only to the newest generation, and increments only select from floors and old generations.
--  5. A batch that is running can name nothing more. So each fold records which transactions are running, and an increment names the latest
--     record's generation. A fold leaves what is newer than the last record from before every running transaction began.
--     It goes back one record more, since a record may commit between the naming and the batch.
--  6. The first read of a row is refused by an entry too, but by no floor. It sees all that was written, and cannot name a generation.
--
-- The parameter locks is a lockList of locks.go.
do $$
begin
    if to_regclass('rowlock_recent_removals') is null then
        create sequence rowlock_removal_count;
        create table rowlock_recent_removals (
            relation   regclass, -- the topmost table, since the next row may be in another partition
            space      text collate "C",
            key        bytea,    -- see rowlock_lock_key
            generation bigint,
            fence      bigint not null,
            primary key (relation, space, key, generation)
        );
        create index on rowlock_recent_removals (generation) where fence > 0; -- without the rows of rowlock_probe_removals, which also reads it
        alter sequence rowlock_removal_count owned by rowlock_recent_removals.generation;
    end if;
end $$;

create table if not exists rowlock_floors (
    relation   regclass,
    space      text collate "C",
    fence      bigint not null,
    generation bigint not null, -- the last that is in it
    primary key (relation, space)
);

create table if not exists rowlock_folds (
    generation bigint primary key, -- the newest at the time
    running    text[] not null     -- virtual ids, which a transaction has before it writes, and between its snapshots
);

-- An earlier release kept this for its own programs, whose increments rowlock_stamp now refuses outright.
drop table if exists rowlock_removals;

create or replace function rowlock_removals_kept() returns bigint language sql immutable as 'select 16384';

-- The newest generation and the two before it are never folded.
create or replace function rowlock_generation(removals bigint) returns bigint language sql stable as $$
    select 2 * removals / @home@.rowlock_removals_kept()
$$;

create or replace function rowlock_newest_generation() returns bigint language plpgsql as $$
begin
    return (select @home@.rowlock_generation(last_value) from @home@.rowlock_removal_count);
end $$;

create or replace function rowlock_lock_key(key text) returns bytea language sql stable as $$ select @home@.rowlock_digest('=' || key) $$;

-- rowlock_above gives the tables by which a statement can change the rows of relation.
create or replace function rowlock_above(relation oid) returns setof oid language sql stable as $$
    with recursive above(id) as (select relation union select inhparent from pg_inherits join above on inhrelid = above.id)
    select id from above
$$;

-- rowlock_fold_removals is rules 2 and 5. If another transaction is folding, or has since this one's snapshot, the work is left for the next time.
create or replace function rowlock_fold_removals() returns void language plpgsql as $$
declare
    now_running text[];
    last_needed bigint;
    first_kept bigint;
begin
    if not pg_try_advisory_xact_lock(x'726f776c'::int, '@home@.rowlock_floors'::regclass::oid::int) then
        return;
    end if;
    -- Another role's state may be hidden, and autovacuum has no role. The caller is among these, so its own entries stay.
    perform pg_stat_clear_snapshot();
    now_running := array(select virtualxid from pg_locks join pg_stat_activity using (pid)
        where virtualxid = virtualtransaction and datname = current_database() and usesysid is not null and state is distinct from 'idle in transaction');
    last_needed := (select generation from @home@.rowlock_folds where not running && now_running order by generation desc offset 1 limit 1);
    first_kept := least(coalesce(last_needed, 0), @home@.rowlock_newest_generation() - 2);
    delete from @home@.rowlock_folds where generation < last_needed;
    insert into @home@.rowlock_folds select max(generation), now_running from @home@.rowlock_recent_removals where fence > 0 on conflict do nothing;
    with folded as (delete from @home@.rowlock_recent_removals where generation < first_kept and fence > 0 returning *)
    insert into @home@.rowlock_floors as floor (relation, space, fence, generation)
    select relation, space, max(fence), max(generation) from folded group by 1, 2
    on conflict (relation, space) do update set fence = greatest(floor.fence, excluded.fence), generation = greatest(floor.generation, excluded.generation);
exception when serialization_failure then
    return;
end $$;

-- rowlock_note_removals also folds, if it sees a generation begin.
create or replace function rowlock_note_removals(top oid, locks json) returns void language plpgsql as $$
declare
    newest bigint := @home@.rowlock_newest_generation();
begin
    insert into @home@.rowlock_recent_removals as removal (relation, space, key, generation, fence)
    select root, space, @home@.rowlock_lock_key(key), @home@.rowlock_generation(nextval('@home@.rowlock_removal_count')), max(fence)
    from json_to_recordset(locks -> 'rows') as removed(space text, key text, fence bigint),
        unnest(array(select id from @home@.rowlock_above(top) as id where not exists (select from pg_inherits where inhrelid = id))) as root
    group by 1, 2, 3
    on conflict (relation, space, key, generation) do update set fence = greatest(removal.fence, excluded.fence);
    if @home@.rowlock_newest_generation() > newest then
        perform @home@.rowlock_fold_removals();
    end if;
end $$;

-- rowlock_sought gives the entries that could refuse an increment, each with the increment's fence.
create or replace function rowlock_sought(top oid, locks jsonb) returns table (relation oid, space text, key bytea, mine bigint) language sql stable as $$
    select distinct above, held.space, @home@.rowlock_lock_key(held.key), held.fence
    from unnest(array(select * from @home@.rowlock_above(top))) as above, jsonb_to_recordset(locks -> 'rows') as held(space text, key text, fence bigint)
$$;

-- rowlock_probe_removals searches the three newest generations by an INSERT that is undone. That does not see an entry
-- which has been folded since the snapshot. So it returns false if the snapshot may have entries that it has missed.
create or replace function rowlock_probe_removals(top oid, locks jsonb) returns boolean language plpgsql as $$
declare
    newest bigint := @home@.rowlock_newest_generation();
begin
    if newest > 2 and exists (select from @home@.rowlock_recent_removals where generation < newest - 2 and fence > 0) then
        return false;
    end if;
    insert into @home@.rowlock_recent_removals as removal (relation, space, key, generation, fence)
    select relation, space, key, generation, -mine from @home@.rowlock_sought(top, locks), generate_series(newest - 2, newest) as generation
    order by key, relation, space collate "C", generation
    on conflict (relation, space, key, generation) do update set fence = removal.fence where @home@.rowlock_fence(removal.fence, -excluded.fence, false) is null;
    raise sqlstate 'RLUND';
exception when sqlstate 'RLUND' then
    return @home@.rowlock_newest_generation() = newest;
end $$;

-- A SELECT is right at any isolation level: a snapshot that has the new row also has the removal of the old one, or its floor.
-- But under SERIALIZABLE, one of the entries would make transactions fail that have no row in common.
create or replace function rowlock_check_removals(top oid, locks jsonb) returns void language plpgsql as $$
begin
    if (case current_setting('transaction_isolation') when 'serializable' then not @home@.rowlock_probe_removals(top, locks) else true end) then
        perform (select count(@home@.rowlock_fence(removal.fence, mine, false)) from @home@.rowlock_recent_removals as removal
            where (relation, space, key) = (sought.relation::regclass, sought.space, sought.key))
        from @home@.rowlock_sought(top, locks) as sought;
    end if;
end $$;

-- Floors seldom change, so a SELECT will do. It must come after that of the entries, since under READ COMMITTED one may be folded in between.
create or replace function rowlock_check_floors(top oid, locks jsonb) returns void language plpgsql as $$
begin
    perform (select @home@.rowlock_fence(floor.fence, held.fence, false) from @home@.rowlock_floors as floor
        where (relation, space) = (above::regclass, held.space) and generation >= coalesce((locks -> 'seen')::bigint, 0))
    from @home@.rowlock_above(top) as above, (select distinct * from jsonb_to_recordset(locks -> 'rows') as listed(space text, fence bigint)) as held;
end $$;

-- rowlock_seen_generation is for rule 3. It goes by committed rows, since a crash can set the sequence back.
-- Under SERIALIZABLE it must not read where all removals write. The floors are for those that an earlier release has folded, with no record.
create or replace function rowlock_seen_generation() returns bigint language plpgsql security definer
    set search_path = pg_catalog, pg_temp set jit = off set enable_seqscan = off as $$
begin
    return greatest(0, (select max(generation) from @home@.rowlock_folds), (select max(generation) + 1 from @home@.rowlock_floors));
end $$;

create or replace function rowlock_forget_dropped_tables() returns void language sql security definer set search_path = pg_catalog, pg_temp as $$
    delete from @home@.rowlock_stamps where not exists (select from pg_class where oid = relation);
    delete from @home@.rowlock_floors where not exists (select from pg_class where oid = relation);
    delete from @home@.rowlock_recent_removals where not exists (select from pg_class where oid = relation)
$$;
