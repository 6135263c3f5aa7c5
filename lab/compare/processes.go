package compare

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/bench"
	"rowlock/lab/cores"
	"rowlock/lab/local"
)

// onCluster is for runs with several client processes. It goes through "rowlock up", so that each version starts its own nodes.
func (r run) onCluster(ctx context.Context, measure func(ctx context.Context, addr, dir string) (figures, error)) (figures, error) {
	dir, err := os.MkdirTemp("", "rowlock-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	up := interruptible(ctx, "taskset", "-c", r.servers.String(), r.command[0], "up", fmt.Sprint("--nodes=", r.nodes), "--dir", filepath.Join(dir, "nodes"))
	lines, stop, err := start(up)
	if err != nil {
		return nil, err
	}
	defer stop()
	for lines.Scan() {
		var addr string
		if _, err := fmt.Sscanf(lines.Text(), "seed %s", &addr); err == nil {
			if err := r.dealCores(filepath.Join(dir, "nodes", "cluster.json")); err != nil {
				return nil, err
			}
			return measure(ctx, strings.TrimSuffix(addr, ","), dir)
		}
	}
	return nil, errors.New("the cluster did not start")
}

// dealCores gives each of the listed nodes a core of its own, if the trial asks for that.
func (r run) dealCores(list string) error {
	if !r.cores.oneEach {
		return nil
	}
	var cluster struct{ Nodes []local.Node }
	raw, err := os.ReadFile(list)
	err = errors.Join(err, json.Unmarshal(raw, &cluster))
	for i, node := range cluster.Nodes {
		err = errors.Join(err, cores.Set{r.servers[i%len(r.servers)]}.Pin(node.PID))
	}
	return err
}

// start runs a command in the background, and returns the lines that it prints.
func start(cmd *exec.Cmd) (lines *bufio.Scanner, stop func(), err error) {
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, nil, err
	}
	return bufio.NewScanner(out), func() {
		_ = cmd.Cancel() // it may have ended
		_ = cmd.Wait()   // which reports that signal
	}, cmd.Start()
}

// generateApart shares the load and the generators' cores among several processes, since one cannot offer all that a node carries.
func (r run) generateApart(ctx context.Context, addr, dir string) (figures, error) {
	const toGetReady = 2 * time.Second
	startAt := float64(time.Now().Add(toGetReady).UnixMilli()) / 1000
	shares := slices.Collect(slices.Chunk(r.generators, (len(r.generators)+r.processes-1)/r.processes))
	files, errs := make([]string, len(shares)), make([]error, len(shares))
	var running sync.WaitGroup
	for i, share := range shares {
		files[i] = filepath.Join(dir, fmt.Sprint(i, ".json"))
		running.Go(func() {
			_, errs[i] = output(ctx, slices.Concat(r.argv, []string{"--addr", addr, "--save", files[i], fmt.Sprintf("--start-at=%.3f", startAt),
				fmt.Sprintf("--generator=%d/%d", i, len(shares)), "--generator-cores", share.String()}))
		})
	}
	running.Wait()
	merged, err := r.figuresOf(ctx, slices.Concat(r.command, []string{"merge"}, files))
	if stolen, ok := merged["stolen_cores"]; ok {
		merged["stolen_cores"] = stolen / bench.Number(len(shares)) // each has counted the same machine
	}
	return merged, errors.Join(append(errs, err)...)
}

// holdIdly measures the CPU of many "rowlock shell" processes, while each holds one lock.
func (r run) holdIdly(ctx context.Context, addr, _ string) (figures, error) {
	const toSettle, measured = 2 * time.Second, 3 * time.Second
	var shells []shell
	var pids []int
	for key := range r.idle {
		cmd := exec.CommandContext(ctx, "taskset", "-c", r.generators.String(), r.command[0], "shell", "--addr", addr)
		s, stop, err := startShell(cmd)
		if err != nil {
			return nil, err
		}
		defer stop()
		shells, pids = append(shells, s), append(pids, cmd.Process.Pid)
		s.say(fmt.Sprint("lock 1 ", key))
	}
	if err := allAnswer(shells, "granted"); err != nil {
		return nil, err
	}
	_ = clock.Sleep(ctx, toSettle) // the shells end with ctx, and then do not answer
	begun, before := time.Now(), bench.ProcessUsage(pids...)
	_ = clock.Sleep(ctx, measured)
	took, after := time.Since(begun), bench.ProcessUsage(pids...)
	for _, s := range shells {
		s.say("validate")
	}
	return figures{"client_cores": bench.Number((after.CPUSeconds - before.CPUSeconds) / took.Seconds())}, allAnswer(shells, "every lock has been held")
}

type shell struct {
	say     func(command string)
	answers *bufio.Scanner
}

func startShell(cmd *exec.Cmd) (_ shell, stop func(), err error) {
	commands, err := cmd.StdinPipe()
	if err != nil {
		return shell{}, nil, err
	}
	answers, stop, err := start(cmd)
	return shell{func(command string) { fmt.Fprintln(commands, command) }, answers}, stop, err
}

func allAnswer(shells []shell, want string) error {
	for _, s := range shells {
		if s.answers.Scan(); strings.HasPrefix(s.answers.Text(), "began") { // a transaction, before its first lock
			s.answers.Scan()
		}
		if !strings.HasPrefix(s.answers.Text(), want) {
			return fmt.Errorf("an idle client said %q, and not %q", s.answers.Text(), want)
		}
	}
	return nil
}
