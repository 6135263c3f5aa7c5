package pgfence_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"rowlock"
	"rowlock/pgfence"
)

// credit locks the rows in Increment, and loses the locks at once. It returns the function that adds 1 to them.
func (b bank) credit(ids ...int64) func() error {
	txn := b.locks.Begin()
	grant := b.hold(txn, rowlock.Increment, ids...)
	b.must(txn.Release(b.Context()))
	return func() error { return b.send(b.increments(grant, ids...)) }
}

func TestIncrements(t *testing.T) {
	play(t, map[string]func(bank){
		"they are accepted in any order": func(b bank) {
			first, second := b.credit(1, 2), b.credit(2)
			b.must(second())
			b.must(first())
			b.wantBalances(11, 22, 30)
			b.wantNoFence("update accounts set balance = 0 where id = 1")
		},
		"one row that a later holder has read refuses them all": func(b bank) {
			paused := b.credit(1, 2)
			b.read(2)
			b.wantStale(paused())
			b.wantBalances(10, 20)
		},
		"rows are locked in the order of their ids, wherever they are stored": func(b bank) {
			b.must(b.credit(1)()) // which stores it behind the others
			b.exec("analyze accounts")
			first, err := b.db.Begin(b.Context())
			b.must(err)
			defer first.Rollback(b.Context())
			_, err = first.Exec(b.Context(), "select from accounts where id = 1 for update")
			b.must(err)
			credit, done := b.credit(1, 2, 3), make(chan error, 1)
			go func() { done <- credit() }()
			for waits := false; !waits && len(done) == 0; {
				waits = b.number("select count(*) from pg_locks where not granted") > 0
			}
			_, err = first.Exec(b.Context(), "select from accounts where id in (2, 3) for update nowait")
			b.must(errors.Join(err, first.Rollback(b.Context()), <-done))
		},
		"a missing row is no reason to retry": func(b bank) {
			for _, ids := range [][]int64{{99}, {1, 99}} {
				if err := b.credit(ids...)(); err == nil || pgfence.Stale(err) {
					b.Errorf("%v: got %v", ids, err)
				}
			}
			b.wantBalances(10)
		},
		"an id that is named twice is counted as one row": func(b bank) {
			if err := b.credit(1, 1)(); err == nil || !strings.Contains(err.Error(), "2 ids match 1 rows") {
				b.Errorf("got %v", err)
			}
			b.wantBalances(10)
		},
		"their stamp follows a row to another partition": func(b bank) {
			b.partitionByParity()
			b.pauseAtRandom(1)
			b.pauseAtRandom(2, 3)
		},
		"their stamp follows a row though its connection has looked up a table without partitions": func(b bank) {
			conn, err := pgx.ConnectConfig(b.Context(), b.db.Config().ConnConfig)
			b.must(err)
			defer conn.Close(context.Background())
			increment := func() {
				txn := b.locks.Begin()
				defer txn.Release(b.Context())
				b.must(conn.SendBatch(b.Context(), b.increments(b.hold(txn, rowlock.Increment, 1), 1)).Close())
			}
			increment()
			b.partitionByParity()
			earlier := b.credit(1)
			increment()
			b.must(earlier())
			b.wantBalances(12)
		},
		"their stamp follows a row that leaves their view": func(b bank) {
			b.partitionByParity()
			b.exec("create view low as select *, tableoid from accounts where balance <= 10")
			defer b.exec("drop view low")
			low, earlier, txn := accounts, b.credit(1), b.locks.Begin()
			defer txn.Release(b.Context())
			low.Name = "low"
			var batch pgx.Batch
			b.must(low.Increment(b.Context(), &batch, b.hold(txn, rowlock.Increment, 1), []int64{1}, "balance = balance + 1"))
			b.must(errors.Join(b.send(&batch), earlier()))
			b.wantBalances(12)
		},
		"a view can be incremented": func(b bank) {
			b.exec("create view shown as select * from accounts")
			defer b.exec("drop view shown")
			shown := accounts
			shown.Name = "shown"
			var batch pgx.Batch
			for _, ids := range [][]int64{{}, {1}, {1, 2}} {
				b.must(shown.Increment(b.Context(), &batch, b.grant(1, 2), ids, "balance = balance + 1"))
			}
			b.must(b.db.SendBatch(b.Context(), &batch).Close())
			b.wantBalances(12, 21)
		},
		"a role needs only its rights to the table": func(b bank) {
			b.db = b.as("payer", "select, update on accounts")
			b.must(b.credit(1)())
			if _, err := b.db.Exec(b.Context(), "select rowlock_stamp_increments('accounts'::regclass, '{null}', '{2}', '{0}', '{99}', '{}')"); err == nil {
				b.Error("it can stamp a row without the checks")
			}
		},
		"a write takes their stamp away": func(b bank) {
			b.must(b.credit(1)())
			b.must(b.delete(b.read(1)))
			if n := b.number("select count(*) from rowlock_stamps"); n != 0 {
				b.Errorf("%d stamps are left", n)
			}
		},
		"no pause loses a credit": func(b bank) {
			b.pauseAtRandom(1)
			b.pauseAtRandom(2, 3)
		},
	})
}

