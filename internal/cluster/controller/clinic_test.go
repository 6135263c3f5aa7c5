package controller

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/health"
	"rowlock/internal/cluster/record"
)

const ms = time.Millisecond

// A clinic simulates all that decides about sick nodes: the grantors' observers, and the controller with its ward.
// Only the probes' round trips are modelled, and every move and copy takes one round.
type clinic struct {
	*scene
	*rand.Rand
	ailments  map[int]ailment // by node
	weather   ailment         // of every round trip
	apart     time.Duration   // the round trip between two zones
	badRoute  [2]int          // two nodes between which packets are lost
	loads     []float64       // by shard
	coresUsed func(node int) float64
	crowded   map[int]bool // by node
	watchers  []*watcher

	moves    int
	verdicts []string // the nodes that have been found sick, in order
}

// An ailment returns what it adds to a round trip that begins now.
type ailment func(c *clinic) time.Duration

func delayed(d time.Duration) ailment { return func(*clinic) time.Duration { return d } }

func jittery(mean time.Duration) ailment {
	return func(c *clinic) time.Duration { return time.Duration(c.ExpFloat64() * float64(mean)) }
}

// lossy loses that share of the packets each way.
func lossy(share float64) ailment {
	return func(c *clinic) (d time.Duration) {
		for range 2 {
			for timeout := 200 * ms; c.Float64() < share; timeout *= 2 {
				d += timeout
			}
		}
		return d
	}
}

func stalling(stall, period time.Duration) ailment {
	return func(c *clinic) time.Duration { return max(stall-time.Duration(c.now)%period, 0) }
}

func (a ailment) while(holds func() bool) ailment {
	return func(c *clinic) time.Duration {
		if !holds() {
			return 0
		}
		return a(c)
	}
}

// A watcher is package probes, in simulated time.
type watcher struct {
	health.Observer
	node     int
	wakes    clock.Time
	findings []record.Finding
	probes   []probe // by node
	sent     int
}

type probe struct {
	sent, answered clock.Time // the latter is 0 once it has been noted
	gap            time.Duration
}

// newClinic has settled by the time that it returns. The first five nodes are the grantors, or three in a smaller cluster.
func newClinic(seed uint64, nodes, zones int) *clinic {
	c := &clinic{scene: newScene(nodes), Rand: rand.New(rand.NewPCG(seed, 0)), ailments: map[int]ailment{}, crowded: map[int]bool{}, weather: jittery(ms / 5),
		loads: slices.Repeat([]float64{200}, 64), coresUsed: func(int) float64 { return 0.2 }}
	c.now, c.Shards, c.shards = clock.Time(time.Hour), make([]record.Shard, len(c.loads)), make([]history, len(c.loads))
	for i := range c.members {
		m := &c.members[i]
		m.Name, m.Addr, m.Place = m.ID, m.ID, record.Place{Zone: fmt.Sprint(i % zones), Machine: m.ID}
		if i < 3 || i < 5 && nodes >= 5 {
			c.Coordinators.Nodes = append(c.Coordinators.Nodes, m.Node)
			c.watchers = append(c.watchers, &watcher{node: i, probes: make([]probe, nodes)})
		}
	}
	c.pass(3 * time.Second)
	c.moves = 0
	return c
}

func (c *clinic) roundTrip(from, to int) time.Duration {
	d := ms/10 + c.weather(c)
	if c.members[from].Zone != c.members[to].Zone {
		d += c.apart
	}
	if c.badRoute == [2]int{min(from, to), max(from, to)} {
		d += lossy(0.05)(c)
	}
	for _, node := range []int{from, to} {
		if a := c.ailments[node]; a != nil {
			d += a(c)
		}
	}
	return d
}

func (c *clinic) pass(d time.Duration) { c.until(d, func() bool { return false }) }

