// Package chaos runs real node and client processes under seeded faults, and checks what the clients saw.
//
// Every connection passes through a proxy.Network. Each client process records its own history, and a checker follows
// the files as they grow. When the faults are over, the cluster must serve again by itself, with nothing left behind.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"rowlock/internal/node/api"
	"rowlock/lab/history"
	"rowlock/lab/local"
	"rowlock/lab/proxy"
	"rowlock/lab/traffic"
	"rowlock/lab/workload"
)

// Config describes a run. The same Config gives the same faults at the same times.
type Config struct {
	Binary string   // rowlock, which the nodes run
	Lab    string   // rowlock-lab, which the clients and the checker run
	Dir    string   // empty; gets the nodes' folders and logs, and the history
	Env    []string // added to each process's environment
	Seed   uint64

	Nodes, Clients, Shards, Budget int
	Rate                           float64
	Sharded                        bool // adds traffic on sharded tables
	Retry                          bool // as in traffic.Client
	Varied                         bool // the seed also draws each client's lease and dialer, and whether there is TLS; see also traffic.Client.Varied

	Faults int
	Gap    time.Duration // the mean time between faults
	Kinds  []string      // all, if empty

	Stalls time.Duration // as in check.Config: for a machine so busy that it stalls the processes too
	Live   io.Writer     // is told the timeline as it happens
}

// calm is how long traffic goes on after the last fault has begun.
const calm = 8 * time.Second

type run struct {
	Config
	ctx        context.Context
	start, end time.Time
	admin      api.Client
	cluster    *local.Cluster
	network    *proxy.Network
	faults     *history.Writer

	clients                []*client
	nodeNames, clientNames []string
	owners                 sync.Map // of *sync.Mutex

	mu     sync.Mutex
	pids   map[string]int // of each host's latest process
	second Second
	result Result
}

func nodeName(i int) string { return "n" + strconv.Itoa(i) }

// trafficShards is each client's traffic.Client.Shards.
func (c Config) trafficShards() int {
	if !c.Sharded {
		return 0
	}
	return c.Shards
}

func (r *run) historyDir() string { return filepath.Join(r.Dir, "history") }

// Run returns an error only if the run could not be made. What it found is in the Result.
func Run(ctx context.Context, cfg Config) (*Result, error) {
	if !proxy.Supported {
		return nil, errors.New("injecting network faults needs Linux")
	}
	if cfg.Nodes < 3 || cfg.Clients < 2 || cfg.Faults < 1 || cfg.Rate <= 0 {
		return nil, errors.New("a run needs at least 3 nodes, 2 clients, 1 fault and a rate")
	}
	steps, err := cfg.plan()
	if err != nil {
		return nil, err
	}
	r := &run{Config: cfg, ctx: ctx, pids: map[string]int{}, result: Result{Seed: cfg.Seed, Faults: map[string]int{}, Failed: map[string]int{}}}
	r.network = proxy.New(r.hosts)
	defer r.network.Close()
	if err := r.startCluster(); err != nil {
		return nil, err
	}
	defer r.cluster.Stop()
	r.result.Before = r.survey(r.admin.StatsAfterGC)

	if r.faults, err = history.Create(filepath.Join(r.historyDir(), "faults"+history.Suffix), traffic.Settings(r.Budget, r.trafficShards()), history.ThisMachine()); err != nil {
		return nil, err
	}
	verdict, err := r.startChecker()
	if err != nil {
		return nil, errors.Join(err, r.faults.Close())
	}
	err = errors.Join(r.drive(steps), r.faults.Close())
	r.cluster.Stop()
	report, checkErr := verdict()
	r.result.Report = report
	return &r.result, errors.Join(err, checkErr)
}

