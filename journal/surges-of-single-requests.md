# A surge of single requests

- **Problem.** A one-core node serves about 2,000 transactions a second by single gRPC requests. Offered twice that, it fell to under 60 a second, aborted transactions, and stayed there after the surge.
- **Options.** A window for bodies that is never full. To refuse a `Begin` that is late, or to let it wait. A line for each connection, or for each caller.
- **Choice.** That window, and a line of `Begin`s for each caller, which refuses only in a surge that lasts.
- **Deciding number.** On one connection about 1,700 a second complete, nobody is aborted, and the pile has gone 0.1 s after the surge.
- **Status.** It stands, with [cheaper refusals in gRPC](overload-of-the-public-api.md) added since. HTTP/1 has no line: [that is open](bugs/a-surge-of-single-requests-outlasts-its-cause.md).

*The code of what lost.* The start is 1df81512, and 3295605d has a line for each connection. The other options were judged on paper.

## Two causes

**The node was not even busy.** It used 0.4 of its core, and its caller 1.8. All bodies of a connection shared a window of 64 KiB. Go's client wakes every request that waits for it at each update, which we take to be where its time went.
Now each request has 64 KiB to itself, and the node charges the connection for what it keeps of them. So no body waits for another's, and the three rules that guessed whether one did have become one.

**Requests are served in order.** So each `Release` lay behind thousands of `Begin`s. A `Begin` now waits while its caller's requests are over 10 ms late. One is admitted for every 16 requests in any case, so a caller that is always busy still begins.

To refuse a `Begin` costs about as much as to serve it, and a transaction has about four requests. So twice the peak leaves time for two thirds of it, and four times for none.
A cheaper refusal would have to come before `net/http` decodes the headers, which takes an HTTP/2 server of our own.

## Figures

`rowlock bench surge --single-requests --peak 2000 --stall 4s --duration 8s --fault-at 1s`, with the node on one core and the generator on three. The rest of the machine was overloaded, and the true peak varied from 1,500 to 2,900. All checks were model-run.

| each adds to the row above | completed in the surge's last second | open at its end | the pile has gone after | aborted |
| --- | --- | --- | --- | --- |
| the start | 53, 59 | 14,800, 11,600 | not in 18 s | 886, 942 |
| no shared window | 1,298, 1,555, 719 | 9,300, 11,000, 12,900 | not in 3 s | 0 |
| a line for each connection | 1,600, 1,829, 2,167 | 175, 177, 142 | 0.08, 0.05, 0.09 s | 0 |

A third run of the start did not end within 45 s. The next have a line for each caller, and are single runs of 5 s at twice the peak that each had just measured.

| connections | share of the peak that completed | the pile has gone after |
| --- | --- | --- |
| 1 | 89% | 0.05 s |
| 20, with TLS | 24% | 0.6 s |
| 100 | 27% | a little over 3 s |

At 12,000 a second on one connection, 160 to 1,300 a second completed, and the pile took 2 s.

With 100 connections the rest is arithmetic. In a later run the core served about 3,500 requests a second. The surge brought 3,000 `Begin`s, and the callers up to 1,000 `KeepAlive`s, so 18% of the peak completed.
The handlers had 40% of the profile. Even a refusal that cost nothing there would leave the core nearly full, so no order or line can mend this.

## What failed

- **A surge was over as soon as its line was empty.** The line then filled again, over and over, and 28% of the peak completed. Now it lasts for a second after the last refusal, which gave 58%.
- **A full line that had stood for a second was a surge.** That refused bystanders whom a flood had slowed on the smallest node, where they used only to wait. The node must now also have 256 KiB unread.
- **Each connection had its own line and its own signs.** With 100 of them 12% of the peak completed, the node ran out of room and closed some, and the pile had hardly shrunk 3 s later. That run offered 3,000 a second, and the one above 2,700.
