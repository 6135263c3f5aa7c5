package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// childVariable is set in the environment of the store and the front ends.
const childVariable = "ROWSQL_CHILD"

type config struct {
	dir          string
	port, fronts int
	unsafe       bool
}

// A service is three lock nodes, the store and the front ends, each a process that is started again whenever it ends.
type service struct {
	config
	ports []int // of the front ends
	seeds string

	cancel  context.CancelFunc
	running sync.WaitGroup
	pids    sync.Map // of the store and the front ends, by name
}

func start(ctx context.Context, c config) (s *service, err error) {
	s = &service{config: c}
	ctx, s.cancel = context.WithCancel(ctx)
	if s.dir, err = filepath.Abs(c.dir); err == nil {
		err = os.MkdirAll(s.dir, 0o755)
	}
	if err == nil {
		err = s.startLocks(ctx)
	}
	var store *net.TCPAddr
	if err == nil {
		store, err = s.startChild(ctx, "store", 0, s.dir)
	}
	for i := 0; i < c.fronts && err == nil; i++ {
		port := 0
		if c.port != 0 {
			port = c.port + i
		}
		var front *net.TCPAddr
		if front, err = s.startChild(ctx, fmt.Sprint("front", i), port, s.seeds, store.String(), strconv.FormatBool(c.unsafe)); err == nil {
			s.ports = append(s.ports, front.Port)
		}
	}
	if err != nil {
		s.stop()
		return nil, err
	}
	return s, nil
}

func (s *service) stop() {
	s.cancel()
	s.running.Wait()
}

func (s *service) path(name string) string { return filepath.Join(s.dir, name) }

// startLocks builds the rowlock command from this repository, and runs "rowlock up".
func (s *service) startLocks(ctx context.Context) error {
	root, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "rowlock").Output()
	if err != nil {
		return fmt.Errorf("finding the source of rowlock, for which this must run in examples/sql: %w", err)
	}
	build := exec.CommandContext(ctx, "go", "build", "-C", strings.TrimSpace(string(root)), "-o", s.path("rowlock"), "./cmd/rowlock")
	if out, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("building rowlock: %w\n%s", err, out)
	}

	up := exec.CommandContext(ctx, s.path("rowlock"), "up", "--nodes", "3", "--dir", s.path("locks"))
	up.Stderr, up.Cancel = os.Stderr, func() error { return up.Process.Signal(syscall.SIGTERM) }
	out, err := up.StdoutPipe()
	if err == nil {
		err = up.Start()
	}
	if err != nil {
		return err
	}
	_, err = bufio.NewReader(out).ReadString('\n') // it speaks once the cluster serves
	s.running.Go(func() { up.Wait() })
	if err != nil {
		return errors.New("the lock cluster has not started")
	}
	nodes, err := s.nodes()
	var seeds []string
	for _, n := range nodes {
		seeds = append(seeds, n.Addr)
	}
	if s.seeds = strings.Join(seeds, ","); err != nil {
		return err
	}
	// The store checks fences, so no commit needs time on the lease, and a lost lock node can be replaced in 0.1 s.
	// The empty --certs overrides an operator's ROWLOCK_CERTS, since this cluster has no TLS.
	if out, err := exec.CommandContext(ctx, s.path("rowlock"), "lease", "80ms", "--addr", s.seeds, "--certs=").CombinedOutput(); err != nil {
		return fmt.Errorf("turning on the quick lease: %w\n%s", err, out)
	}
	return nil
}

type node struct {
	Name, Addr string
	PID        int
}

func (s *service) nodes() ([]node, error) {
	var cluster struct{ Nodes []node }
	text, err := os.ReadFile(s.path("locks/cluster.json"))
	if err == nil {
		err = json.Unmarshal(text, &cluster)
	}
	return cluster.Nodes, err
}

func (s *service) startChild(ctx context.Context, name string, port int, args ...string) (*net.TCPAddr, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	socket, err := listener.File()
	if err != nil {
		return nil, err
	}
	launch := func() (*exec.Cmd, error) {
		child := exec.CommandContext(ctx, self, append([]string{name}, args...)...)
		child.Env, child.ExtraFiles, child.Stderr = append(os.Environ(), childVariable+"=1"), []*os.File{socket}, os.Stderr
		_, err := child.StdinPipe() // which closes if this process ends
		if err == nil {
			err = child.Start()
		}
		if err == nil {
			s.pids.Store(name, child.Process.Pid)
		}
		return child, err
	}
	child, err := launch()
	if err != nil {
		return nil, err
	}
	s.running.Go(func() {
		defer socket.Close()
		for {
			ended := child.Wait()
			select {
			case <-ctx.Done():
				return
			case <-time.After(500 * time.Millisecond):
			}
			if next, err := launch(); err == nil {
				child = next
				log.Printf("%s has ended (%v), and is now process %d", name, ended, child.Process.Pid)
			}
		}
	})
	return listener.Addr().(*net.TCPAddr), nil
}

func (s *service) pid(name string) int {
	pid, _ := s.pids.Load(name)
	return pid.(int)
}

func (s *service) describe(w io.Writer) {
	fmt.Fprintln(w, "Connect to any front end:")
	for i, port := range s.ports {
		fmt.Fprintf(w, "    mysql --host 127.0.0.1 --port %d --user root test    # process %d\n", port, s.pid(fmt.Sprint("front", i)))
	}
	fmt.Fprintf(w, "See who waits for whom:\n    %s waits --addr %s\n", s.path("rowlock"), s.seeds)
	fmt.Fprintf(w, "Any process that you kill is started again. The store is %d", s.pid("store"))
	nodes, _ := s.nodes() // it has just been read
	for _, n := range nodes {
		fmt.Fprintf(w, ", lock node %s is %d", n.Name, n.PID)
	}
	fmt.Fprintln(w, ".\nCtrl-C stops it all.")
}
