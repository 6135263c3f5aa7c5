package chaos

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"rowlock/internal/node/api"
	"rowlock/lab/workload"
)

// These faults take away what prepared locks rest on: both copies of a shard, the raft group, or every process.

// awaitFirstPrepare keeps such a fault back until there is a promise for it to break, or the traffic is over.
func (r *run) awaitFirstPrepare() {
	for !r.hasPrepared.Load() && time.Now().Before(r.end) && workload.Sleep(r.ctx, 10*ms) {
	}
}

// awaitPrepared then gives the clients a few seconds to have a transaction that is prepared just now.
func (r *run) awaitPrepared(s step) {
	r.awaitFirstPrepare()
	ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		found, _ := r.admin.Prepared(ctx, r.cluster.Nodes()[s.node].Listen.Addr, api.Query{Limit: 1})
		if len(found.Txns) > 0 && found.Txns[0].AgeMs > 200 {
			return
		}
		workload.Sleep(ctx, 100*ms)
	}
}

// holders returns the owner and the standby of one of the shards of s's node, or that node alone if it cannot tell.
func (r *run) holders(s step) []int {
	ctx, cancel := context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	status, _ := r.admin.Quorum(ctx, r.cluster.Nodes()[s.node].Listen.Addr)
	own := slices.IndexFunc(status.Nodes, func(n api.NodeStatus) bool { return n.Name == nodeName(s.node) })
	for _, n := range status.Nodes {
		standsBy := own >= 0 && slices.ContainsFunc(n.StandbyOf, func(shard int) bool { return slices.Contains(status.Nodes[own].Shards, shard) })
		if i := slices.Index(r.nodeNames, n.Name); standsBy && i >= 0 && i != s.node {
			return []int{s.node, i}
		}
	}
	return []int{s.node}
}

func namesOf(nodes []int) (names []string) {
	for _, i := range nodes {
		names = append(names, nodeName(i))
	}
	return names
}

// isolateHolders leaves both copies in memory, so the shard must come back with no recovery.
func (r *run) isolateHolders(s step) error {
	r.awaitFirstPrepare()
	holders := namesOf(r.holders(s))
	return r.hold(s, strings.Join(holders, ","), apart(holders, r.everyone())...)
}

func (r *run) killHolders(s step) error { return r.restartTogether(s, r.holders(s), os.Kill, nil) }

// killCoordinators ends the raft group, so that a new one must start.
func (r *run) killCoordinators(s step) error {
	voters := r.voters()
	s.dice.Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
	return r.restartTogether(s, voters[:min(len(voters)/2+1, len(voters))], os.Kill, nil)
}

func (r *run) everyNode() (nodes []int) {
	for i := range r.Nodes {
		nodes = append(nodes, i)
	}
	return nodes
}

func (r *run) cutPower(s step) error { return r.restartTogether(s, r.everyNode(), os.Kill, nil) }
func (r *run) stopCluster(s step) error {
	return r.restartTogether(s, r.everyNode(), syscall.SIGTERM, nil)
}

// loseLogs is a power cut after which one node's log of prepared locks is gone, or else every node's. Then the database must recover.
func (r *run) loseLogs(s step) error {
	lost := r.everyNode()
	if s.dice.IntN(2) == 0 {
		lost = []int{s.node}
	}
	return r.restartTogether(s, r.everyNode(), os.Kill, lost)
}

// restartTogether sends the nodes a signal at once, and starts them again after all have ended, some perhaps without their logs.
// It waits for a node that has lost its disk to have caught up, since a full start needs the folders.
func (r *run) restartTogether(s step, nodes []int, signal os.Signal, withoutLogs []int) (err error) {
	r.awaitPrepared(s)
	defer r.own("disks")()
	slices.Sort(nodes)
	for _, i := range nodes {
		defer r.own(nodeName(i))()
	}
	defer r.begin(s, strings.Join(namesOf(nodes), ","))()
	for _, i := range nodes {
		err = errors.Join(err, r.cluster.Signal(i, signal))
	}
	for _, i := range nodes {
		err = errors.Join(err, awaitEnd(r.ctx, r.cluster.Ended(i)))
	}
	for _, i := range withoutLogs {
		r.noteLostFolder(i)
		err = errors.Join(err, os.RemoveAll(r.cluster.PreparedLog(i)))
	}
	workload.Sleep(r.ctx, s.length)
	for _, i := range nodes {
		err = errors.Join(err, r.cluster.StartNode(i))
	}
	return err
}

// closeCluster is an operator who closes the cluster whatever state it is in, and leaves it to the database to reopen.
func (r *run) closeCluster(s step) error {
	r.awaitFirstPrepare()
	defer r.begin(s, "at "+nodeName(s.node))()
	r.closedByOperator.Store(true)
	ctx, cancel := context.WithTimeout(r.ctx, s.length)
	defer cancel()
	_, _ = r.admin.Close(ctx, r.cluster.Nodes()[s.node].Listen.Addr, api.Close{}) // it may be cut short
	return nil
}
