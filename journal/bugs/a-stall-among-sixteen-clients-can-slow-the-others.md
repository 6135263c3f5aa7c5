# One client's stall can still slow the others on nearly full cores

Ids: none (found later). State: open.

**Found by** [the model-run repeats of the stall](../what-a-refusal-costs.md#as-it-stands).

**How it shows.** Sixteen client processes share four cores with the coordinators, and offer 70% of the peak. One stands still for 5 s. In 8 runs of 13 the others' worst second then had a p99 of 0.4 to 4.8 s, and in two of those some hundreds of their transactions failed. All were well 1.5 to 4 s after the stall.

**Cause.** It was not traced. The cores are nearly full before the stall, and the stalled process must start 5 s of arrivals on them.

**Test.** None.
