package health

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/balance"
	"rowlock/internal/cluster/record"
)

const (
	// Lateness is counted in steps of 4, 8, 16, 32, 64 and 128 ms. The last is short of the 200 ms that a lost packet costs.
	firstStep, steps = 4 * time.Millisecond, 6

	// The window is 4 s. Probes must be late in lasting of its slots, so that one bad second proves nothing.
	slotLength, slots, lasting = 250 * time.Millisecond, 16, 5
	window                     = slots * slotLength

	// sickExcess is about a calm transaction's whole time. One lost packet in 250 makes a suspect.
	sickExcess, suspectExcess = 2 * time.Millisecond, 500 * time.Microsecond
	// tolerance is how many times as often as its peers a node may be late.
	tolerance = 3
	// byChance is how many more probes than that can be late by chance.
	byChance = 4
	// rare is a share of probes that a few peers can miss by chance.
	rare = 0.05
	// mostPeers are enough that a few sick ones do not hide each other, and few enough that a busy node is compared with busy ones.
	mostPeers = 12
)

// A Node is what an Observer is told of another.
type Node struct {
	Addr    string
	Zone    string
	Load    float64 // calls a second
	Crowded bool    // as in record.Burden
	Owns    bool
	Sick    bool
}

// work puts the relays, which have no calls of their own, beside each other and among the busy nodes.
func (n Node) work() float64 {
	if n.Crowded {
		return n.Load + balance.Busy
	}
	return n.Load
}

// An Observer is one grantor's opinion of the other nodes. The zero Observer is ready to use.
type Observer struct {
	nodes    []*observed              // those of the latest Review, by zone and then by load
	known    map[string]*observed     // by address, so that a new incarnation does not make a machine well
	quickest map[string]time.Duration // by zone
}

type observed struct {
	Node
	listed clock.Time // when a Review last had it
	ring   [slots]slot
	stalls
	recent  tally      // of the window, as of the latest Review
	lateIn  [steps]int // likewise, in how many slots a probe was that late
	nextGap time.Duration
}

type slot struct {
	number int64
	tally
}

// A tally counts probes, and those that were late by each step or more.
type tally struct {
	probes int
	late   [steps]int
}

func (t tally) share(step int) float64 { return float64(t.late[step]) / float64(max(t.probes, 1)) }

func slotAt(now clock.Time) int64 { return int64(now) / int64(slotLength) }

// Note takes in a probe that has been answered, or given up, after so long.
func (o *Observer) Note(addr string, took time.Duration, now clock.Time) {
	n := o.known[addr]
	if n == nil {
		return
	}
	if quickest, known := o.quickest[n.Zone]; !known || took < quickest {
		o.quickest[n.Zone] = took
	}
	late := took - o.quickest[n.Zone]
	s := &n.ring[slotAt(now)%slots]
	if s.number != slotAt(now) {
		*s = slot{number: slotAt(now)}
	}
	s.probes++
	for step := 0; step < steps && late >= firstStep<<step; step++ {
		s.late[step]++
	}
	n.noteStall(late, now)
}

// Review is told the other nodes, and what the other observers have found. It returns what this one finds, and sets the pace of the probes.
func (o *Observer) Review(nodes []Node, others []record.Finding, now clock.Time) []record.Finding {
	o.follow(nodes, now)
	var findings []record.Finding
	everywhere := usualShares(o.nodes)
	for rest := o.nodes; len(rest) > 0; {
		size := 1
		for size < len(rest) && rest[size].Zone == rest[0].Zone {
			size++
		}
		findings, rest = append(findings, o.reviewZone(rest[:size], everywhere, now)...), rest[size:]
	}
	o.setPace(slices.Concat(findings, others))
	suspects := o.worstSuspects(findings)
	return slices.DeleteFunc(findings, func(f record.Finding) bool { return !f.Sure && !slices.Contains(suspects, f.Addr) })
}

