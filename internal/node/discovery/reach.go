package discovery

import (
	"context"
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

// CallSeeds is rule 5, until ctx ends. grantors has the addresses of those that are connected to grant this node's lease.
// That a seed answered the last call, or owns a shard in the map, would not do: it may have come back empty since.
// Nor would it do to leave the calls to a few nodes, since the seed may be cut off from just those.
func (g *Greeter) CallSeeds(ctx context.Context, hasQuorum func() bool, grantors func() map[string]uint64) {
	for ; ctx.Err() == nil; clock.Sleep(ctx, coordinator.CallAfter) {
		if len(g.coordinators()) == 0 && !g.External() {
			continue // it greets them all as often, to find its cluster
		}
		links, calledAnyway := grantors(), []string{g.Self.Addr}
		if !hasQuorum() {
			calledAnyway = append(calledAnyway, g.coordinators()...) // by rule 3
		}
		unseen := slices.DeleteFunc(slices.Clone(g.Seeds), func(addr string) bool { return links[addr] != 0 || slices.Contains(calledAnyway, addr) })
		for range g.ask(ctx, unseen, api.Greeting{Knock: true}) {
		}
	}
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

// reachEach is how much longer a round of Reach may take for each node in it. That is a TLS handshake on a slow and busy machine.
const reachEach = 15 * time.Millisecond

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
		for a := range g.askWithin(ctx, greetWithin+time.Duration(len(round))*reachEach, round, api.Greeting{Founding: true}) {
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
