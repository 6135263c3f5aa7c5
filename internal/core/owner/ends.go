package owner

import (
	"fmt"
	"slices"
	"strings"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/locktable"
)

// A mirrored branch's keys are freed only once no promotion can bring it back. While the standby is silent, the record can see to that.
//
//  1. The owner lists in Record.Ended the victims, and the other ending branches that somebody waits for. It frees their keys once it sees that record.
//  2. Whoever keeps the standby in a record, or promotes it, keeps the list. A copy that is promoted drops the branches in it.
//  3. Each is listed with an entry by which it has ended, and means nothing to a copy that has come so far. So a late write harms no later branch.
//  4. The list is bounded. For a victim that it has no room for, the standby is dropped, unless the shard has prepared locks.
//  5. No end is taken back once it is wanted for the list. So a branch whose client has gone becomes a victim then.
//  6. No prepared branch is listed. The list does not outlive the raft group, and a sealed copy does.
type ends struct {
	wanted   []end
	unseen   int // the branches at the front of shard.list that findAwaited has yet to come to
	listedAt int // the look at which the list last grew
}

// An end is an entry by which a member stops being mirrored, until that is acknowledged.
type end struct {
	id             deadlock.TxnID
	of             *member
	changes, entry uint64
	since          int // which look
	isListed       bool
}

const (
	// mostListed keeps a record under 5 KB, since every node hears of each write. Half are kept for victims.
	mostListed = 128
	endFormat  = "%x.%x.%x"
)

func (e end) String() string { return fmt.Sprintf(endFormat, e.id.Client, e.id.Seq, e.entry) }

// noteEnd wants m for the list. The head that ends its mirroring has been queued.
func (st *stream) noteEnd(m *member) {
	if m.wanted < m.branch.changes {
		m.wanted = m.branch.changes
		st.wanted = append(st.wanted, end{id: m.branch.id, of: m, changes: m.wanted, entry: st.queued, since: st.looks})
	}
}

// forgetEnds follows an acknowledgement.
func (s *shard) forgetEnds(st *stream) {
	hadList := len(st.wanted) > 0 && st.wanted[0].isListed
	if st.wanted = slices.DeleteFunc(st.wanted, func(e end) bool { return e.entry <= st.acked }); hadList {
		s.stir()
	}
}

// lookForEnds is for each look at a silent standby. A search that takes long holds up nothing that has been found.
func (s *shard) lookForEnds(st *stream) {
	if waiters, _ := s.locks.Waiters(); st.unseen == 0 && waiters > 0 && st.hasRoomForAwaited() {
		st.unseen = len(s.list)
	} else {
		s.listEnds(st)
	}
}

func (st *stream) hasRoomForAwaited() bool { return len(st.wanted) < mostListed/2 }

// listEnds lets the list grow seldom, since each write can fail the controller's nomination of another standby.
func (s *shard) listEnds(st *stream) {
	list := st.wanted[:min(len(st.wanted), mostListed)]
	if len(list) > 0 && !list[len(list)-1].isListed && st.timeSince(st.listedAt) >= standbyPatience {
		for i := range list {
			list[i].isListed = true
		}
		st.listedAt = st.looks
		s.stir()
	}
}

// findAwaited does a slice of the search for ending branches that somebody waits for. It goes backwards, as sweepDebts does.
func (s *shard) findAwaited(st *stream) {
	if st.unseen == 0 || !s.isSilent(st) {
		st.unseen = 0
		return
	}
	st.unseen = min(st.unseen, len(s.list))
	for effort := int64(s.o.slice); effort > 0 && st.unseen > 0; effort-- {
		st.unseen--
		if b := s.list[st.unseen]; s.mayWant(st, b) {
			effort -= b.weight()
			s.wantIfAwaited(st, b)
		}
	}
	if st.unseen > 0 {
		s.tendBy(s.now)
	} else {
		s.listEnds(st)
	}
}

// wantIfAwaited also wants the other blockers of the waiter that it finds, since a large branch knows only the calls that are parked on it.
func (s *shard) wantIfAwaited(st *stream, b *branch) {
	block, isAwaited := b.locks.Blocking()
	if !isAwaited {
		return
	}
	blocks, waitsLeft := []locktable.Block{block}, mostListed/2
	for w := range block.Waiter.Waits {
		blocks = w.Blocks(blocks, mostListed/2)
		if waitsLeft--; waitsLeft == 0 {
			break
		}
	}
	for _, block := range blocks {
		if block.Blocker != nil && s.mayWant(st, branchOf(block.Blocker)) {
			s.want(st, branchOf(block.Blocker))
		}
	}
}

// mayWant reports whether the end of b waits for st, and there is room to list it.
func (s *shard) mayWant(st *stream, b *branch) bool {
	if s.state != serving || b.locks == nil || b.prepared != nil || !b.abandoned && !b.isEnding() || !st.hasRoomForAwaited() {
		return false
	}
	m := st.members[b]
	return m != nil && max(m.acked, m.wanted) < b.changes
}

// want queues the head of b if that was put off, or a copy could pass the listed entry and still keep b.
func (s *shard) want(st *stream, b *branch) {
	m := st.members[b]
	if !b.isEnding() {
		s.condemn(b, nil, "its client was silent while others waited for its locks", false)
	}
	s.freshen(st, m)
	st.noteEnd(m)
}

// ended returns what Record.Ended should be.
func (st *stream) ended() string {
	var list []string
	for i := 0; i < len(st.wanted) && st.wanted[i].isListed; i++ {
		list = append(list, st.wanted[i].String())
	}
	return strings.Join(list, " ")
}

// freeEnded is for the stream that the record names.
func (s *shard) freeEnded(st *stream) {
	list := strings.Fields(s.record.Ended)
	for _, e := range st.wanted {
		if e.isListed && e.of.acked < e.changes && slices.Contains(list, e.String()) {
			e.of.acked = e.changes
			s.reviewDebts()
		}
	}
}

// holdsUpVictim is rule 4.
func (s *shard) holdsUpVictim(st *stream) bool {
	return st.heed == named && len(st.wanted) > mostListed && st.timeSince(max(st.owedFrom, st.wanted[mostListed].since)) >= victimPatience
}

// dropEnded is for a copy that is being promoted.
func (s *shard) dropEnded() {
	for listed := range strings.FieldsSeq(s.record.Ended) {
		var e end
		if _, err := fmt.Sscanf(listed, endFormat, &e.id.Client, &e.id.Seq, &e.entry); err == nil && s.intake.entries < e.entry {
			if b := s.branches[e.id]; b != nil {
				b.mirrored = false
			}
		}
	}
}
