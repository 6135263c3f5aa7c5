package pgfence_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"rowlock"
	"rowlock/pgfence"
)

// Each file in testdata is what one release ran to guard the accounts. 3df8beb had no pgfence, and its example did that by hand.
func TestTablesOfEarlierReleasesKeepTheirFences(t *testing.T) {
	scenes := map[string]func(bank){}
	for _, releases := range []string{"3df8beb", "01b90d7", "ae9974d2", "01b90d7 ae9974d2", "ff8f625f", "01b90d7 ae9974d2 ff8f625f"} {
		scenes[releases] = func(b bank) {
			b.exec("drop schema public cascade; create schema public")
			if releases != "3df8beb" {
				b.exec("create table accounts (id bigint primary key, balance bigint not null)")
			}
			for release := range strings.FieldsSeq(releases) {
				b.exec(b.installOf(release))
			}
			paused := b.grant(1)
			b.exec(fmt.Sprintf("insert into accounts values (1, 10, %d), (2, 20, 0)", b.grant(1).Fence))
			_, err := b.readAs("accounts", 1)
			b.wantInstall(err)

			b.must(accounts.Install(b.Context(), b.db))
			_, _, err = pgfence.Read(b.Context(), b.db, accounts, paused, []int64{1}, "balance", pgx.RowTo[int64])
			b.wantStale(err)
			b.must(b.update("balance = balance + 1", 1, 2))
			first, second := b.credit(2), b.credit(2)
			b.must(errors.Join(second(), first()))
			b.wantBalances(11, 23)
			b.must(b.delete(b.read(1)))
			b.wantNoFence("update accounts set balance = 0", "set local rowlock.fenced = on; delete from accounts", "truncate accounts")
		}
	}
	scenes["a table that is left as 01b90d7 installed it stays shut"] = func(b bank) {
		stamp, totals := b.read(1), b.addTotals()
		b.exec(strings.ReplaceAll(b.installOf("01b90d7"), "accounts", "totals"))
		b.wantRefused("a trigger", b.write(7, stamp))
		_, _, err := pgfence.Read(b.Context(), b.db, totals, b.grant(1), []int64{1}, "total", pgx.RowTo[int64])
		b.wantInstall(err)
	}
	for _, release := range []string{"ae9974d2", "ff8f625f"} {
		scenes["partitions of "+release] = func(b bank) {
			b.exec(`drop schema public cascade; create schema public;
				create table accounts (id bigint primary key, balance bigint not null) partition by range (id);
				create table low partition of accounts for values from (0) to (10) partition by range (id);
				create table lowest partition of low default; create table high partition of accounts default;
				insert into accounts values (1, 10), (11, 110)`)
			b.exec(b.installOf(release))
			b.must(accounts.Install(b.Context(), b.db))
			b.must(errors.Join(b.update("balance = balance + 1", 1, 11), b.update("id = 12", 1)))
			b.wantBalances(111, 11)
			b.wantNoFence("update high set balance = 0", "truncate lowest")
			if n := b.number("select count(*) from pg_trigger where tgqual is not null"); n != 4 {
				b.Errorf("4 tables have %d of this release's guards for each row", n)
			}
		}
	}
	scenes["the stamps and the pin of ff8f625f are kept"] = func(b bank) {
		b.exec(`drop schema public cascade; create schema public; create table accounts (id text primary key);
			insert into accounts values ('short'), (repeat('é', 16))`)
		b.exec(b.installOf("ff8f625f"))
		paused, later := b.grant(1), b.grant(1)
		b.exec(fmt.Sprintf("select rowlock_stamp('accounts', '%s', 'READ', array[tableoid], rowlock_digests(array[id]), array[fence], array[%d::bigint]) from accounts",
			later.Cluster, later.Fence))
		names := pgfence.Table[string]{Name: "accounts", Key: "id", KeyType: "text", LockKey: func(string) rowlock.Key { return rowlock.Int(1) }}
		b.must(names.Install(b.Context(), b.db))
		for _, id := range []string{"short", strings.Repeat("é", 16)} {
			read := func(grant rowlock.Grant) error {
				_, _, err := pgfence.Read(b.Context(), b.db, names, grant, []string{id}, "id", pgx.RowTo[string])
				return err
			}
			b.wantWrongCluster(read(rowlock.Grant{Cluster: "another", Fence: later.Fence}))
			b.wantStale(read(paused))
			b.must(read(later))
		}
	}
	for _, release := range []string{"e3ee674e", "c4073806"} {
		scenes[release+"'s stamps and pin are kept, and its rows with new keys become usable"] = func(b bank) {
			first, second := b.grant(1), b.grant(1)
			paused, later := b.readUnder(first, 1), b.readUnder(second, 1)
			b.exec("drop schema public cascade; create schema public; create table accounts (id bigint primary key, balance bigint not null)")
			b.exec("insert into accounts values (1, 10)")
			b.exec(b.installOf(release))
			b.must(errors.Join(b.stampAsBefore(first, "READ", 1, 0, first.Fence), b.stampAsBefore(second, "READ", 1, 0, second.Fence)))
			lower, early, credit := b.grant(4), b.grant(2), b.credit(2)
			// Row 2 has been incremented, row 3 has got the key 4, and row 5 has been replaced.
			stale, last := b.grant(5), b.grant(2, 3, 4, 5)
			b.exec(fmt.Sprintf("insert into accounts values (2, 21, %[1]d), (4, 30, %[1]d), (5, 0, 0)", last.Fence))
			b.must(errors.Join(b.stampAsBefore(last, "INCREMENT", 2, 0, last.Fence), b.stampAsBefore(last, "NEW KEY", 4, last.Fence, 0),
				b.stampAsBefore(last, "READ", 5, 0, last.Fence), b.stampAsBefore(last, "DELETE", 5, 0, last.Fence)))

			b.must(accounts.Install(b.Context(), b.db))
			_, _, err := pgfence.Read(b.Context(), b.db, accounts, rowlock.Grant{Cluster: "another", Fence: 1}, []int64{4}, "balance", pgx.RowTo[int64])
			b.wantWrongCluster(err)
			b.wantStale(b.write(7, paused))
			_, moved, err := pgfence.Read(b.Context(), b.db, accounts, lower, []int64{4}, "balance", pgx.RowTo[int64])
			b.must(err)
			if b.stampAsBefore(stale, "INCREMENT", 5, 0, stale.Fence) == nil {
				b.Error("a program that was paused through the upgrade can increment a replaced row")
			}
			b.must(errors.Join(b.write(8, later, moved), credit(), b.credit(5)()))
			_, _, err = pgfence.Read(b.Context(), b.db, accounts, early, []int64{2}, "balance", pgx.RowTo[int64])
			b.wantStale(err)
			b.wantBalances(8, 22, 8, 1)
			if b.number("select count(to_regclass('rowlock_removals'))") > 0 {
				b.Error("the entries for all keys that were ever removed are still there")
			}
		}
	}
	for _, release := range []string{"de84848f", "b8a2a260"} {
		scenes[release+"'s stamps, removals, floors and pin are kept"] = func(b bank) {
			const functions = "select sum(hashtext(prosrc)) from pg_proc where starts_with(proname, 'rowlock_')"
			first, second, folded := b.grant(1), b.grant(1), b.credit(2)
			paused, later := b.readUnder(first, 1), b.readUnder(second, 1)
			b.exec("drop schema public cascade; create schema public; create table accounts (id bigint)")
			b.must(accounts.Install(b.Context(), b.db))
			current := b.number(functions)
			b.exec(`drop schema public cascade; create schema public; create table accounts (id bigint primary key, balance bigint not null);
				insert into accounts select id, 10 * id from generate_series(1, 20) id`)
			b.exec(b.installOf(release))
			b.must(errors.Join(b.stampAsBefore(first, "READ", 1, 0, first.Fence), b.stampAsBefore(second, "READ", 1, 0, second.Fence)))
			b.keepFewRemovals()
			b.removeAsBefore(2, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20)
			recent := b.credit(3)
			b.removeAsBefore(3)
			if b.number("select count(*) from rowlock_floors") == 0 {
				b.Fatal("no removal has been folded")
			}

			b.must(accounts.Install(b.Context(), b.db))
			if b.number(functions) != current {
				b.Error("the functions differ from those of a new database")
			}
			_, _, err := pgfence.Read(b.Context(), b.db, accounts, rowlock.Grant{Cluster: "another", Fence: 1}, []int64{4}, "balance", pgx.RowTo[int64])
			b.wantWrongCluster(err)
			b.wantStale(b.write(7, paused))
			b.wantStale(folded())
			b.wantStale(recent())
			b.must(errors.Join(b.write(8, later), b.credit(2)()))
			b.wantBalances(8, 21)
		}
	}
	for _, release := range []string{"01b90d7", "ae9974d2", "e3ee674e", "c4073806", "de84848f", "b8a2a260"} {
		scenes["a superuser may upgrade what another role has installed with "+release] = func(b bank) {
			b.exec("drop schema public cascade; create schema public")
			owner := b
			owner.db = b.as("founder_"+release, "all on schema public")
			owner.exec("create table accounts (id bigint primary key, balance bigint not null); insert into accounts values (1, 10)")
			owner.exec(b.installOf(release))
			b.must(accounts.Install(b.Context(), b.db))
			paused := owner.credit(1)
			b.must(owner.delete(owner.read(1)))
			owner.exec("insert into accounts values (1, 0)")
			b.wantStale(paused())
			owner.exec("begin; select rowlock_move_pin('another', 9e18::bigint); rollback")
			owner.exec("comment on table rowlock_stamps is null") // so that the functions are replaced, as by the next release
			b.must(accounts.Install(b.Context(), owner.db))
		}
	}
	scenes["Install mends what an earlier release has installed after it"] = func(b bank) {
		b.exec(b.installOf("ae9974d2"))
		b.must(accounts.Install(b.Context(), b.db))
		b.must(b.update("balance = 7", 1))
		b.wantNoFence("set local rowlock.fenced = on; truncate accounts")
	}
	play(t, scenes)
}

