package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"time"

	"rowlock/lab/local"
)

// childFlag makes this program one of another's --processes. Its Config then comes from its input, and not from its flags.
const childFlag = "child"

// inProcesses divides this generator's share among itself and its children, and merges their results.
func (r runner) inProcesses(ctx context.Context) (*Result, error) {
	if len(r.sys.Addrs) == 0 {
		return nil, errors.New("--processes is only for rowlock and the echo")
	}
	r.Addr, r.Generator, r.Of = r.sys.Addrs, r.Generator*r.Processes, r.Of*r.Processes
	if r.sys.Cluster != nil {
		r.Certs = r.sys.Cluster.certs
	}
	if r.echo != nil {
		r.EchoAddr = r.echo.Addrs
	}
	if r.StartAt.IsZero() {
		r.StartAt = time.Now().Add(r.Warmup + time.Second + time.Duration(r.Processes)*20*time.Millisecond)
	}
	willLose, err := r.shardsToBeLost()
	if err != nil {
		return nil, err
	}
	results, errs := make([]*Result, r.Processes), make([]error, r.Processes)
	var children sync.WaitGroup
	for i := 1; i < r.Processes; i++ {
		c := r.Config
		c.Generator, c.WillLose = c.Generator+i, willLose
		children.Go(func() { results[i], errs[i] = startChild(ctx, c) })
	}
	merged, err := r.generate(ctx)
	children.Wait()
	if err := cmp.Or(err, cmp.Or(errs...)); err != nil {
		return nil, err
	}
	merged.forgetUnsaved()
	for _, result := range results[1:] {
		result.Config.WillLose = r.WillLose
		if err := merged.Merge(result); err != nil {
			return nil, err
		}
	}
	return merged, nil
}

// shardsToBeLost is for the children, which must know which of their transactions need none of those.
func (r runner) shardsToBeLost() ([]int, error) {
	if failsOwner := r.Fault == killOwner || r.Fault == pauseOwner; !failsOwner || r.sys.Cluster == nil || r.Generator > 0 {
		return r.WillLose, nil
	}
	d := disturbance{runner: r, obstacle: r.Config.obstacle()}
	victim, _, err := d.pickVictim()
	return d.lossOf(victim, r.sys.Cluster.status).shards, err
}

// forgetUnsaved makes r what it would be if it had been saved and loaded.
func (r *Result) forgetUnsaved() {
	r.Config.Certs, r.Config.StartAt = "", time.Time{}
	for _, part := range r.repeats() {
		if part != nil {
			part.forgetUnsaved()
		}
	}
}

func startChild(ctx context.Context, c Config) (*Result, error) {
	var in, out, complaints bytes.Buffer
	self, err := os.Executable()
	if err = cmp.Or(err, gob.NewEncoder(&in).Encode(c)); err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, self, append(os.Args[1:], "--"+childFlag)...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = &in, &out, &complaints
	local.RunChild(cmd, func(failed error) { err = failed })
	result := &Result{}
	if err = cmp.Or(err, json.Unmarshal(out.Bytes(), result)); err != nil {
		return nil, fmt.Errorf("generator %d: %w: %s", c.Generator, err, &complaints)
	}
	return result, nil
}

// beChild is the other half of startChild.
func beChild(ctx context.Context, in io.Reader, out io.Writer, start Starter) error {
	var r runner
	err := gob.NewDecoder(in).Decode(&r.Config)
	if err == nil {
		r.sys, err = start(ctx, r.Config)
	}
	if err != nil {
		return err
	}
	defer r.sys.Stop()
	result, err := r.generate(ctx)
	if err != nil {
		return err
	}
	return json.NewEncoder(out).Encode(result)
}
