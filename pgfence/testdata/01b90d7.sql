-- rowlock_fence returns the fence that a row is to have. A read may raise it, and a write must find its own.
-- "Not lower" would not do for a write: a row that was deleted and inserted again starts from 0.
create or replace function rowlock_fence(stamped bigint, mine bigint, writing boolean) returns bigint language plpgsql as $$
begin
    if stamped > mine or writing and stamped <> mine then
        raise serialization_failure using constraint = 'rowlock_fence',
            message = format('the lock has been lost: the row has fence %s, not %s', stamped, mine);
    end if;
    return mine;
end $$;

create or replace function rowlock_all(changed bigint, expected bigint) returns void language plpgsql as $$
begin
    if changed <> expected then
        raise serialization_failure using constraint = 'rowlock_fence',
            message = format('the lock has been lost: only %s of %s rows still have their fence', changed, expected);
    end if;
end $$;

-- It guards against a mistake, and not against malice: anyone can change the setting.
create or replace function rowlock_guard() returns trigger language plpgsql as $$
begin
    if current_setting('rowlock.fenced', true) is distinct from 'on' then
        raise object_not_in_prerequisite_state using message = format('%s on table %s has no fence', tg_op, tg_table_name),
            hint = 'Lock the rows in rowlock, and change them with package pgfence.';
    end if;
    return null;
end $$;

alter table accounts add column if not exists fence bigint not null default 0;
create or replace trigger rowlock_guard before update or delete on accounts execute function rowlock_guard();
