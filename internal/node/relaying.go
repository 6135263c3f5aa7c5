package node

import (
	"context"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"strconv"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/internal/node/relays"
	"rowlock/internal/node/server"
)

// isSpare reports whether a member may be a relay. Package relays has the rules.
func isSpare(member record.Member, m *placement.Map) bool {
	owns := slices.ContainsFunc(m.Shards, func(s record.Shard) bool { return s.Owner.ID == member.ID })
	return !owns && !member.Draining && !m.Grantors().Has(member.Addr)
}

func (n *node) keepRelays(in *placement.Incarnation, srv *server.Server) {
	spares := func(ctx context.Context) ([]record.Owner, error) {
		m, _ := in.View.Map()
		grantors := m.Grantors().Nodes
		if len(grantors) == 0 {
			return nil, nil
		}
		ctx, cancel := context.WithTimeout(ctx, 2*placement.CallLimit)
		defer cancel()
		return n.network.peers.Spares(ctx, grantors[rand.N(len(grantors))].Addr, in.Self().Place)
	}
	relays.Run(in.Context(), relays.Config{Server: srv, Crowded: srv.Crowded, Requests: srv.Requests, Spares: spares,
		Dial: n.network.peers.DialTrunk, Links: &n.relayedLinks, Log: n.log})
}

// findSpares draws some of the nodes that could relay for an owner at that place. It is too busy to read the list of all members itself.
func (n *node) findSpares(ctx context.Context, at record.Place) (found []record.Owner, _ error) {
	const most = 24
	in := n.incarnation()
	if in == nil {
		return nil, api.ErrNotJoined
	}
	list, err := placement.ReadMemberList(ctx, in.Store())
	m, _ := in.View.Map()
	for _, i := range rand.Perm(len(list.Members)) {
		if member := list.Members[i]; len(found) < most && member.Zone == at.Zone && member.Machine != at.Machine && isSpare(member, m) {
			found = append(found, member.Owner())
		}
	}
	return found, err
}

// serveTrunk relays for an owner, for as long as this node is spare.
func (n *node) serveTrunk(w http.ResponseWriter, r *http.Request) {
	a, err := n.agentOf(r.FormValue("to"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusGone)
		return
	}
	ticket, err := strconv.ParseUint(r.FormValue("ticket"), 10, 64)
	if err != nil {
		http.Error(w, "the ticket is no number", http.StatusBadRequest)
		return
	}
	spare := func() bool {
		m, _ := a.In.View.Map()
		return isSpare(a.In.Self(), m)
	}
	defer n.trunks.Add(-1)
	if n.trunks.Add(1) > int64(2*runtime.NumCPU()) || !spare() {
		http.Error(w, "the node has other work", http.StatusConflict)
		return
	}
	api.AcceptTrunk(w, func(conn *transport.Conn) {
		ctx, cancel := context.WithCancel(a.In.Context())
		defer cancel()
		go func() {
			for clock.Sleep(ctx, wire.RenewEvery) == nil && spare() {
			}
			conn.Close()
		}()
		n.server.Load().Relay(conn, ticket)
	})
}
