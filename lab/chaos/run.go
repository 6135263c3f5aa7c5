package chaos

import (
	"cmp"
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
	"sync/atomic"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/api"
	"rowlock/lab/history"
	"rowlock/lab/local"
	"rowlock/lab/proxy"
	"rowlock/lab/traffic"
	"rowlock/lab/workload"
)

// Config describes a run. The same Config gives the same faults at the same times. Each script says which fields it reads.
type Config struct {
	Binary string   // rowlock, which the nodes run
	Lab    string   // rowlock-lab, which the clients and the checker run
	Dir    string   // empty; gets the nodes' folders and logs, and the history
	Env    []string // added to each process's environment
	Seed   uint64

	Nodes, Clients, Shards, Budget int
	Zones                          int // with 3 or more, whole zones are lost too, and coordinators for so long that they are replaced
	Rate                           float64
	Sharded                        bool // adds traffic on sharded tables
	Retry                          bool // as in traffic.Client
	Varied                         bool // the seed also draws each client's lease and dialer, and whether there is TLS; see also traffic.Client.Varied
	Crowd                          bool // adds so many thin clients that two owners take relays; the seed may also draw that if Varied

	Lease time.Duration // the cluster's at first; 0 for the default, or for the seed's choice if Varied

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
	out        *history.Writer // has the faults, and the calls that this process makes
	settings   history.Settings

	clients                []*client
	nodeNames, clientNames []string
	gateways               int      // how many nodes the clients call through the public API
	seeds                  int      // how many of the first nodes the clients are told of; all, if 0
	owners                 sync.Map // of *sync.Mutex

	stopDatabase     func()
	closedByOperator atomic.Bool
	lostFolders      sync.Map    // by the addresses of their nodes
	hasPrepared      atomic.Bool // some client's Prepare has returned nil

	mu     sync.Mutex
	pids   map[string]int // of each host's latest process
	second Second
	result Result
}

func nodeName(i int) string { return "n" + strconv.Itoa(i) }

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
	r, share := newRun(ctx, cfg), traffic.Client{Budget: cfg.Budget}
	if cfg.Sharded {
		share.Shards = cfg.Shards
	}
	options, secure := make([]traffic.ClientOptions, r.Clients), false
	if dice := rand.New(rand.NewPCG(r.Seed, 1)); r.Varied {
		options, secure = traffic.DrawOptions(dice, r.Clients), dice.IntN(3) == 0
		fmt.Fprintf(r.Live, "TLS: %t; the clients' options: %+v\n", secure, options)
	}
	for i, o := range options {
		r.addClient(i, o, fmt.Sprint("--budget=", r.Budget), fmt.Sprint("--shards=", share.Shards), fmt.Sprint("--varied=", r.Varied), fmt.Sprint("--run=", r.Retry))
	}
	r.network = proxy.New(r.hosts)
	defer r.network.Close()
	setup := local.Config{TLS: secure, Front: r.front}
	if r.hasCrowd() {
		allowRelays(&setup)
	}
	return r.conduct(setup, share.Settings(), checkLive, func() error { return r.drive(steps) })
}

func newRun(ctx context.Context, cfg Config) *run {
	r := &run{Config: cfg, ctx: ctx, start: time.Now(), pids: map[string]int{}, result: Result{Seed: cfg.Seed, Faults: map[string]int{}, Failed: map[string]int{}}}
	if r.Live == nil {
		r.Live = io.Discard
	}
	for i := range r.Nodes {
		r.nodeNames = append(r.nodeNames, nodeName(i))
	}
	return r
}

// When a history is checked. A soak is too long to wait for, but a run that measures needs the machine to itself.
const checkLive, checkAfterwards = true, false

