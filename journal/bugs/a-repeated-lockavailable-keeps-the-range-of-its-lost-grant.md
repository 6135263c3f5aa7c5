# A `LockAvailable` that is repeated after a break keeps the range of its lost grant

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside, once.

**How it shows.** The call coarsened, its answer was lost, and its repeat picked other keys. It returned 3 and 6, and its transaction held 3 and the range from 6 to 18. That is within the bound, but not the smallest range of rule 7.1.

**Cause.** A repeat replaces its call's records, but a coarsened range stays.

**Fix.** An owner coarsens only for a choice that a repeat would make too: the first candidates, or all that it was offered. Otherwise it answers with its choice, and the client asks for just those keys.

**Cost.** A second round trip, for a call that both skips a held key and coarsens.

**Test.** `TestARepeatedLockAvailableReturnsTheKeysOfItsLostRange` in `lab/sim/world`.
