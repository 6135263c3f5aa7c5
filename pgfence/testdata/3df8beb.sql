create table accounts (
    id      bigint primary key,
    balance bigint not null,
    fence   bigint not null default 0 -- of the latest transaction to lock the row
) with (fillfactor = 50);

-- Every update sets the fence, and none may lower it. So once a later holder has stamped a row,
-- nothing that an earlier one sends can change it.
create function refuse_stale() returns trigger language plpgsql as $$
begin
    raise serialization_failure using message = format('account %s has fence %s, not %s', old.id, old.fence, new.fence);
end $$;

create trigger fence before update on accounts
    for each row when (new.fence < old.fence) execute function refuse_stale();
