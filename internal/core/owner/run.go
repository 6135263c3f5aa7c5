package owner

import (
	"sync"

	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/net/wire"
)

// A Run handles requests that have arrived together on one session. Mutexes would be a third of what a thin grant costs.
// So from one thin request to the next it keeps the session's mutex and the latest shard's, and it sends their answers together.
// It does that before it lets go of the session, so no other reply can overtake them.
//
// Until End its caller may neither block nor otherwise call the Owner.
type Run struct {
	o   *Owner
	ss  *Session
	now clock.Time

	shard   *shard // unless nil, the run has its mutex and the session's
	answers []wire.Brief
	served  int // requests, since it took the session's mutex
	begun   int // thin transactions, less those that have ended, likewise

	// Scratch space. A shard has its own, but this stays in the cache.
	ask   held.ThinAsk
	stamp wire.Reply
}

// mostInARun keeps those who want one of the mutexes waiting for no more than a few microseconds.
const mostInARun = 16

var runs = sync.Pool{New: func() any { return new(Run) }}

// BeginRun is for requests that had arrived by now. A session has one run at a time. While the node is Stalled they should be left unread.
func (o *Owner) BeginRun(ss *Session, now clock.Time) *Run {
	run := runs.Get().(*Run)
	run.o, run.ss, run.now = o, ss, now
	return run
}

// Receive is a run of one request.
func (o *Owner) Receive(ss *Session, r *wire.Request, now clock.Time) {
	run := o.BeginRun(ss, now)
	run.Receive(r)
	run.End()
}

// Receive handles a request, which it only borrows, and reports whether that was thin, and so took next to no time.
func (run *Run) Receive(r *wire.Request) (thin bool) {
	if !run.serveThinly(r) {
		run.letGo()
		run.o.receive(run.ss, r, run.now)
		return false
	}
	run.served++
	switch s := run.shard; {
	case s.workAt <= s.now || s.locks.Due() < s.workAt: // neither edges nor streams know of thin grants
		run.leaveSession()
		s.unlock()
	case run.served == mostInARun:
		run.letGo()
	}
	return true
}

func (run *Run) serveThinly(r *wire.Request) bool {
	o, s := run.o, run.o.shard(int(r.Shard))
	if r.Op != wire.Op_RELEASE && !isPlainLock(r) && !givesPartBack(r) || s == nil || !o.leased(run.now) || o.config.Memory.Crowded() {
		return false
	}
	switch run.enter(s); {
	case !s.serves(run.ss, r):
		return false
	case r.Op == wire.Op_LOCK:
		return run.lockThin(r)
	}
	return run.endThin(r)
}

// enter takes the mutexes. A shard's comes before a session's, so while it has that it can only try.
func (run *Run) enter(s *shard) {
	switch {
	case run.shard == s:
		return
	case run.shard != nil && s.mu.TryLock():
		run.shard.mu.Unlock()
	default:
		run.letGo()
		s.acquire()
		run.ss.mu.Lock()
	}
	run.shard, s.now = s, max(s.now, run.now)
}

func (run *Run) letGo() {
	if s := run.shard; s != nil {
		run.leaveSession()
		s.mu.Unlock()
	}
}

// leaveSession leaves the shard's mutex to its caller.
func (run *Run) leaveSession() {
	ss := run.ss
	if run.sendAnswers(); run.begun != 0 {
		ss.thin += int32(run.begun)
		ss.client.branches.Add(int64(run.begun))
	}
	run.shard, run.served, run.begun = nil, 0, 0
	ss.mu.Unlock()
}

func (run *Run) sendAnswers() {
	if len(run.answers) > 0 {
		run.o.stamp(run.ss, &run.stamp)
		run.ss.conn.SendBriefs(&run.stamp, run.answers)
		run.answers = run.answers[:0]
	}
}

// End must follow the last request.
func (run *Run) End() {
	run.letGo()
	run.o, run.ss = nil, nil
	runs.Put(run)
}
