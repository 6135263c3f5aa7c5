// Package relays has idle nodes take over the packets of an owner that has too many.
//
//	client ─┐         ╔═ trunk: a batch every 4 ms or less ═► owner
//	client ─┼─► relay ╣
//	client ─┘         ╚═ trunk ═════════════════════════════► another owner
//
// With hundreds of clients hardly any two requests share a packet, and a small machine is full of packets long before its lock table is.
// Every lock is then held for tens of milliseconds, which hot keys cannot bear. journal/the-brief-on-its-machines.md has the figures.
//
// A client has one connection to a relay, whatever the number of owners behind it. So a LockAll, a Validate or a Release
// for several owners takes one packet, and so does its answer (journal/one-connection-for-all-owners.md).
//
// # Rules
//
//  1. An owner that is crowded opens trunks to eight spare nodes for each of its cores, up to 32. Those own no shard, grant no lease
//     and are neither draining nor sick. They are in its zone, so that another zone's loss breaks none of its links, and on other machines.
//     If there are too few, it also uses owners that have a third of its load or less, and are not crowded themselves,
//     if most are that light or if they relay for others. While it has too few it asks again, at first soon and then every 10 s.
//  2. It invites each client to one relay, by a hash of the two. So owners that have the same relays send a client to the same one.
//     A client gives up its link only once the relay has opened the new one, so one that cannot reach the relay loses nothing.
//     One whose lease would not outlast the relay's silence stays where it is.
//  3. A relay has no state but its connections, and decides nothing. When a trunk ends or falls silent, that is a break like any other,
//     and its clients dial the owner itself. They stay with the relay if it turns out that the owner had stalled.
//  4. A relay takes two trunks for each core, and ends them once it gets a duty, is crowded itself, or falls behind with its own clients.
//  5. An owner gives up its relays once its load over 30 s is a quarter of what they first carried.
//  6. A trunk carries only so many of one caller's requests at once, so no renewal waits for another's flood. A few more of each client's
//     are parked, so that a slow owner holds up no link to another. The rest stay in that caller's sockets.
package relays
