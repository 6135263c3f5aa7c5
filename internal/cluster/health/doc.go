// Package health decides which nodes are sick: alive, but much slower than the rest. It does no I/O and reads no clock.
//
//	each grantor                                            the controller
//	probes ──round trips──► Observer ──Findings, with its──► Ward ──the sick nodes──► the map, in etcd
//	                                   requests for a lease
//
// A probe is a round trip through the port and the thread that serve clients. So one measure covers lost packets, a long route,
// a stolen core and a process that stands still, however light the load. Nothing that a client says has any part in it.
//
// # Rules
//
//  1. A probe's lateness is its round trip less the quickest that its observer has had to that zone. So distance is not lateness.
//  2. A node is compared with its peers: the nodes of its zone that are nearest to it in load. So nobody is sick where all are slow.
//  3. A node's excess is the delay that its late probes add to the mean probe, beyond three times what its peers' do.
//     An observer is sure of a node whose excess is 2 ms, if probes came late throughout the last 4 s (observer.go).
//  4. A stall delays only one probe, so stalls are counted over a longer time. Two long ones, or three short ones, make an observer sure (stalls.go).
//  5. All observers probe the few worst suspects of any of them far more often. So a calm cluster is probed seldom (pace.go).
//  6. A node is sick once most of the other grantors are sure of it (ward.go).
//  7. Its own work excuses it (busy.go): if it has only just got a busy shard, or that shard has just made another node slow;
//     and if its probes queue, and it uses all its cores or no node that is as crowded does better. A crowded node needs verdicts for 8 s.
//  8. A sick node sheds its duties, if the others can carry them.
//  9. It is well again after 20 s without a verdict, and twice as long after each relapse. Its capacity then returns gradually.
//
// For example, a node loses 2% of its packets each way. So 4% of its probes wait 200 ms for TCP to repeat them, and its peers' never do.
// Its excess is 4% of 128 ms, the highest step that those probes pass, which is 5 ms.
//
// journal/sick-nodes.md has the reasons and the figures.
package health
