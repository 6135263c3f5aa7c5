# Transactions of two statements starved a call that spans shards

Ids: none (found later). State: fixed. [Two further cases](a-call-that-spans-shards-can-still-starve.md) have their own file.

**Found by** a model-run check of the running system.

**How it showed.** A model-run check of the running system had 32 workers each lock one row of a sharded table and then another. A `LockTable` among them was not granted in 90 s.
Nor was a `Lock` of 40 keys, or a `LockAll` in two whole tables. No fault was needed.

**Cause.** The call keeps its earlier parts while it waits for a worker, whose second row lies in one of those. To end that cycle the call gave back all its parts.
All who waited for them were then granted a first row, and came for a second. Nothing bounded that.

**Fix.** After four such times the call steps aside instead. It asks for the part again `in_place_of` its grant, and keeps the others. In one step the owner frees the grant,
looks at the call that is on the cycle, and queues the new request as overdue, with the age of the old. So only calls on a cycle get in, and those are of transactions that the call waits for anyway.
To give back just that part and ask again would not do: the owner grants all who wait between the two requests.

If the new request is granted at once although the cycle stands, the call gives back all its parts as before. That is what happens with an owner of 0.1.0, which ignores the field,
and between two calls that both step aside, which could otherwise swap their parts for ever.

**Cost.** Two new fields on the link, 32 bytes of lock memory for each provisional grant and 24 for each waiting call. Where stepping aside does not end the cycle, that takes a round trip more.
While such a call is served, those who want its earlier parts wait for it. It takes its parts one after another: in simulated time a `LockTable` on 64 shards took under 1 s among transactions of 20 ms,
and 15 s among those of 200 ms. A `LockAll` of 40 hot rows took 25 s among those.

**Test.** `TestACallThatSpansShardsDoesNotStarveAmongTransactionsOfTwoStatements` in `lab/sim/world/starve_test.go`. The simulator's seeds from 8000000000 on step aside at the first cycle, and draw such workers.
