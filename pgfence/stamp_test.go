package pgfence_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"rowlock"
	"rowlock/pgfence"
)

// readAs is read through another name for the accounts.
func (b bank) readAs(name string, ids ...int64) (pgfence.Stamp[int64], error) {
	table := accounts
	table.Name = name
	_, stamp, err := pgfence.Read(b.Context(), b.db, table, b.grant(ids...), ids, "balance", pgx.RowTo[int64])
	return stamp, err
}

func TestStamps(t *testing.T) {
	play(t, map[string]func(bank){
		"a read fires no trigger, and a change fires each once": func(b bank) {
			b.exec(`create table audit (level text);
				create function audit() returns trigger language plpgsql as 'begin insert into audit values (tg_level); return new; end';
				create trigger before_row before update on accounts for each row execute function audit();
				create trigger after_row after update on accounts for each row execute function audit();
				create trigger after_statement after update on accounts execute function audit()`)
			defer b.exec("drop table audit; drop function audit cascade")
			b.read(1, 2)
			b.must(b.update("balance = 7", 1))
			b.must(b.update("id = 100", 2))
			if n := b.number("select count(*) from audit"); n != 2*3 {
				b.Errorf("two changes have fired three triggers %d times", n)
			}
		},
		"a star stands for the table's own columns": func(b bank) {
			type account struct{ ID, Balance, Fence int64 }
			found, _, err := pgfence.Read(b.Context(), b.db, accounts, b.grant(1, 2), []int64{2, 1}, "*", pgx.RowToStructByName[account])
			if err != nil || !slices.Equal(found, []account{{2, 20, 0}, {1, 10, 0}}) {
				b.Error(found, err)
			}
		},
		"rows keep their order though a window sorts them": func(b bank) {
			found, _, err := pgfence.Read(b.Context(), b.db, accounts, b.grant(1, 2, 3), []int64{2, 3, 1}, "rank() over (order by balance)", pgx.RowTo[int64])
			if err != nil || !slices.Equal(found, []int64{2, 3, 1}) {
				b.Error(found, err)
			}
		},
		"a second Install waits for no reader and no writer": func(b bank) {
			tx, err := b.db.Begin(b.Context())
			b.must(err)
			defer tx.Rollback(b.Context())
			var batch pgx.Batch
			b.read(1).Update(&batch, "balance = 7")
			b.must(tx.SendBatch(b.Context(), &batch).Close())
			b.must(accounts.Install(b.Context(), b.with("lock_timeout", "100ms")))
		},
		"a stamp may write twice, until a later holder reads": func(b bank) {
			stamp := b.read(1)
			b.must(errors.Join(b.write(7, stamp), b.write(8, stamp)))
			old, err := b.db.BeginTx(b.Context(), pgx.TxOptions{IsoLevel: pgx.RepeatableRead})
			b.must(err)
			defer old.Rollback(b.Context())
			_, err = old.Exec(b.Context(), "select")
			b.must(err)
			b.read(1)
			var batch pgx.Batch
			stamp.Update(&batch, "balance = 9")
			if old.SendBatch(b.Context(), &batch).Close() == nil {
				b.Error("a write passed because its snapshot was older than the later stamp")
			}
			b.must(old.Rollback(b.Context()))
			b.wantStale(b.write(9, stamp))
		},
		"serializable transactions on different rows both commit": func(b bank) {
			b.exec("insert into accounts select id, 0 from generate_series(21, 10000) id; analyze accounts")
			b.read(2) // or if no scene has pinned the database yet, the second would wait for the first one's pin
			var open []pgx.Tx
			for _, id := range []int64{1, 10000} {
				tx, err := b.db.BeginTx(b.Context(), pgx.TxOptions{IsoLevel: pgx.Serializable})
				b.must(err)
				defer tx.Rollback(b.Context())
				_, stamp, err := pgfence.Read(b.Context(), tx, accounts, b.grant(id), []int64{id}, "balance", pgx.RowTo[int64])
				b.must(err)
				var batch pgx.Batch
				stamp.Update(&batch, "balance = 7")
				b.must(tx.SendBatch(b.Context(), &batch).Close())
				open = append(open, tx)
			}
			b.must(errors.Join(open[0].Commit(b.Context()), open[1].Commit(b.Context())))
		},
		"a row has one stamp, whether it is named by its table, its partition or a view": func(b bank) {
			b.exec(`create table parent (like accounts) partition by range (id); alter table parent attach partition accounts default;
				create view of_partition as select * from accounts; create view of_parent as select *, tableoid from parent;
				create view blind as select * from parent`)
			defer b.exec("drop table parent cascade")
			for _, name := range []string{"parent", "of_partition", "of_parent"} {
				paused := b.read(1)
				later, err := b.readAs(name, 1)
				b.must(err)
				b.wantStale(b.write(7, paused))
				b.must(b.write(8, later))
				b.wantStale(b.write(7, paused))
			}
			for _, ids := range [][]int64{{1}, {1, 2}} {
				if _, err := b.readAs("blind", ids...); err == nil || !strings.Contains(err.Error(), "tableoid") {
					b.Errorf("got %v from a view that would give the rows %v a second stamp", err, ids)
				}
			}
		},
		"one row can be updated under a lower fence than its former key had": func(b bank) {
			lower := b.grant(0) // as that of another shard can be
			b.must(b.update("id = 0", 1))
			_, stamp, err := pgfence.Read(b.Context(), b.db, accounts, lower, []int64{0}, "balance", pgx.RowTo[int64])
			b.must(err)
			b.must(b.write(7, stamp))
			b.read(0)
			b.wantStale(b.write(8, stamp))
			b.wantBalances(7, 20)
		},
		"a parameter without an argument fails the batch, and text that looks like one does not": func(b bank) {
			for _, ids := range [][]int64{{1}, {1, 2}} {
				var credit pgx.Batch
				b.must(accounts.Increment(b.Context(), &credit, b.grant(ids...), ids, "balance = length($1::text)"))
				for _, err := range []error{b.db.SendBatch(b.Context(), &credit).Close(), b.update("balance = $1", ids...)} {
					if !errors.Is(err, rowlock.ErrInvalid) {
						b.Errorf("%v: got %v", ids, err)
					}
				}
			}
			b.wantBalances(10, 20)
			b.must(b.update(`balance = (select length('$9' || E'''\'$9' || $a$ $9$a$) as "$9" from (select) as t$9) /* /* */ $9 */ -- $9`+"\n", 1))
			b.wantBalances(9)
		},
		"a row has one stamp in every time zone": func(b bank) {
			days := pgfence.Table[time.Time]{Name: "days", Key: "day", KeyType: "timestamptz", LockKey: func(time.Time) rowlock.Key { return rowlock.Int(1) }}
			b.exec("create table days (day timestamptz primary key); insert into days values ('epoch')")
			b.must(days.Install(b.Context(), b.db))
			earlier, ids := b.grant(1), []time.Time{time.Unix(0, 0)}
			_, _, err := pgfence.Read(b.Context(), b.with("timezone", "Asia/Tokyo"), days, b.grant(1), ids, "day", pgx.RowTo[time.Time])
			b.must(err)
			_, _, err = pgfence.Read(b.Context(), b.db, days, earlier, ids, "day", pgx.RowTo[time.Time])
			b.wantStale(err)
		},
		"a role needs the rights to its own table or view, and no others": func(b bank) {
			b.exec("create view shown as select * from accounts; create role guest; create schema guest authorization guest")
			defer b.exec("drop view shown; drop schema guest cascade")
			teller, viewer, guest := b, b, b
			teller.db, viewer.db, guest.db = b.as("teller", "select, update on accounts"), b.as("viewer", "select, update on shown"), b.with("role", "guest")
			b.must(teller.update("balance = 7", 1))
			_, err := viewer.readAs("shown", 1)
			b.must(err)
			guest.exec("create view guest.mine as select * from accounts")
			for _, sql := range []string{
				"select rowlock_stamp('accounts', '', 'READ', null, null, null, null)", "select rowlock_stamp('mine', '', 'READ', null, null, null, null)",
				"select rowlock_move_pin('another', 1)", "delete from rowlock_stamps",
			} {
				if _, err := guest.db.Exec(b.Context(), sql); err == nil || !strings.Contains(err.Error(), "permission denied") {
					b.Errorf("%s: %v", sql, err)
				}
			}
		},
		"no stamp is left of a row that was written, or of a table that was dropped": func(b bank) {
			b.must(errors.Join(b.write(7, b.read(1)), b.delete(b.read(2))))
			b.exec("create table brief (like accounts including defaults); insert into brief values (1, 1, 0)")
			b.must(pgfence.Table[int64]{Name: "brief"}.Install(b.Context(), b.db))
			_, err := b.readAs("brief", 1)
			b.must(err)
			b.exec("drop table brief; drop table if exists days")
			b.must(accounts.Install(b.Context(), b.db))
			if n := b.number("select count(*) from rowlock_stamps"); n != 0 {
				b.Errorf("%d are left", n)
			}
		},
		"every way of pgx to send a query works": func(b bank) {
			for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheDescribe, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
				config := b.db.Config().ConnConfig
				config.DefaultQueryExecMode, config.RuntimeParams["client_encoding"] = mode, "UTF8"
				conn, err := pgx.ConnectConfig(b.Context(), config)
				b.must(err)
				defer conn.Close(context.Background())
				_, stamp, err := pgfence.Read(b.Context(), conn, accounts, b.grant(1), []int64{1}, "balance", pgx.RowTo[int64])
				b.must(err)
				var batch pgx.Batch
				stamp.Update(&batch, "balance = balance + $1", 1)
				b.must(conn.SendBatch(b.Context(), &batch).Close())
			}
			b.wantBalances(13)
		},
	})
}
