package chaos

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"rowlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/node/api"
	"rowlock/lab/history"
	"rowlock/lab/traffic"
	"rowlock/lab/workload"
)

// An auditFault is one way to hurt an audit's cluster.
type auditFault struct {
	name     string
	harmless bool // it may abort nobody, but for the transactions of a stopping node's public API
	// plan fills in whom the blow strikes and what it may cost, and returns what deals it.
	plan func(audit, *blow) (inject func() error)
}

// A blow is one fault. Its step has a node, a client and a length of 1 to 4 s, all drawn at random.
type blow struct {
	step
	before api.Status

	what string
	host int32 // if it strikes a client alone
	harm history.Harm
}

var auditFaults = []auditFault{
	{"drain", true, audit.drainNode},
	{"term-node", true, audit.termNode},
	{"short-cut", true, shortBreak("cut")},
	{"short-deaf", true, shortBreak("deaf")},
	{"short-mute", true, shortBreak("mute")},
	{"pause-long-lease", false, audit.pauseLongestLease},
	{"hog", true, func(a audit, _ *blow) func() error { return a.hog }},
	{"kill-node", false, audit.killNode},
	{"pause-node", false, audit.pauseNode},
	{"empty-disk", false, audit.emptyNodesDisk},
	{"old-disk", false, audit.oldNodesDisk},
	{"kill-all", false, audit.killAll},
	{"pause-client", false, longBreak("pause")},
	{"kill-client", false, audit.replaceClient},
	{"long-cut", false, longBreak("cut")},
	{"long-deaf", false, longBreak("deaf")},
	{"long-mute", false, longBreak("mute")},
	{"past-lease", false, audit.pastLease},
	{"several", false, audit.several},
	{"restore", false, audit.restore},
}

// zonedAuditFaults are dealt only to a cluster that can lose a zone.
var zonedAuditFaults = []auditFault{{"lose-zone", false, audit.loseZone}, {"lose-coordinator", false, audit.loseSomeCoordinator}}

// AuditKinds lists the names of an audit's faults.
func AuditKinds() (names []string) {
	for _, f := range slices.Concat(auditFaults, zonedAuditFaults) {
		names = append(names, f.name)
	}
	return names
}

// restartDelay is how long a node is down, as under `rowlock up`.
const restartDelay = 100 * ms

// endsNode notes that b ends or pauses its node, and so takes along the transactions of its public API and, if lost, its shards.
func (a audit) endsNode(b *blow, lost bool) {
	b.what, b.harm.Nodes = nodeName(b.node), append(b.harm.Nodes, a.cluster.Nodes()[b.node].HTTP, a.cluster.Nodes()[b.node].Addr)
	var spared []int // the shards whose standbys go on
	for _, n := range b.before.Nodes {
		if n.Name == b.what && lost {
			b.harm.Shards = append(b.harm.Shards, n.Shards...)
		} else if !slices.Contains(b.harm.Nodes, n.HTTP) {
			spared = append(spared, n.StandbyOf...)
		}
	}
	b.harm.Standbys = !slices.ContainsFunc(b.harm.Shards, func(shard int) bool { return !slices.Contains(spared, shard) })
}

func (a audit) endsAll(b *blow) {
	b.harm.Nodes = append(a.httpAddrs(), a.cluster.Seeds()...)
	for shard := range a.Shards {
		b.harm.Shards = append(b.harm.Shards, shard)
	}
}

func (a audit) drainNode(b *blow) func() error {
	b.what = nodeName(b.node)
	return func() error {
		ctx, cancel := context.WithTimeout(a.ctx, recovery)
		defer cancel()
		addr := a.cluster.Seeds()[b.node]
		return errors.Join(a.admin.Drain(ctx, addr, api.Drain{}), a.admin.Drain(ctx, addr, api.Drain{Undo: true}))
	}
}

func (a audit) termNode(b *blow) func() error {
	a.endsNode(b, false)
	return func() error { return a.terminate(step{node: b.node, length: restartDelay}) }
}

func (a audit) killNode(b *blow) func() error {
	a.endsNode(b, true)
	return a.timeFailover(b, func() error { return a.restart(step{node: b.node, length: restartDelay}, leaveAlone) })
}

func leaveAlone(string) error { return nil }

