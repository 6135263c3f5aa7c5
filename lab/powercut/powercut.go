// Package powercut checks rule 27.3 on machines that somebody else cuts the power of. It runs on one that keeps its own.
// It prepares and releases transactions until the cluster has stopped, and once that is back compares it with what was answered.
package powercut

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"rowlock"
	"rowlock/internal/clock"
)

// Config describes a run.
type Config struct {
	Seeds   []string
	Certs   string
	Cuts    int
	Workers int
	Wait    time.Duration // for the cluster to be back
	Out     io.Writer
}

const (
	tables = 64
	// Each worker keeps so many transactions prepared, and remembers so many that it has released.
	undecided, remembered = 8, 32
	// silence means that the power is gone. A failover takes less.
	silence = 3 * time.Second
)

// A payment has one key, its number, in two tables.
type payment struct {
	number int64
	name   string
	id     rowlock.TxnID
	state  state
}

type state uint8

const (
	inDoubt state = iota // its Prepare or its Release has had no answer
	prepared
	released
)

func (p *payment) tables() []rowlock.Table {
	return []rowlock.Table{rowlock.Table(p.number % tables), rowlock.Table(p.number / tables % tables)}
}

// A round is the load until one cut, and the check after it.
type round struct {
	Config
	name     string
	numbers  atomic.Int64
	answered atomic.Int64 // a clock.Time

	mu       sync.Mutex
	payments []*payment
	fences   [tables]int64 // the highest
}

// Run returns nil if after each cut every prepared transaction was back, no released one was, and fences had risen.
func Run(ctx context.Context, cfg Config) error {
	for cut := 1; cut <= cfg.Cuts; cut++ {
		r := &round{Config: cfg, name: rand.Text()}
		if err := r.load(ctx); err != nil {
			return err
		}
		if err := r.check(ctx); err != nil {
			return fmt.Errorf("after cut %d: %w", cut, err)
		}
	}
	return nil
}

// dial waits for a cluster that is down.
func (r *round) dial(ctx context.Context) (*rowlock.Client, error) {
	for {
		brief, cancel := context.WithTimeout(ctx, time.Second)
		c, err := rowlock.Dial(brief, r.Seeds, rowlock.WithCerts(r.Certs))
		if cancel(); err == nil || clock.Sleep(ctx, 50*time.Millisecond) != nil {
			return c, err
		}
	}
}

func (r *round) load(ctx context.Context) error {
	c, err := r.dial(ctx)
	if err != nil {
		return err
	}
	loading, stop := context.WithCancel(ctx)
	var workers sync.WaitGroup
	for range r.Workers {
		workers.Go(func() { r.work(loading, c) })
	}
	for r.answered.Load() == 0 && clock.Sleep(ctx, 10*time.Millisecond) == nil {
	}
	fmt.Fprintln(r.Out, "payments are being prepared: cut the power")
	for clock.Now().Sub(clock.Time(r.answered.Load())) < silence && clock.Sleep(ctx, 10*time.Millisecond) == nil {
	}
	stop()
	c.Close() // it leaves what is prepared
	workers.Wait()
	return ctx.Err()
}

