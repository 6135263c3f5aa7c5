-- A table's home is the schema that has its stamps, its pin and the functions of its guard. It never changes.
do $install$
declare
    top regclass;
    definitions text := $definitions$-- These are of earlier releases, whose programs would not see the stamps of this one.
drop function if exists rowlock_open(regclass, text), rowlock_close(text), rowlock_need_guard, rowlock_changed(bigint[], anyarray, bigint[], text), rowlock_all,
    rowlock_own, rowlock_digests, rowlock_changed(bigint, bigint), rowlock_close(text, text, text),
    rowlock_stamp(regclass, text, text, oid[], bytea[], bigint[], bigint[]), rowlock_stamp(regclass, text, text, oid[], text[], bigint[], bigint[]),
    rowlock_stamp_one(regclass, text, text, oid, text, bigint, bigint), rowlock_close(bigint, text, text, text),
    rowlock_close_one(text, text, text, text, text, bigint), rowlock_open_increment(bigint, bigint), rowlock_reaches,
    rowlock_stamp_increments(oid, oid[], text[], bigint[], bigint[]), rowlock_note_removals(oid, text[], bigint[]), rowlock_check_removals(oid, text[], bigint[]);

-- rowlock_grant_columns lets each role that may update some columns of a table also use those that pgfence's statements add.
create or replace function rowlock_grant_columns(guarded regclass) returns void language plpgsql as $$
declare
    missing record;
begin
    for missing in
        select distinct writer, privilege, needed
        from (select attacl from pg_attribute where attrelid = guarded and not attisdropped union all select relacl from pg_class where oid = guarded) as acls(acl),
            aclexplode(acl), coalesce(pg_get_userbyid(nullif(grantee, 0)), 'public') as writer,
            (values ('select', 'tableoid'), ('select', 'ctid'), ('select', 'fence'), ('update', 'fence')) as needs(privilege, needed)
        where privilege_type = 'UPDATE' and not has_column_privilege(writer, guarded, needed, privilege)
    loop
        execute format('grant %s (%s) on %s to %I', missing.privilege, missing.needed, guarded, missing.writer);
    end loop;
end $$;

-- The first release's example made this trigger. It would refuse an increment that comes out of order.
create or replace function rowlock_is_first_guard(trigger_name name, id oid) returns boolean language sql stable as $$
    select trigger_name = 'fence' and pg_get_triggerdef(id) like '% WHEN ((new.fence < old.fence)) EXECUTE FUNCTION %refuse_stale()'
$$;

create or replace function rowlock_was_installed(relation oid) returns boolean language sql stable as $$
    select exists (select from pg_attribute where attrelid = relation and attname = 'fence' and col_description(attrelid, attnum) = 'pgfence')
        or exists (select from pg_trigger where tgrelid = relation and (starts_with(tgname, 'rowlock_guard') or @home@.rowlock_is_first_guard(tgname, oid)))
$$;

-- A policy can hide rows from a SELECT, or fail it. A new constraint sees them all, but keeps readers out until it is undone.
create or replace function rowlock_column_has_data(relation regclass) returns boolean language plpgsql as $$
declare
    has_data boolean;
begin
    if not row_security_active(relation) then
        execute format('select exists (select from only %s where fence <> 0)', relation) into has_data;
        return has_data;
    end if;
    execute format('alter table %s add constraint rowlock_unused check (fence = 0) no inherit', relation);
    raise sqlstate 'RLUND';
exception
    when check_violation then return true;
    when sqlstate 'RLUND' then return false;
end $$;

-- rowlock_check_column refuses a column named fence that may be the user's own, in a table that nothing shows to have been installed.
-- A table vouches for those below it. But its guard for rows was given to all of them, so one without a guard has come since, and may have brought its column.
create or replace function rowlock_check_column(top regclass) returns void language plpgsql as $$
declare
    suspect record;
