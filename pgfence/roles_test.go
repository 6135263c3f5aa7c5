package pgfence_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"rowlock"
	"rowlock/pgfence"
)

// addTable installs another table of accounts, with the rows 1 and 2.
func (b bank) addTable(name string) pgfence.Table[int64] {
	table := accounts
	table.Name = name
	b.exec("create table " + name + " (id bigint primary key, balance bigint not null); insert into " + name + " values (1, 10), (2, 20)")
	b.must(table.Install(b.Context(), b.db))
	return table
}

// wantFenced checks that a holder at later refuses one at earlier, and can write. It does so for one row and for several.
func (b bank) wantFenced(table pgfence.Table[int64], earlier, later pgfence.DB) {
	b.Helper()
	for _, ids := range [][]int64{{1}, {1, 2}} {
		var writes [2]pgx.Batch
		for i, db := range []pgfence.DB{earlier, later} {
			_, stamp, err := pgfence.Read(b.Context(), db, table, b.grant(ids...), ids, "balance", pgx.RowTo[int64])
			b.must(err)
			stamp.Update(&writes[i], "balance = balance + 1")
		}
		b.wantStale(earlier.SendBatch(b.Context(), &writes[0]).Close())
		b.must(later.SendBatch(b.Context(), &writes[1]).Close())
	}
}

func TestRolesAndSchemas(t *testing.T) {
	play(t, map[string]func(bank){
		"a second role installs its own table, which shares the pin": func(b bank) {
			b.exec("drop schema public cascade; create schema public; grant all on schema public to public; create role first; create role second")
			first, second := b, b
			first.db, second.db = b.with("role", "first"), b.with("role", "second")
			firsts, seconds := first.addTable("firsts"), second.addTable("seconds")
			b.wantFenced(firsts, first.db, first.db)
			_, _, err := pgfence.Read(b.Context(), second.db, seconds, rowlock.Grant{Fence: 1, Cluster: "another"}, []int64{1}, "balance", pgx.RowTo[int64])
			b.wantWrongCluster(err)
			b.wantFenced(seconds, second.db, second.db)
			second.wantNoFence("update seconds set balance = 0", "truncate seconds")
			b.must(errors.Join(firsts.Install(b.Context(), first.db), seconds.Install(b.Context(), second.db)))
		},
		"a search path need not have the installer's schema": func(b bank) {
			b.exec("create schema app")
			table := b.addTable("app.accounts")
			b.wantFenced(table, b.db, b.with("search_path", ""))
			b.wantFenced(table, b.with("search_path", ""), b.db)
			b.db = b.with("search_path", "app")
			b.wantFenced(accounts, b.db, b.db)
			b.exec("create view shown as select * from accounts")
			table.Name = "shown"
			b.wantFenced(table, b.db, b.db)
			b.must(errors.Join(b.update("id = 3", 1), b.delete(b.read(2))))
			b.wantBalances(18)
		},
		"a row has one stamp though each search path has functions of its own": func(b bank) {
			b.exec(`create schema "Other Tenant"`)
			tenant := b
			tenant.db = b.with("search_path", `"Other Tenant", public`)
			tenant.addTable("own")
			b.must(accounts.Install(b.Context(), tenant.db))
			b.wantFenced(accounts, b.db, tenant.db)

			tenant.addTable("accounts")
			conn, err := pgx.ConnectConfig(b.Context(), b.db.Config().ConnConfig)
			b.must(err)
			defer conn.Close(context.Background())
			public := accounts
			public.Name = "public.accounts"
			for _, path := range []string{"public", `"Other Tenant"`, "''", "public"} {
				_, err := conn.Exec(b.Context(), "set search_path = "+path)
				b.must(err)
				b.wantFenced(public, b.db, conn)
			}
		},
		"grants on columns suffice if they include the fence": func(b bank) {
			b.exec("alter table accounts add secret text")
			clerk := b.as("clerk", "select (id, balance, fence), update (balance, fence) on accounts")
			b.wantFenced(accounts, b.db, clerk)
			b.wantFenced(accounts, clerk, b.db)
		},
		"Install completes the grants on columns of writers, and of no others": func(b bank) {
			b.exec(`drop table accounts;
				create table accounts (id bigint primary key, balance bigint not null, secret text) partition by range (id);
				create table rest partition of accounts default; insert into accounts values (1, 10), (2, 20)`)
			cashier := b.as("cashier", "select (id, balance), update (balance) on accounts")
			b.as("reporter", "select (id, balance) on accounts")
			b.must(accounts.Install(b.Context(), b.db))
			b.wantFenced(accounts, b.db, cashier)

			late := b
			late.db = b.as("latecomer", "select, update (balance) on accounts")
			_, err := late.readAs("accounts", 1)
			b.wantInstall(err)
			b.must(accounts.Install(b.Context(), b.db))
			b.wantFenced(accounts, cashier, late.db)
			if b.number(`select (has_column_privilege('cashier', 'accounts', 'secret', 'select, update')
				or has_column_privilege('reporter', 'accounts', 'fence', 'select, update'))::int`) != 0 {
				b.Error("Install has granted more than pgfence needs")
			}
		},
		"a role without rights to a table cannot stamp one of its rows": func(b bank) {
			b.read(2) // which pins the cluster
			_, err := b.as("visitor", "select on accounts").Exec(b.Context(),
				"select rowlock_stamp_one('accounts', $1, 'READ', 'accounts'::regclass, '1', 0, 1)", b.grant(1).Cluster)
			if err == nil || !strings.Contains(err.Error(), "permission denied") {
				b.Errorf("got %v", err)
			}
		},
	})
}
