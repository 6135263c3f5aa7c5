// Package discovery is how nodes find their cluster, and the coordinators one another, while etcd has no quorum.
// A node greets the addresses that it knows, and each answers with what is in its data folder.
//
//	new node ── Greeting ──► a seed from --join
//	         ◄─── Hello ──── the cluster's checkpoint, which names the coordinators and so says where etcd is
//
// # Rules
//
//  1. A greeting only asks. A node learns from the answers to its own, and from a greeting no more than one address to try.
//  2. A node with an empty folder takes the first cluster that it meets with the name, or the whole ID, that it was started for.
//     From then on it believes only nodes of that ID, or of one that a forced recovery has put in its place.
//  3. A node without a quorum calls every coordinator, and says how far it has got. One that is behind asks it for the rest (canvass.go).
//     It spares one that still speaks on its lease link, and so has not started from an old folder.
//     If that lasts, a node that is no coordinator leaves etcd alone, most of the time, until one of them says that it serves.
//     The answers say how many call, and a large crowd does all this less often (crowd.go).
//  4. A coordinator that has a quorum does the same with its seeds, the other coordinators and the former ones, in case either side is a
//     second cluster. It learns only from one that knows of a move that its own group does not.
//  5. Every node calls each of its seeds once a second, unless that grants its lease: it may have come back empty. A node that has
//     just started does not yet know who has it as a seed, so a command that founds or recovers a cluster waits until it does (reach.go).
package discovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/coordinator"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
	"rowlock/internal/core/lease"
	"rowlock/internal/net/certs"
	"rowlock/internal/node/api"
)

// ErrOtherCluster is the error of a node, or an etcd, that rule 2 does not believe.
var ErrOtherCluster = errors.New("belongs to another cluster")

// A Greeter greets for one node, and answers greetings. Its fields do not change once it is in use.
type Greeter struct {
	Self         record.Node
	Cluster      string     // the name of the only cluster that the node may belong to
	Pinned       string     // and its whole ID, if the operator has given that
	Seeds        []string   // from --join
	Started      clock.Time // when its port was opened
	ExternalEtcd []string   // from --etcd: the cluster then has no coordinators and no keepers
	Supervisor   *coordinator.Supervisor
	Peers        api.Client
	Etcd         *store.Store // which is left alone while no coordinator serves; it may be nil
	Draining     func() bool
	HasQuorum    func() bool                             // it may be nil
	Linked       func(addr string) bool                  // that coordinator has just spoken on its lease link; it may be nil
	Backup       *record.Backup                          // what "rowlock restore" has left, or nil
	Map          func() (record.Cluster, *placement.Map) // the node's last view of etcd; the map is nil if it has had none

	lastCaller atomic.Pointer[string]
	noNews     atomic.Int64 // a clock.Time: see HearsCoordinator
	silent     silent
	informants informants
	callers    callers
	crowd      crowd
	polls      singleflight.Group // see pollTogether
}

// Hello answers a greeting.
func (g *Greeter) Hello(_ context.Context, from api.Greeting) (h api.Hello, err error) {
	// A node with an empty folder may have no seed that is up, or none at all.
	if from.Addr != "" && from.Name == g.Cluster {
		g.lastCaller.Store(&from.Addr)
	}
	if from.Name == g.Cluster && g.Supervisor.Disk().Cluster.ID == "" {
		g.callers.add(from.Addr)
	}
	if from.Knock {
		return h, nil
	}
	h.Name, h.Pinned, h.Leaving, h.Report = g.Cluster, g.Pinned, g.Draining(), g.Supervisor.Report()
	h.ListensMs = max(0, g.Started.Add(listenFor).Sub(clock.Now()).Milliseconds())
	if h.Disk.Cluster.ID == "" {
		h.Backup = g.Backup
		if from.Founding {
			h.Known, h.Etcd = append(g.Known(), g.callers.list()...), g.ExternalEtcd
		}
	} else if cluster, m := g.Map(); m != nil {
		if seen := m.Checkpoint(cluster); h.Disk.Lacks(seen) {
			h.Seen = &seen
		}
	}
	if from.Has != nil {
		g.noteCaller(from)
		h = brief(h)
		h.Callers = int(g.crowd.add(from.Addr))
	}
	return h, nil
}

// External reports whether the cluster has an external etcd.
func (g *Greeter) External() bool { return len(g.ExternalEtcd) > 0 }

