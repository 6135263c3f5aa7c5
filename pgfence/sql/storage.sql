-- ALTER TABLE ... USING changes rows without firing a trigger, and only a superuser could forbid that. But it gives the table a new file.
-- So a read notes the files of its rows, and a write is refused unless they are still in use. The read has then lost no change.

-- rowlock_storage gives each table's oid and then that of its file, which is 0 for a foreign table. A null stands for the only table of top.
create or replace function rowlock_storage(top regclass, relations oid[]) returns bigint[] language plpgsql as $$
declare
    relation oid;
    storage bigint[] := '{}';
begin
    foreach relation in array coalesce(relations, '{}') loop
        if relation is null then
            relation := (@home@.rowlock_guarded_tables(top, null))[1];
        end if;
        storage := storage || array[relation, coalesce(pg_relation_filenode(relation), 0)]::bigint[];
    end loop;
    return storage;
end $$;

-- rowlock_need_storage follows a write, whose locks keep the tables as they are.
create or replace function rowlock_need_storage(storage bigint[]) returns void language plpgsql strict as $$
begin
    for i in 1 .. cardinality(storage) by 2 loop
        if pg_relation_filenode(storage[i]::oid) <> storage[i + 1]::oid then
            raise serialization_failure using message = format('table %s has been rewritten since its rows were read: read them again', storage[i]::oid::regclass);
        end if;
    end loop;
end $$;
