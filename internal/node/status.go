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

	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/lease"
	"rowlock/internal/node/api"
)

// ready says why this node should not be counted on just now.
func (n *node) ready() error {
	a := n.agent.Load()
	if a == nil {
		return api.ErrNotJoined
	}
	m, _ := a.in.View.Map()
	switch owned, served := len(m.Owned(a.in.ID)), len(a.server.Stats().Shards); {
	case n.asker.left() == 0:
		return errNoLease
	case n.stopping.Load():
		return errors.New("it is stopping")
	case m.Coordinators.Has(n.self.Addr) && !n.keeper.Votes():
		return errors.New("it is catching up as a coordinator")
	case served < owned:
		return fmt.Errorf("it serves %d of its %d shards", served, owned)
	}
	return nil
}

func (n *node) getStatus(r *http.Request) (api.Status, error) { return n.status(r.Context()) }

func (n *node) status(ctx context.Context) (api.Status, error) {
	disk := n.keeper.Disk()
	s := api.Status{Cluster: disk.Cluster.ID, From: n.self.Name, Unanswered: []string{}}
	m, census := &placement.Map{Shards: make([]record.Shard, disk.Cluster.Shards), Tables: disk.Tables, Coordinators: disk.Coordinators}, placement.Census{}
	err := api.ErrNotJoined
	if a := n.agent.Load(); a != nil {
		ctx, cancel := context.WithTimeout(ctx, 1500*time.Millisecond)
		defer cancel()
		census, err = placement.ReadCensus(ctx, a.in.Store())
		if m, _ = a.in.View.Map(); err == nil && m.Version < census.Version {
			m, err = a.in.View.Refresh(ctx)
		}
	}
	s.Quorum, s.Shards, s.Defaults = err == nil, len(m.Shards), m.Tables.Of(record.Default)
	s.Coordinators, s.Nodes = m.Coordinators, n.listNodes(m, census)
	n.askNodes(ctx, s.Nodes)
	s.Jams = jamsOf(s.Nodes)
	problems := judge(&s, m, census)
	if err != nil {
		problems = []string{err.Error(), n.whyNoQuorum(ctx)}
	}
	s.Ready, s.Problem = len(problems) == 0, strings.Join(problems, "; ")
	return s, nil
}

// whyNoQuorum says for whom the cluster waits, and what an operator can do. A coordinator knows best.
func (n *node) whyNoQuorum(ctx context.Context) string {
	hellos, refusal := n.greet(ctx, n.known())
	disk, why := n.keeper.Disk(), ""
	for _, h := range append(hellos, api.Hello{Report: n.keeper.Report()}) {
		why = cmp.Or(h.Waiting, why)
	}
	switch {
	case why != "":
	case len(n.cfg.Etcd) > 0:
		why = fmt.Sprintf("leases last %v without an external etcd that answers, and holds this cluster, or %v while three nodes that grant them all run",
			lease.Mandate, lease.Outage)
	case disk.Cluster.ID == "":
		why = n.whyNoCluster()
	case len(hellos) == 0 && !disk.Coordinators.Has(n.self.Addr):
		why = fmt.Sprintf("no coordinator answers: start those at %s, or if they have stopped for good, run \"rowlock recover\"",
			strings.Join(addrsOf(disk.Coordinators.All()), ", "))
	default:
		why = "the coordinators report no trouble, so this node is about to join, or cannot reach their etcd ports"
	}
	if refusal != nil {
		why += "; " + refusal.Error()
	}
	return why
}

func (n *node) whyNoCluster() string {
	return fmt.Sprintf("no node in reach belongs to the cluster %q: if it exists, start its coordinators or check --join, "+
		"and only if it is new, run \"rowlock init\"", n.cfg.Cluster)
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
		s.Capacity, s.Draining = member.Capacity, member.Draining
	}
	for _, coordinator := range append(slices.Clone(m.Coordinators.All()), n.self) {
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
				s.Stats, s.Coordinator, s.Leader, s.Controller = &stats, stats.Coordinator, stats.Leader, stats.Controller
			}
		})
	}
	wg.Wait()
}

func jamsOf(nodes []api.NodeStatus) []api.Jam {
	jams := []api.Jam{}
	for _, n := range nodes {
		if n.Stats != nil {
			jams = append(jams, n.Stats.Jams...)
		}
	}
	slices.SortStableFunc(jams, func(a, b api.Jam) int { return cmp.Compare(b.LastedMs, a.LastedMs) })
	return jams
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
		if s.Quorum && !record.Among(m.Coordinators.All(), n.Addr) {
			s.Nodes[i].Coordinator, s.Nodes[i].Leader = false, false
		}
		if m.Coordinators.Has(n.Addr) && !n.Coordinator {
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
	note(m.Coordinators.Moving(), "%s is taking the place of the coordinator %s", m.Coordinators.Move.To.Name, m.Coordinators.Move.From.Name)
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
