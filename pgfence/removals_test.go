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
		b.keepFewRemovals()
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

// keepFewRemovals has a generation begin at every second removal.
func (b bank) keepFewRemovals() {
	b.exec("create or replace function rowlock_removals_kept() returns bigint language sql immutable as 'select 4'")
}

// replaceOthers replaces accounts 10 to 20, one at a time. After keepFewRemovals, that folds all earlier removals.
func (b bank) replaceOthers() {
	for id := int64(10); id <= 20; id++ {
		b.must(b.send(replacing(b.read(id), id)))
	}
}

// awaitWaiters returns once n statements wait for a lock, or one has ended.
func (b bank) awaitWaiters(n int64, ended chan error) {
	for len(ended) == 0 && b.number("select count(*) from pg_stat_activity where datname = current_database() and wait_event_type = 'Lock'") < n {
		time.Sleep(time.Millisecond)
	}
}

// sendSlowly sends the batch after a statement for each of meanwhile, which waits until that has returned.
func (b bank) sendSlowly(batch *pgx.Batch, meanwhile ...func()) error {
	gate, err := b.db.Acquire(b.Context())
	b.must(err)
	defer gate.Release()
	var slow pgx.Batch
	for i := range meanwhile {
		_, err = gate.Exec(b.Context(), "select pg_advisory_lock($1)", i)
		b.must(err)
		slow.Queue("select pg_advisory_xact_lock($1)", i)
	}
	slow.QueuedQueries = append(slow.QueuedQueries, batch.QueuedQueries...)
	done := make(chan error, 1)
	go func() { done <- b.send(&slow) }()
	for i, f := range meanwhile {
		for len(done) == 0 && b.number(fmt.Sprint("select count(*) from pg_locks where not granted and objid = ", i)) == 0 {
			time.Sleep(time.Millisecond)
		}
		f()
		_, err = gate.Exec(b.Context(), "select pg_advisory_unlock($1)", i)
		b.must(err)
	}
	return <-done
}

// longHolder returns a long transaction that has accounts 1 and 2 in Increment since the savepoint.
func (b bank) longHolder() (*rowlock.Txn, rowlock.Savepoint, rowlock.Grant) {
	b.keepFewRemovals()
	b.replaceOthers()
	txn := b.locks.Begin()
	b.Cleanup(func() { txn.Release(context.Background()) })
	start := txn.Savepoint()
	grant := b.hold(txn, rowlock.Increment, 1, 2)
	time.Sleep(time.Second / 3)
	return txn, start, grant
}

func TestRemovalsOfOtherRowsRefuseNoIncrementWhoseLockIsHeld(t *testing.T) {
	play(t, map[string]func(bank){
		"before and during a slow statement of its batch": func(b bank) {
			_, _, grant := b.longHolder()
			b.replaceOthers()
			b.must(b.sendSlowly(b.increments(grant, 1), b.replaceOthers))
		},
		"but it is refused if it loses its lock and its row during that": func(b bank) {
			txn, _, grant := b.longHolder()
			b.wantStale(b.sendSlowly(b.increments(grant, 1), func() {
				b.must(txn.Release(b.Context()))
				b.must(b.send(replacing(b.read(1), 1)))
			}, b.replaceOthers, b.replaceOthers))
		},
		"since its snapshot": func(b bank) {
			_, _, grant := b.longHolder()
			for _, level := range isolationLevels {
				tx := b.snapshot(level)
				b.replaceOthers()
				b.must(errors.Join(tx.SendBatch(b.Context(), b.increments(grant, 1)).Close(), tx.Commit(b.Context())))
			}
		},
		"after other locks were given back": func(b bank) {
			txn, start, grant := b.longHolder()
			later := txn.Savepoint()
			b.hold(txn, rowlock.Exclusive, 1, 3)
			b.must(errors.Join(txn.Unlock(b.Context(), later, b.table, rowlock.Int(1)), txn.RollbackTo(b.Context(), later),
				txn.Unlock(b.Context(), start, b.table+1, rowlock.Int(1)), txn.Unlock(b.Context(), start, b.table, rowlock.Int(2))))
			b.must(b.send(replacing(b.read(2), 2)))
			b.replaceOthers()
			b.must(b.send(b.increments(grant, 1)))
			b.wantStale(b.send(b.increments(grant, 2)))
		},
		"by its own batch": func(b bank) {
			_, _, grant := b.longHolder()
			var batch pgx.Batch
			batch.Queue("set constraints all immediate")
			b.read(10, 11, 12, 13, 14, 15, 16, 17, 18, 19).Delete(&batch)
			b.must(accounts.Increment(b.Context(), &batch, grant, []int64{1}, "balance = balance + 1"))
			b.must(b.sendAt(pgx.ReadCommitted, &batch))
		},
	})
}