begin
    for suspect in
        with recursive tree(id, vouched) as (
            select top::oid, @home@.rowlock_was_installed(top)
            union select inhrelid, @home@.rowlock_was_installed(inhrelid) or vouched and not (
                exists (select from pg_trigger where tgrelid = inhparent and starts_with(tgname, 'rowlock_guard_rows'))
                and exists (select from pg_attribute where attrelid = inhrelid and attname = 'fence' and attislocal))
            from pg_inherits join tree on inhparent = tree.id
        )
        select id::regclass, atttypid, relkind from tree join pg_class on pg_class.oid = id join pg_attribute on attrelid = id and attname = 'fence' where not vouched
    loop
        if (case when suspect.atttypid <> 'bigint'::regtype then true when suspect.relkind <> 'p' then @home@.rowlock_column_has_data(suspect.id) end) then
            raise duplicate_column using message = format('pgfence would overwrite the column fence of %s: rename it. '
                'Or, if it holds the fences of rowlock, run: comment on column %1$s.fence is ''pgfence''', suspect.id);
        end if;
    end loop;
end $$;

-- rowlock_install guards a table and all that are below it. It changes only what is missing: even an ALTER TABLE that
-- has nothing to do waits for every reader of the table, and all later readers wait for it.
--
-- A trigger for each statement fires only for the table that the statement names, so the rows have one too. Partitions inherit that
-- kind and no other, whenever they are made. They inherit its name too, so each partitioned table has another,
-- or one that has been installed could not be attached.
create or replace function rowlock_install(top regclass) returns void language plpgsql as $$
declare
    guarded regclass;
    suffix text;
    trigger_name name;
begin
    perform @home@.rowlock_check_column(top);
    if not exists (select from pg_attribute where attrelid = top and attname = 'fence') then
        execute format('alter table %s add column if not exists fence bigint not null default 0', top);
        execute format('comment on column %s.fence is ''pgfence''', top);
    end if;
    for guarded, suffix in
        with recursive tree(id, depth) as (select top::oid, 0 union select inhrelid, depth + 1 from pg_inherits join tree on inhparent = tree.id)
        select id, case relkind when 'p' then '_' || id else '' end from tree join pg_class on pg_class.oid = tree.id order by depth
    loop
        for trigger_name in
            select tgname from pg_trigger where tgrelid = guarded and (tgname in ('rowlock_guard', 'rowlock_admit') or tgparentid = 0 and @home@.rowlock_is_first_guard(tgname, oid))
        loop
            execute format('drop trigger %I on %s', trigger_name, guarded); -- of an earlier release
        end loop;
        if not exists (select from pg_trigger where tgrelid = guarded and tgname = 'rowlock_guard_statements' and tgtype & 2 = 0) then -- not BEFORE, as it used to be
            execute format('create or replace trigger rowlock_guard_statements after update or delete or truncate on %s execute function @home@.rowlock_counting_guard()', guarded);
        end if;
        for trigger_name in
            with guards as (select * from pg_trigger where tgrelid = guarded and starts_with(tgname, 'rowlock_guard_rows'))
            select tgname from guards where pg_get_triggerdef(oid) not like '%old.ctid%' and tgparentid = 0 -- of an earlier release
            union all select 'rowlock_guard_rows' || suffix where not exists (select from guards)
        loop
            execute format('create or replace trigger %I after update or delete on %s for each row '
                'when (@home@.rowlock_need_write(old.tableoid, old.ctid)) execute function @home@.rowlock_counting_guard()', trigger_name, guarded);
        end loop;
        for trigger_name in select tgname from pg_trigger where tgrelid = guarded and starts_with(tgname, 'rowlock_guard_') and tgenabled not in ('O', 'A') loop
            execute format('alter table %s enable trigger %I', guarded, trigger_name);
        end loop;
        perform @home@.rowlock_grant_columns(guarded);
    end loop;
    perform @home@.rowlock_forget_dropped_tables();
end $$;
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
create or replace function rowlock_fires(tgenabled "char") returns boolean language sql stable as $$
    select tgenabled = 'A' or tgenabled = case current_setting('session_replication_role') when 'replica' then 'R'::"char" else 'O' end
$$;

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
            or kind <> 'p' and count(*) filter (where starts_with(tgname, 'rowlock_guard_rows') and @home@.rowlock_fires(tgenabled)) = 0
            from pg_trigger where tgrelid = id)
    end) into tables, bare from tree;
    if bare is not null or tables is null then
        raise object_not_in_prerequisite_state using message = format('%s lacks the guard of this release, or it is disabled: call Install', coalesce(bare, top)),
            hint = 'No guard is of use if a rule or a trigger runs INSTEAD of the statement.';
    end if;
    return tables;
