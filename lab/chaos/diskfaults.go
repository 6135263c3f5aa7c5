package chaos

import (
	"context"
	"strings"
	"time"

	"rowlock/lab/local"
)

// stallDisks holds up every durable write of the coordinators, for the length of the step.
func (r *run) stallDisks(s step) error { return r.holdUpDisks(s, s.length) }

// slowDisks makes each take 300 ms.
func (r *run) slowDisks(s step) error { return r.holdUpDisks(s, 300*ms) }

func (r *run) holdUpDisks(s step, each time.Duration) error {
	defer r.own("disks")()
	var names []string
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	for _, i := range r.voters() {
		names = append(names, nodeName(i))
		go local.DelayWrites(ctx, r.cluster.Nodes()[i].Dir, each)
	}
	return r.hold(s, strings.Join(names, ","))
}
