// Package edges is an owner's part in finding deadlocks. A [Reporter] follows one shard's lock table, tells the searchers how its
// share of the wait-for graph changes, and carries out their orders. It does no I/O, reads no clock and takes no mutex.
//
//	transaction ─WAITS─► wait ─NEEDS─► claim ─HELD─► transaction
//	                      └─BEHIND─► the wait that it is parked behind
//
// A claim is a key or range that is wanted in one mode. All who want it share the vertex, so a hand-over changes one edge
// however long the queue, and 1,000 writers who wait for 10,000 sharers make 12,000 edges. So do those under 10,000 ranges (cover.go).
//
// # Reports
//
//  1. A holder's wait is reported to the first searcher when it is [ReportAfter] old, or at once if it upgrades,
//     together with the waits that it is parked behind.
//     Every wait is reported to all searchers when its call is [SpreadAfter] old.
//     But those of newcomers are left out while their clients are heard, and those in a tail while its queue moves (herd.go).
//  2. Edges are derived from who holds what now, and change when that does. A wait that merely stands costs nothing.
//  3. A [Feed] is only a position in the list of live edges, and the ids of those that it has passed and that have ended.
//     So one that is new or slow catches up in slices, and costs no more than the edges themselves.
//  4. Reports are hints. Every edge that lasts is reported, but one that has ended may linger until a check fails on it.
//  5. Edges are charged to lock memory. A wait whose edges do not fit is refused, which ends any cycle that it was on.
//     Those of short transactions have a reserve that no other can use.
//
// # Orders
//
//  6. CHECK looks at the lock table itself, and pins each hop: a wait, and a holder that is in its way. The hop is looked at again
//     in each step in which either transaction loses something, or the waiter gains. So a pin breaks only if the hop has really lapsed,
//     whichever keys it rests on meanwhile.
//  7. CONFIRM and CUT succeed if no pin has broken, and the CHECK is less than [wire.PinLife] old.
//  8. A hop that rests only on what the holder's waiting call has been granted is a part, and is recalled instead.
//     It counts as held once its recall is [wire.Patience] old.
//  9. No hop stands that leads to a victim.
//
// # Example
//
// A scan S shares row 1, and W waits for the rows 1 to 9. S itself waits for W in another shard.
//
//	reported   W → wait → [1, 9] → S
//	CHECK      S is in the way, by row 1: pinned
//	           S locks row 2, and unlocks row 1. It is still in the way, so the pin stays.
//	CUT        S is the victim
//
// Had S unlocked row 1 first, the pin would have broken, and the CUT would have done nothing.
package edges
