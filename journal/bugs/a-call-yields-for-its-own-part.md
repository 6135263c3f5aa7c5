# A call yields for its own part

Ids: none (found later). State: open.

**Found by** [a model-run check from outside](../recovery-checked-from-outside.md), once in `lab/outside/run jam` at 6ff9f7f7, and once in `zones` at b8a2a260.

**How it shows.** A transaction that held nothing made three calls at once, each of which needed a shard whose owner had just been killed. Another transaction waited for a key that one of them, a `LockAll`, had asked of another shard.
All three failed with `ErrYield` after 5 ms. By rules 2.3 and 24.1 a waiting call holds none of its keys, so its transaction held nobody up. The cost is a needless retry.

[A later check](../the-final-check-from-outside.md) saw it three times in `jam` at d443f8db, where the calls waited for holders and not for a shard. Each transaction had two calls out, and the other waited for a key that one of them had named.
Once the error named one key both as awaited and as held. That transaction was durable, so its grant may have been waiting for the standby.

**Cause.** Not traced. The owner seems to report a waiter for a granted part as it does for a held lock, and `Holder.yield` then fails every call that is stuck.

**Attempts.** None.

**Test.** None yet.
