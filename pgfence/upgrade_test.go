package pgfence_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"rowlock/pgfence"
)

// Each file in testdata is what one release ran to guard the accounts. 3df8beb had no pgfence, and its example did that by hand.
func TestTablesOfEarlierReleasesKeepTheirFences(t *testing.T) {
	scenes := map[string]func(bank){}
	for _, releases := range []string{"3df8beb", "01b90d7", "ae9974d2", "01b90d7 ae9974d2"} {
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
			b.wantBalances(11, 21)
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
	play(t, scenes)
}

func (b bank) installOf(release string) string {
	sql, err := os.ReadFile("testdata/" + release + ".sql")
	b.must(err)
	return string(sql)
}
