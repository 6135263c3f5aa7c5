// Package traffic is what a recorded client runs while faults are injected: the ledger's ordinary work, and beside it
// small workloads that make sure that each promise is put to the test.
package traffic

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"rowlock"
	"rowlock/internal/client/driver"
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/api"
	"rowlock/lab/history"
	"rowlock/lab/workload"
)

const (
	ms          = time.Millisecond
	nightLength = 30 * time.Second
	// Patience is how long after its night a transaction may still be open.
	Patience = 15 * time.Second
)

// A Client is one client process's share of the load.
type Client struct {
	Seeds       []string
	Seed        uint64
	Part, Parts int
	Rate        float64 // of short transactions, for all parts together; the other workloads scale with it
	Duration    time.Duration
	Budget      int // the cluster's
	Tables      int // of the short transactions
	Shards      int // the cluster's, to add traffic on sharded tables; or zero for none
	// With hundreds of parts, a set of traps for each would be a far heavier load than Rate says.
	NoTraps    bool // this part runs none of the workloads in traps.go and queues.go
	OneSettler bool // part 0 runs both settlements, and not one each with part 1
	Options    ClientOptions
	Varied     bool // transactions draw their options, and some release without asking whether they still have their locks
	Retry      bool // short transactions and transfers go through Run, and not by Begin
	Rough      bool // as in the benchmark rough-night: tables in any order, and waiters that hold daytime keys
	Audit      Audit
	Path       string
	Reference  *history.Reference
}

// Progress is what a client process has done since it last said.
type Progress struct {
	Committed  int            `json:"committed"` // bystanders
	Failed     map[string]int `json:"failed,omitempty"`
	Settled    int            `json:"settled,omitempty"`  // whole settlements
	Prepared   int            `json:"prepared,omitempty"` // calls to Prepare that have returned nil
	Goroutines int            `json:"goroutines"`
	LiveHeap   int64          `json:"live_heap"`
	Idle       bool           `json:"idle,omitempty"` // the last line: all has ended, and the clients are still open
	Left       int            `json:"left,omitempty"` // the transactions that they still have once all has ended
}

// Prepare gives a cluster's tables the limits that the Settings of its traffic name, half of them through the Go client.
// certs is an admin's folder, or empty.
func Prepare(ctx context.Context, certs, addr string, settings history.Settings) error {
	admin, err := api.NewClient(certs)
	if err != nil {
		return err
	}
	client, err := rowlock.Dial(ctx, []string{addr}, rowlock.WithCerts(certs))
	if err != nil {
		return err
	}
	defer client.Close()
	for table, limits := range settings.Tables {
		wanted := rowlock.TableSettings{Budget: limits.Budget, Adaptive: limits.Adaptive, ExactLimit: limits.ExactLimit}
		if limits.KeepsGaps {
			wanted.Policy = "keep-gaps"
		}
		for try := 1; ; try++ {
			if rand.IntN(2) == 0 {
				err = client.SetTable(ctx, table, wanted)
			} else {
				_, err = admin.SetTable(ctx, addr, api.TableChange{Table: table.String(), Budget: &wanted.Budget, Adaptive: &wanted.Adaptive,
					ExactLimit: &wanted.ExactLimit, Policy: &wanted.Policy})
			}
			if err == nil {
				break
			}
			if try == 3 || !workload.Sleep(ctx, time.Second) {
				return fmt.Errorf("setting the limits of table %v: %w", table, err)
			}
		}
	}
	time.Sleep(500 * time.Millisecond) // owners learn of it by a watch
	return nil
}

// Settings are what t takes its cluster to be set to. See Prepare.
func (t Client) Settings() history.Settings {
	if t.Audit.On {
		return auditSettings()
	}
	s := history.Settings{Shards: t.Shards, Default: history.Limits{Budget: t.Budget}, Tables: map[keyspace.Table]history.Limits{}}
	for i := range keyspace.Table(tangledTables + mixedTables) {
		s.Tables[firstTangled+i] = history.Limits{Budget: tangledBudget, ExactLimit: tangledBudget}
	}
	for _, settlement := range workload.Settlements(1, 1) { // the cluster's own may be adaptive
		s.Tables[settlement.Table] = history.Limits{Budget: s.Of(settlement.Table).Budget}
	}
	adaptSprawled(s)
	return s
}

func (t Client) log() undecidedLog { return logBeside(filepath.Dir(t.Path)) }

// Record runs the traffic, writes its history, and prints a Progress as a line of JSON each second.
func (t Client) Record(ctx context.Context, progress io.Writer) (err error) {
	end := clock.Now().Add(t.Duration)
	out, err := history.Create(t.Path, t.Settings(), t.Reference)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	out.Add(&history.Event{Kind: history.Tick, Host: int32(t.Part) + 1, Lease: t.Options.Lease})
	tally := &tally{out: json.NewEncoder(progress)}
	if t.Audit.On {
		ctx, cancel := context.WithTimeout(ctx, t.Duration)
		defer cancel()
		tally.printDuring(func() { err = t.audit(ctx, out, tally) })
		tally.print(false)
		return err
	}
	env := workload.Env{Seed: t.Seed, Part: t.Part, Parts: t.Parts, Report: tally.add}
	var shards int
	var clients []*rowlock.Client
	for range 2 { // so that a ring spans clients
		client, err := dial(ctx, t.Seeds, end.Add(Patience), t.Options.list()...)
		if err != nil {
			return err
		}
		recorder := history.NewRecorder(client, out)
		defer recorder.Close()
		if t.Varied {
			recorder.MoreOptions = drawTxnOptions
		}
		shards, clients = client.Shards(), append(clients, client)
		if t.Retry {
			env.Clients = append(env.Clients, history.Retrier{Recorder: recorder})
		} else {
			env.Clients = append(env.Clients, recorder)
		}
	}
	if t.Shards != 0 && t.Shards != shards {
		return fmt.Errorf("the cluster has %d shards, not %d", shards, t.Shards)
	}
	tally.printDuring(func() { t.nights(ctx, env, end, shards, out, tally) })
	tally.countLeft(clients...)
	runtime.GC()
	runtime.GC() // the first only sets aside what is in the pools
	tally.print(true)
	return nil
}

