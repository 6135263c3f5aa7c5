package lease

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

var (
	seeds = flag.Int("seeds", 20_000, "how many schedules to try")
	first = flag.Int("first", 0, "the first seed; with -seeds 1 -v, it is traced")
)

// This runs Grantors and Grantees against an adversary. It loses, delays and repeats messages, cuts any one way, shows every
// process as old a map as it likes, restarts any of them, and takes a shard from a healthy owner at any moment.
// Package sim runs the same code under real owners and clients, with faults that are more like life.
const (
	simShards    = 2
	simNodes     = 3
	simAddresses = 9
	simSteps     = 250
)

// A process has a clock that runs just within the 2% of another's that clock.Discount allows.
type process struct{ origin, rate float64 }

func (p process) at(now time.Duration) clock.Time { return clock.Time(p.origin + p.rate*float64(now)) }
func (p process) when(t clock.Time) time.Duration {
	return time.Duration((float64(t) - p.origin) / p.rate)
}

// A simMap is etcd's map at one revision.
type simMap struct {
	list    List
	members []int // addresses
	old     []int // during a move, the list before
	joining int   // and its newcomer, if any; otherwise -1
	Succession
	chosenAt time.Duration // or when it was settled
	setting  time.Duration
	shards   [simShards]simShard
}

type simShard struct {
	owner   *simNode
	epoch   uint64
	inherit bool
}

type simNode struct {
	process
	Grantee
	view   int
	tables [simShards]simTable
}

// A simTable is a lock table. Its origin is the epoch in which it began empty.
type simTable struct {
	origin, epoch uint64
	serving       bool
}

type simCoordinator struct {
	process
	Grantor
	view int // -1 until it has read through a quorum
}

type schedule struct {
	*rand.Rand
	trace   func(string, ...any)
	now     time.Duration
	unnamed bool
	maps    []simMap
	nodes   [simNodes]*simNode
	at      [simAddresses]*simCoordinator
	late    []func() // messages under way
	cutNode *simNode // see outlast
	cut     [simAddresses]bool

	trusted [simShards]map[uint64]time.Duration // by origin: until when clients may trust that table
	served  [simShards]simTable                 // the latest
	broken  string
	seen    counts
}

type counts struct{ failovers, moves, resumes, quick int }

func (s *schedule) newProcess() process {
	return process{float64(time.Hour) * (1 + s.Float64()), 1 + []float64{-0.0099, 0.0099}[s.IntN(2)]}
}

func (s *schedule) latest() simMap { return s.maps[len(s.maps)-1] }

func (s *schedule) write(what string, m simMap) {
	s.maps = append(s.maps, m)
	s.trace("etcd: %s: %v %v, joining %d, %v", what, m.list, m.members, m.joining, m.shards)
	// Most news travels fast, or hardly any lease would be granted.
	for i, n := range s.nodes {
		if s.IntN(4) > 0 {
			s.learn(n, len(s.maps)-1)
			s.trace("  node %d has heard", i)
		}
	}
	for addr := range s.at {
		if s.IntN(2) > 0 {
			s.follow(addr)
		}
	}
}

// learn does what a node's agent does.
func (s *schedule) learn(n *simNode, view int) {
	if n == s.cutNode {
		return
	}
	n.view = max(n.view, view)
	m := s.maps[n.view]
	n.Follow(m.list, addresses(m.members), m.setting)
	for shard, record := range m.shards {
		t := &n.tables[shard]
		if t.epoch >= record.epoch {
			continue
		}
		inherit := record.inherit && t.epoch == record.epoch-1 && t.origin != 0
		if record.owner != n || !inherit {
			*t = simTable{}
		}
		if record.owner == n {
			n.Claim(shard, record.epoch, inherit)
		} else {
			n.Forget(shard)
		}
	}
}

func address(addr int) string { return "abcdefghi"[addr : addr+1] }