// stampAsBefore makes the call by which the programs of e3ee674e and c4073806 stamped an account.
func (b bank) stampAsBefore(grant rowlock.Grant, operation string, id, written, fence int64) error {
	_, err := b.db.Exec(b.Context(), fmt.Sprintf("select rowlock_stamp('accounts', '%s', '%s', array['accounts'::regclass::oid], '{%d}'::text[], '{%d}', '{%d}')",
		grant.Cluster, operation, id, written, fence))
	return err
}

// removeAsBefore makes the calls by which the programs of de84848f and b8a2a260 read and deleted accounts, each under a grant of its own.
// The rows stay, as if they had been inserted again.
func (b bank) removeAsBefore(ids ...int64) {
	for _, id := range ids {
		grant := b.grant(id)
		locks := fmt.Sprintf(`{"rows":[{"space":"1/1","key":"%s","fence":%d}]}`, base64.StdEncoding.EncodeToString(rowlock.Int(id).Append(nil)), grant.Fence)
		for _, operation := range []string{"READ", "DELETE"} {
			b.exec(fmt.Sprintf("select rowlock_stamp('accounts', '%s', '%s', array['accounts'::regclass::oid], '{%d}'::text[], '{0}', '{%d}', '%s')",
				grant.Cluster, operation, id, grant.Fence, locks))
		}
	}
}

