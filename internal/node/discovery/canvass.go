package discovery

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"syscall"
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
	if h.State, h.Backup = h.Brief(), nil; h.Seen != nil {
		h.Seen = new(h.Seen.Brief())
	}
	return h
}

func (g *Greeter) noteCaller(from api.Greeting) {
	if from.Name == g.Cluster && g.Supervisor.Known().Lacks(*from.Has) {
		g.informants.add(from.Addr, *from.Has)
	}
}

// compare tells the nodes at addrs how far this one has got, and notes those that are further. It returns what each has said,
// and whether nothing listens at one of the others.
func (g *Greeter) compare(ctx context.Context, within time.Duration, addrs []string) (said map[string]api.Hello, stopped bool) {
	said = map[string]api.Hello{}
	own, _ := g.Hello(ctx, api.Greeting{})
	for a := range g.askWithin(ctx, within, addrs, api.Greeting{Has: new(own.Latest().Brief())}) {
		if a.Err == nil {
			said[a.Addr] = brief(a.Hello)
			g.noteCaller(api.Greeting{Name: a.Name, Addr: a.Addr, Has: new(said[a.Addr].Latest())})
		}
		stopped = stopped || errors.Is(a.Err, syscall.ECONNREFUSED)
	}
	return said, stopped
}

// Canvass learns from the seeds that know better, and from the nodes that have called to say that they do.
func (g *Greeter) Canvass(ctx context.Context) {
	g.compare(ctx, greetWithin, g.Seeds)
	g.askInformants(ctx, membership.Disk.Lacks)
}

// askInformants learns from those whose word is still wanted, the latest first.
func (g *Greeter) askInformants(ctx context.Context, wanted func(membership.Disk, record.Checkpoint) bool) {
	for has := g.informants.take(); ctx.Err() == nil; {
		disk := g.Supervisor.Known()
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

// answerLasts makes a node call once a second while a coordinator answers or its port is closed, or hundreds of callers would keep that from its plan.
// One that restarts just after a call still listens for long enough to get two calls.
const answerLasts = coordinator.CallAfter - coordinator.CallEvery + time.Millisecond

// CallCoordinators is rule 3, until ctx ends. A silent coordinator does not hold up the calls to the others.
// hasQuorum may take until the quorum is lost to say that there was one.
func (g *Greeter) CallCoordinators(ctx context.Context, hasQuorum func() bool) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var spared sync.Map // by address: until when, since it has answered or may be about to
	rests := rests{etcd: g.Etcd}
	for rests.putOff(); clock.Sleep(ctx, coordinator.CallEvery) == nil; {
		if hasQuorum() {
			rests.putOff()
			continue
		}
		addrs := g.coordinators()
		isCoordinator := slices.Contains(addrs, g.Self.Addr)
		if isCoordinator {
			rests.putOff()
		}
		rests.takeIfDue()
		for _, addr := range addrs {
			if g.Linked != nil && g.Linked(addr) {
				g.noNews.Store(int64(clock.Now()))
				continue
			} else if until, ok := spared.Load(addr); ok && clock.Now() < until.(clock.Time) || g.Peers.AwaitsHandshake(addr) {
				continue
			}
			lostAt := clock.Now().Add(greetWithin)
			spared.Store(addr, lostAt)
			calls.Go(func() {
				said, stopped := g.compare(ctx, abandonAfter, []string{addr})
				h, answered := said[addr]
				if answered && !isCoordinator {
					g.noteCoordinator(h, &rests)
				}
				if answered || stopped {
					spared.Store(addr, clock.Now().Add(answerLasts+crowdPause(crowdOf(h))))
				} else {
					spared.CompareAndDelete(addr, lostAt)
				}
			})
		}
	}
}

func (g *Greeter) noteCoordinator(h api.Hello, rests *rests) {
	if rests.isTurnToTry(h) {
		rests.putOff()
	}
	disk := g.Supervisor.Disk()
	theirs := h.Latest()
	goesOnWithoutIt := h.Serves() && theirs.Cluster.Group == disk.Cluster.Group && g.hasNotSeen(theirs)
	if theirs.Cluster.ID == disk.Cluster.ID && !disk.MissedMove(theirs) && !goesOnWithoutIt {
		g.noNews.Store(int64(clock.Now().Add(crowdPause(crowdOf(h)))))
	} else {
		g.noNews.Store(0)
	}
}

// hasNotSeen goes by the map too, since most nodes save few of its changes.
func (g *Greeter) hasNotSeen(c record.Checkpoint) bool {
	cluster, m := g.Map()
	return c.After(g.Supervisor.Known().Checkpoint) && (m == nil || cluster.Group != c.Cluster.Group || m.Version < c.Revision)
}

// HearsCoordinator reports whether a coordinator has just answered a call, and knew of no move, no recovery
// and no change in a live raft group that this node does not.
func (g *Greeter) HearsCoordinator() bool {
	last := clock.Time(g.noNews.Load())
	return last != 0 && clock.Now().Sub(last) < 3*coordinator.CallAfter
}

// compareEvery bounds how long a second cluster goes on once it can reach the real one.
const compareEvery = time.Second

// WatchForSecondCluster is rule 4, until ctx ends.
func (g *Greeter) WatchForSecondCluster(ctx context.Context) {
	for clock.Sleep(ctx, compareEvery) == nil {
		if self := g.Supervisor.Report(); self.Serves() {
			g.compare(ctx, greetWithin, slices.Concat(g.Seeds, g.coordinators(), self.Disk.Moved.From))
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
