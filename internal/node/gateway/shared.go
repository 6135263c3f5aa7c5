package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

// A team is one transaction that several programs lock for. Each has a session in its own stream, with its own lease. All those sessions
// have the creator's rowlock.Txn, so the owners see one transaction, with one budget and one place in the wait-for graph.
//
// No rival may get a lock while any member trusts the transaction (rule 17.6). A member trusts only as far as it has been promised,
// so it is enough that no lock goes before the promises end. There are three ways for a lock to go:
//
//  1. It is lost: an owner fails, this node does, or the transaction is a victim, is killed or is attached elsewhere. Every promise,
//     to whichever member, is made by the creator's session. So the package's four rules hold for the team as for one caller. In particular,
//     one worker's grant is held back until it is safe for as long as any other member has been promised.
//  2. The creator releases, or its lease ends. The team first dismisses the workers, which are then promised nothing more. It frees
//     the locks once each of them has left, or its last promise has run out. It does not matter whether a worker hears of its dismissal.
//  3. The creator rolls back, or unlocks. That can free only what was asked for since the savepoint, so the team treats the workers
//     that have asked since then as in 2. The others keep all their grants.
//
// A worker that leaves or dies frees nothing. A member is promised time even before the first lock, since it cannot know of the others' calls.
type team struct {
	creator *session
	secret  string

	// order is held from the check of any member's command until its launch. So the driver gets them in the order in which they were checked,
	// and no worker's call can slip in between the check of a rollback and that rollback. It is taken before any session's mutex.
	order     sync.Mutex
	workers   map[*session]*worker // that may still trust the locks
	disbanded bool
}

type worker struct {
	*session
	savepoints uint32        // how many the creator had at the worker's latest call for locks
	left       chan struct{} // closed once it trusts nothing
}

// workerCost is what a worker adds to its team. The creator pays for the goroutine in which its release may wait.
const workerCost = 256

var (
	errDisbanded   = fmt.Errorf("%w: its creator has ended it", rowlock.ErrAborted)
	errRolledBack  = fmt.Errorf("%w: its creator has gone back to a savepoint before this worker's last call for locks", rowlock.ErrAborted)
	errOnlyCreator = fmt.Errorf("%w: only a transaction's creator can use savepoints, unlock or prepare", rowlock.ErrInvalid)
	errRepeatUndo  = fmt.Errorf("%w: nothing was freed, because workers still trusted those locks: send it again", rowlock.ErrUnavailable)
	errNotOpening  = fmt.Errorf("%w: share or join must be the first command of its transaction", rowlock.ErrInvalid)
)

// enlist starts a share or a join.
func (in *intake) enlist(ctx context.Context, c *command, asked *pb.Command, begins bool) error {
	if !begins {
		return errNotOpening
	}
	g, open := in.stream.gateway, beginTeam
	if r := asked.GetJoin(); r != nil {
		t, err := g.teams.find(ctx, r.Token)
		if err != nil {
			return err
		}
		open = t.admit
	}
	s, err := in.beginWith(ctx, asked, open)
	if err != nil {
		return err
	}
	answer := &pb.Answer{TxnId: s.txn.ID().String(), Token: g.addr + "/" + s.team.secret}
	answer.TrustMs, _, _ = s.promise(c.arrived, g.grantTrust()) // a renewal tells why there is none
	in.stream.reply(c, answer, nil)
	return nil
}

// beginTeam is the opener of a creator.
func beginTeam(ctx context.Context, s *session, r *pb.BeginRequest) (*rowlock.Txn, error) {
	if err := s.grow(goroutineCost); err != nil {
		return nil, err
	}
	s.holds.Store(true)
	s.team = &team{creator: s, secret: rand.Text(), workers: map[*session]*worker{}}
	s.gateway.teams.Store(s.team.secret, s.team) // nobody knows the secret yet
	return beginAnew(ctx, s, r)
}

// admit is the opener of a worker.
func (t *team) admit(_ context.Context, s *session, _ *pb.BeginRequest) (*rowlock.Txn, error) {
	t.order.Lock()
	defer t.order.Unlock()
	if t.disbanded {
		return nil, errDisbanded
	} else if err := t.creator.txn.Err(); err != nil && !inDoubt(err) {
		return nil, err
	} else if err := s.grow(workerCost); err != nil {
		return nil, err
	}
	s.client = s.gateway.clients.exchange(s.client, t.creator.client)
	s.team, s.txn = t, t.creator.txn
	t.workers[s] = &worker{session: s, left: make(chan struct{})}
	return s.txn, nil
}

// exchange gives one client back, and takes another that is in use. Without TLS, a worker's caller is not its creator's.
func (cs *clients) exchange(given, taken *client) *client {
	cs.mu.Lock()
	taken.txns++
	cs.mu.Unlock()
	cs.giveBack(given)
	return taken
}

// teams finds those that have not been disbanded, by their secrets.
type teams struct{ sync.Map }

func (all *teams) find(ctx context.Context, token string) (*team, error) {
	_, secret, _ := strings.Cut(token, "/")
	if t, known := all.Load(secret); known && t.(*team).creator.who == arrivalOf(ctx).who {
		return t.(*team), nil
	}
	return nil, errUnknown
}

func (s *session) isWorker() bool { return s.team != nil && s.team.creator != s }

// promiseWorker is promiseOn for a worker.
func (s *session) promiseWorker(t trust, arrived clock.Time, most time.Duration) (ms uint32, covered bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended != nil {
		return 0, false, s.ended
	}
	most = min(most, s.expiry(t.at).Sub(t.at))
	if ms, covered, err = s.team.creator.promiseOn(t, arrived, most); err == nil {
		s.promised = max(s.promised, min(t.at.Add(most), s.team.creator.lastPromise()))
	}
	return ms, covered, err
}

