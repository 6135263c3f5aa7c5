package pgfence_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"rowlock"
	"rowlock/pgfence"
)

func (b bank) begin() *rowlock.Txn {
	txn := b.locks.Begin()
	b.Cleanup(func() { txn.Release(context.Background()) })
	return txn
}

func (b bank) wantStillHeld(err error) {
	b.Helper()
	if err == nil || pgfence.Stale(err) || !strings.Contains(err.Error(), "still held") {
		b.Errorf("got %v, want a refusal that says that the lock is still held", err)
	}
}

// laterUses are what a transaction can do to rows under a later grant.
var laterUses = map[string]func(b bank, later rowlock.Grant, ids []int64){
	"increment": func(b bank, later rowlock.Grant, ids []int64) { b.must(b.send(b.increments(later, ids...))) },
	"read":      func(b bank, later rowlock.Grant, ids []int64) { b.readUnder(later, ids...) },
	"write":     func(b bank, later rowlock.Grant, ids []int64) { b.must(b.write(5, b.readUnder(later, ids...))) },
	"replacement": func(b bank, later rowlock.Grant, ids []int64) {
		b.must(b.send(replacing(b.readUnder(later, ids...), ids...)))
	},
}

func TestAGrantOutlivesItsTransactionsLaterUses(t *testing.T) {
	scenes := map[string]func(bank){}
	for name, use := range laterUses {
		for _, ids := range [][]int64{{1}, {3, 1, 2}} {
			scenes[fmt.Sprint(name, ids)] = func(b bank) {
				b.table = rowlock.Sharded(1)
				rival, txn := b.grant(ids...), b.begin()
				earlier := b.hold(txn, rowlock.Exclusive, ids...)
				stamp := b.readUnder(earlier, ids...)
				other := txn.Savepoint() // what it gives back of other rows changes nothing
				b.hold(txn, rowlock.Exclusive, 7, 8)
				b.must(errors.Join(txn.Unlock(b.Context(), other, b.table, rowlock.Int(7)), txn.RollbackTo(b.Context(), other)))

				use(b, b.hold(txn, rowlock.Exclusive, ids...), ids)
				b.wantStillHeld(b.write(6, stamp))
				b.must(b.send(b.increments(earlier, ids...)))
				b.must(b.write(7, b.readUnder(earlier, ids...)))
				b.wantBalances(7)
				b.wantStale(b.readAt(pgx.ReadCommitted, rival, ids...))

				b.must(txn.Release(b.Context()))
				b.read(1)
				b.wantStale(b.readAt(pgx.ReadCommitted, earlier, ids...))
				b.wantStale(b.write(6, stamp))
			}
		}
	}
	play(t, scenes)
}

func TestAnEarlierGrantPassesNoRival(t *testing.T) {
	play(t, map[string]func(bank){
		"if it was built from its fields": func(b bank) {
			earlier := b.grant(1)
			b.read(1)
			b.wantStale(b.readAt(pgx.ReadCommitted, rowlock.Grant{Cluster: earlier.Cluster, Fence: earlier.Fence}, 1))
		},
		"that has incremented beside it": func(b bank) {
			txn := b.begin()
			shared := b.hold(txn, rowlock.Increment, 1)
			b.must(b.credit(1)())
			b.readUnder(b.hold(txn, rowlock.Exclusive, 2), 2)
			b.wantStale(b.readAt(pgx.ReadCommitted, shared, 1))
		},
		"that has written beside a lock which lets it": func(b bank) {
			txn := b.begin()
			weak, rival := b.hold(txn, rowlock.KeyShare, 1), b.begin()
			b.readUnder(b.hold(rival, rowlock.NoKeyUpdate, 1), 1)
			b.readUnder(b.hold(txn, rowlock.Exclusive, 2), 2)
			b.wantStale(b.send(b.increments(weak, 1)))
		},
		"whose row comes after a missing one, in another shard": func(b bank) {
			b.table = rowlock.Sharded(1)
			const missing = 99
			txn := b.begin()
			earlier := b.hold(txn, rowlock.Exclusive, missing, 1)
			b.exec(fmt.Sprintf("insert into accounts values (0, 0, %d)", earlier.FenceOf(rowlock.Int(1))+1))
			for range 5 { // the missing row's shard runs ahead
				b.readAt(pgx.ReadCommitted, b.hold(txn, rowlock.Exclusive, missing), missing)
			}
			aliased := accounts
			aliased.LockKey = func(id int64) rowlock.Key { return rowlock.Int(max(id, 1)) }
			_, _, err := pgfence.Read(b.Context(), b.db, aliased, earlier, []int64{missing, 0}, "balance", pgx.RowTo[int64])
			b.wantStillHeld(err)
		},
	})
}

