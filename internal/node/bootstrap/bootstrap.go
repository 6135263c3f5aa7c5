// Package bootstrap carries out the three commands by which an operator names the coordinators: "rowlock init",
// "rowlock recover" and "rowlock move-coordinator". Any node can. Package membership does the rest, and has the proof.
//
//	rowlock init a b c ──► any node ── are you free? ─────────► a, b, c
//	                                ── the first checkpoint ──► a, then b, then c, which start etcd from it
//
// # Rules
//
//  1. Every node that is named must answer.
//  2. The first checkpoint is handed out in the order of the nodes' names, so of two commands at once, the second fails at the first node.
//     Two recoveries need name no node in common, so a recovery first reserves the nodes that it reaches (reserve.go).
//     "rowlock init" begins with the first of all the nodes in reach, even if that is to be no coordinator.
//  3. A cluster is recovered only while no node in reach sees a quorum, and only if the operator says of each old coordinator
//     that does not answer that it has stopped for good. It gets a new ID, and epochs above all that any node in reach has seen.
//     If the last recovery has not started its cluster, the coordinators that it was to retire still count as old ones.
//     So do those that may have missed the last move, since a recovery changes the list a second time.
//     So do any that the former cluster has moved in since that recovery failed, if a node in reach knows of them.
//  4. A cluster is founded only while no node in reach belongs to one of its name, and from the backup that any of them was given.
//     With an external etcd, the first checkpoint is written there, and the nodes find it.
//  5. A node that has just started does not know who is in reach, so "rowlock init" and "rowlock recover" first let it hear from its callers.
//  6. A command that has failed may still take effect, when a disk that had stalled ends its write. So no cluster is founded or recovered beside
//     a node that is writing another. Each coordinator of an earlier recovery must give its word to the next, or be given up as in rule 3.
//     The next may reach just one of the nodes that an earlier one reached, so nothing is handed out before all have saved their word.
//  7. A command whose caller has gone, or whose node was paused, hears nobody. So a recovery asks the silent nodes again once it has made
//     its reservations, and hands out nothing unless its request is still alive then. Since a node may not hear that
//     its caller has gone, the command first reads the node's clock, and sets a deadline by that.
//  8. Two inits may reach only one node in common, so an init first claims every node in reach (claim.go). An external etcd needs no claims.
package bootstrap

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
	"rowlock/internal/folder"
	"rowlock/internal/node/api"
	"rowlock/internal/node/discovery"
)

const (
	// handOutWithin allows each of five coordinators a second to stop its member of etcd and write its folder.
	handOutWithin = 5 * time.Second
	// pollEvery is too short for an operator to notice.
	pollEvery = 50 * time.Millisecond
)

// Commands are carried out by the Greeter's node.
type Commands struct {
	*discovery.Greeter
	Floor func() uint64 // the node's record.Member.Floor
	Log   *slog.Logger

	Reservation *Reservation

	// These are for an external etcd: the way to it, and what the node's own flags say of a new cluster.
	Store    *store.Store
	Shards   int
	Defaults record.Settings
}

