package discovery

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/coordinator"
	"rowlock/internal/node/api"
)

// mostInReach bounds what others can make a node remember and ask. It is twice the largest cluster that has been run.
const mostInReach = 2000

// callers are the nodes that have greeted one that belongs to no cluster. They need not be anybody's seeds.
type callers struct {
	mu    sync.Mutex
	addrs []string
}

func (c *callers) add(addr string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if addr != "" && len(c.addrs) < mostInReach && !slices.Contains(c.addrs, addr) {
		c.addrs = append(c.addrs, addr)
	}
}

func (c *callers) list() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.addrs)
}

// listenFor has room for two calls of CallSeeds, each after a round that a silent seed has held up.
const listenFor = 2 * (coordinator.CallAfter + greetWithin)

// CallSeeds is rule 5, until ctx ends. grantors numbers the connections of those that grant this node's lease, by address.
// That a seed answered the last call, or owns a shard in the map, would not do: it may have come back empty since.
func (g *Greeter) CallSeeds(ctx context.Context, hasQuorum func() bool, grantors func() map[string]uint64) {
	seedsOf := map[uint64][]string{} // by connection, which lasts no longer than the process that has those seeds
	for round := rand.N(mostInReach); ctx.Err() == nil; clock.Sleep(ctx, coordinator.CallAfter) {
		round++
		links, calledAnyway := grantors(), g.seedsOfCoordinator()
		if !hasQuorum() {
			calledAnyway = slices.Concat(calledAnyway, g.coordinators()) // by rule 3
		}
		unseen := slices.DeleteFunc(slices.Clone(g.Seeds), func(addr string) bool {
			return addr == g.Self.Addr || links[addr] != 0 || slices.Contains(calledAnyway, addr)
		})
		if grants := links[g.Self.Addr] != 0 || slices.Contains(g.coordinators(), g.Self.Addr); !grants {
			inTurn := g.inTurn(round, unseen)
			unseen = append(g.leaveToGrantors(ctx, unseen, links, seedsOf), inTurn...)
		}
		if len(unseen) > 0 {
			g.compare(ctx, unseen)
		}
	}
}

// ownersPerRound is about how many owners call a seed in each round although the grantors do too. Any cluster can spare that.
const ownersPerRound = 8

// inTurn returns the seeds that this node calls in that round whoever else does, since they may be cut off from the grantors.
// Where the owners are many they take turns, and leave the coordinators alone, which have enough to do while one is down.
func (g *Greeter) inTurn(round int, seeds []string) []string {
	if len(seeds) == 0 || g.Map == nil {
		return nil
	}
	_, m := g.Map()
	if m == nil {
		return nil
	}
	owners, coordinators := m.OwnerAddrs(), g.coordinators()
	turns := (len(owners) + ownersPerRound - 1) / ownersPerRound
	if !slices.Contains(owners, g.Self.Addr) || round%turns != 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(seeds), func(addr string) bool { return turns > 1 && slices.Contains(coordinators, addr) })
}

// leaveToGrantors takes out the seeds that a grantor has too, and so calls. Hundreds of nodes with the same --join would keep those busy.
// It asks one grantor a round for its seeds, until it knows them all.
func (g *Greeter) leaveToGrantors(ctx context.Context, seeds []string, links map[string]uint64, seedsOf map[uint64][]string) []string {
	maps.DeleteFunc(seedsOf, func(link uint64, _ []string) bool { return !slices.Contains(slices.Collect(maps.Values(links)), link) })
	without := func(theirs []string) {
		seeds = slices.DeleteFunc(seeds, func(addr string) bool { return slices.Contains(theirs, addr) })
	}
	for _, theirs := range seedsOf {
		without(theirs)
	}
	for addr, link := range links {
		if _, known := seedsOf[link]; !known && len(seeds) > 0 {
			said, _ := g.compare(ctx, []string{addr})
			if h, answered := said[addr]; answered {
				seedsOf[link] = h.Seeds
				without(h.Seeds)
			}
			break
		}
	}
	return seeds
}

// seedsOfCoordinator returns those of a coordinator that has just answered a call. It calls them for everyone,
// so that hundreds of nodes without a quorum do not take the time that the coordinators need to start.
func (g *Greeter) seedsOfCoordinator() []string {
	if !g.HearsCoordinator() {
		return nil
	}
	return *g.itsSeeds.Load()
}

// AwaitCallers returns once the nodes that gave these answers have heard from those that have them as seeds, and reports whether it had to wait.
func AwaitCallers(ctx context.Context, hellos []api.Hello) (waited bool) {
	var longest time.Duration
	for _, h := range hellos {
		longest = max(longest, time.Duration(h.ListensMs)*time.Millisecond)
	}
	if longest > 0 {
		clock.Sleep(ctx, min(longest, listenFor))
	}
	return longest > 0
}

// Reach asks this node and those at addrs, then the nodes that they know of, and so on. It is for founding a cluster,
// so it goes no further than a node that has one. It believes no answer.
func (g *Greeter) Reach(ctx context.Context, addrs []string) (answers []Answer) {
	asked := map[string]bool{}
	for next := append(slices.Clone(addrs), g.Self.Addr); len(next) > 0; {
		round := next
		for _, addr := range round {
			asked[addr] = true
		}
		next = nil
		for a := range g.ask(ctx, round, api.Greeting{Founding: true}) {
			answers = append(answers, a)
			if a.Err != nil || a.Name != g.Cluster {
				continue
			}
			for _, addr := range a.Known {
				if !asked[addr] && len(asked) < mostInReach {
					asked[addr], next = true, append(next, addr)
				}
			}
		}
	}
	return answers
}
