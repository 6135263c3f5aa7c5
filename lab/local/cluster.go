// Package local runs a cluster of real node processes on this machine, for "rowlock up", benchmarks and tests.
//
// The nodes are the real binary, with real folders and free loopback ports. So a fault is a real one too:
//
//	c, err := local.Start(ctx, local.Config{Binary: binary, Dir: dir, Nodes: 3})
//	defer c.Stop()
//	client, err := rowlock.Dial(ctx, c.Seeds())
//	c.Kill(0)
package local

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/record"
	"rowlock/internal/folder"
	"rowlock/internal/node/api"
)

const loopback = "127.0.0.1"

// Config describes a cluster. Only Dir and Nodes are needed; zero leaves the rest to the nodes' defaults.
type Config struct {
	Binary     string // the rowlock binary; by default this process's own
	Dir        string // holds cluster.json, and each node's folder and log. A used one resumes its cluster.
	Nodes      int
	Zones      int // node i is in zone i mod Zones: see Zone
	Shards     int
	Budget     int
	ExactLimit int
	Adaptive   bool
	LockMemory int64
	// Coordinators is how many of the first nodes a new cluster has as such. It keeps them, unless Heal is set.
	// By default it has the most of 1, 3 and 5 that there are, and changes them by itself.
	Coordinators int
	Heal         bool
	Etcd         string // an external etcd, to use instead
	Restart      bool   // start a node again whenever it ends
	TLS          bool   // make certificates, and use them: see Certs

	Args func(i int) []string // more flags for node i
	Env  []string             // added to each node's environment
	// Front, if set, is called once for each node with the addresses that it will listen on.
	// It returns those that everyone else is told to use, such as a proxy's.
	Front func(i int, listen Ports) (Ports, error)
	// Host and Wrap, if set, put node i elsewhere, such as in a network namespace:
	// it listens on Host(i), and its command line is passed through Wrap.
	Host func(i int) string
	Wrap func(i int, argv []string) []string

	Started func(Node) // if set, is told of each new process; it must not call the Cluster

	API api.Client
	Log *slog.Logger // told when a node ends
}

// Zone returns the name of node i's zone, or nothing if there are no zones.
func (c Config) Zone(i int) string {
	if c.Zones == 0 {
		return ""
	}
	return fmt.Sprint("z", i%c.Zones)
}

// A Node is one entry of cluster.json.
type Node struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
	HTTP string `json:"http"`
	Zone string `json:"zone,omitempty"`
	PID  int    `json:"pid"` // of its latest process, which may have ended

	Dir    string `json:"-"` // its data folder
	Log    string `json:"-"` // the file that its output goes to
	Listen Ports  `json:"-"` // its own addresses, behind any Front
}

// A Cluster is a set of node processes. Its methods are safe for concurrent use.
type Cluster struct {
	cfg      Config
	name     string
	failed   chan error // the first node to end by itself before the cluster has formed
	running  sync.WaitGroup
	stopOnce sync.Once
	claims   []io.Closer
	release  func()

	mu      sync.Mutex
	nodes   []*process
	formed  bool
	stopped bool
	hung    []error
}

// layout is what a folder remembers, so that nodes get the same addresses every time.
type layout struct {
	Name  string `json:"name"`
	Ports []int  `json:"ports"`
}