// countLeft gives the releases that go on in the background time to end. It must come before Close, which would release what has leaked.
func (t *tally) countLeft(clients ...*rowlock.Client) {
	txns, until := 0, clock.Now().Add(Patience)
	for _, client := range clients {
		drivers := driver.UnwrapClient(client)
		for drivers.Open() > 0 && clock.Now() < until {
			time.Sleep(10 * ms)
		}
		txns += drivers.Open()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.Left = txns
}

// dial keeps trying, as a fault may be in force.
func dial(ctx context.Context, seeds []string, until clock.Time, options ...rowlock.Option) (*rowlock.Client, error) {
	for {
		attempt, cancel := context.WithTimeout(ctx, 2*time.Second)
		client, err := rowlock.Dial(attempt, seeds, options...)
		cancel()
		if err == nil || ctx.Err() != nil || clock.Now() > until {
			return client, err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// nights starts each night on time, while the last transactions of the one before finish.
func (t Client) nights(ctx context.Context, env workload.Env, end clock.Time, shards int, out *history.Writer, tally *tally) {
	var all sync.WaitGroup
	for start := clock.Now(); start < end && ctx.Err() == nil; start = start.Add(nightLength) {
		env.Start, env.End, env.Seed = start, min(start.Add(nightLength), end), keyspace.Mix(env.Seed)
		night := env
		load := t.load(night.End.Sub(start), shards, out, tally)
		all.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, night.End.Sub(clock.Now())+Patience)
			defer cancel()
			load.Run(ctx, &night)
		})
		workload.Sleep(ctx, night.End.Sub(clock.Now()))
	}
	all.Wait()
}

func (t Client) load(length time.Duration, shards int, out *history.Writer, tally *tally) workload.Workload {
	// At 40,000 a second, a whole night settles 4 and 3 million rows.
	shorts := t.Rate * length.Seconds()
	settlements := workload.Settlements(1+int64(shorts/0.3), 1+int64(shorts/0.4))
	for i := range settlements {
		settlements[i].OnFirstPart = t.OneSettler
	}
	night := workload.Night(t.Rate, t.Tables)
	night.Retry = t.Retry
	if t.Rough {
		night.AnyOrder, night.Inside, night.OneIn, night.RetryWaiters = true, 0, 1000, t.Retry
	}
	load := workload.Together{
		night.With(settlements...),
		workload.Rings{Rate: 10 + t.Rate/1000, MinSize: 2, MaxSize: 8, Stagger: 100 * time.Millisecond},
		workload.Bank{Rate: 50 + t.Rate/50, Accounts: 100 + int(t.Rate/4)},
	}
	callers := 4 + int(t.Rate/1000)/max(t.Parts, 1)
	if !t.NoTraps {
		load = append(load, relay{shards, t.Varied}, handover{lanes: 2}, tangle{callers}, mixedTangle{callers, t.Shards != 0}, tableLocks{t.Shards != 0}, queues{},
			sprawl{}, durables{lanes: 2}, preparer{t.Seeds, t.Options.list(), new(network), out, t.log(), tally})
	}
	if !t.NoTraps && t.Varied {
		load = append(load, sharer{t.Seeds, t.Options.list(), new(network)})
	}
	if t.Shards != 0 {
		spread := workload.Day(t.Rate/20, t.Tables)
		spread.Sharded = true
		load = append(load, spread)
		if !t.NoTraps {
			load = append(load, shardedTangle{2 * callers})
		}
	}
	return load
}

type tally struct {
	out *json.Encoder
	mu  sync.Mutex
	Progress
}

func (t *tally) add(o workload.Outcome) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case o.Class == workload.Settling && o.Err == nil:
		t.Settled++
	case o.Class != workload.Bystander:
	case o.Err == nil:
		t.Committed++
	default:
		if t.Failed == nil {
			t.Failed = map[string]int{}
		}
		t.Failed[history.OutcomeOf(o.Err).String()]++
	}
}

func (t *tally) notePrepared() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.Prepared++
}

// printDuring prints once a second, until work returns.
func (t *tally) printDuring(work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ticks:
			t.print(false)
		case <-done:
			return
		}
	}
}

func (t *tally) print(idle bool) {
	t.mu.Lock()
	p := t.Progress
	t.Progress = Progress{}
	t.mu.Unlock()
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(heap)
	p.Goroutines, p.LiveHeap, p.Idle = runtime.NumGoroutine(), int64(heap[0].Value.Uint64()), idle
	_ = t.out.Encode(p) // the history is what counts
}