func TestRunGivesUpOnARefusalThatNoRivalHasCaused(t *testing.T) {
	run := func(b bank, f func(*rowlock.Txn, rowlock.Grant) error) (attempts int, err error) {
		err = pgfence.Run(b.Context(), b.locks, func(_ context.Context, txn *rowlock.Txn) error {
			if attempts++; attempts > 10 {
				return errors.New("it would go on for ever")
			}
			return f(txn, b.hold(txn, rowlock.Exclusive, 0, 1, 2))
		})
		return attempts, err
	}
	scenes := map[string]func(bank){
		"a fence that was copied into the row": func(b bank) {
			b.exec("insert into accounts values (0, 0, 9e18)")
			_, err := run(b, func(_ *rowlock.Txn, grant rowlock.Grant) error { return b.readAt(pgx.ReadCommitted, grant, 0) })
			b.wantStillHeld(err)
		},
		"a write after its own increment, in a batch that is read result by result": func(b bank) {
			_, err := run(b, func(txn *rowlock.Txn, grant rowlock.Grant) (err error) {
				batch := b.increments(b.hold(txn, rowlock.Increment, 1), 1)
				b.readUnder(grant, 1).Update(batch, "balance = 7")
				results := b.db.SendBatch(b.Context(), batch)
				for i := 0; i < batch.Len() && err == nil; i++ {
					_, err = results.Exec()
				}
				return cmp.Or(err, results.Close())
			})
			b.wantStillHeld(err)
		},
		"but not if earlier holders keep stamping the row after its snapshot": func(b bank) {
			attempts := 0
			b.must(pgfence.Run(b.Context(), b.locks, func(ctx context.Context, txn *rowlock.Txn) error {
				tx := b.snapshot(pgx.RepeatableRead)
				defer tx.Rollback(ctx)
				if attempts++; attempts < 5 {
					b.read(1)
				}
				_, _, err := pgfence.Read(ctx, tx, accounts, b.hold(txn, rowlock.Exclusive, 1), []int64{1}, "balance", pgx.RowTo[int64])
				return err
			}))
		},
		"but not if the next attempt passes": func(b bank) {
			lost := false
			attempts, err := run(b, func(_ *rowlock.Txn, grant rowlock.Grant) error {
				stamp := b.readUnder(grant, 1)
				if !lost {
					b.exec("delete from rowlock_stamps") // as a failover to a replica that lags does
					lost = true
				}
				return b.write(7, stamp)
			})
			if err != nil || attempts != 2 {
				b.Errorf("got %v after %d attempts", err, attempts)
			}
		},
	}
	for _, level := range []pgx.TxIsoLevel{pgx.RepeatableRead, pgx.Serializable} {
		for _, ids := range [][]int64{{1}, {1, 2}} {
			scenes[fmt.Sprint("a read by the pool after the snapshot of a ", level, ids)] = func(b bank) {
				_, err := run(b, func(_ *rowlock.Txn, grant rowlock.Grant) error {
					tx := b.snapshot(level)
					defer tx.Rollback(b.Context())
					var batch pgx.Batch
					b.readUnder(grant, ids...).Update(&batch, "balance = 7")
					return tx.SendBatch(b.Context(), &batch).Close()
				})
				if b.wantStillHeld(err); !strings.Contains(err.Error(), "give Read") {
					b.Errorf("%v does not say what to do", err)
				}
			}
		}
	}
	play(t, scenes)
}
