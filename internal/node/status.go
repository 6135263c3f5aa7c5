package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"rowlock/internal/api"
	"rowlock/internal/placement"
	"rowlock/internal/placement/record"
)

// ready says why this node should not be counted on just now.
func (n *node) ready() error {
	a := n.agent.Load()
	if a == nil {
		return api.ErrNotJoined
	}
	m, _ := a.in.View.Map()
	switch owned, served := len(m.Owned(a.in.ID)), len(a.server.Stats().Shards); {
	case a.in.Left() == 0:
		return errors.New("its lease has run out, for no quorum of coordinators answers it: it grants nothing")
	case n.stopping.Load():
		return errors.New("it is stopping")
	case m.Roster.Has(n.self.Addr) && !n.keeper.Seat().Votes():
		return errors.New("it is catching up as a coordinator")
	case served < owned:
		return fmt.Errorf("it serves %d of its %d shards", served, owned)
	}
	return nil
}

func (n *node) getStatus(r *http.Request) (api.Status, error) { return n.status(r.Context()) }

func (n *node) status(ctx context.Context) (api.Status, error) {
	s := api.Status{Cluster: n.directory.identity().Cluster, From: n.self.Name, Unanswered: []string{}}
	m, census := &placement.Map{Roster: n.directory.identity().Roster}, placement.Census{}
	err := api.ErrNotJoined
	if a := n.agent.Load(); a != nil {
		ctx, cancel := context.WithTimeout(ctx, 1500*time.Millisecond)
		defer cancel()
		census, err = placement.ReadCensus(ctx, n.store)
		if m, _ = a.in.View.Map(); err == nil && m.Version < census.Version {
			m, err = a.in.View.Refresh(ctx)
		}
	}
	s.Quorum, s.Shards, s.Defaults = err == nil, len(m.Shards), m.Tables.Of(record.Default)
	s.Nodes = n.listNodes(m, census)
	n.askNodes(ctx, s.Nodes)
	problems := judge(&s, m, census)
	if err != nil {
		problems = []string{fmt.Sprintf("%v: nodes grant nothing once their leases run out, and resume when a majority of the %d coordinators is back",
			err, len(m.Roster.Nodes)+len(m.Roster.External))}
		if silent := silentAmong(s, m.Roster.Circle()); len(silent) > 1 {
			problems = append(problems, fmt.Sprintf("a bare majority also waits for all but one of %s, which could be a quorum elsewhere: "+
				"start them, or run \"rowlock forget\" for those that are gone for good", strings.Join(silent, ", ")))
		}
	}
	s.Ready, s.Problem = len(problems) == 0, strings.Join(problems, "; ")
	return s, nil
}

func silentAmong(s api.Status, among []record.Node) (names []string) {
	for _, n := range s.Nodes {
		if n.Stats == nil && record.Among(among, n.Addr) {
			names = append(names, n.Name)
		}
	}
	return names
}

// listNodes lists the members, and those that the map names although they are not, or not known to be.
func (n *node) listNodes(m *placement.Map, census placement.Census) []api.NodeStatus {
	byAddr := map[string]*api.NodeStatus{}
	add := func(n record.Node) *api.NodeStatus {
		if byAddr[n.Addr] == nil {
			byAddr[n.Addr] = &api.NodeStatus{Name: n.Name, Addr: n.Addr, HTTP: n.HTTP, Shards: []int{}}
		}
		return byAddr[n.Addr]
	}
	slices.SortFunc(census.Members, func(a, b record.Member) int { return cmp.Compare(a.Joined, b.Joined) })
	for _, member := range census.Members {
		s := add(member.Node)
		s.Capacity, s.Draining, s.Controller = member.Capacity, member.Draining, member.ID == census.Controller
	}
	coordinators := m.Roster.All()
	if len(census.Members) == 0 {
		coordinators = m.Roster.Circle() // without a quorum, heirs are waited for too
	}
	for _, coordinator := range append(coordinators, n.self) {
		add(coordinator)
	}
	for i, shard := range m.Shards {
		if shard.Epoch > 0 {
			s := add(record.Node{Name: shard.Owner.Name, Addr: shard.Owner.Addr})
			s.Shards = append(s.Shards, i)
		}
	}
	var nodes []api.NodeStatus
	for s := range maps.Values(byAddr) {
		nodes = append(nodes, *s)
	}
	slices.SortFunc(nodes, func(a, b api.NodeStatus) int { return record.CompareNames(a.Name, b.Name) })
	return nodes
}

