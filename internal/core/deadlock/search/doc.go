// Package search finds the cycles in the wait-for graph, and has the owners end them. Every node that grants leases runs a
// [Searcher], which knows nothing of the others and keeps nothing that it could not lose. It does no I/O and reads no clock.
// Package edges is the other end of each [Feed].
//
//	                 ┌── a queued edge: PASS ──────────────────────────────────┐
//	                 │                 ┌── a part: RECALL ─────────────────────┤
//	new edge ──► a cycle ──► CHECK ────┴──► CONFIRM ──► CUT ──► victim spared  │
//	    ▲            └── in one shard ──────────────► CUT_WHOLE ──┘    │       ▼
//	    └──────────────────────────────────────────────────────────────┴── edge rests ◄── a hop that fails
//
// # Searching
//
//  1. The edges that have been admitted form no cycle. A new one is admitted unless they lead from its head to its tail.
//     That is sought from both ends in turn, so it costs twice the smaller side, and finds a short cycle.
//     Each vertex has a level, and no admitted edge leads down. So only those between the two ends are searched.
//  2. A transaction that holds what it waits for, as in an upgrade, does not wait for itself.
//  3. To act on a cycle is to set some of its edges aside. They come back as new ones, so a cycle that has survived is found again.
//
// # Remedies
//
//  4. The first that fits is used. A wait with a queued edge passes its queue. Parts are recalled. The weakest member is the victim:
//     by priority, then weight, then youth. Those are the same in all the waits of a call, so all searchers choose alike.
//  5. A victim needs every hop pinned, and afterwards every pin confirmed, the last by the CUT itself. So all hops stood at once
//     between those two rounds. The CUT goes to the shard where the victim holds its lock, and ends that hop for every other searcher.
//  6. A hop that fails rests for a while, so that a cycle that comes and goes cannot hide one that stays.
//     So do all the hops of an owner that has not answered, until it is heard again.
//
// # Few victims
//
//  7. Waits that come together are admitted from the strongest down, and their victims are cut in that order.
//     A cycle is left alone if another of its members has just been made a victim.
//  8. A victim is spared: its waits are set aside, and its client has [wire.Patience] to withdraw them. If it does not, its cycles
//     are cut one by one, and spare nobody. So failed clients add that time only once.
//
// # Slow owners
//
//  9. If all cycles were tried at once, each CUT could wait behind the CHECKs of the others until its pins had run out.
//     So an owner that has let a trial run out is given one at a time, and then as many as its answers show that it can finish.
//
// # Example
//
// H and each of A, B and C wait for one another. A is the weakest, and then comes H.
//
//	C, B    admitted
//	H       closes H → C → H, and is its weakest: set aside, and made a victim
//	A       admitted, since nothing now leads from H
package search
