# pgfence could not send UUID keys through PgBouncer

Ids: none (found later). State: fixed.

**Found by** a model-run trial that used the system as a new user would.

**How it showed.** With ids of 16 bytes, `Read` failed to encode its arguments in pgx's modes `exec` and `simple_protocol`, which are those that programs use behind a pooler.

**Cause.** In those modes pgx is not told a parameter's type, and it cannot guess that of a slice of UUIDs.

**Fix.** pgfence looks up the key's type, and encodes the ids as text itself.

**Cost.** None that was measured.

**Test.** `TestUUIDKeysWorkBehindPgBouncer` in `pgfence/pgbouncer_test.go`.
