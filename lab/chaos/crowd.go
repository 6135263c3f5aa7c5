package chaos

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/workload"
)

// A crowd is many clients whose packets come late, as at a machine that is full of them. The two owners that they call take relays,
// and invite the recorded clients there too. So the run's faults hit relays, and connections that carry several links.
// No history has the crowd's calls, which are for tables that nobody else uses.
const (
	leastNodesForACrowd        = 7 // three coordinators, two crowded owners and two relays
	crowdClients, crowdCallers = 72, 2
	crowdLateness              = 25 * ms
	crowdsFirstTable           = 1 << 30
)

// hasCrowd draws one for a third of the seeds.
func (c Config) hasCrowd() bool {
	return c.Crowd || c.Varied && c.Nodes >= leastNodesForACrowd && c.Zones == 0 && rand.New(rand.NewPCG(c.Seed, 3)).IntN(3) == 0
}

// allowRelays leaves nodes that may be relays: coordinators are none, and neither is a node on its owner's machine.
func allowRelays(setup *local.Config) {
	setup.Coordinators = 3
	setup.Args = func(i int) []string { return []string{"--machine", nodeName(i)} }
}

// startCrowd counts in the Result how many links were relayed.
func (r *run) startCrowd() (stop func(), err error) {
	status, err := r.admin.Status(r.ctx, r.cluster.Seeds()[0])
	if err != nil {
		return nil, err
	}
	var requests []rowlock.Request
	for _, n := range slices.DeleteFunc(status.Nodes, func(n api.NodeStatus) bool { return len(n.Shards) == 0 }) {
		if table := crowdsFirstTable*r.Shards + n.Shards[0]; len(requests) < 2 {
			requests = append(requests, rowlock.Request{Table: rowlock.Table(table), Mode: rowlock.Shared, Keys: []rowlock.Key{rowlock.Int(0)}})
		}
	}
	ctx, cancel := context.WithCancel(r.ctx)
	var running sync.WaitGroup
	for range crowdClients {
		running.Go(func() { r.crowdIn(ctx, requests) })
	}
	running.Go(func() {
		for workload.Sleep(ctx, time.Second) {
			var links int64
			for _, stats := range r.survey(r.admin.Stats) {
				links += stats.RelayedLinks
			}
			r.mu.Lock()
			r.result.RelayedLinks = max(r.result.RelayedLinks, links)
			r.mu.Unlock()
		}
	})
	return func() { cancel(); running.Wait() }, nil
}

// crowdIn is one client of the crowd. Its calls may fail, since faults are in force.
func (r *run) crowdIn(ctx context.Context, requests []rowlock.Request) {
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		return lateConn{conn}, nil
	}
	client, err := rowlock.Dial(ctx, r.cluster.Seeds(), rowlock.WithCerts(r.cluster.Certs("client")), rowlock.WithDialer(dial))
	if err != nil {
		return
	}
	defer client.Close()
	var callers sync.WaitGroup
	for range crowdCallers {
		callers.Go(func() {
			for workload.Sleep(ctx, ms) {
				txn := client.Begin()
				_, _ = txn.LockAll(ctx, requests...)
				_ = txn.Release(ctx)
			}
		})
	}
	callers.Wait()
}

type lateConn struct{ net.Conn }

func (c lateConn) Write(b []byte) (int, error) {
	time.Sleep(rand.N(crowdLateness))
	return c.Conn.Write(b)
}
