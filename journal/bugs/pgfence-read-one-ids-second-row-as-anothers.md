# pgfence's `Read` returned one id's second row as that of a missing id

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A table and one that inherits from it both had a row with the id 1, and neither had 2. `Read` of both ids returned those two rows with no error. `Update` then committed, and the second value went nowhere. It takes a key that is not unique.

**Cause.** `Read` compared only the number of rows with the number of ids.

**Fix.** The statement that stamps also counts the distinct ids, and `Read` fails with `ErrNoRow` if one has several rows.

**Cost.** PostgreSQL sorts the ids once more.

**Test.** The scene in `pgfence/pgfence_test.go` that creates the table `twin`.
