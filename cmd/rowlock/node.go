package main

import (
	"cmp"
	"log/slog"
	"strings"

	"github.com/spf13/cobra"

	"rowlock/internal/core/owner"
	"rowlock/internal/flagvalue"
	"rowlock/internal/logqueue"
	"rowlock/internal/net/transport"
	"rowlock/internal/node"
	"rowlock/internal/node/gctune"
)

func init() {
	var cfg node.Config
	var level slog.Level
	var logJSON bool
	memory := flagvalue.Size(node.DefaultLockMemory)
	cmd := &cobra.Command{
		Use:   "node --dir DIR (--cluster NAME --join ADDRS [--etcd ADDRS] | --single)",
		Short: "Run one node",
		Long: `Run one node. It joins the cluster of the nodes at --join, provided that this has the name, or the id, --cluster.
It never founds that cluster: the nodes of a new one wait for "rowlock init". Once its folder belongs to a cluster, it returns only to that one.

With --single it is a cluster by itself, for trying things. With --etcd it joins the cluster in that etcd, and waits for "rowlock init" while there is none.

SIGTERM or SIGINT makes it hand its shards over, locks and all, before it ends. If the quorum needs it while the cluster is in use, it waits up to 100 s for another coordinator.`,
		Example: `  rowlock node --dir /tmp/rowlock --single

  rowlock node --dir a --listen 127.0.0.1:7400 --cluster ledger --join 127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420
  (and likewise b and c, at the other two addresses)
  rowlock init 127.0.0.1:7400 127.0.0.1:7410 127.0.0.1:7420`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := positive(cmd, "shards", "budget", "exact-limit", "max-txns"); err != nil {
				return err
			}
			for i, endpoint := range cfg.Etcd {
				_, addr, _ := strings.Cut(endpoint, "://")
				cfg.Etcd[i] = cmp.Or(addr, endpoint)
			}
			cfg.LockMemory = int64(memory)
			cfg.Log = slog.New(slog.NewTextHandler(logqueue.Stderr, &slog.HandlerOptions{Level: level}))
			if logJSON {
				cfg.Log = slog.New(slog.NewJSONHandler(logqueue.Stderr, &slog.HandlerOptions{Level: level}))
			}
			logqueue.Stderr.OnDrop(func(lines int) { cfg.Log.Warn("the log had stalled, and lines were dropped", "lines", lines) })
			defer logqueue.Stderr.Sync()
			cfg.Version = root.Version
			gctune.Start(cfg.LockMemory)
			return node.Run(cmd.Context(), cfg)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&cfg.Dir, "dir", "", "the node's own data folder")
	f.StringVar(&cfg.Name, "name", "", "its name (default: its advertised address)")
	f.StringVar(&cfg.Cluster, "cluster", "", "the `name` of its cluster, the same on every node, or that cluster's whole id: it joins no other")
	f.StringSliceVar(&cfg.Join, "join", nil, "addresses of nodes of that cluster, best its coordinators'")
	// --single spares a trial the step "rowlock init". It is off because a node that has lost its folder must not found a second
	// cluster, and a restart of a lone node aborts everyone. Use it for development and tests. Its gain was not measured
	// (journal/named-coordinators.md).
	f.BoolVar(&cfg.Single, "single", false, "be a cluster of this node alone, and found that if the folder is empty")
	// --etcd spares the operator the choice and care of coordinators. It is off because it needs an etcd to be run beside the cluster.
	// Use it if you already run one well. No gain was measured (journal/leases-finished.md).
	f.StringSliceVar(&cfg.Etcd, "etcd", nil, "addresses of an external etcd, to use instead of embedding one")
	// --scratch keeps a full start from waiting for a folder that a restart empties. It is off because each further keeper is one more
	// folder that a second cluster would need. Turn it on where --dir does not last, as with an emptyDir. There is no gain to measure
	// (journal/keepers.md).
	f.BoolVar(&cfg.Scratch, "scratch", false, "its folder may not outlive a restart, so never make it a keeper; its shards' prepared locks may then not outlive a power cut")
	// --closed is off because it costs a recovery of the databases. Turn it on for one start, after putting back an old copy of the folder
	// of a node that has no other to compare with. There is no gain to measure (journal/the-log-of-prepared-locks.md).
	f.BoolVar(&cfg.Closed, "closed", false, "its folder is an old copy: discard its prepared locks, and close the cluster until the databases have recovered")
	f.StringVar(&cfg.Place.Zone, "zone", "", "the `name` of its zone: shards, their standbys and coordinators are spread over zones")
	f.StringVar(&cfg.Place.Machine, "machine", "", "the `name` of its machine, whose nodes count as one place (default: the host of its advertised address)")
	f.Float64Var(&cfg.Capacity, "capacity", 1, "its weight when shards are placed, such as its number of cores; with 0 it owns none")
	f.Var(&memory, "lock-memory", "the most memory that it spends on locks")
	// --idle-limit is off by default: see record.Settings.
	f.DurationVar(&cfg.IdleLimit, "idle-limit", 0, `the idle limit of tables for which "rowlock table" has set none (default: none)`)
	// --log-json lets a collector parse the log. It is off because people read key=value more easily, so turn it on where a program
	// reads the log. Nothing was measured, and it has no journal entry.
	f.BoolVar(&logJSON, "log-json", false, "log JSON, not key=value")
	f.TextVar(&level, "log-level", slog.LevelInfo, "the `level` to log from: debug, info, warn or error")

	networkFlags(cmd, &cfg)
	clusterFlags(cmd, &cfg.Shards, &cfg.Defaults.Budget, &cfg.Defaults.ExactLimit, &cfg.Defaults.Adaptive)
	configurable(cmd)
	cmd.MarkFlagRequired("dir")
	root.AddCommand(cmd)
}

