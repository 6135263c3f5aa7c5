package owner

import (
	"fmt"
	"slices"
	"strings"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/fifo"
)

// A mirrored branch's keys are freed only once no promotion can bring it back. While the standby is silent, the record can see to that.
//
//  1. The owner lists in Record.Ended the victims, and the other ending branches that somebody waits for. It frees their keys once it sees that record.
//  2. Whoever keeps the standby in a record, or promotes it, keeps the list. A copy that is promoted drops the branches in it.
//  3. Each is listed with an entry by which it has ended, and means nothing to a copy that has come so far. So a late write harms no later branch.
//  4. The list is bounded. For a victim that it has no room for, the standby is dropped, unless the shard has prepared locks.
type ends struct {
	unwanted []end // in the order of their entries
	next     int   // of those, to be looked at
	wanted   []end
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

func (st *stream) endOf(m *member) end {
	return end{id: m.branch.id, of: m, changes: m.branch.changes, entry: st.queued, since: st.looks}
}

// noteEnd is for the head that has just been queued, or put off.
func (st *stream) noteEnd(m *member) {
	e := st.endOf(m)
	if m.branch.verdict == nil {
		st.unwanted = append(st.unwanted, e)
	} else if n := len(st.wanted); n == 0 || st.wanted[n-1].of != m || st.wanted[n-1].changes != e.changes {
		st.wanted = append(st.wanted, e)
	}
}

// forgetEnds follows an acknowledgement.
func (s *shard) forgetEnds(st *stream) {
	for len(st.unwanted) > 0 && st.unwanted[0].entry <= st.acked {
		st.unwanted = fifo.Delete(st.unwanted, 0)
	}
	hadList := len(st.wanted) > 0 && st.wanted[0].isListed
	if st.wanted = slices.DeleteFunc(st.wanted, func(e end) bool { return e.entry <= st.acked }); hadList {
		s.stir()
	}
}

// listEnds is for each look at a silent standby. The list grows seldom, since each write can fail the controller's nomination of another.
func (s *shard) listEnds(st *stream) {
	s.findAwaited(st)
	list := st.wanted[:min(len(st.wanted), mostListed)]
	if len(list) > 0 && !list[len(list)-1].isListed && st.timeSince(st.listedAt) >= standbyPatience {
		for i := range list {
			list[i].isListed = true
		}
		st.listedAt = st.looks
		s.stir()
	}
}

// findAwaited looks at the latest ends, and at a slice of the others.
// A large branch knows only the calls that are parked on it, so each waiter that is found names its other blockers.
func (s *shard) findAwaited(st *stream) {
	waitsLeft := mostListed / 2
	look := func(b *branch) {
		if !st.mayWant(b) {
			return
		}
		block, isAwaited := b.locks.Blocking()
		if !isAwaited {
			return
		}
		s.want(st, b)
		for w := range block.Waiter.Waits {
			if waitsLeft--; waitsLeft < 0 {
				return
			}
			for _, other := range w.Blocks(nil, mostListed/2) {
				if other.Blocker != nil && st.mayWant(branchOf(other.Blocker)) {
					s.want(st, branchOf(other.Blocker))
				}
			}
		}
	}
	older := max(0, len(st.unwanted)-defaultSlice)
	for range min(defaultSlice, older) {
		st.next = (st.next + 1) % older
		look(st.unwanted[st.next].of.branch)
	}
	for _, e := range st.unwanted[older:] {
		look(e.of.branch)
	}
}

// mayWant reports whether the end of b waits for st, and there is room to list it. A branch that is resumed loses its debts.
func (st *stream) mayWant(b *branch) bool {
	m := st.members[b]
	if m == nil || b.locks == nil || b.mirrored || len(b.debts) == 0 || m.acked >= b.changes || len(st.wanted) >= mostListed/2 {
		return false
	}
	return !slices.ContainsFunc(st.wanted, func(e end) bool { return e.of == m && e.changes == b.changes })
}

// want queues the head of b if that was put off, or a copy could pass the listed entry and still keep b.
func (s *shard) want(st *stream, b *branch) {
	s.freshen(st, st.members[b])
	st.wanted = append(st.wanted, st.endOf(st.members[b]))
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
