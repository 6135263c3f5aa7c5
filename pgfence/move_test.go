package pgfence_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"rowlock"
	"rowlock/lab/suite"
	"rowlock/pgfence"
)

// in returns the bank with its locks in another table.
func (b bank) in(table rowlock.Table) bank {
	b.table = table
	return b
}

// runAhead has the table's fences pass those of every other shard, as a later epoch does.
func (b bank) runAhead() {
	var highest int64
	for table := range rowlock.Table(4) {
		highest = max(highest, b.in(table).grant(999).Fence)
	}
	for b.grant(999).Fence < highest+100 {
	}
}

func (b bank) move(from, to rowlock.Table, lo, hi int64) error {
	return accounts.Move(b.Context(), b.db, b.locks, from, to, rowlock.Range{Lo: rowlock.Int(lo), Hi: rowlock.Int(hi)})
}

func (b bank) wantMoved(err error) {
	b.Helper()
	if !errors.Is(err, pgfence.ErrMoved) {
		b.Errorf("got %v, want to hear that the row has moved", err)
	}
}

func TestRowsMoveBetweenLockTables(t *testing.T) {
	scenes := map[string]func(bank){
		"there and back, and in parts": func(b bank) {
			for _, step := range []struct {
				from, to rowlock.Table
				lo, hi   int64
			}{{1, 2, 1, 10}, {2, 3, 1, 3}, {3, 1, 2, 3}, {3, 2, 1, 1}, {1, 2, 2, 3}} {
				from, to := b.in(step.from), b.in(step.to)
				from.runAhead()
				b.must(from.update("balance = balance + 1", step.lo))
				b.must(errors.Join(b.move(step.from, step.to, step.lo, step.hi), to.update("balance = balance + 1", step.lo)))
				b.wantMoved(b.readAt(pgx.ReadCommitted, from.grant(step.hi), step.hi))
			}
			b.must(errors.Join(b.in(2).update("balance = 7", 1, 2, 3, 10), b.update("balance = 7", 11)))
		},
		"into a sharded table and out of it, whose shards have fences of their own": func(b bank) {
			sharded, whole := b.in(rowlock.Sharded(1)), b.in(2)
			sharded.runAhead() // in the shard of row 999 alone
			b.exec("insert into accounts values (999, 0)")
			early := sharded.grant(999)
			b.must(errors.Join(b.update("balance = 1", 1, 2, 3, 999), b.move(1, sharded.table, 1, 999)))
			b.must(sharded.update("balance = 2", 1, 2, 3))
			b.wantStale(b.readAt(pgx.ReadCommitted, early, 999))
			b.must(sharded.update("balance = 2", 999))
			b.must(errors.Join(b.move(sharded.table, 2, 1, 999), whole.update("balance = 3", 1, 2, 3, 999)))
			b.wantMoved(b.readAt(pgx.ReadCommitted, sharded.grant(1), 1))
		},
		"a snapshot from before the move stamps nothing": func(b bank) {
			b.read(1)
			tx := b.snapshot(pgx.RepeatableRead)
			defer tx.Rollback(b.Context())
			b.must(b.move(1, 2, 1, 10))
			if _, _, err := pgfence.Read(b.Context(), tx, accounts, b.grant(1), []int64{1}, "balance", pgx.RowTo[int64]); err == nil {
				b.Error("a grant of the former table has stamped the row")
			}
		},
		"a move outlives a dump": func(b bank) {
			b.runAhead()
			b.must(errors.Join(b.update("balance = 7", 1), b.move(1, 2, 1, 10)))
			after := b.restored()
			b.must(after.in(2).update("balance = 8", 1))
			b.wantMoved(after.readAt(pgx.ReadCommitted, b.grant(1), 1))
		},
		"an open SQL transaction makes it give up": func(b bank) {
			b.read(1)
			tx := b.snapshot(pgx.ReadCommitted)
			defer tx.Rollback(b.Context())
			_, _, err := pgfence.Read(b.Context(), tx, accounts, b.grant(15), []int64{15}, "balance", pgx.RowTo[int64])
			b.must(err)
			if b.move(1, 2, 1, 10) == nil {
				b.Error("it has passed a transaction that could still stamp")
			}
			b.must(b.update("balance = 7", 1))
		},
	}
	for _, ahead := range []rowlock.Table{1, 2} {
		scenes[fmt.Sprint("while the fences of table ", ahead, " are higher")] = func(b bank) {
			from, to := b, b.in(2)
			b.in(ahead).runAhead()
			early, earlyCredit, credit := to.grant(1), to.credit(1), from.credit(1)
			b.must(from.write(7, from.read(1, 2)))
			paused, bystander := from.read(1), from.read(15)
			b.must(errors.Join(b.move(1, 2, 1, 10), b.move(1, 2, 1, 10)))

			b.wantStale(b.readAt(pgx.ReadCommitted, early, 1))
			b.wantStale(earlyCredit())
			b.wantMoved(credit())
			b.wantMoved(b.readAt(pgx.ReadCommitted, from.grant(15, 1), 15, 1))
			lost, later := to.read(1), to.read(1, 2)
			b.wantStale(b.write(0, paused))
			b.wantStale(b.write(0, lost))
			b.must(errors.Join(b.write(8, later, bystander), to.credit(1)()))
			b.wantBalances(9, 8)

			// Removals go by the fences of the lock table, which its other keys have no offset to.
			b.keepFewRemovals()
			credit = to.credit(1)
			for id := range int64(10) {
				b.must(b.send(replacing(to.read(id+1), id+1)))
			}
			b.wantStale(credit())
			b.exec("insert into accounts values (50, 0)")
			b.must(errors.Join(to.credit(1, 50)(), to.credit(2)()))
		}
	}
	for name, scene := range scenes {
		scenes[name] = func(b bank) {
			b.exec("truncate rowlock_pin")
			scene(b)
		}
	}
	play(t, scenes)
}

