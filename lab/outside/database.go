//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"rowlock"
)

// This file plays a database that logs its undecided transactions and recovers them, by "After a power cut" in docs/client.md.
// It runs in the scenario's own process, which no fault stops. The clients keep asking for its rows, and must never get one.

// A Closure is one call of the database's function by Recover.
type Closure struct {
	Asked     int64    // when Recover was called, or first called if it has failed since
	Reopen    int64    // when the function returned
	Recovered []string // the names that it locked again, or found whole
	Failed    bool     // the function returned an error, so the cluster stayed closed
}

type database struct {
	w         *world
	mu        sync.Mutex
	undecided map[string][]Req
}

// ledgerRows is how many transactions the database has undecided at a time. Each has one key, in one table or two.
const ledgerRows = 16

func ledgerRow(n, shift int) Req {
	return Req{Table: ledgerTables + (n+shift)%16, Mode: X, Keys: []int64{int64(n)}}
}

func rivalOfTheDatabase(r *rand.Rand) {
	if t := begin(Start{Kind: "rival"}, r.IntN(2), nil); t != nil {
		q := ledgerRow(r.IntN(ledgerRows), pick(r, 0, 0, 5))
		if t.lock(pick(r, 20*ms, 300*ms), q.Table, q.Mode, q.Keys...) {
			t.validate()
		}
		t.end()
	}
	sleep(10 * ms)
}

func (w *world) startDatabase(done *sync.WaitGroup) {
	for _, h := range w.nodes {
		me.Seeds = append(me.Seeds, h.ip+":7400")
	}
	if *useTLS {
		me.Certs = w.certs("admin")
	}
	w.locked(func() { me.Life = len(w.rec.Clients); w.rec.Clients = append(w.rec.Clients, me) })
	shared, history = w.board, openJournal(filepath.Join(w.dir, fmt.Sprintf("life%d.history", me.Life)))
	db := &database{w: w, undecided: map[string][]Req{}}
	for row := range ledgerRows {
		r := newRand()
		done.Go(func() {
			for n := 0; running(); n++ {
				db.transact(r, fmt.Sprint("db.", row, ".", n), row)
			}
		})
	}
	go db.recoverForever()
}

// withClient dials anew each time, since no client follows to a restored cluster.
func withClient(f func(*rowlock.Client)) {
	if c, err := dial(me.Seeds...); err == nil {
		defer c.Close()
		f(c)
	}
}

// transact prepares a transaction, leaves it undecided and without a client for up to 40 s, and then releases it.
func (db *database) transact(r *rand.Rand, name string, row int) {
	rows, isPrepared := []Req{ledgerRow(row, 0), ledgerRow(row, 5)}[:1+r.IntN(2)], false
	withClient(func(c *rowlock.Client) {
		t := (&txn{Start: Start{Kind: "undecided", Name: name, Lease: me.Lease}, began: now()}).adopt(c.Begin())
		isPrepared = t.do(Ask{Op: "all", Reqs: rows, Patience: 3 * sec}).Err == "" && t.do(Ask{Op: "prepare", Patience: 12 * sec}).Err == ""
		if !isPrepared {
			t.end()
		}
	})
	if isPrepared {
		db.mu.Lock()
		db.undecided[name] = rows
		db.mu.Unlock()
		for end := now() + r.Int64N(pick(r, 5*sec, 40*sec)); now() < end && running(); {
			sleep(50 * ms)
		}
		db.mu.Lock()
		delete(db.undecided, name)
		db.mu.Unlock()
	}
	gone := false
	for end := never; !gone && now() < end; sleep(50 * ms) {
		if withClient(func(c *rowlock.Client) { gone = finish(name, c) }); !running() {
			end = min(end, now()+20*sec)
		}
	}
}

// recoverForever calls Recover twice a second, as a database may: that must do nothing unless locks have been lost.
func (db *database) recoverForever() {
	for asked, closed := int64(0), false; ; sleep(500 * ms) {
		withClient(func(c *rowlock.Client) {
			if !closed {
				asked = now()
			}
			ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
			defer cancel()
			relocked := false
			err := c.Recover(ctx, func(ctx context.Context) error {
				relocked = true
				return db.relock(ctx, c, asked)
			})
			if closed = err != nil; relocked {
				db.w.logf("  Recover returned %.200v", err)
				db.w.record(Fault{Name: "closed for a recovery", T0: asked, Keeps: 47})
			} else if err == nil {
				db.w.note(158, false, "")
			}
		})
	}
}

// relock is not in the history: the claims of the transaction that was first prepared under each name stand for it.
func (db *database) relock(ctx context.Context, c *rowlock.Client, asked int64) (err error) {
	db.mu.Lock()
	defer db.mu.Unlock()
	closure, anew := Closure{Asked: asked}, 0
	defer func() {
		closure.Reopen, closure.Failed = now(), err != nil
		db.w.logf("  the database has recovered %d transactions, and locked %d anew: %.200v", len(closure.Recovered), anew, err)
		db.w.locked(func() { db.w.rec.Closures = append(db.w.rec.Closures, closure) })
	}()
	for name, rows := range db.undecided {
		if closure.Recovered = append(closure.Recovered, name); *wrong && len(closure.Recovered) == 1 {
			continue
		}
		_, err := c.Relock(ctx, name, func(ctx context.Context, t *rowlock.Txn) error {
			anew++
			for _, q := range rows {
				if _, err := t.Lock(ctx, goTable(q.Table), goModes[q.Mode], goKey(q.Table, q.Keys[0])); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