// Recover replaces a cluster that cannot start with one that has a new ID, from the latest checkpoint in reach.
func (c Commands) Recover(ctx context.Context, r api.Recover) (api.Founded, error) {
	if err := checkDeadline(r); err != nil {
		return api.Founded{}, err
	}
	named, err := c.candidates(ctx, r.Coordinators)
	if err != nil {
		return api.Founded{}, err
	}
	self, _ := c.Hello(ctx, api.Greeting{}) // it never fails
	if waited := discovery.AwaitCallers(ctx, append(named, self)); waited {
		if named, err = c.candidates(ctx, r.Coordinators); err != nil {
			return api.Founded{}, err
		}
	}
	c.Greet(ctx, slices.Concat(c.Known(), r.Coordinators)) // this node may have an empty folder
	latest := c.Supervisor.Disk()
	if latest.Cluster.ID == "" {
		return api.Founded{}, api.Invalid(errors.New(`no node in reach has the cluster in its data folder: use "rowlock restore" and "rowlock init"`))
	}
	for _, h := range named {
		if id := h.Disk.Cluster.ID; id != "" && id != latest.Cluster.ID && !latest.Cluster.Replaces(id) {
			return api.Founded{}, api.Invalid(fmt.Errorf("%s %w (%s)", h.Node.Name, discovery.ErrOtherCluster, id))
		}
	}
	witnesses := slices.Concat(c.Known(), c.Witnesses(), r.Coordinators, record.Addrs(mayNotHaveRetired(latest.Checkpoint)))
	reached := c.GreetWithFormer(ctx, witnesses)
	own, _ := c.Hello(ctx, api.Greeting{}) // it never fails
	reached = append(reached, own)
	movedIn := unknownToRecovery(own.Disk.Checkpoint, reached)
	unasked := slices.DeleteFunc(record.Addrs(movedIn), func(addr string) bool { return slices.Contains(witnesses, addr) })
	witnesses, reached = append(witnesses, unasked...), append(reached, c.GreetWithFormer(ctx, unasked)...)
	for _, h := range reached {
		if id := h.Disk.Cluster.ID; h.Serves() && latest.Cluster.Replaces(id) {
			return api.Founded{}, api.Invalid(fmt.Errorf("the cluster %s has a quorum, as %s sees it, although a recovery was to replace it: "+
				"stop the nodes of one of the two, and empty their folders", id, h.Node.Name))
		} else if h.Serves() {
			return api.Founded{}, api.Invalid(fmt.Errorf("the cluster has a quorum, as %s sees it, and needs no recovery", h.Node.Name))
		}
		latest = latest.Learn(h.Latest())
		latest.Epoch = max(latest.Epoch, h.Latest().Epoch, c.Floor()) // a former cluster may have gone on
	}
	old := latest.Coordinators.All()
	for _, n := range slices.Concat(mayNotHaveRetired(latest.Checkpoint), movedIn) {
		if !record.Among(old, n.Addr) {
			old = append(slices.Clip(old), n)
		}
	}
	for _, list := range [][]record.Node{latest.Coordinators.All(), old} { // the first may be of one, which has a rule of its own
		if err := checkGivenUp(list, nodesOf(named), nodesOf(slices.Concat(reached, named)), r.Stopped); err != nil {
			return api.Founded{}, api.Invalid(err)
		}
	}
	earlier, err := c.checkUnfinished(ctx, latest.Cluster, slices.Concat(reached, named), r.Stopped)
	if err != nil {
		return api.Founded{}, api.Invalid(err)
	}
	latest.Epoch = max(latest.Epoch, earlier.epoch)
	first, err := latest.Recovered(nodesOf(named), r.SkipEpochs, r.AboveFence)
	if err != nil {
		return api.Founded{}, api.Invalid(err)
	}
	next := api.Recovery{Cluster: first.Cluster, Coordinators: first.Coordinators.Nodes, Epoch: first.Epoch}
	needed := slices.Concat(next.Coordinators, earlier.answering, []record.Node{c.Self})
	ctx, cancel := context.WithTimeout(ctx, reserveWithin)
	defer cancel()
	if err := c.reserve(ctx, next, old, nodesOf(reached), needed); err != nil {
		return api.Founded{}, err
	}
	if err := c.reserveLate(ctx, next, latest, witnesses, reached); err != nil {
		return api.Founded{}, err
	}
	if err := checkDeadline(r); err != nil {
		return api.Founded{}, err
	}
	c.Log.Warn("recovering the cluster on an operator's word", "old", latest.Cluster.ID, "new", first.Cluster.ID, "stopped", r.Stopped)
	// An old coordinator that is not named again must not keep a member either.
	slices.SortFunc(reached, byName)
	first.Cluster.Retired = slices.DeleteFunc(slices.Compact(nodesOf(reached)), func(n record.Node) bool {
		return first.Coordinators.Has(n.Addr) || !record.Among(old, n.Addr)
	})
	founded, err := c.handOut(ctx, first, slices.Concat(first.Cluster.Retired, first.Coordinators.Nodes))
	if err != nil {
		err = fmt.Errorf("%w; the nodes that you have named may yet start it, so before you recover again, stop for good any of them that is silent", err)
	}
	return founded, err
}

