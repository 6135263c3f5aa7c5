# `Release` returned nil and freed nothing, after a second `Attach`

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A client that had attached lost its connections for 0.1 s, and another attached meanwhile. The first one's `Release` returned nil, and the keys went on blocking: 10 of 10 tries.

**Cause.** An owner repeated a missed `TAKEN` only to the client that had prepared, whose handle is the id. Any other was told that there was no such branch, which also follows a release whose answer was lost.

**Fix.** The `RELEASE` of a prepared transaction has its id and generation. The owner sends `TAKEN` if that branch belongs to a later one.

**Cost.** About 16 bytes in such a `RELEASE`. If the later client has already released everything, the earlier one still gets nil, since nothing is left to tell by. Nothing blocks anyone then.

**Test.** `TestPrepareAttachReleaseAndKillAnswerTrulyInAnyOrder` in `lab/sim/world` failed on 16 of its 300 seeds.
