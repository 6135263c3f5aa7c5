package pgfence_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"rowlock"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/peer"
	"rowlock/pgfence"
)

var accounts = pgfence.Table[int64]{Name: "accounts", Key: "id", KeyType: "bigint", LockKey: rowlock.Int}

// A bank is a real PostgreSQL with accounts 1 to 20, each with ten times its id, and a real cluster.
type bank struct {
	*testing.T
	db    *pgxpool.Pool
	locks *rowlock.Client
	seeds []string
	table rowlock.Table
}

func (b bank) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// grant locks the rows and loses the locks at once, as a process that is paused would.
func (b bank) grant(ids ...int64) rowlock.Grant {
	var keys []rowlock.Key
	for _, id := range ids {
		keys = append(keys, rowlock.Int(id))
	}
	txn := b.locks.Begin()
	grant, err := txn.Lock(b.Context(), b.table, rowlock.Exclusive, keys...)
	b.must(errors.Join(err, txn.Release(b.Context())))
	return grant
}

func (b bank) read(ids ...int64) pgfence.Stamp[int64] {
	_, stamp, err := pgfence.Read(b.Context(), b.db, accounts, b.grant(ids...), ids, "balance", pgx.RowTo[int64])
	b.must(err)
	return stamp
}

func (b bank) write(balance int64, stamps ...pgfence.Stamp[int64]) error {
	var batch pgx.Batch
	for _, stamp := range stamps {
		stamp.Update(&batch, "balance = $1", balance)
	}
	return b.db.SendBatch(b.Context(), &batch).Close()
}

func (b bank) delete(stamp pgfence.Stamp[int64]) error {
	var batch pgx.Batch
	stamp.Delete(&batch)
	return b.db.SendBatch(b.Context(), &batch).Close()
}

func (b bank) wantStale(err error) {
	b.Helper()
	if !pgfence.Stale(err) {
		b.Fatalf("got %v, want a refused fence", err)
	}
}

func (b bank) exec(sql string) {
	b.Helper()
	_, err := b.db.Exec(b.Context(), sql)
	b.must(err)
}

// wantNoFence checks that the guard refuses each statement.
func (b bank) wantNoFence(statements ...string) {
	b.Helper()
	for _, sql := range statements {
		if _, err := b.db.Exec(b.Context(), sql); err == nil || !strings.Contains(err.Error(), "has no fence") {
			b.Fatalf("%s: got %v, want it refused for having no fence", sql, err)
		}
	}
}

// update reads the rows and sends one update of them.
func (b bank) update(set string, ids ...int64) error {
	var batch pgx.Batch
	b.read(ids...).Update(&batch, set)
	return b.db.SendBatch(b.Context(), &batch).Close()
}

func (b bank) wantRefused(what string, err error) {
	b.Helper()
	if err == nil || !strings.Contains(err.Error(), "has no fence") {
		b.Fatalf("%s: got %v, want it refused for having no fence", what, err)
	}
}

func (b bank) wantInstall(err error) {
	b.Helper()
	if err == nil || !strings.Contains(err.Error(), "call Install") {
		b.Errorf("got %v, want to be told to install", err)
	}
}

// behind sends a batch in a transaction, which commits when f has come to wait for it.
func (b bank) behind(batch *pgx.Batch, f func() error) error {
	first, err := b.db.Begin(b.Context())
	b.must(err)
	defer first.Rollback(b.Context())
	b.must(first.SendBatch(b.Context(), batch).Close())
	return b.commitOnceAwaited(first, f)
}

func (b bank) commitOnceAwaited(first pgx.Tx, f func() error) error {
	done := make(chan error, 1)
	go func() { done <- f() }()
	for waits := false; !waits && len(done) == 0; {
		b.must(b.db.QueryRow(b.Context(), "select exists (select from pg_locks where not granted)").Scan(&waits))
	}
	b.must(first.Commit(b.Context()))
	return <-done
}

// wantBalances checks the first accounts.
func (b bank) wantBalances(want ...int64) {
	b.Helper()
	rows, _ := b.db.Query(b.Context(), "select balance from accounts order by id limit $1", len(want))
	if got, err := pgx.CollectRows(rows, pgx.RowTo[int64]); err != nil || !slices.Equal(got, want) {
		b.Fatalf("the balances are %v (%v), want %v", got, err, want)
	}
}