// Clients that are still at step 1 of the recipe need ErrMoved to stay off the old table, whose fences would refuse the others'.
func TestAMoveOutlivesANewPin(t *testing.T) {
	play(t, map[string]func(bank){"but its offset does not": func(b bank) {
		b.runAhead()
		b.must(b.move(1, 2, 1, 10))
		b.read(15)
		b.exec("delete from rowlock_stamps") // or the new cluster's fences would have to be raised
		second := b.atAnotherCluster()
		b.must(second.pin())

		b.wantMoved(b.readAt(pgx.ReadCommitted, second.grant(1), 1))
		grant := second.in(2).grant(1)
		b.must(b.write(7, b.readUnder(grant, 1)))
		if fence := b.number("select fence from accounts where id = 1"); fence != grant.Fence {
			b.Errorf("the row has the fence %d, and its grant %d", fence, grant.Fence)
		}
	}})
}

// A pausing connection stops before each commit, until pause returns.
type pausing struct {
	pgx.Tx
	db    pgfence.Beginner
	pause func()
}

func (p pausing) BeginTx(ctx context.Context, options pgx.TxOptions) (_ pgx.Tx, err error) {
	p.Tx, err = p.db.BeginTx(ctx, options)
	return p, err
}

func (p pausing) Commit(ctx context.Context) error {
	p.pause()
	return p.Tx.Commit(ctx)
}

func TestAPausedMoveHoldsUpOthersOnlyBriefly(t *testing.T) {
	suite.Long(t)
	play(t, map[string]func(bank){"before its commit": func(b bank) {
		readAnotherRow := func() {
			ctx, cancel := context.WithTimeout(b.Context(), 30*time.Second)
			defer cancel()
			_, _, err := pgfence.Read(ctx, b.db, accounts, b.grant(15), []int64{15}, "balance", pgx.RowTo[int64])
			b.must(err)
		}
		keys := rowlock.Range{Lo: rowlock.Int(1), Hi: rowlock.Int(10)}
		if accounts.Move(b.Context(), pausing{db: b.db, pause: readAnotherRow}, b.locks, 1, 2, keys) == nil {
			b.Error("it has committed, though a row was stamped after its grant")
		}
		b.must(errors.Join(b.update("balance = 7", 1), b.move(1, 2, 1, 10), b.in(2).update("balance = 8", 1)))
	}})
}

