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
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/record"
	"rowlock/internal/folder"
	"rowlock/internal/node/api"
)

const (
	// reserveWithin is how long a recovery may take to make its reservations. Each outlasts that, and the handing out.
	reserveWithin = 3 * time.Second
	reservedFor   = reserveWithin + handOutWithin
	// maxReserved is all the coordinators that a cluster can have during a move, and a few others in case none of those answers.
	maxReserved = 9
	// saveWithin is how long a reservation waits for its disk. That of any node may be what is wrong, and all must fit in reserveWithin.
	saveWithin = reserveWithin / maxReserved / 2
)

var errAbandoned = errors.New("the recovery was cancelled or took too long, and nothing has changed")

// A Reservation is a node's word to one recovery that it will not help another, with what it knows of earlier ones (rule 6).
// The zero value is free. A word that cannot be saved is given all the same, since a recovery has that of several nodes.
type Reservation struct {
	path   string // unless empty, where given is saved
	saving sync.Mutex

	mu       sync.Mutex
	given    []api.Recovery // the present one is the last; an admin can add one in reservedFor, until a recovery succeeds
	until    clock.Time
	adopting []string // the ID in each Adopt that is still writing
}

// Load reads the recoveries of the cluster with that ID which the node had agreed to before it started, and has later ones saved there too.
func (r *Reservation) Load(path, cluster string) error {
	var saved []api.Recovery
	_, err := folder.Read(path, &saved)
	r.path, r.given = path, slices.DeleteFunc(saved, func(g api.Recovery) bool { return !g.Replaces(cluster) })
	return err
}

func (r *Reservation) save() error {
	if r.path == "" {
		return nil
	}
	done := make(chan error, 1)
	go func() {
		r.saving.Lock()
		defer r.saving.Unlock()
		_, given := r.Underway()
		done <- folder.Write(r.path, given)
	}()
	select {
	case err := <-done:
		return err
	case <-time.After(saveWithin):
		return errors.New("the disk is slow")
	}
}

// Underway is for the answer to a greeting.
func (r *Reservation) Underway() (adopting string, reserved []api.Recovery) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return cmp.Or(r.adopting...), slices.Clone(r.given)
}

func (r *Reservation) isFor(id string) bool {
	return len(r.given) > 0 && r.given[len(r.given)-1].ID == id
}

// beginAdopt refuses a checkpoint that comes after this node has given its word to a later recovery.
func (r *Reservation) beginAdopt(id string) (end func(), _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.isFor(id) && slices.ContainsFunc(r.given, func(g api.Recovery) bool { return g.ID == id }) {
		return nil, errors.New("a later recovery has taken the place of this one")
	}
	r.adopting = append(r.adopting, id)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		i := slices.Index(r.adopting, id)
		r.adopting = slices.Delete(r.adopting, i, i+1)
	}, nil
}

// Reserve gives this node's word to the recovery that would found next.
func (c Commands) Reserve(_ context.Context, next api.Recovery) (none struct{}, _ error) {
	if err := c.agreeTo(next); err != nil {
		return none, err
	}
	if err := c.Reservation.save(); err != nil {
		c.Log.Warn("this node has agreed to a recovery, and may forget that if it restarts", "why", err)
	}
	return none, nil
}

func (c Commands) agreeTo(next api.Recovery) error {
	r := c.Reservation
	r.mu.Lock()
	defer r.mu.Unlock()
	switch own := c.Supervisor.Disk().Cluster.ID; {
	case own != "" && !next.Replaces(own):
		return api.Invalid(fmt.Errorf("%s now belongs to the cluster %s", c.Self.Name, own))
	case r.isFor(next.ID):
	case len(r.adopting) > 0:
		return api.Invalid(fmt.Errorf("%s is still writing the cluster %s, and would start that: wait for its disk, "+
			"or stop it for good and name it with --stopped", c.Self.Name, r.adopting[0]))
	case clock.Now() < r.until:
		return api.Invalid(errors.New("another recovery is under way: look at the status in a few seconds"))
	default:
		r.given = append(r.given, next)
	}
	r.until = clock.Now().Add(reservedFor)
	return nil
}

