// Package lease decides for how long an owner may serve its shards. etcd records who owns a shard, under which epoch.
// The coordinators grant the lease itself from memory, so no election and no disk can interrupt it.
//
// It does no I/O and reads no clock. Every node has a Grantee, and every coordinator has a Grantor and a Watch.
//
//	owner A                    each coordinator                     etcd        owner B
//	   |-- shard 7, epoch 4 ------->| promised for 0.5 s              |            |
//	   |<---------------------------|                                 |            |
//	   x dies                       | a majority finds A overdue ---->| epoch 5 -->|
//	                                |<--------- shard 7, epoch 5, first lease -----|
//	                                |---------- not for another 0.3 s ------------>|
//	                                |<--------- shard 7, epoch 5, first lease -----|
//	                                | promised ----------------------------------->| serves, empty
//
// # Rules
//
//  1. etcd issues every epoch to one incarnation of a node, by a swap on the record before it. The node serves the epoch only
//     once it has a lease for it. So a shard that is handed over with its locks has had a lease.
//  2. A shard that begins empty needs a first lease. A coordinator promises that only once all its promises for lower epochs
//     have run out, and it never shortens a promise. Any other request waits for nothing, so neither does a planned move.
//  3. A lease is the promises of a majority, each counted from when it was asked for, less the drift of the clocks. Clients are
//     told one instant for all of a node's shards, so a shard is served only once its lease reaches as far as they were ever told.
//  4. A coordinator that starts first reads the epochs and the list of coordinators through etcd's quorum. It promises no
//     first lease for Max, which is as long as any promise that it has forgotten can last.
//  5. A coordinator refuses an epoch once it knows of a higher one, from etcd or from a request.
//  6. A request names the list of coordinators, as of a map that has the epochs claimed, and any other list is refused. A list changes
//     by one move at a time, which replaces, adds or removes one of at most five. It ends only once a majority of the list before
//     has stopped promising under that list. A newcomer's wait under rule 4 begins then. When a majority becomes smaller, all wait again.
//  7. With an external etcd the nodes choose the list, and any list may follow any other. A coordinator then promises only for Mandate
//     after it last knew its list to be in force: from etcd, or, for up to Outage after that, because every member of the list has
//     granted under it. A list is settled by a node that was on every unsettled list before it and has stopped granting under them,
//     or else by Outage passing. It is alone once a majority of each earlier list have said that they have stopped, or Mandate after
//     it was settled. Those wait for Max who would under rules 4 and 6, and count that from when the list is alone.
//
// # No two lock tables of a shard are trusted at once, and none is trusted again after a later one
//
// Let Y be a table that began empty in epoch e, and X an earlier one, whose epochs are all lower. By rules 1 and 3 nobody trusts
// Y before a majority Q has promised its first lease. Take any lease of X, whenever it was granted, by a majority P.
//
// If P and Q share a coordinator, it promised X before it promised Y: afterwards it knows e, from memory or after a restart from
// etcd, and refuses (rules 4 and 5). So it let that promise run out first, or waited Max if it had forgotten it (rules 2 and 4).
// X counted the promise from an earlier instant, and for less long (rule 3). So that lease had ended before Y's began.
//
// Otherwise they are of different lists. P's is not the later: it would have been written after e was issued, so whoever knew it
// knew e (rules 5 and 6). If Q has a member that joined after P's list, that waited Max from a time when P's list could grant nothing
// more (rule 6), and again the lease had ended. If not, P and Q fit side by side in P's list, so P is three of five, and Q is two of three.
// The move from five to four had ended before there were three, and both of Q waited Max from when they saw the majority fall.
// None of this depends on who chooses the moves, or on how quickly they follow one another.
// In a new raft group, and after "rowlock recover", every coordinator is such a newcomer, and epochs begin above all that were used.
// Under rule 7, Q has such a newcomer, or is smaller than P and so has seen the majority fall. Either waited Max from when a later list
// than P's was alone. By then one of P had stopped, or neither etcd nor all its members had vouched for P's list for Mandate.
//
// So an owner whose lease has lapsed may simply ask again. If it gets a lease, no later table has ever had one, and its locks are intact.
//
// Which owner is replaced, and when, plays no part in this. The Watch can be wrong and cost transactions, but it cannot cost safety.
// Nor does the length of a lease: quick.go says why it may be changed at any time.
package lease

import (
	"time"

	"rowlock/internal/net/wire"
)

const (
	// Default is the cluster's lease unless an operator sets another, from Min to Max.
	Default = 500 * time.Millisecond
	Min     = 80 * time.Millisecond // any shorter, and a client that renews at each tick would be in doubt between ticks
	// QuickBelow is the shortest lease that outlasts a lost packet. One that is shorter is quick, and has the further rules of quick.go.
	QuickBelow = 300 * time.Millisecond
	// Max is a constant, because a coordinator that starts cannot know what the setting was.
	Max = 3 * time.Second
	// Long is what an owner asks for while a shorter lease would lapse, or leave its clients too little trust. It is the longest
	// after which a deadlock still ends in time, with a verdict and then its victim's grace. So no owner takes more by itself.
	Long = wire.CycleBound - wire.Patience - wire.VictimGrace

	// Mandate is how long a Grantor that no operator has named may go on promising after it last knew its list to be in force.
	// Such a list must be able to change when a majority of it is dead, and only time can then show that they have stopped.
	Mandate = 10 * time.Second
	// Outage is how long the members of such a list may vouch for it among themselves, without etcd (rule 7).
	// It is also how long a failover waits if all of them are lost together, and none of their addresses answers again.
	Outage = 6 * time.Minute
)

// A List names the coordinators by which a majority is counted.
type List struct {
	Group   string // etcd's raft group
	Version int
}
