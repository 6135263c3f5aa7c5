//go:build unix

package world

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// overload keeps the owner of a table busy: every 2 ms, a call begins to wait there for 100 readers.
func (d *bed) overload(table int) {
	for range 100 {
		d.begin(d.anyClient()).lock(table, keyspace.Shared, 0, func(error) {})
	}
	var arrive func()
	arrive = func() {
		t := d.begin(d.anyClient())
		t.lock(table+64, keyspace.Shared, 0, func(error) {
			t.lock(table, keyspace.Exclusive, 0, func(error) {})
			d.After(10*time.Millisecond, t.release)
		})
		d.After(2*time.Millisecond, arrive)
	}
	d.After(10*time.Millisecond, arrive)
}

// A reader comes every 2 ms and stays for 200. Each holds a lock elsewhere, so it goes first.
func TestAWriterGetsThroughReadersThatGoFirst(t *testing.T) {
	t.Parallel()
	const table, elsewhere = 0, 1
	d := newBed(1, time.Millisecond)
	d.overload(table + 64)
	var writing, written bool
	var passed int
	var read func()
	read = func() {
		reader, heldUp, key, later := d.begin(d.anyClient()), d.begin(d.anyClient()), int(d.seq), writing
		reader.lock(elsewhere, keyspace.Exclusive, key, func(error) {
			reader.lock(table, keyspace.Shared, 0, func(error) {
				d.After(200*time.Millisecond, reader.release)
				if later && !written {
					passed++
				}
			})
		})
		heldUp.lock(elsewhere, keyspace.Shared, 0, func(error) {
			d.After(30*time.Millisecond, func() { heldUp.lock(elsewhere, keyspace.Exclusive, key, func(error) { heldUp.release() }) })
		})
		d.After(2*time.Millisecond, read)
	}
	read()
	d.run(300 * time.Millisecond)
	writing = true
	d.begin(d.anyClient()).lock(table, keyspace.Exclusive, 0, func(err error) { written = must(true, err) })
	for end := d.Now + 5*time.Second; !written && d.Now < end; {
		d.Step()
	}
	if !written || passed == 0 || passed > 64 {
		t.Fatalf("the writer was passed %d times, and granted: %t", passed, written)
	}
}

// amongScans has a short transaction begin every 5 ms. It holds a shared range of 11 keys for 8 ms, in each of the places in turn.
// Then it has a writer make a call, and returns the outcome of that, or an error after 5 s.
func (d *bed) amongScans(tables []int, starts []int64, ask func(*holder.Call) error) error {
	var scan func(n int)
	scan = func(n int) {
		reader, lo := d.begin(d.Clients[2+n%14]), starts[n%len(starts)]
		reader.lockRange(tables[n%len(tables)], keyspace.Shared, lo, lo+10, func(error) { d.After(8*time.Millisecond, reader.release) })
		d.After(5*time.Millisecond, func() { scan(n + 1) })
	}
	scan(0)
	d.run(100 * time.Millisecond)
	call, outcome, waiting := new(holder.Call), errors.New("it has not returned"), true
	d.begin(d.Clients[0]).start(call, ask(call), func(err error) { outcome, waiting = err, false })
	for end := d.Now + 5*time.Second; waiting && d.Now < end; {
		d.Step()
	}
	return outcome
}