// pauseAtRandom has holders of the rows take their steps in any order. Just those must be refused that rule 20.4 refuses.
func (b bank) pauseAtRandom(ids ...int64) {
	random, balance := rand.New(rand.NewPCG(1, 2)), 10*ids[0]
	var paused []func()
	var stamp, highestCredit int // holders, in the order of their grants
	judge := func(holder int, accepted bool, err error) bool {
		if accepted && err != nil || !accepted && !pgfence.Stale(err) {
			b.Fatalf("holder %d, after the stamp of %d and the credit of %d: got %v", holder, stamp, highestCredit, err)
		}
		return accepted
	}
	for holder := 1; holder <= 150; holder++ {
		if random.IntN(3) > 0 {
			credit := b.credit(ids...)
			paused = append(paused, func() {
				if judge(holder, holder > stamp, credit()) {
					balance, highestCredit = balance+1, max(highestCredit, holder)
				}
			})
		} else {
			grant := b.grant(ids...)
			paused = append(paused, func() {
				found, right, err := pgfence.Read(b.Context(), b.db, accounts, grant, ids, "balance", pgx.RowTo[int64])
				if judge(holder, holder > max(stamp, highestCredit), err) {
					stamp, paused = holder, append(paused, func() {
						if judge(holder, holder >= max(stamp, highestCredit), b.write(found[0]+1000, right)) {
							balance += 1000
						}
					})
				}
			})
		}
		for len(paused) > random.IntN(5) {
			random.Shuffle(len(paused), func(i, j int) { paused[i], paused[j] = paused[j], paused[i] })
			step := paused[0]
			paused = paused[1:]
			step()
		}
	}
	if got := b.number(fmt.Sprint("select balance from accounts where id = ", ids[0])); got != balance || balance < 1000 {
		b.Errorf("the balance is %d, want %d", got, balance)
	}
}

func TestAnIncrementIsRefusedAfterALaterHolderHasReplacedItsRow(t *testing.T) {
	scenes := map[string]func(bank){}
	for how, remove := range map[string]func(pgfence.Stamp[int64], *pgx.Batch){
		"deleted":        pgfence.Stamp[int64].Delete,
		"given new keys": func(s pgfence.Stamp[int64], batch *pgx.Batch) { s.Update(batch, "id = id + 100") },
	} {
		for _, ids := range [][]int64{{1}, {1, 2}} {
			scenes[fmt.Sprint(how, ids)] = func(b bank) {
				paused, pausedWithAnother, bystander := b.credit(1), b.credit(3, 1), b.credit(3)
				var batch pgx.Batch
				remove(b.read(ids...), &batch)
				batch.Queue("insert into accounts select unnest($1::bigint[]), 0", ids)
				b.must(b.db.SendBatch(b.Context(), &batch).Close())
				b.wantStale(paused())
				b.must(errors.Join(b.credit(1)(), bystander()))
				b.wantStale(pausedWithAnother())
				b.wantBalances(1)
			}
		}
	}
	scenes["by a row that had another key"] = func(b bank) {
		paused := b.credit(1)
		b.must(errors.Join(b.delete(b.read(1)), b.update("id = 1", 2)))
		b.wantStale(paused())
	}
	scenes["later, and in another partition"] = func(b bank) {
		b.exec(`drop table accounts; create table accounts (id bigint, balance bigint) partition by range (balance);
			create table poor partition of accounts for values from (0) to (100); create table rich partition of accounts default;
			insert into accounts values (1, 10), (2, 20)`)
		b.must(accounts.Install(b.Context(), b.db))
		for id, name := range map[int64]string{1: "accounts", 2: "poor"} {
			paused := b.credit(id)
			stamp, err := b.readAs(name, id)
			b.must(err)
			b.must(b.delete(stamp))
			b.exec(fmt.Sprintf("insert into accounts values (%d, 500)", id))
			b.wantStale(paused())
		}
	}
	play(t, scenes)
}

// hold locks rows in a transaction that goes on.
func (b bank) hold(txn *rowlock.Txn, mode rowlock.Mode, ids ...int64) rowlock.Grant {
	var keys []rowlock.Key
	for _, id := range ids {
		keys = append(keys, rowlock.Int(id))
	}
	grant, err := txn.Lock(b.Context(), b.table, mode, keys...)
	b.must(err)
	return grant
}

// increments returns a batch that adds 1 to the rows.
func (b bank) increments(grant rowlock.Grant, ids ...int64) *pgx.Batch {
	var batch pgx.Batch
	b.must(accounts.Increment(b.Context(), &batch, grant, ids, "balance = balance + $1", 1))
	return &batch
}

func (b bank) send(batch *pgx.Batch) error { return b.db.SendBatch(b.Context(), batch).Close() }

func (b bank) sendAt(level pgx.TxIsoLevel, batch *pgx.Batch) error {
	return pgx.BeginTxFunc(b.Context(), b.db, pgx.TxOptions{IsoLevel: level}, func(tx pgx.Tx) error { return tx.SendBatch(b.Context(), batch).Close() })
}