end $$;

create or replace function rowlock_is_partition(relation oid, top regclass) returns boolean language plpgsql stable as $$
begin
    return top in (select pg_partition_ancestors(relation));
end $$;

-- rowlock_plain_guards finds no row unless relation is top or one of its partitions, its guard fires, and no rule, view or inheriting table
-- calls for rowlock_guarded_tables. Unlike that, it takes no longer for each partition. It returns a set so that it is inlined.
create or replace function rowlock_plain_guards(top regclass, relation oid) returns setof oid language sql stable as $$
    select oid from pg_trigger
    where tgrelid = relation and tgfoid = '@home@.rowlock_counting_guard'::regproc and @home@.rowlock_fires(tgenabled)
        and tgqual is not null -- only this release's guard for each row has a condition
        and (relation = top or pg_partition_root(relation) = top or @home@.rowlock_is_partition(relation, top))
        and exists (select from pg_class where oid = top and not relhasrules and (relkind = 'p' or not relhassubclass))
$$;

-- rowlock_cascades_back says whether a write to a partition of top might cascade back to top. That would fire no second trigger
-- for the statement, and could reach any partition.
create or replace function rowlock_cascades_back(top regclass, relation oid) returns boolean language plpgsql stable as $$
begin
    perform from pg_constraint where conrelid = top and array[confupdtype, confdeltype] && '{c, n, d}';
    if found then
        perform from pg_trigger, lateral (select confrelid, confupdtype, confdeltype from pg_constraint where oid = tgconstraint offset 0) as foreign_key
            where tgrelid = relation and confrelid = relation and array[confupdtype, confdeltype] && '{c, n, d}';
    end if;
    return found;
end $$;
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
-- A row's column fence is that of its last write. A read leaves its stamp here instead, because an UPDATE of the row would fire
-- the user's triggers. The next write moves the stamp into the row. Whoever touches a stamp has PostgreSQL's lock on its row.
create table if not exists rowlock_stamps (
    relation regclass,        -- the row's own table, however a statement reaches that
    id       bytea,           -- see rowlock_digest
    written  bigint not null, -- the row's column fence at the time. The stamp is void once that has changed.
    fence    bigint not null,
    previous bigint not null, -- the row's stamp before this one, which RETURNING could not show otherwise
    primary key (relation, id)
);

-- rowlock_texts gives keys of any type as texts that do not depend on the connection's settings.
create or replace function rowlock_texts(keys anyarray) returns text[] language plpgsql stable
    set timezone = 'UTC' set datestyle = 'ISO' set intervalstyle = 'postgres' set bytea_output = 'hex' set extra_float_digits = 1 set lc_monetary = 'C' as $$
begin
    return array(select unnest(keys)::text);
end $$;

-- rowlock_digest fits a key of any length into the index. Short ones are not hashed, so that neighbouring rows have their stamps on the same pages.
create or replace function rowlock_digest(key text) returns bytea language sql stable as $$
    select case when octet_length(key) < 32 then convert_to(key, getdatabaseencoding()) else sha256(convert_to(key, getdatabaseencoding())) end
$$;

-- rowlock_fence checks a row's stamp. A read may raise it, and a write must find its own.
-- "Not lower" would not do for a write: a row that was deleted and inserted again starts from 0.
create or replace function rowlock_fence(stamped bigint, mine bigint, writing boolean) returns bigint language plpgsql as $$
begin
    if stamped > mine or writing and stamped <> mine then
        raise serialization_failure using constraint = 'rowlock_fence',
            message = format('the lock has been lost: the row has fence %s, not %s', stamped, mine);
    end if;
    return mine;
end $$;

create or replace function rowlock_caller() returns name language sql stable as $$
    select coalesce(nullif(current_setting('role'), 'none')::name, session_user)
$$;

