package clustertest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// chain makes n transactions that each hold key 0 of a table of their own, on several clients.
func chain(t *testing.T, n int) (txns []*rowlock.Txn, tables []rowlock.Table) {
	clients := []*rowlock.Client{dial(t, shared), dial(t, shared), dial(t, shared)}
	for i := range n {
		txns, tables = append(txns, clients[i%len(clients)].Begin()), append(tables, newTable())
		lock(t, txns[i], tables[i], x, 0)
	}
	return txns, tables
}

// unwind has each transaction wait for the next one's key and then release. It returns the victims.
func unwind(t testing.TB, txns []*rowlock.Txn, next []rowlock.Table) (victims []int) {
	var mu sync.Mutex
	var members sync.WaitGroup
	began, last := time.Now(), time.Duration(0)
	for i, txn := range txns {
		members.Go(func() {
			_, err := txn.Lock(soon(t), next[i], x, rowlock.Int(0))
			mu.Lock()
			if errors.Is(err, rowlock.ErrDeadlock) {
				victims, last = append(victims, i), time.Since(began)
			} else if err != nil {
				t.Error(err)
			}
			mu.Unlock()
			if err := txn.Release(soon(t)); err != nil {
				t.Error(err)
			}
		})
	}
	members.Wait()
	t.Logf("%d victims, the last after %v", len(victims), last)
	return victims
}

func TestARingLosesOnlyItsYoungest(t *testing.T) {
	for _, n := range []int{2, 3, 8, 1000} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			txns, tables := chain(t, n)
			if victims := unwind(t, txns, append(tables[1:], tables[0])); len(victims) != 1 || victims[0] != n-1 {
				t.Fatalf("the victims are %v", victims)
			}
		})
	}
}

func TestAChainHasNoVictim(t *testing.T) {
	txns, tables := chain(t, 1001)
	time.AfterFunc(2*settle, func() { txns[1000].Release(t.Context()) })
	if victims := unwind(t, txns[:1000], tables[1:]); len(victims) > 0 {
		t.Fatalf("the victims are %v", victims)
	}
}

// scene is two tables on different shards, and four transactions on clients of their own, oldest first.
func scene(t *testing.T) (p, q rowlock.Table, a, b, c, d *rowlock.Txn) {
	t.Parallel()
	begin := func(label string) *rowlock.Txn { return dial(t, shared).Begin(rowlock.WithLabel(label)) }
	return newTable(), newTable(), begin("A"), begin("B"), begin("C"), begin("D")
}

// wantVictim checks that one call loses, and that the other is granted once the loser has released.
func wantVictim(t *testing.T, victim *rowlock.Txn, lost, won <-chan error) {
	t.Helper()
	wantOutcome(t, lost, rowlock.ErrDeadlock)
	release(t, victim)
	wantOutcome(t, won, nil)
}

func TestTheVictimIsToldTheCycleAndKeepsItsLocksForAMoment(t *testing.T) {
	p, q, a, b, _, _ := scene(t)
	lock(t, a, p, x, 11)
	lock(t, b, q, x, 22)
	winning := start(t, a, q, x, 22)
	err := wantOutcome(t, start(t, b, p, s, 11), rowlock.ErrDeadlock)
	want := fmt.Sprintf(`%s ("B") waits for shared 11 in table %s, held by %s; %[3]s ("A") waits for exclusive 22`, b.ID(), p, a.ID())
	if !strings.Contains(err.Error(), want) {
		t.Errorf("got %q, want it to say %q", err, want)
	}
	<-b.Done()
	if len(winning) > 0 {
		t.Error("the victim had no time to undo its work")
	}
	wantOutcome(t, winning, nil) // though it never calls Release
	wantErr(t, b.Err(), rowlock.ErrDeadlock)
	wantErr(t, b.Release(soon(t)), rowlock.ErrAborted) // it had lost its locks by then
}

func TestPriorityComesBeforeSize(t *testing.T) {
	p, q, a, _, _, _ := scene(t)
	b := dial(t, shared).Begin(rowlock.WithPriority(1))
	lock(t, a, p, x, 1, 2, 3)
	lock(t, b, q, x, 1)
	wantVictim(t, a, start(t, a, q, x, 1), start(t, b, p, x, 1))
}

