package api

import (
	"context"

	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/record"
)

// A Greeting asks a node what it knows. It needs no quorum, and changes nothing but whom that node may ask in turn.
type Greeting struct {
	Name string `json:"name"` // of the cluster that the caller is for
	Addr string `json:"addr"`
	// Has is the caller's latest checkpoint, without its tables. It asks for an answer that is as brief.
	Has *record.Checkpoint `json:"has,omitempty"`
	// Knock asks for an empty answer. The caller only wants a node with an empty folder to hear of it.
	Knock bool `json:"knock,omitempty"`
	// Founding means that the caller is about to found a cluster, and wants to hear of every node that it should ask first.
	Founding bool `json:"founding,omitempty"`
}

// A Hello answers a Greeting. By it a new node joins, one that was away finds the coordinators, and those agree on what to do.
type Hello struct {
	membership.Report
	Name    string         `json:"name"` // of the cluster that it is for, even while it belongs to none
	Leaving bool           `json:"leaving,omitempty"`
	Backup  *record.Backup `json:"backup,omitempty"` // what "rowlock restore" has left in its folder
	Known   []string       `json:"known,omitempty"`  // for a Founding greeting, while it has no cluster: its seeds, and those that have greeted it
	// Seen is the checkpoint that it has in force, if its folder is behind that.
	Seen   *record.Checkpoint `json:"seen,omitempty"`
	Pinned string             `json:"pinned,omitempty"` // the whole ID that its --cluster names, if any
	Etcd   []string           `json:"etcd,omitempty"`   // for a Founding greeting: its --etcd
	// ListensMs is how much longer the nodes that have it as a seed may need to greet it, since it has only just started.
	ListensMs int64 `json:"listens_ms,omitempty"`
	// Callers is how many nodes have lately sent it a Greeting with Has, if this one had that too.
	Callers int `json:"callers,omitempty"`
}

// Latest returns all that the node knows of its cluster.
func (h Hello) Latest() record.Checkpoint {
	if h.Seen == nil {
		return h.Report.Known().Checkpoint
	}
	return h.Report.Known().Learn(*h.Seen).Checkpoint
}

// Hello greets the node at addr, whatever its cluster. The caller must check which that is.
func (c Client) Hello(ctx context.Context, addr string, g Greeting) (Hello, error) {
	c.Cluster = nil
	return post[Hello](ctx, c, addr, "/v1/hello", g)
}

// Take has the node at addr take one step of a plan, whatever its cluster.
func (c Client) Take(ctx context.Context, addr string, r membership.Request) (membership.Report, error) {
	c.Cluster = nil
	return post[membership.Report](ctx, c, addr, "/v1/plan", r)
}

// An Offer asks whether a move of a shard between two incarnations may begin.
type Offer struct {
	From  string `json:"from"`
	To    string `json:"to"`
	Epoch uint64 `json:"epoch"` // that the next owner would open
}

// Spares returns some nodes that could relay for an owner at that place.
func (c Client) Spares(ctx context.Context, addr string, at record.Place) ([]record.Owner, error) {
	return post[[]record.Owner](ctx, c, addr, "/v1/node/spares", at)
}

// Offer returns nil if the node at addr agrees.
func (c Client) Offer(ctx context.Context, addr string, o Offer) error {
	_, err := post[struct{}](ctx, c, addr, "/v1/node/offer", o)
	return err
}
