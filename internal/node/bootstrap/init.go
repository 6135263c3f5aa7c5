package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/certs"
	"rowlock/internal/node/api"
	"rowlock/internal/node/discovery"
)

// Init founds a cluster (rule 4).
func (c Commands) Init(ctx context.Context, r api.Init) (api.Founded, error) {
	ask := c.candidates
	if c.External {
		ask = c.askNamed
	}
	survey := func() (named, others []api.Hello, err error) {
		if named, err = ask(ctx, r.Coordinators); err == nil {
			others, err = c.inReach(ctx, r.Coordinators)
		}
		return named, others, err
	}
	named, others, err := survey()
	if err == nil && !r.Closed {
		if waited := discovery.AwaitCallers(ctx, others); waited {
			named, others, err = survey()
		}
	}
	if err != nil {
		return api.Founded{}, err
	}
	from, err := toFoundFrom(append(others, named...))
	if err != nil {
		return api.Founded{}, api.Invalid(err)
	}
	if err := checkNames(append(others, named...)); err != nil {
		return api.Founded{}, api.Invalid(err)
	}
	if c.External {
		return c.initExternal(ctx, r, from, len(named))
	}
	first, err := record.Found(c.Cluster, nodesOf(named), r.Shards, r.Defaults, from)
	if err != nil {
		return api.Founded{}, api.Invalid(err)
	}
	first.Cluster.Expect = cmp.Or(r.Expect, len(named))
	c.Log.Info("founding a cluster", "cluster", first.Cluster.ID, "coordinators", r.Coordinators, "from_backup", from != nil)
	to := first.Coordinators.Nodes
	if foremost := slices.MinFunc(append(others, named...), byName).Node; foremost != to[0] {
		to = append([]record.Node{foremost}, to...) // rule 2, for a command that names other coordinators
	}
	return c.found(ctx, first, to, append(others, named...))
}

// inReach returns the answers of all the nodes for this cluster that can be found from addrs.
// One that is there and will not say what it has may belong to a live cluster.
func (c Commands) inReach(ctx context.Context, addrs []string) (hellos []api.Hello, _ error) {
	var late []string
	for _, a := range c.Reach(ctx, addrs) {
		if _, refused := errors.AsType[*api.Error](a.Err); refused || certs.Refused(a.Err) {
			return nil, fmt.Errorf("the node at %s does not say whether it belongs to a cluster, so mend or stop it first: %v", a.Addr, a.Err)
		} else if a.Err == nil && a.Name == c.Cluster {
			hellos = append(hellos, a.Hello)
		} else if errors.Is(a.Err, context.DeadlineExceeded) {
			late = append(late, a.Addr)
		}
	}
	if addr := anyListening(ctx, late); addr != "" {
		return nil, fmt.Errorf("%s %s, where a node listens that may belong to a cluster: mend or stop it first", api.NoAnswer, addr)
	}
	return hellos, ctx.Err()
}

// anyListening returns one of addrs that takes a connection, as a node does that is slow or paused, or nothing.
func anyListening(ctx context.Context, addrs []string) string {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second) // TCP tries again after one
	defer cancel()
	results := make(chan string, len(addrs))
	for _, addr := range addrs {
		go func() {
			if conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr); err != nil {
				results <- ""
			} else {
				conn.Close()
				results <- addr
			}
		}()
	}
	for range addrs {
		if addr := <-results; addr != "" {
			return addr
		}
	}
	return ""
}

// toFoundFrom returns the backup that these nodes were given, or nil, unless no cluster may be founded beside them.
func toFoundFrom(hellos []api.Hello) (*record.Backup, error) {
	var latest api.Hello
	for _, h := range hellos {
		if id := h.Disk.Cluster.ID; id != "" {
			return nil, alreadyFounded(h.Node, id)
		}
		if h.Adopting != "" {
			return nil, stillWriting(h.Node, h.Adopting)
		}
		switch {
		case h.Backup == nil:
		case latest.Backup == nil || h.Backup.Origin().Covers(*latest.Backup):
			latest = h
		case !latest.Backup.Origin().Covers(*h.Backup):
			return nil, fmt.Errorf("different backups were restored into %s and %s: stop the one that is wrong, and empty its folder",
				latest.Node.Name, h.Node.Name)
		}
	}
	return latest.Backup, nil
}

func alreadyFounded(n record.Node, id string) error {
	return fmt.Errorf("%s (%s) already belongs to the cluster %s, and a cluster is founded only once", n.Name, n.Addr, id)
}

func stillWriting(n record.Node, id string) error {
	return fmt.Errorf("%s (%s) is still writing the cluster %s, and would start that: wait for its disk, or stop it and empty its folder", n.Name, n.Addr, id)
}

func checkNames(hellos []api.Hello) error {
	addrs := map[string]string{} // by name
	for _, h := range hellos {
		if other := addrs[h.Node.Name]; other != "" && other != h.Node.Addr {
			return fmt.Errorf("the nodes at %s and %s are both called %s: give each a --name of its own", other, h.Node.Addr, h.Node.Name)
		}
		addrs[h.Node.Name] = h.Node.Addr
	}
	return nil
}

func (c Commands) initExternal(ctx context.Context, r api.Init, from *record.Backup, named int) (api.Founded, error) {
	if from == nil {
		r.Defaults = cmp.Or(r.Defaults, c.Defaults)
	}
	if c.Shards != 0 && r.Shards != 0 && c.Shards != r.Shards {
		return api.Founded{}, api.Invalid(fmt.Errorf("%s was started with --shards %d, and would join no cluster of %d", c.Self.Name, c.Shards, r.Shards))
	}
	first, err := record.Found(c.Cluster, nil, cmp.Or(r.Shards, c.Shards), r.Defaults, from)
	if err != nil {
		return api.Founded{}, api.Invalid(err)
	}
	first.Cluster.Group, first.Cluster.Floor, first.Cluster.Expect = first.Cluster.ID, first.Epoch, cmp.Or(r.Expect, named)
	c.Log.Info("founding a cluster in the external etcd", "cluster", first.Cluster.ID, "from_backup", from != nil)
	if err := placement.FoundExternal(ctx, c.Store, first); errors.Is(err, placement.ErrOccupied) {
		return api.Founded{}, api.Invalid(err)
	} else if err != nil {
		return api.Founded{}, fmt.Errorf("cannot found the cluster in the external etcd: %w", err)
	}
	return api.Founded{Cluster: first.Cluster.ID, Epoch: first.Epoch}, nil
}