func TestASettlementAwaitingItsReplacementBeatsAnOlderShortTransaction(t *testing.T) {
	p, _, short, settlement, _, _ := scene(t)
	lock(t, settlement, p, x, 1, 2, 3, 4, 5, 6)
	lock(t, settlement, p, x, 10, 11, 12)
	lock(t, short, p, x, 8, 20, 21)
	wantVictim(t, short, start(t, short, p, x, 4), start(t, settlement, p, x, 13))
}

func TestTwoUpgradesDeadlockAndOneDoesNot(t *testing.T) {
	p, _, a, b, _, _ := scene(t)
	lock(t, a, p, s, 1, 2)
	lock(t, b, p, s, 1, 2)
	upgrading := start(t, a, p, x, 1)
	wantWaiting(t, upgrading)
	wantVictim(t, b, start(t, b, p, x, 2), upgrading)
}

func TestACycleAfterTheLockChangedHands(t *testing.T) {
	p, q, a, b, c, _ := scene(t)
	lock(t, a, q, x, 1, 2, 3)
	lock(t, b, q, x, 4) // or a, which holds locks, would go first
	lock(t, c, p, x, 1)
	first := start(t, b, p, x, 1)
	wantWaiting(t, first)
	second := start(t, a, p, x, 1)
	wantWaiting(t, second)
	release(t, c)
	wantOutcome(t, first, nil)
	wantVictim(t, b, start(t, b, q, x, 1), second)
}

func TestACycleClosedByAGrantToATransactionThatWaitsElsewhere(t *testing.T) {
	p, q, a, b, c, _ := scene(t)
	lock(t, a, q, x, 1, 2, 3)
	lock(t, c, p, x, 1)
	here, there := start(t, b, p, x, 1), start(t, b, q, x, 1)
	wantWaiting(t, here, there)
	behind := start(t, a, p, x, 1)
	wantWaiting(t, here, there, behind)
	release(t, c)
	wantVictim(t, b, there, behind)
}

func TestACycleThroughASharedHolderThatJoinedLater(t *testing.T) {
	p, q, a, b, c, d := scene(t)
	lock(t, a, q, x, 1, 2, 3)
	lock(t, c, p, s, 1)
	_, err := d.LockRange(soon(t), p, x, rowlock.Int(10), rowlock.Int(20))
	wantErr(t, err, nil)
	writing := start(t, a, p, x, 1, 15) // the range keeps it from reserving key 1
	wantWaiting(t, writing)
	lock(t, b, p, s, 1)
	wantOutcome(t, start(t, b, q, x, 1), rowlock.ErrDeadlock)
	release(t, b, c, d)
	wantOutcome(t, writing, nil)
}

func TestACycleAfterAHolderCoarsenedOverTheKey(t *testing.T) {
	p, q, a, b, _, d := scene(t)
	lock(t, a, q, x, 1)
	lock(t, b, newTable(), x, 1, 2) // it is weighed as its call begins
	_, err := d.LockRange(soon(t), p, x, rowlock.Int(100), rowlock.Int(200))
	wantErr(t, err, nil)
	first, second := start(t, a, p, x, 5, 150), start(t, b, q, x, 1)
	wantWaiting(t, first, second)
	lock(t, b, p, x, 1, 2, 8, 9)
	wantVictim(t, a, first, second)
}

func TestACycleAfterAWaitingReplacementGrew(t *testing.T) {
	p, q, a, b, c, _ := scene(t)
	lock(t, a, q, x, 1, 2)
	lock(t, a, p, x, 1, 5)
	lock(t, c, p, x, 3)
	lock(t, b, p, x, 20)
	widening, behind := start(t, a, p, x, 7, 8), start(t, b, q, x, 1)
	wantWaiting(t, widening, behind)
	lock(t, a, p, x, 30)
	wantOutcome(t, behind, rowlock.ErrDeadlock)
	release(t, b, c)
	wantOutcome(t, widening, nil)
}

func TestADiamondHasNoVictim(t *testing.T) {
	p, q, a, b, c, d := scene(t)
	lock(t, a, q, x, 9)
	lock(t, b, p, s, 1)
	lock(t, c, p, s, 1)
	lock(t, d, q, x, 1)
	wantWaiting(t, start(t, a, p, x, 1), start(t, a, p, x, 1, 2), start(t, b, q, s, 1), start(t, c, q, s, 1))
}

