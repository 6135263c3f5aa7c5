// Package preparedlog keeps logs of prepared branches on a node's disk, so that they outlive a power cut.
//
//	an owner's log (owner/log.go) ── the same batches ──► [Log] at the owner     ┐ after a restart, the two are compared,
//	                              └─────────────────────► [Log] at its standby   ┘ and the one that has come further is restored
//
// # Rules
//
//  1. A log takes its batches in order. It acknowledges one only after the commit that has it. All that waits shares one commit.
//  2. It keeps the entries of the branches that are still prepared, and the number of batches that it has taken: its position.
//  3. A commit is whole or absent, and checksums cover every value and the set of a log's values. A store that fails them counts as empty.
//  4. A log is dropped once the keepers have saved a record after which no mark can name it.
//  5. A node restores a lost shard only once every node that the mark names has answered, and none has the shard in memory.
//     It must have the mark's log, whole, and at the highest position among the answers.
//  6. It first raises that position above all of earlier epochs. The other folder may be missing now and come back later, with a Prepare
//     that was never answered, and whose keys this node is about to give away.
//
// # Why it is safe
//
// Nothing about a prepared branch is answered until the saved mark names a log, and each disk of that log has committed the change.
// Both disks get the same batches. So a log at a later position has all that an earlier one has, and one good disk has every answered change.
// That includes each answered Release, which has deleted its branch. By rule 5 the log that is restored is at least as far as that disk's.
//
//	the other folder is     and then
//	an old copy             its position is lower, or it lacks the log: each new standby, epoch and left-out disk begins a new one
//	empty, or damaged       it has no position
//	full, or slow           it acknowledges nothing, so the owner begins a log with a spare node's disk in its place, and the mark names that one
//	on a node that is down  nothing is restored, since this folder could be the old one
//
// Two folders that are empty or damaged leave the shard lost. An old copy goes unnoticed only if it has the mark's log, and no better folder answers.
// That takes two bad folders of one log, or an only holder. A log that has found no spare is never whole, so it leaves the shard lost too.
// A scratch node's folder is expected to be empty, so it vouches for no other.
//
// Fences need nothing from a log. The node claims the shard under a new epoch, as with a sealed copy.
package preparedlog