// follow has a coordinator catch up with etcd. One of an old raft group hears nothing more.
func (s *schedule) follow(addr int) {
	c, m := s.at[addr], s.latest()
	if c == nil || s.cut[addr] || c.view >= 0 && s.maps[c.view].list.Group != m.list.Group {
		return
	}
	c.view = len(s.maps) - 1
	p := Placement{List: m.list, Majority: len(m.members)/2 + 1, Unused: true, Joining: m.joining == addr || m.Unsettled, Unnamed: s.unnamed,
		Unlisted: !slices.Contains(m.members, addr), Alone: m.Alone()}
	for _, record := range m.shards {
		p.Epochs, p.Unused = append(p.Epochs, record.epoch), p.Unused && record.epoch == 0
	}
	c.Follow(p, c.at(s.now))
	c.Confirm(c.at(s.now))
	s.trace("  coordinator %d has read etcd", addr)
}

func (s *schedule) restart(addr int) {
	s.trace("coordinator %d starts", addr)
	s.at[addr] = (&simCoordinator{process: s.newProcess(), view: -1})
	if s.IntN(4) > 0 {
		s.follow(addr)
	}
}

// send delivers a message now, later, both or never.
func (s *schedule) send(reliable bool, deliver func()) {
	if reliable || s.IntN(2) == 0 {
		deliver()
	}
	if !reliable && s.IntN(3) == 0 {
		s.late = append(s.late, deliver)
	}
}

func (s *schedule) ask(i int, reliable bool) {
	n := s.nodes[i]
	if s.IntN(32) == 0 {
		n.NoteLag(Min, n.at(s.now))
	}
	r := n.Ask(s.IntN(16) == 0, n.at(s.now))
	for _, addr := range s.maps[n.view].members {
		s.send(reliable, func() {
			if c := s.at[addr]; c != nil {
				reply := c.Answer(s.screen(r), c.at(s.now))
				s.trace("coordinator %d to node %d: %v", addr, i, reply)
				s.send(reliable || s.IntN(2) == 0, func() { s.receive(n, addr, reply) })
			}
		})
	}
}

// screen is a Watch that suspects anyone at any time.
func (s *schedule) screen(r *wire.LeaseRequest) *wire.LeaseRequest {
	if s.latest().setting >= QuickBelow || s.IntN(3) > 0 {
		return r
	}
	w := Watch{nodes: map[string]*watched{"n": {suspected: Min, cleared: 1}}}
	return w.Screen("n", r, 0)
}

func (s *schedule) receive(n *simNode, from int, reply *wire.LeaseReply) {
	if !slices.Contains(s.nodes[:], n) {
		return
	}
	now := n.at(s.now)
	lapsed := n.Until() <= now
	n.Receive(address(from), reply, now)
	// Any node may be the one on which a coordinator runs.
	if list, sent := n.Unanimous(); s.unnamed && sent != 0 {
		for _, c := range s.at {
			c.Vouch(list, c.at(n.when(sent)))
		}
	}
	for shard, record := range s.maps[n.view].shards {
		t := &n.tables[shard]
		if record.owner == n && t.epoch < record.epoch && n.Covers(shard) {
			t.epoch, t.serving = record.epoch, true
			if t.origin == 0 {
				t.origin = record.epoch
			}
		} else if t.serving && lapsed && now < n.Until() {
			s.seen.resumes++
		}
		if t.serving && now < n.Until() {
			s.serve(shard, *t, n.when(n.Until()))
		}
	}
}

// serve judges a grant from t, which its client may trust until the given time.
func (s *schedule) serve(shard int, t simTable, until time.Duration) {
	s.trace("shard %d is served from %+v until %v", shard, t, until)
	for origin, trusted := range s.trusted[shard] {
		if origin != t.origin && trusted > s.now {
			s.broken = "two tables are trusted at once"
		}
	}
	switch last := s.served[shard]; {
	case t.epoch < last.epoch && s.broken == "":
		s.broken = "an old table is trusted again"
	case t.origin != last.origin && last.origin != 0:
		s.seen.failovers++
	case t.origin == last.origin && t.epoch != last.epoch:
		s.seen.moves++
	}
	s.served[shard], s.trusted[shard][t.origin] = t, max(s.trusted[shard][t.origin], until)
}

