# A write of pgfence undid an ALTER TABLE ... USING

Ids: none (found later). State: fixed.

**Found by** a model-run check of b8a2a260.

**How it showed.** A row was read with the balance 10. `ALTER TABLE ... USING balance + 100` made that 110, and the write under the earlier stamp stored 11.

**Cause.** A rewrite fires no trigger, and keeps the column `fence`.

**Fix.** A rewrite gives the table a new file. `Read` puts the files of its rows into the `Stamp`, and the write is refused if one has changed. The others lost by argument:

| option | why not |
| --- | --- |
| an event trigger | Only a superuser may make one. |
| a guard that names every column, so that PostgreSQL refuses the `ALTER` | It would forbid every change of a type, and every `DROP COLUMN`. |
| the file's number in `rowlock_stamps` | The first write uses that stamp up, and a `Stamp` may write again. A second `Read` under the same grant would also renew it. |

**Cost.** `VACUUM FULL` and `CLUSTER` also make the transactions that span them read again. DDL that rewrites nothing, such as `DROP COLUMN`, is still not noticed.

**Test.** `TestAWriteIsRefusedAfterItsTableWasRewritten` in `pgfence`. All its scenes failed before.
