package discovery

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

// Survey learns from the other coordinators, and returns the reports of those that answer. It goes on to the keepers only
// if a decision may need them, since one that is silent holds it up: when no coordinator serves, or this node is taking one's place.
func (g *Greeter) Survey(ctx context.Context) (reports []membership.Report) {
	asked := g.coordinators()
	hellos, _ := g.Greet(ctx, asked)
	self := g.Supervisor.Report()
	mayPlan := !slices.ContainsFunc(hellos, api.Hello.Serves) && self.Phase != membership.Accepted && self.Phase != membership.Starting
	if mayPlan || self.Known().Coordinators.Move.To.Addr == g.Self.Addr {
		hellos = g.Consult(ctx, hellos, append(asked, g.Self.Addr))
	}
	for _, h := range hellos {
		reports = append(reports, h.Report)
	}
	return reports
}

// Gather is Greet for a recovery. It returns the answers of all the nodes that are for a cluster of this name, whatever is in their folders.
func (g *Greeter) Gather(answers iter.Seq[Answer]) (hellos []api.Hello) {
	for a := range answers {
		if a.Err != nil || a.Name != g.Cluster || slices.ContainsFunc(hellos, func(h api.Hello) bool { return h.Node.Addr == a.Node.Addr }) {
			continue
		}
		if hellos = append(hellos, a.Hello); a.Disk.Cluster.ID != "" {
			_ = g.learn(a) // the caller judges one of another cluster
		}
	}
	return hellos
}

// Consult adds to the answers that the node has, until it has asked all whose word a plan needs. It learns from those that know better.
// The answers that it adds are brief, and from nodes for a cluster of this name.
func (g *Greeter) Consult(ctx context.Context, hellos []api.Hello, asked []string) []api.Hello {
	for {
		states := append(States(hellos), g.Supervisor.Report().State)
		next := record.Addrs(membership.Consulted(g.Supervisor.Known().Checkpoint, states))
		if next = slices.DeleteFunc(next, func(addr string) bool { return slices.Contains(asked, addr) }); len(next) == 0 {
			return hellos
		}
		asked = append(slices.Clip(asked), next...)
		said, _ := g.compare(ctx, greetWithin, next)
		g.askInformants(ctx, membership.Disk.Lacks)
		for _, h := range said {
			if h.Name == g.Cluster {
				hellos = append(hellos, h)
			}
		}
	}
}

// States returns those of the answers.
func States(hellos []api.Hello) (states []membership.State) {
	for _, h := range hellos {
		states = append(states, h.State)
	}
	return states
}

// Poll returns the brief states of the nodes that answer. It does not wait for the rest once enough reports true, unless that is nil.
func (g *Greeter) Poll(ctx context.Context, nodes []record.Node, enough func([]membership.State) bool) (states []membership.State) {
	for a := range g.ask(ctx, record.Addrs(nodes), api.Greeting{Has: new(record.Checkpoint)}) {
		if a.Err == nil {
			states = append(states, a.State)
		}
		if enough != nil && enough(states) {
			break
		}
	}
	return states
}

// The pauses between polls grow from a fast disk's sync to a slow one's.
const fastSync, slowSync = 2 * time.Millisecond, 100 * time.Millisecond

// AwaitSaved returns nil once nothing up to the checkpoint's revision and epoch can be lost with one bad disk. The node must have joined its group.
func (g *Greeter) AwaitSaved(ctx context.Context, c record.Checkpoint) error {
	if g.External() {
		return nil // that etcd has disks of its own
	}
	saved := func(states []membership.State) bool { return membership.Saved(c, states) }
	for pause := fastSync; ; pause = min(2*pause, slowSync) {
		if cluster, m := g.Map(); m != nil && cluster.Group == c.Cluster.Group {
			if c.Keepers = m.Keepers; saved(g.pollTogether(ctx, c.Keepers, saved)) {
				return nil
			}
		}
		if clock.Sleep(ctx, pause) != nil {
			return errors.New(`a majority of the keepers have not saved the change to their disks: it may be in force, but may not outlive a full stop. ` +
				`"rowlock status" lists them: start or mend those, and repeat it`)
		}
	}
}

// pollTogether joins the poll that is under way, if any, so that the keepers' work does not grow with the callers who wait for them.
// That poll may be too early, or end too soon, for this caller. But whatever any states show to be saved stays so.
func (g *Greeter) pollTogether(ctx context.Context, k record.Keepers, enough func([]membership.State) bool) []membership.State {
	poll := g.polls.DoChan("", func() (any, error) {
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		time.AfterFunc(2*greetWithin, cancel) // to cancel as the poll ends would close the connection to each keeper that was not needed
		return g.pollPastSilent(ctx, k.All(), enough), nil
	})
	select {
	case result := <-poll:
		return result.Val.([]membership.State)
	case <-ctx.Done():
		return nil
	}
}

// pollPastSilent is Poll, but uses the time in which that would wait for the silent to ask the others again.
func (g *Greeter) pollPastSilent(ctx context.Context, nodes []record.Node, enough func([]membership.State) bool) []membership.State {
	isSilent := func(n record.Node) bool { return g.expectsNoAnswer([]string{n.Addr}) }
	began, within := time.Now(), time.Duration(0)
	for _, n := range nodes {
		if isSilent(n) { // until it answers this
			within = silentAgainAfter
			go g.greet(ctx, abandonAfter, n.Addr, api.Greeting{Has: new(record.Checkpoint)})
		}
	}
	for pause := fastSync; ; pause *= 2 {
		states := g.Poll(ctx, slices.DeleteFunc(slices.Clone(nodes), isSilent), enough)
		if enough(states) || time.Since(began) >= within || clock.Sleep(ctx, pause) != nil {
			return states
		}
	}
}