func (a audit) pauseNode(b *blow) func() error {
	a.endsNode(b, true)
	return a.timeFailover(b, func() error { return a.pause(step{node: b.node, length: b.length + time.Second}) })
}

// timeFailover adds to inject that the shards of b's node must grant again in time.
func (a audit) timeFailover(b *blow, inject func() error) func() error {
	return func() error {
		ctx, cancel := context.WithTimeout(a.ctx, recovery)
		defer cancel()
		client, err := a.dial(ctx)
		if err != nil {
			return err
		}
		defer client.Close()
		var late error
		var timing sync.WaitGroup
		timing.Go(func() { late = lateFailover(client.awaitShards(ctx, b.harm.Shards)) })
		err = inject()
		timing.Wait()
		return errors.Join(err, late)
	}
}

func (a audit) emptyNodesDisk(b *blow) func() error {
	a.noteLostFolder(b.node)
	a.endsNode(b, true)
	return func() error { return a.restart(step{node: b.node, length: restartDelay}, os.RemoveAll) }
}

// oldNodesDisk kills a node, and gives it its folder of a second before.
func (a audit) oldNodesDisk(b *blow) func() error {
	a.noteLostFolder(b.node)
	a.endsNode(b, true)
	return func() error {
		err := errors.Join(a.cluster.Signal(b.node, syscall.SIGSTOP), keepCopy(a.cluster.Nodes()[b.node].Dir), a.cluster.Signal(b.node, syscall.SIGCONT))
		workload.Sleep(a.ctx, time.Second)
		return errors.Join(err, a.restart(step{node: b.node, length: restartDelay}, putBackCopy))
	}
}

func (a audit) killAll(b *blow) func() error {
	a.endsAll(b)
	return func() error { return a.restartAll(func() error { return nil }) }
}

// restartAll kills every node, and starts them again once it has done something meanwhile.
func (a audit) restartAll(meanwhile func() error) (err error) {
	for i, name := range a.nodeNames {
		defer a.own(name)()
		err = errors.Join(err, a.cluster.Signal(i, os.Kill))
	}
	for i := range a.Nodes {
		<-a.cluster.Ended(i)
	}
	workload.Sleep(a.ctx, restartDelay)
	err = errors.Join(err, meanwhile())
	for i := range a.Nodes {
		err = errors.Join(err, a.cluster.StartNode(i))
	}
	return err
}

// silence returns what keeps b's client from every node for b's length, in a way that its network knows or by a pause.
func (a audit) silence(b *blow, how string) func() error {
	c := a.clients[b.client]
	b.what, b.host = fmt.Sprint(c.name, " ", how, " ", b.length), c.host()
	if how == "pause" {
		return func() error { return a.pauseClient(b.step) }
	}
	return func() error { return c.disturb(a.ctx, how, b.length) }
}

// shortBreak is one that rule 17 promises to ride out: 0.9 s, or less under a short lease.
func shortBreak(how string) func(audit, *blow) func() error {
	return func(a audit, b *blow) func() error {
		b.length = max(0, min(a.clients[b.client].options.Lease, holder.DefaultLease)-600*ms)
		return a.silence(b, how)
	}
}

func longBreak(how string) func(audit, *blow) func() error {
	return func(a audit, b *blow) func() error {
		b.harm = history.Harm{Silence: b.length, Aborts: true}
		return a.silence(b, how)
	}
}

// pauseLongestLease may cost its client only the locks that a holder waits for.
func (a audit) pauseLongestLease(b *blow) func() error {
	b.client, b.length = 0, longestLease-2*time.Second
	b.harm.Silence = b.length
	return a.silence(b, "pause")
}

// pastLease outlasts a longer lease, whose transactions are first in doubt, and then lose their locks.
func (a audit) pastLease(b *blow) func() error {
	b.client = []int{0, longer, longer}[a.dice.IntN(3)]
	b.length = a.clients[b.client].options.Lease + workload.Evenly(a.dice, time.Second, 2*time.Second)
	return longBreak([]string{"cut", "deaf", "mute", "pause"}[a.dice.IntN(4)])(a, b)
}

// replaceClient kills a client, and starts another once every lease of it has ended.
func (a audit) replaceClient(b *blow) func() error {
	c := a.clients[b.client]
	b.what, b.host = c.name, c.host()
	return func() error {
		c.options.Lease = a.drawLease(b.client)
		return a.killClient(step{client: b.client, length: longestLease})
	}
}

