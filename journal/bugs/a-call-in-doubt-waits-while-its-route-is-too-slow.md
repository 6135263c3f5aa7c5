# A call of a transaction in doubt waits for as long as its route is too slow

Ids: none (found later). State: open.

**How it showed.** A client with a lease of 10 s held a key, and its round trips to the owner rose to 1.6 s. Its call for a free key had not returned after 100 s, and it kept its lock meanwhile. With round trips of 1.4 s the call took 14 s.

**Cause.** By reading, that of [the release that waited so](a-release-in-doubt-waits-while-its-route-is-too-slow.md): every reply renews the client's lease, and is too old to end the doubt. Only a release gives up. `Validate` waits for the same thing.

**Fix.** Not reached. Such a call could fail with `ErrUnavailable` after a lease, or any doubt could be given up after one. A deadline on the call's context ends the wait.

**Cost.** None.

**Test.** `TestACallInDoubtOverARouteThatIsTooSlowEnds` in `lab/sim/world/longlease_test.go`.
