//go:build unix

package main

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowlock"
)

const (
	maxPasses = 64       // of the oldest call at a key
	longAfter = 100 * ms // a holder may count as long from then on
	maxYields = 3
	manyKeys  = 1000
	// jamMemory is how long a table may stay wary of newcomers: they come a few at a time until some have finished.
	jamMemory = time.Second
)

// crowdedTimes returns when the transactions with these claims may have been a jam (8 holders that wait) or a burst (16 at once).
// The sharded tables of a shard make do with 2 and 4.
func (j *court) crowdedTimes(at gate, claims []*claim) (times []*event) {
	type change struct {
		at               time.Duration
		present, waiting int
	}
	var changes []change
	seen, jam, burst := map[string]bool{}, 8, 16
	if at.table.IsSharded() {
		jam, burst = 2, 4
	}
	for _, c := range claims {
		if seen[c.Txn] {
			continue
		}
		seen[c.Txn], changes = true, append(changes, change{c.From, 1, 0}, change{c.left, -1, 0})
		for _, e := range j.txns[c.Txn] {
			if waited := e.Waited || e.Got == 0; waited && e.queues() && (e.N > 1 || e.Table.IsSharded()) && cmp.Or(e.To, c.left) > c.From {
				changes = append(changes, change{max(e.From, c.From), 0, 1}, change{cmp.Or(e.To, c.left) + longAfter, 0, -1})
			}
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	present, waiting := 0, 0
	for i, c := range changes {
		if present, waiting = present+c.present, waiting+c.waiting; present < burst && waiting < jam {
			continue
		}
		if len(times) == 0 || times[len(times)-1].To < c.at {
			times = append(times, &event{From: c.at})
		}
		times[len(times)-1].To = changes[i+1].at
	}
	return times
}

func (e *event) queues() bool { return e.Op == "lock" || e.Op == "range" }

// A gate admits newcomers to one whole table, or to all the sharded tables of one shard.
type gate struct {
	table rowlock.Table
	shard int
}

func (c *claim) gates() (all []gate) {
	if !c.Table.IsSharded() {
		return []gate{{table: c.Table}}
	}
	for _, key := range c.Keys.list() {
		all = append(all, gate{rowlock.Sharded(0), c.Table.ShardOf(key, shards)})
	}
	return all
}

// keptOut reports whether c came before its transaction's first grant, to a table that was jammed or in a burst.
func (j *court) keptOut(c *claim) bool {
	holder := slices.ContainsFunc(j.txns[c.Txn], func(o *event) bool { return o.Got != 0 && o.To < c.From })
	return !holder && c.queues() && slices.ContainsFunc(c.gates(), func(at gate) bool {
		return slices.ContainsFunc(j.crowded[at], func(t *event) bool { return t.From < c.To && c.From < t.To+jamMemory })
	})
}

// judgeYield checks a call that failed with ErrYield. The error names two others, and the record must bear that out.
func (g graph) judgeYield(c *claim) {
	held := map[rowlock.Table]keys{}
	for _, o := range g.byTxn[c.Txn] {
		if o.Op != "range" && o.To < c.From {
			held[o.Table] |= o.Got
		}
	}
	count := 0
	for _, k := range held {
		count += k.count()
	}
	g.check("yield is allowed", c.MayYield && c.Priority <= 0 && count < manyKeys && g.yields(c.Txn, c.To) <= maxYields, c.event)

	heldUp := func(since time.Duration) bool {
		return slices.ContainsFunc(g.byTxn[c.HeldUp], func(w *claim) bool {
			return w.queues() && w.From < c.To && w.queuedUntil() > since && slices.ContainsFunc(g.byTxn[c.Txn], func(h *claim) bool {
				return (h != c || c.Table.IsSharded()) && h.Table == w.Table && h.From < c.To && h.mayConflict(w)
			})
		})
	}
	// The word of a waiter may have been under way as the call began.
	disturbed := during(g.faults, c.From-long, c.To, nil) || g.stalled(c.From, c.To, 0)
	g.excusable("yield held someone up", heldUp(c.From-queued), disturbed && heldUp(0), c.event)

	if c.Obstacle == "" {
		g.excusable("yield was stuck", c.To-c.From >= longAfter, during(g.faults, c.From-long, c.To, nil), c.event)
		return
	}
	isLong := func(txn string) bool {
		return slices.ContainsFunc(g.byTxn[txn], func(h *claim) bool { return h.From <= c.To-longAfter || h.cover != 0 && h.From < c.To })
	}
	named := g.behind([]*claim{c}, c.To, func(txn string) bool { return txn == c.Obstacle })
	stuck := named && (isLong(c.Obstacle) || g.behind(g.byTxn[c.Obstacle], c.To, isLong))
	g.excusable("yield was stuck", stuck, named && during(g.faults, c.From-long, c.To, nil), c.event)
}

// queuedUntil allows for a call whose client gave up, and which waits on at its owner until that is told.
func (c *claim) queuedUntil() time.Duration {
	if c.Err != "" {
		return c.gone
	}
	return c.end
}

// yields is at least how often a transaction and its earlier attempts had yielded by then. Calls that were out together may have yielded as one.
func (j *court) yields(txn string, by time.Duration) (n int) {
	for ; j.txns[txn] != nil && n <= maxYields; txn = j.txns[txn][0].RetryOf {
		last := time.Duration(0)
		for _, e := range j.txns[txn] {
			if e.Err == "yield" && e.To <= by && e.From > last {
				n, last = n+1, e.To
			}
		}
	}
	return n
}

// behind reports whether the calls may have waited for such a transaction by then, directly or through others.
func (g graph) behind(calls []*claim, by time.Duration, wanted func(txn string) bool) bool {
	calls, seen := slices.Clone(calls), map[string]bool{}
	for i := 0; i < len(calls); i++ {
		w := calls[i]
		if !w.queues() || w.From > by || w.Got != 0 && !w.Waited {
			continue
		}
		rivals := g.byTable[w.Table]
		n, _ := slices.BinarySearchFunc(rivals, min(by, w.queuedUntil()), func(o *claim, t time.Duration) int { return cmp.Compare(o.From, t) })
		for _, h := range slices.Backward(rivals[:n]) {
			if h.gone < w.From || !h.mayConflict(w) || seen[h.Txn] {
				continue
			}
			if wanted(h.Txn) {
				return true
			}
			seen[h.Txn], calls = true, append(calls, g.byTxn[h.Txn]...)
		}
	}
	return false
}

func (s *stage) enterWith(o terms) *txn {
	s.cast = append(s.cast, s.beginWith(o))
	return s.cast[len(s.cast)-1]
}

// stillWaiting expects that a call has not returned after a while.
func (s *stage) stillWaiting(call chan *event, what string) {
	select {
	case e := <-call:
		s.expect("timely", false, "%s: %+v", what, *e)
	case <-time.After(2 * queued):
	}
}

// Queues: holders go before a newcomer, but only so often.
func passing(s *stage) {
	const holders, rounds = 3, 200
	first := s.enter()
	s.lock(first, true, of(1))
	newcomer := s.later(s.enter(), "lock", s.table, true, of(1), long)
	time.Sleep(queued)
	var passes atomic.Int64
	var all sync.WaitGroup
	for i := range holders {
		all.Go(func() {
			for n := 0; n < rounds && len(newcomer) == 0; n++ {
				t := s.begin()
				if t.ask("lock", s.table+1, true, of(i), long).Err == "" && t.ask("lock", s.table, true, of(1), long).Err == "" {
					passes.Add(1)
					time.Sleep(2 * ms)
				}
				t.release(long)
			}
		})
	}
	time.Sleep(queued)
	first.release(long)
	e := <-newcomer
	passed := passes.Load()
	newcomer <- e // which stops the holders
	s.cast[1].release(long)
	all.Wait()
	s.want("timely", e, "")
	s.expect("timely", 0 < passed && passed <= maxPasses, "it was passed %d times", passed)
}

// Queues and Yielding: a call behind an idle holder leaves its other keys alone, and yields once someone waits for its
// transaction, three times at most. Each retry waits for its obstacle. Some transactions never yield.
func yielding(s *stage) {
	o, large := terms{MayYield: true}, false
	switch s.dice.IntN(6) {
	case 0:
		o.MayYield = false
	case 1:
		o.Priority = 1
	case 2:
		large = true
	}
	var idle *txn
	for attempt := 0; ; attempt, s.table = attempt+1, s.table+2 {
		t := s.enterWith(o)
		first := s.later(t, "lock", s.table+1, true, of(1), long)
		if idle != nil {
			s.stillWaiting(first, "a retry did not wait for its obstacle")
			s.want("wrong", idle.release(long), "")
		}
		s.want("timely", <-first, "")
		for i := 0; large && i*64 < manyKeys; i++ {
			s.want("timely", t.ask("lock", s.table+rowlock.Table(2+i), true, span(0, 63), long), "")
		}
		idle = s.enter()
		s.lock(idle, true, of(1))
		stuck := s.later(t, []string{"lock", "range"}[s.dice.IntN(2)], s.table, true, span(1, 3), long)
		s.stillWaiting(stuck, "it held nobody up")
		s.probe("timely", true, 0, of(2, 3))
		waiter, asked := s.enter(), now()
		heldUp := s.later(waiter, "lock", s.table+1, true, of(1), long)
		if !o.MayYield || o.Priority > 0 || large || attempt == maxYields {
			s.stillWaiting(stuck, "it may not yield")
			s.want("wrong", idle.release(long), "")
			s.want("timely", <-stuck, "")
			return
		}
		e := s.want("timely", <-stuck, "yield")
		s.expect("timely", e.To-asked < time.Second && e.Obstacle == idle.real.ID().String() && e.HeldUp == waiter.real.ID().String(), "%+v", *e)
		s.probe("timely", true, 0, of(2, 3))
		s.want("wrong", t.validate(), "") // it has kept its lock
		s.want("wrong", t.release(long), "")
		s.want("timely", <-heldUp, "")
		o.earlier = t
	}
}
