# Calls at a limit: admit them together, and let the client keep what a range displaces

- **Problem.** Six wrong answers came from calls that met a limit or coarsened: a limit passed, a false `ErrLimit`, and four ways to leave a range. The simulator found one, a check from outside another, and reading the rest.
- **Options.** Calls near a limit take turns within their transaction. Or the owner keeps room for waiting calls. Or the client remembers every key. Or the client admits a call only if it fits together with the open ones.
- **Choice.** The last, which sharded tables had already. It now serves whole tables too, while a call that spans tables coarsens.
- **Deciding number.** It adds no round trip away from the limit, and no call waits for another's keys. Seven new scenes fail before it and pass with it.
- **Status.** It stands for sharded tables, and is [replaced](each-owner-judges-its-part.md) for whole ones.

*The code of what lost.* The other options were worked through on paper only. The recount that merged in one step, and the range that absorbed at once, are at 2b190962. The count that took all calls as one is at 6192f7f9.

## The rule

A coarsened range cannot be given back. So a call may coarsen only once its outcome no longer depends on a limit, or on a choice that a repeat could make otherwise.

- A call that spans tables first keeps its room in each. An answer says how much room there is, and the client adds up the sharing keys that its calls name. While that sum fits, nothing else happens.
  Beyond it, a new call is counted together with the open ones by one PEEK. So the call that is refused is always one that has changed nothing.
- `LockAvailable` coarsens only for keys that its client has named, and does not fail for a limit afterwards.

## A wrong guess: if all fit together, each fits

The first count of a whole table asked whether all open calls would fit if they were granted as one. That is right for a sharded table, but coarsening is not monotonic.
A call that waits, or fails, may be the one whose keys widen a range over the others' shared keys. And the weaker writing mode may be coarsened first, and stick out of the stronger one's range.
The simulator passed 34,000 seeds, and then found each of those once.

So the count now takes only what no order can change: the sharing locks outside the coarsened ranges that there are, and a range in each writing mode.
It refused calls that would have fitted. Those [now wait](undecided-calls.md) until the others are decided.

## Why not the others

**Taking turns** is the least code, and shadows would keep cycles visible. But the call whose turn it is can wait for another transaction for minutes.
A call for a free key would then wait for a range that it lies outside (rule 10.1), and a `TryLock` for another transaction (rule 4.5).

**Room kept at the owner** needs the call to be there all the time. It is not: between a refusal and its wait, after a break, and after a move, an earlier call's repeat can come first.

**A client that remembers its keys** needs no PEEK. But it pays for each key of each call, and behind the public API that memory is a node's.

## A range at the very limit

A range over shared keys is what `ErrLimit` advises, so it must be granted at the limit. It may not absorb those keys until its call has succeeded, and both together pass the bound.
That was recorded as impossible, and the first plan here was to refuse the range. But the range needs the room of only two entries, and the owner need not be the one to remember them.
It refuses the range and names the two. The client asks again with them, and sends them along with its UNDO. A move needs nothing new for that.

## What was hoped, and not reached

The aim was one rule that deletes code. The client and the store grew by about 450 lines: the merge in slices, the room, and the displacing. The oracle lost three excuses.
