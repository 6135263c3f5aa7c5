package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
	"rowlock/internal/node/api"
)

// A MapReader returns the node's incarnation, and the map as a quorum has it.
type MapReader func(context.Context) (*placement.Incarnation, *placement.Map, error)

// MoveCoordinator changes the operator's preference, and waits while the steward carries that out. Asked again, it only waits.
// The old coordinator keeps its seat if five are wanted, and there is no other node for it.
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
	} else if hellos[0].Heard != nil {
		return record.Coordinators{}, api.Invalid(fmt.Errorf("%s %w: mend that, or name another node", to.Name, membership.ErrUnwritable))
	}
	from, err := prefer(ctx, r.From, to, readMap)
	for ; err == nil; err = clock.Sleep(ctx, pollEvery) {
		_, present, members, err := readSeats(ctx, readMap)
		if err != nil {
			return record.Coordinators{}, err
		} else if present.Seating.Relieves(to.Addr) {
			return record.Coordinators{}, api.Invalid(fmt.Errorf("a later command has named another node in the place of %s", to.Name))
		}
		list := present.Coordinators
		if !list.Moving() && list.Has(to.Addr) && (!list.Has(from.Addr) || membership.SettledSeats(present, members).Has(from.Addr)) {
			keepers := slices.DeleteFunc(r.Stopped, func(word string) bool { i, _ := record.Named(present.Keepers.WithAbsent(), word); return i < 0 })
			_, err := c.GiveUp(ctx, api.GiveUp{Keepers: keepers}, readMap) // which waits until the move is saved too
			list.Nodes = record.Renamed(list.Nodes, members)
			return list, err
		}
	}
	return record.Coordinators{}, err
}

func readSeats(ctx context.Context, readMap MapReader) (*store.Store, record.Checkpoint, []record.Member, error) {
	in, m, err := readMap(ctx)
	if err != nil {
		return nil, record.Checkpoint{}, nil, err
	}
	list, err := placement.ReadMemberList(ctx, in.Store())
	return in.Store(), m.Checkpoint(in.Cluster()), list.Members, err
}

// prefer returns the node that the operator means by a name or an address, once the map has the preference.
func prefer(ctx context.Context, word string, to record.Node, readMap MapReader) (from record.Node, _ error) {
	for outcome := store.Refused; ; {
		etcd, present, members, err := readSeats(ctx, readMap)
		if err != nil {
			return from, err
		}
		if from.Addr == "" {
			if from, err = checkMove(present, members, word, to); err != nil {
				return from, api.Invalid(err)
			}
		}
		if present.Seating.Relieves(from.Addr) && present.Seating.Names(to.Addr) {
			return from, nil
		} else if outcome != store.Refused {
			return from, placement.ErrOvertaken
		}
		if outcome, err = placement.ChangeSeating(ctx, etcd, present.Seating, present.Seating.Prefer(from, to, present.Coordinators)); err != nil {
			return from, err
		}
	}
}

// checkMove refuses a preference that no steward would carry out. The word may mean a named node that has lost its seat already.
func checkMove(c record.Checkpoint, members []record.Member, word string, to record.Node) (from record.Node, _ error) {
	list, known := c.Coordinators, record.Renamed(record.Union(c.Coordinators.Before(), c.Seating.Named), members)
	list.Nodes = record.Renamed(list.Nodes, members)
	newcomer := list.Move.To
	mayRedirect := !c.Seating.Auto && newcomer != record.Node{} && !list.Has(to.Addr)
	if mayRedirect {
		known = record.Union(known, list.Nodes)
	}
	known = slices.DeleteFunc(known, func(n record.Node) bool { return n.Addr == to.Addr })
	i, err := record.Named(known, word)
	if i >= 0 {
		from = known[i]
	}
	isMember := func(addr string) bool {
		return slices.ContainsFunc(members, func(m record.Member) bool { return m.Addr == addr })
	}
	isQueued := c.Seating.Names(to.Addr) && !c.Seating.Relieves(newcomer.Addr) // of two moves at once, a steward may swap the targets
	switch {
	case err != nil:
		return from, err
	case mayRedirect && i >= 0 && (from.Addr == newcomer.Addr || from.Addr == list.Move.From.Addr && !isQueued):
		from = newcomer // which has the seat, though it may never vote
		_, err = list.Finish().Begin(from.Addr, to)
	case c.Seating.Relieves(from.Addr) && c.Seating.Names(to.Addr):
		return from, nil // it has been asked for before
	case !c.Seating.Auto || i < 0 || c.Seating.Relieves(list.Move.From.Addr):
		_, err = list.Begin(word, to)
	case list.Has(to.Addr) && len(list.Nodes) > record.FewSeats && !isMember(from.Addr): // its seat may go to nobody
	case list.Has(to.Addr) && c.Seating.Names(to.Addr):
		err = fmt.Errorf("%s is a coordinator already", to.Name)
	case list.Has(from.Addr) && !list.Has(to.Addr):
		_, err = list.Finish().Begin(from.Addr, to)
	}
	if c.Seating = c.Seating.Prefer(from, to, list); err == nil && isMember(to.Addr) && !membership.SettledSeats(c, members).Has(to.Addr) {
		err = fmt.Errorf(`%s would get no seat, as when its zone or machine would then have a majority of them: name another node, `+
			`or run "rowlock coordinators fixed" first`, to.Name)
	}
	return from, err
}

