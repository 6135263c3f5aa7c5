package membership

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"rowlock/internal/cluster/record"
)

// ErrSilent begins the refusal of an init that may be repeated as it is, since the node may be only just starting.
var ErrSilent = errors.New("no answer from")

// InitParties is rule 9. The answers are by the address that was asked, from the nodes in reach that are for this cluster.
// A few that rule 9 does not need are parties too, in case another init reaches only those.
func InitParties(named []State, answers map[string]State) ([]State, error) {
	parties := slices.Clone(named)
	add := func(s State) {
		if _, has := stateOf(s.Node, parties); !has {
			parties = append(parties, s)
		}
	}
	inReach := slices.SortedFunc(maps.Values(answers), func(a, b State) int { return record.CompareKeepers(a.Node, b.Node) })
	for _, s := range slices.Concat(named, inReach) {
		if id := s.Disk.Cluster.ID; id != "" {
			return nil, fmt.Errorf("%s already belongs to the cluster %s, and a cluster is founded only once: "+
				`if that does not serve, "rowlock status" says why`, describe(s.Node), id)
		}
	}
	for _, s := range named {
		for _, seed := range s.Seeds {
			answer, ok := answers[seed]
			if !ok {
				return nil, fmt.Errorf("%w %s, which %s has in its --join, and which may belong to a cluster: "+
					"start a node for this cluster there, or start %[3]s again without that seed", ErrSilent, seed, s.Node.Name)
			}
			add(answer)
		}
	}
	for _, n := range founders(inReach) {
		answer, ok := stateOf(n, inReach)
		if !ok {
			return nil, fmt.Errorf(`%w %s, and an earlier "rowlock init" may have founded a cluster there: start a node at that address, `+
				"or if it has stopped for good, start the others again with empty folders", ErrSilent, describe(n))
		}
		add(answer)
	}
	for _, s := range inReach {
		if len(parties) < record.MaxKeepers {
			add(s)
		}
	}
	return parties, nil
}

// PlanInit returns the plan that founds the cluster of first, with the parties that InitParties has chosen.
func PlanInit(first record.Checkpoint, parties []State) (*Plan, error) {
	p := newPlan(record.Checkpoint{}, parties)
	p.found(first, parties)
	return p, checkLasting(first.Coordinators.Nodes, parties)
}

// checkLasting refuses coordinators that cannot be keepers.
func checkLasting(coordinators []record.Node, states []State) error {
	if scratch := except(coordinators, states, func(s State) bool { return !s.Scratch }); len(scratch) > 0 {
		return fmt.Errorf("a coordinator needs a data folder that lasts: name another node than %s, or start that without --scratch", describe(scratch...))
	}
	return nil
}

// A Recovery is an operator's command.
type Recovery struct {
	Coordinators []record.Node
	Stopped      []string // names or addresses
	SkipEpochs   uint64
	AboveFence   int64
	Closed       bool // the cluster starts closed, whatever its record says
}

