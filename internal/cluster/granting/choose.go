package granting

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/lease"
)

const (
	chooseEvery = 250 * time.Millisecond
	// A grantor that has not reached etcd for this long is replaced. It is longer than a failover takes,
	// because its successor can have no part in one for lease.Max.
	heartbeatLimit = lease.Max
	// reviewWithin is for four calls in a row. With chooseEvery it stays below the 2 s after which a keep-alive's age is rounded up to the limit.
	reviewWithin = heartbeatLimit / 2
	// MostChosen is how many grantors the nodes choose, if there are so many.
	MostChosen = 3
)

// A chooser keeps the list of grantors in a cluster that has an external etcd, and so no coordinators that an operator has named.
// It judges them by their keep-alives in etcd. If it went by whom it can reach, a node that is cut off would take the list from the rest.
type chooser struct {
	cfg   Config
	seen  map[string]clock.Time // by address: when each last reached etcd, or was first looked for
	list  record.Coordinators
	since clock.Time // when it first saw that version, settled or not as it is now
}

// Choose runs on every node of such a cluster, until the incarnation ends. service returns the node's own, or nil.
func Choose(cfg Config, service func() *Service, log *slog.Logger) {
	c := chooser{cfg: cfg}
	for ctx := cfg.In.Context(); ctx.Err() == nil; clock.Sleep(ctx, chooseEvery) {
		c.settle(ctx)
		m, _ := cfg.In.View.Map()
		if !m.Chosen.Has(cfg.Addr) && cfg.InTouch() {
			c.seen = nil
			continue
		}
		nodes, err := c.review(ctx, m, service())
		if err != nil {
			c.seen = nil // while etcd is away, nobody is to blame
		} else if len(nodes) > 0 && !slices.Equal(nodes, m.Chosen.Nodes) {
			log.Info("choosing the nodes that grant leases", "nodes", nodes)
			c.apply(ctx, m, m.Chosen.Replace(nodes))
			c.settle(ctx)
		}
	}
}

func (c *chooser) apply(ctx context.Context, m *placement.Map, next record.Coordinators) {
	ctx, cancel := context.WithTimeout(ctx, placement.CallLimit)
	defer cancel()
	_ = c.cfg.In.Apply(ctx, placement.Choose(m, next)) // the next review shows what came of it
}

// settle tells etcd what this node knows of the end of the earlier lists. It has itself stopped promising under them as soon as
// its view has a later one, because its Service follows the view before every answer. The list keeps its version.
func (c *chooser) settle(ctx context.Context) {
	m, _ := c.cfg.In.View.Map()
	list, now := m.Chosen, clock.Now()
	if list.Version != c.list.Version || list.Unsettled != c.list.Unsettled {
		c.list, c.since = list, now
	}
	switch later, wait := list.After(); {
	case list.Awaits(c.cfg.Addr):
		list.Succession = list.Stopped(c.cfg.Addr)
	case !list.Alone() && list.Has(c.cfg.Addr) && now.Sub(c.since) > wait:
		list.Succession = later
	default:
		return
	}
	c.apply(ctx, m, list)
}

// review returns the list as it should be: one node or three, spread over zones, with as many of the present ones as will stay.
func (c *chooser) review(ctx context.Context, m *placement.Map, s *Service) (nodes []record.Node, err error) {
	ctx, cancel := context.WithTimeout(ctx, reviewWithin)
	defer cancel()
	if s != nil {
		err = c.cfg.In.KeepAlive(ctx, c.cfg.Addr)
	}
	var alive []record.Node
	if err == nil {
		alive, err = c.alive(ctx, m.Chosen.Nodes)
	}
	if err != nil || s == nil && len(alive) > 0 {
		return nil, err // one that is alive will see to it
	}
	if s == nil {
		self := c.cfg.In.Self()
		return []record.Node{self.Node}, nil
	}
	memberList := s.MemberList()
	for _, node := range alive {
		if !slices.ContainsFunc(memberList.Members, func(m record.Member) bool { return m.Addr == node.Addr && m.Leaving }) {
			nodes = append(nodes, node)
		}
	}
	for _, member := range memberList.Members {
		if s.Fit(member.ID) && !member.Leaving && !record.Among(nodes, member.Addr) {
			nodes = append(nodes, member.Node)
		}
	}
	if len(nodes) < MostChosen {
		return nodes[:min(len(nodes), 1)], nil
	}
	return membership.Spread(nodes, memberList.Members, MostChosen), nil
}

func (c *chooser) alive(ctx context.Context, list []record.Node) (alive []record.Node, err error) {
	// Only time during which etcd answers may count against a grantor, and this shows that it does.
	if _, err := c.cfg.In.View.Refresh(ctx); err != nil {
		return nil, err
	}
	now, beats, errs := clock.Now(), make([]clock.Time, len(list)), make([]error, len(list))
	var asking sync.WaitGroup // all at once, or a slow etcd would never answer for the last in time
	for i, node := range list {
		last := cmp.Or(c.seen[node.Addr], now)
		beats[i] = last
		// Asking costs a call for each, and while the grantors are out of touch every node asks.
		if now.Sub(last) >= heartbeatLimit-time.Second {
			asking.Go(func() {
				age, kept, err := c.cfg.In.SinceKeepAlive(ctx, node.Addr)
				if errs[i] = err; kept {
					beats[i] = max(last, now.Add(-age))
				}
			})
		}
	}
	asking.Wait()
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	seen := map[string]clock.Time{}
	for i, node := range list {
		seen[node.Addr] = beats[i]
		if now.Sub(beats[i]) < heartbeatLimit {
			alive = append(alive, node)
		}
	}
	c.seen = seen
	return alive, nil
}
