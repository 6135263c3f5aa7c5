package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"rowlock"
	"rowlock/examples/ledger/books"
	"rowlock/examples/ledger/twophase"
	"rowlock/lab/local/localtest"
	"rowlock/lab/peer"
	"rowlock/lab/suite"
)

func TestMain(m *testing.M) {
	runIfClerk()
	os.Exit(m.Run())
}

func check(t *testing.T, err error) {
	t.Helper()
	if errors.Is(err, peer.ErrNotInstalled) {
		localtest.Missing(t, err)
	} else if err != nil {
		t.Fatal(err)
	}
}

var rows = flag.Int64("rows", 45_000, "how many accounts each settlement updates; the default passes the budget on each database")

func audited(t *testing.T, without string, faults ...string) report {
	return auditedFrom(t, defaults, without, faults...)
}

func auditedFrom(t *testing.T, s scenario, without string, faults ...string) report {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute+time.Duration(*rows)*time.Millisecond)
	defer cancel()
	s.Settled, s.Busy, s.Tellers, s.Without, s.Faults = *rows, 16, 2, without, faults
	r, err := run(ctx, s, t.Output())
	check(t, err)
	return r
}

func TestTheBooksBalanceThroughKillsAndPauses(t *testing.T) {
	suite.Long(t)
	if r := audited(t, "", everyFault...); !r.balanced() || r.fenced == 0 || r.completed == 0 || r.rolledBack == 0 {
		t.Fatal(r)
	}
}

func TestASettlementThatRecoveryRollsBackIsDoneAgain(t *testing.T) {
	suite.Long(t)
	if r := audited(t, "", "pause when prepared"); !r.balanced() || r.rolledBack == 0 {
		t.Fatal(r)
	}
}

func TestNoPauseLosesACreditThatIsAnIncrement(t *testing.T) {
	suite.Long(t)
	s := defaults
	s.Increments = 0.9
	if r := auditedFrom(t, s, "", "pause a writer", "pause the settlement", "pause undecided", "pause a writer"); !r.balanced() || r.moved == 0 {
		t.Fatal(r)
	}
}

// What rowlock is compared with must be a correct ledger too.
func TestTheBooksBalanceWithoutRowlock(t *testing.T) {
	if r := audited(t, "rowlock", "kill a database"); !r.balanced() || r.moved == 0 {
		t.Fatal(r)
	}
}

func TestWithoutLocksMoneyIsLost(t *testing.T) {
	if r := audited(t, "locks"); r.balanced() {
		t.Fatal(r)
	}
}

func TestWithoutFencesAPauseLosesMoney(t *testing.T) {
	suite.Long(t)
	if r := audited(t, "fences", "pause a writer", "pause a writer"); r.balanced() {
		t.Fatal(r)
	}
}

func TestOnlyATimeoutEndsADeadlockAcrossTwoDatabases(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	const timeout, lockNotAvailable = 3 * time.Second, "55P03"
	d, err := showDeadlock(t.Context(), "rowlock", timeout, t.Output())
	check(t, err)
	if d.stood < timeout || !slices.Equal(d.waiters, []int{1, 1}) || !slices.Equal(slices.Compact(d.states), []string{lockNotAvailable}) {
		t.Fatalf("%+v", d)
	}
}

func TestRowlockBreaksTheSameDeadlock(t *testing.T) {
	t.Parallel()
	d, err := showDeadlock(t.Context(), "", 0, t.Output())
	check(t, err)
	if d.broken == 0 || len(d.states) > 0 {
		t.Fatalf("%+v", d)
	}
}

// Repeating a transfer by its name is how a caller learns its outcome after a crash. The repeat then sees its own debit.
func TestACommittedTransferIsNeverReportedAsRefused(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 80*time.Second)
	defer cancel()
	sc := defaults
	sc.Settled, sc.Busy = 3, 3
	s, err := openSite(ctx, sc, t.Output())
	defer s.close()
	check(t, err)
	l, hangUp, err := s.openLedger(ctx, 1, nil)
	check(t, err)
	defer hangUp()

	const from, to, amount = 4, 5, opening * 3 / 5
	check(t, l.Transfer(ctx, "rent", from, to, amount))
	again := l.Transfer(ctx, "rent", from, to, amount)
	var balance int64
	check(t, s.servers[from%databases].QueryRow(ctx, "select balance from accounts where id = $1", from).Scan(&balance))
	if again != nil || balance != opening-amount {
		t.Fatalf("the repeat says %q, and the payer's balance has gone from %d to %d", again, opening, balance)
	}
	if err := l.Transfer(ctx, "more rent", from, to, amount); !errors.Is(err, books.ErrFunds) {
		t.Fatalf("a transfer that overdraws got %v", err)
	}

	// The repeat may also get as far as its commit, and fail there before it meets its name.
	repeat := s.servers.Do(ctx, "rent", from%databases, func(tx *twophase.Tx) error {
		tx.AtCommit(to % databases).Queue("select 1 / 0")
		return nil
	})
	if repeat != nil {
		t.Fatalf("a repeat that failed in its commit says %q", repeat)
	}
}