func (o *Observer) follow(nodes []Node, now clock.Time) {
	if o.known == nil {
		o.known, o.quickest = map[string]*observed{}, map[string]time.Duration{}
	}
	o.nodes = o.nodes[:0]
	for _, node := range nodes {
		n := o.known[node.Addr]
		if n == nil {
			n = &observed{}
			o.known[node.Addr] = n
		}
		n.Node, n.listed = node, now
		n.sumWindow(now)
		o.nodes = append(o.nodes, n)
	}
	maps.DeleteFunc(o.known, func(_ string, n *observed) bool { return now.Sub(n.listed) > longestWait })
	slices.SortStableFunc(o.nodes, func(a, b *observed) int { return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.work(), b.work())) })
}

func (n *observed) sumWindow(now clock.Time) {
	n.recent, n.lateIn = tally{}, [steps]int{}
	for i := range n.ring {
		if s := &n.ring[i]; slotAt(now)-s.number < slots {
			n.recent.probes += s.probes
			for step, late := range s.late {
				n.recent.late[step] += late
				n.lateIn[step] += min(late, 1)
			}
		}
	}
}

// reviewZone is rule 2. A node that is alone in its zone is compared with all others.
func (o *Observer) reviewZone(zone []*observed, everywhere [steps]float64, now clock.Time) (findings []record.Finding) {
	for i, n := range zone {
		if n.recent.late[1] == 0 {
			continue
		}
		peers := around(zone, i)
		if len(zone) == 1 {
			peers = around(o.nodes, slices.Index(o.nodes, n))
		}
		if len(peers) == 0 {
			continue
		}
		usual := usualShares(peers)
		for step := 0; step < steps && len(peers) < len(o.nodes)-1; step++ { // a few peers may miss a rare delay that all nodes have
			usual[step] = max(usual[step], min(everywhere[step], rare))
		}
		f := n.compare(usual)
		if by := o.keepsStalling(n, peers, now); by > 0 && !f.Sure {
			findings = append(findings, record.Finding{Addr: n.Addr, Sure: true, Excess: f.Excess, By: by, Lost: true})
		} else if f.Excess >= suspectExcess {
			findings = append(findings, f)
		}
	}
	return findings
}

// around returns the nodes that are nearest to the one at index i, and have been probed.
func around(nodes []*observed, i int) []*observed {
	from := max(min(i-mostPeers/2, len(nodes)-mostPeers-1), 0)
	near := slices.Clone(nodes[from:min(from+mostPeers+1, len(nodes))])
	return slices.DeleteFunc(near, func(n *observed) bool { return n == nodes[i] || n.recent.probes == 0 })
}

// usualShares returns the mean share of the nodes' probes that are late by each step.
// It leaves out the worst quarter as far as those are lastingly late, since they may be sick too.
func usualShares(nodes []*observed) (usual [steps]float64) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *observed) bool { return n.recent.probes == 0 })
	for step := range usual {
		var sum float64
		var lastingly []float64
		for _, n := range nodes {
			if sum += n.recent.share(step); n.Sick || n.lateIn[step] >= lasting {
				lastingly = append(lastingly, n.recent.share(step))
			}
		}
		slices.Sort(lastingly)
		worst := lastingly[max(len(lastingly)-len(nodes)/4, 0):]
		for _, share := range worst {
			sum -= share
		}
		usual[step] = max(sum, 0) / float64(max(len(nodes)-len(worst), 1))
	}
	return usual
}

// compare is rule 3. The peers count from one step lower, or a node could stand out by being just over a step that they are just under.
// It returns the highest step that the observer is sure of, or else the one with the most excess.
func (n *observed) compare(usual [steps]float64) (found record.Finding) {
	for step := 1; step < steps; step++ {
		f := record.Finding{Addr: n.Addr, By: firstStep << step, Share: n.recent.share(step), Usual: usual[step]}
		beyond := f.Share - tolerance*usual[step-1]
		f.Excess = time.Duration(float64(f.By) * beyond)
		isChance := beyond*float64(n.recent.probes) < byChance
		f.Sure = f.Excess >= sickExcess && !isChance && n.lateIn[step] >= lasting
		f.Lost = step == steps-1 && n.recent.share(step-2) < min(2*f.Share, 0.5)
		if f.Sure || !found.Sure && f.Excess > found.Excess {
			found = f
		}
	}
	return found
}
