package pgfence_test

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"rowlock/pgfence"
)

// updateInTurn reads and writes one row and then another, in one transaction that is REPEATABLE READ.
func (b bank) updateInTurn() {
	b.must(pgx.BeginTxFunc(b.Context(), b.db, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(tx pgx.Tx) error {
		for id := int64(1); id <= 2; id++ {
			_, stamp, err := pgfence.Read(b.Context(), tx, accounts, b.grant(id), []int64{id}, "balance", pgx.RowTo[int64])
			b.must(err)
			var batch pgx.Batch
			stamp.Update(&batch, "balance = 7")
			b.must(tx.SendBatch(b.Context(), &batch).Close())
		}
		return nil
	}))
	b.wantBalances(7, 7)
}

func TestARepeatableReadWritesWhatItHasReadItself(t *testing.T) {
	play(t, map[string]func(bank){"two rows": bank.updateInTurn})
}
