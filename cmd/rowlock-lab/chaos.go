package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/chaos"
	"rowlock/lab/history"
	"rowlock/lab/peak"
	"rowlock/lab/traffic"
)

const runUsage = "put the short transactions through Run, which yields and retries"

const zonesUsage = "zones; 3 or more add the faults that lose a zone or a coordinator"

func init() {
	var cfg chaos.Config
	cmd := scriptCommand(&cfg, func(ctx context.Context) (verdict, error) {
		cfg.Seed = cmp.Or(cfg.Seed, uint64(rand.Uint32()))
		cfg.Clients = cmp.Or(cfg.Clients, max(3, int(cfg.Rate/10_000)))
		fmt.Fprintln(cfg.Live, "seed", cfg.Seed)
		return chaos.Run(ctx, cfg)
	})
	cmd.Use, cmd.Short = "chaos", "Run real nodes and clients under seeded faults, and check every promise"
	cmd.Long = "Starts a cluster and client processes that run night, rings and bank, injects faults drawn from a seed, and\n" +
		"checks the clients' history as it grows. Exits 0 only if every promise held and the cluster recovered with\n" +
		"nothing left over. A failed run keeps its folder. The history takes about 7 MB for each 40,000 transactions.\n\n" +
		"Faults: " + strings.Join(chaos.Kinds(), ", ") + "."
	cmd.Example = "  rowlock-lab chaos\n  rowlock-lab chaos --faults 1000 --gap 1500ms    # a soak of half an hour"
	f := cmd.Flags()
	f.Uint64Var(&cfg.Seed, "seed", 0, "of the faults and the traffic (default: a new one)")
	f.IntVar(&cfg.Faults, "faults", 30, "how many faults")
	f.DurationVar(&cfg.Gap, "gap", 1800*time.Millisecond, "the mean time between faults")
	f.StringSliceVar(&cfg.Kinds, "kinds", nil, "only these faults")
	f.Float64Var(&cfg.Rate, "rate", 4000, "short transactions a second")
	f.DurationVar(&cfg.Stalls, "stalls", 0, "how much longer than 2 s a deadlock may stand because this machine is overloaded")
	f.IntVar(&cfg.Nodes, "nodes", 7, "node processes")
	f.IntVar(&cfg.Zones, "zones", 0, zonesUsage)
	f.IntVar(&cfg.Clients, "clients", 0, "client processes (default: one for each 10,000 transactions a second, and at least 3)")
	f.IntVar(&cfg.Shards, "shards", 64, "shards")
	f.DurationVar(&cfg.Lease, "cluster-lease", 0, "the cluster's lease at first (default: the seed's choice)")
	// --sharded and --run check more of the system, by a gain that was not measured. They are off so that a seed keeps its workload.
	// Turn them on after a change to sharded tables, or to yields and retries (journal/checking-histories.md).
	f.BoolVar(&cfg.Sharded, "sharded", false, "add traffic on sharded tables")
	f.BoolVar(&cfg.Varied, "varied", true, "draw the leases, TLS and the other options of clients and transactions; false leaves the defaults")
	f.BoolVar(&cfg.Crowd, "crowd", false, "add so many thin clients that two owners take relays (default: the seed's choice)")
	f.BoolVar(&cfg.Retry, "run", false, runUsage)
	f.IntVar(&cfg.Budget, "budget", keyspace.LeastBudget, "the cluster's budget")
	cmd.AddCommand(recordCommand(), clockCommand(), faultCommand(), auditCommand(), floodCommand(), failoverCommand(), rollingCommand(), zoneCommand(), stopwatchCommand())
	root.AddCommand(cmd)
}

// scriptCommand returns a command that fills in cfg's binaries and folder, and prints run's verdict.
// Unless the user named a folder, run gets one that is kept only if something went wrong.
func scriptCommand(cfg *chaos.Config, run func(context.Context) (verdict, error)) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		rowlock, remove, err := findRowlock(cmd)
		if err != nil {
			return err
		}
		defer remove()
		cfg.Binary, cfg.Lab, cfg.Live = rowlock, self, cmd.ErrOrStderr()
		scratch := cfg.Dir == ""
		if scratch {
			if cfg.Dir, err = os.MkdirTemp("", "rowlock-chaos-"); err != nil {
				return err
			}
		}
		v, err := run(cmd.Context())
		if err == nil {
			err = printVerdict(cmd, asJSON, v)
		}
		if err != nil && cmd.Context().Err() == nil {
			return fmt.Errorf("%w (the logs and the history are in %s)", err, cfg.Dir)
		}
		if scratch {
			err = cmp.Or(err, os.RemoveAll(cfg.Dir))
		}
		return err
	}}
	cmd.Flags().StringVar(&cfg.Dir, "dir", "", "keep the nodes' folders, their logs and the history in this new folder")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	rowlockFlag(cmd)
	return cmd
}

