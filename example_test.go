package rowlock_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"rowlock"
)

// connect dials the cluster that the tests run, whose budget is 3 keys.
func connect(ctx context.Context) *rowlock.Client {
	client, err := rowlock.Dial(ctx, shared.Seeds()) // such as []string{"127.0.0.1:7400"}
	check(err)
	return client
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// Run releases the locks whatever happens, and calls the function again after a deadlock or a failure.
func Example() {
	ctx := context.Background()
	client := connect(ctx)
	defer client.Close()

	const accounts = rowlock.Table(101)
	balances := map[int64]int{1: 100, 2: 0}
	check(client.Run(ctx, func(ctx context.Context, txn *rowlock.Txn) error {
		if _, err := txn.Lock(ctx, accounts, rowlock.Exclusive, rowlock.Int(1), rowlock.Int(2)); err != nil {
			return err
		}
		from, to := balances[1]-30, balances[2]+30
		if err := txn.Validate(ctx); err != nil {
			return err
		}
		balances[1], balances[2] = from, to
		return nil
	}))
	fmt.Println(balances)
	// Output: map[1:70 2:30]
}

// Past the budget, here 3, exclusive keys become the range that covers them.
func ExampleTxn_Lock_coarsening() {
	ctx := context.Background()
	client := connect(ctx)
	defer client.Close()

	const accounts = rowlock.Table(102)
	settlement := client.Begin(rowlock.WithLabel("settlement"))
	defer settlement.Release(ctx)
	for _, id := range []int64{10, 20, 30, 40, 25, 50} {
		grant, err := settlement.Lock(ctx, accounts, rowlock.Exclusive, rowlock.Int(id))
		check(err)
		fmt.Println(id, grant.Entries, grant.Ranges)
	}
	// Output:
	// 10 1 []
	// 20 2 []
	// 30 3 []
	// 40 2 [[10, 40]]
	// 25 2 [[10, 40]]
	// 50 3 [[10, 40]]
}

// SELECT ... FOR UPDATE NOWAIT, against a scan that has locked a range to keep phantoms out.
func ExampleTxn_TryLock() {
	ctx := context.Background()
	client := connect(ctx)
	defer client.Close()

	const accounts = rowlock.Table(103)
	scan, writer := client.Begin(), client.Begin()
	defer scan.Release(ctx)
	defer writer.Release(ctx)
	_, err := scan.LockRange(ctx, accounts, rowlock.Shared, rowlock.Int(100), rowlock.Int(199))
	check(err)
	for _, id := range []int64{150, 200} {
		_, err := writer.TryLock(ctx, accounts, rowlock.Exclusive, rowlock.Int(id))
		fmt.Println(id, "conflicts:", errors.Is(err, rowlock.ErrConflict))
	}
	// Output:
	// 150 conflicts: true
	// 200 conflicts: false
}

// SELECT ... FOR UPDATE SKIP LOCKED LIMIT 2, from three workers.
func ExampleTxn_LockAvailable() {
	ctx := context.Background()
	client := connect(ctx)
	defer client.Close()

	const jobs = rowlock.Table(104)
	due := []rowlock.Key{rowlock.Int(7), rowlock.Int(3), rowlock.Int(9)}
	for range 3 {
		worker := client.Begin()
		defer worker.Release(ctx)
		taken, _, err := worker.LockAvailable(ctx, jobs, rowlock.Exclusive, 2, due...)
		check(err)
		fmt.Println(taken)
	}
	// Output:
	// [7 3]
	// [9]
	// []
}

// A statement fails, and gives back the locks that it took.
func ExampleTxn_RollbackTo() {
	ctx := context.Background()
	client := connect(ctx)
	defer client.Close()

	const accounts = rowlock.Table(105)
	txn, other := client.Begin(), client.Begin()
	defer txn.Release(ctx)
	defer other.Release(ctx)
	_, err := txn.Lock(ctx, accounts, rowlock.Exclusive, rowlock.Int(1))
	check(err)
	statement := txn.Savepoint()
	_, err = txn.Lock(ctx, accounts, rowlock.Exclusive, rowlock.Int(1), rowlock.Int(2))
	check(err)
	check(txn.RollbackTo(ctx, statement))

	free, _, err := other.LockAvailable(ctx, accounts, rowlock.Exclusive, 2, rowlock.Int(1), rowlock.Int(2))
	check(err)
	fmt.Println("free again:", free)
	// Output: free again: [2]
}

func ExampleWithLockTimeout() {
	ctx := context.Background()
	client := connect(ctx)
	defer client.Close()

	const accounts = rowlock.Table(106)
	holder, impatient := client.Begin(), client.Begin(rowlock.WithLockTimeout(50*time.Millisecond))
	defer holder.Release(ctx)
	defer impatient.Release(ctx)
	_, err := holder.Lock(ctx, accounts, rowlock.Exclusive, rowlock.Int(1))
	check(err)
	_, err = impatient.Lock(ctx, accounts, rowlock.Shared, rowlock.Int(1))
	fmt.Println("timed out:", errors.Is(err, rowlock.ErrTimeout), "alive:", impatient.Err() == nil)
	// Output: timed out: true alive: true
}

// A payment is refused a row that the settlement never named, and is told why.
func ExampleBlockedError() {
	ctx := context.Background()
	client := connect(ctx)
	defer client.Close()

	const accounts = rowlock.Table(121)
	settlement, payment := client.Begin(rowlock.WithLabel("month-end")), client.Begin()
	defer settlement.Release(ctx)
	defer payment.Release(ctx)
	_, err := settlement.Lock(ctx, accounts, rowlock.Exclusive, rowlock.Int(10), rowlock.Int(20), rowlock.Int(30), rowlock.Int(40))
	check(err)
	_, err = payment.TryLock(ctx, accounts, rowlock.Exclusive, rowlock.Int(5), rowlock.Int(25))
	if blocked, ok := errors.AsType[*rowlock.BlockedError](err); ok {
		fmt.Println(blocked.Label, "has key", blocked.Key, "in a coarsened range:", blocked.Gap)
	}
	// Output: month-end has key 25 in a coarsened range: true
}

// WHERE name LIKE 'smith%' keeps phantoms out of an index, and a rebuild takes only the ranges that are free.
func ExampleTxn_LockPrefix() {
	ctx := context.Background()
	client := connect(ctx)
	defer client.Close()

	const byName = rowlock.Table(122)
	scan, rebuild := client.Begin(), client.Begin()
	defer scan.Release(ctx)
	defer rebuild.Release(ctx)
	_, err := scan.LockPrefix(ctx, byName, rowlock.Shared, []byte("smith"))
	check(err)
	for _, from := range []string{"smithson", "smiti"} {
		_, err := rebuild.TryLockRange(ctx, byName, rowlock.Exclusive, rowlock.Bytes([]byte(from)), rowlock.Bytes([]byte("z")))
		fmt.Println("from", from, "conflicts:", errors.Is(err, rowlock.ErrConflict))
	}
	// Output:
	// from smithson conflicts: true
	// from smiti conflicts: false
}

// Payments credit the fee account together. The storage keeps two fences for it, so that no pause can lose a credit.
func ExampleMode_increment() {
	ctx := context.Background()
	client := connect(ctx)
	defer client.Close()

	const accounts = rowlock.Table(123)
	lock := func(mode rowlock.Mode) (*rowlock.Txn, int64) {
		txn := client.Begin()
		grant, err := txn.Lock(ctx, accounts, mode, rowlock.Int(0))
		check(err)
		return txn, grant.Fence
	}
	var balance, stamp, highestCredit int64
	credit := func(fence, amount int64) bool {
		if fence < stamp {
			return false
		}
		balance, highestCredit = balance+amount, max(highestCredit, fence)
		return true
	}
	write := func(fence, value int64) bool {
		if fence != stamp || fence < highestCredit {
			return false
		}
		balance = value
		return true
	}

	quick, quickFence := lock(rowlock.Increment)
	paused, pausedFence := lock(rowlock.Increment) // it does not wait
	fmt.Println("a credit:", credit(quickFence, 1))
	check(quick.Release(ctx))
	check(paused.Release(ctx)) // as if its lease had ended

	sweep, sweepFence := lock(rowlock.Exclusive)
	stamp = max(stamp, sweepFence) // before it reads the balance
	fmt.Println("a late credit, which the sweep would overwrite:", credit(pausedFence, 2))
	check(sweep.Release(ctx)) // likewise

	retry, retryFence := lock(rowlock.Increment)
	defer retry.Release(ctx)
	fmt.Println("its retry:", credit(retryFence, 2))
	fmt.Println("a late sweep:", write(sweepFence, 0), "balance:", balance)
	// Output:
	// a credit: true
	// a late credit, which the sweep would overwrite: false
	// its retry: true
	// a late sweep: false balance: 3
}

func ExampleDeadlockError() {
	ctx := context.Background()
	client := connect(ctx)
	defer client.Close()

	const accounts = rowlock.Table(107)
	rent, refund := client.Begin(rowlock.WithLabel("rent"), rowlock.WithPriority(1)), client.Begin(rowlock.WithLabel("refund"))
	defer rent.Release(ctx)
	defer refund.Release(ctx)
	lock := func(txn *rowlock.Txn, id int64) error {
		_, err := txn.Lock(ctx, accounts, rowlock.Exclusive, rowlock.Int(id))
		return err
	}
	check(lock(rent, 1))
	check(lock(refund, 2))
	go lock(rent, 2)
	if deadlock, ok := errors.AsType[*rowlock.DeadlockError](lock(refund, 1)); ok {
		for _, wait := range deadlock.Cycle {
			fmt.Println(wait.Label, "waits for", wait.Keys.Lo)
		}
	}
	// Output:
	// refund waits for 1
	// rent waits for 2
}

// Storage that knows the latest holder's fence can refuse an earlier one. On a sharded table each key has its own.
func ExampleGrant_FenceOf() {
	ctx := context.Background()
	client := connect(ctx)
	defer client.Close()

	sessions, key := rowlock.Sharded(108), rowlock.Bytes([]byte("alice"))
	var fences []int64
	for range 2 {
		txn := client.Begin()
		grant, err := txn.Lock(ctx, sessions, rowlock.Exclusive, key, rowlock.Bytes([]byte("bob")))
		check(err)
		fences = append(fences, grant.FenceOf(key))
		check(txn.Release(ctx))
	}
	fmt.Println("the later fence is larger:", fences[1] > fences[0])
	// Output: the later fence is larger: true
}

// A prepared transaction keeps its locks when its process dies, until the one that recovers it has decided its outcome.
func ExampleClient_Attach() {
	ctx := context.Background()
	coordinator, recovery := connect(ctx), connect(ctx)
	defer recovery.Close()

	const accounts = rowlock.Table(127)
	txn := coordinator.Begin()
	_, err := txn.Lock(ctx, accounts, rowlock.Exclusive, rowlock.Int(1))
	check(err)
	check(txn.Prepare(ctx, "payout-17"))
	coordinator.Close()

	payment := recovery.Begin()
	defer payment.Release(ctx)
	_, err = payment.TryLock(ctx, accounts, rowlock.Exclusive, rowlock.Int(1))
	fmt.Println("still held:", errors.Is(err, rowlock.ErrConflict))

	txn, err = recovery.Attach(ctx, "payout-17")
	check(err)
	check(txn.Release(ctx)) // after the commit or the rollback
	_, err = payment.TryLock(ctx, accounts, rowlock.Exclusive, rowlock.Int(1))
	fmt.Println("free:", err == nil)
	// Output:
	// still held: true
	// free: true
}