func (n *node) askNodes(ctx context.Context, nodes []api.NodeStatus) {
	var wg sync.WaitGroup
	at := make(chan struct{}, 128)
	for i := range nodes {
		at <- struct{}{}
		wg.Go(func() {
			defer func() { <-at }()
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			s := &nodes[i]
			if stats, err := n.network.peers.Stats(ctx, s.Addr); err == nil {
				s.Stats, s.Coordinator, s.Leader = &stats, stats.Coordinator, stats.Leader
			}
		})
	}
	wg.Wait()
}

// judge counts what serves, by its owner's own word, and lists what keeps the cluster from being ready.
func judge(s *api.Status, m *placement.Map, census placement.Census) (problems []string) {
	alive := map[string]bool{}
	for _, member := range census.Members {
		alive[member.ID] = true
	}
	var unseated, unjoined []string
	for i, n := range s.Nodes {
		// A member that etcd has removed can be the last to hear of it.
		if s.Quorum && !record.Among(m.Roster.All(), n.Addr) {
			s.Nodes[i].Coordinator, s.Nodes[i].Leader = false, false
		}
		if m.Roster.Has(n.Addr) && !n.Coordinator {
			unseated = append(unseated, n.Name)
		}
		if n.Stats == nil {
			s.Unanswered = append(s.Unanswered, n.Name)
			continue
		}
		if !alive[n.Stats.Incarnation] {
			unjoined = append(unjoined, n.Name)
		}
		for _, served := range n.Stats.Shards {
			if served.Shard < len(m.Shards) && m.Shards[served.Shard].Epoch == served.Epoch && n.Stats.LeaseMs > 0 {
				s.Serving++
			}
		}
	}
	for _, shard := range m.Shards {
		if shard.Next.ID != "" {
			s.Moving++
		}
	}
	note := func(bad bool, format string, args ...any) {
		if bad {
			problems = append(problems, fmt.Sprintf(format, args...))
		}
	}
	note(s.Serving < s.Shards, "%d of %d shards serve", s.Serving, s.Shards)
	if shard := outOfEpochs(m, census); shard >= 0 {
		problems = append(problems, fmt.Sprintf("shard %d: %v", shard, record.ErrOutOfEpochs))
	}
	note(s.Moving > 0, "%d shards are moving", s.Moving)
	note(len(s.Unanswered) > 0, "no answer from %s", strings.Join(s.Unanswered, ", "))
	note(len(unjoined) > 0, "not joined: %s", strings.Join(unjoined, ", "))
	note(len(unseated) > 0, "coordinators that do not vote: %s", strings.Join(unseated, ", "))
	note(len(m.Roster.Retiring) > 0, "a coordinator is being replaced")
	note(awaitsHeirs(m.Roster, census.Members), "%s", cmp.Or(m.Roster.Plea(census.Members), "the coordinators are recording who may replace them"))
	return problems
}

// outOfEpochs returns the first shard that has lost its owner and can have no other, or -1.
func outOfEpochs(m *placement.Map, census placement.Census) int {
	var floor uint64
	alive := map[string]bool{}
	for _, member := range census.Members {
		floor, alive[member.ID] = max(floor, member.Floor), true
	}
	return slices.IndexFunc(m.Shards, func(s record.Shard) bool { return !alive[s.Owner.ID] && s.OutOfEpochs(floor) })
}

// awaitsHeirs reports whether a roster has nominees, or has no heir and a spare so new that the controller has not seen it.
func awaitsHeirs(r record.Roster, members []record.Member) bool {
	unseen := func(m record.Member) bool { return m.Joined > r.Revision && !m.Draining && !r.Has(m.Addr) }
	return len(r.Nominees) > 0 || len(r.Nodes) > 1 && len(r.Heirs) == 0 && slices.ContainsFunc(members, unseen)
}