func recordCommand() *cobra.Command {
	var t traffic.Client
	var clockAddr string
	var prepared bool
	cmd := &cobra.Command{
		Use:   "record --addr ADDR --out FILE" + history.Suffix,
		Short: "Run one client's share of the traffic against a running cluster, and record it",
		Long: "For a cluster whose faults come from outside. Start `rowlock-lab chaos clock` on a machine that stays up, and this\n" +
			"on each client machine, with the same --seed, --parts, --rate and --clock. Then gather the files and run\n" +
			"`rowlock-lab check`. Nobody else may use the cluster meanwhile. It sets a small budget on 16 tables from 1048576 up.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if t.Part < 0 || t.Part >= t.Parts || !strings.HasSuffix(t.Path, history.Suffix) {
				return fmt.Errorf("--part must be from 0 to --parts less 1, and --out must end in %s", history.Suffix)
			}
			var err error
			if t.Reference, err = reference(clockAddr); err != nil {
				return err
			}
			t.Audit.Faults, t.Audit.Watch = cmd.InOrStdin(), clockAddr != ""
			if !prepared {
				if err := traffic.Prepare(cmd.Context(), "", t.Seeds[0], t.Settings()); err != nil {
					return err
				}
			}
			return t.Record(cmd.Context(), cmd.OutOrStdout())
		},
	}
	f := cmd.Flags()
	f.StringSliceVar(&t.Seeds, "addr", nil, "host:port of some nodes")
	f.StringVar(&t.Path, "out", "", "the new history file")
	f.StringVar(&clockAddr, "clock", "", "host:port of the reference clock (default: all clients are on this machine)")
	f.Uint64Var(&t.Seed, "seed", 1, "of the traffic")
	f.IntVar(&t.Part, "part", 0, "which client this is, from 0")
	f.IntVar(&t.Parts, "parts", 1, "how many clients there are")
	f.Float64Var(&t.Rate, "rate", 4000, "short transactions a second, of all clients together")
	f.DurationVar(&t.Duration, "duration", time.Minute, "how long to begin transactions")
	f.IntVar(&t.Budget, "budget", keyspace.LeastBudget, "the cluster's budget")
	f.IntVar(&t.Tables, "tables", 8, "tables of the short transactions")
	f.IntVar(&t.Shards, "shards", 0, "the cluster's shards, to add traffic on sharded tables; give it to every client or none")
	f.BoolVar(&t.NoTraps, "no-traps", false, "leave out the workloads that crowd a few keys; give it to all but about eight clients")
	f.BoolVar(&t.OneSettler, "one-settler", false, "client 0 runs both settlements; give it to every client")
	f.DurationVar(&t.Options.Lease, "lease", 0, "the clients' lease, of at most 6 s (default: the client's own)")
	f.BoolVar(&t.Options.Dialer, "dialer", false, "connect through a dialer of the caller's own")
	f.StringVar(&t.Options.Certs, "certs", "", "the folder of a client's certificate; it needs --prepared")
	f.BoolVar(&t.Varied, "varied", false, "draw each transaction's options")
	f.BoolVar(&t.Retry, "run", false, runUsage)
	f.BoolVar(&t.Rough, "rough", false, "lock as rough-night does: tables in any order, and one transaction in 1,000 waits for a settlement while it holds daytime keys")
	f.BoolVar(&t.Audit.On, "audit", false, "run the audit's calls and scenes, on a cluster with 16 shards and a budget of 8. Standard input takes lines such as \"cut 900ms\"")
	f.BoolVar(&t.Audit.Crowds, "crowds", false, "with --audit: "+crowdsUsage)
	f.StringSliceVar(&t.Audit.API, "api", nil, "with --audit: the nodes' HTTP `addresses`, to run transactions through the public API too")
	f.IntVar(&t.Audit.Flood, "flood", 0, "with --audit: after 15 s, begin this many more transactions a second at one owner, for 40 s")
	f.BoolVar(&prepared, "prepared", false, "an earlier run has set the tables' budgets")
	cobra.CheckErr(cmp.Or(cmd.MarkFlagRequired("addr"), cmd.MarkFlagRequired("out")))
	return cmd
}

// reference returns the clock at addr, or this machine's if there is none. Its socket stays open until the process ends.
func reference(addr string) (*history.Reference, error) {
	if addr == "" {
		return history.ThisMachine(), nil
	}
	conn, err := net.Dial("udp", addr)
	if err != nil {
		return nil, err
	}
	return history.Remote(conn, 30*time.Second)
}

func clockCommand() *cobra.Command {
	var listen, gather string
	var duration time.Duration
	cmd := &cobra.Command{
		Use:   "clock",
		Short: "Be the reference clock for recorders on other machines",
		Long:  "Answers UDP pings with its monotonic time. It must run for the whole of a recording.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			conn, err := net.ListenPacket("udp", listen)
			if err != nil {
				return err
			}
			go history.ServeTime(conn)
			failed := make(chan error, 1)
			if gather != "" {
				go func() { failed <- gatherInto(gather, listen) }()
			}
			select {
			case <-cmd.Context().Done():
			case <-time.After(duration):
			case err = <-failed:
			}
			return cmp.Or(err, conn.Close())
		},
	}
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:7123", "its UDP address")
	cmd.Flags().DurationVar(&duration, "duration", time.Hour, "how long to run")
	cmd.Flags().StringVar(&gather, "gather", "", "also keep in this `folder` the files that the generators of a peak day send, or anyone else who reaches that port by TCP")
	return cmd
}

func gatherInto(dir, listen string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	folder, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	return http.ListenAndServe(listen, peak.Gather(folder))
}
