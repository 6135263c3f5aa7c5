package pgfence_test

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

const (
	anew          = "drop schema public cascade; create schema public;"
	plainAccounts = "create table accounts (id bigint primary key, balance bigint not null); insert into accounts values (1, 10);"
	splitAccounts = `create table accounts (id bigint primary key, balance bigint not null) partition by range (id);
		create table low partition of accounts for values from (0) to (10); insert into accounts values (1, 10);`
	attachFarms = "alter table accounts attach partition farms for values from (100) to (200)"
)

func (b bank) install() error { return accounts.Install(b.Context(), b.db) }

func (b bank) wantColumnRefused(err error) {
	b.Helper()
	if err == nil || !strings.Contains(err.Error(), "would overwrite") {
		b.Errorf("got %v, want the column refused", err)
	}
}

func TestInstallTakesNoColumnOfTheUsersForFences(t *testing.T) {
	scenes := map[string]func(bank){}
	for _, sql := range []string{
		"alter table accounts add fence bigint default 120",
		"alter table accounts add fence text",
		"alter table accounts add fence bigint",
		"alter table accounts add fence bigint not null default 0",
		"delete from accounts; alter table accounts add fence bigint",
		"create table plots (fence bigint) inherits (accounts); insert into plots values (2, 20, 120)",
		"create table plots (fence bigint not null default 0) inherits (accounts)",
	} {
		scenes["refused after "+sql] = func(b bank) {
			b.exec(anew + plainAccounts + sql)
			b.wantColumnRefused(b.install())
			b.exec("drop table if exists plots; update accounts set balance = 0")
		}
	}
	scenes["accepted with the comment"] = func(b bank) {
		b.exec(anew + plainAccounts + "alter table accounts add fence bigint default 120; comment on column accounts.fence is 'pgfence'")
		b.must(b.install())
		b.exec("comment on column accounts.fence is 'a tool has replaced the comment'")
		b.must(errors.Join(b.update("balance = 7", 1), b.install()))
	}
	scenes["refused in a table that is put below a guarded one"] = func(b bank) {
		b.exec("create table plots (like accounts); insert into plots values (5000, 20, 120); alter table plots inherit accounts")
		defer b.exec("drop table plots")
		b.wantColumnRefused(b.install())
		b.exec("comment on column plots.fence is 'pgfence'")
		b.must(b.install())
	}
	scenes["its own is accepted after the guard was dropped"] = func(b bank) {
		b.must(b.update("balance = 7", 1))
		b.exec("drop trigger rowlock_guard_rows on accounts; drop trigger rowlock_guard_statements on accounts")
		b.must(b.install())
	}
	scenes["refused if it has replaced pgfence's own"] = func(b bank) {
		stamp := b.read(1)
		b.exec("alter table accounts rename fence to former; alter table accounts add fence bigint default 0")
		b.wantColumnRefused(b.install())
		b.wantInstall(b.write(7, stamp))
	}
	play(t, scenes)
}

