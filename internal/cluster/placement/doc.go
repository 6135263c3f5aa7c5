// Package placement keeps, in etcd, who is a member and who owns each shard. Leases are not here: see package lease.
//
//	/rowlock/cluster          record.Cluster, which never changes
//	/rowlock/group            its Group, on which every other call is conditional
//	/rowlock/founder          with an external etcd: the ID of the last cluster that "rowlock init" began to write
//	/rowlock/members/ID       record.Member, for as long as that incarnation lasts
//	/rowlock/census           written with every change to the members
//	/rowlock/map/shards/N     record.Shard
//	/rowlock/map/tables/T     record.Settings, and where they were made if that was in another raft group
//	/rowlock/map/coordinators record.Coordinators
//	/rowlock/map/seating      record.Seating
//	/rowlock/map/keepers      record.Keepers
//	/rowlock/map/grantors     record.Coordinators, with an external etcd: the nodes that grant leases
//	/rowlock/map/marks/N      record.Marks of the raft group before, from shard N on. Each counts until its shard has a record
//	/rowlock/map/closure      record.Closure, once the cluster has been closed
//	/rowlock/map/ever-marked  true, once a shard has had a mark
//	/rowlock/map/sick         record.Sick, once a node has been
//	/rowlock/map/placed       with an external etcd: the tally of the map's records
//	/rowlock/map/version      written with every change to the map
//	/rowlock/heartbeats/ADDR  written just before a failover
//
// Every node follows the map, which changes rarely, and only the coordinators follow the members. They also watch the map in etcd,
// and tell every node of each new version on its lease link. The node asks one of them for the records (news.go).
// While nothing changes, nothing is written. In an external etcd, each grantor renews a lease of etcd's that has no keys.
//
// # Rules
//
//  1. A shard's record is only ever replaced by a compare-and-swap on its revision, and each new owner gets a higher epoch.
//  2. A shard is taken from its owner only if that incarnation has ended, or ends in the same write. Only the owner itself gives it
//     away with all its locks, or names a standby. Dismissals, moves and failovers swap the same record, so they have one order.
//  3. An incarnation that has ended changes no shard, and never comes back: its node joins again under a new ID.
//  4. A write may be repeated or arrive late (see package store). So its outcome is learnt by reading, never from an error.
//  5. No key of the map is ever deleted. An incarnation that sees one deleted, or a damaged record, believes that etcd no more.
//     Nor does a node that comes later, and finds fewer records than the tally says, or no tally where there has been one (tally.go).
//
// # A failover
//
// Shard 7 is A's under epoch 4, and A, whose record was last written at revision 90, is overdue. One transaction of etcd does:
//
//	End(A)        if members/A is no newer than 90, delete it
//	Promote(7)    if that is so, shards/7 is unchanged and its standby B is a member, write {owner B, epoch 5, B's copy}
//
// A shard without a standby goes to any node, empty. If it is marked it goes to nobody, until one of the mark's holders claims it.
// A new raft group has no shards' records, and so names no standby. It does have their marks.
// If A comes back first, it writes its record again, and the transaction does nothing however late it arrives.
package placement
