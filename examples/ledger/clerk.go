package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"rowlock/examples/ledger/books"
	"rowlock/examples/ledger/twophase"
	"rowlock/pgfence"
)

// A clerk is one application process. It prints a line for each thing that it does, and stops when its input ends.
type clerk struct {
	access
	Number int // clerk 0 settles, and the others transfer
	Night  int // the first that it settles
	trap   atomic.Pointer[trap]
}

// A trap has a clerk signal itself just before a statement. A fault at a random moment would hit the worst ones only now and then.
type trap struct {
	Before string // a part of the statement
	Signal syscall.Signal
}

const (
	clerks   = 4
	clerkEnv = "LEDGER_CLERK"
	// A prepared part is recovered after this long. Any value is safe: a short one rolls back commits that were only slow.
	recoverAfter = time.Second
)

// runIfClerk does not return in a process that the harness has started.
func runIfClerk() {
	if config := os.Getenv(clerkEnv); config != "" {
		var c clerk
		err := json.Unmarshal([]byte(config), &c)
		if err == nil {
			err = c.run(context.Background())
		}
		if err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		os.Exit(0)
	}
}

func (c *clerk) run(ctx context.Context) error {
	l, hangUp, err := c.openLedger(ctx, c.Number, watcher{before: c.spring, after: func(err error) {
		if pgfence.Stale(err) {
			fmt.Println("fenced")
		}
	}})
	if err != nil {
		return err
	}
	defer hangUp()
	if err := l.Recover(ctx); err != nil {
		return err
	}
	servers, err := c.connect(ctx, nil)
	if err != nil {
		return err
	}
	for server := range servers {
		go keepRecovering(ctx, servers, server)
	}
	tellers, open := errgroup.WithContext(ctx)
	open, closeUp := context.WithCancel(open)
	go func() {
		defer closeUp()
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			var t trap
			_ = json.Unmarshal(lines.Bytes(), &t)
			c.trap.Store(&t)
		}
	}()
	fmt.Println("ready")
	if c.Number == 0 {
		return c.settle(ctx, open, l)
	}
	for i := range c.Tellers + c.Late {
		tellers.Go(func() error { return c.tell(ctx, open, l, i >= c.Tellers) })
	}
	return tellers.Wait()
}

func keepRecovering(ctx context.Context, servers twophase.Servers, server int) {
	for range time.Tick(200 * time.Millisecond) {
		// After an error, the next round tries again.
		committed, rolledBack, _ := servers.Recover(ctx, server, recoverAfter)
		printRecovered(committed, rolledBack)
	}
}

func printRecovered(committed, rolledBack int) {
	if committed+rolledBack > 0 {
		fmt.Println("recovered", committed, rolledBack)
	}
}

// settle does one night's settlement after another while open lasts, and at least one.
// After a kill it begins with the night that was under way, which may have committed.
func (c *clerk) settle(ctx, open context.Context, l ledger) error {
	for night := c.Night; night == c.Night || open.Err() == nil; night++ {
		began := time.Now()
		if err := l.Settle(ctx, fmt.Sprint("settlement ", night), c.Settled, interest); err != nil {
			return err
		}
		fmt.Println("settled", int64(time.Since(began)))
		time.Sleep(200 * time.Millisecond)
	}
	return nil
}

// tell does one transfer after another while open lasts. None is cut short, so that its outcome is known.
func (c *clerk) tell(ctx, open context.Context, l ledger, late bool) error {
	var gap time.Duration // between two of its transfers, on average
	if late {
		gap = 100 * time.Millisecond
	} else if c.Rate > 0 {
		gap = time.Duration(float64(c.Tellers*(clerks-1)) / c.Rate * float64(time.Second))
	}
	for due := time.Now(); open.Err() == nil; {
		if gap == 0 || late {
			due = time.Now()
		}
		due = due.Add(mathrand.N(2*gap + 1))
		time.Sleep(time.Until(due))

		first := mathrand.N(c.Busy)
		name, from, to, amount := rand.Text(), c.Settled+1+first, c.Settled+1+(first+1+mathrand.N(c.Busy-1))%c.Busy, 1+mathrand.Int64N(100)
		if late {
			to = 1 + mathrand.N(c.Settled)
		}
		fmt.Println("asked", name, from, to, amount)
		move := l.Transfer
		if mathrand.Float64() < c.Increments {
			move = l.Pay
		}
		if err := move(ctx, name, from, to, amount); err == nil {
			fmt.Println("moved", name, int64(time.Since(due)))
		} else if errors.Is(err, books.ErrFunds) {
			fmt.Println("refused", name)
		} else {
			return err
		}
	}
	return nil
}

func (c *clerk) spring(sql string) {
	if t := c.trap.Load(); t != nil && strings.Contains(sql, t.Before) && c.trap.CompareAndSwap(t, nil) {
		fmt.Println("trapped")
		_ = syscall.Kill(os.Getpid(), t.Signal)
		time.Sleep(50 * time.Millisecond) // the signal takes a moment to reach this thread
	}
}