func TestNobodyStarvesUnderAStreamOfShortRanges(t *testing.T) {
	t.Parallel()
	const table = 3
	var settlement []keyspace.Key // none of its keys is ever scanned: the scans lie in its gap
	for row := range int64(5001) {
		settlement = append(settlement, keyspace.Int(-10_000+row), keyspace.Int(10_000+row))
	}
	for name, ask := range map[string]func(*holder.Call) error{
		"a wide range": func(c *holder.Call) error {
			return c.SetRange(64, table, keyspace.Exclusive, keyspace.Int(0), keyspace.Int(1000))
		},
		"LockTable":                  func(c *holder.Call) error { return c.SetTable(64, table, keyspace.Exclusive) },
		"a settlement that coarsens": func(c *holder.Call) error { return c.SetLock(64, table, keyspace.Exclusive, false, settlement) },
		"a transfer between two accounts": func(c *holder.Call) error {
			return c.SetLock(64, table, keyspace.Exclusive, false, []keyspace.Key{keyspace.Int(105), keyspace.Int(305)})
		},
	} {
		if err := newBed(1, time.Millisecond).amongScans([]int{table}, []int64{100, 300}, ask); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestALockAllDoesNotStarveUnderShortRangesInTwoTables(t *testing.T) {
	t.Parallel()
	key := []keyspace.Key{keyspace.Int(105)}
	err := newBed(1, time.Millisecond).amongScans([]int{3, 4}, []int64{100}, func(c *holder.Call) error {
		return c.SetLockAll(64, []holder.Request{{Table: 3, Mode: keyspace.Exclusive, Keys: key}, {Table: 4, Mode: keyspace.Exclusive, Keys: key}})
	})
	if err != nil {
		t.Error(err)
	}
}

func TestALockAllOfTwoRequestsInOneTableDoesNotStarve(t *testing.T) {
	t.Parallel()
	for name, keys := range map[string][2][]keyspace.Key{
		"a key under each range":             {consecutive(105, 1), consecutive(305, 1)},
		"they pass the budget only together": {consecutive(-10_000, 6000), consecutive(10_000, 6000)},
	} {
		err := newBed(1, time.Millisecond).amongScans([]int{3}, []int64{100, 300}, func(c *holder.Call) error {
			return c.SetLockAll(64, []holder.Request{{Table: 3, Mode: keyspace.Exclusive, Keys: keys[0]}, {Table: 3, Mode: keyspace.Exclusive, Keys: keys[1]}})
		})
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// starvedLockAll has short ranges stop a LockAll in tables 3 and 4 in turn, until it holds its key in the first while it waits in the second.
func (d *bed) starvedLockAll(t *testing.T) (inTheWay *txn) {
	scan := func(table int) (reader *txn, granted bool) {
		reader = d.begin(d.Clients[2])
		reader.lockRange(table, keyspace.Exclusive, 100, 110, func(error) { granted = true })
		d.run(10 * time.Millisecond)
		return reader, granted
	}
	inTheWay, _ = scan(3)
	call, key := new(holder.Call), []keyspace.Key{keyspace.Int(105)}
	d.begin(d.Clients[0]).start(call, call.SetLockAll(64, []holder.Request{{Table: 3, Mode: keyspace.Exclusive, Keys: key}, {Table: 4, Mode: keyspace.Exclusive, Keys: key}}), ignore)
	d.run(10 * time.Millisecond)
	for turn := 1; turn < 64; turn++ {
		next, granted := scan(3 + turn%2)
		if !granted {
			if turn <= 16 {
				t.Fatalf("a range waits for a LockAll that only %d have stopped", turn)
			}
			next.release()
			return inTheWay
		}
		inTheWay.release()
		d.run(10 * time.Millisecond)
		inTheWay = next
	}
	t.Fatal("64 ranges have passed the LockAll")
	return nil
}

// Rules 4 and 10: it has stepped aside often enough, and must be served in the end.
func TestAStarvedLockAllKeepsItsPartWhileItWaitsForALongRange(t *testing.T) {
	t.Parallel()
	d, key := newBed(1, time.Millisecond), keyspace.Int(105)
	inTheWay := d.starvedLockAll(t)
	if d.run(500 * time.Millisecond); d.canTake(3, key) || !d.canTake(3, keyspace.Int(106)) {
		t.Error("it should keep its own key from others, and no more")
	}
	inTheWay.release()
	if d.run(10 * time.Millisecond); d.canTake(4, key) {
		t.Error("it has not been granted")
	}
}

// Rules 2 and 12: the part that it keeps counts as held. The holder of the range in its way asks for that key.
func TestACycleThroughThePartOfAStarvedLockAllHasOneVictim(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	inTheWay, try := d.starvedLockAll(t), new(holder.Call)
	d.begin(d.Clients[5]).start(try, try.SetLock(64, 3, keyspace.Exclusive, true, []keyspace.Key{keyspace.Int(105)}), ignore)
	if d.run(5 * time.Millisecond); !errors.Is(try.Err, holder.ErrConflict) {
		t.Fatalf("it does not keep the part: TryLock returns %v", try.Err)
	}
	inTheWay.lock(3, keyspace.Exclusive, 105, func(error) { inTheWay.release() })
	if d.run(30 * time.Millisecond); !inTheWay.lost() { // they weigh the same, and it is the younger
		t.Errorf("the holder of the range has ended with: %v", inTheWay.Cause())
	}
	if d.canTake(3, keyspace.Int(105)) || d.canTake(4, keyspace.Int(105)) {
		t.Error("the LockAll has not been granted")
	}
}

// The holder in its way is long already, so the only news is that its range is now a coarsened one.
func TestAStarvedLockAllHoldsNothingWhileItWaitsForACoarsenedRange(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	holderOfRange, key := d.starvedLockAll(t), keyspace.Int(105)
	for turn := 0; turn < 16; turn++ { // long ranges in turn use up its patience
		d.run(300 * time.Millisecond)
		if turn%2 == 0 && !d.canTake(3, key) {
			batch := new(holder.Call)
			holderOfRange.start(batch, batch.SetLock(64, 4, keyspace.Exclusive, false, consecutive(1000, 10_001)), ignore)
			if d.run(50 * time.Millisecond); !d.canTake(3, key) {
				t.Error("it keeps a key while it waits for a settlement")
			}
			return
		}
		next := d.begin(d.Clients[2])
		next.lockRange(3+turn%2, keyspace.Exclusive, 100, 110, ignore)
		d.run(10 * time.Millisecond)
		holderOfRange.release()
		holderOfRange = next
	}
	t.Error("long ranges starve it")
}

// Rule 4 lets only transactions that hold locks go first. One whose TryLock has failed holds nothing.
func TestAFailedCallEarnsNoPlaceInFront(t *testing.T) {
	t.Parallel()
	const table, key = 3, 1
	d := newBed(1, time.Millisecond)
	first, early, late, try := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.begin(d.Clients[2]), new(holder.Call)
	d.take(first, table, key)
	late.start(try, try.SetLock(64, table, keyspace.Exclusive, true, []keyspace.Key{keyspace.Int(key)}), func(error) {})
	d.run(10 * time.Millisecond)
	if !errors.Is(try.Err, holder.ErrConflict) {
		t.Fatalf("TryLock returned %v", try.Err)
	}
	var granted []*txn
	for _, waiter := range []*txn{early, late} {
		waiter.lock(table, keyspace.Exclusive, key, func(error) { granted = append(granted, waiter) })
		d.run(500 * time.Millisecond)
	}
	first.release()
	d.run(time.Second)
	if granted[0] != early {
		t.Error("a transaction that holds nothing passed a call that came half a second earlier")
	}
}

func TestATransactionGoesFirstOnlyWhileItHoldsLocks(t *testing.T) {
	t.Parallel()
	const table, elsewhere, key = 3, 4, 1
	for name, c := range map[string]struct{ rollsBack, locksLater, moves, goesFirst bool }{
		"it holds a lock":                     {goesFirst: true},
		"it has rolled that back":             {rollsBack: true},
		"and then the shard moves":            {rollsBack: true, moves: true},
		"it gets another while it is waiting": {rollsBack: true, locksLater: true, goesFirst: true},
	} {
		d := newBed(1, time.Millisecond)
		first, early, late := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.begin(d.Clients[2])
		d.take(first, table, key)
		start := late.Savepoint()
		d.take(late, table, key+1)
		if c.rollsBack {
			rollback := new(holder.Call)
			rollback.SetRollback(start)
			late.start(rollback, nil, ignore)
			d.run(10 * time.Millisecond)
		}
		var granted []*txn
		for _, waiter := range []*txn{early, late} {
			waiter.lock(table, keyspace.Exclusive, key, func(error) { granted = append(granted, waiter) })
			d.run(10 * time.Millisecond)
		}
		if c.locksLater {
			d.take(late, elsewhere, key)
		}
		if c.moves {
			from := slices.Index(d.Nodes, d.etcd.shards[table].owner.node)
			d.MoveSlowly(0, table, d.Nodes[(from+1)%len(d.Nodes)], func(_, _ *Node) {})
		}
		d.run(time.Second)
		first.release()
		if d.run(time.Second); (granted[0] == late) != c.goesFirst {
			t.Errorf("%s: it should go first: %t", name, c.goesFirst)
		}
	}
}

// Twelve readers each scan one of four places for 10 ms, again and again. A writer wants one key in each place.
// By rule 10 it steps aside only until so many have passed it.
func TestAWriterIsPassedByAtMost64ShortRanges(t *testing.T) {
	t.Parallel()
	const table = 3
	d := newBed(1, time.Millisecond)
	var writing, written bool
	var scans, passed int
	var scan func()
	scan = func() {
		scans++
		reader, lo, later := d.begin(d.Clients[2+scans%14]), int64(scans%4*10), writing
		reader.lockRange(table, keyspace.Shared, lo, lo+5, func(error) {
			if later && !written {
				passed++
			}
			d.After(10*time.Millisecond, func() { reader.release(); scan() })
		})
	}
	for i := range 12 {
		d.After(time.Duration(i)*time.Millisecond, scan)
	}
	d.run(100 * time.Millisecond)
	call, keys := new(holder.Call), []keyspace.Key{keyspace.Int(1), keyspace.Int(11), keyspace.Int(21), keyspace.Int(31)}
	d.begin(d.Clients[0]).start(call, call.SetLock(64, table, keyspace.Exclusive, false, keys), func(err error) { written = must(true, err) })
	d.After(5*time.Millisecond, func() { writing = true }) // it has queued by then
	d.run(5 * time.Second)
	if !written || passed > 64 {
		t.Errorf("the writer was passed %d times, and granted: %t", passed, written)
	}
}

// A twoSteps is a crowd of workers. Each makes a call, works, makes another, works, and begins again.
type twoSteps struct {
	workers, rows, keys int // a call is for that many keys
	table               func(row int) keyspace.Table
	descending          bool          // so that they do not deadlock
	hold                time.Duration // for how long each transaction works, if not 20 ms
}

// among makes each call in a transaction of its own while the workers are at work, and returns their errors, or an error after 500 of their transactions in a row.
func (w twoSteps) among(d *bed, asks ...func(*holder.Call) error) (err error) {
	hold := cmp.Or(w.hold, 20*time.Millisecond)
	var work func()
	work = func() {
		var rows []int
		for len(rows) < 2*w.keys {
			if row := d.Rand.IntN(w.rows); !slices.Contains(rows, row) {
				rows = append(rows, row)
			}
		}
		if w.descending {
			slices.SortFunc(rows, func(a, b int) int { return b - a })
		}
		t := d.begin(d.anyClient())
		end := func() { t.release(); work() }
		lock := func(rows []int, then func()) {
			var keys []keyspace.Key
			for _, row := range rows {
				keys = append(keys, keyspace.Int(int64(row)))
			}
			c := new(holder.Call)
			t.start(c, c.SetLock(64, w.table(rows[0]), keyspace.Exclusive, false, keys), func(err error) {
				if err != nil {
					then = end
				}
				d.After(d.Between(hold*4/10, hold*6/10), then)
			})
		}
		lock(rows[:w.keys], func() { lock(rows[w.keys:], end) })
	}
	for range w.workers {
		work()
	}
	d.run(300 * time.Millisecond)
	began, out := d.Now, len(asks)
	for i, ask := range asks {
		call, patient := new(holder.Call), d.begin(d.Clients[i])
		patient.start(call, ask(call), func(failure error) {
			out, err = out-1, errors.Join(err, failure)
			d.After(0, patient.release)
		})
	}
	for out > 0 && d.Now < began+500*hold {
		d.Step()
	}
	if out > 0 {
		err = errors.New("it has not returned")
	}
	return err
}

func inSharded(int) keyspace.Table { return keyspace.Sharded(1) }

func lockSharded(c *holder.Call) error { return c.SetTable(64, inSharded(0), keyspace.Exclusive) }

// inTwoTables has rows 0 to 19 in table 3, and the next twenty in table 4.
func inTwoTables(row int) keyspace.Table { return keyspace.Table(3 + row/20) }

func lockInTwoTables(more int) func(*holder.Call) error {
	return func(c *holder.Call) error {
		return c.SetLockAll(64, []holder.Request{
			{Table: 3, Mode: keyspace.Exclusive, Keys: consecutive(0, 20+more)}, {Table: 4, Mode: keyspace.Exclusive, Keys: consecutive(20, 20)},
		})
	}
}

func TestACallThatSpansShardsDoesNotStarveAmongTransactionsOfTwoStatements(t *testing.T) {
	t.Parallel()
	type asks = []func(*holder.Call) error
	readSharded := func(c *holder.Call) error { return c.SetTable(64, inSharded(0), keyspace.Shared) }
	fortyKeys := func(c *holder.Call) error {
		return c.SetLock(64, inSharded(0), keyspace.Exclusive, false, consecutive(0, 40))
	}
	scattered := twoSteps{workers: 32, rows: 100_000, keys: 1, table: inSharded}
	for name, c := range map[string]struct {
		twoSteps
		asks
	}{
		"LockTable":                        {scattered, asks{lockSharded}},
		"two of them":                      {scattered, asks{lockSharded, lockSharded}},
		"two that share":                   {scattered, asks{readSharded, readSharded}},
		"with queues in all shards":        {twoSteps{workers: 150, rows: 100_000, keys: 1, table: inSharded}, asks{lockSharded}},
		"forty hot keys":                   {twoSteps{workers: 16, rows: 40, keys: 1, table: inSharded}, asks{fortyKeys}},
		"LockAll in two tables":            {twoSteps{workers: 32, rows: 40, keys: 1, table: inTwoTables, descending: true, hold: 200 * time.Millisecond}, asks{lockInTwoTables(0)}},
		"their statements span shards too": {twoSteps{workers: 100, rows: 100_000, keys: 3, table: inSharded}, asks{lockSharded}},
		"a part has thousands of keys":     {twoSteps{workers: 32, rows: 40, keys: 1, table: inTwoTables, descending: true, hold: 200 * time.Millisecond}, asks{lockInTwoTables(2000)}},
	} {
		if err := c.among(newBed(1, time.Millisecond), c.asks...); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestALargeLockAllOnASlowRouteDoesNotStarveAmongTransactionsOfTwoStatements(t *testing.T) {
	t.Parallel()
	w := twoSteps{workers: 32, rows: 40, keys: 1, table: inTwoTables, descending: true, hold: time.Second}
	for seed := range uint64(16) {
		if err := w.among(newBed(1+seed, 50*time.Millisecond), lockInTwoTables(9500)); err != nil {
			t.Errorf("seed %d: %v", 1+seed, err)
		}
	}
}

// steppingAside has a job ask for so many keys of table 3 and one of table 4. The holder of that one then asks for the job's first key, and releases.
func (d *bed) steppingAside(keys int, then func(error)) (job *txn, call *holder.Call) {
	client := d.AddClient(holder.DefaultLease)
	d.run(100 * time.Millisecond)
	job, call, worker := d.begin(client), new(holder.Call), d.begin(d.Clients[1])
	d.take(worker, 4, 0)
	job.start(call, call.SetLockAll(64, []holder.Request{
		{Table: 3, Mode: keyspace.Exclusive, Keys: consecutive(0, keys)}, {Table: 4, Mode: keyspace.Exclusive, Keys: consecutive(0, 1)},
	}), then)
	d.run(30 * time.Millisecond)
	worker.lock(3, keyspace.Exclusive, 0, func(error) { d.After(time.Millisecond, worker.release) })
	return job, call
}

func TestAPartOfThousandsOfKeysThatStepsAsideCountsOnce(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	job, _ := d.steppingAside(5000, ignore)
	if d.run(time.Second); job.Locked() != 5001 {
		t.Errorf("5001 keys weigh %d", job.Locked())
	}
}

func TestARecalledPartLeavesNothingWheneverItsCallIsWithdrawnOrItsConnectionBreaks(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 25*time.Millisecond; after += 1400 * time.Microsecond {
		for _, breaks := range []bool{false, true} {
			d, waits, outcome := newBed(1, time.Millisecond), true, error(nil)
			job, call := d.steppingAside(5000, func(err error) { waits, outcome = false, err })
			if breaks {
				d.After(after, func() { d.sever(job.client) })
			} else {
				job.client.After(after, func() { job.client.Holder.Withdraw(call, job.client.Clock()) })
			}
			d.run(time.Second)
			if entries := d.entries(job, 3); waits || outcome == nil && entries != 5000 || outcome != nil && (breaks || entries != 0) {
				t.Errorf("after %v, with a break %t: it waits %t, has returned %v and has %d entries", after, breaks, waits, outcome, entries)
			}
		}
	}
}

// The job's call has returned, so a shadow at its key is on a real cycle, whether or not that owner has heard from the job since.
func TestACycleThroughAShadowEndsThoughItsHolderHasSteppedAside(t *testing.T) {
	t.Parallel()
	for _, wordIsLost := range []bool{false, true} {
		d := newBed(1, time.Millisecond)
		idle, other, call, key := d.begin(d.Clients[2]), d.begin(d.Clients[3]), new(holder.Call), consecutive(0, 1)
		d.take(idle, 2, 0)
		d.take(other, 5, 0)
		job, _ := d.steppingAside(1, ignore)
		d.run(100 * time.Millisecond)
		other.start(call, call.SetLockAll(64, []holder.Request{{Table: 2, Mode: keyspace.Exclusive, Keys: key}, {Table: 3, Mode: keyspace.Exclusive, Keys: key}}), ignore)
		if wordIsLost {
			d.Partition(job.client.Host, d.etcd.shards[3].owner.node.Host, 50*time.Millisecond)
			d.After(30*time.Millisecond, func() { d.sever(job.client) })
		}
		job.lock(5, keyspace.Exclusive, 0, ignore)
		if d.run(2 * time.Second); job.lost() == other.lost() {
			t.Errorf("with the word lost %t, the job is a victim %t, and the other %t", wordIsLost, job.lost(), other.lost())
		}
	}
}

// Rule 12. The job has been granted one part, and the keys of another are on their way. Each pass has the owner go through all the worker's keys.
func TestACycleThroughALargeCallEndsWithFewPasses(t *testing.T) {
	t.Parallel()
	const keys = 10_000
	d := newBed(1, time.Millisecond)
	job, worker, all, large := d.begin(d.Clients[0]), d.begin(d.Clients[1]), new(holder.Call), new(holder.Call)
	tables := d.apart(2)
	near, far := keyspace.Table(tables[0]), keyspace.Table(tables[1])
	d.Reroute(job.client.Host, d.etcd.shards[far].owner.node.Host, 100*time.Millisecond)
	d.take(worker, tables[0]+64, 0)
	job.lock(tables[0]+64, keyspace.Exclusive, 0, ignore)
	job.start(all, all.SetLockAll(64, []holder.Request{exclusively(near, consecutive(0, 1)), exclusively(far, consecutive(0, keys))}), ignore)
	d.run(5 * time.Millisecond)
	worker.start(large, large.SetLock(64, near, keyspace.Exclusive, false, consecutive(0, keys)), ignore)
	d.run(500 * time.Millisecond)
	node := d.etcd.shards[near].owner.node
	if passes := node.Owner.Stats(node.Clock()).Passes; passes > 200 {
		t.Errorf("it has passed %d times in half a second", passes)
	}
	if d.run(1500 * time.Millisecond); job.lost() == worker.lost() {
		t.Errorf("the job is a victim %t, and the worker %t", job.lost(), worker.lost())
	}
}

// The owners of the rings cannot reach each other.
func TestPassesOfLargeCallsHoldUpNoOtherCycle(t *testing.T) {
	t.Parallel()
	const keys = 10_000
	d := newBed(1, time.Millisecond)
	tables := d.apart(3)
	nodeOf := func(i int) Hosts { return d.etcd.shards[tables[i]].owner.node.Host }
	d.Reroute(d.Clients[0].Host, nodeOf(1), 100*time.Millisecond)
	d.Partition(nodeOf(0), nodeOf(2), time.Minute)
	for i := 1; i <= 12; i++ {
		job, worker, all, large := d.begin(d.Clients[0]), d.begin(d.Clients[1]), new(holder.Call), new(holder.Call)
		near, far := keyspace.Table(tables[0]+128*i), keyspace.Table(tables[1]+128*i)
		d.take(worker, int(near)+64, 0)
		job.lock(int(near)+64, keyspace.Exclusive, 0, ignore)
		job.start(all, all.SetLockAll(64, []holder.Request{exclusively(near, consecutive(0, 1)), exclusively(far, consecutive(0, keys))}), ignore)
		d.run(5 * time.Millisecond)
		worker.start(large, large.SetLock(64, near, keyspace.Exclusive, false, consecutive(0, keys)), ignore)
	}
	for key := range 5 {
		a, b := d.begin(d.Clients[2]), d.begin(d.Clients[3])
		d.take(a, tables[0], key)
		d.take(b, tables[2], key)
		a.lock(tables[2], keyspace.Exclusive, key, ignore)
		b.lock(tables[0], keyspace.Exclusive, key, ignore)
		if d.run(50 * time.Millisecond); a.lost() == b.lost() {
			t.Errorf("ring %d has no victim after 50 round trips", key)
		}
	}
}

func TestACycleEndsInTimeThoughItsClosingCallHasManyKeys(t *testing.T) {
	t.Parallel()
	d := newBed(1, 50*time.Millisecond)
	job, worker := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	d.take(job, 4, 0)
	d.take(worker, 3, 0)
	worker.lock(4, keyspace.Exclusive, 0, ignore)
	call := new(holder.Call)
	job.start(call, call.SetLock(64, 3, keyspace.Exclusive, false, consecutive(0, 112_000)), ignore)
	if d.run(2 * time.Second); !job.lost() && !worker.lost() {
		t.Error("the cycle still stands")
	}
}

// Forty writers each hold a range of their own for a moment, again and again. Another wants one over them all.
func TestAWideRangeIsPassedByAtMost64ShortRangesOfWriters(t *testing.T) {
	t.Parallel()
	const table = 3
	d := newBed(1, time.Millisecond)
	var waiting, granted bool
	var passed int
	var write func(place int)
	write = func(place int) {
		writer, later := d.begin(d.Clients[2+place%14]), waiting
		writer.lockRange(table, keyspace.Exclusive, int64(10*place), int64(10*place+5), func(error) {
			if later && !granted {
				passed++
			}
			d.After(d.Between(5*time.Millisecond, 25*time.Millisecond), func() { writer.release(); write(place) })
		})
	}
	for place := range 40 {
		write(place)
	}
	d.run(100 * time.Millisecond)
	d.begin(d.Clients[0]).lockRange(table, keyspace.Exclusive, 0, 400, func(err error) { granted = must(true, err) })
	d.After(5*time.Millisecond, func() { waiting = true })
	if d.run(5 * time.Second); !granted || passed > 64 {
		t.Errorf("the wide range was passed %d times, and granted: %t", passed, granted)
	}
}

func TestAnUpgradeKeepsItsPlaceThroughABreakOfItsConnection(t *testing.T) {
	wantUpgradeFirst(t, func(d *bed, c *Client) { d.sever(c) })
}

// Rule 4.2. The reader's client is the first to find the next owner.
func TestAnUpgradeKeepsItsPlaceThroughAMove(t *testing.T) {
	suite.KnownIssue(t)
	wantUpgradeFirst(t, func(d *bed, c *Client) {
		d.Pause(&c.Process, 200*time.Millisecond)
		d.Move(3, d.etcd.shards[4].owner.node, func(_, _ *Node) {})
	})
}

func wantUpgradeFirst(t *testing.T, disturb func(*bed, *Client)) {
	t.Helper()
	d := newBed(1, time.Millisecond)
	upgrader, passed := d.begin(d.Clients[0]), false
	upgrader.lock(3, keyspace.Shared, 1, ignore)
	d.begin(d.Clients[1]).lock(3, keyspace.Shared, 1, ignore)
	d.run(20 * time.Millisecond)
	upgrader.lock(3, keyspace.Exclusive, 1, ignore)
	d.run(20 * time.Millisecond)
	d.begin(d.Clients[2]).lock(3, keyspace.Shared, 1, func(error) { passed = true })
	if d.run(20 * time.Millisecond); passed {
		t.Fatal("a later reader was granted before the break")
	}
	disturb(d, upgrader.client)
	if d.run(time.Second); passed {
		t.Error("a later reader was granted")
	}
}