func (r *run) startCluster() error {
	if err := errors.Join(os.MkdirAll(r.Dir, 0o755), os.Mkdir(r.historyDir(), 0o755)); err != nil {
		return err
	}
	for i := range r.Nodes {
		r.nodeNames = append(r.nodeNames, nodeName(i))
	}
	options, secure := make([]traffic.ClientOptions, r.Clients), false
	if dice := rand.New(rand.NewPCG(r.Seed, 1)); r.Varied {
		options, secure = traffic.DrawOptions(dice, r.Clients), dice.IntN(3) == 0
		fmt.Fprintf(r.Live, "TLS: %t; the clients' options: %+v\n", secure, options)
	}
	for i := range r.Clients {
		name := "c" + strconv.Itoa(i)
		r.clients, r.clientNames = append(r.clients, &client{name: name, part: i, options: options[i]}), append(r.clientNames, name)
	}
	front := func(i int, p local.Ports) (local.Ports, error) {
		var err error
		for _, addr := range []*string{&p.Addr, &p.HTTP, &p.Etcd, &p.Peer} {
			if *addr, err = r.network.Front(nodeName(i), *addr); err != nil {
				break
			}
		}
		return p, err
	}
	ctx, cancel := context.WithTimeout(r.ctx, recovery)
	defer cancel()
	var err error
	r.cluster, err = local.Start(ctx, local.Config{Binary: r.Binary, Dir: r.Dir, Env: r.Env, TLS: secure,
		Nodes: r.Nodes, Shards: r.Shards, Budget: r.Budget, Front: front, Started: func(n local.Node) { r.notePID(n.Name, n.PID) }})
	if err != nil {
		return err
	}
	for _, c := range r.clients {
		c.options.Certs = r.cluster.Certs("client")
	}
	if r.admin, err = api.NewClient(r.cluster.Certs("admin")); err == nil {
		err = traffic.Prepare(ctx, r.admin, r.cluster.Seeds()[0])
	}
	if err != nil {
		r.cluster.Stop()
	}
	return err
}

func (r *run) notePID(host string, pid int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pids[host] = pid
}

func (r *run) hosts() map[string]int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.pids)
}

// drive runs the traffic and the faults, and then sees that the cluster recovers.
func (r *run) drive(steps []step) error {
	r.start = time.Now()
	r.end = r.start.Add(steps[len(steps)-1].at + calm)
	for _, c := range r.clients {
		defer c.kill()
		if err := r.startClient(c); err != nil {
			return err
		}
	}
	ctx, stop := context.WithCancel(r.ctx)
	var watching, injecting sync.WaitGroup
	watching.Go(func() { r.watch(ctx) })
	defer watching.Wait()
	defer stop()
	for _, s := range steps {
		if workload.Sleep(ctx, time.Until(r.start.Add(s.at))) {
			injecting.Go(func() { r.inject(s) })
		}
	}
	injecting.Wait()
	for _, c := range r.clients {
		_, ended := c.current()
		select {
		case <-ended:
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(max(time.Until(r.end), 0) + traffic.Patience + recovery):
			r.problem("client %s did not end, though all its calls had timed out", c.name)
		}
	}
	r.checkRecovery()
	return nil
}

func (r *run) inject(s step) {
	if s.aim == theLeader {
		for i, stats := range r.survey(r.admin.Stats) {
			if stats.Leader {
				s.node = i
			}
		}
	}
	if err := s.inject(r, s); err != nil && r.ctx.Err() == nil {
		r.problem("fault %d, %s %s: %v", s.number, s.name, nodeName(s.node), err)
	}
}

// own keeps faults on one process from undoing each other.
func (r *run) own(name string) (release func()) {
	mu := r.owner(name)
	mu.Lock()
	return mu.Unlock
}

func (r *run) owner(name string) *sync.Mutex {
	mu, _ := r.owners.LoadOrStore(name, new(sync.Mutex))
	return mu.(*sync.Mutex)
}

// begin counts a fault, and puts it in the timeline and the history.
func (r *run) begin(s step, what string) (end func()) {
	note := fmt.Sprintf("#%d %s %s %v", s.number, s.name, what, s.length.Round(ms))
	stall := history.Event{Kind: history.Stall, Note: note}
	if s.aim == anyClient || s.aim == mortalClient {
		stall.Host = int32(s.client) + 1
	}
	r.faults.Add(&stall)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Faults[s.name]++
	r.second.Faults = append(r.second.Faults, note)
	return func() { r.faults.Add(&history.Event{Kind: history.Unstall, Note: note}) }
}

func (r *run) problem(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	problem := fmt.Sprintf("at %.1fs: ", time.Since(r.start).Seconds()) + fmt.Sprintf(format, args...)
	r.result.Problems = append(r.result.Problems, problem)
	fmt.Fprintln(r.Live, "PROBLEM", problem)
}