func (s *schedule) pass() {
	near := func(d time.Duration) time.Duration { return d - d/25 + time.Duration(s.Int64N(int64(d/12))) }
	s.now += []time.Duration{time.Millisecond, 5 * time.Millisecond, 100 * time.Millisecond, 100 * time.Millisecond,
		near(Default), near(s.latest().setting), near(Long), near(Max), near(Mandate)}[s.IntN(9)]
}

func (s *schedule) assign() {
	m, shard := s.latest(), s.IntN(simShards)
	m.shards[shard] = simShard{owner: s.nodes[s.IntN(simNodes)], epoch: m.shards[shard].epoch + 1}
	s.write("a failover", m)
}

// handOver freezes a shard and stages it elsewhere. The swap comes at any later time, and is conditional.
func (s *schedule) handOver() {
	from, to, shard := s.nodes[s.IntN(simNodes)], s.nodes[s.IntN(simNodes)], s.IntN(simShards)
	if owner := s.latest().shards[shard].owner; slices.Contains(s.nodes[:], owner) && s.IntN(8) > 0 {
		from = owner
	}
	t := &from.tables[shard]
	if !t.serving || to != from && (to.tables[shard].serving || s.maps[to.view].shards[shard].epoch != t.epoch) {
		return
	}
	t.serving = false
	from.Forget(shard)
	to.tables[shard] = *t
	epoch := t.epoch
	s.send(s.IntN(2) == 0, func() {
		if m := s.latest(); m.shards[shard].epoch == epoch {
			m.shards[shard] = simShard{owner: to, epoch: epoch + 1, inherit: true}
			s.write("a planned move", m)
		}
	})
}

// changeList takes one step of a move, as package membership allows it. With an external etcd any list may follow any other.
func (s *schedule) changeList() {
	m := s.latest()
	version := m.list.Version
	switch {
	case s.unnamed && !m.Alone() && (s.IntN(4) > 0 || s.now-m.chosenAt > 2*Mandate && s.cutNode != nil):
		s.settle(m)
		return
	case s.unnamed:
		m.Succession, m.chosenAt = m.Next(addresses(m.members)), s.now
		m.members = s.Perm([]int{4, simAddresses}[s.IntN(2)])[:1+2*min(s.IntN(3), 1)]
	case m.old == nil:
		s.beginMove(&m)
	default:
		for _, i := range s.Perm(len(m.old))[:len(m.old)/2+1] {
			s.at[m.old[i]].Supersede(version)
		}
		m.old, m.joining = nil, -1
	}
	m.list.Version++
	s.write("a new list", m)
}

// beginMove replaces a coordinator, or adds or removes a seat of several.
func (s *schedule) beginMove(m *simMap) {
	newcomers := slices.DeleteFunc(s.Perm(simAddresses), func(addr int) bool { return slices.Contains(m.members, addr) })
	seats, resize := len(m.members), s.IntN(3)
	m.old, m.members = m.members, slices.Clone(m.members)
	switch i := s.IntN(seats); {
	case resize > 0 && seats > 3 && s.IntN(3) > 0:
		m.members = slices.Delete(m.members, i, i+1)
	case resize > 0 && seats > 1 && seats < 5:
		m.joining, m.members = newcomers[0], append(m.members, newcomers[0])
	default:
		m.joining, m.members[i] = newcomers[0], newcomers[0]
	}
}

// changeListAtOnce makes several moves well within one lease, as no operator could. Most coordinators see every step, and so do not wait.
// An owner that has just renewed with some of them hears of none, and loses a shard.
func (s *schedule) changeListAtOnce() {
	deaf, owner := s.Uint64()&s.Uint64(), slices.Index(s.nodes[:], s.latest().shards[0].owner)
	if owner < 0 {
		return
	}
	s.ask(owner, true)
	s.now += 2 * Max
	s.cutNode = s.nodes[owner]
	s.ask(owner, false)
	s.ask(owner, false)
	for range 3 + s.IntN(4) {
		s.changeList()
		for addr := range s.at {
			if deaf>>addr&1 == 0 {
				s.follow(addr)
			}
		}
	}
	s.assign()
	for _, later := range []time.Duration{0, 2 * Max} {
		s.now += later
		for i := range s.nodes {
			s.ask((owner+1+i)%simNodes, true)
		}
	}
	s.cutNode = nil
}

