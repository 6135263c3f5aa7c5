package granting

import (
	"context"
	"time"

	"rowlock/internal/core/lease"
)

// pollWithin is how close together the opinions of a majority must be, to count as held at one time.
const pollWithin = time.Second

// Suspicion is signalled again and again while this coordinator finds somebody overdue.
func (s *Service) Suspicion() <-chan struct{} { return s.suspicion }

// Overdue lists the incarnations that this coordinator finds overdue.
func (s *Service) Overdue() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.watch.Overdue()
}

// Poll returns the incarnations that a majority of the coordinators, this one among them, find overdue now.
func (s *Service) Poll(ctx context.Context) map[string]bool {
	votes := map[string]int{}
	for _, id := range s.Overdue() {
		votes[id] = 0
	}
	if len(votes) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pollWithin)
	defer cancel()
	began := time.Now()
	m, _ := s.cfg.In.View.Map()
	list := m.Grantors()
	opinions := make(chan []string, len(list.Nodes))
	for _, node := range list.Nodes {
		if node.Addr == s.cfg.Addr {
			opinions <- s.Overdue()
			continue
		}
		go func() {
			ids, _ := s.cfg.Peers.Overdue(ctx, node.Addr) // silence accuses nobody
			opinions <- ids
		}()
	}
	// One of the coordinators may be the node that has failed, so once a majority have spoken the rest get little more time.
	overdue := map[string]bool{}
	for answered := 1; answered <= len(list.Nodes); answered++ {
		for _, id := range <-opinions {
			if n, ours := votes[id]; ours {
				if votes[id]++; n+1 >= list.Majority() {
					overdue[id] = true
				}
			}
		}
		if len(overdue) > 0 {
			break
		} else if answered == list.Majority() {
			time.AfterFunc(time.Since(began)+lease.TickEvery, cancel)
		}
	}
	return overdue
}
