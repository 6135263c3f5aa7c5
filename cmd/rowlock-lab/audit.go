package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/chaos"
	"rowlock/lab/cores"
	"rowlock/lab/history"
	"rowlock/lab/traffic"
)

const crowdsUsage = "also play the scenes with backlogs and retries"

func auditCommand() *cobra.Command {
	var a chaos.Audit
	var cmd *cobra.Command
	cmd = scriptCommand(&a.Config, func(ctx context.Context) (verdict, error) {
		if !cmd.Flags().Changed("tls") {
			a.TLS = rand.New(rand.NewPCG(a.Seed, 1)).IntN(3) == 0
		}
		return a.Run(ctx)
	})
	cmd.Use, cmd.Short = "audit", "Run every kind of call, and scenes with one right outcome, under one fault at a time"
	cmd.Long = cmd.Short + ".\nEach fault may cost only so much, so every abort and every refusal needs its cause.\n\n" +
		"Faults: " + strings.Join(chaos.AuditKinds(), ", ") + "."
	f := cmd.Flags()
	f.Uint64Var(&a.Seed, "seed", 1, "of the faults and the traffic")
	f.DurationVar(&a.Duration, "duration", time.Minute, "how long to inject faults")
	f.Float64Var(&a.Rate, "rate", 2000, "the most random transactions a second")
	f.IntVar(&a.Nodes, "nodes", 5, "node processes")
	f.IntVar(&a.Zones, "zones", 0, zonesUsage)
	f.StringSliceVar(&a.Kinds, "kinds", nil, `only these faults; "harmless" for those that may abort nobody, or "none" (default: all but restore)`)
	// These four check more of the system, by a gain that was not measured. They are off so that a plain audit is light and keeps its
	// cluster. Turn them on before a release, and after a change to what they cover (journal/checking-the-promises.md).
	f.BoolVar(&a.Restore, "restore", false, "add the fault restore: all disks are lost, and an old backup is restored")
	f.BoolVar(&a.Crowds, "crowds", false, crowdsUsage)
	f.BoolVar(&a.API, "api", false, "also run transactions through the public API")
	f.BoolVar(&a.TLS, "tls", false, "use mutual TLS (default: as the seed draws it)")
	return cmd
}

func floodCommand() *cobra.Command {
	var flood chaos.Flood
	var list string
	cmd := scriptCommand(&flood.Config, func(ctx context.Context) (verdict, error) {
		sets, err := cores.Parse(list)
		if err != nil {
			return nil, err
		}
		flood.Cores = cores.Union(sets)
		return flood.Run(ctx)
	})
	cmd.Use, cmd.Short = "flood", "Flood an owner that has a sixth of a core, while connections break. It needs Linux, and takes 80 s"
	cmd.Flags().StringVar(&list, "cores", cores.Allowed().String(), "the first two are the starved owners', and the others everyone else's")
	cmd.Flags().BoolVar(&flood.NoBreaks, "no-breaks", false, "break no connection")
	return cmd
}

func faultCommand() *cobra.Command {
	var path, clockAddr string
	var part int32
	var fault chaos.OutsideFault
	clients := traffic.Client{Budget: keyspace.LeastBudget}
	cmd := &cobra.Command{
		Use:   "fault NAME --out FILE" + history.Suffix,
		Short: "Record a fault that comes from outside",
		Long: "Start it less than a second before the fault. The fault is taken to last until this ends, after --duration or at a signal,\n" +
			"so leave it running until the cluster has recovered. Without further flags the fault may cost nothing but time.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			clock, err := reference(clockAddr)
			if err != nil {
				return err
			}
			fault.Name, fault.Host, fault.Aborts = args[0], part+1, fault.Silence > 0
			if fault.Aborts && part < 0 {
				return errors.New("--silence needs --part")
			}
			out, err := history.Create(path, clients.Settings(), clock)
			if err != nil {
				return err
			}
			return errors.Join(fault.Record(cmd.Context(), out), out.Close())
		},
	}
	f := cmd.Flags()
	f.StringVar(&path, "out", "", "the new history file")
	f.StringVar(&clockAddr, "clock", "", "as for record")
	f.BoolVar(&clients.Audit.On, "audit", true, "whether the clients run the audit")
	f.DurationVar(&fault.Length, "duration", time.Hour, "the longest that it lasts")
	f.IntSliceVar(&fault.Shards, "loses", nil, "the `shards` that may lose their locks")
	f.StringSliceVar(&fault.Seeds, "addr", nil, "the `addresses` of some nodes, to see through them that those shards grant again within 6 s")
	f.StringVar(&fault.Certs, "certs", "", "with --addr: the folder of a client's certificate")
	f.StringSliceVar(&fault.Nodes, "ends", nil, "the `addresses` of the nodes that it ends, pauses or cuts off, as the clients have them in --addr and --api")
	f.Int32Var(&part, "part", -1, "the client that it strikes")
	f.DurationVar(&fault.Silence, "silence", 0, "for how long that client is kept from every node")
	f.BoolVar(&fault.Several, "several", false, "it is several faults at once")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}
