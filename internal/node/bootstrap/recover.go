package bootstrap

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
	"rowlock/internal/node/discovery"
)

// wordLasts is well over all that a node waits for before it carries out a recovery.
const wordLasts = 20 * time.Second

// process names this process, and so its clock.
var process = rand.Text()

// A survey is what a recovery goes by.
type survey struct {
	named  []record.Node
	hellos []api.Hello // of all that answered, and are for a cluster of this name
	latest record.Checkpoint
}

func (s survey) moment() api.Moment {
	return api.Moment{Process: process, Clock: int64(clock.Now()), Cluster: s.latest.Cluster.ID, Group: s.latest.Cluster.Group}
}

// Moment is the first half of rule 4.
func (c Commands) Moment(ctx context.Context, r api.Recover) (api.Moment, error) {
	s, err := c.survey(ctx, r)
	return s.moment(), err
}

// Recover starts a cluster that cannot start by itself, with other coordinators, from the latest checkpoint in reach.
func (c Commands) Recover(ctx context.Context, r api.Recover) (api.Founded, error) {
	return c.carry(ctx, func(ctx context.Context) (*membership.Plan, error) {
		s, err := c.survey(ctx, r)
		if err != nil {
			return nil, err
		} else if r.As == (api.Moment{}) {
			r.As = s.moment()
		}
		if err := checkMoment(r, s.moment()); err != nil {
			return nil, api.Invalid(err)
		}
		command := membership.Recovery{Coordinators: s.named, Stopped: r.Stopped, SkipEpochs: r.SkipEpochs, AboveFence: r.AboveFence, Closed: r.Closed}
		p, err := membership.PlanRecovery(command, s.latest, discovery.States(s.hellos), rand.Text()[:12])
		if err == nil {
			err = checkPins(p, s.hellos)
		}
		if err != nil {
			return nil, refuse(err)
		}
		c.Log.Warn("recovering the cluster on an operator's word", "old", s.latest.Cluster.ID, "new", p.First.Cluster.ID, "stopped", r.Stopped)
		return p, nil
	})
}

// survey asks the named nodes, those that may know better, and all whose word a plan needs.
func (c Commands) survey(ctx context.Context, r api.Recover) (s survey, _ error) {
	named, err := c.candidates(ctx, r.Coordinators)
	if err != nil {
		return s, err
	}
	self, _ := c.Hello(ctx, api.Greeting{}) // it never fails
	discovery.AwaitCallers(ctx, append(named, self))
	s.named = nodesOf(named)
	asked := slices.Concat(c.Known(), c.Witnesses(), record.Addrs(s.named), []string{c.Self.Addr})
	s.hellos = c.Consult(ctx, c.Gather(c.Ask(ctx, asked)), asked)
	s.hellos = append(s.hellos, c.askAgain(ctx, s, r.Stopped)...)
	latest := c.Supervisor.Known()
	if latest.Cluster.Shards == 0 {
		return s, api.Invalid(errors.New(`no node in reach has the cluster in its data folder: use "rowlock restore" and "rowlock init"`))
	}
	for _, h := range s.hellos {
		if id := h.Disk.Cluster.ID; !membership.Concerns(latest.Cluster, h.State) {
			return s, api.Invalid(fmt.Errorf("%s %w (%s, not %s): stop the nodes of one of the two, and empty their folders",
				h.Node.Name, discovery.ErrOtherCluster, id, latest.Cluster.ID))
		}
		latest.Epoch = max(latest.Epoch, h.Latest().Epoch, c.Floor()) // a former cluster may have gone on
		latest.EverMarked = latest.EverMarked || h.Latest().EverMarked
	}
	s.latest = latest.Checkpoint
	if unheard := slices.IndexFunc(s.named, func(n record.Node) bool { return !record.Among(nodesOf(s.hellos), n.Addr) }); unheard >= 0 {
		return s, fmt.Errorf("%s %s, which is to be a coordinator: start that node, or name another", api.NoAnswer, s.named[unheard].Addr)
	}
	return s, nil
}

// askAgain returns the answers of those whose word a plan needs, that have been silent so far, and that the operator takes to be running.
// A keeper that is merely late could make the recovery look forced.
func (c Commands) askAgain(ctx context.Context, s survey, stopped []string) []api.Hello {
	needed := record.Union(s.named, membership.Consulted(c.Supervisor.Known().Checkpoint, discovery.States(s.hellos)))
	late := slices.DeleteFunc(needed, func(n record.Node) bool {
		return record.Among(nodesOf(s.hellos), n.Addr) || slices.Contains(stopped, n.Name) || slices.Contains(stopped, n.Addr)
	})
	return slices.DeleteFunc(c.Gather(c.AskNeeded(ctx, record.Addrs(late))), func(h api.Hello) bool { return !record.Among(late, h.Node.Addr) })
}

// checkMoment is the second half of rule 4. A node that has started since the operator looked has no member, unless there is another group.
func checkMoment(r api.Recover, now api.Moment) error {
	then, within := r.As, min(cmp.Or(time.Duration(r.WithinMs)*time.Millisecond, wordLasts), wordLasts)
	const next = `it goes no further, though an earlier try of it may yet take effect, so look at "rowlock status", and repeat the command if it is still needed`
	switch {
	case then.Process != now.Process:
		return errors.New("the node has restarted since this command began, or its address leads to several nodes: " + next)
	case time.Duration(now.Clock-then.Clock) > within:
		return errors.New("the recovery took too long: " + next)
	case then.Cluster != now.Cluster || then.Group != now.Group:
		return errors.New("etcd has been started afresh since this command began: " + next)
	}
	return nil
}

// checkPins refuses a new ID that one of the plan's parties was started not to take.
func checkPins(p *membership.Plan, hellos []api.Hello) error {
	for _, h := range hellos {
		if h.Pinned != "" && h.Pinned != p.First.Cluster.ID && p.Parties[h.Node.Addr] != "" {
			return fmt.Errorf("the cluster would get a new ID, and %s was started for %s alone: start it with --cluster %s",
				h.Node.Name, h.Pinned, h.Name)
		}
	}
	return nil
}
