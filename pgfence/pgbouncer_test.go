package pgfence_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"rowlock"
	"rowlock/lab/local/localtest"
	"rowlock/lab/peer"
	"rowlock/pgfence"
)

func TestUUIDKeysWorkBehindPgBouncer(t *testing.T) {
	scenes := map[string]func(bank){}
	// These are the modes that prepare no statement for longer than a transaction.
	for _, mode := range []string{"exec", "simple_protocol", "cache_describe"} {
		scenes[mode] = func(b bank) {
			url, stop, err := peer.ScratchPgBouncer(b.Context(), b.db.Config().ConnString())
			if errors.Is(err, peer.ErrNotInstalled) {
				localtest.Missing(b.T, err)
			}
			b.must(err)
			defer stop()
			conn, err := pgx.Connect(b.Context(), url+"&client_encoding=UTF8&default_query_exec_mode="+mode)
			b.must(err)
			defer conn.Close(context.Background())
			type named [16]byte
			useUUIDs(b, conn, func(n byte) [16]byte { return [16]byte{15: n} })
			useUUIDs(b, conn, func(n byte) named { return named{15: n} })
			useUUIDs(b, conn, func(n byte) pgtype.UUID { return pgtype.UUID{Bytes: [16]byte{15: n}, Valid: true} })
			useUUIDs(b, conn, func(n byte) string { return fmt.Sprintf("00000000-0000-0000-0000-%012d", n) })
		}
	}
	play(t, scenes)
}

func useUUIDs[ID any](b bank, db pgfence.DB, id func(byte) ID) {
	b.exec(`drop table if exists wallets; create table wallets (id uuid primary key, balance bigint not null);
		insert into wallets select lpad(n::text, 32, '0')::uuid, 10 * n from generate_series(1, 3) n`)
	wallets := pgfence.Table[ID]{Name: "wallets", Key: "id", KeyType: "uuid", LockKey: func(ID) rowlock.Key { return rowlock.Int(1) }}
	b.must(wallets.Install(b.Context(), db))
	read := func(want []int64, ids ...ID) pgfence.Stamp[ID] {
		found, stamp, err := pgfence.Read(b.Context(), db, wallets, b.grant(1), ids, "balance", pgx.RowTo[int64])
		if err != nil || !slices.Equal(found, want) {
			b.Fatalf("%T: got %v (%v), want %v", ids, found, err, want)
		}
		return stamp
	}
	first := b.grant(1)
	var paused, later, last pgx.Batch
	read([]int64{10}, id(1)).Update(&paused, "balance = $1", 7)
	read([]int64{20, 10}, id(2), id(1)).Update(&later, "balance = balance + $1", 1)
	read([]int64{30}, id(3)).Update(&later, "id = lpad('4', 32, '0')::uuid")
	b.wantStale(db.SendBatch(b.Context(), &paused).Close())
	b.must(db.SendBatch(b.Context(), &later).Close())
	read([]int64{11, 21, 30}, id(1), id(2), id(4)).Delete(&last)
	last.Queue("insert into wallets values (lpad('1', 32, '0')::uuid, 0), (lpad('2', 32, '0')::uuid, 0)")
	b.must(db.SendBatch(b.Context(), &last).Close())
	credit := func(grant rowlock.Grant, ids ...ID) error {
		var batch pgx.Batch
		b.must(wallets.Increment(b.Context(), &batch, grant, ids, "balance = balance + $1", 1))
		return db.SendBatch(b.Context(), &batch).Close()
	}
	b.wantStale(credit(first, id(1)))
	b.must(errors.Join(credit(b.grant(1), id(1)), credit(b.grant(1), id(1), id(2))))
	read([]int64{2, 1}, id(1), id(2))
}