// startInTeam is startCall for a member's command.
func (in *intake) startInTeam(ctx context.Context, c *command, asked *pb.Command, cost int64) error {
	s, t := c.session, c.session.team
	t.order.Lock()
	defer t.order.Unlock()
	defer in.launch()
	switch asked.Request.(type) {
	case *pb.Command_Release, *pb.Command_Abandon:
		if s.isWorker() {
			in.stream.reply(c, &pb.Answer{}, t.leave(s, asked.GetRelease().GetTrusted()))
			return nil
		} else if trusting := t.disband(); len(trusting) > 0 {
			return in.releaseAfter(trusting, c, asked)
		}
	case *pb.Command_Savepoint, *pb.Command_Prepare:
		if s.isWorker() {
			return errOnlyCreator
		}
	case *pb.Command_RollbackTo, *pb.Command_Unlock:
		savepoint := cmp.Or(asked.GetRollbackTo().GetSavepoint(), asked.GetUnlock().GetSavepoint())
		if s.isWorker() {
			return errOnlyCreator
		} else if _, err := s.savepointOf(rollback{savepoint: savepoint}); err != nil {
			return cmp.Or(s.why(), err)
		} else if trusting := t.dismiss(savepoint, errRolledBack); len(trusting) > 0 {
			// The creator's later commands would pass one that waited here, so it must send this one again.
			return in.inBackground(c, func(context.Context) (*pb.Answer, error) {
				outwait(trusting)
				return &pb.Answer{}, errRepeatUndo
			})
		}
	}
	if w := t.workers[s]; w != nil && lockRequestOf(asked) != nil {
		t.creator.mu.Lock()
		w.savepoints = uint32(len(t.creator.savepoints))
		t.creator.mu.Unlock()
	}
	return in.startCall(ctx, c, asked, cost)
}

// releaseAfter is the creator's release, or its abandon, while some workers still trust the locks.
func (in *intake) releaseAfter(trusting []*worker, c *command, asked *pb.Command) error {
	s := c.session
	if asked.GetAbandon() != nil {
		s.takeAway(errAbandoned)
	}
	called, first := s.beginRelease(asked.GetRelease(), c.arrived)
	release := func(ctx context.Context) (*pb.Answer, error) {
		outwait(trusting)
		return &pb.Answer{}, s.finishRelease(ctx, called)
	}
	if !first {
		return in.inBackground(c, release)
	}
	in.detach(c, release)
	return nil
}

// disband dismisses all the workers, and lets no more in. t.order is held, as for the next three.
func (t *team) disband() (trusting []*worker) {
	t.disbanded = true
	t.creator.gateway.teams.Delete(t.secret)
	return t.dismiss(0, cmp.Or(t.creator.whyAborted(), errDisbanded))
}

// dismiss ends the workers that have asked for locks since a savepoint, or for 0 all. It returns those of them that still trust the locks.
func (t *team) dismiss(savepoint uint32, cause error) (trusting []*worker) {
	for _, w := range t.workers {
		if w.savepoints < savepoint {
			continue
		}
		if w.tellVerdict(w.stop(cause)); w.lastPromise() > clock.Now() {
			trusting = append(trusting, w)
		} else {
			t.remove(w.session)
		}
	}
	return trusting
}

// leave is a worker's release. It fails unless the locks have been held until then.
func (t *team) leave(s *session, trusted bool) error {
	s.mu.Lock()
	s.interest = releasing
	s.mu.Unlock()
	err := cmp.Or(s.why(), s.txn.Err())
	s.stop(errReleased)
	t.remove(s)
	if s.forget(false); trusted {
		return nil
	}
	return err
}

func (t *team) remove(s *session) {
	if w := t.workers[s]; w != nil {
		delete(t.workers, s)
		close(w.left)
		t.creator.yielded.CompareAndSwap(false, s.yielded.Load()) // it is the creator who retries
	}
}

// stop ends a worker's promises, and withdraws its calls. It returns the cause that stays.
func (s *session) stop(cause error) error {
	s.mu.Lock()
	s.end(cause)
	cause = s.ended
	s.mu.Unlock()
	var calls []uint64
	s.stream.mu.Lock()
	for id, c := range s.stream.out {
		if c.session == s {
			calls = append(calls, id)
		}
	}
	s.stream.mu.Unlock()
	for _, id := range calls {
		s.stream.cancel(id, cause)
	}
	return cause
}

// whyAborted is why, unless the caller has asked for the end.
func (s *session) whyAborted() error {
	if err := s.why(); err != errReleased {
		return err
	}
	return nil
}

// outwait returns once none of some dismissed workers trusts the locks.
func outwait(workers []*worker) {
	for _, w := range workers {
		for gone := false; !gone && w.lastPromise() > clock.Now(); { // a sleep is short while the system's clock is slewed
			select {
			case <-w.left:
				gone = true
			case <-time.After(w.lastPromise().Sub(clock.Now())):
			}
		}
	}
}

// reap comes before the release of a member that its reaper has ended. It reports whether the transaction's locks are to be freed.
func (t *team) reap(s *session, cause error) (frees bool) {
	var trusting []*worker
	t.order.Lock()
	if !s.isWorker() {
		trusting = t.disband()
	} else if s.stop(cause); t.workers[s] != nil {
		trusting = append(trusting, t.workers[s])
	}
	t.order.Unlock()
	outwait(trusting)
	t.order.Lock()
	defer t.order.Unlock()
	t.remove(s)
	return !s.isWorker()
}
