// Command ledger runs package books on three real PostgreSQL servers and a real cluster, in several processes. It kills
// and pauses all of those, and then audits every account. This package is only the harness.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"
)

// A scenario is one run.
type scenario struct {
	Settled     int64         // how many accounts the settlement pays
	Busy        int64         // the accounts above those, between which most transfers go
	Tellers     int           // in each process that transfers
	Late        int           // further tellers in each, who pay from a busy account into a settled one
	Rate        float64       // transfers a second in all, or 0 for as many as the tellers can do
	Increments  float64       // the share of them whose credit is locked in Increment
	Duration    time.Duration // the least time for which they transfer
	Faults      []string      // names from faults.go, in order
	Without     string        // "rowlock", "locks" or "fences", to see what they are for
	LockTimeout time.Duration // PostgreSQL's, without rowlock
}

var defaults = scenario{Settled: 1_000_000, Busy: 100, Tellers: 4, Late: 1, Duration: time.Second, LockTimeout: 2 * time.Second}

func main() {
	runIfClerk()
	s := defaults
	flag.Int64Var(&s.Settled, "rows", s.Settled, "how many accounts the settlement updates")
	flag.Int64Var(&s.Busy, "busy", s.Busy, "between how many other accounts the transfers go")
	flag.IntVar(&s.Tellers, "tellers", s.Tellers, "how many transfers each of three processes has under way")
	flag.IntVar(&s.Late, "late", s.Late, "how many more it has under way into accounts of the settlement")
	flag.Float64Var(&s.Rate, "rate", 0, "transfers a second, each timed from when it was due (default: as many as possible)")
	flag.Float64Var(&s.Increments, "increments", 0, "the share of transfers that credit without reading, in the mode Increment")
	flag.DurationVar(&s.Duration, "duration", s.Duration, "transfer for at least this long, and until the faults are over and a settlement has committed")
	rounds := flag.Int("faults", 1, "how often to do each kind of harm")
	flag.StringVar(&s.Without, "without", "", `"rowlock": use PostgreSQL's own row locks; "locks" or "fences": leave them out, and lose money`)
	flag.DurationVar(&s.LockTimeout, "lock-timeout", s.LockTimeout, "PostgreSQL's lock_timeout, without rowlock")
	deadlock := flag.Bool("deadlock", false, "only show one deadlock across two servers, without rowlock and with it")
	flag.Parse()
	if s.Settled < 1 || s.Busy < 2 || s.Tellers < 1 || s.Increments < 0 || s.Increments > 1 || *rounds < 0 || flag.NArg() > 0 || !slices.Contains([]string{"", "rowlock", "locks", "fences"}, s.Without) {
		flag.Usage()
		os.Exit(2)
	}
	s.Faults = slices.Repeat(everyFault, *rounds)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var r report
	var err error
	if *deadlock {
		_, without := showDeadlock(ctx, "rowlock", s.LockTimeout, os.Stdout)
		_, with := showDeadlock(ctx, "", 0, os.Stdout)
		err = errors.Join(without, with)
	} else {
		r, err = run(ctx, s, os.Stdout)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "ledger:", err)
		os.Exit(2)
	} else if !r.balanced() {
		os.Exit(1)
	}
}
