package local

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"rowlock/internal/cluster/record"
)

// A process is a node, and its latest run. The Cluster's mutex guards it.
type process struct {
	Node
	front Ports
	os    *os.Process   // nil while it is down
	ended chan struct{} // closed when the latest run has ended
}

func (c *Cluster) newProcess(i, port int) (p *process, err error) {
	host := loopback
	if c.cfg.Host != nil {
		host = c.cfg.Host(i)
	}
	name, listen := "n"+strconv.Itoa(i), portsAt(host, port)
	front := listen
	if c.cfg.Front != nil {
		front, err = c.cfg.Front(i, listen)
	}
	node := Node{Name: name, Addr: front.Addr, HTTP: front.HTTP, Dir: c.path(name), Log: c.path(name + ".log"), Listen: listen}
	return &process{Node: node, front: front}, err
}

// command returns node i's command line.
func (c *Cluster) command(i int) []string {
	p := c.nodes[i]
	argv := []string{c.cfg.Binary, "node", "--name", p.Name, "--dir", p.Dir,
		"--listen", p.Listen.Addr, "--http", p.Listen.HTTP, "--etcd-listen", p.Listen.Etcd, "--peer-listen", p.Listen.Peer}
	if p.front != p.Listen {
		argv = append(argv, "--advertise", p.front.Addr, "--http-advertise", p.front.HTTP,
			"--etcd-advertise", p.front.Etcd, "--peer-advertise", p.front.Peer)
	}
	var seeds []string
	named := c.nodes[:min(len(c.nodes), 7)]
	if len(c.nodes) > record.MaxKeepers {
		named = c.nodes[:c.coordinators()] // every node would call any other seed once a second
	}
	for _, seed := range named {
		seeds = append(seeds, seed.Addr)
	}
	argv = append(argv, "--cluster", c.name, "--join", strings.Join(seeds, ","))
	number := func(flag string, n int64) {
		if n != 0 {
			argv = append(argv, flag, strconv.FormatInt(n, 10))
		}
	}
	if c.cfg.Etcd != "" {
		argv = append(argv, "--etcd", c.cfg.Etcd)
	}
	if p.Zone != "" {
		argv = append(argv, "--zone", p.Zone)
	}
	number("--lock-memory", c.cfg.LockMemory)
	// Even if empty, or the node would take up an operator's ROWLOCK_CERTS.
	argv = append(argv, "--certs="+c.Certs(p.Name))
	if !c.cfg.TLS && c.cfg.Host != nil {
		argv = append(argv, "--insecure")
	}
	if c.cfg.Args != nil {
		argv = append(argv, c.cfg.Args(i)...)
	}
	if c.cfg.Wrap != nil {
		argv = c.cfg.Wrap(i, argv)
	}
	return argv
}

// StartNode starts node i again, unless it is running. It does not wait for the node to join.
func (c *Cluster) StartNode(i int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.nodes[i]
	if c.stopped {
		return errors.New("the cluster has stopped")
	} else if p.os != nil {
		return nil
	}
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	argv := c.command(i)
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	if len(c.nodes) > max(runtime.NumCPU(), 16) && i >= 5 {
		// Each would otherwise collect its garbage on every core. The first five carry etcd.
		cmd.Env = []string{"GOMAXPROCS=2"}
	}
	cmd.Env = slices.Concat(cmd.Env, os.Environ(), c.cfg.Env) // the last of a name counts

	started := make(chan error)
	c.running.Go(func() {
		began := time.Now()
		RunChild(cmd, func(err error) { started <- err })
		if cmd.Process != nil {
			c.ended(i, cmd.ProcessState, time.Since(began))
		}
	})
	if err := <-started; err != nil {
		return err
	}
	p.os, p.PID, p.ended = cmd.Process, cmd.Process.Pid, make(chan struct{})
	if c.cfg.Started != nil {
		c.cfg.Started(p.Node)
	}
	return c.publish()
}