func TestACommittedSettlementIsNotCalledDoneWhileItsLocksStay(t *testing.T) {
	t.Parallel()
	ctx, sc := t.Context(), defaults
	sc.Settled, sc.Busy = 3, 3
	s, err := openSite(ctx, sc, t.Output())
	defer s.close()
	check(t, err)
	l, hangUp, err := s.openLedger(ctx, 0, nil)
	check(t, err)
	defer hangUp()

	b := l.(books.Books)
	check(t, b.Settle(ctx, "night", sc.Settled, interest))
	check(t, b.Locks.Begin().Prepare(ctx, "night")) // as a process leaves it that dies after its commit
	s.postgres[1].Kill()
	recoveries := 0
	b.Recovered = func(int, int) {
		if recoveries++; recoveries == 2 { // that of database 1 has just failed
			check(t, s.postgres[1].Start(ctx))
		}
	}
	check(t, b.Settle(ctx, "night", sc.Settled, interest))
	if _, err := b.Locks.Attach(ctx, "night"); !errors.Is(err, rowlock.ErrNotFound) {
		t.Fatalf("afterwards Attach says %v", err)
	}
}

func TestNothingCommitsAfterAFirstStatementThatCouldNotBePrepared(t *testing.T) {
	t.Parallel()
	ctx, sc := t.Context(), defaults
	sc.Settled, sc.Busy = 3, 3
	s, err := openSite(ctx, sc, t.Output())
	defer s.close()
	check(t, err)

	failed := s.servers.Do(ctx, "notes", 0, func(tx *twophase.Tx) error {
		for _, sql := range []string{"select from nowhere", "create table notes ()"} {
			var batch pgx.Batch
			batch.Queue(sql)
			_ = tx.Send(ctx, 0, &batch)
		}
		return errors.New("it gives up")
	})
	var committed bool
	check(t, s.servers[0].QueryRow(ctx, "select to_regclass('notes') is not null").Scan(&committed))
	if failed == nil || committed {
		t.Fatalf("Do says %v, and the second statement has committed: %t", failed, committed)
	}
}

