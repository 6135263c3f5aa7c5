# One connection for all owners

## The questions for separate machines

One machine shows how many packets a payment takes. It cannot show what a full machine makes of them, since its own cost a tenth as much.
The smallest cluster that can is the target's: 63 cores of lock nodes, and enough machines for 1,000 clients.

1. What rate of `ledger` holds with all four tables on one owner, with one connection to a relay, and through the public API?
2. What gives way first, with and without settlements?
3. What does the kill of the busiest owner cost at the highest rate that holds?
