# The console's p99 was above every wait

Ids: none (found later). State: fixed.

**Found by** a model-run trial that used the system as a new user would.

**How it showed.** It showed 6.5 s while no call waited for over 5 s.

**Cause.** Buckets of waits double in width, and the console interpolated as Prometheus does. All the waits ended at a timeout of 5 s, in the bucket from 3.3 to 6.6 s.

**Fix.** It shows the bucket's two bounds, which is all that is known. Finer buckets would only make the error smaller, and the longest wait since the start says nothing about the last second.

**Cost.** The figure is a range.

**Test.** `TestConsole` in `internal/node/console/console_test.go`.