// PlanRecovery is rule 8. latest is the latest record that the survey found, and the states are its answers, the named coordinators' among them.
// They are from nodes of that cluster, of one that it has replaced, or of none. maker is a name that no other recovery has.
func PlanRecovery(r Recovery, latest record.Checkpoint, states []State, maker string) (*Plan, error) {
	if err := checkNoQuorum(latest, states); err != nil {
		return nil, err
	}
	consulted := record.Union(r.Coordinators, Consulted(latest, states))
	parties := only(states, func(s State) bool { return record.Among(consulted, s.Node.Addr) })
	p, forced := newPlan(latest, parties), !hasFolders(latest, parties)
	p.stopped = silent(record.Union(latest.Coordinators.All(), awaited(latest, parties), p.Earlier), parties)
	if forced {
		p.stopped = silent(consulted, parties)
	}
	if err := errors.Join(r.checkStopped(p.stopped, consulted, forced), r.checkOnlyCoordinator(latest, parties), checkLasting(r.Coordinators, parties)); err != nil {
		return nil, err
	}
	for _, s := range parties {
		if s.Phase == Accepted {
			return nil, fmt.Errorf("%w: %s is about to start etcd", ErrChanged, s.Node.Name)
		} else if s.Phase != Idle {
			p.busy = append(p.busy, s.Node.Addr)
		}
	}
	next, err := r.skipEpochs(p, states)
	if r.Closed {
		next.Closure = next.Closure.Next()
	}
	if forced {
		p.found(next.Successor(r.Coordinators), parties)
		return p, err
	}
	// The version stays, or by rule 11 the record of a recovery that has failed could outrank a later group's.
	next.Coordinators = record.Coordinators{Version: next.Coordinators.Version, Nodes: r.Coordinators}
	next.Seating, next.Cluster.Expect = next.Seating.Naming(r.Coordinators), 0
	next.Cluster.ZeroHour = 0 // or the hours would take a year to catch up with the epochs that it skips
	next.Keepers.Partial = false
	p.First, p.needed = next, r.Coordinators
	p.startGroup(maker, parties)
	return p, err
}

func checkNoQuorum(latest record.Checkpoint, states []State) error {
	for _, s := range states {
		if id := s.Disk.Cluster.ID; s.Serves() && id != latest.Cluster.ID {
			return fmt.Errorf("the cluster %s has a quorum, as %s sees it, although a recovery was to replace it: "+
				"stop the nodes of one of the two, and empty their folders", id, s.Node.Name)
		} else if s.Serves() {
			return fmt.Errorf("the cluster has a quorum, as %s sees it, and needs no recovery", s.Node.Name)
		}
	}
	return nil
}

// checkStopped refuses unless the operator has named each of the nodes that are away.
func (r Recovery) checkStopped(away, consulted []record.Node, forced bool) error {
	for _, word := range r.Stopped {
		i, err := record.Named(consulted, word)
		if err != nil {
			return err
		} else if i >= 0 {
			away = without(away, consulted[i:i+1])
		}
	}
	switch {
	case len(away) == 0:
		return nil
	case forced:
		return fmt.Errorf("too few keepers answer with their folders, so this recovery is forced, and the cluster may still serve at %s: "+
			"start or reach those nodes, or make sure that each has stopped and will never start from its folder again, and name it with --stopped. "+
			"Stop any other node that is out of reach too, since these folders may not know of it",
			describe(away...))
	}
	return fmt.Errorf("there is no answer from %s, where the cluster may still serve out of reach: "+
		"make sure that each has stopped, and name it with --stopped", describe(away...))
}

// checkOnlyCoordinator is rule 5.
func (r Recovery) checkOnlyCoordinator(latest record.Checkpoint, states []State) error {
	old := latest.Coordinators.All()
	if len(old) == 1 && len(silent(old, states)) == 0 && !slices.Equal(record.Addrs(old), record.Addrs(r.Coordinators)) {
		return fmt.Errorf("%s is the only coordinator, and an old copy of its folder could start a second cluster beside any other: "+
			"name it alone, or stop it for good and name it with --stopped", old[0].Name)
	}
	return nil
}

// skipEpochs returns the plan's record, with an epoch above any that the cluster, or one that was founded at a stopped node, can have used.
func (r Recovery) skipEpochs(p *Plan, states []State) (record.Checkpoint, error) {
	c := p.First
	b := record.Backup{Shards: c.Cluster.Shards, Epoch: max(c.Epoch, c.Cluster.Floor)}
	for _, s := range states {
		if f := s.Disk.Founding; f != nil && len(without(f.Founders, p.stopped)) < len(f.Founders) {
			b.Epoch = max(b.Epoch, f.Epoch)
		}
	}
	b, err := b.Skip(max(r.SkipEpochs, record.EpochMargin), r.AboveFence)
	c.Epoch = b.Epoch
	return c, err
}
