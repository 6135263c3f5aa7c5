//go:build !next

package node

import (
	"errors"
	"io"
	"net/http"

	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/internal/node/sweeper"
)

// A detector is the node's part in finding deadlocks.
type detector = sweeper.Sweeper

func (n *node) newDetector() *detector {
	return sweeper.New(sweeper.Config{Addr: n.self.Addr, Peers: n.network.peers, Server: n.server.Load, Owners: n.owners})
}

// mountCore adds the routes by which the cores of two nodes speak.
func (n *node) mountCore(mux *http.ServeMux) {
	mux.Handle("POST /v1/node/last-leases", answer(n.receiveLastLeases))
	mux.Handle("POST /v1/node/sweep", answer(n.sweepSoon))
	mux.Handle("POST /v1/node/sweep/step", answer(n.sweepStep))
}

func (n *node) receiveLastLeases(r *http.Request) (none struct{}, err error) {
	a := n.agent.Load()
	if a == nil || a.In.ID != r.URL.Query().Get("to") {
		return none, errors.New("the move is for another incarnation")
	}
	var last wire.LastLeases
	body, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, maxPeerRequest))
	if err == nil {
		err = last.UnmarshalVT(body)
	}
	if err == nil && int64(last.Shard) >= int64(a.In.Cluster().Shards) {
		err = errors.New("no such shard")
	}
	if err != nil {
		return none, api.Invalid(err)
	}
	a.Server.StageLeases(&last)
	return none, nil
}

func (n *node) sweepSoon(*http.Request) (none struct{}, err error) {
	if n.incarnation() == nil {
		return none, api.ErrNotJoined
	}
	n.detector.SweepSoon()
	return none, nil
}

func (n *node) sweepStep(r *http.Request) ([]byte, error) {
	var request wire.SweepRequest
	body, err := io.ReadAll(io.LimitReader(r.Body, maxPeerRequest))
	if err == nil {
		err = request.UnmarshalVT(body)
	}
	if err != nil {
		return nil, api.Invalid(err)
	}
	return n.detector.Step(r.Context(), &request).MarshalVT()
}