// conduct plays a script on a new cluster, and checks the history that it leaves. setup has what Config does not say of the cluster.
func (r *run) conduct(setup local.Config, settings history.Settings, live bool, script func() error) (_ *Result, err error) {
	if err := errors.Join(os.MkdirAll(r.Dir, 0o755), os.Mkdir(r.historyDir(), 0o755)); err != nil {
		return nil, err
	}
	if err := r.startCluster(setup, settings); err != nil {
		return nil, err
	}
	defer r.cluster.Stop()
	if r.out, err = history.Create(filepath.Join(r.historyDir(), "faults"+history.Suffix), settings, history.ThisMachine()); err != nil {
		return nil, err
	}
	r.settings = settings
	if settings.Strict {
		r.out.WatchStarvation()
	}
	verdict := r.check
	if live {
		if verdict, err = r.startChecker(); err != nil {
			return nil, errors.Join(err, r.out.Close())
		}
	}
	stopWatching := r.watchEtcd()
	err = script()
	stopWatching()
	for _, c := range r.clients {
		c.kill()
	}
	err = errors.Join(err, r.out.Close())
	r.cluster.Stop()
	report, checkErr := verdict()
	r.result.Report = report
	return &r.result, errors.Join(err, checkErr, r.cluster.Broken())
}

func (r *run) startCluster(setup local.Config, settings history.Settings) (err error) {
	ctx, cancel := context.WithTimeout(r.ctx, recovery)
	defer cancel()
	setup.Binary, setup.Dir, setup.Env, setup.Nodes, setup.Shards = r.Binary, r.Dir, r.Env, r.Nodes, r.Shards
	setup.Zones, setup.Budget = r.Zones, cmp.Or(r.Budget, keyspace.LeastBudget)
	setup.Started = func(n local.Node) { r.notePID(n.Name, n.PID) }
	if r.cluster, err = local.Start(ctx, setup); err != nil {
		return err
	}
	r.admin, err = api.NewClient(r.cluster.Certs("admin"))
	if err == nil && len(settings.Tables) > 0 {
		err = traffic.Prepare(ctx, r.cluster.Certs("admin"), r.cluster.Seeds()[0], settings)
	}
	if err != nil {
		r.cluster.Stop()
	}
	return err
}

// front puts a proxy before each of a node's ports.
func (r *run) front(i int, p local.Ports) (_ local.Ports, err error) {
	for _, addr := range []*string{&p.Addr, &p.HTTP, &p.Etcd, &p.Peer} {
		if *addr, err = r.network.Front(nodeName(i), *addr); err != nil {
			break
		}
	}
	return p, err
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
	if d := r.drawClusterLease(); d != 0 {
		fmt.Fprintln(r.Live, "the cluster's lease:", d)
		if err := r.setLease(0, d); err != nil {
			return err
		}
	}
	r.result.Before = r.survey(r.admin.StatsAfterGC)
	disperse := func() {}
	if r.hasCrowd() {
		var err error
		if disperse, err = r.startCrowd(); err != nil {
			return err
		}
		defer disperse()
	}
	stop, err := r.startClients(steps[len(steps)-1].at + calm)
	if err != nil {
		return err
	}
	defer stop()
	var injecting sync.WaitGroup
	for _, s := range steps {
		if workload.Sleep(r.ctx, time.Until(r.start.Add(s.at))) {
			injecting.Go(func() { r.inject(s) })
		}
	}
	injecting.Wait()
	if err := r.awaitClients(); err != nil {
		return err
	}
	disperse()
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

// begin counts a fault, and puts it in the timeline and the history. In a strict history it is part of one that has been noted.
func (r *run) begin(s step, what string) (end func()) {
	if r.settings.Strict {
		return func() {}
	}
	stall := history.Event{Note: fmt.Sprintf("#%d %s %s %v", s.number, s.name, what, s.length.Round(ms))}
	if s.aim == anyClient || s.aim == mortalClient {
		stall.Host = r.clients[s.client].host()
	}
	return r.noteFault(s.name, stall)
}

func (r *run) noteFault(kind string, stall history.Event) (end func()) {
	stall.Kind = history.Stall
	r.out.Add(&stall)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Faults[kind]++
	r.second.Faults = append(r.second.Faults, stall.Note)
	return func() { r.out.Add(&history.Event{Kind: history.Unstall, Note: stall.Note}) }
}

func (r *run) problem(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	problem := fmt.Sprintf("at %.1fs: ", time.Since(r.start).Seconds()) + fmt.Sprintf(format, args...)
	r.result.Problems = append(r.result.Problems, problem)
	fmt.Fprintln(r.Live, "PROBLEM", problem)
}
