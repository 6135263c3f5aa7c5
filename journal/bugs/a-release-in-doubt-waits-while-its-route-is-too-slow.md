# A release in doubt waits, with its locks, for as long as its route is too slow

Ids: none (found later). State: open.

**How it showed.** A client with a lease of a minute held a key, and its round trips to the owner rose to 1.45 s or more. `Release` had not returned after 200 s. A deadlock's victim that called `Release` kept its locks in the same way.

**Cause.** By reading: a branch in doubt is not released until its owner has said that the locks lasted (`holder/doubt.go`). Every answer comes too late to be believed, and yet renews the client's lease, whose end would give the doubt up.

**Fix.** Not reached. The doubt of a transaction that has asked to release should be given up after one lease, and a victim's after its second.

**Cost.** None.

**Test.** `TestAReleaseOverARouteThatIsTooSlowEndsWithinTheLease` in `lab/sim/world/longlease_test.go`.
