package placement

import (
	"cmp"
	"math/rand/v2"
	"time"
)

// A Crowd is how many nodes react to the same news, or the same silence. A large one must trouble the coordinators no faster than smallCrowd does.
type Crowd int

const smallCrowd = 100

// Crowd counts the owners, or the nodes that are expected while there are none.
func (in *Incarnation) Crowd() Crowd {
	m, _ := in.View.Map()
	return Crowd(cmp.Or(len(m.owners), in.cfg.Cluster.Expect))
}

// Stretch lengthens a wait that suits a small crowd.
func (c Crowd) Stretch(d time.Duration) time.Duration { return max(d, d*time.Duration(c)/smallCrowd) }

// Stagger draws a wait before work of which a small crowd gives the coordinators enough for d. It is 0 in a small one.
func (c Crowd) Stagger(d time.Duration) time.Duration { return rand.N(c.Stretch(d) - d + 1) }