func TestACycleThatATimeoutHasOpenedHasNoVictim(t *testing.T) {
	p, q, a, b, _, _ := scene(t)
	lock(t, a, p, x, 1)
	lock(t, b, q, x, 1)
	// A call waits until its owner hears of the timeout (rule 13.2). The error names a holder only once it has (rule 5.4).
	eventually(t, "the owner confirms a withdrawal", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		_, err := a.Lock(ctx, q, x, rowlock.Int(1))
		wantErr(t, err, context.DeadlineExceeded)
		return errors.As(err, new(*rowlock.BlockedError))
	})
	wantWaiting(t, start(t, b, p, x, 1))
	wantErr(t, a.Validate(soon(t)), nil) // Err would report the doubt that follows any stall
}

func TestACycleOfQueueOrderIsResolvedByPassing(t *testing.T) {
	p, q, a, b, c, _ := scene(t)
	lock(t, a, p, s, 1)
	lock(t, c, q, x, 1)
	lock(t, b, p, s, 1)
	writing := start(t, b, p, x, 1) // c holds a lock, and would pass anything but an upgrade at once
	wantWaiting(t, writing)
	queued := start(t, c, p, s, 1)
	wantWaiting(t, queued)
	closing := start(t, a, q, x, 1)
	wantOutcome(t, queued, nil)
	release(t, c)
	wantOutcome(t, closing, nil)
	release(t, a)
	wantOutcome(t, writing, nil)
}