// unfinished is what the earlier recoveries of a cluster may have left behind.
type unfinished struct {
	answering []record.Node // their coordinators that must be reserved
	epoch     uint64        // the highest at which one of the others may have begun
}

func isOver(r api.Recovery, latest record.Cluster) bool {
	return r.ID == latest.ID || latest.Replaces(r.ID)
}

// checkUnfinished is rule 6. hellos are the answers of the nodes in reach.
func (c Commands) checkUnfinished(ctx context.Context, latest record.Cluster, hellos []api.Hello, stopped []string) (u unfinished, _ error) {
	var nodes []record.Node
	epochs := map[string]uint64{} // by address
	for _, h := range hellos {
		for _, earlier := range h.Reserved {
			if isOver(earlier, latest) {
				continue
			}
			for _, n := range earlier.Coordinators {
				if epochs[n.Addr] = max(epochs[n.Addr], earlier.Epoch); !record.Among(nodes, n.Addr) {
					nodes = append(nodes, n)
				}
			}
		}
	}
	for a := range c.Ask(ctx, record.Addrs(nodes)) {
		if a.Err == nil && a.Name == c.Cluster {
			u.answering = append(u.answering, a.Node)
		}
	}
	for _, n := range nodes {
		word := slices.IndexFunc(stopped, func(word string) bool { return word == n.Name || word == n.Addr })
		if record.Among(u.answering, n.Addr) {
			continue
		} else if word < 0 {
			return u, fmt.Errorf("%s does not answer, and an earlier recovery may have made it the coordinator of another cluster: "+
				"make sure that it has stopped for good, and then name it with --stopped", n.Name)
		} else if _, err := record.Named(nodes, stopped[word]); err != nil {
			return u, err
		}
		u.epoch = max(u.epoch, epochs[n.Addr])
	}
	return u, nil
}

// reserve asks the nodes that have answered, in an order on which all commands agree. So of two that reach a node in common,
// one is refused at the first such node, before it has changed anything, and the other goes through.
// To hand out the checkpoint in that order would not do: the first node would start the new cluster before the old members had stopped.
// Those that are needed are asked even beyond maxReserved.
func (c Commands) reserve(ctx context.Context, next api.Recovery, old, answering, needed []record.Node) error {
	if ctx.Err() != nil {
		return errAbandoned
	}
	rank := func(n record.Node) int {
		if record.Among(old, n.Addr) {
			return 0
		}
		return 1
	}
	nodes := slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(answering, needed)), func(a, b record.Node) int {
		return cmp.Or(rank(a)-rank(b), cmp.Compare(a.Addr, b.Addr))
	}))
	for i, n := range nodes {
		if i >= maxReserved && !record.Among(needed, n.Addr) {
			continue
		}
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

// reserveLate is rule 7. One pause of this node can spoil only one of its two rounds of greetings, so the other reaches whom it can.
func (c Commands) reserveLate(ctx context.Context, next api.Recovery, from membership.Disk, witnesses []string, reached []api.Hello) error {
	silent := slices.DeleteFunc(slices.Clone(witnesses), func(addr string) bool { return record.Among(nodesOf(reached), addr) })
	unchecked := func(r api.Recovery) bool { // by rule 6
		reports := func(h api.Hello) bool {
			return slices.ContainsFunc(h.Reserved, func(seen api.Recovery) bool { return seen.ID == r.ID })
		}
		return r.ID != next.ID && !isOver(r, from.Cluster) && !slices.ContainsFunc(reached, reports)
	}
	late, _ := c.Greet(ctx, silent)
	for _, h := range late {
		if h.Serves() || from.Lacks(h.Latest()) || slices.ContainsFunc(h.Reserved, unchecked) {
			return api.Invalid(fmt.Errorf("%s has answered late, and knows better: nothing has changed, so look at the status in a few seconds", h.Node.Name))
		}
	}
	return c.reserve(ctx, next, from.Coordinators.All(), nodesOf(late), nil)
}