func (c *Cluster) ended(i int, state *os.ProcessState, lived time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.nodes[i]
	p.os = nil
	close(p.ended)
	if state.ExitCode() > 0 && strings.Contains(lastLine(p.Log), forcedExit) {
		c.hung = append(c.hung, fmt.Errorf("%s: %s", p.Name, lastLine(p.Log)))
	}
	switch {
	case c.stopped:
	case !c.formed:
		select {
		case c.failed <- fmt.Errorf("node %s ended (%v): %s", p.Name, state, lastLine(p.Log)):
		default:
		}
	default:
		c.cfg.Log.Warn("a node ended", "node", p.Name, "how", state.String(), "restart", c.cfg.Restart)
		if c.cfg.Restart {
			// A node that cannot start is tried once a second.
			time.AfterFunc(max(time.Second-lived, 100*time.Millisecond), func() { c.restart(i) })
		}
	}
}

// forcedExit is in the last words of a node that has given up waiting for its own parts.
const forcedExit = "and ends regardless"

// Hung returns an error for each process so far that has ended only by force, because a part of it would not close.
func (c *Cluster) Hung() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return errors.Join(c.hung...)
}

// A node outlives a panic of its etcd, so only its log tells of one. A line that a full disk has cut short does not match.
var (
	memberFailed = regexp.MustCompile(`why"?[=:]"(its etcd member has failed(?:[^"\\\n]|\\.)*)"}?\n`)
	diskIsFull   = regexp.MustCompile(`no space left on device|file too large`)
	dataRace     = regexp.MustCompile(`(?s)WARNING: DATA RACE\n.*?\n==================`) // as a binary that was built with -race reports it
)

// Broken is Hung, and an error for each member of etcd so far that has failed for any reason but a full disk,
// and for each node that has reported a data race.
func (c *Cluster) Broken() error {
	err := c.Hung()
	for _, n := range c.Nodes() {
		log, _ := os.ReadFile(n.Log) // it may never have started
		if race := dataRace.Find(log); race != nil {
			err = errors.Join(err, fmt.Errorf("%s: %s", n.Name, race))
		}
		for _, match := range memberFailed.FindAllSubmatch(log, -1) {
			if !diskIsFull.Match(match[1]) {
				err = errors.Join(err, fmt.Errorf("%s: %s", n.Name, match[1]))
			}
		}
	}
	return err
}

func (c *Cluster) restart(i int) {
	err := c.StartNode(i)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil && !c.stopped {
		c.cfg.Log.Error("cannot restart a node", "node", c.nodes[i].Name, "err", err)
		time.AfterFunc(time.Second, func() { c.restart(i) })
	}
}

func lastLine(path string) string {
	data, _ := os.ReadFile(path)
	data = bytes.TrimSpace(data)
	return strings.TrimPrefix(string(data[bytes.LastIndexByte(data, '\n')+1:]), "rowlock: ")
}

// Running reports whether node i has a process, paused or not.
func (c *Cluster) Running(i int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[i].os != nil
}

// Signal sends sig to node i. SIGTERM makes it hand over its shards and end. After SIGSTOP it answers nothing more.
func (c *Cluster) Signal(i int, sig os.Signal) error {
	c.mu.Lock()
	process, name := c.nodes[i].os, c.nodes[i].Name
	c.mu.Unlock()
	if process == nil {
		return fmt.Errorf("node %s is not running", name)
	}
	return signalChild(process, sig)
}

// Ended returns a channel that is closed once the latest process of node i has ended.
func (c *Cluster) Ended(i int) <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[i].ended
}

// Kill ends node i with SIGKILL, and waits until it is gone.
func (c *Cluster) Kill(i int) error {
	ended := c.Ended(i)
	if err := c.Signal(i, os.Kill); err != nil {
		return err
	}
	<-ended
	return nil
}

// KillAll is a power cut: every node that runs stands still before the first is killed, so none can act on another's end.
func (c *Cluster) KillAll() (err error) {
	var ends []<-chan struct{}
	for _, signal := range []os.Signal{syscall.SIGSTOP, os.Kill} {
		ends = nil
		for i := range c.Nodes() {
			if ended := c.Ended(i); c.Running(i) {
				ends, err = append(ends, ended), errors.Join(err, c.Signal(i, signal))
			}
		}
	}
	for _, ended := range ends {
		<-ended
	}
	return err
}