// Start returns once every shard serves and every coordinator votes.
func Start(ctx context.Context, cfg Config) (_ *Cluster, err error) {
	if cfg.Nodes < 1 || cfg.Dir == "" {
		return nil, errors.New("a cluster needs a folder and at least one node")
	}
	if cfg.Binary == "" {
		if cfg.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	c := &Cluster{cfg: cfg, failed: make(chan error, 1)}
	if c.release, err = folder.Claim(cfg.Dir); err != nil {
		return nil, err
	}
	if err := c.form(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) form(ctx context.Context) error {
	os.Remove(c.path("cluster.json")) // its presence says that the cluster serves
	if err := c.checkShards(); err != nil {
		return err
	}
	err := c.layOut()
	if err == nil {
		err = cmp.Or(c.checkBackups(), c.secure())
	}
	if err != nil {
		return err
	}
	resumed, restored := slices.ContainsFunc(c.Nodes(), holdsCluster), c.firstWith("restore.json") >= 0
	for i := range c.nodes {
		if err := c.StartNode(i); err != nil {
			return err
		}
	}
	if !resumed {
		err = c.found(ctx, true)
	}
	if err == nil {
		err = unlessHopeless(ctx, c.waitUpgraded, c.firstProblem)
	}
	if err == nil && !resumed && c.cfg.Etcd == "" {
		err = c.until(ctx, c.keepersAreChosen)
	}
	if err == nil && (resumed || restored) {
		err = c.setDefaults(ctx)
	}
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.formed = true
	return c.publish()
}

// checkShards refuses to resume a cluster with another number of shards. It needs no port, so it comes before the ports are claimed.
func (c *Cluster) checkShards() error {
	var saved record.Checkpoint
	_, _ = folder.Read(c.path("n0/node.json"), &saved) // the node reports a file that cannot be read
	if has := saved.Cluster.Shards; has != 0 && c.cfg.Shards != 0 && has != c.cfg.Shards {
		return fmt.Errorf("the cluster has %d shards, not %d, and that cannot change", has, c.cfg.Shards)
	}
	return nil
}

// checkBackups refuses a backup that was restored into the cluster's own folder, or for a node that it does not have. No node would see that.
func (c *Cluster) checkBackups() error {
	for _, pattern := range []string{"restore.json", "n*/restore.json"} {
		found, _ := fs.Glob(os.DirFS(c.cfg.Dir), pattern) // both are well formed
		for _, file := range found {
			dir := filepath.Dir(c.path(file))
			if !slices.ContainsFunc(c.Nodes(), func(n Node) bool { return n.Dir == dir }) {
				return fmt.Errorf("a backup was restored into %s, which is the folder of none of its nodes: move %s to %s", dir, c.path(file), c.Nodes()[0].Dir)
			}
		}
	}
	return nil
}

// holdsCluster reports whether the node's folder has more than a promise to an init that failed.
func holdsCluster(n Node) bool {
	var saved record.Checkpoint
	_, err := folder.Read(filepath.Join(n.Dir, "node.json"), &saved)
	return err != nil || saved.Cluster.ID != ""
}

// keepersAreChosen returns nil once a new cluster has all the keepers that it will choose, so that a fault always meets the same ones.
func (c *Cluster) keepersAreChosen(ctx context.Context) error {
	s, err := c.cfg.API.Status(ctx, c.Nodes()[0].Addr)
	want := min(len(slices.DeleteFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Scratch })), record.MaxKeepers)
	if want == 2 {
		want = 1
	}
	if err == nil && (s.Keepers.Changing() || len(s.Keepers.Nodes) != want) {
		return fmt.Errorf("it has %d keepers, and is to have %d", len(s.Keepers.All()), want)
	}
	return err
}

// firstWith returns the first node that has a file in its folder, or -1.
func (c *Cluster) firstWith(file string) int {
	return slices.IndexFunc(c.Nodes(), func(n Node) bool {
		_, err := os.Stat(filepath.Join(n.Dir, file))
		return err == nil
	})
}

// Init does what "rowlock init" does. Start has done it, so it is only for nodes that have all lost their folders since.
func (c *Cluster) Init(ctx context.Context) error { return c.found(ctx, false) }

func (c *Cluster) coordinators() int { return cmp.Or(c.cfg.Coordinators, min((c.cfg.Nodes-1)|1, 5)) }

func (c *Cluster) found(ctx context.Context, closed bool) error {
	init := api.Init{Coordinators: c.Seeds()[:c.coordinators()], Expect: c.cfg.Nodes, Closed: closed, Fixed: c.cfg.Coordinators != 0 && !c.cfg.Heal}
	// A node that has a backup is the one to ask, since it may be the last to start.
	via := c.firstWith("restore.json")
	if via < 0 {
		via, init.Shards, init.Defaults = 0, c.cfg.Shards, record.Settings{Budget: c.cfg.Budget, ExactLimit: c.cfg.ExactLimit, Adaptive: c.cfg.Adaptive}
	}
	return c.until(ctx, foundOnce(func(ctx context.Context) error {
		_, err := c.cfg.API.Init(ctx, c.nodes[via].Addr, init)
		return err
	}))
}

