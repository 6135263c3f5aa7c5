package driver

import "rowlock/internal/core/prefetch"

// A write costs more than all the rest of a call, and callers that are woken together are about to call again. So while some of those
// have yet to run, a call only goes into the inbox, a turn writes only to connections that have many requests or old ones,
// and the last of them to run takes a turn. Nobody waits for anything but goroutines that are ready to run.
const (
	leastCompany = 4  // fewer are not worth waiting for
	chains       = 16 // enough for the cores that one driver can keep busy
	mostGathered = 64 // with more, the owners would stand idle meanwhile
)

// company is a call's part in that.
type company uint8

const (
	alone    company = iota
	sociable         // its caller will say when it has resumed
	awaited          // and Driver.waking counts it
)

// submitInCompany has c started soon. Its caller must call resumed once c has finished.
func (d *Driver) submitInCompany(c *Call) {
	if d.gather(c) {
		d.takeTurn()
	}
}

func (d *Driver) gather(c *Call) (needsTurn bool) {
	c.company = sociable
	d.enqueue(c)
	return d.waking.Load() == 0 || d.gathered.Add(1)%mostGathered == 0
}

func (d *Driver) resumed(c *Call) {
	last := c.company == awaited && d.waking.Add(-1) == 0
	if next := c.next; next != nil {
		stack := next.stack
		c.next = nil
		d.handBack(next)
		prefetch.All(next)
		stack.Load()
	}
	if c.company = alone; last {
		d.takeTurn()
	}
}

// wake hands calls back, after the turn.
func (d *Driver) wake(finished []*Call) {
	for _, c := range finished {
		if c.flight != nil {
			c.flight.Landed()
		} else if c.unattended != nil {
			d.endUnattended(c)
		} else {
			d.handBack(c)
		}
	}
}

// takeFinished appends those to wake. Of a large company that is only the first few, and each of those wakes another when it resumes.
// That one runs next on the same core. Hundreds at once would overflow into the scheduler's global queue, behind all the process's other work.
func (d *Driver) takeFinished(heads []*Call) []*Call {
	var tails [chains]*Call
	n, width := int32(0), int32(chains)
	if d.refusing.Load() && d.refusing.Swap(false) {
		width = 1 // only one can pass the refused callers in this core's queue
	}
	for _, c := range d.finished {
		joins := c.company == sociable && len(d.finished) > leastCompany // one is the step that read the replies
		if !joins || n < width {
			heads = append(heads, c)
		} else {
			tails[n%width].next = c
		}
		if joins {
			c.company, tails[n%width], n = awaited, c, n+1
		}
	}
	clear(d.finished)
	if d.finished = d.finished[:0]; n > 0 {
		d.waking.Add(n)
	}
	return heads
}
