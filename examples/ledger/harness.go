package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

// A harness runs clerks on a site.
type harness struct {
	*site
	processes [clerks]*process
	running   sync.WaitGroup
	fail      func(error)
	log       log
	opened    time.Time // when all clerks were at work
}

type process struct {
	*exec.Cmd
	input  io.WriteCloser
	events chan string // "ready" and "trapped"; closed when it has ended
}

func run(ctx context.Context, s scenario, out io.Writer) (r report, err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	h := &harness{fail: fail, log: log{transfers: map[string]*transfer{}}}
	h.site, err = openSite(ctx, s, out)
	defer h.close()
	if err != nil {
		return r, err
	}
	if err := h.work(ctx); err != nil {
		fail(err)
	}
	h.running.Wait()
	if ctx.Err() != nil {
		return r, context.Cause(ctx)
	}
	if r, err = h.audit(ctx, time.Since(h.opened)); err == nil {
		h.say("%s", r.speed())
		h.say("%s", r)
	}
	return r, err
}

// work starts the clerks, does the faults in turn, and tells the clerks to stop once the last settlement has committed.
func (h *harness) work(ctx context.Context) error {
	for number := range clerks {
		if err := h.startClerk(ctx, number); err != nil {
			return err
		}
	}
	h.say("process 0 settles, and %d others transfer", clerks-1)
	h.opened = time.Now()
	for _, name := range h.Faults {
		time.Sleep(500 * time.Millisecond)
		if err := faults[name](h, ctx); err != nil || ctx.Err() != nil {
			return err
		}
	}
	time.Sleep(h.Duration - time.Since(h.opened))
	h.processes[0].input.Close()
	<-h.processes[0].events
	for _, p := range h.processes[1:] {
		p.input.Close()
	}
	return nil
}

func (h *harness) startClerk(ctx context.Context, number int) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	config, _ := json.Marshal(&clerk{access: h.access, Number: number, Night: h.log.nights() + 1})
	p := &process{Cmd: exec.CommandContext(ctx, self), events: make(chan string, 1)}
	p.Env, p.Stderr = append(os.Environ(), clerkEnv+"="+string(config)), os.Stderr
	if p.input, err = p.StdinPipe(); err != nil {
		return err
	}
	output, err := p.StdoutPipe()
	if err != nil {
		return err
	}
	if err := p.Start(); err != nil {
		return err
	}
	h.processes[number] = p
	h.running.Go(func() {
		defer close(p.events)
		h.log.follow(bufio.NewScanner(output), p.events)
		if err := p.Wait(); err != nil && p.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
			h.fail(fmt.Errorf("process %d: %w", number, err))
		}
	})
	<-p.events
	return nil
}
