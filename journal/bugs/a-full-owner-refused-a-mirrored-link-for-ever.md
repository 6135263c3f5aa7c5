# An owner with no lock memory refused the link of a mirrored transaction for ever

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** A client made 670 connections in 35 s, and one of its calls never returned.

**Cause.** An answer that waits for the standby is charged to lock memory, and the link was closed if it did not fit. The client repeated its requests on the next one.

**Fix.** A node's first MiB of such answers is part of its fixed size. Beyond that a link is still closed.

**Test.** `TestAnOwnerWithNoLockMemoryStillAnswersAMirroredTransaction` in `internal/core/owner`.