func (b bank) readUnder(grant rowlock.Grant, ids ...int64) pgfence.Stamp[int64] {
	_, stamp, err := pgfence.Read(b.Context(), b.db, accounts, grant, ids, "balance", pgx.RowTo[int64])
	b.must(err)
	return stamp
}

func TestProgramsCarryOnThoughAnOldOneCallsInstall(t *testing.T) {
	scenes := map[string]func(bank){}
	for _, release := range []string{"e3ee674e", "c4073806", "b8a2a260"} {
		scenes[release] = func(b bank) {
			b.exec(b.installOf(release))
			paused, pausedCredit := b.read(1), b.credit(2)
			b.must(errors.Join(b.write(5, b.read(1)), b.send(replacing(b.read(2), 2)), b.credit(2)()))
			b.wantStale(b.write(7, paused))
			b.wantStale(pausedCredit())
			var batch pgx.Batch
			b.read(3).Update(&batch, "id = 3000")
			b.must(b.send(&batch))
			b.must(b.write(6, b.read(1, 3000)))
			b.wantBalances(6, 1)
			_, err := b.db.Exec(b.Context(), "update accounts set balance = 0")
			b.wantRefused("a write with no stamp", err)
		}
	}
	play(t, scenes)
}

func (b bank) installOf(release string) string {
	sql, err := os.ReadFile("testdata/" + release + ".sql")
	b.must(err)
	return string(sql)
}

func TestInstallNamesTheLeastVersionOfPostgreSQL(t *testing.T) {
	play(t, map[string]func(bank){"to a server that says it is 13": func(b bank) {
		b.exec("create schema old; create function old.current_setting(text) returns text language sql as $$ select '130023' $$")
		err := accounts.Install(b.Context(), b.with("search_path", "old, pg_catalog, public"))
		if err == nil || !strings.Contains(err.Error(), "needs PostgreSQL 14") {
			b.Errorf("got %v", err)
		}
	}})
}
