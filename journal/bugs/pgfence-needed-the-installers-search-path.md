# pgfence failed under a `search_path` without the installer's schema

Ids: none (found later). State: fixed.

**Found by** a model-run trial that used the system as a new user would.

**How it showed.** `Read` said to call `Install`, though the table had been installed. And if two schemas had the functions, connections with different paths kept a row's stamps in different tables, so a later holder's read did not refuse an earlier holder's write.

**Cause.** The statements named the functions without a schema, and so did the functions.

**Fix.** A table belongs to the schema that its guard's function is in. Each connection looks that up once, and `rowlock_stamp` refuses a table of another schema's. The functions name each other in full.

**Cost.** One more round trip for the first `Read` of each table on each connection.

**Test.** `TestRolesAndSchemas` in `pgfence/roles_test.go`: the two scenes about search paths.
