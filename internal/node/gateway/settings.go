package gateway

import (
	"cmp"
	"context"

	"rowlock/internal/node/api"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

// SetTable needs an admin, which package access sees to.
func (g service) SetTable(ctx context.Context, r *pb.SetTableRequest) (*pb.SetTableResponse, error) {
	table, err := tableFrom(r.Table, r.Sharded)
	if err = cmp.Or(err, g.checkCluster(r.Cluster)); err != nil {
		return nil, status(err)
	}
	_, err = g.setTable(ctx, api.TableChange{Table: table.String(), Name: &r.Name, Budget: new(int(r.Budget)), ExactLimit: new(int(r.ExactLimit)),
		Adaptive: &r.Adaptive, Policy: &r.Policy, MaxQueue: new(int(r.MaxQueue)), IdleLimitMs: &r.IdleLimitMs})
	return &pb.SetTableResponse{}, adminStatus(err)
}
