// Package books moves money between accounts on several PostgreSQL servers, by plain read-then-write under rowlock.
// It is the pattern to copy:
//
//  1. Lock the rows.
//  2. Read them with pgfence, which stamps the grant's fence on them.
//  3. Validate.
//  4. Write them under their stamps, and commit on all servers with twophase.
//
// A transfer holds no lock in PostgreSQL while it waits for one in rowlock. So every deadlock is rowlock's to see.
package books

import (
	"context"
	_ "embed"
	"errors"
	"math"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"rowlock"
	"rowlock/examples/ledger/twophase"
	"rowlock/pgfence"
)

// Schema creates the tables of one server. Accounts.Install must follow.
//
//go:embed schema.sql
var Schema string

// Accounts is that table.
var Accounts = pgfence.Table[int64]{Name: "accounts", Key: "id", KeyType: "bigint", LockKey: rowlock.Int}

// Treasury is the account that pays interest.
const Treasury = 0

// ErrFunds refuses a transfer that would overdraw an account.
var ErrFunds = errors.New("insufficient funds")

var errOverflow = errors.New("a balance would not fit in 64 bits")

func checkPayment(from, to, amount int64) error {
	if from < 0 || to < 0 { // no server would have it
		return errors.New("an account's number cannot be negative")
	}
	if from == to { // it would read one row twice, and its second stamp would refuse its first write
		return errors.New("an account cannot pay itself")
	}
	if amount < 0 { // only the payer's funds are checked
		return errors.New("an amount cannot be negative")
	}
	return nil
}

// Books are the accounts on all servers. Those of server s are locked in table FirstTable + s.
type Books struct {
	Servers    twophase.Servers
	Locks      *rowlock.Client
	FirstTable rowlock.Table
	Recovered  func(committed, rolledBack int) // if not nil, told of the prepared parts that Settle has finished for an earlier attempt
	Options    []rowlock.TxnOption             // for every transaction
}

// ServerOf returns which of so many servers has an account.
func ServerOf(id int64, servers int) int { return int(id % int64(servers)) }

// Transfer moves amount between two accounts. name must be unique to it.
//
// It locks each account when it comes to it, as two SQL statements would. So two transfers can deadlock.
func (b Books) Transfer(ctx context.Context, name string, from, to, amount int64) error {
	if err := checkPayment(from, to, amount); err != nil {
		return err
	}
	return b.run(ctx, name, from, func(ctx context.Context, txn *rowlock.Txn, tx *twophase.Tx) error {
		debit, err := b.debit(ctx, txn, from, amount)
		if err != nil {
			return err
		}
		credit, err := b.lockAndRead(ctx, txn, to)
		if err != nil {
			return err
		}
		if err := credit.add(0, amount); err != nil {
			return err
		}
		debit.write(tx.AtCommit(debit.server))
		credit.write(tx.AtCommit(credit.server))
		return txn.Validate(ctx)
	})
}

// Pay is Transfer to a busy account. It credits that without reading it, so payments to one account need not wait for one another in rowlock.
func (b Books) Pay(ctx context.Context, name string, from, to, amount int64) error {
	if err := checkPayment(from, to, amount); err != nil {
		return err
	}
	return b.run(ctx, name, from, func(ctx context.Context, txn *rowlock.Txn, tx *twophase.Tx) error {
		debit, err := b.debit(ctx, txn, from, amount)
		if err != nil {
			return err
		}
		server := ServerOf(to, len(b.Servers))
		grant, err := txn.Lock(ctx, b.FirstTable+rowlock.Table(server), rowlock.Increment, Accounts.LockKey(to))
		if err != nil {
			return err
		}
		debit.write(tx.AtCommit(debit.server))
		if err := Accounts.Increment(ctx, tx.AtCommit(server), grant, []int64{to}, "balance = balance + $1", amount); err != nil {
			return err
		}
		return txn.Validate(ctx)
	})
}

// debit returns an account as it is to be written.
func (b Books) debit(ctx context.Context, txn *rowlock.Txn, id, amount int64) (rows, error) {
	r, err := b.lockAndRead(ctx, txn, id)
	if err != nil {
		return r, err
	}
	if r.balances[0] < amount {
		return r, ErrFunds
	}
	return r, r.add(0, -amount)
}

