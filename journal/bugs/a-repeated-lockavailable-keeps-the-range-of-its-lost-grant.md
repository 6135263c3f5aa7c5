# A `LockAvailable` that is repeated after a break keeps the range of its lost grant

Ids: none (found later). State: open.

**Found by** a model-run check from outside, once.

**How it shows.** The call coarsened, its answer was lost, and its repeat picked other keys. It returned 3 and 6, and its transaction held 3 and the range from 6 to 18. That is within the bound, but not the smallest range of rule 7.1.

**Cause.** A repeat replaces its call's records, but a coarsened range stays.

**What a fix needs.** The repeat would have to return the keys of the first grant, which a coarsened range does not remember.

**Test.** None.
