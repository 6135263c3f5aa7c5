package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
)

const (
	// A flood lasts FloodLength. In the FloodCalm before it the waiters take their places, and in that after it they must all be granted.
	FloodCalm, FloodLength = 15 * time.Second, 40 * time.Second

	floodClients = 50  // in each process
	floodWaiters = 100 // of each of those
	floodRings   = 10  // of each, which take their first locks before the flood: during it most are refused
	// The flood's short transactions share so many tables of the hot shard, and so many of each other shard.
	firstFlooded, hotTables, coldTables = 1000, 500, 100
)

// hot and cold return one of n tables from first on: in shard 0, and in any other.
func hot(first, n int) keyspace.Table { return keyspace.Table((first + rand.IntN(n)) * AuditShards) }
func cold(first, n int) keyspace.Table {
	return hot(first, n) + keyspace.Table(1+rand.IntN(AuditShards-1))
}

func privateHot() keyspace.Table { return hot(1<<20, 1<<40) }

// A flooder is one of a flood's clients.
type flooder struct{ *history.Recorder }

func (f flooder) begin() *history.Txn { return f.BeginWith(history.Options{}) }

// flood begins transactions at shard 0, however many are still open. It is recorded as a fault that may abort nobody and excuses no cycle.
func (a *auditor) flood(options []rowlock.Option) error {
	var crowd []flooder
	var harm history.Harm
	for range floodClients {
		client, err := rowlock.Dial(context.Background(), a.Seeds, options...)
		if err != nil {
			return err
		}
		f := flooder{trusting(client, a.out)}
		defer f.Close()
		crowd, harm.Flooders = append(crowd, f), append(harm.Flooders, f.begin().ID().Client)
	}
	anyone := func() flooder { return crowd[rand.IntN(len(crowd))] }
	note := fmt.Sprint("the flood of process ", a.Part)
	a.out.Add(&history.Event{Kind: history.Stall, Note: note, Details: &history.Details{Harm: &harm}})
	defer a.out.Add(&history.Event{Kind: history.Unstall, Note: note})

	var all sync.WaitGroup
	start, rate := time.Now().Add(FloodCalm), a.Audit.Flood
	for _, f := range crowd {
		all.Go(func() { f.holdUp(start.Add(FloodLength), a.out) })
		for range floodRings {
			all.Go(func() { f.ring(anyone(), start.Add(rand.N(FloodLength))) })
		}
	}
	for n := range rate * int(FloodLength.Seconds()) {
		time.Sleep(time.Until(start.Add(time.Duration(n) * time.Second / time.Duration(rate))))
		if f := anyone(); n%100 == 0 {
			all.Go(func() { f.ring(anyone(), start) })
		} else {
			all.Go(f.press)
		}
	}
	all.Wait()
	return nil
}

// holdUp keeps a lock until the end, with a queue behind it. None of those may still wait when the calm is over.
func (f flooder) holdUp(end time.Time, out *history.Writer) {
	var all sync.WaitGroup
	holder, table := f.begin(), privateHot()
	ask(holder, exclusive(table, of(1)))
	for range floodWaiters {
		time.Sleep(FloodCalm / 2 / floodWaiters)
		all.Go(func() {
			t, began, e := f.begin(), clock.Now(), history.Event{Kind: history.Played, Note: "held up"}
			if r := ask(t, shared(table, of(1)).within(time.Until(end)+FloodCalm)); r.Outcome == history.Timeout {
				e.Details = &history.Details{Error: fmt.Sprintf("%v was never granted", t.ID())}
			}
			release(t)
			out.AddSince(&e, began)
		})
	}
	for ; time.Now().Before(end); time.Sleep(time.Second) {
		validate(holder)
	}
	release(holder)
	all.Wait()
}

// press comes to the hot shard first, second, or with two calls at once.
func (f flooder) press() {
	t := f.begin()
	take := func(table keyspace.Table) bool {
		return granted(t, lock(table, []keyspace.Mode{reader, writer, writer, writer}[rand.IntN(4)], of(rand.IntN(64), rand.IntN(64))))
	}
	a, b := hot(firstFlooded, hotTables), cold(firstFlooded, coldTables)
	switch rand.IntN(8) {
	case 0, 1, 2:
		_ = take(b) && take(a)
	case 3:
		_ = take(a) && take(b)
	case 4:
		var both sync.WaitGroup
		both.Go(func() { take(a) })
		take(b)
		both.Wait()
	default:
		take(a)
	}
	release(t)
}

// ring closes a cycle of two clients, not before a time, with one or both of its waits at the hot shard.
func (f flooder) ring(other flooder, when time.Time) {
	txns := []*history.Txn{f.begin(), other.begin()}
	tables := []keyspace.Table{privateHot(), privateHot() + keyspace.Table(rand.IntN(2)*rand.IntN(AuditShards))}
	held := granted(txns[0], exclusive(tables[0], of(1))) && granted(txns[1], exclusive(tables[1], of(1)))
	time.Sleep(time.Until(when))
	var both sync.WaitGroup
	for i, t := range txns {
		both.Go(func() {
			if held {
				ask(t, exclusive(tables[1-i], of(1)))
			}
			release(t)
		})
	}
	both.Wait()
}