// Settle pays interest to the accounts from 1 to last, in one transaction on all servers at once. However many
// there are, rowlock soon holds them as one range for each server, and accounts above last stay free.
//
// Its locks are prepared under name before any server prepares. If the process dies after that, they stay until Settle is called again
// with that name, also through a power cut or the loss of disks (see [Books.Recover]). So no payment into those accounts gets ahead of the recovery.
// After an error they may stay too, so call it again.
func (b Books) Settle(ctx context.Context, name string, last, interest int64) error {
	if last < 0 || interest < 0 || interest > math.MaxInt64/max(last, 1) {
		return errors.New("a settlement's last account and interest cannot be negative, and their product must fit in 64 bits")
	}
	finish := func(ctx context.Context, _ *rowlock.Txn) error { return b.finishEarlier(ctx, name) }
	// Within the work, a failure of this would be dropped if the work has committed, and the earlier locks would stay for good.
	if err := pgfence.Run(ctx, b.Locks, finish); err != nil {
		return err
	}
	for {
		// Run repeats nothing after Prepare, since another process may have finished it. Here that is safe: a name commits only once.
		err := b.trySettling(ctx, name, last, interest)
		if _, unreleased := errors.AsType[*rowlock.ReleaseError](err); err == nil || unreleased { // no lease ends prepared locks
			_ = b.forget(ctx, name) // or else finish does, which takes longer
			return pgfence.Run(ctx, b.Locks, finish)
		}
		if mayPass := twophase.Transient(err) || errors.Is(err, rowlock.ErrAborted); !mayPass || ctx.Err() != nil {
			return err
		}
	}
}

func (b Books) trySettling(ctx context.Context, name string, last, interest int64) error {
	const batch = 5000
	step := int64(len(b.Servers))
	return b.run(ctx, name, Treasury, func(ctx context.Context, txn *rowlock.Txn, tx *twophase.Tx) error {
		if err := b.finishEarlier(ctx, name); err != nil {
			return err
		}
		servers, inGroup := errgroup.WithContext(ctx)
		for next := range step {
			servers.Go(func() error {
				for next <= last && inGroup.Err() == nil {
					var ids []int64
					for ; next <= last && len(ids) < batch; next += step {
						ids = append(ids, next)
					}
					rows, err := b.lockAndRead(ctx, txn, ids...)
					if err != nil {
						return err
					}
					for i, id := range ids {
						amount := interest
						if id == Treasury {
							amount = -last * interest
						}
						if err := rows.add(i, amount); err != nil {
							return err
						}
					}
					var writes pgx.Batch
					rows.write(&writes)
					if err := tx.Send(ctx, rows.server, &writes); err != nil {
						return err
					}
				}
				return inGroup.Err()
			})
		}
		if err := servers.Wait(); err != nil {
			return err
		}
		if err := txn.Prepare(ctx, name); err != nil {
			return err
		}
		if err := b.remember(ctx, name, last); err != nil {
			return err
		}
		return txn.Validate(ctx) // a recovery just before now would have missed it
	})
}

// rows are accounts of one server, as they were read under a lock.
type rows struct {
	server   int
	balances []int64
	stamp    pgfence.Stamp[int64]
}

func (b Books) lockAndRead(ctx context.Context, txn *rowlock.Txn, ids ...int64) (r rows, err error) {
	r.server = ServerOf(ids[0], len(b.Servers))
	keys := make([]rowlock.Key, len(ids))
	for i, id := range ids {
		keys[i] = Accounts.LockKey(id)
	}
	grant, err := txn.Lock(ctx, b.FirstTable+rowlock.Table(r.server), rowlock.Exclusive, keys...)
	if err != nil {
		return r, err
	}
	// If the last holder died with its part prepared, this waits in PostgreSQL until that has been recovered.
	r.balances, r.stamp, err = pgfence.Read(ctx, b.Servers[r.server], Accounts, grant, ids, "balance", pgx.RowTo[int64])
	return r, err
}

func (r rows) add(i int, amount int64) error {
	sum := r.balances[i] + amount
	if (sum < r.balances[i]) != (amount < 0) {
		return errOverflow
	}
	r.balances[i] = sum
	return nil
}

func (r rows) write(batch *pgx.Batch) {
	r.stamp.Update(batch, "balance = ($1::bigint[])[rowlock_n]", r.balances)
}

// run calls f and commits, until that has succeeded or cannot. The commit is decided on the server of account home.
func (b Books) run(ctx context.Context, name string, home int64, f func(context.Context, *rowlock.Txn, *twophase.Tx) error) error {
	return pgfence.Run(ctx, b.Locks, func(ctx context.Context, txn *rowlock.Txn) error {
		return again(b.Servers.Do(ctx, name, ServerOf(home, len(b.Servers)), func(tx *twophase.Tx) error { return f(ctx, txn, tx) }))
	}, append([]rowlock.TxnOption{rowlock.WithLabel(name)}, b.Options...)...)
}
