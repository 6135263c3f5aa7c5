package bootstrap

import (
	"context"
	"fmt"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

// A MapReader returns the node's incarnation, and the map as a quorum has it.
type MapReader func(context.Context) (*placement.Incarnation, *placement.Map, error)

// MoveCoordinator begins a move, and waits while the new coordinator carries it out. Asked again, it only waits.
func (c Commands) MoveCoordinator(ctx context.Context, r api.MoveCoordinator, readMap MapReader) (record.Coordinators, error) {
	hellos, err := c.candidates(ctx, []string{r.To})
	if err != nil {
		return record.Coordinators{}, err
	}
	to := hellos[0].Node
	if id := c.Supervisor.Disk().Cluster.ID; hellos[0].Disk.Cluster.ID != id {
		return record.Coordinators{}, api.Invalid(fmt.Errorf("%s has not joined the cluster %s: give it a --join that leads there, and wait until it is ready", to.Name, id))
	} else if hellos[0].Scratch {
		return record.Coordinators{}, api.Invalid(fmt.Errorf("a coordinator needs a data folder that lasts: start %s without --scratch", to.Name))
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
			keepers := slices.DeleteFunc(r.Stopped, func(word string) bool { i, _ := record.Named(m.Keepers.All(), word); return i < 0 })
			_, err := c.GiveUp(ctx, api.GiveUp{Keepers: keepers}, readMap) // which waits until the move is saved too
			return list, err
		default:
			next, err := list.Begin(r.From, to)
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

// GiveUp notes an operator's word about silent keepers, and returns once the map with that word is saved.
func (c Commands) GiveUp(ctx context.Context, r api.GiveUp, readMap MapReader) (record.Keepers, error) {
	if c.External() {
		return record.Keepers{}, errExternal
	}
	in, m, err := readMap(ctx)
	if err != nil {
		return record.Keepers{}, err
	}
	addrs, err := c.silentKeepers(ctx, m, r.Keepers)
	for err == nil {
		left := slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return !m.Keepers.Has(addr) || slices.Contains(m.Keepers.GivenUp, addr) })
		if len(left) == 0 {
			return m.Keepers, c.AwaitSaved(ctx, m.Checkpoint(in.Cluster()))
		}
		if err = placement.ChangeKeepers(ctx, in.Store(), m.Keepers, m.Keepers.GiveUp(append(left, m.Keepers.GivenUp...))); err == nil {
			in, m, err = readMap(ctx)
		}
	}
	return record.Keepers{}, err
}

// silentKeepers returns the addresses of the keepers that an operator has named, if they may be given up.
func (c Commands) silentKeepers(ctx context.Context, m *placement.Map, words []string) ([]string, error) {
	var named []record.Node
	for _, word := range words {
		keepers := m.Keepers.All()
		switch i, err := record.Named(keepers, word); {
		case err != nil:
			return nil, api.Invalid(err)
		case i < 0:
			return nil, api.Invalid(fmt.Errorf(`%s is not a keeper: "rowlock status" lists them`, word))
		case m.Coordinators.Has(keepers[i].Addr):
			return nil, api.Invalid(fmt.Errorf(`%s is a coordinator: replace it with "rowlock move-coordinator" first`, word))
		default:
			named = append(named, keepers[i])
		}
	}
	for _, s := range c.Poll(ctx, named, nil) {
		if s.Disk.Cluster.ID == c.Supervisor.Disk().Cluster.ID {
			return nil, api.Invalid(fmt.Errorf("%s still answers: stop it, and empty its folder, before you give it up", s.Node.Name))
		}
	}
	return record.Addrs(named), nil
}
