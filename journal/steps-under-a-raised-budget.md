# Under a raised budget, a step looks at records and not at keys

- **Problem.** With 3 million exact text keys, a rollback of upgrades and a replacement that keeps gaps each stopped a shard for 4 s.
- **Options.** A cap on the budget; doing such a request in slices; or keeping enough in each record to spare the look at its keys.
- **Choice.** The last. A record keeps its gain in the count of keys, and gaps are chosen from a sample and then found by binary searches.
- **Deciding number.** A rollback of 100,000 upgrades did over 20 million units of work, and now does under 100,000.
- **Status.** It stands. [Other steps still grow with the keys](bugs/some-steps-still-grow-with-one-transaction.md).

*The code of what lost.* The earlier count and the radix sort are in `e3ee674e`. The other options were weighed, and not built.

A cap would refuse settings that users have stored. Slices would bound every step, but an owner would have to hold back the transaction's later requests, and a standby replays each change in one step.

**Wrong guesses.** The sort was taken for the whole cost of keeping gaps. For 1.5 million keys, sampling alone brought 88 million units of work down to only 52 million.
Most of the rest was testing each key against the new ranges, which cover it by construction; without that it was 12 million.
Halving the number of gaps after each try that cost too much still wasted several tries, so the number is now estimated from the first.
