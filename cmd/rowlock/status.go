package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

func init() {
	cmd := &cobra.Command{Use: "status --addr ADDR", Short: "Show the cluster's nodes, whether every shard serves, and whether a table is jammed"}
	adminCommand(cmd, 15*time.Second, func(ctx context.Context, t target, _ []string) error {
		s, err := t.Status(ctx, t.addr)
		if err != nil {
			return err
		} else if t.json {
			return printJSON(cmd, s)
		}
		return printStatus(cmd.OutOrStdout(), s)
	})
}

func printStatus(out io.Writer, s api.Status) error {
	fmt.Fprintf(out, "cluster %s, as %s sees it: %s\n%d of %d shards serve; budget %s, exact limit %d\n",
		cmp.Or(s.Cluster, "(none)"), s.From, health(s), s.Serving, s.Shards, budgetOf(s.Defaults), s.Defaults.ExactLimit)
	if len(s.Coordinators.Nodes) > 0 {
		printCoordinators(out, s)
		fmt.Fprintln(out, "keepers:", keepersOf(s.Keepers))
		printAwaitedKeepers(out, s)
	}
	if len(s.WithoutStandby) > 0 && s.MayHaveStandbys() {
		fmt.Fprintf(out, "NO STANDBY: %d shards would lose their mirrored transactions with their owner\n", len(s.WithoutStandby))
	}
	printSick(out, s.Sick)
	printZones(out, s.Nodes)
	printVersions(out, s.Nodes)
	fmt.Fprintln(out)
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "NODE\tADDR\tSHARDS\tSTANDBY OF\tTXNS\tWAITERS\tLOCK MEMORY\tROLE")
	for _, n := range s.Nodes {
		if n.Stats == nil {
			fmt.Fprintf(w, "%s\t%s\t%d\t%d\t-\t-\t-\tDID NOT ANSWER\n", n.Name, n.Addr, len(n.Shards), len(n.StandbyOf))
			continue
		}
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%d\t%d\t%s\t%s\n", n.Name, n.Addr, len(n.Shards), len(n.StandbyOf),
			n.Stats.Txns, n.Stats.Waiters, humanize.IBytes(uint64(n.Stats.Memory)), roles(n, s.Sick.Has(n.Addr)))
	}
	printJams(w, s.Jams)
	return w.Flush()
}

func printCoordinators(out io.Writer, s api.Status) {
	fmt.Fprintln(out, "coordinators:", names(s.Coordinators.Nodes))
	if !s.Seating.Auto && len(s.Coordinators.Nodes) > 1 {
		fmt.Fprintln(out, `they are fixed: a dead one is replaced only after "rowlock coordinators auto", or by "rowlock move-coordinator"`)
	}
	if s.Risk != "" {
		fmt.Fprintln(out, "AT RISK:", s.Risk)
	}
}

// keepersOf marks those that have been given up. Each stays on the list, and counts for its majority, until it has been replaced.
func keepersOf(k record.Keepers) string {
	all := slices.Clone(k.All())
	for i := range all {
		if slices.Contains(k.GivenUp, all[i].Addr) {
			all[i].Name += " (given up)"
		}
	}
	return names(all)
}

// printAwaitedKeepers names the silent ones that have not been given up.
func printAwaitedKeepers(out io.Writer, s api.Status) {
	for _, k := range s.Keepers.WithAbsent() {
		answers := slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Addr == k.Addr && n.Stats != nil })
		if _, ambiguous := record.Named(s.Keepers.WithAbsent(), k.Name); ambiguous != nil {
			k.Name = k.Addr
		}
		switch {
		case !s.Quorum || answers:
		case s.Coordinators.Has(k.Addr):
			fmt.Fprintf(out, "a full start would wait for the keeper %s, which is a coordinator: start it, or replace it with \"rowlock move-coordinator\"\n", k.Name)
		case !slices.Contains(s.Keepers.GivenUp, k.Addr):
			fmt.Fprintf(out, "a full start would wait for the keeper %s: start it, or if its folder is gone for good, run \"rowlock give-up %[1]s\"\n", k.Name)
		}
	}
}

