# Why three checkers missed a lost lock

- **Problem.** At `3df8beb`, `Release` and `Run` returned nil for a lock that another transaction had been granted, if the client's lease was longer than the default. The simulator, `rowlock chaos` and the audit had all passed.
- **Options.** Add the missing rule; or draw the options at random; or do both, and also aim faults at the moment that the bug needs.
- **Choice.** All three, in each checker, and each was then seen to catch the bug.
- **Deciding number.** With only the rule added, the simulator caught it in 5 seeds of 10,000. Now it does in 20 of 500.
- **Status.** It stands.

*The code of what lost.* The checkers that missed it are in 3df8beb. The version with only the rule added has no commit.

## What the bug needed

1. A lease longer than the default, so that a transaction is put in doubt where it would otherwise be aborted.
2. A silence that outlasts that lease, or the shard's owner, with a rival waiting for the lock.
3. `Release` as the very next call. A lock call or `Validate` would have asked the owner, and told the truth.
4. A checker that takes the nil from `Release` for a claim about the past.

| | a longer lease | a silence past it | `Release` comes next | the rule |
| --- | --- | --- | --- | --- |
| the simulator | one client in eight | seldom | seldom | **no** |
| `rowlock chaos` | **never** | | seldom: its long holders all called `Validate` | yes |
| the audit | one client, always 5 s | **never by a client's fault**: the longest took 4 s | seldom: its idle holders called `Validate` | **no** |

So the one checker that had the rule never used the option, and the two that used the option had no rule. Together they looked like full cover.

The simulator and the audit read `Release` by rule 16 alone, as a promise that nothing blocks *afterwards*. Rule 18 also names it among the calls that report a loss.
The audit had once taken a victim's nil for proof that its locks had lasted, and raised an alarm. We mended the audit (`13798f4`), wrote the exception into the documents (`dd4f936`),
and did not ask what else `Release` might be hiding. The history checker had the same exception, with a test that it held.

## What they check and draw now

| | `Err` is not nil once another can be granted the lock | `Release` is not nil after a loss, even for a victim | doubt ends with the lease |
| --- | --- | --- | --- |
| the simulator | at every step, as before | the owner lacked a granted lock before the call | no reply from the shard for a lease, and the transaction lives |
| the history checker | as before | a rival's grant came before the call | `Err` is in doubt a whole lease after a rival's grant |
| the audit | as before | a rival's certain hold began before the call | in doubt, or trusting, 0.3 s after its lease in a silence that lasts longer |

`Validate` was already held to the first column. `Run` returns what `Release` does, and only the audit's scenes call it.

| | leases | other options | what aims at the bug |
| --- | --- | --- | --- |
| the simulator | half of the seeds: 0.5 to 6 s, or an hour | priority, label, timeouts, retry after any abort. It has no TLS and no dialer | a fault strikes between the last call and `Release` |
| `rowlock chaos` | of any three clients, one longer (to 6 s), one default, one shorter | TLS by `WithCerts`, a dialer, priority, label, lock timeout, retry | half of the long holders release without asking |
| the audit | 5 s, two defaults, one from 1.5 to 4 s, one from 0.5 to 1.5 s | TLS by `WithCerts` or `WithTLS`, priority, label, lock timeout, retry. It always has a dialer | slow commits, and the fault `past-lease` |

Each client is judged by its own lease. A longer one excuses only the cycles that its client is on, and in the simulator it must now ride out that client's faults, which before were an excuse after a second.
A shorter one is excused a shorter break. The older tests of `chaos` keep the defaults and their seeds.

## Seeing each one fail

The bug is planted as `a-longer-lease-hides-a-loss`, and its parts as `release-in-doubt` and `endless-doubt`. `late-victim-succeeds` is the victim's exception.

| | with the bug planted | with the fix |
| --- | --- | --- |
| the simulator | 20 of 500 seeds; the parts in 13 of 2,000, 28 of 500 and 58 of 500 | 100,000 seeds, with 7,020 releases after trust had run out: no violation but the false one below |
| `rowlock chaos`, four faults of clients | 4 runs of 6, with seeds whose plans silence a longer lease | 8 runs of 30 faults, three of them with TLS: no violation but the false one below |
| the audit, three `past-lease` faults | 3 runs of 3 by `Release`, two of them by doubt too | 4 runs of 25 to 31 faults, with the public API: none |

All three also caught it when built with the client's code of `3df8beb` itself. Of the two runs of `chaos` that missed it, one had a seed that caught it in four other runs: a client that wakes from a pause may hear
from its owner before its first `Release`. A seed with a partition caught it twice in two runs, but made a bad test: with the fix, its holders may all let go before a rival is granted, and it failed once for want of evidence.
So the test with the pause stays, and `TestALockLostUnderALongerLeaseIsReportedAndTheHistoryShowsIt` stages the case for the recorder and the checker, with nothing left to chance.

## Wrong guesses

- **That the rule and random leases would be enough.** With both, 500 seeds of the simulator did not catch `release-in-doubt`. A fault at a random time finds a transaction in a call, and that call waits for the doubt to end.
  Letting transactions dawdle during any fault caught the whole bug in 7 seeds of 2,000, and striking at the commit in 73. The audit was the same: its new rule caught the bug in one run of three until it had slow commits.
- **That a catch was the right catch.** Against the old client the audit at once found 120 false nils. The five that it printed were all victims, which is the other bug. Only the planted one showed how weak it was.
- **A false alarm in `chaos`.** The lease was written on a file's first tick and forgotten at its second, so a dead client with a lease of 2.3 s was held to 1.5 s. The same history passes with that mended.
- **A false alarm in the simulator,** seed 81700. Its oracle called `Err` from inside the client's callback, which the client forbids. That was harmless while `Err` of an ended transaction only read, and the fix made it act.
  The oracle now reads the cause. With an assertion added, 100,000 seeds showed no other way to that state.
- **The disk faults had never copied a folder under TLS.** The copy stopped at etcd's sockets. `chaos` said so, and the audit ignored the error.

Reading the new rule against the public API found one more case. A victim that fell silent was released by its node, and its own later `Release` succeeded (`TestAVictimThatFallsSilentIsNotToldThatItsLocksLasted`).

## Still not covered

On real processes no lease is longer than 6 s. The history checker's bound on doubt is loose by up to a lease, since it cannot see when the silence began.
Only the simulator checks that a longer lease rides out every fault of its client that it should.
