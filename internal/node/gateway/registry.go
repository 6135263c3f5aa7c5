package gateway

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/certs"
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
	streams          map[string]*stream
	desks            map[string]*desk    // by caller, for those that have streams
	live             map[string]*session // but for those of streams
	finished         map[string]*session // nil for one that was released in good order
	attempts         map[string]*attempt // in place of finished sessions whose client has been closed
	released, failed []string            // the handles in those two, oldest first
}

// An attempt is as much of a finished session as its retry needs.
type attempt struct {
	who     certs.Identity
	yielded bool
	state   holder.Txn
}

func newRegistry() *registry {
	return &registry{streams: map[string]*stream{}, desks: map[string]*desk{}, live: map[string]*session{}, finished: map[string]*session{}, attempts: map[string]*attempt{}}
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

// findAttempt returns nil if there is none.
func (r *registry) findAttempt(ctx context.Context, handle string) *attempt {
	r.mu.Lock()
	defer r.mu.Unlock()
	if a := r.attempts[handle]; a != nil && a.who == arrivalOf(ctx).who {
		return a
	}
	return nil
}

func (r *registry) open() ([]*session, []*stream) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Values(r.live)), slices.Collect(maps.Values(r.streams))
}

// addStream gives st its desk.
func (r *registry) addStream(st *stream) {
	r.mu.Lock()
	defer r.mu.Unlock()
	caller := st.payer.Caller()
	if r.desks[caller] == nil {
		r.desks[caller] = newDesk(st.gateway, st.payer)
	}
	r.streams[st.name], st.desk = st, r.desks[caller]
	st.desk.streams++
}

func (r *registry) removeStream(st *stream) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.streams, st.name)
	if st.desk.streams--; st.desk.streams == 0 {
		delete(r.desks, st.desk.caller)
	}
}

func (r *registry) findStream(name, caller string) (*stream, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if st := r.streams[name]; st != nil && headerOf(st.who) == caller {
		return st, nil
	}
	return nil, errUnknownStream
}

// finish reports whether s was live until now.
func (r *registry) finish(s *session, failed bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.live[s.handle] == nil {
		return false
	}
	delete(r.live, s.handle)
	if failed {
		r.remember(&r.failed, keepFailed, s.handle, s)
	} else {
		r.remember(&r.released, keepReleased, s.handle, nil)
	}
	return true
}

// rememberFailed is finish for a session of a stream. No command comes late there, so the others need not be remembered.
func (r *registry) rememberFailed(handle string, s *session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.remember(&r.failed, keepFailed, handle, s)
}

func (r *registry) remember(queue *[]string, keep int, handle string, s *session) {
	r.finished[handle] = s
	*queue = append(*queue, handle)
	if len(*queue) > keep {
		delete(r.finished, (*queue)[0])
		delete(r.attempts, (*queue)[0])
		*queue = (*queue)[1:]
	}
}

// forgetThoseOf turns the finished sessions of a client that is closing into attempts.
// Each session would keep the client's memory, for which nobody pays any more.
func (r *registry) forgetThoseOf(c *client) {
	sessions := map[string]*session{}
	r.mu.Lock()
	for _, handle := range r.failed {
		if s := r.finished[handle]; s != nil && s.client == c {
			sessions[handle] = s
		}
	}
	r.mu.Unlock()
	for handle, s := range sessions {
		a := &attempt{who: s.who, yielded: s.yielded.Load()}
		s.with(func(_ *holder.Holder, state *holder.Txn, _ clock.Time) { a.state.Retry(state) })
		r.mu.Lock()
		if r.finished[handle] != nil {
			delete(r.finished, handle)
			r.attempts[handle] = a
		}
		r.mu.Unlock()
	}
}
