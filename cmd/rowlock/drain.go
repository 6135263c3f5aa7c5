package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "drain --addr ADDR [NODE]",
		Short: "Move every shard off a node, aborting nobody",
		Long: `Move every shard off the node with that name or address, or the one at --addr, with its locks. Waiting calls keep their places.
It gets none back until it restarts, or until --undo, unless a node stops and no other can take its shards.
A coordinator stays one: see "rowlock move-coordinator".`,
		Args: cobra.MaximumNArgs(1),
	}
	undo := cmd.Flags().Bool("undo", false, "let the node take its share again")
	adminCommand(cmd, 5*time.Minute, func(ctx context.Context, t target, args []string) error {
		if len(args) == 0 && len(*t.addrs) > 1 {
			return errors.New("--addr has several addresses, so name the node to drain")
		} else if len(args) == 1 {
			s, err := t.Status(ctx, t.addr)
			if err != nil {
				return err
			}
			var nodes []record.Node
			for _, n := range s.Nodes {
				nodes = append(nodes, record.Node{Name: n.Name, Addr: n.Addr})
			}
			i, err := record.Named(nodes, args[0])
			if err != nil {
				return err
			} else if i < 0 {
				return fmt.Errorf("the cluster has no node %q", args[0])
			}
			// A dead node is listed too, and its address may have gone to another cluster.
			t.addr, t.Cluster = s.Nodes[i].Addr, func() string { return s.Cluster }
		}
		if err := t.Drain(ctx, t.addr, api.Drain{Undo: *undo}); err != nil {
			return fmt.Errorf("the node at %s: %w", t.addr, err)
		} else if t.json {
			return printJSON(cmd, map[string]any{"addr": t.addr, "drained": !*undo})
		}
		state := "owns no shard"
		if *undo {
			state = "takes shards again"
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), "the node at", t.addr, state)
		return err
	})
}
