# No rule for dialling saves every lease

- **Problem.** A live client can lose its lease [on a long route](bugs/a-break-on-a-long-route-outlasts-the-lease.md), [in a crowd](bugs/a-break-of-all-clients-outlasts-their-leases-where-cpu-is-short.md), [to a slow dial](bugs/a-slow-dial-through-a-proxy-comes-too-late.md), or [to a storm of dials](bugs/a-client-that-cannot-ask-its-kernel-storms-a-paused-owner.md). One simpler rule might end several of those.
- **Options.** Dial earlier, later or only once; send the `HELLO` with the greeting; or stretch more leases.
- **Choice.** None. Each rule that mended one fault cost locks in another, or let a cycle pass 2 s.
- **Deciding number.** The best, an early `HELLO`, saved all 200 of a simulated crowd. But a break of 0.95 s beyond a proxy then aborted 7 real clients of 40, against none.
- **Status.** [The former rules](dial-storms.md) stand, and the bugs are open.

*The code of what lost.* [A patch](figures/redialling-in-time.patch) on 35068fe6 has each rule, selected by `TRY` in the environment, and the trials as tests named `TestTrialOf...`.

All figures are model-run, on two or three cores of a busy machine.

## The rules

| name | what it does |
| --- | --- |
| `hello` | The `HELLO` does not wait for the node's greeting. That saves a round trip, and a pass through the node's queue. |
| `far` | The lease is stretched to 1.85 s beyond a round trip of 200 ms too. |
| `always` | It is stretched for near clients of an idle owner too. |
| `hold200`, `hold1000` | An attempt that is accepted holds back the next for so many ms. These exist only in the simulator. |
| `unseen` | No client asks its kernel, so all dial after 0.6 s. |
| `early` | Beside a sound connection, one attempt comes 0.2 s sooner. |
| `once` | A client that cannot ask its kernel makes no attempt beside one that has been accepted. |
| `wait` | Such a client makes none until a request has gone unanswered for a second. |

## In the simulator

This many of ten idle holders lost their lock to a partition of 0.99 s, by round trip.

| rule | 160 ms | 190 ms | 220 ms | 260 ms | 300 ms | 400 ms |
| --- | --- | --- | --- | --- | --- | --- |
| as it is | 0 | 2 | 9 | 10 | 9 | 10 |
| `far` | 0 | 2 | 6 | 5 | 6 | 7 |
| `hello` | 0 | 0 | 9 | 10 | 9 | 10 |
| both | 0 | 0 | 0 | 6 | 6 | 9 |

This many lost theirs when all were cut off for 0.9 s from an owner that needs 2 ms for a connection. The connections that they made are in brackets.

| rule | of 150 | of 200 | of 300 |
| --- | --- | --- | --- |
| as it is | 145 (373) | 200 (2,007) | 300 (2,056) |
| `hello` | 0 (166) | 0 (220) | 300 (492) |
| `hold200` | 0 (187) | 193 (291) | 300 (1,050) |
| `hold1000` | 0 (166) | 0 (220) | 300 (333) |
| `always` | 0 (373) | 200 (2,007) | 300 (2,056) |
| `always`, `hold200` | 0 (187) | 0 (291) | 299 (1,050) |
| `always`, `hello`, `far` | 0 (166) | 0 (220) | 46 (492) |

## On real processes

The connections of 20 idle holders died beyond a proxy, twice over. Either new dials then took 0.5 s, or they led nowhere for 0.95 s. The table has how many of the 40 were aborted.
Its last column has the dials of ten clients whose owner paused for 2 s. Each pair is for bare connections, and for wrapped ones.

| rule | a slow dial | a break | dials in a pause |
| --- | --- | --- | --- |
| as it is | 40, 0 | 0, 0 | 20, 30 |
| `hello` | 40, 0 | **7**, 0 | 20, 29 |
| `unseen` | 0, 0 | 0, 0 | **30**, 30 |
| `early` | 15, 0 | 0, 0 | **30**, 30 |
| `once` | 40, 0 | 0, **40** | 20, 10 |
| `wait` | 40, **40** | 0, 0 | 20, 20 |
| `always` | 0, 0 | 0, 0 | 20, 30 |
| `always`, `wait` | 0, 0 | 0, 0 | 20, 20 |

One more dial each looks cheap, and is not. On [the thin path](dial-storms.md#trials), 200 clients ran `rough-night --rate 500 --rows 100000 --tables 1 --keys 2 --key-skew 0 --fault outside`, and a single node was stopped for a second.
The settlement had not finished taking its keys, and even the present rules do not always bring it through that.

| rule | runs in which the settlement failed | connections asked for |
| --- | --- | --- |
| as it is | 2 of 4 | 99 to 146, and once 2,409 |
| `unseen` | 3 of 3 | 1,609 to 5,021 |
| `early` | 3 of 3 | 1,591 to 2,219 |
| `unseen`, `once` | 3 of 3 | 3,147 to 4,220 |
| `unseen`, `wait` | 0 of 3 | 95 to 127 |

## Why none was kept

- **`always` with `wait`** lost no lock behind the proxy, and adds no dial. But `always` fails at least six tests of `lab/sim/world`. In two a deaf client holds up a healthy one for over 2 s, and rule 12 stands above rule 17.
- **`hello`** takes a connection into use before the node has answered on it. The likely cause of its losses is that one which leads nowhere then holds back the next dial. To send the `HELLO` on every attempt would avoid that, but each `HELLO` fences those before it, so that is another protocol.
- **`hold1000`** is the rule that [was undone before](bugs/a-break-of-all-clients-outlasts-their-leases-where-cpu-is-short.md), and `once` shows again what it costs behind a proxy. `hold200` does not save the 200.
- **`far`** failed none of the simulator's tests of cycles, breaks and leases that were run. But it saves under half, and `StretchedUpTo` is there so that a dead far client's cycles end in time.
- **`unseen`, `early`, `once` and `wait`** trade one fault for another. Until a dial is answered, a paused owner and a dead connection beyond a proxy look the same. The first wants few and late dials, and the second early and repeated ones.
