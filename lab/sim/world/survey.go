package world

import (
	"time"

	"rowlock/internal/core/owner"
)

// Survey runs v over the node, as a scrape or an operator's command does, and lets other events in between its steps.
// After each step it calls found, and then empties the findings. It does nothing while another survey runs.
func (n *Node) Survey(v *owner.Survey, found func()) {
	if n.surveying {
		return
	}
	n.surveying = true
	var step func()
	step = func() {
		n.surveying = n.Owner.Survey(v, n.Clock())
		found()
		v.Forget()
		if n.surveying {
			n.After(n.world.Between(0, 50*time.Microsecond), step)
		}
	}
	n.After(0, step)
}
