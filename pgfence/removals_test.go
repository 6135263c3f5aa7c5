package pgfence_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"rowlock"
	"rowlock/lab/suite"
	"rowlock/pgfence"
)

var isolationLevels = []pgx.TxIsoLevel{pgx.ReadCommitted, pgx.RepeatableRead, pgx.Serializable}

func TestAReplacedRowRefusesAnEarlierIncrementHoweverItsKeyIsSpelled(t *testing.T) {
	numbered := accounts
	numbered.KeyType = "numeric"
	scenes := map[string]func(bank){}
	for column, remove := range map[string]func(pgfence.Stamp[int64], *pgx.Batch){
		"numeric":      pgfence.Stamp[int64].Delete,
		"numeric(9,2)": func(s pgfence.Stamp[int64], batch *pgx.Batch) { s.Update(batch, "id = id + 100 * (id % 2)") },
	} {
		scenes[column] = func(b bank) {
			b.exec("alter table accounts alter id type " + column)
			paused := b.grant(1)
			_, stamp, err := pgfence.Read(b.Context(), b.db, numbered, b.grant(1, 2), []int64{2, 1}, "balance", pgx.RowTo[int64])
			b.must(err)
			var batch pgx.Batch
			remove(stamp, &batch)
			batch.Queue("insert into accounts values (1.0, 0)")
			b.must(b.send(&batch))
			for _, level := range isolationLevels {
				var credit pgx.Batch
				b.must(numbered.Increment(b.Context(), &credit, paused, []int64{1}, "balance = balance + 1"))
				b.wantStale(b.sendAt(level, &credit))
			}
		}
	}
	play(t, scenes)
}

// snapshot begins a transaction, and has it take its snapshot.
func (b bank) snapshot(level pgx.TxIsoLevel) pgx.Tx {
	tx, err := b.db.BeginTx(b.Context(), pgx.TxOptions{IsoLevel: level})
	b.must(err)
	_, err = tx.Exec(b.Context(), "select 1")
	b.must(err)
	return tx
}

func TestSerializableTransactionsThatDeleteAndIncrementDifferentRowsBothCommit(t *testing.T) {
	scenes := map[string]func(bank){}
	for _, age := range []time.Duration{0, time.Second / 3} {
		scenes[fmt.Sprint("after ", age)] = func(b bank) {
			one, other := b.increments(b.grant(1), 1), b.increments(b.grant(2000), 2000)
			b.exec(`drop table accounts; create table accounts (id bigint, balance bigint) partition by range (id);
				create table low partition of accounts for values from (0) to (1000); create table high partition of accounts default;
				insert into accounts values (1, 0), (2, 0), (2000, 0), (2001, 0)`) // so that they search no page in common
			b.must(accounts.Install(b.Context(), b.db))
			var oneDeletion, otherDeletion pgx.Batch
			b.read(2).Delete(&oneDeletion)
			b.read(2001).Delete(&otherDeletion)
			time.Sleep(age)
			first, second := b.snapshot(pgx.Serializable), b.snapshot(pgx.Serializable)
			b.must(errors.Join(first.SendBatch(b.Context(), one).Close(), second.SendBatch(b.Context(), other).Close(),
				first.SendBatch(b.Context(), &oneDeletion).Close(), second.SendBatch(b.Context(), &otherDeletion).Close(),
				first.Commit(b.Context()), second.Commit(b.Context())))
		}
	}
	play(t, scenes)
}

// churn inserts and deletes 35,000 rows, which is more than twice the removals that are kept.
func (b bank) churn(from int64) {
	ids := make([]int64, 5000)
	for range 7 {
		for i := range ids {
			ids[i], from = from, from+1
		}
		b.exec(fmt.Sprintf("insert into accounts select generate_series(%d, %d), 0", ids[0], from-1))
		b.must(b.delete(b.read(ids...)))
	}
}

func TestRemovalsTakeBoundedSpaceAndStillRefuseOnlyLostLocks(t *testing.T) {
	suite.Long(t)
	play(t, map[string]func(bank){"as a role with rights to its table alone": func(b bank) {
		admin, live, unlocked := b, b.locks.Begin(), b.locks.Begin()
		defer live.Release(b.Context())
		defer unlocked.Release(b.Context())
		b.db = b.as("clerk", "all on accounts")
		paused, held, start := b.grant(1), b.hold(live, rowlock.Increment, 3), unlocked.Savepoint()
		givenBack := b.hold(unlocked, rowlock.Increment, 2)
		b.must(unlocked.RollbackTo(b.Context(), start))
		b.must(b.send(replacing(b.read(1, 2), 1, 2)))
		repeatable, serializable := admin.snapshot(pgx.RepeatableRead), admin.snapshot(pgx.Serializable)
		defer repeatable.Rollback(b.Context())
		defer serializable.Rollback(b.Context())

		b.churn(100_000)
		b.churn(200_000)
		time.Sleep(time.Second / 3) // live is then a long transaction on any machine

		const rowsOfAllTables = `select sum((xpath('//n/text()', query_to_xml('select count(*) as n from ' || relname, false, false, '')))[1]::text::bigint)
			from pg_class where relkind = 'r' and starts_with(relname, 'rowlock_')`
		if n := admin.number(rowsOfAllTables); n > 2*16384 {
			b.Errorf("70,000 deletions have left %d rows", n)
		}
		for _, old := range []pgx.Tx{repeatable, serializable} {
			if old.SendBatch(b.Context(), b.increments(paused, 1)).Close() == nil {
				b.Error("a stale increment is accepted under a snapshot from before the deletions")
			}
			b.must(old.Rollback(b.Context()))
		}
		for _, level := range isolationLevels {
			b.wantStale(b.sendAt(level, b.increments(paused, 1)))
			b.wantStale(b.sendAt(level, b.increments(givenBack, 2)))
			b.must(errors.Join(b.sendAt(level, b.increments(held, 3)), b.sendAt(level, b.increments(b.grant(1), 1))))
		}
		b.table = 2 // whose shard has lower fences
		b.must(b.credit(4)())
		b.wantBalances(3, 0, 33, 41)
	}})
}

func TestRemovalsThatAreFoldedAmidOtherWorkAdmitNoStaleIncrement(t *testing.T) {
	suite.Long(t)
	play(t, map[string]func(bank){"at each isolation level": func(b bank) {
		b.exec("create or replace function rowlock_removals_kept() returns bigint language sql immutable as 'select 4'")
		b.table = rowlock.Sharded(1)
		const workers, rounds, fees = 6, 50, 20
		var group errgroup.Group
		for worker := range int64(workers) {
			level := isolationLevels[worker%3]
			group.Go(func() error {
				for round := range int64(rounds) {
					id := 1 + 3*worker + round%3
					paused := b.grant(id)
					err := pgfence.Run(b.Context(), b.locks, func(ctx context.Context, txn *rowlock.Txn) error {
						batch := replacing(b.read(id), id)
						return errors.Join(accounts.Increment(ctx, batch, b.hold(txn, rowlock.Increment, fees), []int64{fees}, "balance = balance + 1"), b.sendAt(level, batch))
					})
					if err != nil {
						return err
					}
					if b.sendAt(level, b.increments(paused, id)) == nil {
						return fmt.Errorf("a stale increment of row %d was accepted under %s", id, level)
					}
				}
				return nil
			})
		}
		b.must(group.Wait())
		if got, want := b.number("select balance from accounts where id = 20"), int64(200+workers*rounds); got != want {
			b.Errorf("the fees are %d, want %d", got, want)
		}
	}})
}
