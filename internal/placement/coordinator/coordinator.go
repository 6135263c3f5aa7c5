// Package coordinator runs etcd inside a node for as long as the roster says so.
//
// Raft assumes that a member never forgets a vote or an entry, and a process cannot tell whether
// its disk is the one that it left. So a member's identity lasts for one process. A coordinator
// that comes back and finds a quorum removes its old member, wipes its disk, and joins as a new
// learner, which neither votes nor answers until it has caught up. Only when there is no quorum
// without it does it start from its disk, and then by the rules of mayResume and maySplit.
package coordinator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"rowlock/internal/certs"
	"rowlock/internal/clock"
	"rowlock/internal/placement/record"
	"rowlock/internal/placement/store"
)

// Config describes a node that may become a coordinator.
type Config struct {
	Dir                    string // etcd's own folder
	Self                   record.Node
	ListenEtcd, ListenPeer string
	// With Certs the member opens neither port: the node does, and relays to DialEtcd and DialPeer.
	Certs *certs.Folder
	Store *store.Store
	// Roster returns the roster as this process has read it from etcd (empty until it has),
	// and a channel that is closed when that changes. The node must remember it across a crash.
	Roster func() (record.Roster, <-chan struct{})
	// Survey asks the other nodes that may be coordinators for their seats, and reports whether all answered that could know better than this one.
	Survey func(context.Context) (seats []record.Seat, all bool)
	// Silent names the other nodes of the newest known roster's circle that have no seat in a survey.
	Silent func([]record.Seat) []string
	// Resuming is called before a member starts from a disk, which may have forgotten something.
	Resuming func()
	Log      *slog.Logger
}

// A Keeper keeps a node's etcd member in step with the roster.
type Keeper struct {
	cfg        Config
	lonely     clock.Time // since when it has found no quorum
	leaderless clock.Time // since when its running member has known no leader
	suspect    []uint64   // voters to remove as soon as there is one
	bundle     string     // the CAs that the running member started with
	outdated   clock.Time // since when there have been others
	unheard    announcement
	watchdog   watchdog
	votes      atomic.Bool
	canvassing atomic.Bool
	renewing   atomic.Bool

	mu      sync.Mutex
	etcd    *embed.Etcd
	disk    record.Seat
	born    clock.Time // since when it has forgotten nothing
	joining bool       // the running member is new, and not yet known to vote
}

// New looks at the disk, and starts nothing.
func New(cfg Config) *Keeper {
	k := &Keeper{cfg: cfg, born: clock.Now()}
	k.readDisk()
	return k
}

