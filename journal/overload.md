# Overload: the owner says when it is behind

**Problem.** At twice its peak load a node should keep 80% of its rate, and miss no deadlock. The [first window](backlogs.md) let a round trip grow to 100 or 250 ms before it shrank, because
a client cannot tell the owner's delay from its own. Each hop of a probe paid that, and on one overloaded core rings stood for 2.8 to 6.4 s.

## Options

1. *The client's own round trip, with loose thresholds.*
2. *The owner measures how long each request was on its way,* as the excess over the least difference of the two clocks so far, and flags its replies. Built in 1eb749f beside 1.
3. *The same, but only while the owner has had no rest, and believed only after 50 ms.* **Chosen.** By reasoning, 2 alone would take a slower route or one stall for an overload; that was not measured.

`uniform` on one server core, offered twice its peak for 3 s; three rounds on 32 quiet cores.

| | thousand txn/s | slowest ring, s |
| --- | --- | --- |
| its peak | 124, 131, 107 | |
| 1 | 41, 41, 40 | 4.7, 2.8, 6.4 |
| 1, refusing after 0.1 s and not 0.5 | 36, 54, 55 | 3.9, 5.3, 4.6 |
| 2, with a threshold of 5 ms | 73, 68, 77 | 0.48, 0.25, 0.19 |
| 2, with 2 ms, refusing after 0.1 s | 63, 60, 99 | 0.10, 0.13, 0.08 |

With 3, over 8 s, it kept 0.51, 0.63 and 0.66 of its peak, and the slowest ring took 0.32 s. **The 80% is missed.** The owner's core is full, so each transaction costs it more than at the peak. We have not profiled why.

**When to refuse.** By the age of the oldest in line, a client refused everyone until the line was empty and then nobody for two seconds, and it mistook the backlog of a failover for an overload.
It now refuses once the line has grown for a second and would take a second to drain, and then keeps it to a quarter of a second's worth.

**Fewer packets.** While round trips stay 3 ms over their shortest, a client keeps its requests back for a quarter of that excess, and writes them together (d462e60). On one-core owners that gave
37 to 39 thousand a second against 33 with 2 owners, nothing with 4 or 8, and 255 to 275 against 228 with 32. Those are two runs each, one version after the other.

## What still stands

On [200 machines](../docs/scale.md#a-recorded-history-one-promise-broken), 400 clients overloaded one owner, and cycles stood for over 2 s. Watching that owner showed:

- **The window cannot hold back so many.** Its least size is 16 first calls for each link, and each of those clients begins only 50 transactions a second there. Waiters grew to 24,000.
- **Its clients connected again 850 times a second.** A link with no reply for 300 ms is replaced, and all that is unanswered on it is sent again, which adds to the load.
- A call whose link is down cannot be chosen as a victim, and a verdict that is under way is lost with its link.

559c5ec looks for cycles again when a waiting call is asked on a new link, and keeps the window's size across connections. The longest that the checker saw a cycle stand fell from 16.5 s to 4.1, in one run each. What is likely needed:
a window that can fall below one call a round trip, and a client that stops replacing a link when the last replacement did not help. The second must still save a lease after a break of a second.
