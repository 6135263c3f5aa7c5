package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/workload"
)

// recovery is how long the cluster may take over something that must happen by itself, other faults notwithstanding.
const recovery = time.Minute

func (r *run) kill(s step) error {
	if s.node == r.Nodes-1 { // it leads, and is to be spared
		s.name = "pause-leader"
		return r.pause(s)
	}
	return r.restart(s, func(dir string) error {
		if _, err := os.Stat(dir + ".old"); err == nil {
			return nil
		}
		if _, err := os.Stat(dir); os.IsNotExist(err) {
			return nil // it was started with an empty disk, and killed before it had made its folder
		}
		return keepCopy(dir)
	})
}

// keepCopy runs cp, since os.CopyFS stops at the sockets that a node with TLS leaves.
func keepCopy(dir string) error { return exec.Command("cp", "-a", dir, dir+".old").Run() }

func putBackCopy(dir string) error { return errors.Join(os.RemoveAll(dir), os.Rename(dir+".old", dir)) }

// restart kills a node, lets tamper at its folder, and starts it again.
func (r *run) restart(s step, tamper func(dir string) error) error {
	defer r.own(nodeName(s.node))()
	defer r.begin(s, nodeName(s.node))()
	if err := errors.Join(r.cluster.Kill(s.node), tamper(r.cluster.Nodes()[s.node].Dir)); err != nil {
		return err
	}
	workload.Sleep(r.ctx, s.length)
	return r.cluster.StartNode(s.node)
}

func (r *run) emptyDisk(s step) error { return r.loseDisk(s, os.RemoveAll) }

// oldDisk puts back the folder as it was when the node was first killed since the last time.
func (r *run) oldDisk(s step) error {
	if _, err := os.Stat(r.cluster.Nodes()[s.node].Dir + ".old"); err != nil {
		first := s
		first.name = "kill-node"
		if err := r.kill(first); err != nil {
			return err
		}
		workload.Sleep(r.ctx, 2*time.Second)
	}
	return r.loseDisk(s, func(dir string) error {
		if _, err := os.Stat(dir + ".old"); err != nil {
			return nil // another fault has just used it
		}
		return putBackCopy(dir)
	})
}

// loseDisk takes one disk at a time, from a cluster that has three voters. Nothing can survive losing a majority's.
func (r *run) loseDisk(s step, tamper func(dir string) error) error {
	defer r.own("disks")()
	for len(r.voters()) < 3 {
		if !workload.Sleep(r.ctx, 100*ms) || time.Until(r.end) < 0 {
			return nil
		}
	}
	r.noteLostFolder(s.node)
	if err := r.restart(s, tamper); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, recovery)
	defer cancel()
	for {
		err := r.admin.Ready(ctx, r.cluster.Nodes()[s.node].Listen.Addr)
		if err == nil || !workload.Sleep(ctx, 100*ms) {
			return err
		}
	}
}

func (r *run) terminate(s step) error {
	defer r.own(nodeName(s.node))()
	defer r.begin(s, nodeName(s.node))()
	if err := stopGently(r.ctx, r.cluster, s.node); err != nil {
		return err
	}
	workload.Sleep(r.ctx, s.length)
	return r.cluster.StartNode(s.node)
}

// stopGently returns once a node has handed over its shards and ended.
func stopGently(ctx context.Context, cluster *local.Cluster, node int) error {
	ended := cluster.Ended(node)
	if err := cluster.Signal(node, syscall.SIGTERM); err != nil {
		return err
	}
	return awaitEnd(ctx, ended)
}

func awaitEnd(ctx context.Context, ended <-chan struct{}) error {
	select {
	case <-ended:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(recovery):
		return fmt.Errorf("it was still running %v after SIGTERM", recovery)
	}
}

// drain leaves the node open to other faults, which then strike in the middle of its moves.
func (r *run) drain(s step) error {
	defer r.own("drain " + nodeName(s.node))()
	defer r.begin(s, nodeName(s.node))()
	ask := func(d api.Drain) error {
		ctx, cancel := context.WithTimeout(r.ctx, 3*time.Second)
		defer cancel()
		return r.admin.Drain(ctx, r.cluster.Nodes()[s.node].Listen.Addr, d)
	}
	_ = ask(api.Drain{}) // another fault may get in its way
	workload.Sleep(r.ctx, s.length)
	for start := time.Now(); ; {
		if err := ask(api.Drain{Undo: true}); err == nil || time.Since(start) > recovery || !workload.Sleep(r.ctx, 100*ms) {
			return err
		}
	}
}

func (r *run) pause(s step) error {
	defer r.own(nodeName(s.node))()
	defer r.begin(s, nodeName(s.node))()
	return r.suspend(s, func(sig os.Signal) error { return r.cluster.Signal(s.node, sig) })
}

func (r *run) suspend(s step, signal func(os.Signal) error) error {
	if err := signal(syscall.SIGSTOP); err != nil {
		return err
	}
	workload.Sleep(r.ctx, s.length)
	return signal(syscall.SIGCONT)
}

func (r *run) pauseClient(s step) error {
	c := r.clients[s.client]
	defer r.own(c.name)()
	defer r.begin(s, c.name)()
	process, _ := c.current()
	if err := r.suspend(s, process.Signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

func (r *run) killClient(s step) error {
	c := r.clients[s.client]
	defer r.own(c.name)()
	defer r.begin(s, c.name)()
	c.kill()
	workload.Sleep(r.ctx, s.length)
	return r.startClient(c)
}