// until returns how long it took for done to hold, or limit.
func (c *clinic) until(limit time.Duration, done func() bool) time.Duration {
	began := c.now
	for c.now.Sub(began) < limit && !done() {
		for end := c.now.Add(roundEvery); c.now < end; c.now = c.now.Add(ms) {
			for _, w := range c.watchers {
				if c.now >= w.wakes {
					c.probe(w)
				}
			}
		}
		c.decide()
	}
	return c.now.Sub(began)
}

func (c *clinic) probe(w *watcher) {
	tick := health.CalmGap / 2
	for i := range w.probes {
		p := &w.probes[i]
		if i == w.node || p.gap == 0 {
			continue
		}
		if p.answered != 0 && p.answered <= c.now {
			w.Note(c.members[i].Addr, p.answered.Sub(p.sent), p.answered)
			p.answered = 0
		}
		if p.answered == 0 && c.now.Sub(p.sent) >= p.gap-health.QuickestGap/2 {
			p.sent, p.answered = c.now, c.now.Add(min(c.roundTrip(w.node, i), 2*time.Second))
			w.sent++
		}
		tick = min(tick, p.gap)
	}
	w.wakes = c.now.Add(tick/2 + time.Duration(c.Int64N(int64(tick))))
}

// decide is one round. Each finding reaches the others a round late.
func (c *clinic) decide() {
	c.burdens = make([]record.Burden, len(c.members))
	nodes := make([]health.Node, len(c.members))
	for i, m := range c.members {
		c.burdens[i] = record.Burden{Loads: map[uint32]float64{}, Cores: 1, CoresUsed: c.coresUsed(i), Crowded: c.crowded[i]}
		for _, shard := range c.Owned(m.ID) {
			c.burdens[i].Loads[uint32(shard)], c.shards[shard].load = c.loads[shard], c.loads[shard]
		}
		nodes[i] = health.Node{Addr: m.Addr, Zone: m.Zone, Load: c.burdens[i].Load(), Crowded: c.crowded[i], Owns: len(c.burdens[i].Loads) > 0, Sick: c.Sick.Has(m.Addr)}
	}
	var all []record.Finding
	for _, w := range c.watchers {
		c.burdens[w.node].Findings, all = w.findings, append(all, w.findings...)
	}
	for _, w := range c.watchers {
		w.findings = w.Review(slices.Delete(slices.Clone(nodes), w.node, w.node+1), all, c.now)
		for i := range w.probes {
			w.probes[i].gap = w.Gap(c.members[i].Addr)
		}
	}
	c.reviewHealth(&c.round)
	for _, s := range c.sick {
		if !c.Sick.Has(s.Addr) {
			c.verdicts = append(c.verdicts, s.Name)
		}
	}
	c.Sick = c.sick
	changes := c.place(c.round)
	c.placeStandbys(c.round, changes)
	for shard, change := range changes {
		switch s := change.Shard; {
		case s.Next.ID != "":
			c.Shards[shard] = record.Shard{Owner: s.Next, Standby: s.Owner, Epoch: s.Epoch + 1}
			c.shards[shard].nominee = ""
			c.moves++
		case s.Candidate.ID != "":
			c.Shards[shard] = record.Shard{Owner: s.Owner, Standby: s.Candidate, Epoch: s.Epoch}
		default:
			c.Shards[shard] = s
		}
	}
}

func (c *clinic) owned(node int) int { return len(c.Owned(c.members[node].ID)) }

func (c *clinic) hasDuties(node int) bool {
	return slices.ContainsFunc(c.Shards, func(s record.Shard) bool { return s.Names(c.members[node].ID) })
}

// relief returns how long it takes until none of the nodes is an owner or a standby, or a minute.
func (c *clinic) relief(nodes ...int) time.Duration {
	return c.until(time.Minute, func() bool { return !slices.ContainsFunc(nodes, c.hasDuties) })
}

func (c *clinic) ownerOf(shard int) int { return c.index[c.Shards[shard].Owner.ID] }
