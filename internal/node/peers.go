package node

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/node/api"
)

// Other nodes' requests that are not JSON. Each is decoded here, and handed to the package that deals with it.

// serveLease takes a coordinator's connection, and keeps it for as long as the incarnation that it is for lasts.
func (n *node) serveLease(w http.ResponseWriter, r *http.Request) {
	switch in := n.incarnation(); {
	case in == nil || in.Context().Err() != nil:
		http.Error(w, api.ErrNotJoined.Error(), http.StatusServiceUnavailable) // the one that it asks for may be about to begin
	case in.ID != r.FormValue("to"):
		http.Error(w, "the lease is for another incarnation", http.StatusGone)
	default:
		if link, err := api.AcceptLease(w); err == nil {
			n.lease.Serve(in, r.FormValue("from"), link)
		}
	}
}

func (n *node) receiveShard(r *http.Request) (none struct{}, err error) {
	query := r.URL.Query()
	a := n.agent.Load()
	if a == nil || a.In.ID != query.Get("to") {
		return none, errors.New("the move is for another incarnation")
	}
	shard, badShard := strconv.Atoi(query.Get("shard"))
	epoch, badEpoch := strconv.ParseUint(query.Get("epoch"), 10, 64)
	if badShard != nil || badEpoch != nil || shard < 0 || shard >= a.In.Cluster().Shards {
		return none, api.Invalid(errors.New("no such shard or epoch"))
	}
	var batch []byte
	if r.PathValue("step") == "stage" {
		if batch, err = io.ReadAll(http.MaxBytesReader(nil, r.Body, n.cfg.LockMemory)); err != nil {
			return none, err
		}
	}
	ctx, cancel := context.WithTimeout(r.Context(), placement.CallLimit)
	defer cancel()
	return none, a.Receive(ctx, shard, epoch, batch)
}
