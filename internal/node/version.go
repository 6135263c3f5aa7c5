package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
)

// commonVersion refuses a request from a program that shares no version of the protocol with this node.
// A request that names none comes from a browser or through the public API, whose versions are in its paths.
func commonVersion(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if named := r.Header.Get(api.VersionHeader); named != "" {
			var theirs wire.Versions
			err := theirs.UnmarshalText([]byte(named))
			if err == nil {
				_, err = wire.Spoken.Agree(theirs)
			}
			if err != nil {
				http.Error(w, err.Error(), http.StatusUpgradeRequired)
				return
			}
		}
		next.ServeHTTP(w, r)
	}
}

// checkVersions keeps this node from joining while a grantor runs that it shares no version with. As a member it
// would be given the shards of one that fails, and could get no lease for them.
//
// A record is not enough to stay out, since it outlives its node if the whole cluster was stopped for an upgrade.
// Nor is any other member, such as an owner that an upgrade has overlooked: without a lease it is given no shard.
func (n *node) checkVersions(ctx context.Context, members []record.Member, grantors record.Coordinators) error {
	var others []string
	for _, m := range members {
		if _, err := wire.Spoken.Agree(m.Versions); err != nil && grantors.Has(m.Addr) {
			others = append(others, m.Addr)
		}
	}
	for a := range n.greeter.Ask(ctx, others) {
		if refusal, ok := errors.AsType[*api.Error](a.Err); ok && refusal.Status == http.StatusUpgradeRequired {
			return fmt.Errorf("%s refuses this node: %w", a.Addr, refusal)
		}
	}
	return nil
}
