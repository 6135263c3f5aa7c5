package coordinator

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
)

// found starts the member of the accepted plan.
// A party that cannot start one stays in the plan, so that the others go on without it.
func (sv *Supervisor) found() error {
	if err := sv.mayStart(); err != nil {
		return err
	}
	if err := sv.update(membership.State.Start); err != nil {
		return err
	}
	plan := sv.state.Load().Plan
	sv.cfg.Log.Info("starting etcd afresh from a checkpoint", "generation", plan.Generation, "voters", len(plan.Voters), "epochs_above", plan.First.Cluster.Floor)
	peers := map[string][]url.URL{}
	for _, p := range plan.Voters {
		peers[p.Attempt] = []url.URL{sv.cfg.url(p.Peer)}
	}
	return sv.start(peers, plan.First.Cluster.Group)
}

// start gives up the attempt if etcd does not start.
func (sv *Supervisor) start(peers map[string][]url.URL, newGroup string) error {
	m, err := startMember(sv.cfg, sv.state.Load().Attempt, peers, newGroup)
	if err != nil {
		if errors.Is(err, errFailed) {
			sv.backOff(err)
		}
		sv.stop()
		return fmt.Errorf("cannot start etcd: %w", err)
	}
	sv.member.Store(m)
	if sv.cfg.Certs != nil {
		sv.cfg.Log.Info("this node's etcd member has started with a CA bundle", "sha256", fmt.Sprintf("%x", sha256.Sum256([]byte(m.bundle))))
	}
	return nil
}

// join puts a learner in the place of the members that this address had.
func (sv *Supervisor) join(ctx context.Context) error {
	if err := sv.mayStart(); err != nil {
		return err
	}
	known := sv.Disk().Coordinators
	c, err := sv.confirm(ctx, known)
	if err != nil {
		return err
	}
	group := sv.cfg.Store.In(c.Cluster.Group)
	if err := removeMembers(ctx, group, func(m store.Member) bool { return m.URLs[0].Host == sv.cfg.Self.Peer }); err != nil {
		return err
	}
	if err := sv.update(func(s membership.State) membership.State { return s.Join(c.Cluster.Group) }); err != nil {
		return err
	}
	var members []store.Member
	attempt := sv.state.Load().Attempt
	own := sv.cfg.learnerURLs(attempt)
	err = group.AddLearner(ctx, own)
	if err == nil {
		// A move that takes this node off the list after this point will find the learner, and remove it.
		_, err = sv.confirm(ctx, known)
	}
	if err == nil {
		members, err = group.Members(ctx)
	}
	if err == nil {
		err = prepareLearner(filepath.Join(sv.cfg.Dir, attempt), members, own)
	}
	if err != nil {
		sv.stop()
		return err
	}
	return sv.start(map[string][]url.URL{attempt: own}, "")
}

// confirm saves a quorum's checkpoint, and fails unless that has the list of coordinators by which a decision was taken.
func (sv *Supervisor) confirm(ctx context.Context, known record.Coordinators) (record.Checkpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	c, err := sv.Refresh(ctx)
	switch list := c.Coordinators; {
	case err != nil:
		return c, err
	case list.Version != known.Version || list.Move != known.Move || !list.Has(sv.cfg.Self.Addr):
		return c, errors.New("the coordinators have changed")
	}
	return c, nil
}

func removeMembers(ctx context.Context, group *store.Store, which func(store.Member) bool) error {
	members, err := group.Members(ctx)
	for _, m := range members {
		if err == nil && which(m) {
			err = group.Remove(ctx, m.ID)
		}
	}
	return err
}

// vote takes a member that has started to the point where it votes and serves.
func (sv *Supervisor) vote(ctx context.Context) (err error) {
	s, m := sv.state.Load(), sv.member.Load()
	if !m.ready() {
		if s.Phase == membership.Joining && m.hasOnlyASnapshot() {
			_, _ = sv.cfg.Store.In(s.Group).Do(ctx, clientv3.OpDelete("/rowlock/nothing")) // an entry that changes nothing; the next step tries again
		}
		return sv.announceAgain(m)
	}
	if s.Phase == membership.Starting {
		// Until this write no group is named in etcd, so it goes straight to the one member that is known to be right.
		own := store.Over(m.clientPipes.dial)
		defer own.Close()
		if m.founding == nil {
			m.founding = placement.NewFounding(s.Plan.First)
		}
		err = m.founding.Continue(ctx, own)
	} else {
		err = sv.cfg.Store.In(s.Group).Promote(ctx, uint64(m.Server.MemberID()))
	}
	if err != nil {
		return err
	}
	sv.cfg.Log.Info("this node now votes as a coordinator")
	return sv.update(membership.State.Vote)
}

// announceAgain restarts a learner whose announcement went unheard. Its folder is safe: it has never voted, and this attempt wrote all of it.
func (sv *Supervisor) announceAgain(m *member) error {
	if sv.state.Load().Phase != membership.Joining || !m.announcementLost() {
		return errors.New("its etcd member is catching up")
	}
	sv.cfg.Log.Info("this node's new etcd member has not heard its own announcement: restarting it")
	sv.member.Store(nil)
	if closed := m.stop(); !closed {
		sv.stop()
		return errors.New("its etcd member has not let go of its folder")
	}
	attempt := sv.state.Load().Attempt
	if err := sv.start(map[string][]url.URL{attempt: sv.cfg.learnerURLs(attempt)}, ""); err != nil {
		return err
	}
	sv.member.Load().restarts = m.restarts + 1
	return nil
}

// removeOld removes the member of the coordinator that the move in known takes off the list.
func (sv *Supervisor) removeOld(ctx context.Context, known record.Checkpoint) error {
	list, group := known.Coordinators, sv.cfg.Store.In(known.Cluster.Group)
	members, err := group.Members(ctx)
	if err == nil {
		// Another may have finished the move by now, and the member at that address may be one of a later seat.
		_, err = sv.confirm(ctx, list)
	}
	for _, m := range members {
		if err == nil && m.URLs[0].Host == list.Move.From.Peer {
			err = group.Remove(ctx, m.ID)
		}
	}
	return err
}

// FinishMove ends the move in known, which must be saved. The newcomer does so once it votes, and the steward if there is none.
func (sv *Supervisor) FinishMove(ctx context.Context, known record.Checkpoint) error {
	list, group := known.Coordinators, sv.cfg.Store.In(known.Cluster.Group)
	if m := sv.member.Load(); m != nil {
		m.takeLeadFrom(ctx, list.Move.From.Peer)
	}
	if err := sv.removeOld(ctx, known); err != nil {
		return err
	}
	members, err := group.Members(ctx)
	if err != nil {
		return err
	}
	if voters := slices.DeleteFunc(members, func(m store.Member) bool { return m.Learner }); len(voters) < 2 {
		return errors.New("the move waits for a second voter")
	}
	if err := placement.FinishMove(ctx, group, list, known.Moved.Next(list.Move)); err != nil {
		return err
	}
	_, err = sv.Refresh(ctx)
	return err
}
