# Writers under 10,000 readers' ranges cost their own client its lease

Ids: none (found later). State: fixed where the ranges share a span, otherwise open.

**Found by** a model-run check of the running system.

**How it shows.** One client had 10,000 or 15,000 transactions that each held `LockTable` or an overlapping range in the mode `Shared`, and as many writers that kept asking there. Its transactions were aborted in six runs of six, with no fault. With 3,000 ranges none was. Other clients kept their locks.

**Cause.** A call that has to wait visits every range in a sharing mode that blocks it, since under rule 10 it may reserve only inside all of them. That takes about a millisecond at this size, and 1,024 of a client's requests may stand before its renewal.

**What a fix needs.** No fix has been tried. To stop early would either reserve too much, against rule 10, or nothing, and then readers would starve the writer. The tree of ranges would have to know each subtree's common part and youngest member, although it holds dropped ranges and the caller's own. [A call that does not wait](lockavailable-under-many-readers-stalled-its-owner.md) already stops at the first.

**Test.** `TestAWritersCallCostsNoMoreUnderThousandsOfReadersRanges` in `internal/core/locktable/convoy_test.go` shows the cost.

**In the third core.** The call itself is quick: 5 µs under 15,000 ranges (`BenchmarkWriterAmongReaders`). But each wanted key then gets an edge to every range over it, so 1,000 writers of different keys under 10,000 ranges make 10M edges. A searcher has room for 4M, and drops the owner's feed, as it did in the simulated world. The owner then reports all of it again. On real processes and busy cores, other transactions' cycles through that owner took up to 1 s, where they take 10 ms. Its clients had long leases, so whether the default one lasts was not shown. A fix would let ranges that cover the same keys share a vertex.

**Covers.** Claims under 64 ranges or more now share one vertex for the ranges that cover a common span (`edges/cover.go`). Under equal ranges the 10M edges are 12,000 (`BenchmarkWritersUnderRanges`, `TestWritersUnderManyReadersRangesShareTheirEdges`). Each new key still asks every holder once, in slices, so that benchmark takes 2 s on a busy core.

The span was at first guessed from the first 64 ranges, which failed where their ends lie among the wanted keys. Now the ends of 32 sampled ranges divide the keys into spans.
500 writers among 1,000 sliding ranges then have 41,500 edges in either order, where each having its own would make 250,000 (`TestWritersAmongTheEndsOfReadersRangesShareMostEdges`).

**Still open.** A key keeps an edge to each range that ends in its span, which is up to one in thirty. By that count, a searcher is full at somewhat over 10,000 writers among 10,000 ranges. Covers within covers would remove the product.
`TestEdgesDoNotGrowWithWritersTimesTheRangesThatEndAmongThem` in `internal/core/deadlock` shows the growth, and is marked as expected to fail: 500 of each have 22,000 edges, and 2,000 have 136,000. With 4,000 they had 407,000. It does not fill a searcher.
