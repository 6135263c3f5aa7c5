package pgfence_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"rowlock"
	"rowlock/lab/peer"
	"rowlock/pgfence"
)

const benchAccounts = 200_000

// BenchmarkReadAndWrite times a Read and an Update against a plain UPDATE of a like table that has no guard.
// The two alternate, so a busy machine slows both. The grants are made up, since only PostgreSQL's share is of interest.
func BenchmarkReadAndWrite(b *testing.B) {
	for _, fsync := range []string{"on", "off"} {
		b.Run("fsync="+fsync, func(b *testing.B) {
			url, stop, err := peer.ScratchPostgres(b.Context(), "--fsync="+fsync)
			if err != nil {
				b.Fatal(err)
			}
			defer stop()
			for _, size := range []struct{ rows, partitions int }{{1, 0}, {1, 4}, {1, 32}, {1, 256}, {1, 1024}, {30, 0}, {30, 256}, {5000, 0}, {5000, 256}} {
				b.Run(fmt.Sprintf("rows=%d/partitions=%d", size.rows, size.partitions), func(b *testing.B) {
					compareWithPlainUpdate(b, twinTables(b, url, size.partitions), size.rows)
				})
			}
		})
	}
}

// twinTables makes the tables accounts, which is guarded, and plain.
func twinTables(b *testing.B, url string, partitions int) *pgx.Conn {
	db, err := pgx.Connect(b.Context(), url)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { db.Close(b.Context()) })
	exec := func(format string, args ...any) {
		if _, err := db.Exec(b.Context(), fmt.Sprintf(format, args...)); err != nil {
			b.Fatal(err)
		}
	}
	for _, name := range []string{"accounts", "plain"} {
		create := "drop table if exists %[1]s; create table %[1]s (id bigint primary key, balance bigint not null)"
		if partitions > 0 {
			create += " partition by range (id)"
		}
		exec(create, name)
		for i := range partitions {
			exec("create table %[1]s_%d partition of %[1]s for values from (%[3]d) to (%d)", name, i, i*benchAccounts/partitions, (i+1)*benchAccounts/partitions)
		}
		exec("insert into %[1]s select id, 0 from generate_series(0, %d) id; analyze %[1]s", name, benchAccounts-1)
	}
	if err := accounts.Install(b.Context(), db); err != nil {
		b.Fatal(err)
	}
	exec("vacuum analyze")
	return db
}

func compareWithPlainUpdate(b *testing.B, db *pgx.Conn, rows int) {
	ctx, ids := b.Context(), make([]int64, rows)
	ranks := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, benchAccounts)
	grant := rowlock.Grant{Cluster: "bench"}
	var plain, fenced time.Duration
	for b.Loop() {
		first := int64(ranks.Uint64()) * 7919 // a prime, which spreads the busy rows over the partitions
		for i := range ids {
			ids[i] = (first + int64(i)) % benchAccounts
		}
		grant.Fence++
		sql, arg := "update plain set balance = balance + 1 where id = any($1)", any(ids)
		if rows == 1 {
			sql, arg = "update plain set balance = balance + 1 where id = $1", ids[0]
		}
		began := time.Now()
		_, plainErr := db.Exec(ctx, sql, arg)
		plain += time.Since(began)

		began = time.Now()
		_, stamp, err := pgfence.Read(ctx, db, accounts, grant, ids, "balance", pgx.RowTo[int64])
		if err := errors.Join(plainErr, err); err != nil {
			b.Fatal(err)
		}
		var batch pgx.Batch
		stamp.Update(&batch, "balance = balance + $1", 1)
		if err := db.SendBatch(ctx, &batch).Close(); err != nil {
			b.Fatal(err)
		}
		fenced += time.Since(began)
	}
	var wrong int
	if err := db.QueryRow(ctx, "select count(*) from accounts join plain using (id) where accounts.balance <> plain.balance").Scan(&wrong); err != nil || wrong > 0 {
		b.Fatalf("%d balances differ (%v)", wrong, err)
	}
	b.ReportMetric(float64(fenced)/float64(b.N), "ns/op")
	b.ReportMetric(float64(plain)/float64(b.N), "plain-ns/op")
	b.ReportMetric(float64(fenced)/float64(plain), "times-plain")
}
