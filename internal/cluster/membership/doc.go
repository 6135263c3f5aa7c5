// Package membership decides when a coordinator rejoins etcd, when the coordinators start it afresh, and when they wait.
// It does no I/O: a coordinator's State and the others' go into Decide, and one action comes out.
//
// Raft assumes that a member never forgets, and a process cannot tell whether its disk is the one that it left. So a
// member of etcd lasts no longer than its process, and never starts from what an earlier process wrote. A data folder
// holds only a record.Checkpoint: the cluster's ID, its coordinators, its table settings and its highest epoch.
//
//	       a leader answers               it has caught up
//	  +----------------------> Joining --------------------+
//	  |                                                    v
//	Idle -----> Accepted -----> Founding --------------> Voting
//	  ^  a plan          all of its       the checkpoint
//	  |  names it        parties have     is in etcd
//	  |                  accepted
//	  +--- from any phase, at any time, as a new attempt: Stop, or a crash
//
// # Rules
//
//  1. A coordinator without a member rejoins the live raft group as a learner, once it has removed the dead members at
//     its own address, and those at whose addresses another group answers. It saves the quorum's checkpoint before it votes.
//  2. A new group starts from a plan. The plan's parties are idle coordinators: all of them, or four of five, and during
//     a move both of its nodes too. A majority of the coordinators must be parties whose disks have ever caught up.
//     The one that a move is replacing does not count for that: a change may be saved without it. Rule 12 lets a plan leave it out.
//  3. A party accepts a plan only in the attempt that the plan names, and while it is still idle. It first saves the plan's
//     checkpoint and generation. One that cannot save them is Bound instead: it takes no other plan, and starts no member.
//     Nobody starts a member before every party has accepted or is bound, and a majority of the parties have saved the plan.
//  4. The plan has the latest checkpoint that any party has, and a generation above all that they have accepted. Its epochs
//     begin record.EpochMargin above the highest that they have, and it places no shard for the length of a lease.
//  5. A change counts as saved once a majority of the coordinators have it on disk while they vote. A table's setting is
//     acknowledged only then, and an owner opens no epoch that is more than record.EpochMargin above a saved one.
//  6. The incoming coordinator of a move neither joins nor finishes the move until a majority of the old list have saved the new one.
//     The move is not finished while the group has a single voter. If the old coordinator is silent and a majority of the
//     others vote, its member is removed before the newcomer votes, and otherwise after.
//  7. A cluster's only coordinator is never moved. It starts alone, and no disk of its own could tell it that it had been.
//  8. No plan is made until each party has listened for a while, and learnt from every node in reach that knows better.
//     The proofs below do not need that. It is for when more disks are bad than they allow.
//  9. A move begins only once every coordinator from before the last move has saved that one, or an operator has promised that its
//     folder will never be used again. Neither is needed if each coordinator that stays has all of the new list in its --join.
//  10. A plan that needs an empty folder to make up its parties waits until every seed that is not on its list has answered.
//     A seed whose own folder is empty has not: it may be a former coordinator too.
//  11. A checkpoint that shows a finished move outranks any whose list is from before that move, whatever their generations.
//     A disk never goes back over such a move, and a member stops once it learns of one that its group has missed.
//  12. The target of a move saves it when it sees that a majority of the old list have the move on disk while they vote.
//     From then on, a plan whose parties are all of the new list may leave out the coordinator that is being replaced.
//  13. If a party's --join has lost a coordinator of its list since it last started a member, a plan waits, as in rule 10, for
//     the seeds that it has gained. The folder may be from before a move to one of them. Like rule 8, this is no part of the proofs.
//
// # There is one group at a time
//
// The plans of rule 12 have their own section below. For the others:
// a party was idle when it reported, and by rule 3 it was still idle in the same attempt when it accepted. So at the instant
// at which the plan was made, no party had a member. With three coordinators, or one, or during a move, that leaves
// no member at all. With five it leaves at most one, and one is no quorum: a group starts with at least four voters, outside
// a move only dead members are removed, and a dead one of two cannot be removed, since that needs its vote. A group without a
// quorum can add nobody, and dead members never return. So every earlier group had ended by then, and rule 4's wait outlasts
// the leases that it renewed. Two plans share a party, which accepts one plan in an attempt, so one of them was made later.
//
// None of that reads a disk, except for the list of coordinators. Until a coordinator is moved, it holds however many disks are
// old or empty. After a move, the parties of a plan by the old list include two of rule 6's majority, so with one bad disk
// one of them knows better. It assumes that one process at a time has an address.
//
// A replaced coordinator's folder may also be emptied, and an empty folder cannot know that its address is no longer on the list.
// So take one old disk, and any number of emptied former coordinators. One move after a list, the parties of a plan by that list still
// leave too few others for a quorum. Two moves after it, by rule 9, each disk of that list has saved a later one or is empty, so only
// the old one can follow it, and rule 2 needs a majority. If rule 9 was waived, a party has a coordinator of a later list among its seeds.
// That one either knows better and says so, or is silent or has been emptied. Then by rule 10 no empty folder counts, and the argument for one bad disk holds.
//
// # A second group gives way
//
// Two old disks from before two moves, out of reach of all that knows better, see just what they would after a power loss on the day
// of the copies. They must start then, so they start now. Their group can have the higher generation, but its list is from before a
// finished move. By rule 6 that never holds for a later group of the same history. So rule 11 ends that group once it meets the real
// one, and never ends the real one. The exception is an operator who has made as many moves in the second, or has recovered it.
//
// "rowlock recover" changes the list too. The coordinators that answer it take the new ID, and if there is only one, it stays
// the only one. For those that do not answer, an operator promises that their folders will never be used again.
//
// # A party that cannot write
//
// It is idle and bound to one plan like any other, which is all that the argument for one group asks. Its disk has all that it saved while
// it voted. The parties that do save are a majority of each list of coordinators: two of three, three of four or five, or four of six.
// So a generation is on as many disks as a saved change is, and a majority have stopped granting the old group's leases.
// What it cannot save, it keeps in memory and tells the others, so rules 8 and 11 hold for as long as its process does.
//
// # Nothing that was saved is lost
//
// A majority had it on disk while they voted, so before they became idle. The parties are one more than a majority, so two of
// them had it, and with one bad disk one still does. Generations rise for the same reason, so the latest checkpoint has all
// that was saved, and by rule 5 the new group's epochs are above all that were opened. An empty disk is known to be bad, so two of
// three, or three of five, make the coordinators wait. A single coordinator has no other disk to correct its own.
//
// # A move that is saved need not wait for the old coordinator
//
// The note of rule 12 says that the move is a saved change, so every later group has it, and no plan goes by the old list any more.
// The target's checkpoint is later than any change that was saved under that list, and any other was saved by a majority of the new one, who are all parties.
// At most the old coordinator has a member, which is no quorum. A majority of the old list stopped granting leases under it when they saved the move.
// A target that has lost its note only makes the others wait. Until there is a note, a full stop waits for the old coordinator, as it would have before the move.
package membership