// networkFlags say where a node listens, and whom it lets in.
func networkFlags(cmd *cobra.Command, cfg *node.Config) {
	f := cmd.Flags()
	f.StringVar(&cfg.Listen.Addr, "listen", defaultAddr, "where it listens for clients and other nodes")
	// --certs gives every caller a role, and keeps strangers out. It is off because it needs a CA, which a trial on loopback does not.
	// Turn it on for any node that other machines can reach (journal/trust-model.md). On older code it cost a node 88 µs of CPU a
	// transaction in place of 87, at the same p99 (journal/earlier-runs-on-one-machine.md).
	f.StringVar(&cfg.Certs, "certs", "", "a `folder` from \"rowlock certs node\": every port then speaks mutual TLS")
	// --insecure spares the work of certificates, and gains no speed that showed in the figures above. It is off because whoever
	// connects can then free any lock. Use it only on a network where everyone may be an admin (journal/trust-model.md).
	f.BoolVar(&cfg.Insecure, "insecure", false, "listen beyond loopback without TLS: whoever can connect is an admin")
	f.StringSliceVar(&cfg.HTTPNames, "http-names", nil, "host names for HTTP to answer to, besides IP addresses, this machine's, and those advertised or certified")
	f.IntVar(&cfg.MaxTxns, "max-txns", owner.DefaultMaxTxns, "the most transactions of one client, each counted once for each of its shards here")
	f.DurationVar(&cfg.Spin, "spin", transport.DefaultSpin, "while busy, look for requests this long before sleeping, on a core that nobody else wants; 0 for never")
	f.StringVar(&cfg.Listen.HTTP, "http", "", "where it serves HTTP (default: the port after --listen)")
	f.StringVar(&cfg.Listen.Etcd, "etcd-listen", "", "where it serves etcd's clients, as a coordinator (default: two ports after)")
	f.StringVar(&cfg.Listen.Peer, "peer-listen", "", "where it speaks raft, as a coordinator (default: three ports after)")
	f.StringVar(&cfg.Advertise.Addr, "advertise", "", "how others reach --listen, if not by that address; its host is the default for the next three")
	f.StringVar(&cfg.Advertise.HTTP, "http-advertise", "", "how others reach --http")
	f.StringVar(&cfg.Advertise.Etcd, "etcd-advertise", "", "how others reach --etcd-listen")
	f.StringVar(&cfg.Advertise.Peer, "peer-advertise", "", "how others reach --peer-listen")
}