-- rowlock_stamp_increments leaves a stamp with the highest fence of any increment, which refuses earlier readers and writers as any stamp does.
-- Its previous is then minus one, less the last reader's or writer's fence, which refuses the earlier increments of other transactions.
-- It stays until the next write.
create or replace function rowlock_stamp_increments(top oid, relations oid[], keys text[], writtens bigint[], fences bigint[], locks jsonb) returns void language plpgsql as $$
declare
    ignored bigint;
begin
    with asked as (
        select distinct on (1, 2) coalesce(relation, top) as relation, @home@.rowlock_digest(key) as id, written, fence, n
        from unnest(relations, keys, writtens, fences) with ordinality as asked(relation, key, written, fence, n)
    ), stamped as (
        insert into @home@.rowlock_stamps as stamp (relation, id, written, fence, previous)
        select relation, id, fence, greatest(fence, written), -1 - written from asked
        on conflict (relation, id) do update set written = excluded.written,
            fence = case when stamp.written = -1 - excluded.previous then greatest(stamp.fence, excluded.written) else excluded.fence end,
            previous = case when stamp.written <> -1 - excluded.previous then excluded.previous when stamp.previous < 0 then stamp.previous else -1 - stamp.fence end
        returning relation, id, -1 - previous as last_holder, written as mine
    )
    select count(@home@.rowlock_fence(last_holder, mine, false)) into ignored from stamped
    where last_holder > mine and not @home@.rowlock_is_own(locks,
        (select jsonb_object_agg(concat(relation, ' ', id), locks #> array['rows', (n - 1)::text, 'space']) from asked) ->> concat(relation::oid, ' ', id), last_holder);
end $$;

-- rowlock_follow_moves takes the stamp of each row that has just been incremented to the partition where the row now is.
create or replace function rowlock_follow_moves(top oid, relations oid[], keys text[]) returns void language plpgsql as $$
declare
    origins jsonb := current_setting('rowlock.origins');
    moved record;
begin
    for moved in
        select relation, origin, @home@.rowlock_digest(key) as id from unnest(relations, keys) as asked(relation, key), cast(origins ->> key as oid) as origin
        where origin <> relation and top in (select * from @home@.rowlock_above(origin))
    loop
        with stamp as (delete from @home@.rowlock_stamps where (relation, id) = (moved.origin::regclass, moved.id) returning *)
        insert into @home@.rowlock_stamps (relation, id, written, fence, previous) select moved.relation, id, written, fence, previous from stamp
        on conflict (relation, id) do update set written = excluded.written, fence = excluded.fence, previous = excluded.previous;
    end loop;
end $$;

-- rowlock_open_increment is rowlock_open for rows that nobody has read. If one is missing no lock has been lost, and a retry would not help.
-- But a statement that has waited for a holder who was replacing a row cannot see the new one, so the rows are counted again.
create or replace function rowlock_open_increment(locked bigint, expected bigint, recount text, ids text) returns void language plpgsql as $$
declare
    present bigint;
begin
    if locked < expected then
        execute format(recount, ids) into present;
    end if;
    if present = expected then
        raise serialization_failure using message = 'a row was replaced while the increment waited for it: try again';
    elsif locked <> expected then
        raise no_data_found using message = format('no such row: %s ids match %s rows', expected, locked);
    end if;
    perform @home@.rowlock_open(locked, expected);
end $$;

-- rowlock_stamp takes rows of top that the caller has locked. For a READ it stamps them. Before an UPDATE or a DELETE it checks their
-- stamps, and uses them up. After a NEW KEY it stamps 0, since the old key's fence may be of another shard, and too high for the new one.
-- A DELETE, and the OLD KEY of such a row, are noted as removals.sql explains.
-- A relation is null if the caller cannot see which table the row is in, as in a view.
--
-- Only ON CONFLICT can tell that a row has no stamp. A SELECT would miss a new one under REPEATABLE READ,
-- and under SERIALIZABLE any search would make transactions fail that have no row in common.
--
-- It has its owner's rights, so that a role needs none but those on its own table.
create or replace function rowlock_stamp(top regclass, cluster text, operation text, relations oid[], keys text[], writtens bigint[], fences bigint[], locks text = null)
    returns void language plpgsql security definer
    set search_path = pg_catalog, pg_temp set jit = off set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    caller name := @home@.rowlock_caller();
    writing boolean := operation in ('UPDATE', 'DELETE');
    tables oid[];
    places tid[];
    any_new boolean;
begin
    if relations is null or not has_any_column_privilege(caller, top, 'update') or exists (
        select from (select distinct unnest(relations)) as touched(relation)
        where (select count(*) from @home@.rowlock_plain_guards(top, relation)) = 0 or writing and relation <> top and @home@.rowlock_cascades_back(top, relation)
    ) then
        tables := @home@.rowlock_guarded_tables(top, case operation when 'DELETE' then 'DELETE' else 'UPDATE' end);
        -- Anyone may make a view of a table, so a right to the view is worth only as much as its owner's.
        if not array_remove(relations, null) <@ tables or not (has_any_column_privilege(caller, tables[1], 'update')
            or has_any_column_privilege(caller, top, 'update') and has_any_column_privilege((select relowner from pg_class where oid = top), tables[1], 'update')) then
            raise insufficient_privilege using message = format('permission denied for the stamps of %s', top);
        end if;
        -- Either would give a row a second stamp. The caller has to run lookup.sql again.
        if not exists (select from pg_trigger where tgrelid = any(tables) and tgfoid = '@home@.rowlock_counting_guard'::regproc)
            or top = tables[1] and cardinality(tables) > 1 and array_position(relations, null) > 0 then
            raise undefined_function using message = format('%s is not the table that this connection has looked up: try again', top);
        end if;
        -- A view that hides the row's table would give it a second stamp too, which no write by another name would see.
        if cardinality(tables) > 1 and array_position(relations, null) > 0 then
            raise object_not_in_prerequisite_state using message = format('the view %s shows several tables or partitions: give it the column tableoid', top);
        end if;
        top := tables[1];
    end if;
    perform @home@.rowlock_need_pin(cluster) where cluster is distinct from '' or relations is not null; -- the grant of no keys names no cluster
    if locks is null and operation in ('DELETE', 'OLD KEY', 'INCREMENT') then
        raise invalid_parameter_value using message = 'the grant is not one that a transaction of this release has returned';
    elsif operation in ('DELETE', 'OLD KEY') then
        perform @home@.rowlock_note_removals(top, locks::json);
    end if;
    if operation = 'OLD KEY' then
        return;
    elsif operation = 'INCREMENT' then
        perform @home@.rowlock_check_removals(top, locks::jsonb);
        perform @home@.rowlock_check_floors(top, locks::jsonb);
        perform @home@.rowlock_stamp_increments(top, relations, keys, writtens, fences, locks::jsonb), set_config('rowlock.checked', top::oid::text, true),
            set_config('rowlock.origins', coalesce(jsonb_object(keys, relations::text[]), '{}')::text, true);
        return;
    elsif operation = 'MOVED' then
        perform @home@.rowlock_follow_moves(top, relations, keys);
        return;
    end if;
    with stamped as (
        insert into @home@.rowlock_stamps as stamp (relation, id, written, fence, previous)
        select distinct on (1, 2) coalesce(relation, top), @home@.rowlock_digest(key), written, fence, written
        from unnest(relations, keys, writtens, fences) as asked(relation, key, written, fence)
        on conflict (relation, id) do update set written = excluded.written, fence = excluded.fence,
            previous = case stamp.written when excluded.written then stamp.fence else excluded.written end
        returning ctid as place, previous, case when operation <> 'NEW KEY' then @home@.rowlock_fence(previous, fence, writing) end
    )
    select array_agg(place), bool_or(previous = 0) into places, any_new from stamped;
    if operation = 'READ' and any_new and locks is not null then
        perform @home@.rowlock_check_removals(top, locks::jsonb);
    elsif writing then
        delete from @home@.rowlock_stamps where ctid = any(places);
        perform set_config('rowlock.checked', top::oid::text, true);
    end if;
end $$;
-- A row that takes the place of another starts without a stamp. That refuses a stale write, which must find its own, but not
-- a stale increment, which has none. So whoever deletes a row, or gives it a new key, leaves an entry with its lock and its fence.
--
--  1. An increment is refused if its lock has an entry with a higher fence, unless that fence is of its own transaction.
--     Even that refuses it if its lock may have been given back: a rival could have come between, whom the increment's fence would let in.
--     It goes by the lock because PostgreSQL may have several spellings of one key.
--  2. Only the latest generations of entries are kept. Each older entry is folded: it raises the floor of its space, which is its lock's
--     table and shard. A floor counts as an entry for every key there. A new grant is above it, since a shard's fences rise.
--  3. An increment may name a generation that had begun while its lock was still held. No earlier one has an entry of a later holder,
--     so a floor that is made of those does not refuse it. Otherwise a long transaction could be refused at every attempt.
--  4. A fold is part of a user's transaction, which may stay open or prepared for long. So others must not need what it locks:
--     removals write only to the newest generation, and increments only select from floors and old generations.
--  5. A batch that is running can name nothing more. So a fold, like VACUUM, leaves what is newer than the oldest running transaction.
--     It also leaves the last generation before that, which the batch may have named.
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

create or replace function rowlock_keeps_snapshot() returns boolean language sql stable as $$
    select current_setting('transaction_isolation') in ('repeatable read', 'serializable')
$$;

-- rowlock_fold_removals is rules 2 and 5. If another transaction is folding, or has since this one's snapshot, the work is left for the next time.
create or replace function rowlock_fold_removals() returns void language plpgsql as $$
declare
    first_kept bigint := @home@.rowlock_newest_generation() - 2;
    wrapped_around constant integer := -10000000; -- an entry that seems so much newer than the caller is in fact very old
    oldest integer;
    any_named boolean;
    first_newer bigint;
begin
    -- Another role's state may be hidden, and autovacuum has no role. The caller is among these, so its own entries stay.
    select max(greatest(age(backend_xmin), age(backend_xid))), bool_or(pid <> pg_backend_pid() or not @home@.rowlock_keeps_snapshot())
    into oldest, any_named from pg_stat_activity
    where datname = current_database() and usesysid is not null and state is distinct from 'idle in transaction' and coalesce(backend_xmin, backend_xid) is not null;
    if not pg_try_advisory_xact_lock(x'726f776c'::int, '@home@.rowlock_floors'::regclass::oid::int) then
        return;
    end if;
    first_newer := (select min(generation) from @home@.rowlock_recent_removals where fence > 0 and age(xmin) between wrapped_around and oldest);
    first_kept := least(first_kept, first_newer, -- a rollback can leave generations empty
        (select max(generation) from @home@.rowlock_recent_removals where any_named and generation < first_newer and fence > 0));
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

create or replace function rowlock_is_own(locks jsonb, space text, fence bigint) returns boolean language sql stable as $$
    select (locks #> array['own', space] @> to_jsonb(fence)) is true
$$;

-- rowlock_check_removal is rule 1. It fails, or returns false.
create or replace function rowlock_check_removal(removal rowlock_recent_removals, mine bigint, locks jsonb) returns boolean language plpgsql as $$
begin
    if locks -> 'freed' is not null or not @home@.rowlock_is_own(locks, removal.space, removal.fence) then
        perform @home@.rowlock_fence(removal.fence, mine, false);
    end if;
    return false;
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
    on conflict (relation, space, key, generation) do update set fence = removal.fence where @home@.rowlock_check_removal(removal, -excluded.fence, locks);
    raise sqlstate 'RLUND';
exception when sqlstate 'RLUND' then
    return @home@.rowlock_newest_generation() = newest;
end $$;

-- A SELECT is right at any isolation level: a snapshot that has the new row also has the removal of the old one, or its floor.
-- But under SERIALIZABLE, one of the entries would make transactions fail that have no row in common.
create or replace function rowlock_check_removals(top oid, locks jsonb) returns void language plpgsql as $$
begin
    if (case current_setting('transaction_isolation') when 'serializable' then not @home@.rowlock_probe_removals(top, locks) else true end) then
        perform (select count(@home@.rowlock_check_removal(removal, mine, locks)) from @home@.rowlock_recent_removals as removal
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
-- The floors will do for a transaction that keeps its snapshot, and under SERIALIZABLE it must not read where all removals write.
create or replace function rowlock_seen_generation() returns bigint language plpgsql security definer
    set search_path = pg_catalog, pg_temp set jit = off set enable_seqscan = off as $$
begin
    if @home@.rowlock_keeps_snapshot() then
        return (select coalesce(max(generation) + 1, 0) from @home@.rowlock_floors);
    end if;
    return (select coalesce(max(generation), 0) from @home@.rowlock_recent_removals where fence > 0);
end $$;

create or replace function rowlock_forget_dropped_tables() returns void language sql security definer set search_path = pg_catalog, pg_temp as $$
    delete from @home@.rowlock_stamps where not exists (select from pg_class where oid = relation);
    delete from @home@.rowlock_floors where not exists (select from pg_class where oid = relation);
    delete from @home@.rowlock_recent_removals where not exists (select from pg_class where oid = relation)
$$;
-- rowlock_usual finds no row unless the guards, the caller's rights and the pin are plainly in order.
create or replace function rowlock_usual(top regclass, relation oid, mine text) returns setof oid language sql stable as $$
    select * from @home@.rowlock_plain_guards(top, relation)
    where has_any_column_privilege(@home@.rowlock_caller(), top, 'update') and mine = (select cluster from @home@.rowlock_pin)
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
            and exists (select from @home@.rowlock_usual(top, its_table, cluster));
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
-- All that an upgrade adds belongs to the role that installed first, whoever upgrades. The functions run with that role's rights,
-- and it must be able to move the pin, and to make the next upgrade. Every release has had rowlock_fence.
do $$
declare
    founder oid := (select proowner from pg_proc where oid = 'rowlock_fence'::regproc);
    object text;
begin
    for object in
        select 'table ' || oid::regclass from pg_class
        where oid = any('{rowlock_stamps, rowlock_pin, rowlock_recent_removals, rowlock_floors}'::regclass[]) and relowner <> founder
        union all
        select 'function ' || oid::regprocedure from pg_proc
        where pronamespace = '@home@'::regnamespace and starts_with(proname, 'rowlock_') and proowner <> founder
            and xmin = (select xmin from pg_proc where oid = 'rowlock_fence'::regproc) -- made or replaced just now, and so not the user's
    loop
        execute format('alter %s owner to %s', object, founder::regrole);
    end loop;
end $$;
$definitions$;
    path text := current_setting('search_path');
    home regnamespace;
    -- Only their owner may replace the functions, so they are left alone if they are as this release made them.
    checksum_query text := $$select 'pgfence ' || encode(sha256(convert_to($1 || string_agg(prosrc, '' order by prosrc collate "C"), 'UTF8')), 'hex')
        from pg_proc where pronamespace = $2 and starts_with(proname, 'rowlock_') and to_regclass($2 || '.rowlock_pin') is not null$$;
    checksum text;
begin
    -- Two transactions cannot replace a function at once, so they take turns. The number is "rowlock" in ASCII.
    perform pg_advisory_xact_lock(x'726f776c6f636b'::bigint);
    top := $name$accounts$name$;
    home := coalesce(
        (select pronamespace from pg_trigger join pg_proc on pg_proc.oid = tgfoid
            where tgrelid = top and starts_with(tgname, 'rowlock_guard_rows') order by tgname desc limit 1),
        (select oid from pg_namespace where nspname = current_schema()),
        (select relnamespace from pg_class where oid = top));
    definitions := replace(definitions, '@home@', home::text);
    execute checksum_query into checksum using definitions, home;
    if (checksum = obj_description(to_regclass(home || '.rowlock_stamps'), 'pg_class')) is not true then
        if home::text ~ $$['%\\\n\r]|[$][$]$$ then -- the name is put into strings and the bodies of functions
            raise invalid_schema_name using message = format('pgfence cannot keep its functions in a schema named %s', home);
        end if;
        perform set_config('search_path', home::text, true);
        execute definitions;
        perform set_config('search_path', path, true);
        execute checksum_query into checksum using definitions, home;
        execute format('comment on table %s.rowlock_stamps is %L', home, checksum);
    end if;
    execute format('select %s.rowlock_install($1)', home) using top;
end $install$
