package chaos

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"rowlock/lab/history"
	"rowlock/lab/local"
	"rowlock/lab/traffic"
)

// A client is a process that runs `rowlock-lab chaos record`, and those that take its place when it is killed.
type client struct {
	name    string
	part    int
	options traffic.ClientOptions

	mu      sync.Mutex
	process *os.Process
	ended   chan struct{}
	killed  bool
	starts  uint64
}

func (r *run) startClient(c *client) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	path := filepath.Join(r.historyDir(), fmt.Sprintf("%s.%d%s", c.name, c.starts, history.Suffix))
	cmd := exec.Command(r.Lab, "chaos", "record", "--prepared", "--out", path, "--addr", strings.Join(r.cluster.Seeds(), ","),
		fmt.Sprint("--seed=", r.Seed+c.starts), fmt.Sprint("--part=", c.part), fmt.Sprint("--parts=", r.Clients),
		fmt.Sprint("--rate=", r.Rate), fmt.Sprint("--budget=", r.Budget), fmt.Sprint("--shards=", r.trafficShards()),
		fmt.Sprint("--duration=", time.Until(r.end)), fmt.Sprint("--varied=", r.Varied), fmt.Sprint("--run=", r.Retry))
	cmd.Args = append(cmd.Args, c.options.Flags()...)
	stderr := new(bytes.Buffer)
	cmd.Stdout, cmd.Stderr, cmd.Env = &progressReader{run: r, client: c.name}, stderr, append(os.Environ(), r.Env...)
	started, ended := make(chan error), make(chan struct{})
	go func() {
		defer close(ended)
		if local.RunChild(cmd, func(err error) { started <- err }); cmd.ProcessState == nil {
			return
		}
		_ = history.Seal(path) // it may have died before it had a file
		c.mu.Lock()
		defer c.mu.Unlock()
		if !cmd.ProcessState.Success() && !c.killed {
			r.problem("client %s ended by itself (%v): %.2000s", c.name, cmd.ProcessState, stderr)
		}
	}()
	if err := <-started; err != nil {
		return err
	}
	c.process, c.ended, c.killed = cmd.Process, ended, false
	c.starts++
	r.notePID(c.name, cmd.Process.Pid)
	return nil
}

func (c *client) current() (*os.Process, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.process, c.ended
}

func (c *client) kill() {
	c.mu.Lock()
	c.killed = true
	c.mu.Unlock()
	if process, ended := c.current(); process != nil {
		_ = process.Kill() // it may have ended
		<-ended
	}
}

// A progressReader takes a client's output.
type progressReader struct {
	run    *run
	client string
	rest   []byte
}

func (p *progressReader) Write(b []byte) (int, error) {
	p.rest = append(p.rest, b...)
	for {
		line, rest, whole := bytes.Cut(p.rest, []byte("\n"))
		if !whole {
			return len(b), nil
		}
		var progress traffic.Progress
		if err := json.Unmarshal(line, &progress); err != nil {
			return 0, err
		}
		p.rest = rest
		p.run.noteProgress(p.client, progress)
	}
}