func TestRunRetriesUntilEveryTransferIsDone(t *testing.T) {
	t.Parallel()
	c, accounts := dial(t, shared), []rowlock.Table{newTable(), newTable(), newTable()}
	var attempts atomic.Int64
	var workers, reading sync.WaitGroup
	const transfers = 8 * 20
	reading.Add(8)
	for worker := range 8 {
		// Nobody writes until all have read, so the first attempts are sure to deadlock.
		haveRead := sync.OnceFunc(func() {
			reading.Done()
			reading.Wait()
		})
		workers.Go(func() {
			defer haveRead()
			for i := range transfers / 8 {
				err := c.Run(t.Context(), func(ctx context.Context, txn *rowlock.Txn) error {
					attempts.Add(1)
					for _, mode := range []rowlock.Mode{s, x} {
						for j := range 2 {
							if _, err := txn.Lock(ctx, accounts[(worker+i+j)%3], mode, rowlock.Int(1)); err != nil {
								return err
							}
						}
						haveRead()
					}
					return nil
				})
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
	if attempts.Load() == transfers {
		t.Fatal("nothing deadlocked")
	}
}

func TestThoseWhoNeitherWaitNorBlockCostNoMessageToASearcher(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{})
	c, table := dial(t, cluster), newTable()
	for i := range int64(100) {
		txn := c.Begin()
		lock(t, txn, table, x, i)
		lock(t, txn, table+1, s, 0)
	}
	time.Sleep(settle)
	if probes := total(t, cluster, func(s api.Stats) int64 { return int64(s.Probes) }); probes != 0 {
		t.Fatalf("%d messages to searchers", probes)
	}
}

// In a knot everyone waits for many others, and nearly all must go. Their reports must not bury the renewals meanwhile.
func TestAKnotIsUndone(t *testing.T) {
	for name, knot := range map[string]struct{ members, tables int }{"upgraders of one key": {500, 1}, "readers of one key who write another": {100, 2}} {
		t.Run(name, func(t *testing.T) {
			clients, tables := []*rowlock.Client{dial(t, shared), dial(t, shared)}, []rowlock.Table{newTable(), newTable()}
			var txns []*rowlock.Txn
			var next []rowlock.Table
			for i := range knot.members {
				txns, next = append(txns, clients[i/2%2].Begin()), append(next, tables[(i+1)%knot.tables])
				lock(t, txns[i], tables[i%knot.tables], s, 0)
			}
			if victims := unwind(t, txns, next); slices.Contains(victims, 0) || len(victims) < knot.members/2 {
				t.Fatalf("the victims are %v", victims)
			}
		})
	}
}

// tangle makes transactions that each read key 0 of three tables and are to write a fourth.
// That will close many cycles, and few of them are pairs.
func tangle(t testing.TB, cluster *local.Cluster, members int, tables []rowlock.Table) (txns []*rowlock.Txn, next []rowlock.Table) {
	clients, dice := []*rowlock.Client{dial(t, cluster), dial(t, cluster)}, rand.New(rand.NewPCG(1, 2))
	var reading sync.WaitGroup
	for i := range members {
		chosen, txn := dice.Perm(len(tables)), clients[i%2].Begin()
		txns, next = append(txns, txn), append(next, tables[chosen[3]])
		reading.Go(func() {
			for _, table := range chosen[:3] {
				if _, err := txn.Lock(soon(t), tables[table], s, rowlock.Int(0)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	reading.Wait()
	return txns, next
}

func newTables(n int) (tables []rowlock.Table) {
	for range n {
		tables = append(tables, newTable())
	}
	return tables
}

func TestATangleIsUndone(t *testing.T) {
	txns, next := tangle(t, shared, 500, newTables(100))
	if victims := unwind(t, txns, next); slices.Contains(victims, 0) || len(victims) == 0 {
		t.Fatalf("the victims are %v", victims)
	}
}

// BenchmarkTangle times from the first wait until every member has lost, or been granted, and has released.
func BenchmarkTangle(b *testing.B) {
	for _, members := range []int{500, 2000, 10_000} {
		b.Run(fmt.Sprint(members), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				txns, next := tangle(b, shared, members, newTables(members/5))
				b.StartTimer()
				unwind(b, txns, next)
			}
		})
	}
}

// inShardOrder returns three keys of a sharded table in the order in which a call waits for them.
func inShardOrder(c *rowlock.Client, table rowlock.Table) (first, second, third int64) {
	var keys []int64
	for k := int64(0); len(keys) < 3; k++ {
		if table.ShardOf(rowlock.Int(k), c.Shards()) == len(keys) {
			keys = append(keys, k)
		}
	}
	return keys[0], keys[1], keys[2]
}

// The bystanders never release, so each call waits in its first shard, and meets the other only in a later one.
func TestACycleThroughShardsThatItsCallsHaveNotReachedIsBroken(t *testing.T) {
	_, _, a, b, bystander, _ := scene(t)
	p, q, client := newShardedTable(), newShardedTable(), dial(t, shared)
	p1, p2, _ := inShardOrder(client, p)
	q1, _, q3 := inShardOrder(client, q)
	lock(t, bystander, p, x, p1)
	lock(t, bystander, q, x, q1)
	lock(t, a, q, x, q3)
	lock(t, b, p, x, p2)
	surviving := start(t, a, p, x, p1, p2)
	wantOutcome(t, start(t, b, q, x, q1, q3), rowlock.ErrDeadlock)
	release(t, b)
	wantWaiting(t, surviving)
	release(t, bystander)
	wantOutcome(t, surviving, nil)
	release(t, a)
}

// Its other keys stay free, and whoever takes one meanwhile can close a cycle. Once it is withdrawn they cannot.
func TestAShardedCallThatWaitsForLongHoldsNoneOfItsKeys(t *testing.T) {
	_, _, a, b, bystander, late := scene(t)
	p, client := newShardedTable(), dial(t, shared)
	first, second, third := inShardOrder(client, p)
	own := newTable()
	lock(t, a, own, x, 1)
	lock(t, bystander, p, x, second)
	ctx, withdraw := context.WithCancel(soon(t))
	waiting := make(chan error, 1)
	go func() {
		_, err := a.Lock(ctx, p, x, ints(first, second, third)...)
		waiting <- err
	}()
	time.Sleep(time.Second)
	tryLock(t, b, p, x, nil, third)
	wantFree(t, client, p, first)
	wantOutcome(t, start(t, b, own, x, 1), rowlock.ErrDeadlock)
	release(t, b)

	lock(t, late, p, x, third)
	withdraw()
	wantOutcome(t, waiting, context.Canceled)
	behind := start(t, late, own, x, 1)
	time.Sleep(time.Second)
	wantWaiting(t, behind)
	release(t, a)
	wantOutcome(t, behind, nil)
	release(t, late, bystander)
}