// foundOnce lets init be tried again. A try that runs out of time on a busy machine may have founded the cluster all the same,
// and the coordinators that it did not reach then hear of it from the others.
func foundOnce(init func(context.Context) error) func(context.Context) error {
	begun := false
	return func(ctx context.Context) error {
		err := init(ctx)
		if err == nil || begun && strings.Contains(err.Error(), "already belongs to the cluster") {
			return nil
		}
		begun = begun || strings.Contains(err.Error(), "may yet take effect")
		return err
	}
}

// layOut gives each node its ports: those that it had before, if any.
func (c *Cluster) layOut() (err error) {
	l := layout{Name: "local-" + strings.ToLower(rand.Text()[:6])}
	if _, err := folder.Read(c.path("layout.json"), &l); err != nil {
		return err
	}
	if len(l.Ports) > c.cfg.Nodes {
		return fmt.Errorf("%s holds a cluster of %d nodes, and cannot be resumed with fewer", c.cfg.Dir, len(l.Ports))
	}
	c.name = l.Name
	for i := range c.cfg.Nodes {
		var claim io.Closer
		if i < len(l.Ports) {
			claim, err = reserve(l.Ports[i])
		} else {
			l.Ports = append(l.Ports, 0)
			l.Ports[i], claim, err = reserveAny()
		}
		if err != nil {
			return err
		}
		c.claims = append(c.claims, claim)
		p, err := c.newProcess(i, l.Ports[i])
		if err != nil {
			return err
		}
		p.Zone = c.cfg.Zone(i)
		c.nodes = append(c.nodes, p)
	}
	return folder.Write(c.path("layout.json"), l)
}

// setDefaults applies the limits asked for to a resumed or restored cluster, which was founded with its own.
func (c *Cluster) setDefaults(ctx context.Context) error {
	b, err := c.cfg.API.Backup(ctx, c.nodes[0].Addr)
	if err != nil {
		return err
	} else if c.cfg.Shards != 0 && c.cfg.Shards != b.Shards {
		return fmt.Errorf("the cluster has %d shards, not %d, and that cannot change", b.Shards, c.cfg.Shards)
	}
	change := api.TableChange{Table: record.Default}
	if c.cfg.Budget != 0 {
		change.Budget = &c.cfg.Budget
	} else if c.cfg.Adaptive {
		change.Budget, change.Adaptive = new(0), new(true)
	}
	// A limit that was set stays, unless the new budget is above it.
	if c.cfg.ExactLimit != 0 || b.Tables[record.Default].ExactLimit < c.cfg.Budget {
		change.ExactLimit = &c.cfg.ExactLimit
	}
	_, err = c.cfg.API.SetTable(ctx, c.nodes[0].Addr, change)
	return err
}

// WaitReady returns once every running node has joined, every shard serves and every coordinator votes.
func (c *Cluster) WaitReady(ctx context.Context) error { return c.until(ctx, c.problem) }

// hopelessAfter is long enough for coordinators that have just been handed their cluster to say so, on a busy machine.
const hopelessAfter = 10 * time.Second

// unlessHopeless waits, but ends if the coordinators keep saying that they need an operator, as they do after an init that was cut short.
func unlessHopeless(ctx context.Context, wait func(context.Context) error, problem func(context.Context) string) error {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() {
		for saidBefore := false; clock.Sleep(ctx, hopelessAfter) == nil; {
			why := problem(ctx)
			says := strings.Contains(why, "too few keepers have their data folders")
			if says && saidBefore {
				giveUp(fmt.Errorf("%w: %s", errHopeless, why))
			}
			saidBefore = says
		}
	}()
	err := wait(ctx)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, errHopeless) {
		return cause
	}
	return err
}

