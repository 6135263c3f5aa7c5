package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

const (
	// reserveWithin is how long a recovery may take to make its reservations. Each outlasts that, and the handing out.
	reserveWithin = 3 * time.Second
	reservedFor   = reserveWithin + handOutWithin
	// maxReserved is all the coordinators that a cluster can have during a move, and a few others in case none of those answers.
	maxReserved = 9
)

// A Reservation is a node's word to one recovery that it will not help another. The zero value is free.
// It is not saved, since it lasts for seconds, and a recovery has the word of several nodes.
type Reservation struct {
	mu    sync.Mutex
	id    string
	until clock.Time
}

// Reserve gives this node's word to the recovery that would found next.
func (c Commands) Reserve(_ context.Context, next record.Cluster) (none struct{}, _ error) {
	r := c.Reservation
	r.mu.Lock()
	defer r.mu.Unlock()
	if own := c.Supervisor.Disk().Cluster.ID; own != "" && !next.Replaces(own) {
		return none, api.Invalid(fmt.Errorf("%s now belongs to the cluster %s", c.Self.Name, own))
	} else if r.id != next.ID && clock.Now() < r.until {
		return none, api.Invalid(errors.New("another recovery is under way: look at the status in a few seconds"))
	}
	r.id, r.until = next.ID, clock.Now().Add(reservedFor)
	return none, nil
}

// reserve asks the nodes that have answered, in an order on which all commands agree. So of two that reach a node in common,
// one is refused at the first such node, before it has changed anything, and the other goes through.
// To hand out the checkpoint in that order would not do: the first node would start the new cluster before the old members had stopped.
func (c Commands) reserve(ctx context.Context, next record.Cluster, old, answering []record.Node) error {
	ctx, cancel := context.WithTimeout(ctx, reserveWithin)
	defer cancel()
	rank := func(n record.Node) int {
		if record.Among(old, n.Addr) {
			return 0
		}
		return 1
	}
	nodes := slices.Compact(slices.SortedFunc(slices.Values(answering), func(a, b record.Node) int {
		return cmp.Or(rank(a)-rank(b), cmp.Compare(a.Addr, b.Addr))
	}))
	for _, n := range nodes[:min(len(nodes), maxReserved)] {
		var err error
		if n.Addr == c.Self.Addr {
			_, err = c.Reserve(ctx, next)
		} else {
			err = c.Peers.Reserve(ctx, n.Addr, next)
		}
		// Release 0.1.0 has no such route.
		if refusal, ok := errors.AsType[*api.Error](err); err != nil && (!ok || refusal.Status != http.StatusNotFound) {
			return fmt.Errorf("%s did not agree to the recovery, and nothing has changed: %w", n.Name, err)
		}
	}
	return nil
}