// replacing returns a batch that deletes the rows, and inserts them again with nothing in them.
func replacing(stamp pgfence.Stamp[int64], ids ...int64) *pgx.Batch {
	var batch pgx.Batch
	stamp.Delete(&batch)
	batch.Queue("insert into accounts select unnest($1::bigint[]), 0", ids)
	return &batch
}

// partitionByParity makes accounts 1 to 3 anew, so that each increment moves its row.
func (b bank) partitionByParity() {
	b.exec(`drop table accounts; create table accounts (id bigint, balance bigint) partition by list ((balance % 2));
		create table even partition of accounts for values in (0); create table odd partition of accounts default;
		insert into accounts values (1, 10), (2, 20), (3, 30)`)
	b.must(accounts.Install(b.Context(), b.db))
}

func TestAnIncrementIsAcceptedAfterItsOwnTransactionHasReadTheRow(t *testing.T) {
	scenes := map[string]func(bank){}
	for _, table := range []rowlock.Table{1, rowlock.Sharded(1)} {
		for _, ids := range [][]int64{{1}, {3, 1, 2}} {
			scenes[fmt.Sprint(table, ids)] = func(b bank) {
				b.table = table
				other, txn := b.credit(ids...), b.locks.Begin()
				defer txn.Release(b.Context())
				first := b.hold(txn, rowlock.Increment, ids...)
				read := func() pgfence.Stamp[int64] {
					_, stamp, err := pgfence.Read(b.Context(), b.db, accounts, b.hold(txn, rowlock.Exclusive, ids...), ids, "balance", pgx.RowTo[int64])
					b.must(err)
					return stamp
				}
				wantOnlyItsOwn := func(balance int64) {
					b.Helper()
					b.must(b.send(b.increments(first, ids...)))
					b.wantStale(other())
					b.wantBalances(balance)
				}
				stamp := read()
				wantOnlyItsOwn(11)
				b.must(b.write(7, stamp))
				wantOnlyItsOwn(8)
				b.must(b.send(replacing(read(), ids...)))
				wantOnlyItsOwn(1)
				b.must(txn.Release(b.Context()))
				b.read(1)
				b.wantStale(b.send(b.increments(first, ids...)))
			}
		}
	}
	play(t, scenes)
}

func TestRunCompletesAnIncrementThatHasWaitedForAnotherTransaction(t *testing.T) {
	run := func(b bank, ahead *pgx.Batch, level pgx.TxIsoLevel, ids ...int64) {
		b.must(b.credit(3)()) // or it would be the pin that is waited for
		b.must(b.behind(ahead, func() error {
			return pgfence.Run(b.Context(), b.locks, func(_ context.Context, txn *rowlock.Txn) error {
				return b.sendAt(level, b.increments(b.hold(txn, rowlock.Increment, ids...), ids...))
			})
		}))
	}
	play(t, map[string]func(bank){
		"under REPEATABLE READ and SERIALIZABLE": func(b bank) {
			run(b, b.increments(b.grant(1), 1), pgx.RepeatableRead, 1)
			run(b, b.increments(b.grant(1), 1), pgx.Serializable, 1)
			b.wantBalances(14)
		},
		"that moves the row to another partition": func(b bank) {
			b.partitionByParity()
			run(b, b.increments(b.grant(1), 1), pgx.ReadCommitted, 1)
			b.wantBalances(12)
		},
		"that replaces the row": func(b bank) {
			run(b, replacing(b.read(1), 1), pgx.ReadCommitted, 1)
			run(b, replacing(b.read(2), 2), pgx.ReadCommitted, 1, 2)
			b.wantBalances(2, 1)
		},
	})
}

func TestAWriteIsNotStaleForAnIncrementOfItsOwnTransaction(t *testing.T) {
	play(t, map[string]func(bank){"that is queued before it": func(b bank) {
		txn := b.locks.Begin()
		defer txn.Release(b.Context())
		stamp := b.readUnder(b.hold(txn, rowlock.Exclusive, 1), 1)
		batch := b.increments(b.hold(txn, rowlock.Increment, 1), 1)
		stamp.Update(batch, "balance = balance - 5")
		b.wantStillHeld(b.send(batch))
	}})
}

func TestAWriteIsStaleForARivalsIncrementThatFollowsItsOwn(t *testing.T) {
	scenes := map[string]func(bank){}
	for _, ids := range [][]int64{{1}, {2, 1}} {
		scenes[fmt.Sprint(ids)] = func(b bank) {
			b.table = rowlock.Sharded(1)
			txn := b.locks.Begin()
			defer txn.Release(b.Context())
			start := txn.Savepoint()
			stamp := b.readUnder(b.hold(txn, rowlock.Exclusive, ids...), ids...)
			b.must(b.send(b.increments(b.hold(txn, rowlock.Increment, 1), 1)))
			b.must(errors.Join(txn.RollbackTo(b.Context(), start), b.credit(1)()))
			b.wantStale(b.write(7, stamp))
			b.wantStale(b.delete(stamp))
			b.wantBalances(12, 20)
		}
	}
	play(t, scenes)
}
