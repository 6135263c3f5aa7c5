package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"rowlock/internal/cluster/record"
	"rowlock/internal/folder"
	"rowlock/internal/node/api"
)

// This is rule 8. Two commands that reach a node in common never both get as far as to have their checkpoints taken:
//
//   - A node has one claim at a time, which only a command that has cancelled it may replace. No clock ends it.
//   - A claim is cancelled at its first node, which refuses if it has taken the checkpoint or is writing it, and otherwise never will.
//     No other node gets the checkpoint before that one has taken it.
//   - The first node is claimed before any other, so a cancellation cannot overtake the claim.

// claimWithin is for each round of claims or cancellations. A disk gets as long as it would for the checkpoint, and its node time to say so.
const claimWithin = saveWithin + time.Second

// LoadClaim reads the claim that the node had before it started, and has later ones saved there too.
func (r *Reservation) LoadClaim(path string) error {
	r.claimPath = path
	_, err := folder.Read(path, &r.claim)
	return err
}

// Claimed is for the answer to a greeting. It returns nil if the node is free.
func (r *Reservation) Claimed() *api.Claim {
	if claim := r.lastClaim(); claim.Stands() {
		return &claim
	}
	return nil
}

func (r *Reservation) lastClaim() api.Claim {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.claim
}

// Claim gives this node to one "rowlock init", or takes it back from one.
func (c Commands) Claim(_ context.Context, r api.ClaimRequest) (none struct{}, _ error) {
	if err := c.changeClaim(r); err != nil {
		return none, err
	}
	return none, c.save(c.Reservation.claimPath, func() any { return c.Reservation.lastClaim() })
}

func (c Commands) changeClaim(request api.ClaimRequest) error {
	r := c.Reservation
	r.mu.Lock()
	defer r.mu.Unlock()
	switch own := c.Supervisor.Disk().Cluster.ID; {
	case own != "":
		return api.Invalid(alreadyFounded(c.Self, own))
	case len(r.adopting) > 0:
		return api.Invalid(stillWriting(c.Self, r.adopting[0]))
	case r.claim.ID == request.ID:
		r.claim.Cancelled = r.claim.Cancelled || request.Cancelled // its withdrawal can overtake a claim
	case !r.claim.Stands(), slices.Contains(request.Replaces, r.claim.ID):
		r.claim = request.Claim
	case !request.Cancelled:
		return errors.New(`another "rowlock init" is under way`)
	}
	return nil
}

// found claims the nodes in reach, and then hands the checkpoint to those in to.
func (c Commands) found(ctx context.Context, first record.Checkpoint, to []record.Node, reached []api.Hello) (api.Founded, error) {
	cancelled, err := c.cancelEarlier(ctx, reached)
	if err != nil {
		return api.Founded{}, err
	}
	request := api.ClaimRequest{Claim: api.Claim{ID: first.Cluster.ID, First: to[0]}, Replaces: cancelled}
	others := slices.DeleteFunc(nodesOf(reached), func(n record.Node) bool { return n == to[0] })
	if err = c.claimAll(ctx, request, to[:1]); err == nil {
		err = c.claimAll(ctx, request, others)
	}
	if err != nil {
		c.withdraw(ctx, request.Claim, nodesOf(reached))
		return api.Founded{}, err
	}
	founded, err := c.handOut(ctx, first, to)
	if err != nil && c.withdraw(ctx, request.Claim, to[:1]) {
		c.withdraw(ctx, request.Claim, others)
	}
	return founded, err
}

// cancelEarlier makes sure that no command which has claimed one of these nodes founds its cluster, and returns their IDs.
func (c Commands) cancelEarlier(ctx context.Context, hellos []api.Hello) (ids []string, _ error) {
	for _, h := range hellos {
		if h.Claim == nil || slices.Contains(ids, h.Claim.ID) {
			continue
		}
		err := c.cancel(ctx, *h.Claim, []record.Node{h.Claim.First})
		if _, refused := errors.AsType[*api.Error](err); refused {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf(`%w; an earlier "rowlock init" may have founded a cluster there: start a node at that address, `+
				"or if it has stopped for good, start the others again with empty folders", err)
		}
		ids = append(ids, h.Claim.ID)
	}
	return ids, nil
}

// withdraw spares the next command the need to reach this one's first node. It reports whether all the nodes have agreed.
func (c Commands) withdraw(ctx context.Context, claim api.Claim, nodes []record.Node) bool {
	return c.cancel(context.WithoutCancel(ctx), claim, nodes) == nil
}

func (c Commands) cancel(ctx context.Context, claim api.Claim, nodes []record.Node) error {
	claim.Cancelled = true
	return c.claimAll(ctx, api.ClaimRequest{Claim: claim}, nodes)
}

func (c Commands) claimAll(ctx context.Context, r api.ClaimRequest, nodes []record.Node) error {
	ctx, cancel := context.WithTimeout(ctx, claimWithin)
	defer cancel()
	return askAll(nodes, func(n record.Node) (err error) {
		if n.Addr == c.Self.Addr {
			_, err = c.Claim(ctx, r)
		} else {
			err = c.Peers.Claim(ctx, n.Addr, r)
		}
		if isOfLastRelease(err) {
			return nil
		}
		return err
	})
}

// askAll asks each node once, all at the same time, and returns the error of the first by address that has one.
func askAll(nodes []record.Node, ask func(record.Node) error) error {
	nodes = slices.Compact(slices.SortedFunc(slices.Values(nodes), func(a, b record.Node) int { return cmp.Compare(a.Addr, b.Addr) }))
	errs := make([]error, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		calls.Go(func() { errs[i] = ask(n) })
	}
	calls.Wait()
	return cmp.Or(errs...)
}

// isOfLastRelease reports whether the error is that of a node of 0.1.0, which has no routes for reservations and claims.
func isOfLastRelease(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Status == http.StatusNotFound
}