func TestAPartitionKeepsAColumnOfItsOwn(t *testing.T) {
	scenes := map[string]func(bank){}
	for _, farms := range []string{
		"not null); insert into farms values (101, 0, 250)", "not null default 0); insert into farms values (101, 0, 250)", "not null)", "not null default 0)",
	} {
		scenes["fence bigint "+farms] = func(b bank) {
			b.exec(anew + splitAccounts)
			b.must(b.install())
			b.exec("create table farms (id bigint primary key, balance bigint not null, fence bigint " + farms + ";" + attachFarms)
			b.wantColumnRefused(b.install())
			b.exec("insert into farms values (101, 0, 250) on conflict do nothing")
			for _, name := range []string{"accounts", "farms"} {
				stamp, err := b.readAs(name, 101)
				b.must(err)
				b.wantInstall(b.write(7, stamp))
			}
			b.wantInstall(b.update("balance = 7", 1, 101))
			b.wantInstall(b.credit(1, 101)())
			b.must(b.update("balance = 7", 1))
			if got := b.number("select fence from farms"); got != 250 {
				b.Errorf("the user's value is now %d", got)
			}
		}
	}
	scenes["with nothing but 0, until it has the comment"] = func(b bank) {
		b.exec(anew + splitAccounts)
		b.must(b.install())
		b.exec("create table farms (id bigint primary key, balance bigint not null, fence bigint not null default 0); insert into farms values (101, 0);" + attachFarms)
		b.wantColumnRefused(b.install())
		b.wantInstall(b.update("balance = 7", 101))
		b.exec("comment on column farms.fence is 'pgfence'")
		b.must(errors.Join(b.install(), b.update("balance = 7", 101)))
	}
	for _, policy := range []string{"false", "current_setting('app.tenant') = 'a'"} {
		for _, fence := range []int{0, 120} {
			scenes[fmt.Sprint(fence, " at an upgrade, behind the policy ", policy)] = func(b bank) {
				b.exec(anew + "grant all on schema public to pg_database_owner")
				owner := b
				owner.db = b.with("role", "pg_database_owner")
				owner.exec(splitAccounts)
				owner.exec(b.installOf("b8a2a260"))
				owner.exec(fmt.Sprintf(`create table farms (id bigint primary key, balance bigint not null, fence bigint not null default 0);
					insert into farms values (101, 0, %d); alter table farms enable row level security, force row level security;
					create policy hides on farms using (%s); %s`, fence, policy, attachFarms))
				if fence == 0 {
					b.must(errors.Join(owner.install(), b.update("balance = 7", 101)))
				} else {
					b.wantColumnRefused(owner.install())
				}
			}
		}
	}
	scenes["but one that is made from its parent needs no Install"] = func(b bank) {
		b.exec(anew + splitAccounts)
		b.must(b.install())
		b.exec(`create table later partition of accounts for values from (10) to (20); create table farms (like accounts including defaults);` +
			attachFarms + "; insert into accounts values (11, 0), (101, 0)")
		b.must(errors.Join(b.update("balance = 7", 11, 101), b.update("balance = 8", 11), b.install()))
	}
	play(t, scenes)
}

// restored returns the bank in a new database, which pg_dump has filled without any comments.
func (b bank) restored() bank {
	if _, err := exec.LookPath("pg_dump"); err != nil {
		localtest.Missing(b.T, err)
	}
	url := b.db.Config().ConnString()
	b.exec("drop database if exists restored with (force)")
	b.exec("create database restored")
	copyURL := strings.Replace(url, "/postgres?", "/restored?", 1)
	out, err := exec.Command("bash", "-c", `set -o pipefail; pg_dump --no-comments "$0" | psql -X -q -v ON_ERROR_STOP=1 "$1"`, url, copyURL).CombinedOutput()
	if err != nil {
		b.Fatalf("%v: %s", err, out)
	}
	b.db, err = pgxpool.New(b.Context(), copyURL)
	b.must(err)
	b.Cleanup(b.db.Close)
	return b
}

func TestColumnsOfEveryReleaseAreMarkedAndOutliveADump(t *testing.T) {
	suite.Long(t)
	scenes := map[string]func(bank){}
	for _, release := range []string{"01b90d7", "ae9974d2", "e3ee674e", "b8a2a260"} {
		// The release never sees the last table, which holds fences all the same.
		for shape, tables := range map[string][2]string{
			"partitions": {splitAccounts, "create table later partition of accounts default"},
			"heirs":      {plainAccounts, "create table later () inherits (accounts)"},
		} {
			scenes[release+" with "+shape] = func(b bank) {
				b.exec(anew + tables[0])
				b.exec(b.installOf(release))
				paused := b.grant(11)
				b.exec(tables[1] + fmt.Sprintf("; insert into later values (11, 110, %d)", b.grant(11).Fence))
				before := b.restored()
				b.must(errors.Join(before.install(), before.update("balance = 7", 1, 11), b.install()))

				after := b.restored()
				b.wantStale(after.readAt("read committed", paused, 11))
				b.must(errors.Join(after.update("balance = balance + 1", 1, 11), after.install()))
				after.wantBalances(11, 111)
				after.wantNoFence("update later set balance = 0")
				b.exec("drop table later")
			}
		}
		scenes[release+" with a partition that has brought its own column"] = func(b bank) {
			b.exec(anew + splitAccounts)
			b.exec(b.installOf(release))
			b.exec("create table farms (like accounts); insert into farms values (101, 0, 250);" + attachFarms)
			b.wantColumnRefused(b.install())
		}
	}
	play(t, scenes)
}
