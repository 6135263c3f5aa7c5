// Package peer starts and drives what rowlock is measured against: PostgreSQL's advisory locks and its real row
// locks, Redis with Lua scripts, and the bare echo. The rowlock binary does not import it.
package peer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"

	"rowlock/lab/bench"
	"rowlock/lab/local"
)

// ErrNotInstalled is matched by the error of a peer whose server is missing.
var ErrNotInstalled = errors.New("not installed")

// supported refuses what Redis and PostgreSQL, with their bounded pools, would only hang on.
func supported(c bench.Config) error {
	if len(c.Addr) > 0 || c.Open > 0 || c.Herd > 0 || c.Rings > 0 || c.Transfers > 0 {
		return errors.New("this peer runs only short transactions and settlements, on servers of its own")
	}
	return nil
}

// A group is the server processes of one peer, and all else that stopping it must undo.
type group struct {
	pids  []int
	undos []func()
	ended chan struct{} // closed when the latest server has ended, with all its children
}

// run has start fill a group and describe its system, and stops the group if that fails.
func run(start func(*group) (*bench.System, error)) (*bench.System, error) {
	g := &group{}
	sys, err := start(g)
	if err != nil {
		g.stop()
		return nil, err
	}
	sys.Stop = g.stop
	return sys, nil
}

func (g *group) stop() {
	for i := len(g.undos) - 1; i >= 0; i-- {
		g.undos[i]()
	}
}

// reserve returns a free loopback address.
func (g *group) reserve() (addr, port string, err error) {
	ports, claim, err := local.Reserve()
	if err != nil {
		return "", "", err
	}
	g.undos = append(g.undos, func() { claim.Close() })
	_, port, err = net.SplitHostPort(ports.Addr)
	return ports.Addr, port, err
}

// start runs a server, and returns once ready says that it answers.
func (g *group) start(ctx context.Context, cmd *exec.Cmd, ready func() error) error {
	var output bytes.Buffer
	cmd.Stdout, cmd.Stderr = &output, &output
	dieWithParent(cmd)
	if err := cmd.Start(); err != nil {
		return err
	}
	ended := make(chan struct{})
	go func() {
		_ = cmd.Wait()
		close(ended)
	}()
	g.pids, g.ended = append(g.pids, cmd.Process.Pid), ended
	g.undos = append(g.undos, func() {
		_ = cmd.Process.Signal(syscall.SIGQUIT) // ends each kind of server at once, and PostgreSQL's children with it
		<-ended
	})
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		err := ready()
		if err == nil {
			return nil
		}
		select {
		case <-ended:
			return fmt.Errorf("%s ended: %s", cmd.Path, &output)
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w", cmd.Path, err)
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func (g *group) usage(context.Context, bool) bench.Usage { return bench.ProcessUsage(g.pids...) }

func (g *group) tempDir() (string, error) {
	dir, err := os.MkdirTemp("", "rowlock-peer-")
	g.undos = append(g.undos, func() { os.RemoveAll(dir) })
	return dir, err
}

func listening(addr string) func() error {
	return func() error { return closed(net.Dial("tcp", addr)) }
}

func closed(c io.Closer, err error) error {
	if err != nil {
		return err
	}
	return c.Close()
}

// unleased is the part of a transaction that a peer does not have: it never says that locks were lost.
type unleased struct{}

func (unleased) Validate(context.Context) error { return nil }
func (unleased) Err() error                     { return nil }
