# An upgrade by another role took parts of pgfence from its owner

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A superuser upgraded a database of 01b90d7 or ae9974d2, and the table's owner could then not move the pin. After such an upgrade from e3ee674e, the owner could not have made the next one.

**Cause.** New tables and functions belonged to the role that called `Install`.

**Fix.** `Install` gives them to the role that installed first.

**Cost.** None.

**Test.** The superuser's scenes in `pgfence/upgrade_test.go`, of which three failed before.
