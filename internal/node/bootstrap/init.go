package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/certs"
	"rowlock/internal/node/api"
	"rowlock/internal/node/discovery"
)

// Init founds a cluster (rule 3).
func (c Commands) Init(ctx context.Context, r api.Init) (api.Founded, error) {
	if c.External() {
		s, err := c.surveyForInit(ctx, r, c.askNamed)
		if err != nil {
			return api.Founded{}, err
		}
		return c.initExternal(ctx, r, s.backup, len(s.named))
	}
	var tried []string // the IDs of its own plans
	founded, err := c.carry(ctx, func(ctx context.Context) (*membership.Plan, error) {
		s, err := c.surveyForInit(ctx, r, c.candidates)
		if err != nil {
			return nil, err
		}
		first, err := record.Found(c.Cluster, s.named, r.Shards, r.Defaults, s.backup)
		if err != nil {
			return nil, api.Invalid(err)
		}
		first.Cluster.Expect = cmp.Or(r.Expect, len(s.named))
		first.Seating = record.Seating{Auto: !r.Fixed}.Naming(s.named)
		c.Log.Info("founding a cluster", "cluster", first.Cluster.ID, "coordinators", r.Coordinators, "from_backup", s.backup != nil)
		tried = append(tried, first.Cluster.ID)
		p, err := membership.PlanInit(first, s.parties)
		return p, api.Invalid(err)
	})
	if own := c.Supervisor.Disk(); err != nil && slices.Contains(tried, own.Cluster.ID) {
		return api.Founded{Cluster: own.Cluster.ID, Epoch: own.Epoch}, nil // a slow disk made that plan seem to fail
	}
	return founded, err
}

// An initSurvey is what an init goes by.
type initSurvey struct {
	named   []record.Node
	parties []membership.State
	backup  *record.Backup
}

// surveyForInit refuses if no cluster may be founded beside the nodes in reach. ask is for those that are named.
func (c Commands) surveyForInit(ctx context.Context, r api.Init, ask func(context.Context, []string) ([]api.Hello, error)) (s initSurvey, _ error) {
	named, err := ask(ctx, r.Coordinators)
	if err != nil {
		return s, err
	}
	answers, err := c.inReach(ctx, r.Coordinators)
	if err != nil {
		return s, err
	}
	hellos := slices.Collect(maps.Values(answers))
	if !r.Closed && discovery.AwaitCallers(ctx, hellos) {
		r.Closed = true
		return c.surveyForInit(ctx, r, ask)
	}
	states := map[string]membership.State{}
	for addr, h := range answers {
		states[addr] = h.State
	}
	if s.parties, err = membership.InitParties(discovery.States(named), states); err != nil {
		return s, refuse(err)
	}
	s.named = nodesOf(named)
	s.backup, err = toFoundFrom(append(hellos, named...))
	return s, api.Invalid(cmp.Or(err, checkNames(append(hellos, named...)), c.checkFlags(hellos)))
}

// checkFlags refuses beside a node that was started for a cluster that exists, or whose etcd could found another at the same time.
func (c Commands) checkFlags(hellos []api.Hello) error {
	for _, h := range hellos {
		sameEtcd := slices.ContainsFunc(h.Etcd, func(addr string) bool { return slices.Contains(c.ExternalEtcd, addr) })
		if h.Pinned != "" {
			return fmt.Errorf("%s was started for the cluster %s, and a cluster is founded only once: "+
				"if that is gone for good, start it with --cluster %s", h.Node.Name, h.Pinned, h.Name)
		} else if !sameEtcd && len(h.Etcd)+len(c.ExternalEtcd) > 0 {
			return fmt.Errorf("%s and %s have no address of an external etcd in common: start both with the same --etcd", c.Self.Name, h.Node.Name)
		}
	}
	return nil
}

// inReach returns the answers of all the nodes for this cluster that can be found from addrs, by the address that was asked.
// One that is there and will not say what it has may belong to a live cluster.
func (c Commands) inReach(ctx context.Context, addrs []string) (map[string]api.Hello, error) {
	hellos := map[string]api.Hello{}
	var late []string
	for _, a := range c.Reach(ctx, addrs) {
		if _, refused := errors.AsType[*api.Error](a.Err); refused || certs.Refused(a.Err) {
			return nil, fmt.Errorf("the node at %s does not say whether it belongs to a cluster, so mend or stop it first: %v", a.Addr, a.Err)
		} else if a.Err == nil && a.Name == c.Cluster {
			hellos[a.Addr] = a.Hello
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

// toFoundFrom returns the backup that these nodes were given, or nil.
func toFoundFrom(hellos []api.Hello) (*record.Backup, error) {
	var latest api.Hello
	for _, h := range hellos {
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
	err = placement.FoundExternal(ctx, c.Store, first)
	if occupied := errors.Is(err, placement.ErrOccupied); occupied && from != nil {
		return api.Founded{}, api.Invalid(fmt.Errorf("%w: to restore the backup, stop every node, delete those keys, and begin again", err))
	} else if occupied {
		id, err := placement.NameExternal(ctx, c.Store, c.Cluster)
		return api.Founded{Cluster: id}, api.Invalid(err)
	} else if err != nil {
		return api.Founded{}, fmt.Errorf("cannot found the cluster in the external etcd: %w", err)
	}
	return api.Founded{Cluster: first.Cluster.ID, Epoch: first.Epoch}, nil
}
