package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	reserveWithin = saveWithin + time.Second
	reservedFor   = reserveWithin + handOutWithin
	// maxInOrder is all the coordinators that a cluster can have during a move, and a few others in case none of those answers.
	maxInOrder = 9
	// saveWithin is how long a node waits for its disk. One that could take the checkpoint in time must be able to give its word too.
	saveWithin = handOutWithin
)

var errAbandoned = errors.New("the recovery was cancelled or took too long, and nothing has changed")

// A Reservation is a node's word to one recovery that it will not help another, with what it knows of earlier ones (rule 6).
// It also holds the claim of an init (rule 8). The zero value is free.
type Reservation struct {
	path, claimPath string // unless empty, where given and claim are saved
	saving          sync.Mutex

	mu       sync.Mutex
	given    []api.Recovery // the present one is the last; an admin can add one in reservedFor, until a recovery succeeds
	until    clock.Time
	claim    api.Claim // the last, which may have been cancelled
	adopting []string  // the ID in each Adopt that is still writing
}

// Load reads the recoveries of the cluster with that ID which the node had agreed to before it started, and has later ones saved there too.
func (r *Reservation) Load(path, cluster string) error {
	var saved []api.Recovery
	_, err := folder.Read(path, &saved)
	r.path, r.given = path, slices.DeleteFunc(saved, func(g api.Recovery) bool { return cluster != "" && !g.Replaces(cluster) })
	return err
}

// save writes what latest returns once the earlier writes have ended, so that a slow one undoes nothing.
func (c Commands) save(path string, latest func() any) error {
	if path == "" {
		return nil
	}
	done := make(chan error, 1)
	go func() {
		c.Reservation.saving.Lock()
		defer c.Reservation.saving.Unlock()
		done <- folder.Write(path, latest())
	}()
	const cannot = "%s cannot write to its data folder, so mend or stop it first: %v"
	select {
	case err := <-done:
		if err != nil {
			return api.Invalid(fmt.Errorf(cannot, c.Self.Name, err)) // to ask again would not help
		}
		return nil
	case <-time.After(saveWithin):
		return fmt.Errorf(cannot, c.Self.Name, "the disk is slow")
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

// beginAdopt refuses a checkpoint that comes after this node has given its word to a later recovery, or after its init has been cancelled.
func (r *Reservation) beginAdopt(cluster record.Cluster) (end func(), _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	id, isInit := cluster.ID, len(cluster.Former) == 0
	if isItsClaim := r.claim.Stands() && r.claim.ID == id; isInit && r.claim.ID != "" && !isItsClaim {
		return nil, errors.New(`another "rowlock init" has taken the place of this one`)
	}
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

// Reserve gives this node's word to the recovery that would found next. That does not rely on it before Remember.
func (c Commands) Reserve(_ context.Context, next api.Recovery) (none struct{}, _ error) {
	return none, c.agreeTo(next)
}

// Remember is Reserve, and fails unless the word would outlive a restart.
func (c Commands) Remember(_ context.Context, next api.Recovery) (none struct{}, _ error) {
	if err := c.agreeTo(next); err != nil {
		return none, err
	}
	return none, c.save(c.Reservation.path, func() any {
		_, given := c.Reservation.Underway()
		return given
	})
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
// Then all are asked at once to save their word, those beyond maxInOrder too, since the next recovery may reach only one of them.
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
	ask := func(n record.Node, here func(context.Context, api.Recovery) (struct{}, error), there func(context.Context, string, api.Recovery) error) (err error) {
		if n.Addr == c.Self.Addr {
			_, err = here(ctx, next)
		} else {
			err = there(ctx, n.Addr, next)
		}
		if err != nil && !isOfLastRelease(err) {
			return fmt.Errorf("%s did not agree to the recovery, and nothing has changed: %w", n.Name, err)
		}
		return nil
	}
	for i, n := range nodes {
		if i >= maxInOrder && !record.Among(needed, n.Addr) {
			continue
		}
		if err := ask(n, c.Reserve, c.Peers.Reserve); err != nil {
			return err
		}
	}
	return askAll(nodes, func(n record.Node) error { return ask(n, c.Remember, c.Peers.Remember) })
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
	late := c.GreetWithFormer(ctx, silent)
	for _, h := range late {
		if h.Serves() || from.Lacks(h.Latest()) || slices.ContainsFunc(h.Reserved, unchecked) {
			return api.Invalid(fmt.Errorf("%s has answered late, and knows better: nothing has changed, so look at the status in a few seconds", h.Node.Name))
		}
	}
	return c.reserve(ctx, next, from.Coordinators.All(), nodesOf(late), nil)
}
