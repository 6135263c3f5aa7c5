-- These are of earlier releases, whose programs would not see the stamps of this one.
drop function if exists rowlock_open(regclass, text), rowlock_close(text), rowlock_need_guard, rowlock_changed(bigint[], anyarray, bigint[], text), rowlock_all,
    rowlock_own, rowlock_digests, rowlock_changed(bigint, bigint), rowlock_close(text, text, text),
    rowlock_stamp(regclass, text, text, oid[], bytea[], bigint[], bigint[]), rowlock_stamp(regclass, text, text, oid[], text[], bigint[], bigint[]),
    rowlock_stamp_one(regclass, text, text, oid, text, bigint, bigint), rowlock_close(bigint, text, text, text),
    rowlock_close_one(text, text, text, text, text, bigint), rowlock_open_increment(bigint, bigint), rowlock_reaches,
    rowlock_check_column, rowlock_column_has_data, rowlock_was_installed, rowlock_is_own, rowlock_check_removal, rowlock_keeps_snapshot,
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
    perform @home@.rowlock_mark_columns(top);
    for guarded, suffix in
        with recursive tree(id, depth) as (select top::oid, 0 union select inhrelid, depth + 1 from pg_inherits join tree on inhparent = tree.id)
        select id, case relkind when 'p' then '_' || id else '' end from tree join pg_class on pg_class.oid = tree.id order by depth
    loop
        for trigger_name in
            select tgname from pg_trigger where tgrelid = guarded and (tgname in ('rowlock_guard', 'rowlock_admit') or tgparentid = 0 and @home@.rowlock_is_first_guard(tgname, oid))
        loop
            execute format('drop trigger %I on %s', trigger_name, guarded); -- of an earlier release
        end loop;
        if not exists (select from pg_trigger where tgrelid = guarded and tgname = 'rowlock_guard_statements' and tgnargs > 0) then -- see rowlock_awaits_mark
            execute format('create or replace trigger rowlock_guard_statements after update or delete or truncate on %s execute function @home@.rowlock_counting_guard(marked)', guarded);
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