// addTotals makes a table whose one row a trigger changes with each balance.
func (b bank) addTotals() pgfence.Table[int64] {
	b.exec(`create table totals (id bigint primary key, total bigint not null);
		insert into totals values (1, 0);
		create function keep_total() returns trigger language plpgsql as 'begin update totals set total = total + 100; return null; end';
		create trigger keep_total after update on accounts for each row execute function keep_total()`)
	b.Cleanup(func() {
		_, err := b.db.Exec(context.Background(), "drop table totals; drop function keep_total cascade")
		b.must(err)
	})
	return pgfence.Table[int64]{Name: "totals", Key: "id", KeyType: "bigint", LockKey: rowlock.Int}
}

var scenes = map[string]func(bank){
	"rows come in the order asked for, and each gets its own value": func(b bank) {
		ids := []int64{3, 1, 2}
		found, stamp, err := pgfence.Read(b.Context(), b.db, accounts, b.grant(ids...), ids, "balance", pgx.RowTo[int64])
		b.must(err)
		if !slices.Equal(found, []int64{30, 10, 20}) {
			b.Fatal(found)
		}
		var batch pgx.Batch
		stamp.Update(&batch, "balance = ($1::bigint[])[rowlock_n]", []int64{33, 11, 22})
		b.must(b.db.SendBatch(b.Context(), &batch).Close())
		b.wantBalances(11, 22, 33)
	},
	"a write is refused once a later holder has only read": func(b bank) {
		paused, later := b.read(1), b.read(1)
		b.wantStale(b.write(7, paused))
		b.wantStale(b.delete(paused))
		b.must(b.write(8, later))
		b.wantBalances(8)
	},
	"a late read takes no row from a later holder": func(b bank) {
		paused, later := b.grant(1), b.read(1)
		_, _, err := pgfence.Read(b.Context(), b.db, accounts, paused, []int64{1}, "balance", pgx.RowTo[int64])
		b.wantStale(err)
		b.must(b.write(8, later))
	},
	"one lost row fails the whole batch": func(b bank) {
		kept, lost := b.read(1), b.read(2, 3)
		b.read(3)
		b.wantStale(b.write(7, kept, lost))
		b.wantBalances(10, 20, 30)
	},
	"a write to a row that was deleted, or inserted again, is refused": func(b bank) {
		paused := b.read(1, 2)
		b.must(b.delete(b.read(1)))
		b.wantStale(b.write(7, paused))
		_, err := b.db.Exec(b.Context(), "insert into accounts values (1, 5)")
		b.must(err)
		b.wantStale(b.write(7, paused))
		b.wantBalances(5, 20)
	},
	"each row of a sharded table goes by its own shard's fence": func(b bank) {
		b.table = rowlock.Sharded(1)
		for range 50 { // the shard of account 1 runs ahead of the others
			b.grant(1)
		}
		all := []int64{1, 2, 3, 4, 5, 6, 7, 8}
		for _, id := range all {
			paused := b.read(all...)
			b.must(b.write(8, b.read(id)))
			b.wantStale(b.write(7, paused))
		}
	},
	"a writer without fences is refused, also after a fenced write in its transaction": func(b bank) {
		for _, sql := range []string{"update accounts set balance = 0", "delete from accounts"} {
			var batch pgx.Batch
			b.read(1).Update(&batch, "balance = 7")
			batch.Queue(sql)
			_, alone := b.db.Exec(b.Context(), sql)
			for _, err := range []error{alone, b.db.SendBatch(b.Context(), &batch).Close()} {
				if err == nil || !strings.Contains(err.Error(), "has no fence") {
					b.Fatalf("%s: %v", sql, err)
				}
			}
		}
	},
	"a writer without fences is refused in a partition, also in one that is added later": func(b bank) {
		b.exec(`drop table accounts;
			create table accounts (id bigint primary key, balance bigint not null) partition by range (id);
			create table low partition of accounts for values from (0) to (10) partition by range (id);
			create table lowest partition of low for values from (0) to (2);
			create table lower partition of low for values from (2) to (10)`)
		b.must(errors.Join(accounts.Install(b.Context(), b.db), accounts.Install(b.Context(), b.db)))
		b.exec("create table later partition of accounts for values from (10) to (20); insert into accounts values (1, 10), (11, 110)")
		stamp := b.read(1, 11)
		b.wantNoFence("update lowest set balance = balance + 1000", "delete from lowest", "update low set id = 5", "truncate lowest", "truncate low",
			"insert into lowest values (1, 0) on conflict (id) do update set balance = 0", "update later set balance = 0", "delete from later")
		b.must(accounts.Install(b.Context(), b.db))
		b.wantNoFence("truncate later")
		b.wantBalances(10, 110)
		b.must(b.write(8, stamp))
		b.must(b.delete(b.read(1)))
		b.wantBalances(8)
	},
	"a writer without fences is refused in a table that inherits, and in the table above": func(b bank) {
		b.exec(`create table closed () inherits (accounts); insert into closed values (0, 5);
			create table everything (id bigint not null); alter table accounts inherit everything`)
		defer b.exec("drop table everything cascade")
		b.must(accounts.Install(b.Context(), b.db))
		b.wantNoFence("update closed set balance = 0", "truncate closed", "delete from everything where id = 1", "truncate everything")
		b.must(b.write(8, b.read(0)))
		b.wantBalances(8, 10)
	},
	"what a fenced statement sets off by a trigger or a function has no fence": func(b bank) {
		b.exec("create table totals (id bigint primary key); insert into totals values (1)")
		defer b.exec("drop table totals; drop function meddle, meddle_after cascade")
		b.must(pgfence.Table[int64]{Name: "totals"}.Install(b.Context(), b.db))
		holder := b.read(2)
		for _, sql := range []string{
			"update accounts set balance = 120 where id = 2", "delete from accounts where id = 2", "update totals set id = 2", "truncate totals",
			"insert into accounts values (2, 0) on conflict (id) do update set balance = 120",
			"with gone as (delete from accounts where id = 2 returning id) insert into totals select id from gone",
		} {
			b.exec(`create or replace function meddle() returns bigint language plpgsql set work_mem = '1MB' as $$ begin ` + sql + `; return 7; end $$;
				create or replace function meddle_after() returns trigger language plpgsql as $$ begin perform meddle(); return null; end $$`)
			b.wantRefused(sql+", in SET", b.update("balance = meddle()", 1))
			for _, ids := range [][]int64{{1}, {1, 99}} {
				_, _, err := pgfence.Read(b.Context(), b.db, accounts, b.grant(ids...), ids, "meddle()", pgx.RowTo[int64])
				b.wantRefused(sql+", in a read", err)
			}
			for _, when := range []string{"not deferrable", "initially deferred"} {
				b.exec("create constraint trigger meddle after update of balance on accounts " + when + " for each row when (new.id = 1) execute function meddle_after()")
				b.wantRefused(sql+", in a trigger that is "+when, b.update("balance = 7", 1))
				b.exec("drop trigger meddle on accounts")
			}
		}
		b.wantBalances(10, 20)
		b.must(b.write(21, holder))
	},
	"a cascade is refused if it reaches a guarded row, and only then": func(b bank) {
		for i, action := range []string{"cascade", "set null"} {
			parent, child := int64(2*i+1), int64(2*i+2)
			b.exec("alter table accounts drop column if exists parent, add column parent bigint references accounts on update cascade on delete " + action)
			b.must(b.update("parent = id - 1", child))
			b.wantRefused(action, b.delete(b.read(parent)))
			b.wantRefused("a new key", b.update("id = 100", parent))
			b.must(b.delete(b.read(child)))
			b.must(b.delete(b.read(parent)))
		}
	},
	"a trigger may insert into a guarded table, and change one that is not guarded": func(b bank) {
		b.exec(`create table changes as select 0 as n;
			create function note() returns trigger language plpgsql as $$ begin update changes set n = n + 1; insert into accounts values (0, 5); return null; end $$;
			create trigger note after update of balance on accounts for each row execute function note()`)
		defer b.exec("drop table changes; drop function note cascade")
		b.must(b.write(7, b.read(1)))
		b.wantBalances(5, 7)
	},
	"a row whose key has changed can be used under a lower fence, also in another partition": func(b bank) {
		b.exec(`drop table accounts;
			create table accounts (id bigint primary key, balance bigint not null) partition by range (id);
			create table low partition of accounts for values from (0) to (10);
			create table high partition of accounts default;
			insert into accounts values (1, 10), (2, 20), (3, 30)`)
		b.must(accounts.Install(b.Context(), b.db))
		lower := b.grant(1, 4, 14) // as that of another shard can be
		b.must(b.update("id = (array[1, 4, 14])[rowlock_n]", 1, 2, 3))
		_, _, err := pgfence.Read(b.Context(), b.db, accounts, lower, []int64{1}, "balance", pgx.RowTo[int64])
		b.wantStale(err)
		_, stamp, err := pgfence.Read(b.Context(), b.db, accounts, lower, []int64{4, 14}, "balance", pgx.RowTo[int64])
		b.must(err)
		b.must(b.write(7, stamp))
		b.wantBalances(10, 7, 7)
	},
	"a table without a guard is refused though its trigger changes as many guarded rows": func(b bank) {
		stamp := b.read(1)
		b.exec("create table bare (like accounts); insert into bare select * from accounts; drop table accounts; alter table bare rename to accounts")
		b.must(b.addTotals().Install(b.Context(), b.db))
		_, _, read := pgfence.Read(b.Context(), b.db, accounts, b.grant(2), []int64{2}, "balance", pgx.RowTo[int64])
		b.wantInstall(read)
		b.wantInstall(b.write(7, stamp))
		b.wantBalances(10)
	},
	"an installed table can be attached as a partition of another": func(b bank) {
		b.exec("create table parent (like accounts including defaults) partition by range (id)")
		defer b.exec("drop table parent")
		b.must(pgfence.Table[int64]{Name: "parent"}.Install(b.Context(), b.db))
		b.exec("alter table parent attach partition accounts default")
	},
	"a guard that is disabled lets no trigger's change through": func(b bank) {
		stamp, totals := b.read(1), b.addTotals()
		for _, table := range []pgfence.Table[int64]{accounts, totals} {
			b.must(totals.Install(b.Context(), b.db))
			b.exec("alter table " + table.Name + " disable trigger rowlock_guard_rows")
			b.wantInstall(b.write(7, stamp))
			b.must(table.Install(b.Context(), b.db))
			b.wantRefused("a trigger", b.write(7, stamp))
		}
	},
	"a view of a guarded table is as good as the table, unless a trigger does its work": func(b bank) {
		b.exec("create view inner_view as select * from accounts; create view outer_view as select * from inner_view where id < 10")
		defer b.exec("drop view inner_view cascade; drop function if exists instead")
		view := accounts
		view.Name = "outer_view"
		read := func() (pgfence.Stamp[int64], error) {
			_, stamp, err := pgfence.Read(b.Context(), b.db, view, b.grant(1), []int64{1}, "balance", pgx.RowTo[int64])
			return stamp, err
		}
		paused, err := read()
		b.must(err)
		later, err := read()
		b.must(err)
		b.wantStale(b.write(7, paused))
		b.must(b.write(8, later))
		b.wantBalances(8)

		b.exec(`create function instead() returns trigger language plpgsql as 'begin update accounts set fence = new.fence where id = new.id; return new; end';
			create trigger instead instead of update on inner_view for each row execute function instead()`)
		if _, err := read(); err == nil {
			b.Fatal("a row was stamped by a trigger, which checks no fence")
		}
	},
	"a partition with several guards counts each row once": func(b bank) {
		b.exec("create table parent (like accounts including defaults) partition by range (id); create table top (like accounts including defaults) partition by range (id)")
		defer b.exec("drop table top; drop function meddle")
		b.must(errors.Join(pgfence.Table[int64]{Name: "parent"}.Install(b.Context(), b.db), pgfence.Table[int64]{Name: "top"}.Install(b.Context(), b.db)))
		b.exec(`alter table parent attach partition accounts default; alter table top attach partition parent default;
			create function meddle() returns bigint language sql as 'update accounts set balance = 120 where id = 4 returning 7'`)
		b.must(b.write(8, b.read(1, 2, 3)))
		b.wantRefused("a function", b.update("balance = meddle()", 1))
		b.wantBalances(8, 8, 8, 40)
	},
	"an id that is too long for its column is not taken for another": func(b bank) {
		for _, keyType := range []string{"varchar(3)", "char(3)"} {
			codes := pgfence.Table[string]{Name: "codes", Key: "id", KeyType: keyType, LockKey: func(id string) rowlock.Key { return rowlock.Int(int64(len(id))) }}
			b.exec("drop table if exists codes; create table codes (id " + keyType + " primary key); insert into codes values ('abc')")
			b.must(codes.Install(b.Context(), b.db))
			if _, _, err := pgfence.Read(b.Context(), b.db, codes, b.grant(4), []string{"abcd"}, "id", pgx.RowTo[string]); !errors.Is(err, pgfence.ErrNoRow) {
				b.Errorf("%s: got %v, want no row", keyType, err)
			}
			_, stamp, err := pgfence.Read(b.Context(), b.db, codes, b.grant(3), []string{"abc"}, "id", pgx.RowTo[string])
			b.must(err)
			var batch pgx.Batch
			stamp.Update(&batch, "id = 'xyz'")
			b.must(b.db.SendBatch(b.Context(), &batch).Close())
		}
	},
	"a row that was inserted again is refused though its fence is null": func(b bank) {
		b.exec("alter table accounts alter fence drop not null")
		paused := b.read(1)
		b.must(b.delete(b.read(1)))
		b.exec("insert into accounts values (1, 5, null)")
		b.wantStale(b.write(7, paused))
		b.wantStale(b.delete(paused))
		b.must(b.write(8, b.read(1)))
	},
	"a read that waits for an earlier holder's commit sees all of it": func(b bank) {
		for i, replaces := range []bool{false, true} {
			var batch pgx.Batch
			if replaces {
				b.read(1).Delete(&batch)
				batch.Queue("insert into accounts values (1, 7)")
			} else {
				b.read(1).Update(&batch, "balance = 7")
			}
			batch.Queue("insert into accounts values ($1, 0)", 100+i)
			var found []int64
			b.must(b.behind(&batch, func() (err error) {
				found, _, err = pgfence.Read(b.Context(), b.db, accounts, b.grant(1), []int64{1}, "(select max(id) from accounts)", pgx.RowTo[int64])
				return err
			}))
			if found[0] != int64(100+i) {
				b.Errorf("the highest id is said to be %d", found[0])
			}
		}
	},
	"a row that a trigger skips is no lost lock, and one that goes while the write waits is": func(b bank) {
		b.exec("create trigger skip before update on accounts for each row execute function suppress_redundant_updates_trigger()")
		grant := b.grant(1)
		for range 2 {
			_, _, err := pgfence.Read(b.Context(), b.db, accounts, grant, []int64{1}, "balance", pgx.RowTo[int64])
			b.must(err)
		}
		paused := b.read(1, 2)
		b.must(b.write(10, paused)) // which changes the fences, at least
		if err := b.write(10, paused); err == nil || pgfence.Stale(err) {
			b.Errorf("got %v, want an error that Run does not retry", err)
		}
		var batch pgx.Batch
		paused.Delete(&batch)
		b.wantStale(b.behind(&batch, func() error { return b.write(7, paused) }))
	},
	"a statement that a rule would replace is refused, and no other": func(b bank) {
		b.exec("create rule soft as on delete to accounts do instead update accounts set balance = -1 where id = old.id returning accounts.*")
		if err := b.delete(b.read(1)); err == nil || pgfence.Stale(err) {
			b.Errorf("got %v, want it refused: the rule checks the fence before it waits for the row", err)
		}
		b.must(b.write(8, b.read(1)))
	},
	"a row that is there is never said to be missing": func(b bank) {
		b.exec(`alter table accounts enable row level security;
			create policy shown on accounts for select using (true); create policy frozen on accounts for update using (false)`)
		b.db = b.as("auditor", "select, update on accounts")
		if _, _, err := pgfence.Read(b.Context(), b.db, accounts, b.grant(1), []int64{1}, "balance", pgx.RowTo[int64]); err == nil || errors.Is(err, pgfence.ErrNoRow) {
			b.Errorf("got %v for a row that each try misses", err)
		}
	},
	"a read of thousands of rows takes about as long under a generic plan": func(b bank) {
		b.exec("insert into accounts select id, 0 from generate_series(21, 100000) id; analyze accounts")
		var ids []int64
		for id := range int64(9000) {
			ids = append(ids, id+1)
		}
		under := func(plans string) time.Duration {
			tx, err := b.db.Begin(b.Context())
			b.must(err)
			defer tx.Rollback(b.Context())
			_, err = tx.Exec(b.Context(), "set local plan_cache_mode = "+plans)
			b.must(err)
			grant, began := b.grant(ids...), time.Now()
			_, _, err = pgfence.Read(b.Context(), tx, accounts, grant, ids, "balance", pgx.RowTo[int64])
			b.must(err)
			return time.Since(began)
		}
		if custom, generic := under("force_custom_plan"), under("force_generic_plan"); generic > time.Second+5*custom {
			b.Errorf("it took %v, and %v under a plan of its own", generic, custom)
		}
	},
	"an id that is given twice is an error at once": func(b bank) {
		if _, _, err := pgfence.Read(b.Context(), b.db, accounts, b.grant(1), []int64{1, 1}, "balance", pgx.RowTo[int64]); !errors.Is(err, pgfence.ErrNoRow) {
			b.Errorf("got %v, want no row", err)
		}
		b.exec("create table twin () inherits (accounts); insert into twin values (1, 5)")
		defer b.exec("drop table twin")
		b.must(accounts.Install(b.Context(), b.db))
		if _, _, err := pgfence.Read(b.Context(), b.db, accounts, b.grant(1), []int64{1}, "balance", pgx.RowTo[int64]); !errors.Is(err, pgfence.ErrNoRow) {
			b.Errorf("got %v for an id of two rows", err)
		}
		for _, ids := range [][]int64{{1, 999_999}, {1, 1}} {
			if _, _, err := pgfence.Read(b.Context(), b.db, accounts, b.grant(ids...), ids, "balance", pgx.RowTo[int64]); !errors.Is(err, pgfence.ErrNoRow) {
				b.Errorf("got %v for %v, where the first has two rows", err, ids)
			}
		}
	},
	"a function with no search path may reach a guarded table if it changes no row": func(b bank) {
		b.exec("create function nothing() returns bigint language plpgsql set search_path = '' as 'begin update public.accounts set balance = 0 where false; return 7; end'")
		defer b.exec("drop function nothing")
		b.must(b.update("balance = nothing()", 1))
	},
	"no query of the guard is compiled, whatever the planner expects": func(b bank) {
		config := b.db.Config()
		config.ConnConfig.RuntimeParams["jit_above_cost"] = "0" // a table of 60 partitions passes the default
		var plans strings.Builder
		config.ConnConfig.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { plans.WriteString(n.Message) }
		conn, err := pgx.ConnectConfig(b.Context(), config.ConnConfig)
		b.must(err)
		defer conn.Close(b.Context())
		_, err = conn.Exec(b.Context(), `load 'auto_explain'; set auto_explain.log_min_duration = 0; set auto_explain.log_level = notice;
			set auto_explain.log_nested_statements = on; select rowlock_guarded_tables('accounts', null)`)
		b.must(err)
		if _, plan, _ := strings.Cut(plans.String(), "Recursive Union"); plan == "" || strings.Contains(strings.Split(plan, "Query Text")[0], "JIT") {
			b.Errorf("its plan is %s", &plans)
		}
	},
	"several can install at once": func(b bank) {
		errs := make([]error, 16)
		var installs sync.WaitGroup
		for i := range errs {
			installs.Go(func() { errs[i] = accounts.Install(b.Context(), b.db) })
		}
		installs.Wait()
		b.must(errors.Join(errs...))
	},
	"the table cannot be truncated": func(b bank) {
		b.wantNoFence("truncate accounts")
		b.wantBalances(10)
	},
	"a missing row and a missing grant are errors": func(b bank) {
		_, _, noRow := pgfence.Read(b.Context(), b.db, accounts, b.grant(1, 99), []int64{1, 99}, "balance", pgx.RowTo[int64])
		_, _, noGrant := pgfence.Read(b.Context(), b.db, accounts, rowlock.Grant{}, []int64{1}, "balance", pgx.RowTo[int64])
		if !errors.Is(noRow, pgfence.ErrNoRow) || !errors.Is(noGrant, rowlock.ErrInvalid) {
			b.Fatal(noRow, noGrant)
		}
	},
	"Run retries a refused write, and reports a commit although the locks went after it": func(b bank) {
		client, err := rowlock.Dial(b.Context(), b.seeds)
		b.must(err)
		attempts := 0
		b.must(pgfence.Run(b.Context(), client, func(ctx context.Context, txn *rowlock.Txn) error {
			stamp := b.read(1)
			attempts++
			if attempts == 1 {
				b.read(1)
			} else {
				_, err := txn.Lock(ctx, b.table, rowlock.Exclusive, rowlock.Int(1))
				b.must(err)
				defer client.Close() // which aborts txn
			}
			return b.write(int64(attempts), stamp)
		}))
		b.wantBalances(2)
	},
	"Run reports a failed release of prepared locks, which no lease ends": func(b bank) {
		client, err := rowlock.Dial(b.Context(), b.seeds)
		b.must(err)
		outcome := pgfence.Run(b.Context(), client, func(ctx context.Context, txn *rowlock.Txn) error {
			defer client.Close()
			_, err := txn.Lock(ctx, b.table, rowlock.Exclusive, rowlock.Int(1))
			return errors.Join(err, txn.Prepare(ctx, "night"))
		})
		left, err := b.locks.Attach(b.Context(), "night")
		b.must(err)
		b.must(left.Release(b.Context()))
		if _, ok := errors.AsType[*rowlock.ReleaseError](outcome); !ok {
			b.Errorf("got %v, though the locks had stayed", outcome)
		}
	},
}