func (k *Keeper) readDisk() {
	disk, err := readDisk(k.cfg.Dir)
	if err != nil {
		k.cfg.Log.Warn("ignoring etcd's data on this disk", "why", err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.etcd, k.disk = nil, disk
	k.votes.Store(false)
	k.renewing.Store(false)
}

func (k *Keeper) running() *embed.Etcd {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.etcd
}

// Seat says what this node has of an etcd member.
func (k *Keeper) Seat() record.Seat {
	k.mu.Lock()
	defer k.mu.Unlock()
	seat := k.disk
	if k.etcd != nil && k.joining {
		// Until it has replayed the log, a new member knows only the voters of the past.
		seat = record.Seat{ID: uint64(k.etcd.Server.MemberID()), Running: true}
	} else if k.etcd != nil {
		seat = runningSeat(k.etcd)
	}
	seat.Uptime, seat.Renewing = clock.Now().Sub(k.born), k.renewing.Load()
	return seat
}

// Votes reports whether the member voted at the keeper's last step. Unlike Seat, it never waits for a disk.
func (k *Keeper) Votes() bool { return k.votes.Load() }

// Leads reports whether this node leads etcd.
func (k *Keeper) Leads() bool {
	e := k.running()
	return e != nil && e.Server.Leader() == e.Server.MemberID()
}

// Found starts a new etcd cluster of this node alone. Call it before Run.
func (k *Keeper) Found(clusterID string) error {
	if err := k.wipe(); err != nil {
		return err
	}
	return k.start(clusterID, false)
}

func (k *Keeper) wipe() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.disk.ID != 0 {
		k.born = clock.Now() // it forgets as much as a process that loses its disk
	}
	k.disk = record.Seat{}
	return wipeDisk(k.cfg.Dir)
}

func (k *Keeper) start(token string, joining bool) error {
	if k.cfg.Certs != nil {
		k.bundle = k.cfg.Certs.Bundle()
	}
	e, err := startEtcd(k.cfg, token)
	if err != nil {
		return err
	}
	if k.cfg.Certs != nil {
		k.cfg.Log.Info("this node's etcd member has started with a CA bundle", "sha256", fmt.Sprintf("%x", sha256.Sum256([]byte(k.bundle))))
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.etcd, k.joining = e, joining
	return nil
}

// Run keeps the member until ctx ends, and then stops it.
func (k *Keeper) Run(ctx context.Context) {
	go k.watchdog.run(ctx, k.cfg.Log)
	go k.awaitVoters(ctx)
	for ctx.Err() == nil {
		k.watchdog.busy()
		roster, changed := k.cfg.Roster()
		k.followBundle(ctx, roster)
		k.stopIfStranded(ctx)
		settled, err := k.step(ctx, roster)
		k.watchdog.stepped(settled, err)
		k.votes.Store(k.Seat().Votes())
		pause := 5 * time.Millisecond
		if err != nil && ctx.Err() == nil {
			k.cfg.Log.Debug("a coordinator's step failed", "err", err)
			pause = 50 * time.Millisecond
		}
		var stopped <-chan struct{}
		if e := k.running(); e != nil {
			stopped = e.Server.StopNotify()
		}
		again := time.After(pause)
		if settled && stopped != nil {
			again = time.After(turn / 4)
		} else if settled {
			again = nil
		}
		select {
		case <-again:
		case <-changed:
		case <-stopped:
			k.cfg.Log.Info("this node's etcd member has stopped")
			k.watchdog.busy()
			stopEtcd(k.running())
			k.readDisk()
		case <-ctx.Done():
		}
	}
	if e := k.running(); e != nil {
		stopEtcd(e)
	}
}

const stepLimit = 1500 * time.Millisecond

// step takes the next step towards what the roster says, and reports whether none is left.
func (k *Keeper) step(ctx context.Context, roster record.Roster) (settled bool, err error) {
	k.stopIfRemoved(ctx)
	seat, wanted := k.Seat(), roster.Has(k.cfg.Self.Addr)
	retiring := slices.Contains(roster.Retiring, k.cfg.Self)
	switch {
	case !seat.Running && seat.ID == 0 && !wanted && !retiring:
		return true, nil
	case !seat.Running:
		return k.rejoin(ctx, roster)
	}
	ctx, cancel := context.WithTimeout(ctx, stepLimit)
	defer cancel()
	switch {
	case len(k.suspect) > 0:
		if err = k.cfg.Store.Remove(ctx, k.suspect[0]); err == nil {
			k.suspect = k.suspect[1:]
		}
		return false, err
	case !wanted && len(roster.Nodes) > 0:
		return false, k.retire(ctx, roster, seat)
	case !seat.Votes():
		return false, k.promote(ctx, seat.ID, len(roster.Nodes))
	}
	return true, nil
}

// rejoin is the step of a node whose member is not running.
func (k *Keeper) rejoin(ctx context.Context, roster record.Roster) (settled bool, err error) {
	members, err := k.seekQuorum(ctx)
	if err != nil || k.running() != nil {
		return false, err
	}
	k.lonely = 0
	ctx, cancel := context.WithTimeout(ctx, stepLimit)
	defer cancel()
	// The disk is kept for as long as its member counts towards a quorum.
	if i := slices.IndexFunc(members, func(m store.Member) bool { return m.Peer == k.cfg.Self.Peer }); i >= 0 {
		k.cfg.Log.Info("a quorum lives without this node: giving up its old etcd member")
		return false, k.cfg.Store.Remove(ctx, members[i].ID)
	}
	if err := k.wipe(); err != nil || !roster.Has(k.cfg.Self.Addr) {
		return err == nil, err
	}
	return false, k.join(ctx, members)
}

// seekQuorum returns etcd's members if a quorum answers. Meanwhile it may start this node's member from its disk.
// The two go on side by side, since a silent node holds up each.
func (k *Keeper) seekQuorum(ctx context.Context) (members []store.Member, err error) {
	k.lonely = cmp.Or(k.lonely, clock.Now())
	ctx, cancel := context.WithTimeout(ctx, stepLimit)
	var asking sync.WaitGroup
	asking.Go(func() {
		defer cancel()
		members, err = k.cfg.Store.Members(ctx)
	})
	why := store.ErrNoQuorum
	for why != nil && clock.Sleep(ctx, 100*time.Millisecond) == nil {
		why = k.resume(ctx)
	}
	cancel()
	if asking.Wait(); err != nil {
		return nil, why
	}
	return members, nil
}

// join starts a new member, as a learner.
func (k *Keeper) join(ctx context.Context, members []store.Member) error {
	if slices.ContainsFunc(members, func(m store.Member) bool { return m.Learner }) {
		return errors.New("another learner is joining, and etcd takes one at a time")
	}
	peerURL := k.cfg.url(k.cfg.Self.Peer)
	member, cluster, err := k.cfg.Store.AddLearner(ctx, peerURL.String())
	if err != nil {
		return err
	}
	k.unheard = announcement{}
	if err = newDisk(k.cfg.Dir, member, cluster); err == nil {
		err = k.start("", true)
	}
	if err != nil {
		k.cfg.Log.Warn("cannot start etcd", "err", err)
	}
	return err
}

func (k *Keeper) resume(ctx context.Context) error {
	seat := k.Seat()
	if seat.ID == 0 {
		return errors.New("no quorum, and nothing on this disk")
	}
	others, all := k.cfg.Survey(ctx)
	waited := clock.Now().Sub(k.lonely)
	v := mayResume(seat, others, all, waited)
	if lost := lostPartner(seat, others); lost != 0 && all && waited > doubt {
		v = verdict{start: true, lost: lost}
	}
	// This may be a copy from before others voted, and they may be serving out of reach.
	unsure := seat.Alone() && (!all || len(others) == 0 && waited < listen)
	early := waited < greeted && !(all && unanimous(seat, others))
	if !v.start || unsure || early || ctx.Err() != nil {
		return errors.New("no quorum, and it may not start from its disk yet")
	}
	if silent := k.cfg.Silent(others); v.voters != nil && maySplit(seat, others, v.voters, len(silent)) {
		return fmt.Errorf("no quorum here, but there may be one out of reach: start the silent nodes %v, or run \"rowlock forget\" for those that are gone for good", silent)
	}
	if v.lost != 0 {
		k.cfg.Log.Warn("the other of two voters has lost its disk: going on without it")
	}
	k.cfg.Log.Warn("no quorum without this node: starting etcd from its disk", "absent_voters", len(v.absent))
	k.cfg.Resuming()
	err := prepareDisk(k.cfg.Dir, seat, others, v.lost)
	if err == nil {
		err = k.start("", false)
	}
	if err != nil {
		k.cfg.Log.Error("cannot start etcd", "err", err)
		return err
	}
	k.suspect, k.lonely = v.absent, 0
	go k.canvass(k.running())
	return nil
}

// retire takes a running member out, once its replacement votes.
func (k *Keeper) retire(ctx context.Context, roster record.Roster, seat record.Seat) error {
	members, err := k.cfg.Store.Members(ctx)
	if err != nil {
		return err
	}
	for _, n := range roster.Nodes {
		if seat.Votes() && !slices.ContainsFunc(members, func(m store.Member) bool { return m.Peer == n.Peer && !m.Learner }) {
			return fmt.Errorf("it stays until %s votes", n.Name)
		}
	}
	k.StepDown(ctx)
	return k.cfg.Store.Remove(ctx, seat.ID)
}

// StepDown passes etcd's leadership to another member, if this one has it, to spare an election.
func (k *Keeper) StepDown(ctx context.Context) {
	e := k.running()
	if e == nil {
		return
	}
	done := make(chan error, 1)
	go func() { done <- e.Server.TryTransferLeadershipOnShutdown() }()
	select {
	case <-done:
	case <-time.After(time.Second):
	case <-ctx.Done():
	}
}

// Needed reports whether the quorum would go with this node.
func (k *Keeper) Needed(ctx context.Context) bool {
	seat := k.Seat()
	if !seat.Running {
		return false
	}
	if !seat.Votes() {
		return true // it is about to vote, perhaps as one of two
	}
	others := 0
	seats, _ := k.cfg.Survey(ctx)
	for _, s := range seats {
		if s.Votes() && s.ID != seat.ID && slices.Contains(seat.Voters, s.ID) {
			others++
		}
	}
	return others <= len(seat.Voters)/2
}
