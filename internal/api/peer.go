package api

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"

	"rowlock/internal/placement/record"
	"rowlock/internal/wire"
)

// A Hello is what two nodes tell each other, both ways. It needs no quorum. By it a new node joins,
// one that was away finds the coordinators, and a founder that lost its disk learns of its cluster.
type Hello struct {
	Cluster   string        `json:"cluster,omitempty"` // empty until the node belongs to one
	Addr      string        `json:"addr"`
	Leaving   bool          `json:"leaving,omitempty"`
	Roster    record.Roster `json:"roster"`
	Forgotten []string      `json:"forgotten,omitempty"` // the addrs that an operator is telling it are gone for good
	Seat      record.Seat   `json:"seat"`
}

// Hello greets the node at addr. One of another cluster refuses with http.StatusConflict.
func (c Client) Hello(ctx context.Context, addr string, h Hello) (Hello, error) {
	return post[Hello](ctx, c, addr, "/v1/hello", h)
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
