// Package relays has idle nodes take over the packets of an owner that has too many.
//
//	client ─┐
//	client ─┼─► relay ══ trunk: a batch every 4 ms or less ══► owner
//	client ─┘
//
// With hundreds of clients hardly any two requests share a packet, and a small machine is full of packets long before its lock table is.
// Every lock is then held for tens of milliseconds, which hot keys cannot bear. journal/the-brief-on-its-machines.md has the figures.
//
// # Rules
//
//  1. An owner that is crowded opens trunks to eight spare nodes. Those own no shard, grant no lease and are neither draining nor sick.
//     They are in its zone, so that another zone's loss breaks none of its links, and on other machines.
//     If there are too few, it also uses owners that have a third of its load or less, if most do, and are not crowded themselves.
//  2. It invites its clients to move there. A client connects to the relay before it gives up its link, so one that cannot reach it loses nothing.
//     One whose lease would not outlast the relay's silence stays where it is.
//  3. A relay has no state but its connections, and decides nothing. When a trunk ends or falls silent, that is a break like any other,
//     and its clients dial the owner itself.
//  4. A relay takes two trunks for each core, and ends them once it gets another shard or duty, or falls behind with its own clients.
//  5. An owner gives up its relays once its load over 30 s is a quarter of what they first carried.
//  6. A trunk carries only so many of one caller's requests at once, and the rest stay in that caller's sockets. So no renewal waits for another's flood.
package relays
