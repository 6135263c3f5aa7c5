package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"rowlock"
	"rowlock/examples/ledger/books"
)

// A clerk is one application process. It prints a line for each thing that it has done, and stops when its input ends.
type clerk struct {
	scenario
	Seeds   []string
	URL     string
	Number  int // clerk 0 settles, and the others transfer
	pauseIt chan os.Signal
}

const clerkEnv = "LEDGER_CLERK"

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
	c.pauseIt = make(chan os.Signal, 1)
	signal.Notify(c.pauseIt, syscall.SIGUSR1)
	config, err := pgxpool.ParseConfig(c.URL)
	if err != nil {
		return err
	}
	config.ConnConfig.Tracer = c
	b := books.Books{Table: accounts}
	if b.DB, err = pgxpool.NewWithConfig(ctx, config); err != nil {
		return err
	}
	if b.Locks, err = rowlock.Dial(ctx, c.Seeds); err != nil {
		return err
	}
	defer b.Locks.Close()
	if c.Without == "locks" {
		b.Table += rowlock.Table(c.Number) // a table of its own, where its locks keep no other process out
	}
	fmt.Println("ready")
	if c.Number == 0 {
		return b.Settle(ctx, c.Settled, interest)
	}
	open, closeUp := context.WithCancel(ctx)
	errs := make([]error, 2)
	var tellers sync.WaitGroup
	for i := range errs {
		tellers.Go(func() {
			for open.Err() == nil && errs[i] == nil {
				errs[i] = c.transfer(ctx, b) // not cut short, so that its outcome is known
			}
		})
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	closeUp()
	tellers.Wait()
	return errors.Join(errs...)
}

// transfer is mostly between two busy accounts, and sometimes to one that the settlement covers.
func (c *clerk) transfer(ctx context.Context, b books.Books) error {
	from, to, amount := c.Settled+1+rand.Int64N(busy), c.Settled+1+rand.Int64N(busy), 1+rand.Int64N(100)
	if rand.N(100) == 0 {
		to = 1 + rand.Int64N(c.Settled)
	}
	err := b.Transfer(ctx, from, to, amount, rowlock.WithLockTimeout(50*time.Millisecond))
	if err == nil {
		fmt.Println("moved", from, to, amount)
	} else if !errors.Is(err, rowlock.ErrTimeout) && !errors.Is(err, books.ErrFunds) {
		return err
	}
	return nil
}

// TraceQueryStart stops the process, when asked to, at the worst moment: just before a write, which for a transfer is after Validate.
// A pause at a random moment would hit that only now and then.
func (c *clerk) TraceQueryStart(ctx context.Context, _ *pgx.Conn, q pgx.TraceQueryStartData) context.Context {
	if strings.Contains(q.SQL, "set balance") {
		select {
		case <-c.pauseIt:
			fmt.Println("paused")
			_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
			time.Sleep(50 * time.Millisecond) // the signal takes a moment to reach this thread
		default:
		}
	}
	return ctx
}

// TraceQueryEnd reports the statements that the trigger refuses.
func (c *clerk) TraceQueryEnd(_ context.Context, _ *pgx.Conn, q pgx.TraceQueryEndData) {
	if e, ok := errors.AsType[*pgconn.PgError](q.Err); ok && e.Code == "40001" {
		fmt.Println("fenced")
	}
}
