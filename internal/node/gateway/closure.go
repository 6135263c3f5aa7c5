package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"rowlock"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

// A Closer closes and reopens the cluster. Package access lets only an admin's requests for that reach the gateway.
type Closer interface {
	Close(context.Context, api.Close) (api.Closure, error)
	Reopen(context.Context, api.Closure) (struct{}, error)
}

func (g service) CloseCluster(ctx context.Context, r *pb.CloseClusterRequest) (*pb.CloseClusterResponse, error) {
	if err := g.checkCluster(r.Cluster); err != nil {
		return nil, status(err)
	}
	closure, err := g.closer.Close(ctx, api.Close{IfLost: r.IfLost})
	return &pb.CloseClusterResponse{Closure: closure.Name}, adminStatus(err)
}

func (g service) ReopenCluster(ctx context.Context, r *pb.ReopenClusterRequest) (*pb.ReopenClusterResponse, error) {
	_, err := g.closer.Reopen(ctx, api.Closure{Name: r.Closure})
	return &pb.ReopenClusterResponse{}, adminStatus(err)
}

// checkCluster refuses a request that names another cluster, by its name or its whole id.
func (g *Gateway) checkCluster(meant string) error {
	if meant != "" && !wire.IsCluster(g.cluster(), meant) {
		return fmt.Errorf("%w: the node belongs to the cluster %s, and the request is for %q", rowlock.ErrInvalid, g.cluster(), meant)
	}
	return nil
}

// adminStatus gives an error of the admin interface its code.
func adminStatus(err error) error {
	switch refusal, refused := errors.AsType[*api.Error](err); {
	case err == nil:
		return nil
	case !refused:
		return connect.NewError(connect.CodeUnavailable, err)
	case refusal.Status == http.StatusPreconditionFailed:
		return connect.NewError(connect.CodeAborted, err)
	}
	return connect.NewError(connect.CodeInvalidArgument, err)
}
