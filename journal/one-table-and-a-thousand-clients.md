# One busy table, and a thousand clients

- **Problem.** One table on eight one-core nodes had a p99 of 0.7 to 1 s at 50,000 transactions a second, and refused up to 13% at 100,000. That was not traced.
- **Options.** None yet.
- **Choice.** None yet.
- **Deciding number.** None yet.
- **Status.** The runs are still to be made.

## The questions for separate machines

One machine cannot answer these, since an owner there is never full of packets.

1. Where does that time go, and is anybody refused before the relays have come? The smallest cluster that answers has those eight nodes, a coordinator and six machines for the clients.
2. What rate of `ledger` do 64 cores of lock nodes carry from 1,000 clients, and what gives way first?
