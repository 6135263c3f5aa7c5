package demo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/workload"
)

// A night is a demo under way.
type night struct {
	*screen
	cluster *local.Cluster
	env     *workload.Env
	runner  *rowlock.Client // for the planted yield, which needs Run. It is not recorded

	doomed  int    // the node to kill
	standby string // of the doomed table
}

// doomedTable has the larger settlement.
const doomedTable = keyspace.Table(0)

func (n *night) findDoomed(ctx context.Context) error {
	owner, err := api.Client{}.Owner(ctx, n.cluster.Seeds()[0], doomedTable.String())
	n.doomed, n.standby = slices.IndexFunc(n.cluster.Nodes(), func(node local.Node) bool { return node.Name == owner.Node }), owner.Standby
	return err
}

func (n *night) await(ctx context.Context, sinceStart time.Duration) {
	select {
	case <-time.After(n.start.Add(sinceStart).Sub(clock.Now())):
	case <-ctx.Done():
	}
}

func (n *night) plantDeadlock(ctx context.Context) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	o := workload.Rings{MinSize: clients, MaxSize: clients}.Plant(ctx, n.env, 0)
	switch {
	case o.Err != nil:
		return fmt.Errorf("a member of the planted deadlock failed: %w", o.Err)
	case o.Victims != 1 || o.Acquired.Sub(o.Due) > 2*time.Second:
		return fmt.Errorf("the planted deadlock had %d victims, after %s", o.Victims, took(o.Due, o.Acquired))
	}
	n.say("Planted a deadlock of %d transactions across shards. After %s its one victim was told:\n%s",
		clients, took(o.Due, o.Acquired), strings.NewReplacer("; ", "\n  ", "transactions: ", "transactions:\n  ").Replace(o.Told.Error()))
	return nil
}

// plantYield has a refund take an account and then wait for a settled row, and a payment ask for that account.
// The payment must get it while the settlement lasts. It returns once the refund has committed too.
func (n *night) plantYield(ctx context.Context, settlement workload.Settlement) error {
	select {
	case <-n.settling:
	case <-ctx.Done():
		return ctx.Err()
	}
	const accounts = 1
	account := rowlock.Int(-1)
	holding, yielded, refunded := make(chan struct{}), make(chan *rowlock.YieldError, 1), make(chan error, 1)
	announce := sync.OnceFunc(func() { close(holding) })
	go func() {
		defer announce()
		refunded <- n.runner.Run(ctx, func(ctx context.Context, refund *rowlock.Txn) error {
			if _, err := refund.Lock(ctx, accounts, rowlock.Exclusive, account); err != nil {
				return err
			}
			announce()
			_, err := refund.Lock(ctx, settlement.Table, rowlock.Exclusive, rowlock.Int(settlement.Row(0)))
			if y, ok := errors.AsType[*rowlock.YieldError](err); ok && len(yielded) == 0 {
				yielded <- y
			}
			return err
		}, rowlock.WithLabel("refund"))
	}()
	<-holding
	asked := clock.Now()
	if err := n.runner.Run(ctx, func(ctx context.Context, payment *rowlock.Txn) error {
		_, err := payment.Lock(ctx, accounts, rowlock.Exclusive, account)
		return err
	}, rowlock.WithLabel("payment")); err != nil {
		return fmt.Errorf("the planted payment failed: %w", err)
	} else if len(yielded) == 0 {
		return errors.New("the planted refund did not yield to the payment that it held up")
	}
	y := <-yielded
	n.say("A refund waited for the settlement while it held an account. It yielded, and a payment had that account after %s:\n%v\n%v",
		took(asked, clock.Now()), y.Stuck, y.HeldUp)
	if err := <-refunded; err != nil {
		return fmt.Errorf("the refund that yielded failed: %w", err)
	}
	n.say("The refund that yielded has waited for the settlement, holding nothing, and has now committed.")
	return nil
}

// killOwner kills the settlement's owner while a short transaction holds a key there, and has another ask for that key.
// The holder must know of its loss by the time that the other is granted it.
func (n *night) killOwner(ctx context.Context) error {
	if err := n.findDoomed(ctx); err != nil {
		return err
	}
	name, key := n.cluster.Nodes()[n.doomed].Name, []keyspace.Key{keyspace.Int(-1)}
	holder, heir := n.env.Clients[0].Begin(workload.Options{}), n.env.Clients[1].Begin(workload.Options{})
	defer heir.Release(ctx)
	defer holder.Release(ctx)
	if _, err := holder.Lock(ctx, doomedTable, keyspace.Exclusive, key); err != nil {
		return fmt.Errorf("before the crash: %w", err)
	}
	if err := n.cluster.Kill(n.doomed); err != nil {
		return err
	}
	killed := clock.Now()
	n.say("Killed %s, the owner of table %v and its settlement. The standby %s takes over once nobody can trust the old locks.", name, doomedTable, n.standby)
	if _, err := heir.Lock(ctx, doomedTable, keyspace.Exclusive, key); err != nil {
		return fmt.Errorf("table %v did not serve again: %w", doomedTable, err)
	}
	told := holder.Err()
	if told == nil {
		return errors.New("a transaction lost its lock in the crash, and was not told")
	}
	n.say("Table %v serves again after %s. A short transaction that held a lock there was told:\n%v", doomedTable, took(killed, clock.Now()), told)
	return nil
}
