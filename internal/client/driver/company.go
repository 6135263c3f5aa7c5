package driver

// A write costs more than all the rest of a call, and callers that are woken together are about to call again. So while some of those
// have yet to run, a call only goes into the inbox, and the last of them to run takes the turn. No timer is needed, and
// nobody waits for anything but goroutines that are ready to run.
const (
	leastCompany = 4  // fewer are not worth waiting for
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
	if c.company = alone; last && d.inbox.Load() != nil {
		d.takeTurn()
	}
}

// wake hands calls back, after the turn.
func (d *Driver) wake(finished []*Call) {
	if len(finished) > leastCompany { // one is the step that read the replies
		var n int32
		for _, c := range finished {
			if c.company == sociable {
				c.company, n = awaited, n+1
			}
		}
		d.waking.Add(n)
	}
	for _, c := range finished {
		if c.flight != nil {
			c.flight.Landed()
		} else {
			c.done <- struct{}{}
		}
	}
}
