package api

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"

	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
)

// A Greeting asks a node what it knows. It needs no quorum, and changes nothing but whom that node may ask in turn.
type Greeting struct {
	Name string `json:"name"` // of the cluster that the caller is for
	Addr string `json:"addr"`
	// Has is the caller's latest checkpoint, without its tables. It asks for an answer that is as brief.
	Has *record.Checkpoint `json:"has,omitempty"`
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
	Seen *record.Checkpoint `json:"seen,omitempty"`
	// Empty means that its folder has never caught up. Disk.CaughtUp cannot say so, since release 0.1.0 sets that only in a coordinator's.
	Empty bool `json:"empty,omitempty"`
	// ListensMs is how much longer the nodes that have it as a seed may need to greet it, since it has only just started.
	ListensMs int64 `json:"listens_ms,omitempty"`
	// Adopting is the ID of a cluster whose first checkpoint it is still writing. The command that sent that may have given up long ago.
	Adopting string `json:"adopting,omitempty"`
	// Reserved are the recoveries to which it has given its word. Any of them may have reached its coordinators, though it seemed to fail.
	Reserved []Recovery `json:"reserved,omitempty"`
	// Claim, for a Founding greeting while it has no cluster, is that of an init which may still found one.
	Claim *Claim `json:"claim,omitempty"`
}

// A Claim is a node's word to one "rowlock init" that it will help no other.
type Claim struct {
	ID        string      `json:"id"`    // of the cluster that it would found
	First     record.Node `json:"first"` // which gets the checkpoint before any other node
	Cancelled bool        `json:"cancelled,omitempty"`
}

// Stands reports whether the command may still found its cluster.
func (c Claim) Stands() bool { return c.ID != "" && !c.Cancelled }

// A ClaimRequest makes a claim, or cancels it.
type ClaimRequest struct {
	Claim
	Replaces []string `json:"replaces,omitempty"` // the IDs of those that the caller has cancelled at their first nodes
}

// A Recovery is the cluster that one "rowlock recover" would found.
type Recovery struct {
	record.Cluster
	Coordinators []record.Node `json:"first_coordinators,omitempty"`
	Epoch        uint64        `json:"first_epoch,omitempty"`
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

// Adopt gives the node at addr the first checkpoint of a cluster. It refuses if it has another, unless this one replaces that.
func (c Client) Adopt(ctx context.Context, addr string, first record.Checkpoint) error {
	c.Cluster = nil
	_, err := post[struct{}](ctx, c, addr, "/v1/adopt", first)
	return err
}

// Reserve asks the node at addr to help no recovery but the one that would found next, for a few seconds.
func (c Client) Reserve(ctx context.Context, addr string, next Recovery) error {
	c.Cluster = nil
	_, err := post[struct{}](ctx, c, addr, "/v1/reserve", next)
	return err
}

// Remember is Reserve, and returns nil only once the node has saved its word.
func (c Client) Remember(ctx context.Context, addr string, next Recovery) error {
	c.Cluster = nil
	_, err := post[struct{}](ctx, c, addr, "/v1/remember", next)
	return err
}

// Claim returns nil once the node at addr has saved the claim, or its end.
func (c Client) Claim(ctx context.Context, addr string, r ClaimRequest) error {
	c.Cluster = nil
	_, err := post[struct{}](ctx, c, addr, "/v1/claim", r)
	return err
}

// HandOver gives the snapshot of a shard, frozen at epoch, to its next owner, and returns nil
// once that may take over. With no snapshot it only asks whether the next owner is ready for one.
func (c Client) HandOver(ctx context.Context, to record.Owner, shard int, epoch uint64, snapshot []byte) error {
	step := "stage"
	if snapshot == nil {
		step = "offer"
	}
	path := fmt.Sprintf("/v1/handover/%s?shard=%d&epoch=%d&to=%s", step, shard, epoch, url.QueryEscape(to.ID))
	return c.do(ctx, http.MethodPost, to.Addr, path, bytes.NewReader(snapshot), &struct{}{})
}

// SendLastLeases follows the HandOver of a heavy shard.
func (c Client) SendLastLeases(ctx context.Context, to record.Owner, last *wire.LastLeases) error {
	encoded, err := last.MarshalVT()
	if err != nil {
		return err
	}
	return c.do(ctx, http.MethodPost, to.Addr, "/v1/node/last-leases?to="+url.QueryEscape(to.ID), bytes.NewReader(encoded), &struct{}{})
}

// AskForSweep has the node at addr look for deadlocks on all owners soon.
func (c Client) AskForSweep(ctx context.Context, addr string) error {
	return c.do(ctx, http.MethodPost, addr, "/v1/node/sweep", nil, &struct{}{})
}

// SweepStep has the owner at addr take one step of a sweep.
func (c Client) SweepStep(ctx context.Context, addr string, r *wire.SweepRequest) (*wire.SweepReply, error) {
	var encoded []byte
	var reply wire.SweepReply
	request, err := r.MarshalVT()
	if err == nil {
		err = c.do(ctx, http.MethodPost, addr, "/v1/node/sweep/step", bytes.NewReader(request), &encoded)
	}
	if err == nil {
		err = reply.UnmarshalVT(encoded)
	}
	if err != nil {
		return nil, err
	}
	return &reply, nil
}
