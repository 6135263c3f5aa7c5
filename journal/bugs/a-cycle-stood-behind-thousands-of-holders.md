# A cycle behind more than 4,096 holders was never broken, if the word that a part was kept had been lost

Ids: d9. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A transaction took a key through `LockAll`, and the word that its call had returned was lost with a connection. Another waited for that key, which over 4,096 others held too, and the first then waited for the second. The cycle stood for as long as the other holders stayed.

**Cause.** The owner still took the grant for provisional, so the edge was soft, and each probe ended by telling the waiter to pass. That makes the owner ask the clients of the provisional grants in the way. But `insist` stopped after 4,096 holders, and each later pass began at the same place.

**Fix.** The search goes on in slices, from `Work`, until it has seen every holder. A pass that comes meanwhile does not restart it. Asking only the holder that is on the cycle would be cheaper, but a sweep's verdict does not name it, and an older node would not send a new field.

**Cost.** A pass behind very many holders now costs a look at each of them, in the background.

**Test.** `TestACycleThroughAPartIsBrokenBehindAnyNumberOfHolders` in `lab/sim/world/span_test.go`.
