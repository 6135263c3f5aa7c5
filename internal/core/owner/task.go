package owner

import "rowlock/internal/clock"

// No step may take time in proportion to the holders, keys, calls, clients or shards that it concerns, because every
// request to the node waits for it, renewals included. Work of that size is a task. Tasks take turns, one short slice
// at a time, with requests served in between.
type task struct {
	slice  func() (more bool)
	queued bool
}

// What a message, and a change to a whole record, count for in a slice, where a claim or a call counts 1.
const messageEffort, recordEffort = 8, 4

// Busy reports whether Work has something to do.
func (o *Owner) Busy() bool { return len(o.tasks) > 0 && o.resumeBy == 0 }

// Work does one slice of the task whose turn it is.
func (o *Owner) Work(now clock.Time) {
	o.begin(now)
	if len(o.tasks) > 0 {
		t := o.tasks[0]
		o.tasks[0], o.tasks, t.queued = nil, o.tasks[1:], false
		o.run(t)
	}
}

// run does one slice of t at once, and leaves the rest to Work.
func (o *Owner) run(t *task) {
	if more := t.slice(); more {
		o.enqueue(t)
	}
}

func (o *Owner) enqueue(t *task) {
	if !t.queued {
		t.queued, o.tasks = true, append(o.tasks, t)
	}
}

// concurrently is Config.Concurrently.
func (o *Owner) concurrently(work func()) {
	if o.config.Concurrently == nil {
		work()
	} else {
		o.begin(o.config.Concurrently(work))
	}
}

// A slicer does for a caller that can wait what a task does for an event that cannot: it lets other events in after each slice of work.
type slicer struct {
	owner  *Owner
	effort int
}

func (o *Owner) newSlicer() *slicer { return &slicer{owner: o} }

func (s *slicer) did(effort int) {
	s.effort += effort
	if s.effort >= s.owner.config.Slice {
		s.effort = 0
		s.owner.concurrently(func() {})
	}
}

// work does one slice of what a shard's lock table has put off, such as a mass wake-up.
func (o *Owner) work(s *shard) {
	if o.serves(s) && s.task.queued {
		o.letWakeQueueGo(s)
		s.locks.WorkUrgently()
		o.noteClosed(s)
	} else if more := o.workSlice(s); more {
		o.schedule(s)
	}
}

func (o *Owner) workSlice(s *shard) (more bool) {
	if !o.serves(s) {
		return false
	}
	o.letWakeQueueGo(s)
	more = s.locks.Work()
	o.noteClosed(s)
	return more
}

func (o *Owner) schedule(s *shard) {
	if s == nil {
		return
	}
	if s.task.slice == nil {
		s.task.slice = func() bool { return o.workSlice(s) }
	}
	o.enqueue(&s.task)
}
