package discovery

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/coordinator"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

// maxAsked is how many of the nodes that know better are asked for their tables at once. A thousand may all know the same.
const maxAsked = 3

// informants are the nodes that have said that they know better, by address, each with what it said. There is one entry at most for a node.
type informants struct {
	mu  sync.Mutex
	has map[string]record.Checkpoint
}

func (in *informants) add(addr string, has record.Checkpoint) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.has == nil {
		in.has = map[string]record.Checkpoint{}
	}
	in.has[addr] = has
}

func (in *informants) take() map[string]record.Checkpoint {
	in.mu.Lock()
	defer in.mu.Unlock()
	has := in.has
	in.has = nil
	return has
}

// brief leaves out the tables, which may be megabytes. Nothing may be learnt from what is left.
func brief(h api.Hello) api.Hello {
	h.Disk.Checkpoint = h.Latest()
	h.Disk.Tables, h.Disk.Changes, h.Seen, h.Plan, h.Backup = nil, nil, nil, nil, nil
	return h
}

func (g *Greeter) noteCaller(from api.Greeting) {
	if from.Name == g.Cluster && g.Supervisor.Disk().Lacks(*from.Has) {
		g.informants.add(from.Addr, *from.Has)
	}
}

// compare tells the nodes at addrs how far this one has got, and notes those that are further. It returns what each has said.
func (g *Greeter) compare(ctx context.Context, addrs []string) map[string]api.Hello {
	said := map[string]api.Hello{}
	own, _ := g.Hello(ctx, api.Greeting{})
	for a := range g.ask(ctx, addrs, api.Greeting{Has: new(brief(own).Disk.Checkpoint)}) {
		if a.Err == nil {
			said[a.Addr] = brief(a.Hello)
			g.noteCaller(api.Greeting{Name: a.Name, Addr: a.Addr, Has: new(said[a.Addr].Disk.Checkpoint)})
		}
	}
	return said
}

// Canvass learns from the seeds that know better, and from the nodes that have called to say that they do.
// It returns the seeds that may hide a move all the same: the silent, the empty, and those whose word of one could not be fetched or saved.
func (g *Greeter) Canvass(ctx context.Context) (unheard []string) {
	said := g.compare(ctx, g.Seeds)
	g.askInformants(ctx, membership.Disk.Lacks)
	disk := g.Supervisor.Disk()
	return slices.DeleteFunc(slices.Clone(g.Seeds), func(addr string) bool {
		h, answered := said[addr]
		isOnTheList := record.Among(disk.Coordinators.All(), h.Node.Addr) // --join may have another name for it
		wouldKnow := h.Disk.Cluster.ID == disk.Cluster.ID && !h.Empty
		return answered && (isOnTheList || wouldKnow) && !disk.MissedMove(h.Disk.Checkpoint)
	})
}

// askInformants learns from those whose word is still wanted, the latest first.
func (g *Greeter) askInformants(ctx context.Context, wanted func(membership.Disk, record.Checkpoint) bool) {
	for has := g.informants.take(); ctx.Err() == nil; {
		disk := g.Supervisor.Disk()
		maps.DeleteFunc(has, func(_ string, c record.Checkpoint) bool { return !wanted(disk, c) })
		if len(has) == 0 {
			return
		}
		addrs := slices.SortedFunc(maps.Keys(has), func(a, b string) int { return has[b].Compare(has[a]) })
		addrs = addrs[:min(len(addrs), maxAsked)]
		g.Greet(ctx, addrs)
		for _, addr := range addrs {
			delete(has, addr)
		}
	}
}

// answerLasts makes a node call once a second while a coordinator answers, or hundreds of callers would keep that from its plan.
// One that restarts just after it has answered still listens for long enough to get two calls.
const answerLasts = coordinator.CallAfter - coordinator.CallEvery + time.Millisecond

// CallCoordinators is rule 3, until ctx ends. A silent coordinator does not hold up the calls to the others.
func (g *Greeter) CallCoordinators(ctx context.Context, hasQuorum func() bool) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var called sync.Map // the addresses that are being called, or have just answered
	for clock.Sleep(ctx, coordinator.CallEvery) == nil {
		if hasQuorum() {
			continue
		}
		for _, addr := range g.coordinators() {
			if _, already := called.LoadOrStore(addr, nil); already {
				continue
			}
			calls.Go(func() {
				defer called.Delete(addr)
				if said := g.compare(ctx, []string{addr}); len(said) > 0 {
					clock.Sleep(ctx, answerLasts)
				}
			})
		}
	}
}

// compareEvery bounds how long a second cluster goes on once it can reach the real one.
const compareEvery = time.Second

// WatchForSecondCluster is rule 4, until ctx ends.
func (g *Greeter) WatchForSecondCluster(ctx context.Context) {
	for clock.Sleep(ctx, compareEvery) == nil {
		if self := g.Supervisor.Report(); self.Serves() {
			g.compare(ctx, slices.Concat(g.Seeds, g.coordinators(), self.Disk.Moved.From))
			g.askInformants(ctx, membership.Disk.GivesWayTo)
		}
	}
}

// Witnesses lists the nodes besides the Known ones that may know better: the last owners of shards, and those that have said so.
func (g *Greeter) Witnesses() (addrs []string) {
	if _, m := g.Map(); m != nil {
		addrs = m.OwnerAddrs()
	}
	return slices.AppendSeq(addrs, maps.Keys(g.informants.take()))
}