func TestFences(t *testing.T) { play(t, scenes) }

// as returns the connections of a new role, which has only the given rights.
func (b bank) as(role, rights string) *pgxpool.Pool {
	b.exec("create role " + role + "; grant " + rights + " to " + role)
	return b.with("role", role)
}

// with returns connections that have one setting of their own.
func (b bank) with(setting, value string) *pgxpool.Pool {
	config := b.db.Config()
	config.ConnConfig.RuntimeParams[setting] = value
	db, err := pgxpool.NewWithConfig(b.Context(), config)
	b.must(err)
	b.Cleanup(db.Close)
	return db
}

func (b bank) number(sql string) (n int64) {
	b.Helper()
	b.must(b.db.QueryRow(b.Context(), sql).Scan(&n))
	return n
}

func play(t *testing.T, scenes map[string]func(bank)) {
	t.Parallel()
	url, stop, err := peer.ScratchPostgres(t.Context(), "--fsync=off")
	if errors.Is(err, peer.ErrNotInstalled) {
		localtest.Missing(t, err)
	}
	b := bank{T: t, table: 1, seeds: localtest.Start(t, local.Config{}).Seeds()}
	b.must(err)
	defer stop()
	b.db, err = pgxpool.New(t.Context(), url)
	b.must(err)
	defer b.db.Close()
	b.locks, err = rowlock.Dial(t.Context(), b.seeds, rowlock.WithLease(time.Minute)) // scenes count on their locks, also on a busy machine
	b.must(err)
	defer b.locks.Close()
	for name, scene := range scenes {
		t.Run(name, func(t *testing.T) {
			b := b
			b.T = t
			b.db.Reset() // or connections would keep the layouts of earlier scenes, which come in any order
			_, err := b.db.Exec(t.Context(), `drop table if exists accounts;
				create table accounts (id bigint primary key, balance bigint not null);
				insert into accounts select id, 10 * id from generate_series(1, 20) id`)
			b.must(errors.Join(err, accounts.Install(t.Context(), b.db), accounts.Install(t.Context(), b.db)))
			scene(b)
		})
	}
}
