-- All that an upgrade adds belongs to the role that installed first, whoever upgrades. The functions run with that role's rights,
-- and it must be able to move the pin, and to make the next upgrade. Every release has had rowlock_fence.
do $$
declare
    founder oid := (select proowner from pg_proc where oid = 'rowlock_fence'::regproc);
    object text;
begin
    for object in
        select 'table ' || oid::regclass from pg_class
        where oid = any('{rowlock_stamps, rowlock_pin, rowlock_recent_removals, rowlock_floors, rowlock_folds}'::regclass[]) and relowner <> founder
        union all
        select 'function ' || oid::regprocedure from pg_proc
        where pronamespace = '@home@'::regnamespace and starts_with(proname, 'rowlock_') and proowner <> founder
            and xmin = (select xmin from pg_proc where oid = 'rowlock_fence'::regproc) -- made or replaced just now, and so not the user's
    loop
        execute format('alter %s owner to %s', object, founder::regrole);
    end loop;
end $$;
