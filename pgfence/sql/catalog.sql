create or replace function rowlock_fires(tgenabled "char") returns boolean language sql stable as $$
    select tgenabled = 'A' or tgenabled = case current_setting('session_replication_role') when 'replica' then 'R'::"char" else 'O' end
$$;

-- rowlock_guarded_tables returns the tables that a statement on top can change, the topmost first, and fails unless each has a guard
-- that fires, and a marked column if an operation is named. A view stands for the table that its fence comes from. Nothing may do the operation instead, if one is named,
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
    select min(id) into bare from unnest(tables) as id
        where operation is not null and not exists (select from @home@.rowlock_marks(id))
            and (select relkind <> 'p' from pg_class where oid = id);
    if bare is not null then
        raise object_not_in_prerequisite_state using message = format('the column fence of %s lacks the mark of pgfence: call Install', bare);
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
