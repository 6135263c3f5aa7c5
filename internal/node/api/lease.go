package api

import (
	"context"
	"net/http"
	"net/url"

	"rowlock/internal/cluster/record"
)

// leaseProtocol is what a coordinator's connection to a node is upgraded to.
const leaseProtocol = "rowlock-lease"

// A LeaseLink carries a node's wire.LeaseRequests one way and a coordinator's wire.LeaseReplies the other.
type LeaseLink = Link

// DialLease connects the coordinator at from to a member, through the port that clients use.
// The error has the status http.StatusGone if another incarnation is there.
func (c Client) DialLease(ctx context.Context, from string, to record.Member) (*LeaseLink, error) {
	return c.Upgrade(ctx, to.Addr, "/v1/lease?"+url.Values{"from": {from}, "to": {to.ID}}.Encode(), leaseProtocol)
}

// AcceptLease is the other end of DialLease.
func AcceptLease(w http.ResponseWriter) (*LeaseLink, error) { return AcceptUpgrade(w, leaseProtocol) }

// Overdue asks the coordinator at addr which incarnations it finds overdue just now. It changes nothing.
func (c Client) Overdue(ctx context.Context, addr string) ([]string, error) {
	return get[[]string](ctx, c, addr, "/v1/overdue")
}

// Suspects asks the coordinator at addr which quick owners it suspects just now. It changes nothing.
func (c Client) Suspects(ctx context.Context, addr string) ([]string, error) {
	return get[[]string](ctx, c, addr, "/v1/suspects")
}
