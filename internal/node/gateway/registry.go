package gateway

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"rowlock"
)

// How many finished transactions are remembered, to tell a late request what became of them.
// Safety needs none of it: only Begin makes a handle, so a request for a forgotten one can do nothing.
const (
	keepReleased = 1 << 15
	keepFailed   = 1 << 11 // those that were aborted or yielded, which keep their whole session
)

var (
	errReleased = fmt.Errorf("%w: the transaction has been released", rowlock.ErrInvalid)
	errUnknown  = fmt.Errorf("%w: this node does not know the transaction: it ended long ago, "+
		"the node has restarted, or another node or caller began it", rowlock.ErrAborted)
)

// A registry finds sessions by their handles.
type registry struct {
	mu               sync.Mutex
	live             map[string]*session
	finished         map[string]*session // nil for one that was released in good order
	released, failed []string            // the handles in finished, oldest first
}

func newRegistry() *registry {
	return &registry{live: map[string]*session{}, finished: map[string]*session{}}
}

func (r *registry) add(s *session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.live[s.handle] = s
}

func (r *registry) find(ctx context.Context, handle string) (*session, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, known := r.live[handle]
	if !known {
		s, known = r.finished[handle]
	}
	switch {
	case !known || s != nil && s.who != arrivalOf(ctx).who:
		return nil, errUnknown
	case s == nil:
		return nil, errReleased
	default:
		return s, nil
	}
}

func (r *registry) open() []*session {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Values(r.live))
}

// finish reports whether s was live until now.
func (r *registry) finish(s *session, failed bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.live[s.handle] == nil {
		return false
	}
	delete(r.live, s.handle)
	queue, keep, kept := &r.released, keepReleased, (*session)(nil)
	if failed {
		queue, keep, kept = &r.failed, keepFailed, s
	}
	r.finished[s.handle] = kept
	*queue = append(*queue, s.handle)
	if len(*queue) > keep {
		delete(r.finished, (*queue)[0])
		*queue = (*queue)[1:]
	}
	return true
}

// forgetThoseOf drops the finished sessions of a client that is closing. Each would keep its memory, for which nobody pays any more.
func (r *registry) forgetThoseOf(c *client) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, handle := range r.failed {
		if s := r.finished[handle]; s != nil && s.client == c {
			delete(r.finished, handle)
		}
	}
}
