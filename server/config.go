package server

import (
	"cmp"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"rowlock/internal/cluster/record"
	"rowlock/internal/node"
)

// Config describes a node. A field means what the flag of its name does in "rowlock node --help", and errors name that flag.
type Config struct {
	// Dir is the node's own data folder. It is required.
	Dir string
	// Name is by default the advertised address.
	Name string

	// Listen is the first of its four ports, as host:port. The default is 127.0.0.1:7400.
	// With port 0 the system chooses them. That is only for a Single node in an empty folder.
	Listen string
	// Advertise is how others reach Listen, if not by that address.
	Advertise string
	// Certs is a folder from "rowlock certs node". Beyond loopback a node needs that, or Insecure.
	Certs string
	// Insecure makes an admin of whoever can connect.
	Insecure bool

	// Cluster is the name of its cluster, or that cluster's whole id.
	Cluster string
	// Join has the addresses of some of that cluster's nodes.
	Join []string
	// Etcd has the addresses of an external etcd, to use in place of coordinators.
	Etcd []string
	// Single makes it a cluster by itself, in place of those three.
	Single bool
	// Founding describes the cluster that a Single node founds in an empty folder.
	Founding Founding
	// Scratch says that Dir may not outlive a restart.
	Scratch bool

	// Zone and Machine say where it runs, so that shards, standbys and coordinators can be spread.
	Zone, Machine string
	// Capacity is its weight when shards are placed. The default is 1.
	Capacity float64
	// NoShards stands for a capacity of 0.
	NoShards bool
	// LockMemory is the most bytes that it spends on locks. The default is 2 GiB.
	LockMemory int64

	// Logger gets all that the node logs. The default is slog.Default(). A handler that blocks can cost the node its shards.
	Logger *slog.Logger
	// Registry, unless nil, has the node's metrics for as long as it runs.
	// Nodes that share one each need a label of their own: see prometheus.WrapRegistererWith.
	// If a metric has a label of that name already, such as node, its own is renamed exported_node.
	Registry prometheus.Registerer
}

// A Founding describes a new cluster. A field that is 0 gets its default.
type Founding struct {
	// Shards cannot change later. The default is 64.
	Shards int
	// Budget is how many keys a transaction keeps exact in one table. The default is 10,000.
	Budget int
	// ExactLimit caps the keys that cannot be coarsened. The default is the budget.
	ExactLimit int
	// Adaptive gives it an adaptive budget, which keeps scattered keys exact while there is memory. It is ignored if Budget is set.
	Adaptive bool
}

func (f Founding) defaults() record.Settings {
	return record.Settings{Budget: f.Budget, ExactLimit: f.ExactLimit, Adaptive: f.Adaptive}
}

func (c Config) forNode() (node.Config, error) {
	capacity := cmp.Or(c.Capacity, 1)
	if c.NoShards {
		if capacity = 0; c.Capacity != 0 {
			return node.Config{}, errors.New("a node has a Capacity or NoShards, not both")
		}
	}
	return node.Config{
		Name: c.Name, Dir: c.Dir,
		Listen: node.Ports{Addr: cmp.Or(c.Listen, node.DefaultAddr)}, Advertise: node.Ports{Addr: c.Advertise},
		Certs: c.Certs, Insecure: c.Insecure,
		Cluster: c.Cluster, Join: c.Join, Etcd: c.Etcd, Single: c.Single, Scratch: c.Scratch,
		Shards: c.Founding.Shards, Defaults: c.Founding.defaults(),
		Place:    record.Place{Zone: c.Zone, Machine: c.Machine},
		Capacity: capacity, LockMemory: c.LockMemory,
		Version: node.Version(), Log: cmp.Or(c.Logger, slog.Default()),
	}, nil
}
