-- A row that takes the place of another starts without a stamp. That refuses a stale write, which must find its own, but not
-- a stale increment, which has none. So each key keeps the fence of the last holder that deleted its row, or gave that a new key.
-- No pause has a bound, so an entry stays until its table is dropped or the pin moves.
create table if not exists rowlock_removals (
    id         bytea,    -- see rowlock_digest
    relation   regclass, -- the table that the holder named, since the next row may be in another partition
    fence      bigint not null,
    removed_at timestamptz not null default clock_timestamp(), -- for an operator who prunes the table
    primary key (id, relation)
);

-- The functions that use it keep their owner, whoever replaces them.
do $$
begin
    execute format('alter table rowlock_removals owner to %s', (select relowner::regrole from pg_class where oid = 'rowlock_stamps'::regclass));
end $$;

create or replace function rowlock_note_removals(top oid, keys text[], fences bigint[]) returns void language plpgsql as $$
begin
    insert into @home@.rowlock_removals (id, relation, fence)
    select @home@.rowlock_digest(key), top, max(fence) from unnest(keys, fences) as removed(key, fence) group by 1
    on conflict (id, relation) do update set fence = greatest(rowlock_removals.fence, excluded.fence), removed_at = excluded.removed_at;
end $$;

-- rowlock_reaches says whether a statement on top can change the rows of relation.
create or replace function rowlock_reaches(top oid, relation oid) returns boolean language sql stable as $$
    with recursive above(id) as (select relation union select inhparent from pg_inherits join above on inhrelid = above.id)
    select top in (select id from above)
$$;

-- A SELECT will do at any isolation level: a snapshot that has the new row also has the removal of the old one.
create or replace function rowlock_check_removals(top oid, keys text[], fences bigint[]) returns void language plpgsql as $$
begin
    perform @home@.rowlock_fence(removal.fence, mine, false)
    from unnest(keys, fences) as asked(key, mine),
        lateral (select relation, fence from @home@.rowlock_removals where id = @home@.rowlock_digest(key) and fence > mine offset 0) as removal
    where @home@.rowlock_reaches(top, relation) or @home@.rowlock_reaches(relation, top);
end $$;

create or replace function rowlock_forget_dropped_tables() returns void language sql security definer set search_path = pg_catalog, pg_temp as $$
    delete from @home@.rowlock_stamps where not exists (select from pg_class where oid = relation);
    delete from @home@.rowlock_removals where not exists (select from pg_class where oid = relation)
$$;
