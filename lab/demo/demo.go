// Package demo runs one eventful night on a new cluster, and tells a person how it went.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/bench"
	"rowlock/lab/check"
	"rowlock/lab/history"
	"rowlock/lab/local"
	"rowlock/lab/traffic"
	"rowlock/lab/workload"
)

// FullNight is long enough to settle 8M and 3M rows on two cores.
const FullNight = 20 * time.Second

const (
	nodes   = 4
	clients = 3
	tables  = 8
	grace   = 20 * time.Second // after the night, for a failover and what waited for it
)

// DefaultRate is a rate that this machine can carry beside four nodes and the recorder.
func DefaultRate() float64 { return float64(min(750*runtime.GOMAXPROCS(0), 10_000)) }

// A Demo is one night.
type Demo struct {
	Binary   string // the nodes'; by default this program
	Duration time.Duration
	Rate     float64
}

// Run returns nil only if every promise held.
func (d Demo) Run(ctx context.Context, out io.Writer) error {
	if d.Duration < time.Second || !(d.Rate > 0) || math.IsInf(d.Rate, 0) {
		return errors.New("--duration must be at least 1s, and --rate positive")
	}
	dir, err := os.MkdirTemp("", "rowlock-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "night"+history.Suffix)
	missed, err := d.record(ctx, out, filepath.Join(dir, "cluster"), path)
	if ctx.Err() != nil {
		return errors.New("interrupted")
	} else if err != nil {
		return err
	}
	fmt.Fprint(out, "\nChecking all that the clients sent and got back.\n\n")
	events, err := history.Open(path)
	if err != nil {
		return err
	}
	report, err := check.Run(ctx, events, check.Config{})
	if err != nil {
		return err
	}
	report.Verdicts = slices.Delete(report.Verdicts, int(check.KeptPrepared), int(check.KeptPrepared)+1) // the night prepares nothing
	fmt.Fprintln(out, report)
	if err := errors.Join(shortfall(report), missed); err != nil {
		return err
	}
	fmt.Fprintln(out, "Every promise held.")
	return nil
}

// shortfall says why the report does not show that every promise held, if it does not.
func shortfall(report *check.Report) (err error) {
	if !report.Held() {
		return errors.New("a promise was broken")
	}
	for _, v := range report.Verdicts {
		if v.Evidence == 0 {
			err = errors.Join(err, fmt.Errorf("this night did not test that %s, so try a longer one or a higher rate", v.Promise))
		}
	}
	return err
}

// record runs the night into a history. missed is what a planted event should have caused, and did not.
func (d Demo) record(ctx context.Context, out io.Writer, dir, path string) (missed, err error) {
	fmt.Fprintf(out, "Starting %d nodes.\n", nodes)
	startCtx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	cluster, err := local.Start(startCtx, local.Config{Binary: d.Binary, Dir: dir, Nodes: nodes, Budget: keyspace.LeastBudget, Restart: true})
	if err != nil {
		return nil, err
	}
	defer cluster.Stop()
	w, err := history.Create(path, history.Settings{}, history.ThisMachine())
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, w.Close()) }()
	n := &night{cluster: cluster, env: &workload.Env{Seed: rand.Uint64()}, screen: &screen{out: out, settling: make(chan struct{})}}
	for range clients {
		client, err := rowlock.Dial(startCtx, cluster.Seeds())
		if err != nil {
			return nil, err
		}
		recorder := history.NewRecorder(client, w)
		defer recorder.Close()
		n.env.Clients = append(n.env.Clients, recorder)
	}
	if n.runner, err = rowlock.Dial(startCtx, cluster.Seeds()); err != nil {
		return nil, err
	}
	defer n.runner.Close()
	if err := n.findDoomed(startCtx); err != nil {
		return nil, err
	}
	traffic.PlantQueues(ctx, n.env) // the night has such waits only by chance, and the checker needs some
	missed = d.run(ctx, n)
	return errors.Join(missed, n.startedOver), nil
}

func (d Demo) run(ctx context.Context, n *night) error {
	thousands := min(d.Duration.Seconds()/FullNight.Seconds(), 1) * 1000
	big, small := int64(8*thousands)*1000, int64(3*thousands)*1000
	fmt.Fprintf(n.out, "The console is at http://%s/\n\n", n.cluster.Nodes()[(n.doomed+1)%nodes].HTTP)
	fmt.Fprintf(n.out, "For %v, %s short transactions a second run beside settlements of %s and %s rows.\n",
		d.Duration, humanize.Commaf(d.Rate), humanize.Comma(big), humanize.Comma(small))
	fmt.Fprintf(n.out, "The budget is fixed, so a transaction may retain %s entries in a table, plus two.\n\n", humanize.Comma(keyspace.LeastBudget))

	ctx, cancel := context.WithTimeout(ctx, d.Duration+grace)
	defer cancel()
	n.start = clock.Now()
	n.env.Start, n.env.End, n.env.Report = n.start, n.start.Add(d.Duration), n.note
	stop := n.show()
	defer stop()
	var wg sync.WaitGroup
	defer wg.Wait()
	settlements := workload.Settlements(big, small)
	wg.Go(func() { workload.Night(d.Rate, tables).With(settlements...).Run(ctx, n.env) })

	n.await(ctx, d.Duration*2/10)
	yield := make(chan error, 1)
	wg.Go(func() { yield <- n.plantYield(ctx, settlements[0]) })
	n.await(ctx, d.Duration*3/10)
	deadlock := n.plantDeadlock(ctx)
	n.await(ctx, d.Duration*4/10)
	return errors.Join(deadlock, n.killOwner(ctx), <-yield)
}

func took(from, to clock.Time) string { return bench.Latency(float64(to.Sub(from).Microseconds())) }
