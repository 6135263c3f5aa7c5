// Package bootstrap carries out the commands by which an operator names coordinators and gives up keepers: "rowlock init",
// "rowlock recover", "rowlock move-coordinator", "rowlock coordinators" and "rowlock give-up". Any node can. Package membership has the rules, and the proof.
//
//	rowlock init a b c ──► any node ── a survey ──► membership.PlanInit ──► the plan's rounds ──► a, b, c and their seeds
//
// # Rules
//
//  1. Every node that is named must answer.
//  2. A node that has just started does not know who is in reach, so "rowlock init" and "rowlock recover" first let it hear from its callers.
//  3. A cluster is founded only while no node in reach belongs to one of its name, and from the backup that any of them was given.
//     With an external etcd, the first checkpoint is written there, and the nodes find it.
//  4. An operator's word that a node has stopped holds for one moment. A recovery that comes much later, or after another raft group, is refused.
package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
	"rowlock/internal/node/api"
	"rowlock/internal/node/discovery"
)

const (
	// pollEvery is too short for an operator to notice.
	pollEvery = 50 * time.Millisecond
	// retryFor outlasts the wait of a voter for a plan whose maker has gone.
	retryFor = 12 * time.Second
)

// Commands are carried out by the Greeter's node.
type Commands struct {
	*discovery.Greeter
	Floor func() uint64 // the node's record.Member.Floor
	Log   *slog.Logger

	// These are for an external etcd: the way to it, and what the node's own flags say of a new cluster.
	Store    *store.Store
	Shards   int
	Defaults record.Settings
}

// Take is this node's side of one step of another's plan.
func (c Commands) Take(_ context.Context, r membership.Request) (membership.Report, error) {
	if r.Plan == nil || c.External() || r.Step != membership.Halt && !c.MayJoin(r.Plan.First.Cluster) {
		return membership.Report{}, api.Invalid(fmt.Errorf("%s %w", c.Self.Name, discovery.ErrOtherCluster))
	}
	return c.Supervisor.Take(r)
}

// carry makes a plan from a fresh survey, and carries it out. It does so again while other plans get in its way.
func (c Commands) carry(ctx context.Context, plan func(context.Context) (*membership.Plan, error)) (api.Founded, error) {
	for end := clock.Now().Add(retryFor); ; {
		p, err := plan(ctx)
		if err == nil {
			err = c.Supervisor.Carry(ctx, p)
		}
		switch {
		case err == nil && p.Founding == nil:
			return api.Founded{Cluster: p.First.Cluster.ID, Epoch: p.First.Epoch, Coordinators: p.First.Coordinators.Nodes}, nil
		case err == nil:
			return api.Founded{Cluster: p.First.Cluster.ID, Epoch: p.First.Epoch, Forced: p.From.Cluster.ID != ""}, nil
		case errors.Is(err, membership.ErrUnwritable):
			return api.Founded{}, api.Invalid(err)
		case !errors.Is(err, membership.ErrChanged):
			return api.Founded{}, err
		case clock.Now() > end || clock.Sleep(ctx, pollEvery+rand.N(4*pollEvery)) != nil:
			return api.Founded{}, fmt.Errorf(`%w: look at "rowlock status", since the command may yet take effect, and repeat it if not`, err)
		}
	}
}

// refuse marks an error of package membership as final, unless to ask again may help.
func refuse(err error) error {
	if errors.Is(err, membership.ErrChanged) || errors.Is(err, membership.ErrSilent) {
		return err
	}
	return api.Invalid(err)
}

var errExternal = api.Invalid(errors.New("this cluster has an external etcd, and no coordinators or keepers of its own"))

// candidates returns the answers of the nodes that an operator has named as coordinators, in the order of their names.
func (c Commands) candidates(ctx context.Context, addrs []string) (hellos []api.Hello, err error) {
	if c.External() {
		return nil, errExternal
	}
	if err := record.CheckCoordinators(addrs); err != nil {
		return nil, api.Invalid(err)
	}
	if hellos, err = c.askNamed(ctx, addrs); err != nil {
		return nil, err
	}
	// One node may have been named by two addresses.
	return hellos, api.Invalid(record.CheckCoordinators(record.Addrs(nodesOf(hellos))))
}

// askNamed is rule 1. It returns the answers in the order of the nodes' names.
func (c Commands) askNamed(ctx context.Context, addrs []string) (hellos []api.Hello, err error) {
	for a := range c.AskNeeded(ctx, addrs) {
		if a.Err != nil {
			return nil, a.Err
		} else if a.Name != c.Cluster {
			return nil, api.Invalid(fmt.Errorf("the node at %s is for the cluster %q, not %q: name another, or mend its --cluster", a.Addr, a.Name, c.Cluster))
		}
		hellos = append(hellos, a.Hello)
	}
	slices.SortFunc(hellos, func(a, b api.Hello) int {
		return cmp.Or(record.CompareNames(a.Node.Name, b.Node.Name), cmp.Compare(a.Node.Addr, b.Node.Addr))
	})
	return hellos, nil
}

func nodesOf(hellos []api.Hello) (nodes []record.Node) {
	for _, h := range hellos {
		nodes = append(nodes, h.Node)
	}
	return nodes
}
