package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/api"
	"rowlock/internal/node/bootstrap"
)

// An operator's requests that read or change the shard map.

func (n *node) commands() bootstrap.Commands {
	return bootstrap.Commands{Greeter: n.greeter, Floor: n.floor.Load, Log: n.log, Store: n.store, Shards: n.cfg.Shards, Defaults: n.cfg.Defaults}
}

// readMap returns the map as a quorum has it.
func (n *node) readMap(ctx context.Context) (*placement.Incarnation, *placement.Map, error) {
	in := n.incarnation()
	if in == nil {
		return nil, nil, api.ErrNotJoined
	}
	ctx, cancel := context.WithTimeout(ctx, placement.CallLimit)
	defer cancel()
	m, err := in.View.Refresh(ctx)
	return in, m, err
}

func (n *node) getOwner(r *http.Request) (api.Owner, error) {
	table, err := keyspace.ParseTable(r.FormValue("table"))
	if err == nil && table.IsSharded() {
		err = errors.New("a sharded table has keys in every shard")
	}
	if err != nil {
		return api.Owner{}, api.Invalid(err)
	}
	_, m, err := n.readMap(r.Context())
	if err != nil {
		return api.Owner{}, err
	}
	shard := table.Shard(len(m.Shards))
	s := m.Shards[shard]
	if s.Epoch == 0 {
		return api.Owner{}, fmt.Errorf("shard %d has no owner yet", shard)
	}
	return api.Owner{Shard: shard, Node: s.Owner.Name, Epoch: s.Epoch, Standby: s.Standby.Name}, nil
}

func (n *node) getTables(r *http.Request) (record.Tables, error) {
	b, err := n.getBackup(r)
	return b.Tables, err
}

func (n *node) getBackup(r *http.Request) (record.Backup, error) {
	in, m, err := n.readMap(r.Context())
	if err != nil {
		return record.Backup{}, err
	}
	b := m.Checkpoint(in.Cluster()).Backup()
	b.Epoch = max(b.Epoch, in.Cluster().Floor)
	b.Tables, err = b.Tables.Unpacked()
	return b, err
}

const (
	// changesAtOnce bounds the settings that one node changes together. Each sets every node to work, and moves and failovers
	// share etcd with them. More would finish little sooner, and lengthen those queues.
	changesAtOnce = 2
	// turnWithin keeps a change from being made long after its caller may have given up.
	turnWithin = 2 * placement.CallLimit
)

var errTooManyChanges = errors.New("too many changes of settings are waiting at this node, and this one was not made: repeat it")

func (n *node) setTable(ctx context.Context, c api.TableChange) (record.Tables, error) {
	if c.Table != record.Default {
		table, err := keyspace.ParseTable(c.Table)
		if err != nil {
			return nil, api.Invalid(err)
		}
		if c.LeaseMs != nil {
			return nil, api.Invalid(errors.New("the lease is the whole cluster's, and no table has its own"))
		}
		c.Table = table.String()
	}
	in := n.incarnation()
	if in == nil {
		return nil, api.ErrNotJoined
	}
	select {
	case n.changing <- struct{}{}:
		defer func() { <-n.changing }()
	case <-time.After(turnWithin):
		return nil, errTooManyChanges
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, placement.CallLimit)
	defer cancel()
	known, _ := in.View.Map() // changes that come together may pass the limit by a few
	err := placement.ChangeTable(ctx, in.Store(), c.Table, func(s *record.Settings) error {
		if *s = c.Apply(*s); *s == (record.Settings{}) {
			return nil
		}
		return cmp.Or(api.Invalid(s.Check()), known.Tables.CheckRoom(c.Table))
	})
	if errors.Is(err, record.ErrNoRoom) {
		return nil, api.Invalid(err)
	} else if err != nil {
		return nil, err
	}
	m, err := in.View.Refresh(ctx)
	if err == nil {
		err = in.Tally(ctx)
	}
	if err == nil {
		err = n.greeter.AwaitSaved(ctx, m.Checkpoint(in.Cluster()))
	}
	if err != nil {
		return nil, err
	}
	return m.Tables.Unpacked()
}

func (n *node) drain(ctx context.Context, d api.Drain) (none struct{}, err error) {
	in := n.incarnation()
	if in == nil {
		return none, api.ErrNotJoined
	}
	was := n.drained.Swap(!d.Undo)
	check, cancel := context.WithTimeout(ctx, placement.CallLimit)
	defer cancel()
	if err := in.Check(check); err != nil {
		n.drained.Store(was) // or a command that has failed would take effect once etcd is back
		return none, err
	} else if d.Undo {
		return none, nil
	}
	err = n.awaitEmpty(ctx, in)
	if errors.Is(err, errAlone) {
		n.drained.Store(false)
	} else if err != nil {
		err = fmt.Errorf(`%w; the drain has begun, and goes on until "rowlock drain --undo"`, err)
	}
	return none, err
}
