# A flood through a relay cost other callers their locks

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** One caller followed its invitation to a relay with 50 links, and sent LOOKUPs whose answers it left unread. One to three of another caller's 120 idle holders lost their leases, and 13 and 15 beside 100 links. That is against rule 11.6.

**Cause.** A trunk is one queue, which only its sockets bounded. They hold hundreds of thousands of short requests, and a renewal waited for them all. The relay also went on reading a link that left its replies unread.

**Fix.** The owner says after each turn how many requests it has handled. A relay reads no more from a caller that has 1,024 on the trunk, nor from a link that is behind with its replies.

**Cost.** One short frame for each of a trunk's turns, which is a change of the protocol. The window counts requests and not their time, so a flood of ones that take a millisecond each can still hold a trunk up for a second. That was not tried.

**Test.** `TestATrunkCarriesOnlyAWindowOfOneCallersRequests` in `internal/node/server/relay_test.go`.
