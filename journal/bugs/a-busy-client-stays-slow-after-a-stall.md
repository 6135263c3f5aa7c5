# A client that is short of CPU stays slow after a stall

Ids: none (found later). State: open.

**How it showed.** `rowlock bench stall --load 0.7 --duration 17s` offered 82,000 transactions a second, from one process that shared eight cores with four nodes. In three model-run trials the pile was gone 1.3 to 1.6 s after the stall.
But the p99, which had been 15 to 28 ms, was still 3.6 s, 3.4 s and 0.2 s six seconds later. The client took about 2 GiB.

**Cause.** Not traced. A second pile forms, and [admission](../admission.md) lets that grow to the size of a burst before it refuses anything.

**Fix.** Not tried.

**Cost.** None yet.

**Test.** None.
