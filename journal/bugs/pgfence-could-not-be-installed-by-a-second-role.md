# A second role could not install its own table in pgfence

Ids: none (found later). State: fixed.

**Found by** a model-run trial that used the system as a new user would.

**How it showed.** `Install` failed for a role that owned its table, if another role had installed one in the same schema before.

**Cause.** Each `Install` replaced the shared functions, which only their owner may do, and deleted from the shared table of stamps.

**Fix.** `Install` keeps a checksum of the functions as the comment of `rowlock_stamps`, and leaves them alone while it matches. The stamps of dropped tables are deleted with their owner's rights.

**Cost.** After an upgrade, the functions' owner must call `Install` first.

**Test.** `TestRolesAndSchemas` in `pgfence/roles_test.go`: the scene about a second role.