// mayNotHaveRetired is the end of rule 3. Only a coordinator that was handed the checkpoint starts a cluster, and those come after the retired.
func mayNotHaveRetired(c record.Checkpoint) []record.Node {
	if c.Cluster.Generation > 0 {
		return c.Moved.Unaware
	}
	return c.Cluster.Retired
}

// unknownToRecovery returns the coordinators that these nodes know a former cluster to have had, if c is of a recovery that has not started.
// That cluster may have gone on after the recovery failed, and moved them.
func unknownToRecovery(c record.Checkpoint, hellos []api.Hello) (nodes []record.Node) {
	for _, h := range hellos {
		if theirs := (membership.Disk{Checkpoint: h.Latest()}).Learn(c).Cluster; theirs.Generation == 0 {
			for _, n := range theirs.Retired {
				if !record.Among(nodes, n.Addr) {
					nodes = append(nodes, n)
				}
			}
		}
	}
	return nodes
}

// ClockID names the clock of this process.
var ClockID = rand.Text()

// checkDeadline is the end of rule 7.
func checkDeadline(r api.Recover) error {
	if r.Until != 0 && r.ClockID != ClockID {
		return api.Invalid(errors.New("the node has restarted since this command began, or its address leads to several nodes; nothing has changed"))
	}
	if r.Until != 0 && clock.Now() > clock.Time(r.Until) {
		return errAbandoned
	}
	return nil
}

// checkGivenUp says why the old coordinators could still start their cluster beside that of the named ones (rule 3).
func checkGivenUp(old, named, answering []record.Node, stopped []string) error {
	for _, word := range stopped {
		if _, err := record.Named(old, word); err != nil {
			return err
		}
	}
	for _, n := range old {
		answers := record.Among(answering, n.Addr)
		switch {
		case !answers && !slices.Contains(stopped, n.Name) && !slices.Contains(stopped, n.Addr):
			return fmt.Errorf("the coordinator %s does not answer, and may still serve out of reach: make sure that it has stopped for good, "+
				"and then name it with --stopped", n.Name)
		case answers && len(old) == 1 && !slices.Equal(record.Addrs(old), record.Addrs(named)):
			return fmt.Errorf("%s is the only coordinator, and an old copy of its folder could start a second cluster beside any other: "+
				"name it alone, or stop it for good and name it with --stopped", n.Name)
		}
	}
	return nil
}

// candidates returns the answers of the nodes that an operator has named as coordinators, in the order of their names.
func (c Commands) candidates(ctx context.Context, addrs []string) (hellos []api.Hello, err error) {
	if c.External {
		return nil, api.Invalid(errors.New("this cluster has an external etcd, and no coordinators of its own"))
	}
	if err := record.CheckCoordinators(addrs); err != nil {
		return nil, api.Invalid(err)
	}
	if hellos, err = c.askNamed(ctx, addrs); err != nil {
		return nil, err
	}
	// One node may have been named by two addresses.
	return hellos, api.Invalid(record.CheckCoordinators(record.Addrs(nodesOf(hellos))))
}

// askNamed is rule 1. It returns the answers in the order of the nodes' names.
func (c Commands) askNamed(ctx context.Context, addrs []string) (hellos []api.Hello, err error) {
	for a := range c.Ask(ctx, addrs) {
		if a.Err != nil {
			return nil, a.Err
		} else if a.Name != c.Cluster {
			return nil, api.Invalid(fmt.Errorf("the node at %s is for the cluster %q, not %q", a.Addr, a.Name, c.Cluster))
		}
		hellos = append(hellos, a.Hello)
	}
	slices.SortFunc(hellos, byName)
	return hellos, nil
}

func byName(a, b api.Hello) int {
	return cmp.Or(record.CompareNames(a.Node.Name, b.Node.Name), cmp.Compare(a.Node.Addr, b.Node.Addr))
}

func nodesOf(hellos []api.Hello) (nodes []record.Node) {
	for _, h := range hellos {
		nodes = append(nodes, h.Node)
	}
	return nodes
}

