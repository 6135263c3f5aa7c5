//go:build unix

package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"rowlock"
)

const (
	floodClients = 50  // in each process
	floodWaiters = 100 // of each of those
	floodRings   = 10  // of each, which take their first locks before the flood: during it most are refused
	// Before the flood the waiters take their places, and after it they must all be granted.
	calm = 15 * time.Second
	// Only the flood uses the tables from shards times the first of these, up to shards times the second.
	firstPressed, pressed = 1000, 500
)

// hot and cold return one of n tables from first on: in shard 0, and in any other.
func hot(first, n int) rowlock.Table  { return rowlock.Table((first + rand.IntN(n)) * shards) }
func cold(first, n int) rowlock.Table { return hot(first, n) + rowlock.Table(1+rand.IntN(shards-1)) }

// overload begins transactions at shard 0 for s.duration, however many are still open. It is recorded as a fault
// that may abort nobody and excuses no cycle.
func (c *client) overload(network *network) error {
	var all sync.WaitGroup
	var crowd []*client
	for range floodClients {
		conn, err := c.dial(context.Background(), rowlock.WithDialer(network.dial))
		if err != nil {
			return err
		}
		defer conn.Close()
		crowd = append(crowd, &client{c.recorder, c.settings, conn})
	}
	e := &event{Op: "fault", Note: "overload", From: now()}
	start := e.From + calm
	for _, c := range crowd {
		all.Go(func() { c.holdUp(start + c.duration) })
		for range floodRings {
			all.Go(func() { c.ring(crowd[rand.IntN(len(crowd))], start+rand.N(c.duration)) })
		}
	}
	for n := 0; n < c.flood*int(c.duration.Seconds()); n++ {
		time.Sleep(start + time.Duration(n)*time.Second/time.Duration(c.flood) - now())
		if c := crowd[rand.IntN(len(crowd))]; n%100 == 0 {
			all.Go(func() { c.ring(crowd[rand.IntN(len(crowd))], 0) })
		} else {
			all.Go(c.press)
		}
	}
	all.Wait()
	e.To = now()
	c.write(e)
	return nil
}

// holdUp keeps a lock until the end, with a queue behind it.
func (c *client) holdUp(end time.Duration) {
	var all sync.WaitGroup
	holder, table := c.begin(), hot(1<<20, 1<<40)
	holder.ask("lock", table, true, of(1), long)
	for range floodWaiters {
		time.Sleep(calm / 2 / floodWaiters)
		all.Go(func() {
			t := c.begin()
			e := t.ask("lock", table, false, of(1), end+calm-now())
			t.release(long)
			if e.Err == "timeout" {
				c.write(&event{Op: "scene held up", From: e.From, To: e.To, Err: "wrong", Note: e.Txn})
			}
		})
	}
	for ; now() < end; time.Sleep(time.Second) {
		holder.validate()
	}
	holder.release(long)
	all.Wait()
}

// press comes to the hot shard first, second, or with two calls at once.
func (c *client) press() {
	t := c.begin()
	lock := func(table rowlock.Table) bool {
		return t.ask("lock", table, rand.IntN(4) > 0, of(rand.IntN(64), rand.IntN(64)), long).Err == ""
	}
	a, b := hot(firstPressed, pressed), cold(firstPressed, 100)
	switch rand.IntN(8) {
	case 0, 1, 2:
		_ = lock(b) && lock(a)
	case 3:
		_ = lock(a) && lock(b)
	case 4:
		var both sync.WaitGroup
		both.Go(func() { lock(a) })
		lock(b)
		both.Wait()
	default:
		lock(a)
	}
	t.release(long)
}

// ring closes a cycle of two clients, with one or both of its waits at the hot shard.
func (c *client) ring(other *client, when time.Duration) {
	txns, tables := []*txn{c.begin(), other.begin()}, []rowlock.Table{hot(1<<20, 1<<40), hot(1<<20, 1<<40) + rowlock.Table(rand.IntN(2)*rand.IntN(shards))}
	held := txns[0].ask("lock", tables[0], true, of(1), long).Err == "" && txns[1].ask("lock", tables[1], true, of(1), long).Err == ""
	time.Sleep(when - now())
	var both sync.WaitGroup
	for i, t := range txns {
		both.Go(func() {
			if held {
				t.ask("lock", tables[1-i], true, of(1), long)
			}
			t.release(long)
		})
	}
	both.Wait()
}

// A level is how hard the flood's clients used a shard during one second.
type level struct {
	calls int  // that began
	slow  bool // one was open that took long, though it stood in no queue for a lock
}

type floodLevels struct {
	levels map[time.Duration]*[shards]level // by the second
	shards map[string]keys                  // of each node that was called overloaded
}

func overloadedNode(e *event) (addr string, ok bool) {
	text, ok := strings.CutSuffix(e.Note, " is overloaded")
	return text[strings.LastIndex(text, " ")+1:], ok
}

func floodIn(txns map[string][]*event) floodLevels {
	f, flooders := floodLevels{map[time.Duration]*[shards]level{}, map[string]keys{}}, map[string]bool{}
	for id, calls := range txns {
		if first := calls[0].Table / shards; firstPressed <= first && first < firstPressed+pressed {
			flooders[clientOf(id)] = true
		}
	}
	for id, calls := range txns {
		floods, last := flooders[clientOf(id)], calls[len(calls)-1]
		for _, e := range calls {
			if e.Keys != 0 && !e.Table.IsSharded() {
				f.note(e, floods)
			}
		}
		// The waiters are work again when they are let through at the end.
		if floods && calls[0].Waited && last.Op == "release" {
			f.at(last.From)[calls[0].Table%shards].calls++
			f.at(last.To)[calls[0].Table%shards].calls++
		}
	}
	return f
}

func (f floodLevels) at(t time.Duration) *[shards]level {
	if t /= time.Second; f.levels[t] == nil {
		f.levels[t] = new([shards]level)
	}
	return f.levels[t]
}

func (f floodLevels) note(e *event, floods bool) {
	shard := int(e.Table % shards)
	if addr, ok := overloadedNode(e); ok {
		f.shards[addr] |= of(shard)
	}
	if floods {
		f.at(e.From)[shard].calls++
	}
	if !e.Waited && e.Got != 0 && e.To-e.From > queued {
		for t := e.From.Truncate(time.Second); t < e.To; t += time.Second {
			f.at(t)[shard].slow = true
		}
	}
}

// explains reports whether e calls a node overloaded that was flooded and slow, in that second or the two before.
func (f floodLevels) explains(e *event) bool {
	addr, ok := overloadedNode(e)
	calls, slow := 0, false
	for k := f.shards[addr]; ok && k != 0; k &= k - 1 {
		for ago := range 3 {
			l := f.at(e.To - time.Duration(ago)*time.Second)[k.first()]
			calls, slow = calls+l.calls, slow || l.slow
		}
	}
	return calls >= 1000 && slow
}

// mayBeRefused reports whether e, one of a transaction's calls, is of the kind that an overload may turn away: it asks for
// locks in a shard where the transaction has none. Any other was given up, whatever its error says.
func mayBeRefused(e *event, calls []*event) bool {
	if e.Keys == 0 {
		return false
	}
	return e.Table.IsSharded() || !slices.ContainsFunc(calls, func(o *event) bool {
		undone := func(r *event) bool { return r.Op == "rollback" && r.Max < o.N && o.N < r.N && r.From < e.To }
		return o.Got != 0 && o.To < e.From && !o.Table.IsSharded() && o.Table%shards == e.Table%shards && !slices.ContainsFunc(calls, undone)
	})
}