func TestRemovalsOfOtherRowsRefuseNoIncrementAfterSeveralSlowReadsInItsBatch(t *testing.T) {
	play(t, map[string]func(bank){"under READ COMMITTED": func(b bank) {
		_, _, grant := b.longHolder()
		b.must(b.sendSlowly(b.increments(grant, 1), b.replaceOthers, b.replaceOthers))
	}, "as another role than the one that has installed": func(b bank) {
		b.exec("create role installer; grant all on all tables in schema public to installer; grant all on rowlock_removal_count to installer")
		b.exec("alter function rowlock_stamp owner to installer")
		defer b.exec("alter function rowlock_stamp owner to current_user")
		_, _, grant := b.longHolder()
		b.must(b.sendSlowly(b.increments(grant, 1), b.replaceOthers, b.replaceOthers))
	}, "or after its own deletions under REPEATABLE READ": func(b bank) {
		_, _, grant := b.longHolder()
		b.replaceOthers()
		batch := replacing(b.read(10, 11, 12, 13, 14, 15, 16, 17, 18, 19))
		b.must(errors.Join(accounts.Increment(b.Context(), batch, grant, []int64{1}, "balance = balance + 1"), b.sendAt(pgx.RepeatableRead, batch)))
	}})
}

func TestAFoldAndOtherWorkDoNotHinderEachOther(t *testing.T) {
	play(t, map[string]func(bank){
		"a key is removed again after the fold's snapshot": func(b bank) {
			b.keepFewRemovals()
			for id := int64(1); id <= 6; id++ {
				b.must(b.send(replacing(b.read(id), id)))
			}
			deletion := replacing(b.read(11, 12, 13, 14, 15, 16, 17, 18))
			tx := b.snapshot(pgx.RepeatableRead)
			b.must(b.send(replacing(b.read(5), 5)))
			const folded = "select coalesce(max(generation), -1) from rowlock_floors"
			before := b.number(folded)
			b.must(errors.Join(tx.SendBatch(b.Context(), deletion).Close(), tx.Commit(b.Context())))
			if n := b.number("select count(*) from rowlock_recent_removals"); n > 9+4 || b.number(folded) == before {
				b.Errorf("%d removals are kept, though only 9 are newer than the snapshot, and 4 in the generations that it may have named", n)
			}
		},
		"the fold's transaction stays open": func(b bank) {
			b.keepFewRemovals()
			b.replaceOthers()
			deletion := replacing(b.read(2, 3, 4, 5, 6, 7, 8, 9))
			deletion.Queue("set constraints all immediate") // as PREPARE TRANSACTION does
			tx := b.snapshot(pgx.ReadCommitted)
			defer tx.Rollback(b.Context())
			b.must(tx.SendBatch(b.Context(), deletion).Close())
			for level, batch := range map[pgx.TxIsoLevel]*pgx.Batch{
				pgx.Serializable: b.increments(b.grant(1, 19), 1, 19), pgx.ReadCommitted: replacing(b.read(17, 18, 20)),
			} {
				batch.QueuedQueries = append([]*pgx.QueuedQuery{{SQL: "set local lock_timeout = '5s'"}}, batch.QueuedQueries...)
				b.must(b.sendAt(level, batch))
			}
		},
	})
}

func TestThePinMovesWhileALongTransactionsIncrementWaitsForIt(t *testing.T) {
	play(t, map[string]func(bank){"in a transaction of PostgreSQL's": func(b bank) {
		_, _, grant := b.longHolder()
		gate, done := b.snapshot(pgx.ReadCommitted), make(chan error, 2)
		defer gate.Rollback(b.Context())
		_, err := gate.Exec(b.Context(), "select from rowlock_pin")
		b.must(err)
		go func() {
			_, err := b.db.Exec(b.Context(), "select rowlock_move_pin('another', 9e18::bigint)")
			done <- err
		}()
		b.awaitWaiters(1, done)
		credited := make(chan error, 1)
		go func() { credited <- b.sendAt(pgx.ReadCommitted, b.increments(grant, 1)) }()
		b.awaitWaiters(2, credited)
		b.must(errors.Join(gate.Rollback(b.Context()), <-done))
		b.wantWrongCluster(<-credited)
	}})
}

// readAt leaves no stamp.
func (b bank) readAt(level pgx.TxIsoLevel, grant rowlock.Grant, ids ...int64) error {
	tx := b.snapshot(level)
	defer tx.Rollback(b.Context())
	_, _, err := pgfence.Read(b.Context(), tx, accounts, grant, ids, "balance", pgx.RowTo[int64])
	return err
}

