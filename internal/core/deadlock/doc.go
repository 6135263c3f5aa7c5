// Package deadlock finds cycles of waiting transactions by sending probes along them, and when those are too slow,
// by a sweep of all owners. It does no I/O.
//
// No edge is ever stored. A probe alternates between a transaction's client, which knows where the
// transaction waits (Tracker), and those owners, which read who blocks it off their lock tables (Relay):
//
//	client of A --> owner where A waits --> client of B, who holds it --> owner where B waits --> ...
//
// # Search
//
// An owner notifies a holder that blocks someone, and if that one waits too it starts a probe. There are two kinds:
//
//   - A fresh probe follows a wait that has lasted a few milliseconds, or a FORK. It only saves time, so it goes no further than 16 hops.
//   - A periodic probe follows the blocking notice of each round, and goes all the way. Each transaction has a random rank, and such a probe
//     only passes through lower ranks, so a ring of n costs about n·ln n hops and only its top member finds it.
//
// A probe has a fixed size: it carries the weakest member so far, and leaves a back pointer at each client that
// says by which edge it came.
//
// A call that spans shards has a part in each, with edges of its own. An edge to a part that can still be given back is soft.
//
// # Confirmation
//
// A probe that comes home goes back along its back pointers, and each owner checks that the same call still faces
// the same holder under the same stamp. After a full lap it goes on to the victim's edge, whose owner fails
// the call. If the path crossed a soft edge (a place in a queue) it only goes back that far, and the owner
// lets that call pass. That is always safe, so nothing is checked on the way.
//
// A cycle of two inside one shard, such as a double upgrade, needs no search: its owner sees both edges at once,
// and breaks it as soon as both clients have said that their calls still wait (Pair, RollCall).
//
// # Sweeps
//
// Probes need no central node, but a ring costs them a round trip for each member, and a tangle the square of its size.
// A Sweep takes a few round trips whatever it finds, but it costs every owner something, and needs them to reach one node.
// An owner asks for one when a probe suggests it (CallsForSweep), when a waiter has more edges than one step reads,
// or when the Allowance that caps its probes runs out. The first owner that answers leads it, in three steps:
//
//  1. It gathers the edges and weights of the waiting calls, and chooses a victim for each cycle (graph.cyclesSparing).
//  2. It has the edges of those cycles checked again. Their owners ask the clients whether the calls still wait (RollCall).
//  3. For each cycle that stood, it tells the victim's owner, which fails the call if its edge stands even then.
//
// A cycle through a soft edge ends with a pass instead. A sweep leaves out owners that are silent, and calls that are alone.
//
// No probe passes a client that has failed. The default lease ends its cycles in time. If it has a longer one, its owners
// ask for sweeps, in which its calls count without a roll call, and rank above all others (Silent).
// It cannot give a part back, so those sweeps take an edge to one for hard.
//
// A range can wait for 100,000 holders, of which hardly any wait themselves. Step 1 reads only the first few hundred edges
// of such a waiter. Afterwards the three steps are taken again, with its edges to just those that were found to wait.
//
// # Why every victim was on a real cycle
//
// Each edge was seen in the search and again in the confirmation. Call ids are never reused, and a stamp
// changes whenever an edge may have lapsed, so each edge stood all the time between its two sightings. Every
// first sighting came before the probe's return to its origin, and every second one after it. So at that
// instant all the edges stood together. In a sweep it is the instant between steps 1 and 2: a late answer
// to step 1 is not read. Owners never report an edge from a transaction to itself.
//
// A call can return before its owner knows. But after that instant each client passes on the confirmation, answers the
// roll call or accepts the verdict, and does so only for a call that has not returned. Rule 13 has the one exception.
// A slow client's answer comes after its sweep has ended. It counts in a later one that finds the same edges under the same stamps,
// and the instant is then that of the earliest sweep whose roll call counts.
//
// # Why a cycle has one victim
//
// Any number of probes, pairs and sweeps may find the same members, through the same calls or others, and their verdicts
// may be held up for any time. Each chooses the weakest by weights that the members' clients have shown, and a shown
// weight never falls. A client accepts a verdict only if it names the weight that the transaction shows at that moment,
// which is then the last and greatest that it ever shows.
//
// Suppose that A and B both accept one, at last weights a and b. Whoever chose A saw B as stronger, and at no more than b,
// so a < b. Likewise b < a. No two transactions weigh the same, so that cannot be.
// A silent member is outside this order, so its owner refuses verdicts on it for the same members until the one in its place
// can no longer be taken, and its client refuses one that has been under way for the default lease.
//
// A transaction that has outgrown a verdict asks again, from the back of the queue. It then shows one weight for 2 s,
// so it cannot outgrow the next, unless that is for a call that it began when it was already heavier. It also refuses
// a verdict on that weight if it has more than doubled since, or, up to three times, if the cycle has other members.
// Beside a burst of its own it asks under the old id, as it does if a verdict is lost. An edge of that call can then be out of the
// lock table for a round trip between its two sightings, but the call has not returned meanwhile.
//
// # Why every cycle is broken in time
//
// The top member of a standing cycle blocks someone, so it is notified every round. It starts a probe every half second,
// or every second behind a long chain, and that passes all the other members.
// Back pointers cut off only paths to where the probe has already been by a way at least as hard.
// So it comes home, round this cycle or another through the top member, and that one is broken. The probe and
// its confirmation use just the links that renew the leases of the cycle's own locks and calls: if they cannot
// get round, one of those leases runs out, and that ends the cycle. A client that connects again just in time
// has missed probes, so each of its transactions answers its next blocking notice with a fresh one too.
//
// That holds while the caps allow: an owner's Allowance, and the number of probes that a client starts at each tick.
// A probe that meets either waits its turn, and a sweep follows within half a second. A sweep also follows a periodic probe
// that comes upon a chain of old waits, in case its other hops are slow, as on a network that loses packets.
// So it does any search that comes on an overloaded link, where each hop waits its turn.
// A probe that multiplies is dropped, and a sweep asked for, if it is for a client that is hundreds of probes behind, or late with a roll call.
// Sweeps go on until one finds nothing, and each leaves no cycle among the edges that it gathered and saw again.
// What no sweep can see (members on owners that cannot reach its leader) is left to the probes, shortest first.
// A tangle of thousands or a long ring of that kind can outlast the 2 s.
package deadlock
