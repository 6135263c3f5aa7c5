package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
)

func (n *node) routes() *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /healthz", answer(func(*http.Request) (string, error) { return "ok", nil }))
	mux.Handle("GET /readyz", answer(func(*http.Request) (string, error) { return "ok", n.ready() }))
	mux.Handle("GET /v1/stats", answer(n.getStats))
	mux.Handle("GET /v1/status", answer(n.getStatus))
	mux.Handle("GET /v1/owner", answer(n.getOwner))
	mux.Handle("GET /v1/tables", answer(n.getTables))
	mux.Handle("GET /v1/backup", answer(n.getBackup))
	mux.Handle("POST /v1/tables", accept(n.setTable))
	mux.Handle("POST /v1/drain", accept(n.drain))
	mux.Handle("POST /v1/init", accept(n.initCluster))
	mux.Handle("POST /v1/recover", accept(n.recoverCluster))
	mux.Handle("POST /v1/coordinators/move", accept(n.moveCoordinator))
	n.inspectionRoutes(mux)
	n.sweepRoutes(mux)
	// These are for other nodes.
	mux.HandleFunc("POST /v1/lease", n.serveLease)
	mux.Handle("GET /v1/overdue", answer(n.getOverdue))
	mux.Handle("POST /v1/hello", accept(n.hello))
	mux.Handle("POST /v1/adopt", acceptUpTo(maxCheckpoint, n.adopt))
	mux.Handle("POST /v1/handover/{step}", answer(n.handOver))
	return mux
}

// maxCheckpoint is room for the settings of a few hundred thousand tables.
const maxCheckpoint = 64 << 20

// ownCluster refuses a request that is meant for another cluster. Nodes always say which they mean, and operators need not.
func (n *node) ownCluster(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if meant := r.Header.Values(api.ClusterHeader); len(meant) > 0 && meant[0] != n.id() {
			http.Error(w, fmt.Sprintf("this node belongs to the cluster %q, not %q", n.id(), meant[0]), http.StatusConflict)
			return
		}
		next.ServeHTTP(w, r)
	}
}

// answer serves f's result as JSON. An error means that the node is unavailable, unless it is an *api.Error.
func answer[T any](f func(*http.Request) (T, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet && r.Header.Get(api.VersionHeader) == "" {
			http.Error(w, fmt.Sprintf("this node needs the header %s: %v", api.VersionHeader, wire.Spoken), http.StatusUpgradeRequired)
			return
		}
		reply, err := f(r)
		if refusal, ok := errors.AsType[*api.Error](err); ok {
			http.Error(w, refusal.Message, refusal.Status)
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			w.Header().Set("Content-Type", "application/json")
			json.NewEncoder(w).Encode(reply)
		}
	}
}

// accept is answer for a request with a JSON body.
func accept[Q, T any](f func(context.Context, Q) (T, error)) http.HandlerFunc {
	return acceptUpTo(64<<10, f)
}

func acceptUpTo[Q, T any](bytes int64, f func(context.Context, Q) (T, error)) http.HandlerFunc {
	return answer(func(r *http.Request) (reply T, err error) {
		var request Q
		if err := json.NewDecoder(io.LimitReader(r.Body, bytes)).Decode(&request); err != nil {
			return reply, api.Invalid(err)
		}
		return f(r.Context(), request)
	})
}

// freshMap reads the map from a quorum.
func (n *node) freshMap(ctx context.Context) (*agent, *placement.Map, error) {
	a := n.agent.Load()
	if a == nil {
		return nil, nil, api.ErrNotJoined
	}
	ctx, cancel := context.WithTimeout(ctx, placement.CallLimit)
	defer cancel()
	m, err := a.in.View.Refresh(ctx)
	return a, m, err
}

func (n *node) getOwner(r *http.Request) (api.Owner, error) {
	table, err := keyspace.ParseTable(r.FormValue("table"))
	if err == nil && table.IsSharded() {
		err = errors.New("a sharded table has keys in every shard")
	}
	if err != nil {
		return api.Owner{}, api.Invalid(err)
	}
	_, m, err := n.freshMap(r.Context())
	if err != nil {
		return api.Owner{}, err
	}
	shard := table.Shard(len(m.Shards))
	s := m.Shards[shard]
	if s.Epoch == 0 {
		return api.Owner{}, fmt.Errorf("shard %d has no owner yet", shard)
	}
	return api.Owner{Shard: shard, Node: s.Owner.Name, Epoch: s.Epoch}, nil
}

func (n *node) getTables(r *http.Request) (record.Tables, error) {
	b, err := n.getBackup(r)
	return b.Tables, err
}

func (n *node) getBackup(r *http.Request) (record.Backup, error) {
	a, m, err := n.freshMap(r.Context())
	if err != nil {
		return record.Backup{}, err
	}
	return record.Backup{Shards: len(m.Shards), Epoch: max(m.HighestEpoch(), a.in.Cluster().Floor), Tables: m.Tables}, nil
}

func (n *node) setTable(ctx context.Context, c api.TableChange) (record.Tables, error) {
	if c.Table != record.Default {
		table, err := keyspace.ParseTable(c.Table)
		if err != nil {
			return nil, api.Invalid(err)
		}
		if c.Table = table.String(); c.LeaseMs != nil {
			return nil, api.Invalid(errors.New("the lease is the whole cluster's, and no table has its own"))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, placement.CallLimit)
	defer cancel()
	a := n.agent.Load()
	if a == nil {
		return nil, api.ErrNotJoined
	}
	err := placement.ChangeTable(ctx, a.in.Store(), c.Table, func(s *record.Settings) error {
		*s = c.Apply(*s)
		return api.Invalid(s.Check())
	})
	if err != nil {
		return nil, err
	}
	m, err := a.in.View.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	return m.Tables, n.awaitSaved(ctx, m.Checkpoint(a.in.Cluster()))
}

func (n *node) drain(ctx context.Context, d api.Drain) (none struct{}, err error) {
	a := n.agent.Load()
	if a == nil {
		return none, api.ErrNotJoined
	}
	n.drained.Store(!d.Undo)
	check, cancel := context.WithTimeout(ctx, placement.CallLimit)
	defer cancel()
	if err := a.in.Check(check); err != nil || d.Undo {
		return none, err
	}
	if err = n.awaitEmpty(ctx, a.in); errors.Is(err, errAlone) {
		n.drained.Store(false)
	}
	return none, err
}

func (n *node) handOver(r *http.Request) (none struct{}, err error) {
	query := r.URL.Query()
	a := n.agent.Load()
	if a == nil || a.in.ID != query.Get("to") {
		return none, errors.New("the move is for another incarnation")
	}
	shard, badShard := strconv.Atoi(query.Get("shard"))
	epoch, badEpoch := strconv.ParseUint(query.Get("epoch"), 10, 64)
	if badShard != nil || badEpoch != nil || shard < 0 || shard >= len(a.slots) {
		return none, api.Invalid(errors.New("no such shard or epoch"))
	}
	var snapshot []byte
	if r.PathValue("step") == "stage" {
		if snapshot, err = io.ReadAll(http.MaxBytesReader(nil, r.Body, n.cfg.LockMemory)); err != nil {
			return none, err
		}
	}
	ctx, cancel := context.WithTimeout(r.Context(), placement.CallLimit)
	defer cancel()
	return none, a.receive(ctx, shard, epoch, snapshot)
}
