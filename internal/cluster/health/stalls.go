package health

import (
	"slices"
	"time"

	"rowlock/internal/clock"
)

const (
	// LongStall is how long an owner can stand still before it is overdue. Two of those count for longestWait.
	LongStall = 700 * time.Millisecond
	// shortStall is more than one lost packet costs. So many of those count for firstWait.
	shortStall, shortStalls = 250 * time.Millisecond, 3
)

// stalls says when a node's latest stalls ended, the earliest first.
type stalls struct {
	long [2]clock.Time // 0 for none
	all  []clock.Time  // within firstWait of the latest
}

func within(t clock.Time, d time.Duration, now clock.Time) bool { return t != 0 && now.Sub(t) < d }

func (s *stalls) noteStall(late time.Duration, now clock.Time) {
	if late >= shortStall {
		s.all = append(s.all[len(s.all)-s.recentStalls(now):], now)
	}
	if late >= LongStall {
		s.long = [2]clock.Time{s.long[1], now}
	}
}

func (s *stalls) recentStalls(now clock.Time) int {
	first, _ := slices.BinarySearch(s.all, now.Add(-firstWait))
	return len(s.all) - first
}

// keepsStalling is rule 4. It returns the least length of the stalls that count, or 0.
// If other nodes stall too, the fault is the network's or the observer's.
// So it is if most peers lose packets: now and then one is lost twice or more, and TCP then waits as long as a stall lasts.
func (o *Observer) keepsStalling(n *observed, peers []*observed, now clock.Time) time.Duration {
	if len(n.all) == 0 || !within(n.all[len(n.all)-1], window, now) {
		return 0
	}
	var stalledPeers, lossyPeers, othersStalls int
	for _, peer := range peers {
		if within(peer.long[1], firstWait, now) {
			stalledPeers++
		}
		if !peer.Sick && peer.lateIn[steps-1] >= 2 {
			lossyPeers++
		}
	}
	if lossyPeers > len(peers)/2 {
		return 0
	}
	if within(n.long[1], window, now) && within(n.long[0], longestWait, now) && stalledPeers <= len(peers)/4 {
		return LongStall
	}
	for _, other := range o.nodes {
		if other != n && !other.Sick {
			othersStalls += other.recentStalls(now)
		}
	}
	if n.recentStalls(now) >= shortStalls+tolerance*othersStalls {
		return shortStall
	}
	return 0
}
