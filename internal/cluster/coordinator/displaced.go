package coordinator

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"rowlock/internal/cluster/store"
)

// identifyWithin is what a silent member adds to a join. It allows a TLS handshake across a continent.
const identifyWithin = 500 * time.Millisecond

// removeDisplaced removes the members at whose addresses another raft group answers. They are dead, since one process at a time has an address.
// A new member believes the first of its peers that answers, and so could never start beside such an address.
// It leaves at least keep voters, in case only this node's name service is out of date.
func (sv *Supervisor) removeDisplaced(ctx context.Context, group *store.Store, keep int) error {
	members, err := group.Members(ctx)
	if err != nil {
		return err
	}
	displaced := make([]bool, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() { displaced[i] = sv.isDisplaced(ctx, m) })
	}
	asking.Wait()
	voters := len(slices.DeleteFunc(slices.Clone(members), func(m store.Member) bool { return m.Learner }))
	for i, m := range members {
		if needed := !m.Learner && voters <= keep; needed || !displaced[i] {
			continue
		}
		sv.cfg.Log.Warn("removing a dead coordinator's member of etcd, since another cluster answers at its address", "peer", m.URLs[0].Host)
		if err := group.Remove(ctx, m.ID); err != nil {
			return err
		}
		if !m.Learner {
			voters--
		}
	}
	return nil
}

// isDisplaced asks what a new member would ask. Silence proves nothing.
func (sv *Supervisor) isDisplaced(ctx context.Context, m store.Member) bool {
	ctx, cancel := context.WithTimeout(ctx, identifyWithin)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, m.URLs[0].String()+"/members", nil)
	if err != nil {
		return false
	}
	t := &http.Transport{DisableKeepAlives: true}
	if sv.cfg.Certs != nil {
		t.DialTLSContext = sv.cfg.Certs.Dial
	}
	resp, err := t.RoundTrip(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	theirs, err := types.IDFromString(resp.Header.Get("X-Etcd-Cluster-ID"))
	return err == nil && theirs != 0 && m.Cluster != 0 && uint64(theirs) != m.Cluster
}
