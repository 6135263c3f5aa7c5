package inspect

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
)

const (
	// A status says whether there is a quorum, so it waits out an election. Other answers need only a list of nodes, and the last map has one.
	statusQuorumWithin  = 1500 * time.Millisecond
	membersQuorumWithin = 300 * time.Millisecond
	// statsWithin is short of reportWithin, because a node has its Stats at hand.
	statsWithin = time.Second
)

// Status describes the cluster's nodes and shards, and says what keeps it from being ready.
func (in *Inspector) Status(ctx context.Context) api.Status {
	return in.status(ctx, func(ctx context.Context, s *api.Status, m *placement.Map) {
		survey := make(chan api.Survey, 1)
		go func() { survey <- in.config.Peers.Holdings(ctx, m.LostMarks()) }()
		in.addStats(ctx, s)
		addProspects(s, <-survey)
	})
}

// Quorum is Status without a question to any other node.
func (in *Inspector) Quorum(ctx context.Context) api.Status {
	return in.status(ctx, func(context.Context, *api.Status, *placement.Map) {})
}

func (in *Inspector) status(ctx context.Context, askNodes func(context.Context, *api.Status, *placement.Map)) api.Status {
	disk := in.config.Checkpoint()
	refusal := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, statusQuorumWithin)
		defer cancel()
		refusal <- in.config.CheckWrites(ctx)
	}()
	m, memberList, err := in.readCluster(ctx, statusQuorumWithin)
	if m == nil {
		m = &placement.Map{Shards: make([]record.Shard, disk.Cluster.Shards), Tables: disk.Tables, Coordinators: disk.Coordinators, Seating: disk.Seating, Keepers: disk.Keepers}
	}
	s := api.Status{Cluster: disk.Cluster.ID, From: in.config.Self.Name, Quorum: err == nil, Shards: len(m.Shards),
		Defaults: m.Tables.Of(record.Default), Coordinators: m.Coordinators, Seating: m.Seating, Keepers: m.Keepers, Nodes: in.listNodes(m, memberList), Jams: []api.Jam{}}
	s.LowestFence, s.Closed, s.Sick = lowestFence(m), m.Closure.Closed, m.Sick
	s.Lost = lostShards(m, s.Nodes)
	askNodes(ctx, &s, m)
	problems := judge(&s, m, memberList)
	if err != nil {
		problems = []string{err.Error(), in.config.WhyNoQuorum(ctx)}
	} else if err := <-refusal; err != nil {
		problems = append([]string{err.Error()}, problems...)
	}
	lost := len(notReturning(s.Lost))
	s.Risk, s.AwaitsRecovery = strings.Trim(risk(s)+"; "+riskOfLogs(s), "; "), s.Quorum && (s.Closed || lost > 0) && s.Serving+lost == s.Shards
	s.Ready, s.Problem = len(problems) == 0, strings.Join(problems, "; ")
	return s
}

