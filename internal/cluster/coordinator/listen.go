package coordinator

import (
	"context"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/record"
)

// A coordinator cannot list the nodes that may know better than its folder, since some may have joined after that was written.
// So they call it, and it waits for long enough that each has done so (rule 10 of package membership).
const (
	// CallAfter is how long a node goes without an answer from etcd before it calls the coordinators. That is two of its checks.
	CallAfter = time.Second
	// CallEvery is how often it then calls one that does not answer.
	CallEvery = 250 * time.Millisecond
	// listenFor leaves time for a second call, if the first was lost.
	listenFor = CallAfter + 2*CallEvery
)

// listen canvasses for as long as this node is a coordinator that does not serve.
func (sv *Supervisor) listen(ctx context.Context) {
	for served := clock.Now(); clock.Sleep(ctx, clock.ToBeat(pollEvery)) == nil; {
		self, began := sv.Report(), clock.Now()
		if !record.Among(self.Disk.Coordinators.All(), self.Node.Addr) {
			select { // most nodes never become one, and must not be woken to look
			case <-sv.saved:
			case <-ctx.Done():
			}
			served = clock.Now()
			continue
		} else if self.Serves() {
			served = began
			continue
		}
		if began.Sub(served) < listenFor {
			continue // the callers are remembered, and most waits are over sooner
		}
		sv.cfg.Canvass(ctx)
		sv.listened.Store(&self.Attempt)
	}
}
