# One victim, however late a verdict comes

- **Problem.** A transaction can gain keys between being chosen as a victim and hearing of it, and then one cycle got two victims.
- **Options.** Put a second verdict off for longer; always choose the same victim; freeze the weight; or let the victim's client refuse a verdict that it has outgrown.
- **Choice.** The last. Its proof has no time in it.
- **Deciding number.** None: counterexamples decided it. A delay of 200 ms gave two victims in one seed, and one of 1.25 s let a cycle stand for over 2 s in another.
- **Status.** It is replaced by [searchers](searchers.md): a weight is fixed for each call, and no client can refuse a verdict.

*The code of what lost.* The delay of 200 ms is in 9528e6d, and that of 1.25 s in 53b8f07. The other two options were not built.

## The problem

A victim is the member with the fewest keys, and a transaction with several calls out gains keys while it waits. So A can be chosen,
grow before it hears, and close the same cycle through another call; then B is chosen, and both are aborted. [The simulator](simulator.md) found that once in 20,000 seeds.
Three patches had each covered a part of it: a probe's origin kept to its first choice, a different victim was put off for 200 ms, and sweeps left out
every transaction with several calls out. Seed 388836 (at 9528e6d) held a verdict up for 223 ms, and had two victims again.

## Options

1. *Put it off for longer.* 1.25 s (53b8f07) cured that seed, and let a cycle stand over 2 s in seed 70117. No time is right: a verdict can be as late as a lease.
2. *Always choose the same victim for the same members.* If the first cycle was opened by a timeout, the old choice is wrong for the next one. It also does nothing for sweeps. On paper only.
3. *Freeze the weight while any call is out.* Everyone then agrees, but a settlement that had a call waiting when it began counts as empty. That breaks rule 14,
   and `TestACycleAfterAHolderCoarsenedOverTheKey` expects otherwise. On paper only.
4. **The victim's client refuses a verdict that names a weight it has outgrown**, and asks again. Chosen. That client is the one place that knows
   every weight the transaction has shown, and whether it has been aborted. The proof is five lines, in `internal/core/deadlock/doc.go`, and has no time in it.

All three patches went, and sweeps now see transactions that wait in several places.

## What it needed besides

Alone, option 4 never breaks a cycle whose members keep gaining keys: every verdict is out of date when it arrives. With `pinFor` at 0, all four rings of
`TestMembersThatKeepGainingKeysCannotOutgrowEveryVerdict` stand. So after a refusal the transaction shows one weight for 2 s.

## What it costs

Only transactions that gain keys while another call waits pay anything.

- A second search. Virtual times at a round trip of 10 ms, with every member gaining a key each round trip (`go test ./lab/sim/world -v -run Outgrow`):

  | members | 2 | 3 | 8 | 50 |
  | --- | --- | --- | --- | --- |
  | before | 60 ms | 90 ms | 240 ms | 1,500 ms |
  | now | 101 ms | 171 ms | 462 ms | 441 ms, by a sweep |
- The call that asks again goes to the back of its queue, and its owner's list of deadlocks has an entry whose victim lived.
- For 2 s after a refusal, the keys that it gains do not protect the calls that it had begun by then. [That has since been narrowed](bugs/a-settlement-lost-to-a-short-transaction.md).

`TestAVerdictThatIsHeldUpMakesNoSecondVictim` has two victims before this change. The oracle times a cycle across a refusal, so asking again buys no time.