// errAwaitsRecovery does not keep a cluster from having formed, since the recovery needs its addresses.
var errAwaitsRecovery = errors.New("only a database's recovery can make it ready")

var errHopeless = errors.New("the cluster cannot start from its folder, so if it has never served, empty that")

func (c *Cluster) firstProblem(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, hopelessAfter)
	defer cancel()
	s, _ := c.cfg.API.Status(ctx, c.Nodes()[0].Addr) // silence is no verdict
	return s.Problem
}

// until repeats a call until it succeeds, or is refused as a mistake.
func (c *Cluster) until(ctx context.Context, call func(context.Context) error) error {
	for {
		began := time.Now()
		problem := call(ctx)
		if refusal, ok := errors.AsType[*api.Error](problem); problem == nil || ok && refusal.Status == http.StatusBadRequest {
			return problem
		}
		select {
		case <-time.After(30*time.Millisecond + min(2*time.Since(began), time.Second)):
		case err := <-c.failed:
			return err
		case <-ctx.Done():
			return fmt.Errorf("the cluster is not ready (%v): %w", problem, ctx.Err())
		}
	}
}

func (c *Cluster) problem(ctx context.Context) error {
	var running []Node
	for i, n := range c.Nodes() {
		if c.Running(i) {
			running = append(running, n)
		}
	}
	if len(running) == 0 {
		return errors.New("no node is running")
	}
	// The status is asked to its end, so that the last word on a failure is the cluster's own.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second+time.Duration(len(running))*10*time.Millisecond)
	defer cancel()
	// A status asks every node, so it is not asked for before there is any hope.
	if len(running) > 16 {
		if _, err := c.cfg.API.Owner(ctx, running[0].Addr, "4095"); err != nil {
			return err
		}
	}
	s, err := c.cfg.API.Status(ctx, running[0].Addr)
	switch {
	case err != nil:
		return err
	case !s.Ready && s.AwaitsRecovery && len(s.Nodes) >= len(running):
		return fmt.Errorf("%w: %s", errAwaitsRecovery, s.Problem)
	case !s.Ready:
		return errors.New(s.Problem)
	case len(s.Nodes) < len(running):
		return fmt.Errorf("%d of %d nodes have joined", len(s.Nodes), len(running))
	}
	return nil
}

// publish writes cluster.json. c.mu is held.
func (c *Cluster) publish() error {
	if !c.formed {
		return nil
	}
	return folder.Write(c.path("cluster.json"), map[string][]Node{"nodes": c.list()})
}

func (c *Cluster) path(name string) string { return filepath.Join(c.cfg.Dir, name) }

func (c *Cluster) list() []Node {
	nodes := make([]Node, len(c.nodes))
	for i, p := range c.nodes {
		nodes[i] = p.Node
	}
	return nodes
}

// Nodes lists the nodes, running or not. Node i is named "n<i>".
func (c *Cluster) Nodes() []Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.list()
}

// ClusterName returns what its nodes are given as --cluster.
func (c *Cluster) ClusterName() string { return c.name }

// Seeds returns every node's Addr.
func (c *Cluster) Seeds() []string {
	var seeds []string
	for _, n := range c.Nodes() {
		seeds = append(seeds, n.Addr)
	}
	return seeds
}

// Stop ends every node and waits for them. They are killed: there is nobody left to hand
// a shard to, and nothing on disk needs closing.
func (c *Cluster) Stop() {
	c.stopOnce.Do(func() {
		c.mu.Lock()
		c.stopped = true
		c.mu.Unlock()
		for i := range c.nodes {
			c.Signal(i, os.Kill)
		}
		c.running.Wait()
		os.Remove(c.path("cluster.json"))
		for _, claim := range c.claims {
			claim.Close()
		}
		c.release()
	})
}

// PreparedLog returns the path of node i's log of prepared locks.
func (c *Cluster) PreparedLog(i int) string { return filepath.Join(c.Nodes()[i].Dir, "prepared.db") }
