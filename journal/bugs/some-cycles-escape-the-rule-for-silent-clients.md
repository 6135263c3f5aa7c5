# Some cycles escape the rule for silent clients

Ids: none (found later). State: open.

**Found by** the simulator, and a model-run reading of the code.

**How it showed.** A silence and a failover that follow each other can together pass 2 s, as in seeds 2000000192 and 2000000585. Some of those probably ended in time while waits were carried.
By reading, nobody sees a cycle whose members are each cut off from just the owner that they ask. The oracle excuses that, and still skips a transaction that holds only parts.
Behind the public API the node is the client, so a silent caller keeps its longer lease.

**Cause.** [The rule](../silent-clients.md) gives a client time to find the next owner, and needs an owner at which somebody waits.

**Attempts.** To give 0.6 s in place of 0.75 s after a promotion mended one seed of three, and was not kept.

**Test.** None yet.

**On real processes,** a model-run check then timed these. Rules 12.5 and 27.2 now except two of them, and no argument shows that they must.

| case | the cycle stood for |
| --- | --- |
| A failover begins the silence anew. | 2.1 to 3.0 s |
| Two clients are each cut off from one owner. | 10 s |
| A caller of the public API is silent. | its lease of 20 s |
| A prepared transaction's client is cut off from a shard that is new to it. `stepListing` tells nobody. | 10 s |
| A paused prepared member's wait ends with a planned move. Carried waits ended that cycle in 164 ms. | over 10 s |