// SetSeating lets the cluster change its coordinators by itself, or keeps those that it has. It returns once that is saved.
func (c Commands) SetSeating(ctx context.Context, r api.SetSeating, readMap MapReader) (record.Seating, error) {
	if c.External() {
		return record.Seating{}, errExternal
	}
	for outcome := store.Refused; ; {
		in, m, err := readMap(ctx)
		if err != nil {
			return record.Seating{}, err
		} else if m.Seating.Auto == r.Auto {
			return m.Seating, c.AwaitSaved(ctx, m.Checkpoint(in.Cluster()))
		} else if outcome != store.Refused {
			return m.Seating, placement.ErrOvertaken
		}
		if outcome, err = placement.ChangeSeating(ctx, in.Store(), m.Seating, record.Seating{Auto: r.Auto}.Naming(m.Coordinators.Nodes)); err != nil {
			return record.Seating{}, err
		}
	}
}

// GiveUp notes an operator's word about silent keepers, and returns once a full start can do without them.
func (c Commands) GiveUp(ctx context.Context, r api.GiveUp, readMap MapReader) (record.Keepers, error) {
	if c.External() {
		return record.Keepers{}, errExternal
	}
	in, m, err := readMap(ctx)
	if err != nil {
		return record.Keepers{}, err
	}
	addrs, err := c.silentKeepers(ctx, m, r.Keepers)
	left := slices.Clone(addrs) // none is given up twice, since a new folder may have come to its address
	for end := clock.Now().Add(retryFor); err == nil; {
		left = slices.DeleteFunc(left, func(addr string) bool {
			return !record.Among(m.Keepers.WithAbsent(), addr) || slices.Contains(m.Keepers.GivenUp, addr)
		})
		switch {
		case len(left) > 0:
			err = placement.ChangeKeepers(ctx, in.Store(), m.Keepers, m.Keepers.GiveUp(append(left, m.Keepers.GivenUp...)))
		case membership.CanSpare(m.Keepers, addrs):
			return m.Keepers, c.AwaitSaved(ctx, m.Checkpoint(in.Cluster()))
		case clock.Now() > end:
			err = errNotReplaced
		default:
			err = clock.Sleep(ctx, pollEvery)
		}
		if err == nil {
			in, m, err = readMap(ctx)
		}
	}
	return record.Keepers{}, err
}

var errNotReplaced = errors.New(`they are given up, but a full start would lack their folders until the list of keepers has changed: ` +
	`start or mend the other keepers, which "rowlock status" lists`)

// silentKeepers returns the addresses of the keepers that an operator has named, if they may be given up.
func (c Commands) silentKeepers(ctx context.Context, m *placement.Map, words []string) ([]string, error) {
	var named []record.Node
	for _, word := range words {
		keepers := m.Keepers.WithAbsent()
		switch i, err := record.Named(keepers, word); {
		case err != nil:
			return nil, api.Invalid(err)
		case i < 0:
			return nil, api.Invalid(fmt.Errorf(`%s is not a keeper, or has been given up already: "rowlock status" lists the keepers`, word))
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
