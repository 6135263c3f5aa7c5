package check

import "rowlock/internal/clock"

// A task is a judgement that must wait until every event that could have come before some instant has been seen.
type task struct {
	at    clock.Time
	order uint64
	run   func()
}

func (t *task) before(o *task) bool { return t.at < o.at || t.at == o.at && t.order < o.order }

// An agenda is a binary heap of tasks. container/heap would allocate for each, and there is one a transaction.
type agenda struct {
	tasks []task
	added uint64
}

func (a *agenda) add(at clock.Time, run func()) {
	a.added++
	t, i := task{at, a.added, run}, len(a.tasks)
	a.tasks = append(a.tasks, t)
	for ; i > 0 && t.before(&a.tasks[(i-1)/2]); i = (i - 1) / 2 {
		a.tasks[i] = a.tasks[(i-1)/2]
	}
	a.tasks[i] = t
}

// runUntil runs the tasks that are due before now, in order.
func (a *agenda) runUntil(now clock.Time) {
	for len(a.tasks) > 0 && a.tasks[0].at < now {
		run, end := a.tasks[0].run, len(a.tasks)-1
		last, i := a.tasks[end], 0
		for child := 1; child < end; i, child = child, 2*child+1 {
			if child+1 < end && a.tasks[child+1].before(&a.tasks[child]) {
				child++
			}
			if last.before(&a.tasks[child]) {
				break
			}
			a.tasks[i] = a.tasks[child]
		}
		a.tasks[i] = last
		a.tasks[end] = task{}
		a.tasks = a.tasks[:end]
		run()
	}
}