func lowestFence(m *placement.Map) int64 {
	if len(m.Shards) == 0 {
		return 0
	}
	oldest := slices.MinFunc(m.Shards, func(a, b record.Shard) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return int64(oldest.Epoch << wire.FenceCountBits)
}

// readCluster returns the members, and a map that is no older. If no quorum answers, it returns the last map with the error.
// The map is nil only if the node has not joined.
func (in *Inspector) readCluster(ctx context.Context, within time.Duration) (*placement.Map, placement.MemberList, error) {
	joined := in.config.Incarnation()
	if joined == nil {
		return nil, placement.MemberList{}, api.ErrNotJoined
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	memberList, err := placement.ReadMemberList(ctx, joined.Store())
	m, _ := joined.View.Map()
	if err == nil && m.Version < memberList.Version {
		m, err = joined.View.Refresh(ctx)
	}
	return m, memberList, err
}

// members lists the nodes with their shards, and says how many shards there are. It needs no quorum.
func (in *Inspector) members(ctx context.Context) (nodes []api.NodeStatus, shards int, err error) {
	m, memberList, err := in.readCluster(ctx, membersQuorumWithin)
	if m == nil {
		return nil, 0, err
	}
	return in.listNodes(m, memberList), len(m.Shards), nil
}

// listNodes lists the members, and those that the map names although they are not, or not known to be.
func (in *Inspector) listNodes(m *placement.Map, memberList placement.MemberList) []api.NodeStatus {
	byAddr := map[string]*api.NodeStatus{}
	add := func(n record.Node) *api.NodeStatus {
		if byAddr[n.Addr] == nil {
			byAddr[n.Addr] = &api.NodeStatus{Name: n.Name, Addr: n.Addr, HTTP: n.HTTP, Shards: []int{}, StandbyOf: []int{}}
		}
		return byAddr[n.Addr]
	}
	slices.SortFunc(memberList.Members, func(a, b record.Member) int { return cmp.Compare(a.Joined, b.Joined) })
	for _, member := range memberList.Members {
		s := add(member.Node)
		s.Place, s.Capacity, s.Scratch, s.Draining = member.Place, member.Capacity, member.Scratch, member.Draining
	}
	for _, coordinator := range m.Coordinators.All() {
		add(coordinator)
	}
	add(in.config.Self)
	for i, shard := range m.Shards {
		if shard.Owner.ID != "" {
			s := add(record.Node{Name: shard.Owner.Name, Addr: shard.Owner.Addr})
			s.Shards = append(s.Shards, i)
		}
		if shard.Standby.ID != "" {
			s := add(record.Node{Name: shard.Standby.Name, Addr: shard.Standby.Addr})
			s.StandbyOf = append(s.StandbyOf, i)
		}
	}
	var nodes []api.NodeStatus
	for _, s := range byAddr {
		nodes = append(nodes, *s)
	}
	slices.SortFunc(nodes, func(a, b api.NodeStatus) int { return record.CompareNames(a.Name, b.Name) })
	return nodes
}

// addStats fills in what each node says of itself.
func (in *Inspector) addStats(ctx context.Context, s *api.Status) {
	answers, from, unanswered := askAll(ctx, in.config.Log, s.Nodes, statsWithin, in.config.Peers.Stats)
	byAddr := map[string]*api.Stats{}
	for i := range answers {
		byAddr[from[i].Addr] = &answers[i]
		s.Jams = append(s.Jams, answers[i].Jams...)
	}
	for i := range s.Nodes {
		if n, stats := &s.Nodes[i], byAddr[s.Nodes[i].Addr]; stats != nil {
			n.Stats, n.Coordinator, n.Leader, n.Controller = stats, stats.Coordinator, stats.Leader, stats.Controller
		}
	}
	s.Unanswered = unanswered
	slices.SortStableFunc(s.Jams, func(a, b api.Jam) int { return cmp.Compare(b.LastedMs, a.LastedMs) })
}

// judge counts what serves, by its owner's own word, and lists what keeps the cluster from being ready.
func judge(s *api.Status, m *placement.Map, memberList placement.MemberList) (problems []string) {
	var floor uint64
	alive := map[string]bool{}
	for _, member := range memberList.Members {
		floor, alive[member.ID] = max(floor, member.Floor, member.Forgotten), true
	}
	var notVoting, notJoined, cutOff []string
	for i, n := range s.Nodes {
		// A member that etcd has removed can be the last to hear of it.
		if s.Quorum && !record.Among(m.Coordinators.All(), n.Addr) {
			s.Nodes[i].Coordinator, s.Nodes[i].Leader = false, false
		}
		if m.Coordinators.Has(n.Addr) && !n.Coordinator {
			notVoting = append(notVoting, n.Name)
		}
		if n.Stats == nil {
			continue
		}
		if !alive[n.Stats.Incarnation] {
			notJoined = append(notJoined, n.Name)
		} else if n.Stats.CutOff {
			cutOff = append(cutOff, n.Name)
		}
		for _, served := range n.Stats.Shards {
			current := served.Shard < len(m.Shards) && m.Shards[served.Shard].Epoch == served.Epoch
			if current && n.Stats.LeaseMs > 0 {
				s.Serving++
			}
		}
	}
	copying, silent := countShards(s, m)
	lostForGood := slices.IndexFunc(m.Shards, func(s record.Shard) bool { return !alive[s.Owner.ID] && s.OutOfEpochs(floor) })

	note := func(bad bool, format string, args ...any) {
		if bad {
			problems = append(problems, fmt.Sprintf(format, args...))
		}
	}
	note(s.Closed, "the cluster is closed until its databases have recovered their prepared transactions: %s", api.HowToRecover)
	note(s.Serving < s.Shards, "%d of %d shards serve", s.Serving, s.Shards)
	stuck := notReturning(s.Lost)
	note(len(stuck) < len(s.Lost), "%d shards are about to return with their prepared locks", len(s.Lost)-len(stuck))
	note(len(stuck) > 0, "%s", explainLost(stuck))
	note(lostForGood >= 0, "shard %d: %v", lostForGood, record.ErrOutOfEpochs)
	note(s.Moving > 0, "%d shards are moving", s.Moving)
	note(copying > 0, "%d shards are getting a standby", copying)
	note(silent > 0, "%d shards' owners do not hear from their standbys, or those are full, so mirrored transactions there wait or have no copy", silent)
	note(len(s.Unanswered) > 0, "no answer from %s", strings.Join(s.Unanswered, ", "))
	note(len(notJoined) > 0, "not joined: %s", strings.Join(notJoined, ", "))
	note(len(cutOff) > 0, "cannot reach etcd: %s", strings.Join(cutOff, ", "))
	note(len(notVoting) > 0, "coordinators that do not vote: %s", strings.Join(notVoting, ", "))
	lost := lostKeepers(m.Keepers, s.Nodes)
	note(len(lost) > 0, "too few keepers run to save a setting or an epoch: start %s, or if they have stopped for good, "+
		"stop the coordinators and run \"rowlock recover\"", strings.Join(lost, ", "))
	note(m.Coordinators.Moving(), "%v", m.Coordinators.Move)
	return problems
}

// countShards also returns how many of those without a standby are being copied to one, and how many standbys are silent.
func countShards(s *api.Status, m *placement.Map) (copying, silent int) {
	s.WithoutStandby = []int{}
	for i, shard := range m.Shards {
		if shard.Next.ID != "" {
			s.Moving++
		}
		if shard.Silent {
			silent++
		}
		if shard.Standby.ID == "" && !shard.Lost() {
			s.WithoutStandby = append(s.WithoutStandby, i)
			if shard.Candidate.ID != "" {
				copying++
			}
		}
	}
	return copying, silent
}

// lostKeepers names the keepers that do not answer, if those that do are no majority.
func lostKeepers(k record.Keepers, nodes []api.NodeStatus) []string {
	for _, list := range k.Lists() {
		var lost []string
		for _, keeper := range list {
			if !slices.ContainsFunc(nodes, func(n api.NodeStatus) bool { return n.Addr == keeper.Addr && n.Stats != nil }) {
				lost = append(lost, keeper.Name)
			}
		}
		if 2*len(lost) >= len(list) {
			return lost
		}
	}
	return nil
}