// Known lists the nodes most likely to know where etcd is.
func (g *Greeter) Known() []string {
	addrs := slices.Concat(g.Seeds, g.coordinators())
	if caller := g.lastCaller.Load(); caller != nil {
		addrs = append(addrs, *caller)
	}
	return addrs
}

func (g *Greeter) coordinators() []string {
	return record.Addrs(g.Supervisor.Known().Coordinators.All())
}

// Greet learns from the nodes at addrs, and returns the reports of the others that are of its own cluster.
// The refusal says why one of the rest would have nothing to do with this node. Silence is none.
func (g *Greeter) Greet(ctx context.Context, addrs []string) (hellos []api.Hello, refusal error) {
	for a := range g.Ask(ctx, addrs) {
		err := a.Err
		if err == nil {
			if a.Node.Addr == g.Self.Addr || a.Disk.Cluster.ID == "" {
				continue
			}
			err = g.learn(a)
		}
		switch answered, ok := errors.AsType[*api.Error](err); {
		case err == nil:
			hellos = append(hellos, a.Hello)
		case ok && answered.Status != http.StatusServiceUnavailable:
			refusal = fmt.Errorf("%s refuses this node: %w", a.Addr, answered)
		case certs.Refused(err) || errors.Is(err, ErrOtherCluster):
			refusal = err
		}
	}
	return hellos, refusal
}

// MayJoin reports whether the node was started for that cluster. One that is pinned does save a forced recovery of its own,
// so that its folder cannot help to start the old cluster. It then ends, and says why.
func (g *Greeter) MayJoin(c record.Cluster) bool {
	return c.Name() == g.Cluster && (g.Pinned == "" || g.Pinned == c.ID || c.Replaces(g.Pinned) && g.Supervisor.Disk().Cluster.ID != "")
}

// learn is rule 2.
func (g *Greeter) learn(a Answer) error {
	theirs := a.Disk.Cluster
	if !g.MayJoin(theirs) {
		return fmt.Errorf("%s %w (%s, and this node is for %q)", a.Addr, ErrOtherCluster, theirs.ID, cmp.Or(g.Pinned, g.Cluster))
	}
	if external := len(a.Disk.Coordinators.Nodes) == 0; external != g.External() {
		return fmt.Errorf("%s %w (%s, and only one of the two nodes has --etcd)", a.Addr, ErrOtherCluster, theirs.ID)
	}
	err := g.Supervisor.Learn(a.Latest())
	onlyUnsaved := errors.Is(err, coordinator.ErrDisk) && g.Supervisor.Disk().Cluster.ID == theirs.ID // a full disk must not make a node deaf
	if err != nil && !onlyUnsaved {
		return err
	}
	if own := g.Supervisor.Disk().Cluster.ID; own != theirs.ID {
		return fmt.Errorf("%s %w (%s, not %s)", a.Addr, ErrOtherCluster, theirs.ID, own)
	}
	return nil
}

// WhyNoQuorum says for whom the cluster waits, and what an operator can do.
func (g *Greeter) WhyNoQuorum(ctx context.Context) string {
	hellos, refusal := g.Greet(ctx, g.Known())
	disk, why := g.Supervisor.Disk(), ""
	for _, h := range append(hellos, api.Hello{Report: g.Supervisor.Report()}) {
		why = cmp.Or(h.Waiting, why)
	}
	switch {
	case why != "": // a coordinator knows best
	case g.External() && disk.Cluster.ID == "":
		why = fmt.Sprintf("the external etcd does not answer, or does not hold the cluster %q: if that exists, check --etcd, "+
			"and only if it is new or has been restored, run \"rowlock init\"", g.Cluster)
	case g.External():
		why = fmt.Sprintf("leases last %v without an external etcd that answers, and holds this cluster, or %v while three nodes that grant them all run",
			lease.Mandate, lease.Outage)
	case disk.Cluster.ID == "":
		why = fmt.Sprintf("no node in reach belongs to the cluster %q: if it exists, start its coordinators or check --join, "+
			"and only if it is new, run \"rowlock init\"", g.Cluster)
	case len(hellos) == 0 && !disk.Coordinators.Has(g.Self.Addr):
		why = fmt.Sprintf("no coordinator answers: start those at %s, or if they have stopped for good, run \"rowlock recover\"",
			strings.Join(g.coordinators(), ", "))
	default:
		why = "the coordinators report no trouble, so this node is about to join, or cannot reach their etcd ports"
	}
	if refusal != nil {
		why += "; " + refusal.Error()
	}
	return why
}