func (r *round) work(ctx context.Context, c *rowlock.Client) {
	type open struct {
		*payment
		txn *rowlock.Txn
	}
	var latest []open // released, and then undecided
	for ctx.Err() == nil {
		p, txn := &payment{number: r.numbers.Add(1)}, c.Begin()
		if !r.lock(ctx, p, txn) {
			_ = txn.Release(ctx) // it is not prepared, so at worst its lease ends it
			continue
		}
		p.name, p.id = fmt.Sprint(r.name, "-", p.number), txn.ID()
		if txn.Prepare(ctx, p.name) == nil {
			p.state = prepared
			r.answered.Store(int64(clock.Now()))
		}
		if latest = append(latest, open{p, txn}); len(latest) > undecided && ctx.Err() == nil {
			decided := latest[len(latest)-1-undecided]
			if decided.state = inDoubt; decided.txn.Release(ctx) == nil {
				decided.state = released
			}
		}
		if len(latest) > undecided+remembered && latest[0].state == released {
			latest = latest[1:]
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, o := range latest {
		r.payments = append(r.payments, o.payment)
	}
}

func (r *round) lock(ctx context.Context, p *payment, txn *rowlock.Txn) bool {
	for _, table := range p.tables() {
		grant, err := txn.Lock(ctx, table, rowlock.Exclusive, r.key(p))
		if err != nil {
			return false
		}
		r.mu.Lock()
		r.fences[table] = max(r.fences[table], grant.Fence)
		r.mu.Unlock()
	}
	return true
}

func (r *round) key(p *payment) rowlock.Key { return rowlock.Bytes(fmt.Append(nil, r.name, p.number)) }

func (r *round) check(ctx context.Context) error {
	fmt.Fprintf(r.Out, "the cluster has stopped after %d payments\n", r.numbers.Load())
	waiting, cancel := context.WithTimeout(ctx, r.Wait)
	defer cancel()
	c, err := r.dial(waiting)
	if err != nil {
		return fmt.Errorf("the cluster is not back: %w", err)
	}
	defer c.Close()
	if err := r.checkFences(waiting, c); err != nil {
		return err
	}
	fmt.Fprintf(r.Out, "every table grants again at %s, with higher fences\n", time.Now().UTC().Format("15:04:05.000"))
	var counts, wrong [released + 1]atomic.Int64
	var checks errgroup.Group
	checks.SetLimit(1000) // an Attach can wait for most of a second
	for _, p := range r.payments {
		checks.Go(func() error {
			err := r.checkPayment(ctx, c, p)
			if counts[p.state].Add(1); err != nil {
				wrong[p.state].Add(1)
			}
			return err
		})
	}
	err = checks.Wait()
	fmt.Fprintf(r.Out, "%d of %d prepared payments are lost, and %d of %d released ones are back; %d had no answer\n",
		wrong[prepared].Load(), counts[prepared].Load(), wrong[released].Load(), counts[released].Load(), counts[inDoubt].Load())
	return err
}

func (r *round) checkFences(ctx context.Context, c *rowlock.Client) error {
	for table, before := range r.fences {
		var grant rowlock.Grant
		if err := c.Run(ctx, func(ctx context.Context, txn *rowlock.Txn) (err error) {
			grant, err = txn.Lock(ctx, rowlock.Table(table), rowlock.Exclusive, rowlock.Int(0))
			return err
		}); err != nil {
			return fmt.Errorf("table %d is not back: %w", table, err)
		} else if grant.Fence <= before {
			return fmt.Errorf("table %d has the fence %d, after %d", table, grant.Fence, before)
		}
	}
	return nil
}

// checkPayment also releases what it finds.
func (r *round) checkPayment(ctx context.Context, c *rowlock.Client, p *payment) error {
	for _, table := range p.tables() {
		var isFree bool
		if err := c.Run(ctx, func(ctx context.Context, rival *rowlock.Txn) error {
			_, err := rival.TryLock(ctx, table, rowlock.Exclusive, r.key(p))
			if isFree = err == nil; errors.Is(err, rowlock.ErrConflict) {
				return nil
			}
			return err
		}); err != nil {
			return err
		} else if p.state == prepared && isFree {
			return fmt.Errorf("a rival is granted a key of %s, which is prepared", p.name)
		} else if p.state == released && !isFree {
			return fmt.Errorf("%s was released, and blocks a rival", p.name)
		}
	}
	txn, err := c.Attach(ctx, p.name)
	switch {
	case p.state == prepared && (err != nil || txn.ID() != p.id):
		return fmt.Errorf("%s is prepared, and its Attach ends with: %w", p.name, err)
	case p.state == released && !errors.Is(err, rowlock.ErrNotFound):
		return fmt.Errorf("%s was released, and its Attach ends with: %w", p.name, err)
	case err == nil:
		return txn.Release(ctx)
	}
	return nil
}
