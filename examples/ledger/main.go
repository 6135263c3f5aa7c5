// Command ledger runs package books on a real PostgreSQL and a real cluster, in several processes. It kills the
// owner of the accounts and pauses the processes, and then audits every account. This package is only the harness.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

// A scenario is one run.
type scenario struct {
	Settled int64  // how many accounts the settlement pays
	Kills   int    // of the node that owns the accounts
	Pauses  int    // of a process, for longer than its lease
	Without string // "locks" or "fences", to see what they are for
}

func main() {
	runIfClerk()
	var s scenario
	flag.Int64Var(&s.Settled, "rows", 2_000_000, "how many accounts the settlement updates")
	flag.IntVar(&s.Kills, "kills", 2, "how often to kill the node that owns the accounts")
	flag.IntVar(&s.Pauses, "pauses", 4, "how often to pause a process past its lease, just before it writes")
	flag.StringVar(&s.Without, "without", "", `"locks" or "fences": leave them out, and lose money`)
	flag.Parse()
	if s.Settled < 1 || flag.NArg() > 0 || s.Without != "" && s.Without != "locks" && s.Without != "fences" {
		flag.Usage()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if r, err := run(ctx, s, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "ledger:", err)
		os.Exit(2)
	} else if r.wrong > 0 {
		os.Exit(1)
	}
}
