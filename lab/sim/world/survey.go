package world

import (
	"time"

	"rowlock/internal/core/owner"
)

// Survey runs v over the node's owners, as a scrape or an operator's command does, and lets other events in between its steps.
// After each step it calls found, and then empties the findings. It does nothing while another survey runs.
func (n *Node) Survey(v *owner.Survey, found func()) {
	if n.surveying {
		return
	}
	n.surveying = true
	var step func(i int)
	step = func(i int) {
		more := n.Owner.all[i].Survey(v, n.Clock())
		found()
		v.Forget()
		if !more {
			v.Rewind()
			i++
		}
		if n.surveying = i < len(n.Owner.all); n.surveying {
			n.After(n.world.Between(0, 50*time.Microsecond), func() { step(i) })
		}
	}
	n.After(0, func() { step(0) })
}

// Moving reports whether the node is part of the way through freezing or staging a shard.
func (n *Node) Moving() bool { return len(n.busyWith) > 0 }
