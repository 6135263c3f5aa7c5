# Who owns memory that is used again

- **Problem.** Requests kept pointers into pooled calls. [An `Unlock` freed the wrong key](bugs/an-unlock-that-timed-out-freed-another-key.md), and [a count crashed a node](bugs/a-count-read-the-keys-of-a-recycled-call.md). A million seeds had shown neither.
- **Options.** Copy the keys in the two places that keep them. Pack them into a chunk that is only ever appended to. Or give each call's keys memory of their own.
- **Choice.** Memory of their own, written once. Buffers of messages and pooled calls are overwritten as soon as they are recycled, and the simulator recycles calls too.
- **Deciding number.** A short transaction costs the holder about 1.1 µs more, of 12 to 18 µs for the whole of one.
- **Status.** It stands.

*The code of what lost.* The inline buffer is `holder/pack.go` at `e3ee674e`. The other two options were only weighed.

## The options

To copy where keys are kept mends two places, and leaves the third to be forgotten. A call can also have millions of keys, which no step may copy.
A chunk that is only appended to would save most allocations under the same rule. But one pending UNDO would pin a chunk, and it is a mechanism more.

## The cost

Old and new ran alternately on four cores of a busy machine. The new figures include the overwriting and the check of each request's length.

| benchmark | at `e3ee674e` | now |
| --- | --- | --- |
| `BenchmarkShortTransaction` in `internal/core/holder`, µs | 3.4, 3.8, 3.8, 3.6 | 4.9, 4.8, 4.5, 4.8 |
| its garbage | none | 328 bytes in 2 objects |
| the one in `clustertest`, against real nodes, µs | 37.4, 18.1, 12.3 | 18.5, 18.2, 12.4 |
| its garbage | 147 bytes in 1 object | 211 bytes in 3 |

The second is too noisy to show a difference. A stream's `lock` also allocates its list of keys now, which was not timed.

## All that is used again

This is from a model-run reading of the code. It found no third bug.

| memory | who may use it, and until when | what catches a mistake |
| --- | --- | --- |
| a call's packed keys | anybody, for ever | they are never written again |
| a pooled call, with its parts and frames | the holder until it hands the call back, and then the caller until `Free` | `Trim` wipes it, and leaves an error as its outcome |
| the holder's branches and requests | the holder, until it forgets them. A lookahead and `Call.absent` keep pointers longer, and check what they find | they are zeroed |
| a transaction's state | whoever has borrowed it. It is recycled only with no borrower, and once the holder says that it is spent | it is zeroed |
| a connection's read buffer: requests, a standby's batches, a relay's frames | the handler, until the next read. Replies are decoded into copies | the next read overwrites the last message. The simulator clears each after its step |
| write buffers, and a trunk's frame | the writer, until the write returns. The socket copies what the kernel does not take | a write buffer is then overwritten |
| an owner's scratch reply, request, keys and ranges | the present step. A reply that waits for a standby is cloned | the next request overwrites them, in the simulator too |
| the lock table's branches, holdings, records and waits | the table. A pointer to a branch or a wait that can outlast it comes with a serial number | the simulator and the naive model run the same pools |
| a stream's batch | its handler, until that returns | it is overwritten |
| a stream's decoder | `takeOne`, until it returns. Only the command, its integers, and its begin, lock and release are reused | the messages are zeroed |
| a stream's commands | the stream, until the answer. One that a timer or a `cancel` has seen is never recycled | they are zeroed |

One reuse was deleted although no bug was known. All the calls of a stream shared one array of keys, which stayed in their requests. That was safe only because a whole table's grant happens not to read them.

## Fields that outlive a reuse

[A record kept a field that had been added later](bugs/a-recycled-record-made-an-open-range-final.md). Another model then read the pools field by field, and found no second bug. A record now gets a whole fresh value.

These are still reset by name, so a new field must be added to their reset: the store's holdings, tables, thin grants and plan, the lock table's holdings and waits, a driver's call, and an owner's run.
A wait's `queued` is cleared only if it was charged. A temporary check found it clean at every reuse, and a holding's lines too, through the tests of the lock table and the simulator.
Two fields do keep old values, harmlessly: `Wait.plannedAt` until the wait is planned, and `review.next`, which only says where a round of all the waits begins.

## Overwriting in every build

A build tag would keep the cost out of production. But the tests of whole clusters run the real binary, and to overwrite a message that is in the cache is one more short copy.
The filling is not zeros, since those are a valid list of integer keys.

## Wrong guesses

- The stream's `prepare` and `attach` read their requests in a goroutine, after the decoder is reset, which looked like the same bug. It is not: the decoder allocates those, and copies their strings. `TestAPrepareAndAnAttachOutliveTheDecoderAndTheirBatch` keeps it so.
- Recycling calls in the simulator, and cancelling some before they leave, seemed enough. With the bug planted, three variants of that showed a lost lock only at seeds 307, 3,840 and 4,793, since the stray key must be one that is held. The oracle now checks the keys of each UNDO as it leaves, and seed 3 fails.
- To cancel unsent calls in every seed changed the course of the one that shows a known issue, and so hid that. It is done in the odd seeds.
