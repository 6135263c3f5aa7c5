// Package locktable holds the locks of one shard: who holds what, who waits, when keys are coarsened into a range,
// and what all that costs in memory. It does no I/O, reads no clock and takes no mutex, and the same steps always
// give the same answers. "Rule N" is a rule of the contract.
//
// # The parts
//
//	Txn ── holding (one for each table) ── claims ─────────► table.held
//	 └──── call (waiting) ──┬── its need ──────────────────► table.wanted, or table.inTails
//	                        ├── its need inside its scope ► table.reserved
//	                        └── parked on one held claim or one other call, or kept outside the table's gate
//
// A claim is some keys or one range, in one mode. For each mode, an index finds claims by key. Read
// lock.go first, then plan.go (what a call needs), obstacle.go (whether it must wait) and queue.go (how it waits).
// Then order.go (who goes first), long.go (waits that will last), admission.go (who is let in) and tail.go (very long queues).
// provisional.go is about calls that are only one part of what a client asks for, and revocable.go about
// grants of which a caller may never hear. counted.go is about thousands of those at once.
//
// Steps are short. Release marks claims as dropped and wakes calls, and no more; [Shard.Work] looks at the
// woken calls and tidies the indexes, a slice at a time, with other requests served in between. A [Walk] over
// a waiter's edges goes in slices too, and so do a large [Shard.Rollback] and the end of a large transaction ([Shard.Dismantle]).
//
// # Modes and coarsening
//
// [keyspace.Mode] alone says which modes conflict, and which of them write. A key that is upgraded has a record in each
// of its modes, so that a rollback need only drop the later ones, and it counts once, in its strongest (tally.go).
// A call that would pass the budget replaces all of one writing mode with a range in that mode: the mode with the more
// entries, and both if that is not enough. A range absorbs the weaker locks inside it, and the stronger stay exact.
//
// # Who is granted
//
// A transaction is a holder if it holds locks anywhere, or has several calls out. Otherwise it is a newcomer.
// One whose earlier calls have left it nothing is empty-handed: a holder to the gates, and a newcomer under rules 3 to 5.
// So is the first part of a call whose other parts are all that makes its transaction a holder.
//
//  1. A call stores only what it asked for. Its need is worked out each time it is looked at, from what its
//     transaction holds then: the keys or the range that it lacks, and the replacement if these would pass the
//     budget. A grant carries out that plan in the same step, so no plan is ever stale.
//  2. A call is granted when no other transaction holds anything in conflict with its need, and no reservation
//     of another transaction that binds it is in conflict with it. A call that needs nothing is granted at once.
//  3. A waiting call reserves its need, and that binds later calls. So they cannot keep taking its keys in turn.
//     A newcomer that joins a crowded table reserves its keys one by one, as each stops it, which comes to the same
//     in the end and makes no convoy. One that comes to a very long queue waits in its tail, and reserves nothing until it is at the front.
//  4. Holders go first, since others may be waiting for what they hold. Their calls are bound only by replacements
//     and by overdue calls, but a replacement itself keeps its turn. While a holder's call for exact keys is parked on
//     a held claim, it binds earlier newcomers too.
//  5. Each grant that passes others counts against the oldest of them at each key, and the oldest range. After 64 that call is overdue:
//     it reserves all that it needs, binds every later call, and goes first itself. An upgrade is overdue from the start.
//  6. A call that a range blocks, held or awaited and not passed, is confined: it reserves only inside that range, its scope.
//     Otherwise a settlement would hold up every key that anyone asked for together with one of its own. Several
//     ranges leave it what they have in common, and a call behind a confined call gets that call's scope.
//     It keeps its age throughout. Inside a writing range it reserves in no stronger mode than the range's, so a foreign-key
//     check that passes a settlement also passes the deletes that wait for it.
//     Once 16 later ranges have passed it, it is starved. Later calls for ranges then wait for all that it needs, and reserve
//     nothing meanwhile, unless a coarsened range is what confines it, or it is stuck and rule 7 has not ended.
//  7. A call is stuck if the holder that it is parked on will be slow to let go (see [State]), or if the call that it is
//     parked on is stuck. Its scope is then the one key that stops it, until three slow holders have followed one another
//     while it was parked on no earlier call.
//     If an awaited range was in its way too, rule 6 may forbid that key, and it reserves nothing while that holder stays.
//     Afterwards, until it is overdue, it is looked at after the others that are woken with it. If it is for a range in
//     a sharing mode, it also gives way to holders' calls as a newcomer does under rule 4.
//  8. A newcomer first passes the table's gate, which keeps it outside while the table is jammed (admission.go).
//  9. A call passes one that waits for its own transaction anyway. An upgrade is the usual case.
//     A call that has been told to [Shard.Pass] ignores all reservations. A part that steps aside for it keeps its age, is overdue,
//     and is parked on that call for as long as that is parked on a holder who is not slow.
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
// Each waiting call stands in exactly one line: that of a held claim, another call's followers, companions or tail, a gate's,
// the wake queue, or Work's. (One that awaits its client's answer is woken by that: see question.go.) Suppose that there is no wake queue, and Work has nothing to do. We show that no call inside can be granted.
// A companion needs the key at which a holder stops the call that it accompanies, and is woken in its turn when that is no longer so.
// The same goes for a call in a tail, and the key that its leader waits for.
// So take any other call. At its last look a call c found an obstacle o in
// conflict with its need, and was parked on it. For c to be grantable since, one of these must have happened:
//
//   - o, a held claim, went. Only drop ends a claim, and it wakes the claim's line, unless that has joined the wake queue. The one exception is a writing
//     range that a wider one of its mode and kind replaces: its line moves to the wider range, which is an obstacle to them all.
//     Or o lost the key, and Unlock woke its line.
//   - o, a call, stopped reserving the key, or its reservation stopped binding c. Only reserve and dropClaims change a
//     reservation, and both wake the call's followers.
//   - The need of c changed, or its transaction came to block o. Either that transaction gained or lost something,
//     and grant, Rollback and Unlock wake its calls (grant skips those that stay exact and wait for a holder, whose key it
//     cannot have gained); or the need of o changed, and reserve woke its followers.
//   - c was told to pass, became overdue, or its transaction became a holder. Each wakes it.
//
// In each case c was in Work's line after the change, so its last look came later, which is a contradiction. (New
// limits change a need too, and apply from the next look: until then the call waits as the old ones said.)
//
// Rule 10 needs one more wake-up: a range that appears over a waiting call must confine it. So grant and reserve
// wake those who want keys in a new range. They skip calls whose scope already lies in a writing range, since a
// reservation there holds up nobody who is not held up anyway. A confined call is parked on the cause of its scope,
// so it is looked at when that goes. A call that has passed a range under rule 9 is not woken when the range stops waiting
// for it: it is confined at its next look, and until then reserves what it would if there were no range.
//
// # Nobody starves
//
// Take the oldest call inside and in no tail, and suppose that every holder lets go in the end. At each key that it reserves it is the
// oldest, so each grant that passes it counts, and after 64 it is overdue. If it leaves keys unreserved, that is under
// rule 3, which stops it once at each key; under rule 7, which ends with the third slow holder that came after it; or
// under rule 6, which ends when it is starved and the present ranges have gone, unless coarsened ones follow one another.
// Once it reserves all that it needs and binds everyone, it only waits for
// the present holders. A call outside is let in when the jam ends, or after 64 others have been granted past it if it does not,
// or by the clock if nobody is.
// Those of them that take its keys count under rule 5, so it is overdue in the end however often it is sent back out.
//
// # No cycle is hidden
//
// A [Walk] reads a call's blockers off the held claims, so it misses no holder however late it came. A call with
// no such edge is parked on another call: an earlier one, or one that is parked on a held claim. So that chain ends, at a call that has such edges,
// and the walk reports those as soft. If they lead back to the call's own transaction, the cycle is one of queue order
// alone, and the call passes.
//
// A call outside has no edges, but its transaction holds and reserves nothing, so it is on no cycle. Before it can hold
// anything it makes a second call. Then its client sends a FORK, it becomes a holder, and the first call is let in.
// If the call outside is the first part of one that spans shards, its client is told, and gives back the others.
// A call in a tail is on no cycle for the same reason.
package locktable
