// Package locktable holds the locks of one shard: who holds what, who waits, when keys are coarsened into a range,
// and what all that costs in memory. It does no I/O, reads no clock and takes no mutex, and the same steps always
// give the same answers. "Rule N" is a rule of the contract.
//
// # The parts
//
//	Txn ── holding (one for each table) ── claims ─────────► table.held
//	 └──── call (waiting) ──┬── its need ──────────────────► table.wanted
//	                        ├── its need inside its window ► table.reserved
//	                        └── parked on one held claim, or on one earlier call
//
// A claim is some keys or one range, in one mode; it comes and goes whole. An index finds claims by key. Read
// lock.go first, then plan.go (what a call needs), obstacle.go (whether it must wait) and queue.go (how it waits).
//
// Steps are short. Release marks claims as dropped and wakes calls, and no more; [Shard.Work] looks at the
// woken calls and tidies the indexes, a slice at a time, with other requests served in between.
//
// # Who is granted
//
//  1. A call stores only what it asked for. Its need is worked out each time it is looked at, from what its
//     transaction holds then: the keys or the range that it lacks, and the replacement if these would pass the
//     budget. A grant carries out that plan in the same step, so no plan is ever stale.
//  2. A call is granted when no other transaction holds anything in conflict with its need, and no earlier call of
//     another transaction reserves anything in conflict with it. A call that needs nothing is granted at once.
//  3. A waiting call reserves its need. So later calls cannot keep taking its keys in turn, and it is granted once
//     the holders and the calls that came before it have gone. One that joins a crowded table reserves its keys
//     one by one, as each stops it, which comes to the same in the end and makes no convoy.
//  4. But a call that a range blocks, held or awaited, is confined: it reserves only inside that range, its window.
//     Otherwise a settlement would hold up every key that anyone asked for together with one of its own. Several
//     ranges leave it what they have in common, and a call behind a confined call gets that call's window.
//     It keeps its age throughout.
//  5. A call passes an earlier one that waits for its own transaction anyway. An upgrade is the usual case.
//  6. A call that has been told to [Shard.Pass] ignores all reservations.
//
// With a budget of 3:
//
//	H locks 3          granted
//	A locks 1 2 8 9    needs [1, 9], reserves it, and is parked on H's claim
//	B locks 5 20       is parked on A's call and confined to [1, 9], so reserves only 5
//	C locks 20         granted
//	H releases         A is granted [1, 9]; B is looked at, and parked on that claim
//
// # No wake-up is missed
//
// Each waiting call stands in exactly one line: that of a held claim, that of an earlier call, the herd, or Work's. Suppose
// that there is no herd, and Work has nothing to do. We show that no call can be granted. At its last look a call c found an obstacle o in
// conflict with its need, and was parked on it. For c to be grantable since, one of these must have happened:
//
//   - o, a held claim, went. Only drop ends a claim, and it wakes the claim's line, unless that has joined the herd. The one exception is an exclusive
//     range that a wider one replaces: its line moves to the wider range, which is an obstacle to them all.
//   - o, an earlier call, stopped reserving the key. Only reserve and withdraw change a reservation, and both wake
//     the call's followers.
//   - The need of c changed, or its transaction came to block o. Either that transaction gained or lost something,
//     and grant and Rollback wake its calls (grant skips those that stay exact and wait for a holder, whose key it
//     cannot have gained); or the need of o changed, and reserve woke its followers.
//   - c was told to pass, which wakes it.
//
// In each case c was in Work's line after the change, so its last look came later, which is a contradiction. (New
// limits change a need too, and apply from the next look: until then the call waits as the old ones said.)
//
// Rule 10 needs one more wake-up: a range that appears over a waiting call must confine it. So grant and reserve
// wake those who want keys in a new range. They skip calls whose window already lies in an exclusive range, since a
// reservation there holds up nobody who is not held up anyway. A confined call is parked on the cause of its window,
// so it is looked at when that goes.
//
// # No cycle is hidden
//
// A [Walk] reads a call's blockers off the held claims, so it misses no holder however late it came. A call with
// no such edge is parked on an earlier call. Ages fall along that chain, so it ends, at a call that has such edges,
// and the walk reports those as soft. If they lead back to the call's own transaction, the cycle is one of queue order
// alone, and the call passes.
package locktable
