// Package coordinator keeps a node's data folder, and runs a member of etcd inside the node while it is a coordinator.
// Package membership makes the decisions, and says why they are safe. This one carries them out, in a loop:
//
//	ask the other coordinators for their reports ──► membership.Decide ──► one action (actions.go) ──► again
//
// # Rules
//
//  1. Nobody sees a change of state before it is on disk.
//  2. A member is stopped before the node says that it has none, and its folder is never read by another.
//  3. A coordinator that stops by choice first makes sure that the quorum can do without it (leave.go).
//
// For example, one of three coordinators restarts. It is idle, and the others report a leader, so it removes the member that its
// address had, joins as a learner, and is promoted once it has caught up.
package coordinator

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
	"rowlock/internal/net/certs"
	"rowlock/internal/notify"
)

// Config describes a node that may become a coordinator.
type Config struct {
	Dir   string // etcd's own folder, which no later process reads
	Self  record.Node
	Certs *certs.Folder
	Store *store.Store

	Disk membership.Disk             // as the process found it
	Save func(membership.Disk) error // returns once that would survive a power cut
	// Survey asks the other coordinators for their reports.
	Survey func(context.Context) []membership.Report
	Log    *slog.Logger
}

// A Keeper holds a node's membership.State, and its member of etcd.
type Keeper struct {
	cfg     Config
	changed notify.Signal

	updating sync.Mutex // held while the disk is written, which readers of state do not wait for
	state    atomic.Pointer[membership.State]
	member   atomic.Pointer[member]
	stopping atomic.Bool
	waiting  atomic.Pointer[string]

	// Only Run touches these.
	since     clock.Time // when it entered its phase, or last served
	unsettled clock.Time // since when it has had something to do
	remindAt  clock.Time
}

// New starts nothing.
func New(cfg Config) *Keeper {
	k := &Keeper{cfg: cfg, changed: notify.New(), since: clock.Now()}
	k.state.Store(new(membership.State{Node: cfg.Self, Disk: cfg.Disk}.Stop(newAttempt())))
	k.waiting.Store(new(""))
	return k
}

func newAttempt() string { return rand.Text()[:12] }

// Disk returns what is in the data folder.
func (k *Keeper) Disk() membership.Disk { return k.state.Load().Disk }

// Report says what this node has of etcd. It waits for no disk.
func (k *Keeper) Report() membership.Report {
	r := membership.Report{State: *k.state.Load(), Stopping: k.stopping.Load(), Waiting: *k.waiting.Load()}
	if m := k.member.Load(); m != nil {
		r.Voters, r.HasLeader = m.voters(), m.Server.Lead() != 0
	}
	return r
}

// Votes reports whether this node has a member that votes.
func (k *Keeper) Votes() bool { return k.state.Load().Phase == membership.Voting }

// Leads reports whether this node leads etcd.
func (k *Keeper) Leads() bool {
	m := k.member.Load()
	return m != nil && m.Server.Leader() == m.Server.MemberID()
}

// ErrDisk is the error of any call that could not save its change.
var ErrDisk = errors.New("cannot write to the data folder")

// update changes the state. Nobody sees the change before it is on disk, and if that fails there is none.
func (k *Keeper) update(change func(membership.State) membership.State) error {
	k.updating.Lock()
	defer k.updating.Unlock()
	old := k.state.Load()
	next := change(*old)
	if !reflect.DeepEqual(next.Disk, old.Disk) {
		if err := k.cfg.Save(next.Disk); err != nil {
			return fmt.Errorf("%w: %w", ErrDisk, err)
		}
		defer k.changed.Send()
	}
	k.state.Store(&next)
	return nil
}

// Learn saves a checkpoint from any source, if it is news. A node that is no coordinator needs only to find them, so it skips the rest.
func (k *Keeper) Learn(c record.Checkpoint) error {
	return k.update(func(s membership.State) membership.State {
		old := s.Disk
		isCoordinator := record.Among(c.Coordinators.All(), s.Node.Addr)
		etcdHasMoved := c.Cluster.ID != old.Cluster.ID || c.Cluster.Group != old.Cluster.Group || c.Coordinators.Version != old.Coordinators.Version
		if isCoordinator || etcdHasMoved {
			s.Disk = old.Learn(c)
		}
		return s
	})
}

// Init saves the first checkpoint of a cluster, unless this node belongs to another.
func (k *Keeper) Init(c record.Checkpoint) error {
	taken := false
	err := k.update(func(s membership.State) membership.State {
		s, taken = s.Init(c)
		return s
	})
	if err == nil && !taken {
		return fmt.Errorf("%s belongs to the cluster %s", k.cfg.Self.Name, k.Disk().Cluster.ID)
	}
	return err
}

