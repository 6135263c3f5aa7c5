package chaos

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"rowlock/lab/check"
	"rowlock/lab/history"
	"rowlock/lab/local"
)

// check judges a history that is complete.
func (r *run) check() (*check.Report, error) {
	merge, err := history.Open(r.historyDir())
	if err != nil {
		return nil, err
	}
	return check.Run(r.ctx, merge, check.Config{Stalls: r.Stalls})
}

// startChecker follows the history as it grows. Call verdict once its writers have all ended.
//
// The checker has a process of its own, with few threads and a low priority. After a fault its heap can reach
// gigabytes, and collecting that must take no time from the proxies in this process, nor the whole machine.
func (r *run) startChecker() (verdict func() (*check.Report, error), err error) {
	cmd := exec.CommandContext(r.ctx, r.Lab, "check", "--follow", "--json", fmt.Sprint("--stalls=", r.Stalls), r.historyDir())
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr, cmd.Env = &stdout, &stderr, append(os.Environ(), "GOMAXPROCS=6")
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	started, ended := make(chan error), make(chan struct{})
	go func() {
		defer close(ended)
		local.RunChild(cmd, func(err error) { started <- err })
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	_ = syscall.Setpriority(syscall.PRIO_PGRP, cmd.Process.Pid, 5) // it works as well without
	return func() (*check.Report, error) {
		fmt.Fprintln(r.Live, "the history is complete; waiting for the checker")
		_ = stdin.Close()
		<-ended
		report := new(check.Report)
		if err := json.Unmarshal(stdout.Bytes(), report); err != nil || report.Held() != cmd.ProcessState.Success() {
			return nil, errors.Join(r.ctx.Err(), fmt.Errorf("the checker gave no verdict (%v): %.2000s", cmd.ProcessState, &stderr))
		}
		return report, nil
	}, nil
}
