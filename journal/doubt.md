# Doubt: a release waits for the owner's answer

- **Problem.** Under a lease longer than the default, `Release` and `Run` returned nil for a transaction whose lock another had been granted.
- **Options.** Have the answer to a release say whether the locks were there, or hold the release back until the owner has answered the doubt.
- **Choice.** Hold it back, and abort a transaction that is still in doubt when its own lease ends.
- **Deciding number.** No measurement decided it, but a counterexample did: an answer that is lost cannot be given twice.
- **Status.** It stands.

*The code of what lost.* The code with the bug is in 3df8beb. The other option was not built.

## How it happened

A client trusts an owner for at most 2 s of silence. With a longer lease it then asked the owner whether the locks were kept, and was *in doubt* meanwhile.
`Release` threw that question away with the transaction's other requests, and a release is acknowledged whether or not there was anything to release.
The default lease is shorter than 2 s, so there it aborted at once, by a special case. [Why no checker saw it](missing-a-lost-lock.md) is another story.

## The options

1. *The release's answer names the record that it ended.* That saves a round trip. But if the answer is lost, the release is sent again and finds no record,
   and a transaction that kept its locks to the end is told that it lost them. After a commit, that is the worst time for a false alarm. Not built.
2. *Send the question and the release together.* The same, when both answers are lost. Not built.
3. *Send the release when the question has been answered.* It costs a round trip, and only in doubt. **Chosen.**

The special case for long leases has gone. A client now knows two instants of each shard: the end of the owner's promise, and the end of its own lease.
It is in doubt between them, whatever the lease, which is what shorter promises from owners need.

"Doubt that outlasts its own lease" could also mean a doubt that has lasted a whole lease. We count the lease from its last renewal instead,
so that `Done` closes before the owner gives a cut-off client's locks to anyone else.

## What came with it

- A deadlock's victim that had not released within its grace got nil from `Release` too. It has lost its locks by then, so it now gets `ErrAborted`.
- A call at a silent shard where the transaction holds locks used to fail after 1.25 s. It now waits for as long as the lease, since the transaction can do nothing without those locks.
  Under a long lease, that delays a cycle through the call by as much.
