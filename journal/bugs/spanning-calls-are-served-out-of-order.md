# Calls that span shards and contend for several rows are served out of order

Ids: none (found later). State: open.

**Found by** the protocol's model. It has not been measured in the product.

**How it shows.** Among 60 such calls, one was served 43 places from its turn. None starved. Calls that contend for one row are served in turn.

**Cause.** A call waits at one part at a time, and gives back the later ones. A younger call can take those meanwhile.

**What a fix needs.** A call would have to keep a place in the queues of the parts that it does not wait at, which would hold up those who want only these.

**Test.** None.