// Refresh reads the checkpoint from a quorum, and saves it. A later one that the disk had before the read
// is from a history that several bad disks have made the cluster forget, so it gives way.
func (k *Keeper) Refresh(ctx context.Context) (record.Checkpoint, error) {
	before := k.Disk()
	c, err := placement.ReadCheckpoint(ctx, k.cfg.Store, before.Cluster.ID)
	if err != nil {
		return c, err
	}
	return c, k.update(func(s membership.State) membership.State {
		if s.Disk.Cluster.ID == c.Cluster.ID && !s.Disk.After(before.Checkpoint) {
			s.Disk = s.Disk.Overwrite(c)
		} else {
			s.Disk = s.Disk.Learn(c)
		}
		return s
	})
}

// pollEvery is how often a member is looked at. A lost leader is then noticed before an election could end.
const pollEvery = electionTimeout / 2

// Run keeps the member until ctx ends, and then stops it.
func (k *Keeper) Run(ctx context.Context) {
	if err := os.RemoveAll(k.cfg.Dir); err != nil {
		k.cfg.Log.Warn("cannot remove an earlier process's etcd", "err", err)
	}
	defer k.stop()
	for ctx.Err() == nil {
		var again <-chan time.Time
		var stopped <-chan struct{}
		rests := k.step(ctx)
		if m := k.member.Load(); m != nil {
			again, stopped = time.After(pollEvery), m.Server.StopNotify()
		}
		if !rests {
			// Most waits are over in a moment, and a long one should cost little.
			again = time.After(min(pollEvery/10+clock.Now().Sub(k.since)/50, pollEvery))
		}
		select {
		case <-again:
		case <-k.changed:
		case <-stopped:
			k.cfg.Log.Info("this node's etcd member has stopped, or was removed")
			k.stop()
		case <-ctx.Done():
		}
	}
}

// step takes one decision and carries it out. It reports whether there was nothing to do.
func (k *Keeper) step(ctx context.Context) (rests bool) {
	var answers []membership.State
	if !k.Report().Settled() {
		for _, r := range k.cfg.Survey(ctx) {
			answers = append(answers, r.State)
		}
	}
	self := k.Report()
	if self.Serves() {
		k.since = clock.Now()
	}
	d := membership.Decide(self.State, answers, clock.Now().Sub(k.since))
	if err := k.act(ctx, d); err != nil {
		d.Why = err.Error()
	}
	k.followBundle(ctx)
	if k.state.Load().Phase != self.Phase {
		k.since = clock.Now()
	}
	k.explain(d)
	return d.Action == membership.Rest
}

// callLimit is how long a keeper waits for a quorum before it looks at the others again. That is time for a few elections.
const callLimit = 1500 * time.Millisecond

func (k *Keeper) act(ctx context.Context, d membership.Decision) error {
	limit := callLimit
	if d.Action == membership.Join || d.Action == membership.FinishMove {
		limit *= 3 // each is several calls
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	switch d.Action {
	case membership.Join:
		return k.join(ctx)
	case membership.Accept:
		return k.update(func(s membership.State) membership.State { return s.Accept(d.Plan) })
	case membership.Found:
		return k.found()
	case membership.Vote:
		return k.vote(ctx)
	case membership.FinishMove:
		return k.finishMove(ctx)
	case membership.Stop:
		k.cfg.Log.Info("giving up this node's part in etcd", "why", d.Why)
		k.stop()
	}
	return nil
}

// A node that waits for its cluster says so in the log once that is longer than any election, and then now and again.
const (
	WarnAfter = 2 * time.Second
	WarnEvery = 30 * time.Second
)

// explain keeps the reason for a wait where the status finds it, and logs one that lasts.
func (k *Keeper) explain(d membership.Decision) {
	now := clock.Now()
	if d.Action == membership.Rest {
		k.unsettled, k.remindAt = 0, 0
		k.waiting.Store(new(""))
		return
	}
	k.unsettled = cmp.Or(k.unsettled, now)
	if d.Why == "" {
		return
	}
	if old := k.waiting.Swap(&d.Why); *old != d.Why {
		k.remindAt = min(k.remindAt, now.Add(WarnAfter))
	}
	if now.Sub(k.unsettled) > WarnAfter && now >= k.remindAt {
		k.cfg.Log.Warn("this coordinator is waiting", "for", now.Sub(k.unsettled).Round(time.Second), "why", d.Why)
		k.remindAt = now.Add(WarnEvery)
	}
}

// stop ends this attempt. The member stops first, because an idle node must have none.
func (k *Keeper) stop() {
	if m := k.member.Swap(nil); m != nil {
		m.stop()
	}
	os.RemoveAll(k.cfg.Dir)
	k.stopping.Store(false)
	k.since = clock.Now()
	_ = k.update(func(s membership.State) membership.State { return s.Stop(newAttempt()) }) // it writes nothing
	k.changed.Send()
}