// overtake has a node hear of its first lease for a shard only after it has renewed for longer, and after the shard has gone to another.
func (s *schedule) overtake() {
	s.assign()
	s.now += Max
	i := s.IntN(simNodes)
	n := s.nodes[i]
	r := n.Ask(false, n.at(s.now))
	var replies []func()
	for _, addr := range s.maps[n.view].members {
		reply := s.at[addr].Answer(r, s.at[addr].at(s.now))
		replies = append(replies, func() { s.receive(n, addr, reply) })
	}
	s.assign()
	s.now += QuickBelow / 2
	s.ask(i, true)
	for _, deliver := range replies {
		deliver()
	}
	s.now += max(time.Duration(r.LengthNs)-QuickBelow/4, 0)
	for other := range s.nodes {
		s.ask(other, true)
	}
}

func (s *schedule) drawSetting() time.Duration {
	return []time.Duration{Min, Min, QuickBelow, Default, time.Second, Max}[s.IntN(6)]
}

func (s *schedule) changeSetting() {
	m := s.latest()
	m.setting = s.drawSetting()
	s.write("a new setting", m)
}

// hurry has every node ask on time for a second, so that quick leases do not fall back. The setting and an owner change meanwhile.
func (s *schedule) hurry() {
	for range 40 {
		s.now += Min / asksPerQuickLease
		switch s.IntN(20) {
		case 0:
			s.changeSetting()
		case 1, 2:
			s.assign()
		}
		for i, n := range s.nodes {
			n.fallenBackUntil, n.starvedUntil = 0, 0 // the schedule's jumps of time would otherwise keep them on a long lease
			if s.IntN(8) > 0 {
				s.ask(i, true)
			}
			if n.Quick() && n.Until() > n.at(s.now) {
				s.seen.quick++
			}
		}
	}
}

func addresses(members []int) (addrs []string) {
	for _, addr := range members {
		addrs = append(addrs, address(addr))
	}
	return addrs
}

// settle does what package granting does on some node.
func (s *schedule) settle(m simMap) {
	was := m.Succession
	if later, wait := m.After(); s.now-m.chosenAt > wait {
		m.Succession = later
	}
	for addr, c := range s.at {
		if m.Awaits(address(addr)) && (c.view < 0 || s.maps[c.view].list == m.list) && s.IntN(4) > 0 {
			m.Succession = m.Stopped(address(addr))
		}
	}
	if m.Unsettled != was.Unsettled {
		m.chosenAt = s.now
	}
	s.write("the end of earlier lists", m)
}

// outlast cuts a node and most of its coordinators off from an external etcd, for up to minutes. They keep in touch with each other,
// while the rest choose other lists and owners.
func (s *schedule) outlast() {
	if !s.unnamed {
		return
	}
	s.cutNode = s.nodes[s.IntN(simNodes)]
	for _, addr := range s.maps[s.cutNode.view].members {
		s.cut[addr] = s.IntN(4) > 0
	}
	for step := range []int{2, 8, 8, int(Outage/(Mandate/2)) + 12}[s.IntN(4)] {
		if step < 4 || !s.latest().Alone() {
			[]func(){s.assign, s.changeList}[min(step, 1)]()
		}
		s.now += Mandate / 2
		for addr := range s.at {
			s.follow(addr)
		}
		for i, n := range s.nodes {
			s.learn(n, len(s.maps)-1)
			s.ask(i, true)
		}
	}
	s.cutNode, s.cut = nil, [simAddresses]bool{}
}

// recover starts a new raft group. Only a majority of the old coordinators have stopped, and those of the new list.
func (s *schedule) recover() {
	m := s.latest()
	if s.unnamed {
		return
	}
	lists := [][]int{m.members}
	if m.old != nil {
		lists = append(lists, m.old)
	}
	for _, list := range lists {
		for _, i := range s.Perm(len(list))[:len(list)/2+1] {
			s.at[list[i]].Retire()
		}
	}
	m.list, m.joining, m.members = List{m.list.Group + "'", m.list.Version + s.IntN(2)}, -1, s.Perm(simAddresses)[:len(m.members)]
	m.old, m.setting = nil, s.drawSetting() // as from an old backup
	for shard := range m.shards {
		m.shards[shard] = simShard{owner: s.nodes[s.IntN(simNodes)], epoch: m.shards[shard].epoch + 100}
	}
	s.write("a new raft group", m)
	for _, addr := range m.members {
		s.restart(addr)
	}
}

