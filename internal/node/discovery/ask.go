package discovery

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"rowlock/internal/core/lease"
	"rowlock/internal/node/api"
)

const (
	// greetWithin is how long a silent node holds up a round of greetings. It allows a TLS handshake across a continent.
	greetWithin = 500 * time.Millisecond
	// silentAgainAfter takes its place for one that was silent the last time too, while the cluster serves. A move takes several rounds.
	silentAgainAfter = 50 * time.Millisecond
	// neededWithin is for a node without which a command would be refused. One that is late by less may still be a member.
	neededWithin = lease.Max
	// abandonAfter is how long a greeting goes on, though nobody may wait for it. To give it up closes its connection,
	// and so would cost a node that is slow a handshake for each.
	abandonAfter = 5 * time.Second
)

// An Answer is what came of greeting one address.
type Answer struct {
	api.Hello
	Addr string
	Err  error
}

// Ask greets several nodes at once. It yields the answers as they come, and believes none of them.
func (g *Greeter) Ask(ctx context.Context, addrs []string) iter.Seq[Answer] {
	return g.ask(ctx, addrs, api.Greeting{})
}

// AskNeeded is Ask for the nodes that an operator's command cannot do without, and waits longer.
func (g *Greeter) AskNeeded(ctx context.Context, addrs []string) iter.Seq[Answer] {
	return g.askWithin(ctx, neededWithin, addrs, api.Greeting{})
}

func (g *Greeter) ask(ctx context.Context, addrs []string, greeting api.Greeting) iter.Seq[Answer] {
	return g.askWithin(ctx, greetWithin, addrs, greeting)
}

func (g *Greeter) askWithin(ctx context.Context, within time.Duration, addrs []string, greeting api.Greeting) iter.Seq[Answer] {
	return func(yield func(Answer) bool) {
		addrs, began := slices.Compact(slices.Sorted(slices.Values(addrs))), time.Now()
		answers := make(chan Answer, len(addrs))
		for _, addr := range addrs {
			go func() { answers <- g.greet(ctx, max(within, abandonAfter), addr, greeting) }()
		}
		for len(addrs) > 0 {
			limit := within
			if g.expectsNoAnswer(addrs) {
				limit = silentAgainAfter
			}
			a, err := receive(ctx, answers, began.Add(limit))
			if err != nil {
				g.silent.add(addrs)
				for _, addr := range addrs {
					if !yield(Answer{Addr: addr, Err: fmt.Errorf("%s %s: %w", api.NoAnswer, addr, err)}) {
						break
					}
				}
				return
			}
			if addrs = slices.DeleteFunc(addrs, func(addr string) bool { return addr == a.Addr }); !yield(a) {
				return
			}
		}
	}
}

func (g *Greeter) expectsNoAnswer(addrs []string) bool {
	return g.silent.hasAll(addrs) && g.HasQuorum != nil && g.HasQuorum()
}

func (g *Greeter) greet(ctx context.Context, within time.Duration, addr string, greeting api.Greeting) Answer {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	a := Answer{Addr: addr}
	if addr == g.Self.Addr {
		a.Hello, a.Err = g.Hello(ctx, api.Greeting{Founding: greeting.Founding})
	} else {
		greeting.Name, greeting.Addr = g.Cluster, g.Self.Addr
		a.Hello, a.Err = g.Peers.Hello(ctx, addr, greeting)
	}
	if a.Err == nil {
		g.silent.remove(addr)
	}
	return a
}

// receive prefers an answer that came while the caller was busy with another.
func receive(ctx context.Context, answers <-chan Answer, deadline time.Time) (Answer, error) {
	if len(answers) > 0 {
		return <-answers, nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case a := <-answers:
		return a, nil
	case <-ctx.Done():
		return Answer{}, ctx.Err()
	}
}

// silent has the last few addresses that have missed a round, and have not answered since.
type silent struct {
	mu    sync.Mutex
	addrs []string
}

// mostSilent is room for both lists of keepers.
const mostSilent = 32

func (s *silent) add(addrs []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addrs = append(slices.DeleteFunc(s.addrs, func(addr string) bool { return slices.Contains(addrs, addr) }), addrs...)
	s.addrs = s.addrs[max(len(s.addrs)-mostSilent, 0):]
}

func (s *silent) remove(addr string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addrs = slices.DeleteFunc(s.addrs, func(other string) bool { return other == addr })
}

func (s *silent) hasAll(addrs []string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !slices.ContainsFunc(addrs, func(addr string) bool { return !slices.Contains(s.addrs, addr) })
}
