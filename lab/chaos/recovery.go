package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/workload"
)

// survey asks every node at once, behind the proxies. One that does not answer gets zero Stats.
func (r *run) survey(ask func(context.Context, string) (api.Stats, error)) []api.Stats {
	timeout := 5 * time.Second
	if time.Now().Before(r.end) {
		timeout = 300 * ms // a paused node must not hold up the next fault
	}
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	all := make([]api.Stats, r.Nodes)
	var asking sync.WaitGroup
	for i, n := range r.cluster.Nodes() {
		asking.Go(func() { all[i], _ = ask(ctx, n.Listen.Addr) })
	}
	asking.Wait()
	return all
}

// voters returns the nodes that vote in etcd and are in touch with it.
func (r *run) voters() (nodes []int) {
	for i, stats := range r.survey(r.admin.Stats) {
		if stats.Coordinator && stats.LeaseMs > 0 {
			nodes = append(nodes, i)
		}
	}
	return nodes
}

const endedByItself = "ended by itself"

// watch writes the timeline, and notices nodes that end with no fault to blame.
func (r *run) watch(ctx context.Context) {
	for second := 1; workload.Sleep(ctx, time.Until(r.start.Add(time.Duration(second)*time.Second))); second++ {
		r.endSecond(second)
		for i, n := range r.cluster.Nodes() {
			if mu := r.owner(n.Name); mu.TryLock() {
				if !r.cluster.Running(i) {
					log, _ := os.ReadFile(n.Log)
					r.problem("node %s %s; its log ends:\n%s", n.Name, endedByItself, log[max(0, len(log)-1500):])
					_ = r.cluster.StartNode(i) // or it is reported again
				}
				mu.Unlock()
			}
		}
	}
}

// checkRecovery requires that, with no operator but the database, every shard grants again and then keeps nothing.
func (r *run) checkRecovery() {
	ctx, cancel := context.WithTimeout(r.ctx, recovery)
	defer cancel()
	if err := r.cluster.WaitReady(ctx); err != nil {
		r.problem("after the faults: %v", err)
		return
	}
	r.stopDatabase()
	r.checkClosures()
	if err := errors.Join(r.finishPrepared(ctx), lockEverything(ctx, r.cluster.Seeds(), r.cluster.Certs("client"))); err != nil {
		r.problem("after the faults: %v", err)
		return
	}
	if r.settings.Strict { // no message is still under way, so only a lease can keep anything
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, 2*longestLease)
		defer cancel()
	}
	for {
		r.result.After = r.survey(r.admin.StatsAfterGC)
		left := leftovers(r.result.Before, r.result.After, r.gateways)
		if len(left) == 0 || !workload.Sleep(ctx, 500*ms) {
			for _, what := range left {
				r.problem("%s", what)
			}
			return
		}
	}
}

// finishPrepared does what a transaction manager does after a crash: it attaches what the clients have left prepared, and releases it.
func (r *run) finishPrepared(ctx context.Context) error {
	left, err := r.admin.Prepared(ctx, r.cluster.Seeds()[0], api.Query{Limit: api.MaxLimit})
	if err != nil {
		return err
	}
	client, err := rowlock.Dial(ctx, r.cluster.Seeds(), rowlock.WithCerts(r.cluster.Certs("client")))
	if err != nil {
		return err
	}
	defer client.Close()
	for _, prepared := range left.Txns {
		txn, err := client.Attach(ctx, prepared.Name)
		if err == nil {
			err = txn.Release(ctx)
		}
		// Those two are for the remains of one whose Prepare or Release was cut short, or that was decided before it lost a shard.
		if err != nil && !errors.Is(err, rowlock.ErrAborted) && !errors.Is(err, rowlock.ErrNotFound) {
			return fmt.Errorf("finishing %q: %w", prepared.Name, err)
		}
	}
	return nil
}

// lockEverything takes all the keys of a table in each shard, which waits for any that were leaked there.
func lockEverything(ctx context.Context, seeds []string, certs string) error {
	client, err := rowlock.Dial(ctx, seeds, rowlock.WithCerts(certs))
	if err != nil {
		return err
	}
	defer client.Close()
	for table := range rowlock.Table(client.Shards()) {
		err := client.Run(ctx, func(ctx context.Context, txn *rowlock.Txn) error {
			_, err := txn.LockRange(ctx, table, rowlock.Exclusive, rowlock.Bytes(nil), rowlock.Int(1<<63-1))
			return err
		})
		if err != nil {
			return fmt.Errorf("locking all of table %v: %w", table, err)
		}
	}
	return nil
}

// leftovers compares each node with the largest at the start, since any coordinator may have become etcd's leader.
// A node whose public API has been used keeps a client of its own for that, with buffers at each owner.
func leftovers(before, after []api.Stats, gateways int) (left []string) {
	var most api.Stats
	for _, s := range before {
		most.Goroutines, most.LiveHeap, most.Memory = max(most.Goroutines, s.Goroutines), max(most.LiveHeap, s.LiveHeap), max(most.Memory, s.Memory)
	}
	for i, s := range after {
		switch {
		case s.Node == "":
			left = append(left, fmt.Sprintf("node %s does not answer", nodeName(i)))
		case s.Txns+s.Waiters > 0 || s.Clients > gateways || s.Clients == 0 && s.Memory > most.Memory:
			left = append(left, fmt.Sprintf("node %s is left with %d transactions, %d waiters, %d clients and %d bytes of lock memory",
				s.Node, s.Txns, s.Waiters, s.Clients, s.Memory))
		case s.Goroutines > most.Goroutines*3/2 || s.LiveHeap > most.LiveHeap+32<<20:
			left = append(left, fmt.Sprintf("node %s is left with %d goroutines and %d MiB of heap; no node began with more than %d and %d",
				s.Node, s.Goroutines, s.LiveHeap>>20, most.Goroutines, most.LiveHeap>>20))
		}
	}
	return left
}
