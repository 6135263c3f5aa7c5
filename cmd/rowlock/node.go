package main

import (
	"cmp"
	"log/slog"
	"strings"

	"github.com/spf13/cobra"

	"rowlock/internal/node"
	"rowlock/internal/owner"
	"rowlock/internal/room"
)

func init() {
	var cfg node.Config
	var level slog.Level
	var logJSON bool
	memory := size(node.DefaultLockMemory)
	cmd := &cobra.Command{
		Use:   "node --dir DIR [--join ADDR]",
		Short: "Run one node, which founds a cluster or joins one",
		Long: `Run one node. With --join it joins the cluster of those nodes; without, it founds one.
Once its folder belongs to a cluster, it always returns to that one.

SIGTERM or SIGINT makes it hand its shards over, locks and all, before it ends.`,
		Example: `  rowlock node --dir a --listen 127.0.0.1:7400 --expect 3
  rowlock node --dir b --listen 127.0.0.1:7410 --join 127.0.0.1:7400
  rowlock node --dir c --listen 127.0.0.1:7420 --join 127.0.0.1:7400`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := positive(cmd, "shards", "budget", "exact-limit", "expect", "max-connections", "max-txns"); err != nil {
				return err
			}
			for i, endpoint := range cfg.Etcd {
				_, addr, _ := strings.Cut(endpoint, "://")
				cfg.Etcd[i] = cmp.Or(addr, endpoint)
			}
			cfg.LockMemory = int64(memory)
			cfg.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: level}))
			if logJSON {
				cfg.Log = slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: level}))
			}
			cfg.Version = root.Version
			node.TuneGC(cfg.LockMemory)
			return node.Run(cmd.Context(), cfg)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&cfg.Dir, "dir", "", "the node's own data folder")
	f.StringVar(&cfg.Name, "name", "", "its name (default: its advertised address)")
	f.StringSliceVar(&cfg.Join, "join", nil, "addresses of other nodes, to join their cluster")
	f.StringSliceVar(&cfg.Etcd, "etcd", nil, "addresses of an external etcd, to use instead of embedding one")
	f.Float64Var(&cfg.Capacity, "capacity", 1, "its weight when shards are placed, such as its number of cores; with 0 it owns none")
	f.BoolVar(&cfg.Coordinator, "coordinator", false, "make it a coordinator; give this to three or five nodes (default: the cluster chooses)")
	f.Var(&memory, "lock-memory", "the most memory that it spends on locks")
	f.DurationVar(&cfg.IdleLimit, "idle-limit", 0, "end a transaction that makes no call for this long while others wait for it here (default: never)")
	f.BoolVar(&logJSON, "log-json", false, "log JSON, not key=value")
	f.TextVar(&level, "log-level", slog.LevelInfo, "the `level` to log from: debug, info, warn or error")

	f.StringVar(&cfg.Listen.Addr, "listen", defaultAddr, "where it listens for clients and other nodes")
	f.StringVar(&cfg.Certs, "certs", "", "a `folder` from \"rowlock certs node\": every port then speaks mutual TLS")
	f.BoolVar(&cfg.Insecure, "insecure", false, "listen beyond loopback without TLS: whoever can connect is an admin")
	f.StringSliceVar(&cfg.HTTPNames, "http-names", nil, "host names for HTTP to answer to, besides IP addresses, this machine's, and those advertised or certified")
	f.IntVar(&cfg.MaxConnections, "max-connections", room.DefaultPerHost, "the most links, and the most HTTP connections, from one host")
	f.IntVar(&cfg.MaxTxns, "max-txns", owner.DefaultMaxTxns, "the most transactions of one client, each counted once for each of its shards here")
	f.StringVar(&cfg.Listen.HTTP, "http", "", "where it serves HTTP (default: the port after --listen)")
	f.StringVar(&cfg.Listen.Etcd, "etcd-listen", "", "where it serves etcd's clients, as a coordinator (default: two ports after)")
	f.StringVar(&cfg.Listen.Peer, "peer-listen", "", "where it speaks raft, as a coordinator (default: three ports after)")
	f.StringVar(&cfg.Advertise.Addr, "advertise", "", "how others reach --listen, if not by that address; its host is the default for the next three")
	f.StringVar(&cfg.Advertise.HTTP, "http-advertise", "", "how others reach --http")
	f.StringVar(&cfg.Advertise.Etcd, "etcd-advertise", "", "how others reach --etcd-listen")
	f.StringVar(&cfg.Advertise.Peer, "peer-advertise", "", "how others reach --peer-listen")

	f.IntVar(&cfg.Expect, "expect", 1, "when founding: wait for this many nodes. Above 1, a founder that loses its disk can never found a second cluster")
	f.BoolVar(&cfg.New, "new", false, "when founding: do not first listen for an existing cluster")
	clusterFlags(cmd, &cfg.Shards, &cfg.Defaults.Budget, &cfg.Defaults.ExactLimit)
	configurable(cmd)
	cmd.MarkFlagRequired("dir")
	root.AddCommand(cmd)
}
