// Package deadlock finds cycles of waiting transactions by sending probes along them. It does no I/O.
//
// No edge is ever stored. A probe alternates between a transaction's client, which knows where the
// transaction waits (Tracker), and those owners, which read who blocks it off their lock tables (Relay):
//
//	client of A --> owner where A waits --> client of B, who holds it --> owner where B waits --> ...
//
// # Search
//
// An owner nudges a holder when a call has waited for it a few milliseconds, and again every round.
// A nudged transaction that waits too starts a probe. Each transaction has a random rank, and a probe only
// passes through lower ranks, so a ring of n costs about n·ln n hops and only its top member finds it.
// A fresh probe that meets a higher rank makes that one start its own, so that nobody waits for a round.
// A probe has a fixed size: it carries the weakest member so far, and leaves a crumb at each client that
// says by which edge it came.
//
// # Confirmation
//
// A probe that comes home goes back along its crumbs, and each owner checks that the same call still faces
// the same holder under the same stamp. After a full lap it goes on to the victim's edge, whose owner fails
// the call. If the path crossed a soft edge (a place in a queue) it only goes back that far, and the owner
// lets that call pass.
//
// A cycle of two inside one shard, such as a double upgrade, needs neither pass: its owner sees both edges at once,
// and breaks it in the step that closes it (Pair).
//
// # Why every victim was on a real cycle
//
// Each edge was seen in the search and again in the confirmation. Call ids are never reused, and a stamp
// changes whenever an edge may have lapsed, so each edge stood all the time between its two sightings. Every
// first sighting came before the probe's return to its origin, and every second one after it. So at that
// instant all the edges stood together. Owners never report an edge from a transaction to itself.
//
// # Why a cycle has one victim
//
// Only the member of top rank finds it, and that one keeps to the victim that it first chose for those calls,
// even if weights have changed since. A call can fail only once. If the same members are found through other calls,
// a different victim is put off until the first has had time to hear.
//
// # Why every cycle is broken in time
//
// The top member of a standing cycle blocks someone, so it is nudged every round, and its probe passes all the
// other members. Crumbs cut off only paths to where the probe has already been by a way at least as hard.
// So it comes home, round this cycle or another through the top member, and that one is broken. The probe and
// its confirmation use just the links that renew the leases of the cycle's own locks and calls: if they cannot
// get round, one of those leases runs out, and that ends the cycle.
package deadlock
