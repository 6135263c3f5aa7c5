# The checker learns shared transactions, scattered settlements and `ReleaseLater`

- **Problem.** `lab/outside` never called `BeginShared`, `ReleaseLater`, `TryLockRange`, `SetLockTimeout` or `SetTable`. It had no adaptive table, and it did not compare the fences of a range in a sharded table. [Earlier checks](new-calls-checked-from-outside.md) of those were not kept.
- **Options.** For a settlement of 200,000 exact keys: a claim for each key, as other transactions have; claims for a sample; or a rival that keeps trying every key, judged apart.
- **Choice.** The rival. It was the only one built: the first would swamp the judge's index, and the second misses the loss of a few keys. The members of a shared transaction are recorded apart, and each vouches for the locks of all.
- **Deciding number.** With the node's wait for its workers taken out (`outwait` returns at once), the scenario `shared` found 293 breaches of P161. With the real node it found none in three runs.
- **Status.** It stands. These were model-run checks on two shared cores, so they say little about times.

## What was run

| run | result |
| --- | --- |
| `shared`: plain, with TLS, and under the quick lease | P161 and P162 held, with about 3,500 and 400 pieces of evidence |
| `scattered`: twice plain, and once under the quick lease | P163 and P164 held, with about 4,000 and 3,500. P102, and P63 in the last run, held too |
| `calm`, `memory`, `disasters`, `idle`, and `etcd` with TLS, at loads of 0.15 to 0.2 | No breach of safety. The cores were full, so there were many refusals and lost leases. The checker as it was before had those in `calm` too |
| `-wrong`, in `calm` and `scattered` | P63, P115, P161 to P164 and P166 each failed. No single run on those cores noticed every kind of cheating |

The new loads are part of the usual ones, so most scenarios have them. The settlement's table now has its fixed budget by name, so that no verdict depends on the cluster's default.

## Wrong guesses

- The first P164 wanted a run of integers to be one range after every call past 10,000 keys. By rule 7.1 the keys gather again until they pass the budget, and the product was right.
- P29 counted a worker's entries alone. They are those of all members, so it no longer judges shared transactions.

## Seen on full cores, and not traced to the end

- **With TLS, 3 s of resets of everyone's connections let all leases lapse for up to 6.6 s,** and aborted 20 transactions. The nodes logged that they limited each other's handshakes. A node with under eight cores does one handshake at a time, and peers wait in the same turns as clients. The run with the planted fault also had TLS and resets, and aborted nobody for them.
- Two victims failed P40. Their cycles seem to have run through the granted part of a call that spans shards, during a drain and after a restore. Rule 2.4 allows that of a client that is 200 ms late, which the record cannot show.
- The client with a lease of 0.5 s lost it twice in `scattered` while a coordinator restarted, with no stall of 100 ms in any client. The one time that was read, two nodes were logging that they slowed their callers. [That has been seen before](bugs/sightings-that-have-no-cause.md).