func TestAReplacedRowRefusesAnEarlierRead(t *testing.T) {
	scenes := map[string]func(bank){}
	for name, replace := range map[string]func(bank, pgfence.Stamp[int64]){
		"deleted and inserted": func(b bank, s pgfence.Stamp[int64]) { b.must(b.send(replacing(s, 1))) },
		"another row gets its key": func(b bank, s pgfence.Stamp[int64]) {
			var batch pgx.Batch
			b.exec("insert into accounts values (5000, 0)")
			s.Delete(&batch)
			b.read(5000).Update(&batch, "id = 1")
			b.must(b.send(&batch))
		},
	} {
		scenes[name] = func(b bank) {
			paused, later := b.grant(1, 2), b.grant(1)
			replace(b, b.readUnder(later, 1))
			for _, level := range isolationLevels {
				b.wantStale(b.readAt(level, paused, 1))
				b.wantStale(b.readAt(level, paused, 2, 1))
				b.must(errors.Join(b.readAt(level, paused, 2), b.readAt(level, later, 1)))
			}
		}
	}
	play(t, scenes)
}

func TestAGrantThatWasGivenBackOpensNoReplacedRowToAStaleRival(t *testing.T) {
	scenes := map[string]func(bank){}
	for _, mode := range []rowlock.Mode{rowlock.Exclusive, rowlock.Increment} {
		for _, how := range []string{"RollbackTo", "Unlock"} {
			scenes[fmt.Sprint(mode, " and ", how)] = func(b bank) {
				txn := b.locks.Begin()
				defer txn.Release(b.Context())
				start := txn.Savepoint()
				givenBack := b.hold(txn, mode, 1)
				if how == "Unlock" {
					b.must(txn.Unlock(b.Context(), start, b.table, rowlock.Int(1)))
				} else {
					b.must(txn.RollbackTo(b.Context(), start))
				}
				rival := b.grant(1)
				held := b.hold(txn, rowlock.Exclusive, 1)
				b.must(b.send(replacing(b.readUnder(held, 1), 1)))
				if mode == rowlock.Increment {
					for _, level := range isolationLevels {
						b.wantStale(b.sendAt(level, b.increments(givenBack, 1)))
					}
				} else {
					_, _, err := pgfence.Read(b.Context(), b.db, accounts, givenBack, []int64{1}, "balance", pgx.RowTo[int64])
					b.wantStale(err)
				}
				b.wantStale(b.readAt(pgx.ReadCommitted, rival, 1))
				b.must(b.send(b.increments(held, 1)))
				b.wantBalances(1)
			}
		}
	}
	play(t, scenes)
}

func TestAReadIsNotStaleForARemovalByItsOwnTransaction(t *testing.T) {
	play(t, map[string]func(bank){"of another row under the same lock": func(b bank) {
		byTens, txn := accounts, b.locks.Begin()
		defer txn.Release(b.Context())
		byTens.LockKey = func(id int64) rowlock.Key { return rowlock.Int(id / 10) }
		earlier := b.hold(txn, rowlock.Exclusive, 1)
		_, stamp, err := pgfence.Read(b.Context(), b.db, byTens, b.hold(txn, rowlock.Exclusive, 1, 2), []int64{11}, "balance", pgx.RowTo[int64])
		b.must(err)
		b.must(b.delete(stamp))
		_, _, err = pgfence.Read(b.Context(), b.db, byTens, earlier, []int64{12}, "balance", pgx.RowTo[int64])
		b.must(err)
	}})
}

func TestAFoldRefusesNoIncrementOfARunningBatch(t *testing.T) {
	scenes := map[string]func(bank){}
	for more, state := range []string{"just full", "half full"} {
		begin := func(b bank) rowlock.Grant {
			_, _, grant := b.longHolder()
			b.exec(fmt.Sprintf("select setval('rowlock_removal_count', last_value + last_value %% 2 + %d) from rowlock_removal_count", more))
			b.replaceOthers()
			return grant
		}
		scenes["even if the generation that it has seen is "+state] = func(b bank) {
			b.must(b.sendSlowly(b.increments(begin(b), 1), b.replaceOthers))
		}
		scenes["if the next removals are rolled back when that is "+state] = func(b bank) {
			b.must(b.sendSlowly(b.increments(begin(b), 1), func() {
				tx := b.snapshot(pgx.ReadCommitted)
				_, stamp, err := pgfence.Read(b.Context(), tx, accounts, b.grant(3, 4, 5, 6, 7), []int64{3, 4, 5, 6, 7}, "balance", pgx.RowTo[int64])
				b.must(errors.Join(err, tx.SendBatch(b.Context(), replacing(stamp)).Close(), tx.Rollback(b.Context())))
				b.replaceOthers()
			}))
		}
		scenes["if it folds by itself when that is "+state] = func(b bank) {
			grant := begin(b)
			batch := replacing(b.read(10, 11, 12, 13, 14, 15, 16, 17, 18, 19))
			b.must(errors.Join(accounts.Increment(b.Context(), batch, grant, []int64{1}, "balance = balance + 1"), b.send(batch)))
		}
	}
	play(t, scenes)
}
