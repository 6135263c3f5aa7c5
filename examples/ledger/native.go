package main

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"rowlock/examples/ledger/books"
	"rowlock/examples/ledger/twophase"
)

// A ledger is books.Books, or native.
type ledger interface {
	Recover(ctx context.Context) error
	Transfer(ctx context.Context, name string, from, to, amount int64) error
	Pay(ctx context.Context, name string, from, to, amount int64) error
	Settle(ctx context.Context, name string, last, interest int64) error
}

// native is the same ledger without rowlock, as one would write it: each UPDATE takes its server's own row lock.
// It needs no fences, and is as correct. But only lock_timeout ends a deadlock that spans two servers.
type native struct{ servers twophase.Servers }

// Recover has nothing to do, since each server brings back the row locks of its prepared parts.
func (native) Recover(context.Context) error { return nil }

func (n native) Transfer(ctx context.Context, name string, from, to, amount int64) error {
	return n.run(ctx, name, from, func(tx *twophase.Tx) error {
		if left, err := n.add(ctx, tx, from, -amount); err != nil {
			return err
		} else if left < 0 {
			return books.ErrFunds
		}
		_, err := n.add(ctx, tx, to, amount)
		return err
	})
}

func (n native) Settle(ctx context.Context, name string, last, interest int64) error {
	return n.run(ctx, name, books.Treasury, func(tx *twophase.Tx) error {
		if _, err := n.add(ctx, tx, books.Treasury, -last*interest); err != nil {
			return err
		}
		var servers errgroup.Group
		for server := range n.servers {
			servers.Go(func() error {
				var batch pgx.Batch
				batch.Queue("set local lock_timeout = 0") // in a deadlock, the transfer is to give way
				batch.Queue("update accounts set balance = balance + $1 where id between 1 and $2", interest, last)
				return tx.Send(ctx, server, &batch)
			})
		}
		return servers.Wait()
	})
}

func (n native) add(ctx context.Context, tx *twophase.Tx, id, amount int64) (balance int64, err error) {
	var batch pgx.Batch
	batch.Queue("update accounts set balance = balance + $1 where id = $2 returning balance", amount, id).
		QueryRow(func(row pgx.Row) error { return row.Scan(&balance) })
	err = tx.Send(ctx, books.ServerOf(id, len(n.servers)), &batch)
	return balance, err
}

func (n native) run(ctx context.Context, name string, home int64, f func(*twophase.Tx) error) error {
	for {
		if err := n.servers.Do(ctx, name, books.ServerOf(home, len(n.servers)), f); !twophase.Transient(err) {
			return err
		}
		time.Sleep(rand.N(10 * time.Millisecond)) // or both members of a deadlock would meet again
	}
}

// Pay is the same as Transfer, since no UPDATE here reads first.
func (n native) Pay(ctx context.Context, name string, from, to, amount int64) error {
	return n.Transfer(ctx, name, from, to, amount)
}
