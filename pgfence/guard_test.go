package pgfence_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"rowlock/pgfence"
)

// partition replaces the accounts by n partitions of ten ids each.
func (b bank) partition(n int) {
	b.exec("drop table accounts; create table accounts (id bigint primary key, balance bigint not null) partition by range (id)")
	for i := range n {
		b.exec(fmt.Sprintf("create table accounts_%d partition of accounts for values from (%d) to (%d)", i, 10*i, 10*i+10))
	}
	b.exec(fmt.Sprintf("insert into accounts select id, 10 * id from generate_series(1, %d) id", 10*n-1))
	b.must(accounts.Install(b.Context(), b.db))
}

func TestGuards(t *testing.T) {
	play(t, map[string]func(bank){
		"an upsert passes for a new row, and not for one that is there": func(b bank) {
			const upsert = "insert into accounts values (0, 5) on conflict (id) do update set balance = 6"
			for range 2 {
				b.exec(upsert)
				b.wantNoFence(upsert)
				b.wantBalances(5, 10)
				b.partition(2)
			}
		},
		"a parent without a guard can be deleted unless that changes a guarded child": func(b bank) {
			for _, action := range []string{"cascade", "set null"} {
				b.exec(`create table owners (id bigint primary key); insert into owners values (1), (2);
					alter table accounts add owner bigint default 1 references owners on delete ` + action)
				b.exec("delete from owners where id = 2")
				b.wantNoFence("delete from owners where id = 1", "truncate owners cascade")
				b.exec("alter table accounts drop owner; drop table owners")
			}
			b.wantBalances(10)
		},
		"a writer without fences is refused at its first row": func(b bank) {
			b.exec("create sequence visited")
			b.wantNoFence("update accounts set balance = nextval('visited')")
			if n := b.number("select last_value from visited"); n != 1 {
				b.Errorf("it has changed %d rows first", n)
			}
		},
		"a writer without fences is refused though the guard for each row is disabled": func(b bank) {
			b.exec("alter table accounts disable trigger rowlock_guard_rows")
			_, err := b.db.Exec(b.Context(), "update accounts set balance = 0")
			b.wantInstall(err)
		},
		"a partition whose guard is disabled is out of reach of a write, a trigger and a cascade": func(b bank) {
			b.partition(2)
			b.exec("alter table accounts add parent bigint")
			b.must(b.update("parent = 1", 11))
			one, several := b.read(12), b.read(3, 13)
			b.exec("alter table accounts_1 disable trigger user")
			b.wantInstall(b.write(7, one))
			b.wantInstall(b.write(7, several))
			b.must(b.update("balance = 7", 1))

			b.exec(`create function reach() returns trigger language plpgsql as 'begin update accounts set balance = 0 where id = 11; return null; end';
				create trigger reach after update on accounts_0 for each row execute function reach();
				alter table accounts add foreign key (parent) references accounts on delete cascade`)
			for _, ids := range [][]int64{{1}, {1, 2}} {
				b.wantInstall(b.update("balance = 8", ids...))
				b.wantInstall(b.delete(b.read(ids...)))
			}
		},
		"a read and a write lock only the partitions of their rows": func(b bank) {
			b.partition(32)
			b.db = b.with("plan_cache_mode", "force_custom_plan") // or a connection makes one generic plan, to learn that it is worse
			for _, ids := range [][]int64{{1}, {2, 3}} {
				tx, err := b.db.Begin(b.Context())
				b.must(err)
				defer tx.Rollback(b.Context())
				_, stamp, err := pgfence.Read(b.Context(), tx, accounts, b.grant(ids...), ids, "balance", pgx.RowTo[int64])
				b.must(err)
				var batch pgx.Batch
				stamp.Update(&batch, "balance = 7")
				b.must(tx.SendBatch(b.Context(), &batch).Close())
				if n := b.number("select count(distinct relation) from pg_locks join pg_inherits on inhrelid = relation where inhparent = 'accounts'::regclass"); n != 1 {
					b.Errorf("the rows %v have locked %d partitions", ids, n)
				}
				b.must(tx.Rollback(b.Context()))
			}
		},
		"an update of one row that waits for a later holder is refused": func(b bank) {
			for _, writes := range []bool{false, true} {
				paused := b.read(1)
				tx, err := b.db.Begin(b.Context())
				b.must(err)
				defer tx.Rollback(b.Context())
				_, later, err := pgfence.Read(b.Context(), tx, accounts, b.grant(1), []int64{1}, "balance", pgx.RowTo[int64])
				b.must(err)
				if writes {
					var batch pgx.Batch
					later.Update(&batch, "balance = 8")
					b.must(tx.SendBatch(b.Context(), &batch).Close())
				}
				b.wantStale(b.commitOnceAwaited(tx, func() error { return b.write(7, paused) }))
			}
			b.wantBalances(8)
		},
		"a read of one row that waits sees the commit, also in a view's subquery": func(b bank) {
			b.exec("create view summed as select id, fence, (select sum(balance)::bigint from accounts where id < 3) as balance from accounts")
			defer b.exec("drop view summed")
			for i, name := range []string{"accounts", "summed"} {
				table, want := accounts, int64(100+i)
				table.Name = name
				var batch pgx.Batch
				b.read(1, 2).Update(&batch, "balance = (array[$1::bigint, 0])[rowlock_n]", want)
				var found []int64
				b.must(b.behind(&batch, func() (err error) {
					found, _, err = pgfence.Read(b.Context(), b.db, table, b.grant(1), []int64{1}, "balance", pgx.RowTo[int64])
					return err
				}))
				if found[0] != want {
					b.Errorf("%s has the balance %d, want %d", name, found[0], want)
				}
			}
		},
		"one row's columns may include its key, and repeat": func(b bank) {
			type pair struct{ A, B int64 }
			for columns, want := range map[string]pair{"id, balance": {1, 10}, "balance,Balance": {10, 10}, "stamped.id, fence": {1, 0}} {
				found, _, err := pgfence.Read(b.Context(), b.db, accounts, b.grant(1), []int64{1}, columns, pgx.RowToStructByPos[pair])
				if err != nil || found[0] != want {
					b.Errorf("%s: got %v (%v)", columns, found, err)
				}
			}
		},
		"a lost lock is reported though the write would also break a constraint": func(b bank) {
			b.exec("alter table accounts add check (balance >= 0)")
			var batch pgx.Batch
			b.read(1).Update(&batch, "balance = balance - 10")
			b.must(b.write(0, b.read(1)))
			b.wantStale(b.db.SendBatch(b.Context(), &batch).Close())
		},
		"a deleted row fails its update also after another in the same batch": func(b bank) {
			kept, lost := b.read(1), b.read(2)
			b.must(b.delete(b.read(2)))
			b.wantStale(b.write(7, kept, lost))
		},
		"an update of one row lets no function change another in its place, nor a trigger the same again": func(b bank) {
			b.exec(`create function other() returns bigint language sql as 'update accounts set balance = 0 where id = 2 returning 7::bigint';
				create function again() returns trigger language plpgsql as 'begin update accounts set balance = 0 where id = 1; return null; end';
				create trigger again after update on accounts for each row when (new.balance = 8) execute function again()`)
			b.wantRefused("a function", b.update("balance = other()", 1))
			b.wantRefused("a trigger", b.update("balance = 8", 1))
			b.wantBalances(10, 20)
		},
		"an update of one row can move it to another partition, and a writer without fences cannot": func(b bank) {
			b.partition(2)
			b.exec("create table spare (fence bigint not null default 0, balance bigint not null, id bigint not null); alter table accounts attach partition spare default")
			b.exec("comment on column spare.fence is 'pgfence'")
			b.must(accounts.Install(b.Context(), b.db))
			b.must(b.update("id = 0", 11))
			b.must(b.update("id = -1", 2))
			b.wantNoFence("update accounts set id = 11 where id = 1")
			b.must(b.update("balance = balance + 1", -1))
			b.wantBalances(21, 110, 10)
		},
		"an update of one row is refused if its id has since got a second row": func(b bank) {
			b.exec("create table heir () inherits (accounts); insert into heir values (0, 5)")
			defer b.exec("drop table heir")
			b.must(accounts.Install(b.Context(), b.db))
			first, last := b.read(1), b.read(0)
			b.exec("insert into accounts values (0, 5); insert into heir values (1, 10)")
			b.wantRefused("the stamped row comes first", b.write(7, first))
			b.wantRefused("the stamped row comes last", b.write(7, last))
			b.wantBalances(5, 5, 10, 10)
		},
		"no ids are no error, and change nothing": func(b bank) {
			for _, ids := range [][]int64{nil, {}} {
				_, stamp, err := pgfence.Read(b.Context(), b.db, accounts, b.grant(1), ids, "balance", pgx.RowTo[int64])
				b.must(err)
				b.must(b.write(7, stamp))
			}
			b.wantBalances(10)
		},
	})
}
