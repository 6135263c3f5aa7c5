# `rowlock kill` returned early when the owner died

Ids: none (found later). State: open.

**Found by** the check from outside, after the last fix.

**How it showed.** Once, in the scenario `crashes` at `fffc0d71`. The owner was killed during `rowlock kill`, which reported the locks gone 170 ms before the holder's last `HeldUntil`. That broke P88. The holder had been told already, and its key was next granted 235 ms after that time.

**Cause.** Not traced.

**Fix.** Not tried.

**Cost.** None yet.

**Test.** None, since it has not been reproduced.
