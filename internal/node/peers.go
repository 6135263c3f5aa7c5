package node

import (
	"context"
	"errors"
	"net/http"

	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/internal/node/shards"
)

// Other nodes' requests to one incarnation. Each is handed to the package that deals with it.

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

var errOtherIncarnation = errors.New("the request is for another incarnation")

// agentOf returns the agent of the incarnation with the given ID, if that is this node's.
func (n *node) agentOf(id string) (*shards.Agent, error) {
	if a := n.agent.Load(); a != nil && a.In.ID == id {
		return a, nil
	}
	return nil, errOtherIncarnation
}

func (n *node) considerOffer(ctx context.Context, offer api.Offer) (none struct{}, err error) {
	a, err := n.agentOf(offer.To)
	if err != nil {
		return none, err
	}
	return none, a.Consider(ctx, offer)
}

func (n *node) serveStreams(w http.ResponseWriter, r *http.Request) {
	if a, err := n.agentOf(r.FormValue("to")); err != nil {
		http.Error(w, err.Error(), http.StatusGone)
	} else {
		api.AcceptStreams(w, a.ServeStreams)
	}
}

// The lock server outlives an incarnation, and has a shard only once there has been one.
func (n *node) stir(shard int)                      { n.agent.Load().Stir(shard) }
func (n *node) logBatch(batch *wire.Changes)        { n.agent.Load().LogBatch(batch) }
func (n *node) send(to string, batch *wire.Changes) { n.agent.Load().Send(to, batch) }
