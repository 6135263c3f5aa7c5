# An old folder is believed once the other disk has been left out

Ids: none (found later). State: open.

**Found by** [a model-run second reading](../logs-and-leases-read-again.md). It has not been reproduced.

**How it shows.** One of a shard's two disks lags for 0.3 s, so its log of prepared locks goes on with the other disk alone. Both nodes then stop, and someone puts back a copy of that other folder from the time since.
The log in it is trusted, so locks that were prepared later can go to rivals. Starting that node with `--closed` prevents it.

**Cause.** An old log is noticed only by comparing it with the other holder's.

**Attempts.** None. The shard could stay closed whenever its log was on one disk although it has two holders, at the price of a recovery after each such power cut.

**Test.** None yet.
