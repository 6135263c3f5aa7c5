package pgfence_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"rowlock"
	"rowlock/lab/suite"
	"rowlock/pgfence"
)

// credit locks the rows in Increment, and loses the locks at once. It returns the function that adds 1 to them.
func (b bank) credit(ids ...int64) func() error {
	var keys []rowlock.Key
	for _, id := range ids {
		keys = append(keys, rowlock.Int(id))
	}
	txn := b.locks.Begin()
	grant, err := txn.Lock(b.Context(), b.table, rowlock.Increment, keys...)
	b.must(errors.Join(err, txn.Release(b.Context())))
	return func() error {
		var batch pgx.Batch
		b.must(accounts.Increment(b.Context(), &batch, grant, ids, "balance = balance + $1", 1))
		return b.db.SendBatch(b.Context(), &batch).Close()
	}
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
			b.exec(`drop table accounts; create table accounts (id bigint, balance bigint) partition by list ((balance % 2));
				create table even partition of accounts for values in (0); create table odd partition of accounts default;
				insert into accounts values (1, 10), (2, 20), (3, 30)`)
			b.must(accounts.Install(b.Context(), b.db))
			b.pauseAtRandom(1)
			b.pauseAtRandom(2, 3)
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
			if _, err := b.db.Exec(b.Context(), "select rowlock_stamp_increments('accounts'::regclass, '{null}', '{2}', '{0}', '{99}')"); err == nil {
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

func TestAnIncrementIsAcceptedAfterItsOwnTransactionHasReadTheRow(t *testing.T) {
	suite.KnownIssue(t)
	play(t, map[string]func(bank){"under a later grant": func(b bank) {
		ctx, txn, ids := b.Context(), b.locks.Begin(), []int64{1}
		defer txn.Release(ctx)
		first, err := txn.Lock(ctx, b.table, rowlock.Increment, rowlock.Int(1))
		b.must(err)
		second, err := txn.Lock(ctx, b.table, rowlock.Exclusive, rowlock.Int(1))
		b.must(err)
		_, _, err = pgfence.Read(ctx, b.db, accounts, second, ids, "balance", pgx.RowTo[int64])
		var batch pgx.Batch
		b.must(errors.Join(err, accounts.Increment(ctx, &batch, first, ids, "balance = balance + 1")))
		b.must(b.db.SendBatch(ctx, &batch).Close())
	}})
}