// A partitioner is a client that follows the recipe in docs/scale.md, by which accounts 1 to 3 move from table 1 to table 2.
type partitioner struct {
	bank
	bounds  sync.RWMutex // a call for locks holds it, so that no call is out once tables has changed
	tables  []rowlock.Table
	holders [4]atomic.Pointer[rowlock.Txn] // the latest
	added   atomic.Int64
}

func (p *partitioner) lockIn(tables ...rowlock.Table) {
	p.bounds.Lock()
	defer p.bounds.Unlock()
	p.tables = tables
}

// addOne calls meanwhile when it has read the row.
func (p *partitioner) addOne(id int64, meanwhile func()) error {
	err := pgfence.Run(p.Context(), p.locks, func(ctx context.Context, txn *rowlock.Txn) error {
		p.bounds.RLock()
		var requests []rowlock.Request
		for _, table := range p.tables {
			requests = append(requests, rowlock.Request{Table: table, Mode: rowlock.Exclusive, Keys: []rowlock.Key{rowlock.Int(id)}})
		}
		grants, err := txn.LockAll(ctx, requests...)
		p.bounds.RUnlock()
		if err != nil {
			return err
		}
		if other := p.holders[id].Swap(txn); other != nil && other.Err() == nil && txn.Validate(ctx) == nil {
			return fmt.Errorf("row %d has two holders", id)
		}
		found, stamp, err := pgfence.Read(ctx, p.db, accounts, grants[0], []int64{id}, "balance", pgx.RowTo[int64])
		if errors.Is(err, pgfence.ErrMoved) && len(grants) > 1 {
			found, stamp, err = pgfence.Read(ctx, p.db, accounts, grants[1], []int64{id}, "balance", pgx.RowTo[int64])
		}
		if err != nil {
			return err
		}
		meanwhile()
		return p.write(found[0]+1, stamp)
	})
	p.added.Add(1)
	return err
}

func TestTheRecipeForNewBoundsKeepsRowsExclusive(t *testing.T) {
	play(t, map[string]func(bank){"beside payments and an open job": func(b bank) {
		b.runAhead()
		p := partitioner{bank: b, tables: []rowlock.Table{1}}
		var work errgroup.Group
		var done atomic.Bool
		for range 3 {
			work.Go(func() (err error) {
				for err == nil && !done.Load() {
					err = p.addOne(1+rand.Int64N(2), func() {})
				}
				return err
			})
		}
		pay := func() {
			for id := range int64(20) {
				b.must(p.addOne(1+id%2, func() {}))
			}
		}
		began, finish := make(chan struct{}), make(chan struct{})
		work.Go(func() error { return p.addOne(3, sync.OnceFunc(func() { close(began); <-finish })) })
		<-began

		p.lockIn(1, 2)
		pay()
		work.Go(func() error {
			defer done.Store(true)
			err := b.move(1, 2, 1, 3)
			for err != nil && strings.Contains(err.Error(), "55P03") { // the machine has stalled
				err = b.move(1, 2, 1, 3)
			}
			if err != nil {
				return err
			}
			pay()
			p.lockIn(2)
			return errors.Join(p.addOne(3, func() {}), p.addOne(1, func() {}))
		})
		for i := 0; i < 5 && !done.Load(); i++ { // a recipe that does not wait would get to its end meanwhile
			time.Sleep(100 * time.Millisecond)
		}
		close(finish)
		b.must(work.Wait())
		if got, want := b.number("select sum(balance) from accounts where id <= 3"), 60+p.added.Load(); got != want {
			b.Errorf("the sum is %d, want %d", got, want)
		}
	}})
}