// several stops, kills and pauses nodes, while one client is paused and another is deaf.
func (a audit) several(b *blow) func() error {
	a.endsAll(b)
	b.harm.Several = true
	stopped, killed := step{node: a.dice.IntN(a.Nodes), length: restartDelay}, step{node: a.dice.IntN(a.Nodes), length: restartDelay}
	parts := []func() error{
		func() error { return a.clients[(b.client+1)%a.Clients].disturb(a.ctx, "deaf", b.length) },
		func() error { return a.pauseClient(b.step) },
		func() error { return a.terminate(stopped) },
		func() error { return a.restart(killed, leaveAlone) },
		func() error { return a.pause(b.step) },
	}
	return func() error {
		errs := make([]error, len(parts))
		var all sync.WaitGroup
		for i, part := range parts {
			all.Go(func() { errs[i] = part() })
		}
		all.Wait()
		return errors.Join(errs...)
	}
}

func (a audit) backup() string { return filepath.Join(a.Dir, "backup.json") }

func (a audit) command(args ...string) error {
	if out, err := exec.CommandContext(a.ctx, a.Binary, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("rowlock %s: %w: %s", args[0], err, out)
	}
	return nil
}

// restore loses every node with its disk, and founds a cluster at the same addresses from the backup that was taken before all faults.
// The old clients are killed only once new ones run, so that they can still trust their locks if the new cluster is early.
func (a audit) restore(b *blow) func() error {
	a.closedByOperator.Store(true)
	a.endsAll(b)
	return func() error {
		ctx, cancel := context.WithTimeout(a.ctx, recovery)
		defer cancel()
		err := a.restartAll(func() (err error) {
			for _, n := range a.cluster.Nodes() {
				err = errors.Join(err, os.RemoveAll(n.Dir))
			}
			// The checker wants fences to rise all the same: the margin is far more than an audit's faults use up.
			return errors.Join(err, a.command("restore", a.backup(), "--no-storage-keeps-fences", "--closed", "--dir", a.cluster.Nodes()[0].Dir))
		})
		if err = errors.Join(err, a.cluster.Init(ctx), a.cluster.WaitReady(ctx)); err != nil {
			return err
		}
		old := slices.Clone(a.clients)
		for i, c := range old {
			a.clients[i] = &client{name: c.name, part: c.part, options: traffic.ClientOptions{Lease: a.drawLease(i)}, flags: c.flags, wrap: c.wrap, starts: c.starts}
			err = errors.Join(err, a.startClient(a.clients[i]))
		}
		workload.Sleep(ctx, time.Second) // for the new ones to be granted locks
		for _, c := range old {
			c.kill()
		}
		workload.Sleep(ctx, longestLease)
		return err
	}
}

// hog fills a node's lock memory, and keeps it full for a second. Short transactions must not notice (rule 11).
func (a audit) hog() error {
	ctx, cancel := context.WithTimeout(a.ctx, recovery)
	defer cancel()
	client, err := rowlock.Dial(ctx, a.cluster.Seeds(), rowlock.WithCerts(a.cluster.Certs("client")))
	if err != nil {
		return err
	}
	defer client.Close()
	t, key, batch := client.Begin(), make([]byte, 1024), make([]rowlock.Key, 200)
	for n := uint64(0); err == nil && n*uint64(len(key)) < 2*auditMemory; {
		for i := range batch {
			n++
			binary.BigEndian.PutUint64(key, n)
			batch[i] = rowlock.Bytes(key)
		}
		_, err = t.Lock(ctx, traffic.HogsTable, rowlock.Shared, batch...)
	}
	if !errors.Is(err, rowlock.ErrLimit) {
		return fmt.Errorf("asking for twice the lock memory: %v", err)
	}
	workload.Sleep(ctx, time.Second)
	status, err := a.settle()
	for _, n := range status.Nodes {
		if n.Stats != nil && n.Stats.PeakMemory > auditMemory {
			return fmt.Errorf("%s has used %d bytes of lock memory, and has %d", n.Name, n.Stats.PeakMemory, auditMemory)
		}
	}
	return errors.Join(err, t.Validate(ctx), t.Release(ctx))
}