func (s *schedule) actions() []func() {
	node := func() int { return s.IntN(simNodes) }
	weighted := []struct {
		weight int
		do     func()
	}{
		{14, s.pass},
		{10, func() { s.ask(node(), true) }},
		{20, func() { s.ask(node(), false) }},
		{8, func() {
			if n := len(s.late); n > 0 {
				s.late[n-1-s.IntN(min(n, 8))]()
			}
		}},
		{3, func() { s.learn(s.nodes[node()], len(s.maps)-1-s.IntN(min(len(s.maps), 2))) }},
		{6, func() { s.follow(s.IntN(simAddresses)) }},
		{4, s.assign},
		{6, s.handOver},
		{2, s.changeList},
		{1, s.changeListAtOnce},
		{1, s.recover},
		{1, s.outlast},
		{1, s.overtake},
		{2, func() { m := s.latest(); s.restart(m.members[s.IntN(len(m.members))]) }},
		{1, func() {
			for _, addr := range s.latest().members {
				s.restart(addr)
			}
		}},
		{1, func() {
			i := node()
			s.nodes[i] = &simNode{process: s.newProcess()}
			s.learn(s.nodes[i], len(s.maps)-1)
		}},
		{2, s.changeSetting},
		{1, s.hurry},
	}
	// Each seed has a mix of its own, and leaves some faults out, since one often hides another.
	var bag []func()
	for i, a := range weighted {
		if factor := []int{0, 1, 1, 3}[s.IntN(4)]; factor > 0 || i < 7 {
			bag = append(bag, slices.Repeat([]func(){a.do}, a.weight*max(factor, 1))...)
		}
	}
	return bag
}

func runSchedule(seed int, trace func(string, ...any)) *schedule {
	s := &schedule{Rand: rand.New(rand.NewPCG(uint64(seed), 0))}
	s.trace = func(format string, args ...any) {
		if trace != nil {
			trace("%v: %s", s.now, fmt.Sprintf(format, args...))
		}
	}
	s.unnamed = s.IntN(5) == 0
	s.maps = []simMap{{list: List{"g", 1}, members: []int{0, 1, 2, 3, 4}[:[]int{1, 3, 3, 5}[s.IntN(4)]], joining: -1, setting: s.drawSetting()}}
	for addr := range s.at {
		s.restart(addr)
	}
	for i := range s.nodes {
		s.nodes[i] = &simNode{process: s.newProcess()}
		s.learn(s.nodes[i], 0)
	}
	for shard := range s.trusted {
		s.trusted[shard] = map[uint64]time.Duration{}
	}
	bag := s.actions()
	for step := 0; step < simSteps && s.broken == ""; step++ {
		bag[s.IntN(len(bag))]()
	}
	return s
}

func TestSeededSchedules(t *testing.T) {
	var trace func(string, ...any)
	if *seeds == 1 {
		trace = t.Logf
	}
	schedules := suite.Seeds(*seeds)
	var mu sync.Mutex
	var all counts
	var workers sync.WaitGroup
	for worker, of := 0, runtime.GOMAXPROCS(0); worker < of; worker++ {
		workers.Go(func() {
			for seed := *first + worker; seed < *first+schedules && !t.Failed(); seed += of {
				s := runSchedule(seed, trace)
				if s.broken != "" {
					t.Errorf("seed %d: %s", seed, s.broken)
				}
				mu.Lock()
				all = counts{all.failovers + s.seen.failovers, all.moves + s.seen.moves, all.resumes + s.seen.resumes, all.quick + s.seen.quick}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%+v", all)
	if schedules > 100 && !t.Failed() && min(all.failovers, all.moves, all.resumes, all.quick) < schedules/2 {
		t.Error("too little happened")
	}
}