// Nobody calls Recover here, so a prepared part that gets no connection stays for good.
func TestPaymentsEndWithFewerConnectionsThanPayers(t *testing.T) {
	t.Parallel()
	sc := defaults
	sc.Settled, sc.Busy = 3, 16
	s, err := openSite(t.Context(), sc, t.Output())
	defer s.close()
	check(t, err)
	l, hangUp, err := s.openLedger(t.Context(), 0, nil)
	check(t, err)
	defer hangUp()
	b := l.(books.Books)
	b.Servers = nil
	for _, server := range s.servers {
		config := server.Config()
		config.MinConns, config.MaxConns = 0, 2
		pool, err := pgxpool.NewWithConfig(t.Context(), config)
		check(t, err)
		defer pool.Close()
		b.Servers = append(b.Servers, pool)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var payers errgroup.Group
	for from := int64(4); from < 20; from++ {
		payers.Go(func() (err error) {
			for i := 0; i < 3 && err == nil; i++ {
				err = b.Pay(ctx, fmt.Sprint(from, i), from, 1+from%2, 1)
			}
			return err
		})
	}
	check(t, payers.Wait())
}

// beforeCommit is a tracer that is called before each commit is sent.
type beforeCommit func()

func (f beforeCommit) TraceBatchStart(ctx context.Context, _ *pgx.Conn, data pgx.TraceBatchStartData) context.Context {
	if slices.ContainsFunc(data.Batch.QueuedQueries, func(q *pgx.QueuedQuery) bool { return q.SQL == "commit" }) {
		f()
	}
	return ctx
}

func (beforeCommit) TraceBatchQuery(context.Context, *pgx.Conn, pgx.TraceBatchQueryData) {}
func (beforeCommit) TraceBatchEnd(context.Context, *pgx.Conn, pgx.TraceBatchEndData)     {}
func (beforeCommit) TraceQueryEnd(context.Context, *pgx.Conn, pgx.TraceQueryEndData)     {}
func (beforeCommit) TraceQueryStart(ctx context.Context, _ *pgx.Conn, _ pgx.TraceQueryStartData) context.Context {
	return ctx
}

func TestASettlementWhoseReleaseFailsIsNotCalledDone(t *testing.T) {
	t.Parallel()
	ctx, sc := t.Context(), defaults
	sc.Settled, sc.Busy = 3, 3
	s, err := openSite(ctx, sc, t.Output())
	defer s.close()
	check(t, err)
	var b books.Books
	l, hangUp, err := s.openLedger(ctx, 0, beforeCommit(func() { b.Locks.Close() }))
	check(t, err)
	defer hangUp()
	b = l.(books.Books)
	if b.Settle(ctx, "night", sc.Settled, interest) == nil {
		t.Fatal("Settle says nil, and its prepared locks stay")
	}
	var done bool
	check(t, s.servers[0].QueryRow(ctx, "select committed from decisions where work = 'night'").Scan(&done))

	l, hangUp, err = s.openLedger(ctx, 0, nil)
	check(t, err)
	defer hangUp()
	successor := l.(books.Books)
	successor.Recovered = nil
	check(t, successor.Settle(ctx, "night", sc.Settled, interest))
}

func TestANegativeAmountCannotOverdrawThePayee(t *testing.T) {
	t.Parallel()
	ctx, sc := t.Context(), defaults
	sc.Settled, sc.Busy = 3, 3
	s, err := openSite(ctx, sc, t.Output())
	defer s.close()
	check(t, err)
	l, hangUp, err := s.openLedger(ctx, 0, nil)
	check(t, err)
	defer hangUp()
	if l.Transfer(ctx, "rent", 4, 5, -2*opening) == nil || l.Pay(ctx, "fee", 4, 5, -2*opening) == nil {
		t.Error("it was accepted")
	}
}

func TestNoAmountWrapsABalanceAndNoAccountIsNegative(t *testing.T) {
	t.Parallel()
	ctx, sc := t.Context(), defaults
	sc.Settled, sc.Busy = 3, 3
	s, err := openSite(ctx, sc, t.Output())
	defer s.close()
	check(t, err)
	l, hangUp, err := s.openLedger(ctx, 0, nil)
	check(t, err)
	defer hangUp()
	check(t, l.Settle(ctx, "windfall", 1, math.MaxInt64-opening)) // account 1 is now full, and the treasury is overdrawn
	if err := l.Transfer(ctx, "all", books.Treasury, 4, math.MaxInt64/2); !errors.Is(err, books.ErrFunds) {
		t.Errorf("a transfer from an overdrawn account got %v", err)
	}
	if l.Transfer(ctx, "rent", 4, 1, 1) == nil || l.Settle(ctx, "night", 1, math.MaxInt64) == nil || l.Settle(ctx, "year", 3, math.MaxInt64/2) == nil {
		t.Error("a balance has wrapped")
	}
	if l.Transfer(ctx, "to", 4, -1, 1) == nil || l.Pay(ctx, "from", -1, 4, 1) == nil {
		t.Error("account -1 was accepted")
	}
}

// failAfterCommit is a tracer that has an error follow each commit, as a cancellation of its backend can.
type failAfterCommit struct{ beforeCommit }

func (failAfterCommit) TraceBatchStart(ctx context.Context, conn *pgx.Conn, data pgx.TraceBatchStartData) context.Context {
	return beforeCommit(func() { data.Batch.Queue("select 1 / 0") }).TraceBatchStart(ctx, conn, data)
}

func TestAnErrorAfterTheHomesCommitRollsBackNoOtherPart(t *testing.T) {
	t.Parallel()
	sc := defaults
	sc.Settled, sc.Busy = 3, 3
	s, err := openSite(t.Context(), sc, t.Output())
	defer s.close()
	check(t, err)
	l, hangUp, err := s.openLedger(t.Context(), 1, failAfterCommit{})
	check(t, err)
	defer hangUp()

	const from, to = 4, 5
	check(t, l.Transfer(t.Context(), "rent", from, to, 1))
	var balance int64
	check(t, s.servers[to%databases].QueryRow(t.Context(), "select balance from accounts where id = $1", to).Scan(&balance))
	if balance != opening+1 {
		t.Fatalf("the payee's balance has gone from %d to %d", opening, balance)
	}
}

func TestAHungDatabaseLeavesConnectionsForWorkOnTheOther(t *testing.T) {
	suite.KnownIssue(t)
	const healthy, hung = 0, 1
	for name, allUseBoth := range map[string]bool{"all wait for it": true, "the rest wait for a lock of one that does": false} {
		t.Run(name, func(t *testing.T) {
			sc := defaults
			sc.Settled, sc.Busy = 3, 3
			s, err := openSite(t.Context(), sc, t.Output())
			defer s.close()
			check(t, err)

			var stuck errgroup.Group
			defer stuck.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			pool := s.servers[healthy]
			for i := range pool.Config().MaxConns {
				home := healthy
				if i == 0 || allUseBoth {
					home = hung
				}
				stuck.Go(func() error {
					return s.servers.Do(ctx, fmt.Sprint("work ", i), home, func(tx *twophase.Tx) error {
						tx.AtCommit(healthy).Queue("select from accounts for update")
						if home == hung {
							tx.AtCommit(hung).Queue("select pg_sleep(60)")
						}
						return nil
					})
				})
				for prepared := i > 0; !prepared; {
					check(t, pool.QueryRow(ctx, "select exists (select from pg_prepared_xacts)").Scan(&prepared))
				}
			}
			for i := 0; i < 500 && pool.Stat().AcquiredConns() < pool.Config().MaxConns; i++ {
				time.Sleep(10 * time.Millisecond)
			}
			soon, stop := context.WithTimeout(ctx, 3*time.Second)
			defer stop()
			check(t, s.servers.Do(soon, "unrelated", healthy, func(*twophase.Tx) error { return nil }))
		})
	}
}