// handOut gives a cluster's first checkpoint to one node after another. It outlives the request, which ends when this node takes a new ID.
func (c Commands) handOut(ctx context.Context, first record.Checkpoint, to []record.Node) (api.Founded, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), handOutWithin)
	defer cancel()
	for _, n := range to {
		if err := c.handTo(ctx, n.Addr, first); err != nil {
			return api.Founded{}, fmt.Errorf("%s did not take the cluster %s: %w", n.Name, first.Cluster.ID, err)
		}
	}
	return api.Founded{Cluster: first.Cluster.ID, Epoch: first.Epoch}, nil
}

// handTo asks until the node answers: one that has heard of the new ID from another is away for a moment.
func (c Commands) handTo(ctx context.Context, addr string, first record.Checkpoint) (err error) {
	for {
		if addr == c.Self.Addr {
			err = c.Adopt(ctx, first)
		} else {
			err = c.Peers.Adopt(ctx, addr, first)
		}
		if _, refused := errors.AsType[*api.Error](err); err == nil || refused {
			return err
		}
		if clock.Sleep(ctx, pollEvery) != nil {
			return err
		}
	}
}

// Adopt takes a cluster's first checkpoint. It returns only once no member of the cluster that this replaces runs here.
func (c Commands) Adopt(ctx context.Context, first record.Checkpoint) error {
	if first.Cluster.Name() != c.Cluster || c.External {
		return api.Invalid(fmt.Errorf("%s %w", c.Self.Name, discovery.ErrOtherCluster))
	}
	end, err := c.Reservation.beginAdopt(first.Cluster)
	if err == nil {
		if err = c.Supervisor.Init(first); !errors.Is(err, folder.ErrMayTakeEffect) {
			end()
		}
	}
	if err != nil {
		return api.Invalid(err)
	}
	for {
		if group := c.Supervisor.Report().Group; group == "" || strings.HasPrefix(group, first.Cluster.ID) {
			return nil
		}
		// Sooner than pollEvery, since a node that has a new ID is about to close its connections.
		if err := clock.Sleep(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
}

// MoveCoordinator begins a move, and waits while the new coordinator carries it out. Asked again, it only waits.
// readMap returns the node's incarnation, and the map as a quorum has it.
func (c Commands) MoveCoordinator(ctx context.Context, r api.MoveCoordinator,
	readMap func(context.Context) (*placement.Incarnation, *placement.Map, error)) (record.Coordinators, error) {
	hellos, err := c.candidates(ctx, []string{r.To})
	if err != nil {
		return record.Coordinators{}, err
	}
	to := hellos[0].Node
	if id := c.Supervisor.Disk().Cluster.ID; hellos[0].Disk.Cluster.ID != id {
		return record.Coordinators{}, api.Invalid(fmt.Errorf("%s has not joined the cluster %s", to.Name, id))
	}
	var from record.Node // once the move has been seen, or asked for
	for {
		in, m, err := readMap(ctx)
		if err != nil {
			return record.Coordinators{}, err
		}
		list := m.Coordinators
		fromHasLeft := from != record.Node{} && !record.Among(list.All(), from.Addr)
		switch {
		case list.IsMoving(r.From, to):
			from = list.Move.From
		case fromHasLeft && list.Has(to.Addr) && list.Move.To != to:
			return list, c.AwaitSaved(ctx, m.Checkpoint(in.Cluster()))
		default:
			next, err := list.Begin(r.From, to)
			if err == nil {
				err = c.checkMove(ctx, m.Checkpoint(in.Cluster()), next, r.Stopped)
			}
			if err != nil {
				return list, api.Invalid(err)
			}
			if err := placement.ChangeCoordinators(ctx, in.Store(), list, next); err != nil {
				return list, err
			}
			from = next.Move.From
		}
		if err := clock.Sleep(ctx, pollEvery); err != nil {
			return m.Coordinators, err
		}
	}
}

// checkMove asks the nodes that membership.CheckMove needs to hear, if there are any.
func (c Commands) checkMove(ctx context.Context, now record.Checkpoint, next record.Coordinators, stopped []string) error {
	if len(now.Moved.Unaware) == 0 {
		return nil
	}
	var states []membership.State
	for a := range c.Ask(ctx, record.Addrs(slices.Concat(now.Moved.Unaware, next.Nodes))) {
		if a.Err == nil {
			states = append(states, a.State)
		}
	}
	return membership.CheckMove(now, next, states, stopped)
}
