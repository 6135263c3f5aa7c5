package chaos

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"rowlock/lab/workload"
)

// A target is what a kind of fault is aimed at.
type target int

const (
	anyNode target = iota
	mortalNode
	theLeader
	anyClient
	mortalClient
)

// A kind is one way to hurt the cluster.
type kind struct {
	name        string
	weight      int
	aim         target
	least, most time.Duration // how long it lasts
	inject      func(*run, step) error
}

const ms = time.Millisecond

// Lengths lie on both sides of a client's lease (1.5 s) and of a node's (0.08 to 3 s).
var kinds = []kind{
	{"kill-node", 6, mortalNode, 10 * ms, 4000 * ms, (*run).kill},
	{"kill-leader", 3, theLeader, 10 * ms, 4000 * ms, (*run).kill},
	{"empty-disk", 3, mortalNode, 10 * ms, 2000 * ms, (*run).emptyDisk},
	{"old-disk", 3, mortalNode, 10 * ms, 2000 * ms, (*run).oldDisk},
	{"terminate-node", 5, mortalNode, 10 * ms, 1000 * ms, (*run).terminate},
	{"drain-node", 5, anyNode, 100 * ms, 2000 * ms, (*run).drain},
	{"pause-node", 9, anyNode, 200 * ms, 5000 * ms, (*run).pause},
	{"hiccup-node", 4, anyNode, 50 * ms, 250 * ms, (*run).pause}, // a quick owner is suspected, and lives on
	{"change-lease", 3, anyNode, 50 * ms, 1000 * ms, (*run).changeLease},
	{"pause-leader", 4, theLeader, 200 * ms, 5000 * ms, (*run).pause},
	{"isolate-node", 5, anyNode, 200 * ms, 5000 * ms, (*run).isolate},
	{"isolate-leader", 3, theLeader, 500 * ms, 6000 * ms, (*run).separate},
	{"separate-node", 4, anyNode, 500 * ms, 6000 * ms, (*run).separate},
	{"split-cluster", 2, anyNode, 500 * ms, 5000 * ms, (*run).split},
	{"partition-pair", 6, anyNode, 500 * ms, 6000 * ms, (*run).partitionPair},
	{"one-way-node", 6, anyNode, 200 * ms, 5000 * ms, (*run).oneWay},
	{"delay-node", 6, anyNode, 500 * ms, 3000 * ms, (*run).delay},
	{"cut-node-links", 5, anyNode, 5 * ms, 200 * ms, (*run).cutNode},
	{"kill-client", 4, mortalClient, 10 * ms, 500 * ms, (*run).killClient},
	{"pause-client", 6, anyClient, 200 * ms, 3000 * ms, (*run).pauseClient},
	{"partition-client", 7, anyClient, 200 * ms, 4000 * ms, (*run).partitionClient},
	{"cut-before-reply", 10, anyClient, 5 * ms, 300 * ms, (*run).cutClient},
	{"lose-quorum", 1, anyNode, 1000 * ms, 5000 * ms, (*run).loseQuorum},
	{"slow-disks", 2, anyNode, 1000 * ms, 6000 * ms, (*run).slowDisks},
	{"stall-disks", 2, anyNode, 1000 * ms, 6000 * ms, (*run).stallDisks},
	{"stall-etcd", 2, anyNode, 1000 * ms, 6000 * ms, (*run).stallEtcd},
	{"lose-packets", 3, anyNode, 1000 * ms, 6000 * ms, (*run).losePackets},
	{"sick-node", 4, anyNode, 3000 * ms, 9000 * ms, (*run).sicken},
	{"dead-port", 3, anyNode, 500 * ms, 6000 * ms, (*run).deadPort},
	{"isolate-holders", 4, anyNode, 500 * ms, 5000 * ms, (*run).isolateHolders},
	{"kill-holders", 2, anyNode, 10 * ms, 2000 * ms, (*run).killHolders},
	{"kill-coordinators", 2, anyNode, 10 * ms, 2000 * ms, (*run).killCoordinators},
	{"cut-power", 2, anyNode, 10 * ms, 1000 * ms, (*run).cutPower},
	{"lose-logs", 1, anyNode, 10 * ms, 1000 * ms, (*run).loseLogs},
	{"stop-cluster", 1, anyNode, 10 * ms, 1000 * ms, (*run).stopCluster},
	{"close-cluster", 2, anyNode, 10 * ms, 8000 * ms, (*run).closeCluster},
}

// zonedKinds are dealt only to a cluster that can lose a zone.
var zonedKinds = []kind{
	{"kill-zone", 4, mortalNode, 10 * ms, 6000 * ms, (*run).killZone},
	{"pause-zone", 4, anyNode, 200 * ms, 6000 * ms, (*run).pauseZone},
	{"isolate-zone", 4, anyNode, 200 * ms, 6000 * ms, (*run).isolateZone},
	{"lose-coordinator", 4, mortalNode, replacedWithin / 3, replacedWithin, (*run).loseCoordinator},
}

func (c Config) canLoseZone() bool { return c.Zones >= 3 }

// Kinds lists the names of the faults.
func Kinds() (names []string) {
	for _, k := range slices.Concat(kinds, zonedKinds) {
		names = append(names, k.name)
	}
	return names
}

// A step is one fault of a plan. Only who leads etcd is left to be found out when it is due.
type step struct {
	kind
	number       int
	at, length   time.Duration
	node, client int
	dice         *rand.Rand // for its own further choices
}

// plan draws the faults from the seed. They are dealt from a shuffled deck, so that a short run meets many kinds.
// The first client is never killed, and the last node only together with others: whatever they leak is still there at the end.
func (c Config) plan() ([]step, error) {
	r := rand.New(rand.NewPCG(c.Seed, 0))
	var deck []kind
	for i, k := range slices.Concat(kinds, zonedKinds) {
		if wanted := len(c.Kinds) == 0 || slices.Contains(c.Kinds, k.name); wanted && (i < len(kinds) || c.canLoseZone()) {
			deck = append(deck, slices.Repeat([]kind{k}, k.weight)...)
		}
	}
	for _, name := range c.Kinds {
		if !slices.Contains(Kinds(), name) {
			return nil, fmt.Errorf("no fault is called %q; there are %v", name, Kinds())
		}
	}
	if len(deck) == 0 {
		return nil, fmt.Errorf("the faults %v need at least 3 zones", c.Kinds)
	}
	steps, at := make([]step, c.Faults), time.Second
	for i := range steps {
		if i%len(deck) == 0 {
			r.Shuffle(len(deck), func(a, b int) { deck[a], deck[b] = deck[b], deck[a] })
		}
		k := deck[i%len(deck)]
		s := step{kind: k, number: i + 1, at: at, length: workload.Between(r, k.least, k.most), dice: rand.New(rand.NewPCG(r.Uint64(), 0))}
		s.node, s.client = r.IntN(c.Nodes), r.IntN(c.Clients)
		if k.aim == mortalNode {
			s.node = r.IntN(c.Nodes - 1)
		}
		if k.aim == mortalClient {
			s.client = 1 + r.IntN(c.Clients-1)
		}
		steps[i] = s
		// One fault in four has the next land on top of it. The other gaps make up the mean.
		if gap := r.Float64(); r.IntN(4) == 0 {
			at += time.Duration(gap * float64(c.Gap) / 10)
		} else {
			at += time.Duration((0.82 + gap) * float64(c.Gap))
		}
	}
	return steps, nil
}
