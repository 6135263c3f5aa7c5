# An `Attach` takes only the revision that it has seen

- **Problem.** [An `Attach` that had been given up could arrive late](bugs/a-late-copy-of-an-attach-takes-the-transaction.md), and take the transaction from its own repeat.
- **Options.** Name the attempt, end it with its caller's lease, take over at the handle's first use, or read first and take conditionally.
- **Choice.** The last. A *revision* is a prepared transaction's id and generation, so each `Attach` that takes it changes that.
- **Deciding number.** A model-run check lost 20 of 20 releases before, and none after. It costs one more round trip, which was not timed, and owners keep nothing new.
- **Status.** It stands.

*The code of what lost.* At c4073806 the home gave the next generation to whichever request came. The other options were only reasoned about.

## How it works

The client asks the home for the id and the generation, and then for the next generation of that id. Owners already refused a generation that is not higher, so they needed no change.
A late first step takes nothing. A late second step is refused if anyone has attached since, and finds nothing if the name has gone to another transaction.
If it comes between the repeat's two steps, the repeat is refused and reads again. Only a caller that still wants the transaction does that, so it wins in the end.

A node cannot know that its caller has given up. So in the public API the caller makes both steps. The node only compares the revision that it is sent, and never acts on its contents.

## What was turned down

| option | why |
| --- | --- |
| A field names the attempt, and the node remembers it | The repeat usually goes to another node. |
| The home remembers the latest attempt | That must be mirrored, and ends with the transaction. A late copy could still take a later one of the same name, as the ledger example makes. |
| The node ends an `Attach` with its caller's lease | The library gives up after 1.5 s, whatever its lease, and a request may already be on its way to the home. |
| The handle's first use takes the transaction | That needs no field. But rule 27.7 promises that the earlier client's trust has ended when `Attach` returns, and recoveries rely on it. |

## Wrong guesses

- "A stream has no late copies" holds within one stream. The repeat goes to another.
- The bug was taken for one of the public API. Two Go clients had it too.
