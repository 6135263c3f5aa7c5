package pgfence_test

import (
	"context"
	"errors"
	"os/exec"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/pgfence"
)

// atAnotherCluster returns the same database, used with the locks of a cluster that has been founded beside b's.
func (b bank) atAnotherCluster() bank {
	b.seeds = localtest.Start(b.T, local.Config{Nodes: 1}).Seeds()
	var err error
	b.locks, err = rowlock.Dial(b.Context(), b.seeds)
	b.must(err)
	b.Cleanup(func() { b.locks.Close() })
	return b
}

// pin does what an operator does.
func (b bank) pin() error {
	sql, err := exec.Command(localtest.Binary(b.T), "pin", "--addr", b.seeds[0]).Output()
	b.must(err)
	_, err = b.db.Exec(b.Context(), string(sql))
	return err
}

func (b bank) wantWrongCluster(err error) {
	b.Helper()
	if !pgfence.WrongCluster(err) || pgfence.Stale(err) || !strings.Contains(err.Error(), "rowlock pin") {
		b.Fatalf("got %v, want to be told of the pin", err)
	}
}

func TestADatabaseAcceptsTheGrantsOfOneCluster(t *testing.T) {
	play(t, map[string]func(bank){"until an operator moves the pin": func(b bank) {
		second, attempts := b.atAnotherCluster(), 0
		b.read(1)
		b.wantWrongCluster(pgfence.Run(b.Context(), second.locks, func(ctx context.Context, txn *rowlock.Txn) error {
			attempts++
			grant, err := txn.Lock(ctx, b.table, rowlock.Exclusive, rowlock.Int(2))
			b.must(err)
			_, _, err = pgfence.Read(ctx, b.db, accounts, grant, []int64{2}, "balance", pgx.RowTo[int64])
			return err
		}))
		if attempts != 1 {
			b.Errorf("Run made %d attempts", attempts)
		}

		status, err := api.Client{}.Status(b.Context(), second.seeds[0])
		b.must(err)
		for table := range rowlock.Table(status.Shards) {
			second.table = table
			if fence := second.grant(1).Fence; fence < status.LowestFence {
				b.Fatalf("the fence %d is below the lowest, %d", fence, status.LowestFence)
			}
		}
		// Such a fence is in a stamp, and then in a row.
		high := b.grant(2)
		high.Fence = status.LowestFence
		b.exec("delete from rowlock_stamps")
		_, stamp, err := pgfence.Read(b.Context(), b.db, accounts, high, []int64{2}, "balance", pgx.RowTo[int64])
		b.must(err)
		for range 2 {
			if err := second.pin(); err == nil || !strings.Contains(err.Error(), "--above-fence") {
				b.Fatalf("got %v, want to be told that fences would fall", err)
			}
			b.must(b.write(7, stamp))
		}
		b.must(b.pin()) // to the same cluster

		b.must(b.delete(stamp))
		_, held, err := pgfence.Read(b.Context(), b.db, accounts, rowlock.Grant{Fence: 1, Cluster: high.Cluster}, []int64{1}, "balance", pgx.RowTo[int64])
		b.must(err)
		old, err := b.db.BeginTx(b.Context(), pgx.TxOptions{IsoLevel: pgx.RepeatableRead})
		b.must(err)
		defer old.Rollback(b.Context())
		_, err = old.Exec(b.Context(), "select")
		b.must(err)
		var batch pgx.Batch
		held.Update(&batch, "balance = 5")
		b.must(b.behind(&batch, second.pin))

		b.wantWrongCluster(b.write(6, held))
		batch = pgx.Batch{}
		held.Update(&batch, "balance = 6")
		if old.SendBatch(b.Context(), &batch).Close() == nil {
			b.Error("a write passed because its snapshot was older than the pin")
		}
		b.must(old.Rollback(b.Context()))
		b.must(second.update("balance = balance + 3", 1))
		b.wantBalances(8)
	}})
}

func TestTheGrantOfNoKeysNeitherSetsThePinNorIsRefusedByIt(t *testing.T) {
	play(t, map[string]func(bank){"before and after the first read": func(b bank) {
		for range 2 {
			_, stamp, err := pgfence.Read(b.Context(), b.db, accounts, b.grant(), nil, "balance", pgx.RowTo[int64])
			b.must(err)
			b.must(errors.Join(b.write(7, stamp), b.delete(stamp), b.send(b.increments(b.grant()))))
			b.read(1)
		}
	}})
}
