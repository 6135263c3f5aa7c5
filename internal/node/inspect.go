package node

import (
	"context"
	"net/http"
	"net/http/pprof"
	"time"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/node/api"
	"rowlock/internal/node/console"
	"rowlock/internal/node/inspect"
	"rowlock/internal/node/metrics"
)

// inspectionRoutes adds what operators watch the cluster with. Only the two POSTs change anything.
func (n *node) inspectionRoutes(mux *http.ServeMux) {
	in := inspect.New(inspect.Config{
		Name: n.self.Name, Server: n.server.Load, Members: n.members, Status: n.status, Peers: n.network.peers, Log: n.log,
	})
	mux.Handle("GET /v1/locks", query(in.Locks))
	mux.Handle("GET /v1/waits", query(in.Waits))
	mux.Handle("GET /v1/deadlocks", query(in.Deadlocks))
	mux.Handle("GET /v1/top", query(in.Top))
	mux.Handle("GET /v1/overview", answer(func(r *http.Request) (api.Overview, error) { return in.Overview(r.Context()) }))
	mux.Handle("POST /v1/kill", accept(in.Kill))
	mux.Handle("GET /{$}", console.Handler())
	mux.Handle("GET /console/", console.Handler())
	mux.Handle("GET /metrics", metrics.Handler(n.metrics))

	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)

	// These are for other nodes.
	mux.Handle("GET /v1/node/report/{parts}", answer(func(r *http.Request) (api.Report, error) {
		q, err := api.DecodeQuery(r.URL.Query())
		if err != nil {
			return api.Report{}, api.Invalid(err)
		}
		return in.Report(r.Context(), api.Parts(r.PathValue("parts")), q)
	}))
	mux.Handle("POST /v1/node/kill", accept(in.KillHere))
}

// query is answer for a request with an api.Query.
func query[T any](f func(context.Context, api.Query) (T, error)) http.HandlerFunc {
	return answer(func(r *http.Request) (reply T, err error) {
		q, err := api.DecodeQuery(r.URL.Query())
		if err != nil {
			return reply, api.Invalid(err)
		}
		return f(r.Context(), q)
	})
}

// members lists the nodes. Without a quorum, it lists those that the last map names.
func (n *node) members(ctx context.Context) (nodes []api.NodeStatus, shards int, err error) {
	a := n.agent.Load()
	if a == nil {
		return nil, 0, api.ErrNotJoined
	}
	ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	census, _ := placement.ReadCensus(ctx, a.in.Store())
	m, _ := a.in.View.Map()
	if m.Version < census.Version {
		m, _ = a.in.View.Refresh(ctx)
	}
	return n.listNodes(m, census), len(m.Shards), nil
}

func (n *node) metrics() metrics.Node {
	out := metrics.Node{
		Name: n.self.Name, Version: n.cfg.Version, Server: n.server.Load(), LockMemory: n.cfg.LockMemory,
		Ready: n.ready() == nil, Draining: n.draining(), Coordinator: n.keeper.Votes(), Leader: n.keeper.Leads(),
	}
	if n.network.certs != nil {
		out.CertExpires = n.network.certs.Leaf().NotAfter
	}
	out.Offenders = n.callers.Offenders()
	out.HTTPMemory, out.HTTPMemoryLimit = n.callers.HTTPMemory()
	out.Moves, _ = n.moves.read()
	if a := n.agent.Load(); a != nil {
		m, _ := a.in.View.Map()
		out.Shards, out.Owned, out.Coordinators = len(m.Shards), len(m.Owned(a.in.ID)), len(m.Coordinators.Nodes)
		out.HighestEpoch = m.HighestEpoch()
		out.LeaseLeft, out.Quorum = n.asker.left(), a.in.HasQuorum()
	}
	return out
}
