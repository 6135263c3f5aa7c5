package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/pprof"

	"rowlock/internal/cluster/granting"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/internal/node/closing"
	"rowlock/internal/node/console"
	"rowlock/internal/node/inspect"
	"rowlock/internal/node/metrics"
)

const (
	maxRequest = 64 << 10
	// maxPeerRequest holds a checkpoint with far more settings than record.MaxTables.
	maxPeerRequest = 64 << 20
)

func (n *node) newInspector() *inspect.Inspector {
	return inspect.New(inspect.Config{Self: n.self, Server: n.server.Load, Incarnation: n.incarnation, Peers: n.network.peers, Log: n.log,
		Checkpoint: func() record.Checkpoint { return n.supervisor.Disk().Checkpoint }, WhyNoQuorum: n.greeter.WhyNoQuorum, CheckWrites: n.checkWrites})
}

// routes is the whole admin interface. Package api has its messages and a client, and package access says who may use what.
func (n *node) routes(inspector *inspect.Inspector, closer *closing.Closer) *http.ServeMux {
	commands := n.commands()
	mux := http.NewServeMux()

	// What operators read.
	mux.Handle("GET /healthz", answer(func(*http.Request) (string, error) { return "ok", nil }))
	mux.Handle("GET /readyz", answer(func(*http.Request) (string, error) { return "ok", n.ready() }))
	mux.Handle("GET /metrics", metrics.Handler(n.metrics, n.log))
	mux.Handle("GET /{$}", console.Handler())
	mux.Handle("GET /console/", console.Handler())
	mux.Handle("GET /v1/stats", answer(n.getStats))
	mux.Handle("GET /v1/owner", answer(n.getOwner))
	mux.Handle("GET /v1/tables", answer(n.getTables))
	mux.Handle("GET /v1/backup", answer(n.getBackup))
	mux.Handle("GET /v1/status", answer(func(r *http.Request) (api.Status, error) {
		if r.URL.Query().Has("quorum") {
			return inspector.Quorum(r.Context()), nil
		}
		return inspector.Status(r.Context()), nil
	}))
	mux.Handle("GET /v1/overview", answer(func(r *http.Request) (api.Overview, error) { return inspector.Overview(r.Context()), nil }))
	mux.Handle("GET /v1/locks", query(inspector.Locks))
	mux.Handle("GET /v1/waits", query(inspector.Waits))
	mux.Handle("GET /v1/deadlocks", query(inspector.Deadlocks))
	mux.Handle("GET /v1/top", query(inspector.Top))
	mux.Handle("GET /v1/prepared", query(inspector.Prepared))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)

	// What operators change.
	mux.Handle("POST /v1/tables", accept(n.setTable))
	mux.Handle("POST /v1/drain", accept(n.drain))
	mux.Handle("POST /v1/kill", accept(inspector.Kill))
	mux.Handle("POST /v1/close", accept(closer.Close))
	mux.Handle("POST /v1/reopen", accept(closer.Reopen))
	mux.Handle("POST /v1/clear-marks", accept(n.clearMarks))
	mux.Handle("POST /v1/init", accept(commands.Init))
	mux.Handle("POST /v1/moment", accept(commands.Moment))
	mux.Handle("POST /v1/recover", accept(commands.Recover))
	mux.Handle("POST /v1/coordinators/move", accept(func(ctx context.Context, r api.MoveCoordinator) (record.Coordinators, error) {
		return commands.MoveCoordinator(ctx, r, n.readMap)
	}))
	mux.Handle("POST /v1/coordinators/seating", accept(func(ctx context.Context, r api.SetSeating) (record.Seating, error) {
		return commands.SetSeating(ctx, r, n.readMap)
	}))
	mux.Handle("POST /v1/keepers/give-up", accept(func(ctx context.Context, r api.GiveUp) (record.Keepers, error) {
		return commands.GiveUp(ctx, r, n.readMap)
	}))

	// What other nodes call.
	mux.HandleFunc("POST /v1/lease", n.serveLease)
	mux.Handle("GET /v1/overdue", answer(n.opinion((*granting.Service).Overdue)))
	mux.Handle("GET /v1/suspects", answer(n.opinion((*granting.Service).Suspects)))
	mux.Handle("POST /v1/hello", accept(n.greeter.Hello))
	mux.Handle("POST /v1/plan", acceptUpTo(maxPeerRequest, commands.Take))
	mux.Handle("POST /v1/node/offer", accept(n.considerOffer))
	mux.Handle("POST /v1/node/holdings", acceptUpTo(maxPeerRequest, n.getHoldings))
	mux.Handle("POST /v1/node/spares", accept(n.findSpares))
	mux.HandleFunc("POST /v1/node/streams", n.serveStreams)
	mux.HandleFunc("POST /v1/node/trunk", n.serveTrunk)
	n.mountCore(mux)
	mux.Handle("GET /v1/node/prepared", query(inspector.PreparedHere))
	mux.Handle("POST /v1/node/lacking", acceptUpTo(maxPeerRequest, inspector.Lacking))
	mux.Handle("POST /v1/node/kill", accept(inspector.KillHere))
	mux.HandleFunc("GET /v1/node/report/{parts}", func(w http.ResponseWriter, r *http.Request) {
		query(func(ctx context.Context, q api.Query) (api.Report, error) {
			return inspector.Report(ctx, api.Parts(r.PathValue("parts")), q)
		})(w, r)
	})
	return mux
}

// ownCluster refuses a request that is meant for another cluster. Nodes always say which they mean, and operators need not.
func (n *node) ownCluster(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		meant := r.Header.Values(api.ClusterHeader)
		if followed := r.Header.Get(api.FollowsHeader); followed != "" && !n.supervisor.Disk().Cluster.Replaces(followed) {
			meant = append(meant, followed)
		}
		if len(meant) > 0 && meant[0] != n.id() {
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
	return acceptUpTo(maxRequest, f)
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
