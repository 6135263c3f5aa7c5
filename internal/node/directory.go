package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/certs"
	"rowlock/internal/node/api"
)

// How nodes find their cluster without a quorum. A greeting only asks: a node learns from the answers to its own.

// id returns the ID of the node's cluster, or nothing while it belongs to none.
func (n *node) id() string { return n.keeper.Disk().Cluster.ID }

func (n *node) hello(_ context.Context, g api.Greeting) (api.Hello, error) {
	// A node with an empty folder may have no seed that is up, or none at all.
	if g.Addr != "" && g.Name == n.cfg.Cluster {
		n.caller.Store(&g.Addr)
	}
	h := api.Hello{Name: n.cfg.Cluster, Leaving: n.draining()}
	h.Report = n.keeper.Report()
	if h.Disk.Cluster.ID != "" {
		return h, nil
	}
	var err error
	h.Backup, err = readBackup(n.cfg.Dir)
	return h, err
}

// known lists the nodes most likely to know where etcd is.
func (n *node) known() []string {
	addrs := slices.Concat(n.cfg.Join, addrsOf(n.keeper.Disk().Coordinators.All()))
	if caller := n.caller.Load(); caller != nil {
		addrs = append(addrs, *caller)
	}
	return addrs
}

func addrsOf(nodes []record.Node) (addrs []string) {
	for _, node := range nodes {
		addrs = append(addrs, node.Addr)
	}
	return addrs
}

// An answerTo is what came of greeting one address.
type answerTo struct {
	api.Hello
	addr string
	err  error
}

// ask greets several nodes at once. It yields the answers as they come, and believes none of them.
func (n *node) ask(ctx context.Context, addrs []string) func(yield func(answerTo) bool) {
	return func(yield func(answerTo) bool) {
		ctx, cancel := context.WithTimeout(ctx, greetWithin)
		defer cancel()
		addrs := slices.Compact(slices.Sorted(slices.Values(addrs)))
		answers := make(chan answerTo, len(addrs))
		for _, addr := range addrs {
			go func() {
				a := answerTo{addr: addr}
				if addr == n.self.Addr {
					a.Hello, a.err = n.hello(ctx, api.Greeting{})
				} else {
					a.Hello, a.err = n.network.peers.Hello(ctx, addr, api.Greeting{Name: n.cfg.Cluster, Addr: n.self.Addr})
				}
				answers <- a
			}()
		}
		for range addrs {
			if !yield(<-answers) {
				return
			}
		}
	}
}

const greetWithin = 500 * time.Millisecond

// greet learns from the nodes at addrs, and returns the reports of the others that are of its own cluster.
// The error says why one of the rest would have nothing to do with this node.
func (n *node) greet(ctx context.Context, addrs []string) (hellos []api.Hello, err error) {
	for a := range n.ask(ctx, addrs) {
		if a.err == nil && a.Node.Addr != n.self.Addr && a.Disk.Cluster.ID != "" {
			if a.err = n.hear(a); a.err == nil {
				hellos = append(hellos, a.Hello)
			}
		}
		if refusal, ok := errors.AsType[*api.Error](a.err); ok && refusal.Status != http.StatusServiceUnavailable {
			err = fmt.Errorf("%s refuses this node: %w", a.addr, refusal)
		} else if certs.Refused(a.err) || errors.Is(a.err, errStranger) {
			err = a.err
		}
	}
	return hellos, err
}

var errStranger = errors.New("belongs to another cluster")

func (n *node) hear(a answerTo) error {
	theirs := a.Disk.Cluster
	if theirs.Name() != n.cfg.Cluster {
		return fmt.Errorf("%s %w (%s, and this node is for %q)", a.addr, errStranger, theirs.ID, n.cfg.Cluster)
	}
	if err := n.keeper.Learn(a.Disk.Checkpoint); err != nil {
		return err
	}
	if own := n.id(); own != theirs.ID {
		return fmt.Errorf("%s %w (%s, not %s)", a.addr, errStranger, theirs.ID, own)
	}
	return nil
}

// survey returns the other coordinators' reports.
func (n *node) survey(ctx context.Context) (reports []membership.Report) {
	hellos, _ := n.greet(ctx, addrsOf(n.keeper.Disk().Coordinators.All()))
	for _, h := range hellos {
		reports = append(reports, h.Report)
	}
	return reports
}

// awaitSaved returns nil once nothing up to the checkpoint can be lost with one bad disk. An external etcd has disks of its own.
func (n *node) awaitSaved(ctx context.Context, c record.Checkpoint) error {
	for pause := 2 * time.Millisecond; len(n.cfg.Etcd) == 0; pause = min(2*pause, 100*time.Millisecond) {
		var states []membership.State
		for a := range n.ask(ctx, addrsOf(c.Coordinators.Nodes)) {
			if states = append(states, a.State); membership.Saved(c, states) {
				return nil
			}
		}
		if clock.Sleep(ctx, pause) != nil {
			return errors.New("a majority of the coordinators have not saved the change to their disks: it may be in force, but may not outlive them")
		}
	}
	return nil
}
