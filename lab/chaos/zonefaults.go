package chaos

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"time"
)

// replacedWithin outlasts the replacement of a dead coordinator.
const replacedWithin = 10 * time.Second

// zoneOf lists the nodes that share a zone with the given one.
func (c Config) zoneOf(node int) (nodes []int) {
	for i := node % c.Zones; i < c.Nodes; i += c.Zones {
		nodes = append(nodes, i)
	}
	return nodes
}

// strikeZone injects a fault at every node of s's zone at once.
func (r *run) strikeZone(s step, inject func(step) error) error {
	errs := make([]error, r.Nodes)
	var all sync.WaitGroup
	for _, node := range r.zoneOf(s.node) {
		here := s
		here.node = node
		all.Go(func() { errs[node] = inject(here) })
	}
	all.Wait()
	return errors.Join(errs...)
}

func (r *run) killZone(s step) error  { return r.strikeZone(s, r.kill) }
func (r *run) pauseZone(s step) error { return r.strikeZone(s, r.pause) }

// isolateZone leaves the zone's nodes in touch with one another.
func (r *run) isolateZone(s step) error {
	var zone []string
	for _, node := range r.zoneOf(s.node) {
		zone = append(zone, nodeName(node))
	}
	rest := slices.DeleteFunc(r.everyone(), func(host string) bool { return slices.Contains(zone, host) })
	return r.hold(s, strings.Join(zone, ","), apart(zone, rest)...)
}

// someVoter returns a coordinator for a node that was drawn at random, or that node if none answers.
func (r *run) someVoter(drawn int) int {
	if voters := r.voters(); len(voters) > 0 {
		return voters[drawn%len(voters)]
	}
	return drawn
}

// loseCoordinator brings it back with a folder that says that it is one, after another may have taken its seat.
func (r *run) loseCoordinator(s step) error {
	s.node = r.someVoter(s.node)
	return r.kill(s)
}

func (a audit) loseSomeCoordinator(b *blow) func() error {
	b.node = a.someVoter(b.node)
	a.endsNode(b, true)
	return a.timeFailover(b, func() error { return a.restart(step{node: b.node, length: replacedWithin}, leaveAlone) })
}

func (a audit) loseZone(b *blow) func() error {
	for _, b.node = range a.zoneOf(b.node) {
		a.endsNode(b, true)
	}
	how, inject := "paused", a.pause
	if a.dice.IntN(2) == 0 {
		how, inject = "killed", func(s step) error { return a.restart(s, leaveAlone) }
	}
	b.what = a.cluster.Nodes()[b.node].Zone + " " + how
	return a.timeFailover(b, func() error { return a.strikeZone(step{node: b.node, length: b.length + time.Second}, inject) })
}
