# Overload through the public API

- **Problem.** At three times the peak, 90% of the peak should commit. Through single requests 17% did. Through 32 or 200 streams 17 to 19% did, and the jam outlasted the surge.
- **Options.** For single requests: a cheaper refusal, or a `Begin` that waits outside `net/http`. For streams: a larger room in the node's client, or less credit for new transactions.
- **Choice.** A `Begin` is refused at its frame, and refusals leave at a bounded rate. A caller's marks wait in one line while its commands are late.
- **Deciding number.** At three times the peak, 63 to 123% commits through single requests, and 55 to 84% through 200 streams.
- **Status.** It stands. With four streams the aim is met. **It is missed with 200 streams, with callers that retry at once, and in most runs of single requests.**

*The code of what lost.* The larger room was one option of `Dial`, `WithBurst(1<<20)`. A `Begin` that waits outside `net/http` was judged on paper. All runs were model-run.

## Single requests

[The earlier rules](surges-of-single-requests.md) refused a `Begin` in its handler, which costs about as much as serving it. The connection now [decodes the headers](bypassing-net-http.md) anyway.
So once a surge has been noticed, it lets one `Begin` through for each that leaves the line, and answers the others itself.

- **Later requests are encoded anew.** Each request may change the table that compresses headers, so `net/http` could not decode anything after one that it had missed. A connection that has never had a refusal is not touched.
- **A `Begin` cannot wait there.** `net/http` takes streams only in the order of their numbers.
- **Refusals leave at 10,000 a second for each core,** and a connection writes them ten times a second. Callers who retry at once then wait longer, and cost no more.

## Many streams

A stream may have 128 beginnings on their way, so 200 streams had 25,600. Each release lay behind some of those, holds lasted for a second, and the owner spent its time on conflicts.
The node's client then refused first calls, the marks behind those were answered at once, and each stream sent 128 more.

These are single runs on a busy machine, at three times the peak, with the node on one core. Each row adds to the one above, but for the second.

| percent of the peak | 32 streams | 200 streams |
| --- | --- | --- |
| before | 19 | 17 |
| not kept: the node's client refuses nothing | | 23; the room for calls filled instead |
| marks wait while messages are taken in late | 49 | 36 |
| and while first calls wait long in a lobby | 99, with four nodes on that core | 66 |
| more leave at once as the node stays prompt; and the generator's streams share one bound on their pile | 112, likewise | 57 |

The last row mends the generator, and not the node: 200,000 waiting goroutines had stalled it. Closed loops of 512, 3,200 and 10,000 callers showed no change beyond the noise, in one pair each.

## As it stands

    rowlock bench overload --fault-at 1s --duration 14s --surge 3 --server-cores 0 --generator-cores 1-6 --public-api

The surge lasts for 10 s. Single requests have one node and two or three cores for the generator. The six rows ran side by side on a 32-core virtual machine, three times.
Each run measures its own peak just before, and the speed of a core varied by a third within a run, which is why some figures pass 100.

| percent of the peak | | on a busy machine, single runs |
| --- | --- | --- |
| 4 streams | 96, 113, 104 | 92, 109; at twice the peak 99 |
| 4 streams, `--insist` | 71, 75, 107 | 69, 70 |
| 200 streams, one node | 55, 70, 84 | 57; with `--insist` 50 |
| single requests at twice the peak | 67, 72, 105 | 76, 94 |
| at three times | 63, 74, 123 | 93, 101; before, 17 |
| at three times, `--insist` | 69, 77, 79 | 62, 93 |
| at three times, over 100 connections | | 73, 73 |

In 7 of the 18 runs on the quiet machine the p99 was back within a second. In the others it was not back in the 3 s that were left.

## Marks clock themselves

With 32 streams the line was all or nothing. No mark left while anything was late, and then one left each millisecond, which is several times what a core serves.
So the node's open transactions swung between 5 and 4,000 several times a second, and a fifth of all transactions waited for a lock.

Now each mark that joins the line lets the oldest out, since the transactions before it have started. While commands are late, only some do. Time adds one more every 10 ms, and more as the node stays prompt.

The node had one core and the generator four. The quiet machine had six such loads side by side, and its rows are three alternate runs.

| | waited for a lock, % | commits, % of the peak | thousands a second |
| --- | --- | --- | --- |
| 32 streams at twice the peak, before | 19 to 21 | 57, 57, 65 | 15.5 to 16.9 |
| now | 6 to 7 | 54, 67, 70 | 16.9 to 17.8 |
| 200 streams at three times, before | 9 to 12 | 78, 79, 88 | 10.7 to 14.4 |
| now | 7 to 10 | 78, 87, 89 | 11.4 to 12.5 |
| not kept: one in two leaves however late the commands are; 200 streams on a busy machine | 12 to 14, against 11 | 80 to 91, against 80 to 110 | |

**The conflicts fall to a third with 32 streams, but the rate hardly rises, and 90% is still missed.** We had guessed that conflicts were most of the loss. What the rest is was not found.
The open transactions still swing, if less, and the generator's own pauses are part of that. With `GOGC=1500` one run had 83%, and the one before it 69%, but the speed of a core varied by more than that.

Single requests were not changed. On the busy machine, single runs had 92% at twice the peak, 85% at three times, and 103% with `--insist`. Their loss is still the first two seconds.

## What stands in the way

- **Single requests lose their first two seconds.** A surge is noticed only after one, so that a burst is not refused. Until then the node takes in thousands of `Begin`s at full price, and `net/http` slows down with that many streams. From the third second on, the rate is about the peak.
- **200 streams have their credit before the surge begins,** and get it again whenever their process stalls, since nothing is late then. Each time, the node needs two or three seconds to work that off. The cure is a window that the node states, which the libraries would have to learn.
- **With `--insist` on a stream, the node sees no refusal at all.** The caller's own process refuses and retries, which starves the goroutines that carry its stream. The node's core was then up to a tenth idle.

## A false report of broken exclusion

One run with `--insist` and 200 streams, before the line of marks, printed "exclusion was broken" 3,345 times. It also had 22,123 aborts, many of them for leases that had run out.
The benchmark's caller did not follow `trust_ms`, so it counted a conflict whenever a lost lock went to another. That run did not come again, but its signs can be made at will, by stopping the generator for 2 s.

The check now notes how far the node has vouched for each transaction: by the trust of a grant or a renewal, or by any later success. An overlap counts if both holders are vouched for at that instant, and is judged at the end of the run.
Trust alone would be laxer than the contract, since in an overload most replies come after their trust has run out.

| `hot --hold 2ms --clients 8 --callers 400`, stopped for 2 s | conflicts on streams | by single requests |
| --- | --- | --- |
| the former check | 1 | 3 |
| the new check | 0, and 4 overlaps after a lapse | 0, and 24 |
| the new check, and a node that promises 3 s too much | 5 | 22 |

About 400 transactions lost their leases in each run. So expired leases alone give the report, and the new check still catches a lock that goes while it is trusted. Whether all 3,345 were of that kind cannot be known now.
