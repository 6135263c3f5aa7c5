package bench

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"rowlock"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/workload"
)

// Rowlock returns the Starter of clusters whose nodes run binary, or this program if that is empty.
func Rowlock(binary string) Starter {
	return func(ctx context.Context, c Config) (*System, error) {
		ctx, cancel := context.WithTimeout(ctx, time.Minute+time.Duration(c.Nodes)*time.Second)
		defer cancel()
		sys, seeds := &System{Name: "rowlock", Stop: func() {}, Cluster: &Cluster{}}, c.Addr
		if len(seeds) == 0 {
			cluster, stop, err := startCluster(ctx, local.Config{Binary: binary, Nodes: c.Nodes, Zones: c.Zones, Shards: c.Shards, Budget: c.Budget, Adaptive: c.Budget == 0,
				LockMemory: c.LockMemory, TLS: c.TLS, Env: c.nodeEnv()})
			if err != nil {
				return nil, err
			}
			seeds, sys.Stop, c.Certs = cluster.Seeds(), stop, cluster.Certs("admin")
			sys.Cluster.local = cluster
			for _, n := range cluster.Nodes() {
				sys.PIDs = append(sys.PIDs, n.PID)
			}
		}
		sys.Addrs, sys.Cluster.seeds, sys.Cluster.certs = seeds, seeds, c.Certs
		if c.RoundTrip > 0 || c.Fault == cutOwner {
			network, stop := newNetwork(c.RoundTrip), sys.Stop
			sys.Cluster.network, sys.Stop = network, func() {
				network.Close()
				stop()
			}
		}
		sys.Connect = sys.Cluster.dial(sys.Cluster.network, c.clientOptions()...)
		if err := cmp.Or(usePublicAPI(ctx, c, sys), survey(ctx, c, seeds, sys)); err != nil {
			sys.Stop()
			return nil, err
		}
		return sys, nil
	}
}

// usePublicAPI has the clients call through the public API, if c says so.
func usePublicAPI(ctx context.Context, c Config, sys *System) error {
	if !c.PublicAPI && !c.SingleRequests {
		return nil
	}
	admin, err := api.NewClient(c.Certs)
	if err != nil {
		return err
	}
	status, err := admin.Quorum(ctx, sys.Addrs[c.Generator%len(sys.Addrs)])
	if err != nil {
		return err
	}
	open := openStreams()
	if c.SingleRequests {
		open = sendSingleRequests
	}
	sys.Connect = dialPublic(gateways(status, c.Generator*c.Clients), c.Certs, c.Insist, open)
	return nil
}

// gateways returns the addresses that a generator's clients take in turn, after so many clients of other generators.
// They are those of all nodes but the coordinators that own nothing, which are often small.
func gateways(status api.Status, earlier int) (addrs []string) {
	for _, n := range status.Nodes {
		if !status.Coordinators.Has(n.Addr) || n.Capacity > 0 {
			addrs = append(addrs, n.Addr)
		}
	}
	slices.Sort(addrs)
	first := earlier % max(len(addrs), 1)
	return slices.Concat(addrs[first:], addrs[:first])
}

func (c Config) nodeEnv() []string {
	if c.NoSpin {
		return []string{"ROWLOCK_SPIN=0"}
	}
	return nil
}

func (c Config) clientOptions() []rowlock.Option {
	if c.NoClientSpin {
		return []rowlock.Option{rowlock.WithoutSpinning()}
	}
	return nil
}

// A Cluster is what it takes to cause faults in rowlock.
type Cluster struct {
	seeds   []string
	certs   string
	admin   api.Client
	status  api.Status     // before the run; only the first generator has it
	local   *local.Cluster // nil unless the run started it
	network *network       // nil unless the run needs one
}

// dial returns System.Connect for clients that reach the cluster through a network, or directly if that is nil.
func (c *Cluster) dial(through *network, opts ...rowlock.Option) func(context.Context) (Conn, error) {
	if through != nil {
		opts = append(opts, rowlock.WithDialer(through.dial))
	}
	return Dial(c.seeds, append(opts, rowlock.WithCerts(c.certs))...)
}

func (c *Cluster) addrs() (addrs []string) {
	for _, n := range c.status.Nodes {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

// startCluster starts a cluster in a temporary folder, which stop removes.
func startCluster(ctx context.Context, config local.Config) (cluster *local.Cluster, stop func(), err error) {
	if config.Dir, err = os.MkdirTemp("", "rowlock-"); err != nil {
		return nil, nil, err
	}
	if cluster, err = local.Start(ctx, config); err != nil {
		return nil, nil, errors.Join(err, os.RemoveAll(config.Dir))
	}
	return cluster, func() {
		cluster.Stop()
		os.RemoveAll(config.Dir)
	}, nil
}

// Dial returns System.Connect for servers that speak rowlock's protocol.
func Dial(seeds []string, opts ...rowlock.Option) func(context.Context) (Conn, error) {
	return func(ctx context.Context) (Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
		defer cancel()
		client, err := rowlock.Dial(ctx, seeds, opts...)
		return workload.Rowlock{Client: client}, err
	}
}

// survey sets the settlements' tables up, and learns the nodes and the bound. Only the first generator does:
// hundreds of them would each have every node asked.
func survey(ctx context.Context, c Config, seeds []string, sys *System) error {
	if c.Generator > 0 {
		return nil
	}
	admin, err := api.NewClient(c.Certs)
	if err != nil {
		return err
	}
	status, err := admin.Status(ctx, seeds[0])
	if err != nil {
		return err
	}
	sys.Cluster.admin, sys.Cluster.status = admin, status
	if c.Lease != 0 {
		if _, err := admin.SetTable(ctx, seeds[0], api.TableChange{Table: record.Default, LeaseMs: new(c.Lease.Milliseconds())}); err != nil {
			return err
		}
	}
	for _, s := range c.Settlements() {
		change := api.TableChange{Table: s.Table.String()}
		if c.Policy != "" {
			change.Policy = &c.Policy
		}
		if s.Scatter != "" { // its range would take in the whole table
			change.Budget, change.Adaptive = new(0), new(true)
		}
		if change.Policy != nil || change.Budget != nil {
			if _, err := admin.SetTable(ctx, seeds[0], change); err != nil {
				return err
			}
		}
	}
	tables, err := admin.Tables(ctx, seeds[0])
	for _, s := range c.Settlements() {
		sys.MaxEntries = max(sys.MaxEntries, tables.Of(s.Table.String()).ExactLimit+2)
	}
	sys.Usage = func(ctx context.Context, afterGC bool) Usage { return nodesUsage(ctx, admin, status.Nodes, afterGC) }
	openConsoles(c, admin, status.Nodes, sys)
	return err
}

func nodesUsage(ctx context.Context, admin api.Client, nodes []api.NodeStatus, afterGC bool) (sum Usage) {
	ask := admin.Stats
	if afterGC {
		ask = admin.StatsAfterGC
	}
	var wg sync.WaitGroup
	usages := slices.Repeat([]Usage{{Missing: 1}}, len(nodes))
	for i, n := range nodes {
		wg.Go(func() {
			if s, err := ask(ctx, n.Addr); err == nil {
				usages[i] = Usage{CPUSeconds: s.CPUSeconds, RSS: s.RSS, PeakRSS: s.PeakRSS, LiveHeap: s.LiveHeap,
					PeakLockMemory: s.PeakMemory, Probes: s.Probes, Refused: s.Refused, Reaped: s.Reaped, RequestTimes: s.RequestTimes}
			}
		})
	}
	wg.Wait()
	for _, u := range usages {
		sum.Add(u)
	}
	return sum
}
