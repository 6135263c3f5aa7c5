-- A table's home is the schema that has its stamps, its pin and the functions of its guard. It never changes.
do $install$
declare
    top regclass;
    definitions text := $definitions$@definitions@$definitions$;
    path text := current_setting('search_path');
    home regnamespace;
    -- Only their owner may replace the functions, so they are left alone if they are as this release made them.
    checksum_query text := $$select 'pgfence ' || encode(sha256(convert_to($1 || string_agg(prosrc, '' order by prosrc collate "C"), 'UTF8')), 'hex')
        from pg_proc where pronamespace = $2 and starts_with(proname, 'rowlock_') and to_regclass($2 || '.rowlock_pin') is not null$$;
    checksum text;
begin
    if current_setting('server_version_num')::int < 140000 then -- which brought CREATE OR REPLACE TRIGGER
        raise feature_not_supported using message = format('pgfence needs PostgreSQL 14 or later, and this server is %s', current_setting('server_version'));
    end if;
    -- Two transactions cannot replace a function at once, so they take turns. The number is "rowlock" in ASCII.
    perform pg_advisory_xact_lock(x'726f776c6f636b'::bigint);
    top := $name$@table@$name$;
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