func printSick(out io.Writer, sick record.Sick) {
	for _, n := range sick {
		outcome := "It gives up its shards until it is well"
		if !n.Sheds {
			outcome = "It keeps its shards, because the other nodes could not take its place"
		}
		fmt.Fprintf(out, "SICK: %s: %s. %s.\n", n.Name, n.Seen, outcome)
	}
}

func printZones(out io.Writer, nodes []api.NodeStatus) {
	members, shards := map[string][]string{}, map[string]int{}
	for _, n := range nodes {
		if n.Zone != "" {
			members[n.Zone] = append(members[n.Zone], n.Name)
			shards[n.Zone] += len(n.Shards)
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(members)) {
		fmt.Fprintf(out, "zone %q: %d shards on %s\n", zone, shards[zone], strings.Join(members[zone], ", "))
	}
}

// printVersions shows how far an upgrade has got.
func printVersions(out io.Writer, nodes []api.NodeStatus) {
	running := map[string]int{}
	for _, n := range nodes {
		if n.Stats != nil {
			running[fmt.Sprintf("%s, protocol %s", n.Stats.Version, n.Stats.Protocol)]++
		}
	}
	if len(running) > 1 {
		for _, version := range slices.Sorted(maps.Keys(running)) {
			fmt.Fprintf(out, "version %s: %d of %d nodes\n", version, running[version], len(nodes))
		}
	}
}

func health(s api.Status) string {
	var troubles []string
	if !s.Ready {
		troubles = append(troubles, "NOT READY: "+s.Problem)
	}
	for _, n := range s.Nodes {
		if s.Sick.Has(n.Addr) && len(n.Shards) > 0 {
			troubles = append(troubles, fmt.Sprintf("SLOW: %s is sick and has %d shards", n.Name, len(n.Shards)))
		}
	}
	if len(s.Jams) > 0 {
		j := s.Jams[0]
		troubles = append(troubles, fmt.Sprintf("JAMMED: table %s has kept calls awaiting admission for %s", j.Table, elapsed(j.LastedMs)))
	}
	switch {
	case slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Stats != nil && n.Stats.ClientsRefusing }):
		troubles = append(troubles, "OVERLOADED: clients are refusing new transactions")
	case slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Stats != nil && n.Stats.ClientsBehind }):
		troubles = append(troubles, "OVERLOADED: new transactions wait in their clients behind a pile of calls")
	}
	return cmp.Or(strings.Join(troubles, "; "), "ready")
}

func printJams(w io.Writer, jams []api.Jam) {
	if len(jams) > 0 {
		fmt.Fprintln(w, "\nJAMMED TABLE\tNODE\tSHARD\tFOR\tAWAITING ADMISSION\tOLDEST\tHOLDERS THAT WAIT")
	}
	for _, j := range jams[:min(len(jams), api.DefaultLimit)] {
		fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%d\t%s\t%d of %d\n", j.Table, j.Node, j.Shard, elapsed(j.LastedMs), j.Outside, elapsed(j.OldestMs), j.Waiting, j.Holders)
	}
	if more := len(jams) - api.DefaultLimit; more > 0 {
		fmt.Fprintf(w, "... %d more\n", more)
	}
}

func roles(n api.NodeStatus, sick bool) string {
	var roles []string
	add := func(has bool, role string) {
		if has {
			roles = append(roles, role)
		}
	}
	add(n.Stats.LeaseMs == 0, "NO LEASE")
	add(sick, "SICK")
	add(n.Draining, "draining")
	add(len(n.Shards)+len(n.StandbyOf) == 0 && !n.Draining && !sick, "spare")
	add(n.Coordinator, "coordinator")
	add(n.Leader, "etcd leader")
	add(n.Controller, "controller")
	return strings.Join(roles, ", ")
}
