package pgfence_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"rowlock"
	"rowlock/pgfence"
)

// useKeys reads, updates and increments rows with these ids: first one alone, and then all together.
func useKeys[ID any](b bank, keyType string, ids ...ID) {
	b.exec("drop table if exists keyed; create table keyed (id " + keyType + " primary key, n bigint not null)")
	var want []int64
	for i, id := range ids {
		b.exec(fmt.Sprintf("insert into keyed values ($id$%v$id$, %d)", id, 10*i))
		want = append(want, int64(10*i))
	}
	table := pgfence.Table[ID]{Name: "keyed", Key: "id", KeyType: keyType, LockKey: func(ID) rowlock.Key { return rowlock.Int(1) }}
	b.must(table.Install(b.Context(), b.db))
	for _, n := range []int{1, len(ids), len(ids)} {
		grant := b.grant(1)
		found, stamp, err := pgfence.Read(b.Context(), b.db, table, grant, ids[:n], "n", pgx.RowTo[int64])
		if err != nil || !slices.Equal(found, want[:n]) {
			b.Fatalf("got %v (%v), want %v", found, err, want[:n])
		}
		var batch pgx.Batch
		stamp.Update(&batch, "n = n + 1")
		b.must(table.Increment(b.Context(), &batch, grant, ids[:n], "n = n + 1"))
		b.must(b.send(&batch))
		for i := range n {
			want[i] += 2
		}
	}
}

func TestKeysOfAnyTypeWork(t *testing.T) {
	type currency string
	play(t, map[string]func(bank){
		"text":   func(b bank) { useKeys(b, "text", `a,b`, `NULL`, `q"\x`, `{ }`, `it's $1`, ``, " a", "\ta\n") },
		"uint8":  func(b bank) { useKeys(b, "smallint", uint8(1), uint8(2)) },
		"uint64": func(b bank) { useKeys(b, "numeric(20)", uint64(1<<63+5), uint64(2)) },
		"enum": func(b bank) {
			b.exec("create type currency as enum ('eur', 'usd')")
			useKeys(b, "currency", currency("usd"), currency("eur"))
		},
		"domain of a domain": func(b bank) {
			b.exec("create domain positive as bigint check (value > 0); create domain account as positive")
			useKeys(b, "account", int64(1), int64(2))
		},
	})
}
