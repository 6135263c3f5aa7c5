package coordinator

import (
	"context"
	"net/http"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"google.golang.org/grpc"
)

// A stopGuard refuses requests to a member that has stopped, as one does by itself when it is removed. Its connections
// outlive its database, and etcd panics on a read of that, which would take the node and its shards with it.
type stopGuard struct {
	server  *etcdserver.EtcdServer
	reading sync.RWMutex // shared by the requests of other members that may read the database
}

func (g *stopGuard) stopping() bool {
	select {
	case <-g.server.StoppingNotify():
		return true
	default:
		return false
	}
}

func (g *stopGuard) intercept(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (_ any, err error) {
	if g.stopping() {
		return nil, rpctypes.ErrGRPCStopped
	}
	defer func() {
		// The member can also stop under a request that was let in.
		if g.stopping() && recover() != nil {
			err = rpctypes.ErrGRPCStopped
		}
	}()
	return handle(ctx, req)
}

// wrap guards the requests of other members. A leader asks for this one's version in every term, and that is read from the database.
func (g *stopGuard) wrap(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, rafthttp.RaftPrefix) { // raft reads nothing, and its streams end only later in a stop
			g.reading.RLock()
			defer g.reading.RUnlock()
		}
		if g.stopping() {
			panic(http.ErrAbortHandler) // to its peers it must look like one that has gone
		}
		handler.ServeHTTP(w, r)
	})
}

// awaitReads returns once those that wrap has let in have ended. Closing an http.Server does not wait for its handlers.
func (g *stopGuard) awaitReads() {
	g.reading.Lock()
	defer g.reading.Unlock()
}
