package pgfence_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"rowlock"
	"rowlock/pgfence"
)

const raiseAll = "alter table accounts alter balance type bigint using balance + 100"

func (b bank) wantRewritten(err error) {
	b.Helper()
	if err == nil || !strings.Contains(err.Error(), "has been rewritten") || pgfence.Stale(err) {
		b.Errorf("got %v, want to hear that the table has been rewritten", err)
	}
}

func TestAWriteIsRefusedAfterItsTableWasRewritten(t *testing.T) {
	scenes := map[string]func(bank){}
	for shape, prepare := range map[string]func(*bank){
		"a table":    func(*bank) {},
		"partitions": func(b *bank) { b.partition(2) },
		"a role without tableoid": func(b *bank) {
			b.exec("drop role if exists narrow")
			b.db = b.as("narrow", "select (id, balance, fence), update, delete on accounts")
		},
	} {
		for _, ids := range [][]int64{{1}, {1, 11}} {
			scenes[fmt.Sprint(shape, ids)] = func(b bank) {
				owner := b
				prepare(&b)
				grant := b.grant(ids...)
				unused, used := b.readUnder(grant, ids...), b.read(2)
				b.must(b.write(20, used))
				owner.exec(raiseAll)
				b.wantRewritten(b.write(11, unused))
				b.wantRewritten(b.delete(unused))
				b.wantRewritten(b.write(21, used))
				again := b.readUnder(grant, ids...)
				b.wantRewritten(b.write(11, unused))
				b.wantBalances(110, 120)
				b.must(b.write(111, again))
			}
		}
	}
	scenes["through a view"] = func(b bank) {
		b.exec("alter table accounts add hidden bigint; create view shown as select id, balance, fence from accounts")
		defer b.exec("drop view shown")
		stamp, err := b.readAs("shown", 1)
		b.must(err)
		b.exec("alter table accounts alter hidden type bigint using 7")
		b.wantRewritten(b.write(11, stamp))
	}
	scenes["and Run reads again"] = func(b bank) {
		rewritten := false
		b.must(pgfence.Run(b.Context(), b.locks, func(ctx context.Context, txn *rowlock.Txn) error {
			found, stamp, err := pgfence.Read(ctx, b.db, accounts, b.hold(txn, rowlock.Exclusive, 1), []int64{1}, "balance", pgx.RowToMap)
			if err != nil || len(found[0]) != 1 {
				b.Fatal(found, err)
			}
			if !rewritten {
				b.exec(raiseAll)
				rewritten = true
			}
			return b.write(found[0]["balance"].(int64)+1, stamp)
		}))
		b.wantBalances(111)
	}
	play(t, scenes)
}
