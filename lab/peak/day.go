// Package peak is the ledger's peak day: a workload that generators on several machines run together and record, and the verdict on it.
// Its faults come from outside.
package peak

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
	"rowlock/lab/workload"
)

const (
	// commitLimit is how long after it was due a bystander of a live client must have committed.
	commitLimit = 3 * time.Second
	// patience is how long after the day a transaction may still be open.
	patience = 15 * time.Second
	// feeDeadline is when a payment gives up on the hot account. Without one its queue would grow all day.
	feeDeadline = 5 * time.Second
	// dawn names the event by which a history says when the day began.
	dawn = "the peak day"
)

// A Day is what all generators are given alike. Its rates and counts are for all of them together.
type Day struct {
	Start            time.Time
	WarmUp, Duration time.Duration
	Seed             uint64
	Parts, Clients   int
	Budget           int // the cluster's

	Rate               float64
	Tables             int
	TableSkew, KeySkew float64
	LockAll            bool
	Settlements        int
	Rows               int64   // of each
	Fees               float64 // payments a second that lock daytime rows, and then the hot account
	Rings              float64 // planted deadlocks a second
}

func (d Day) short(rate float64) workload.Short {
	s := workload.Night(rate, d.Tables)
	s.TableSkew, s.KeySkew, s.AtOnce, s.Retry = d.TableSkew, d.KeySkew, d.LockAll, true
	return s
}

func (d Day) load() workload.Workload {
	return workload.Together{
		d.short(d.Rate).With(workload.Settlements(slices.Repeat([]int64{d.Rows}, d.Settlements)...)...),
		workload.Payments{Short: d.short(0), Fees: d.Fees, FeeCall: workload.AfterRows, Deadline: feeDeadline},
		workload.Rings{Rate: d.Rings, MinSize: 2, MaxSize: 8, Stagger: 100 * time.Millisecond},
	}
}

// A Generator is one process's share of a Day.
type Generator struct {
	Day
	Part      int
	Zone      string
	Seeds     []string
	Certs     string
	Dir       string // for its history and its tally
	Reference *history.Reference
}

func (g Generator) path(suffix string) string {
	return filepath.Join(g.Dir, fmt.Sprint("generator-", g.Part, suffix))
}

// Run runs g's share of the day, and writes its two files.
func (g Generator) Run(ctx context.Context) (err error) {
	if g.Part < 0 || g.Part >= g.Parts || g.Clients < g.Parts || g.Duration < time.Second || g.Rows < 1 || g.Tables < 1 || g.Settlements < 0 ||
		min(g.TableSkew, g.KeySkew) < 0 || max(g.TableSkew, g.KeySkew) >= 1 {
		return errors.New("a day takes a part below the number of parts, a client for each, skews from 0 to below 1, and at least a second, a table and a row")
	}
	if err := os.MkdirAll(g.Dir, 0o755); err != nil {
		return err
	}
	out, err := history.Create(g.path(history.Suffix), history.Settings{Default: history.Limits{Budget: g.Budget}}, g.Reference)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	out.Add(&history.Event{Kind: history.Tick, Host: int32(g.Part) + 1})

	start := clock.Now().Add(time.Until(g.Start))
	tally := newTally(g, start)
	env := workload.Env{Seed: g.Seed, Part: g.Part, Parts: g.Parts, Start: start, End: start.Add(g.Duration), Report: tally.add}
	dialling, cancel := context.WithDeadline(ctx, g.Start.Add(g.Duration+patience)) // one that is merely late shows as lag
	defer cancel()
	for i := g.Part; i < g.Clients; i += g.Parts {
		client, err := rowlock.Dial(dialling, g.Seeds, rowlock.WithCerts(g.Certs))
		if err != nil {
			return fmt.Errorf("connecting client %d: %w", i, err)
		}
		recorder := history.NewRecorder(client, out)
		defer recorder.Close()
		env.Clients = append(env.Clients, history.Retrier{Recorder: recorder})
	}
	g.play(ctx, env, out)
	return errors.Join(ctx.Err(), tally.save(g.path(tallySuffix)))
}

// play begins with a warm-up at a quarter of the rate, in which the clients connect to the owners. That is recorded, but not tallied.
func (g Generator) play(ctx context.Context, day workload.Env, out *history.Writer) {
	ctx, cancel := context.WithTimeout(ctx, day.End.Sub(clock.Now())+patience)
	defer cancel()
	warmUp := day
	warmUp.Seed, warmUp.Start, warmUp.End, warmUp.Report = keyspace.Mix(day.Seed), day.Start.Add(-g.WarmUp), day.Start, nil
	var all sync.WaitGroup
	all.Go(func() { g.short(g.Rate/4).Run(ctx, &warmUp) })
	all.Go(func() { g.load().Run(ctx, &day) })
	if workload.Sleep(ctx, day.Start.Sub(clock.Now())) {
		out.AddSince(&history.Event{Kind: history.Played, Note: dawn}, day.Start)
	}
	all.Wait()
}
