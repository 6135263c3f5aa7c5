package store

import (
	"context"
	"time"
)

// Rest keeps the Store from calling or dialling any member for a while, or until Wake. Calls wait meanwhile, as for a silent etcd.
// It is for a node that knows that there is no quorum: the tries of hundreds would take the cores that are needed to get one back.
func (s *Store) Rest(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endRest()
	rest, end := context.WithTimeout(context.Background(), d)
	s.rest, s.wake = rest.Done(), end
}

// Wake ends a rest. So does any answer.
func (s *Store) Wake() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endRest()
}

func (p *pool) endRest() {
	if p.rest != nil {
		p.wake()
		p.rest, p.wake = nil, nil
	}
}

// awaitRest reports false if ctx has ended first.
func (p *pool) awaitRest(ctx context.Context) bool {
	p.mu.Lock()
	rest := p.rest
	p.mu.Unlock()
	if rest == nil {
		return true
	}
	select {
	case <-rest:
		return true
	case <-ctx.Done():
		return false
	}
}
