package node

import (
	"context"
	"net/http"
	"net/url"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
	"rowlock/internal/node/feeds"
)

// feedProtocol is what a searcher's connection to an owner is upgraded to.
const feedProtocol = "rowlock-feed"

// maxRelayed is how many feeds a node relays. They are charged as its leases' connections are, and must leave those room.
const maxRelayed = 32

// A detector is the node's part in finding deadlocks: it reports its own waits, and searches those of all if it grants leases.
type detector struct {
	*feeds.Searcher
	reporter feeds.Reporter
	relayed  chan struct{}
}

func (n *node) newDetector() *detector {
	return &detector{Searcher: feeds.NewSearcher(feeds.Config{Addr: n.self.Addr, Peers: n.feedPeers, Dial: n.dialFeed, Client: n.network.peers, LeaseHeard: n.lastAskedBy}),
		reporter: feeds.Reporter{LeaseHeard: n.lease.Heard}, relayed: make(chan struct{}, maxRelayed)}
}

func (n *node) lastAskedBy(owner string) clock.Time {
	if s := n.service(); s != nil {
		return s.Heard(owner)
	}
	return 0
}

// mountCore adds the routes by which the cores of two nodes speak.
func (n *node) mountCore(mux *http.ServeMux) {
	mux.HandleFunc("POST /v1/node/feed", n.serveFeed)
	mux.HandleFunc("POST /v1/node/feed/relay", n.relayFeed)
}

// feedPeers is feeds.Config.Peers.
func (n *node) feedPeers() (owners, searchers []string, changed <-chan struct{}) {
	in := n.incarnation()
	if in == nil || in.Context().Err() != nil {
		return nil, nil, nil
	}
	m, changed := in.View.Map()
	if m.Grantors().Has(n.self.Addr) {
		owners = m.OwnerAddrs()
		searchers = slices.DeleteFunc(record.Addrs(m.Grantors().Nodes), func(addr string) bool { return addr == n.self.Addr })
	}
	return owners, searchers, changed
}

func (n *node) dialFeed(ctx context.Context, owner, via string) (feeds.Link, error) {
	if via == "" {
		return n.upgradeToFeed(ctx, owner, n.self.Addr)
	}
	return n.network.peers.Upgrade(ctx, via, "/v1/node/feed/relay?"+url.Values{"from": {n.self.Addr}, "to": {owner}}.Encode(), feedProtocol)
}

func (n *node) upgradeToFeed(ctx context.Context, owner, searcher string) (*api.Link, error) {
	return n.network.peers.Upgrade(ctx, owner, "/v1/node/feed?"+url.Values{"from": {searcher}}.Encode(), feedProtocol)
}

func (n *node) serveFeed(w http.ResponseWriter, r *http.Request) {
	if a := n.agent.Load(); a == nil || a.In.Context().Err() != nil {
		http.Error(w, api.ErrNotJoined.Error(), http.StatusServiceUnavailable)
	} else if link, err := api.AcceptUpgrade(w, feedProtocol); err == nil {
		n.detector.reporter.Serve(a.In.Context(), n.server.Load(), r.FormValue("from"), link)
	}
}

// relayFeed dials only the cluster's owners, so that nobody can have the node connect to an address of their choice.
func (n *node) relayFeed(w http.ResponseWriter, r *http.Request) {
	in, owner := n.incarnation(), r.FormValue("to")
	if _, m := n.lastMap(); in == nil || !slices.Contains(m.OwnerAddrs(), owner) {
		http.Error(w, "no such owner is known here", http.StatusBadRequest)
		return
	}
	select {
	case n.detector.relayed <- struct{}{}:
		defer func() { <-n.detector.relayed }()
	default:
		http.Error(w, "this node relays enough feeds", http.StatusServiceUnavailable)
		return
	}
	there, err := n.upgradeToFeed(r.Context(), owner, r.FormValue("from"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer there.Close()
	if back, err := api.AcceptUpgrade(w, feedProtocol); err == nil {
		feeds.Relay(in.Context(), back, there)
	}
}
