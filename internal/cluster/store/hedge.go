package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

const (
	// minHedgeDelay is etcd's election timeout. Before that, the other members have no better answer.
	minHedgeDelay = 200 * time.Millisecond
	// maxHedgeDelay still lets three members be asked in the 3 s that a call is given.
	maxHedgeDelay = time.Second
	// retryHomeEvery is the least time between two tries of a home that has not answered. Each may cost a call one delay.
	retryHomeEvery = 5 * time.Second
)

// HedgeDelay is how long a member has to answer before the next is asked too. It grows when answers
// are slow, or an etcd that is short of CPU would be sent several copies of everything.
func (s *Store) HedgeDelay() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return min(max(minHedgeDelay, 4*s.latency), maxHedgeDelay)
}

// after returns the member to ask after last, and how many there are.
func (s *Store) after(last *member) (*member, int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := len(s.members)
	if n == 0 {
		return nil, 0
	}
	if i := slices.Index(s.members, last); i >= 0 {
		return s.members[(i+1)%n], n
	}
	if now := time.Now(); s.preferred != s.home && now.After(s.retryHome) {
		s.retryHome = now.Add(retryHomeEvery + rand.N(retryHomeEvery))
		return s.home, n
	}
	return s.preferred, n
}

func (s *Store) answered(m *member, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endRest()
	// One answer that waited out an election says little.
	s.latency += (min(took, 2*s.latency+minHedgeDelay/2) - s.latency) / 4
	if slices.Contains(s.members, m) {
		s.prefer(m)
	}
}

// Hedge calls try on one member after another, without waiting for the earlier ones,
// until one succeeds or ctx ends.
func Hedge[T any](ctx context.Context, s *Store, try func(context.Context, *grpc.ClientConn) (T, error)) (T, error) {
	type answer struct {
		from  *member
		sent  time.Time
		value T
		err   error
	}
	if why := s.damage.Load(); why != nil {
		<-ctx.Done()
		var none T
		return none, fmt.Errorf("%w (%v: mend or restore etcd, and restart this node)", ErrNoQuorum, *why)
	}
	ctx, cancel := context.WithCancel(context.WithValue(ctx, groupKey{}, s.group))
	defer cancel()
	answers, asked := make(chan answer), map[*member]time.Time{}
	next := time.NewTimer(0)
	defer next.Stop()
	var last *member
	cause, refusals, members, delay := "timed out", 0, 0, s.HedgeDelay()
	for {
		select {
		case <-next.C:
			if !s.awaitRest(ctx) {
				continue
			}
			next.Reset(delay)
			// A member is asked again in the end: what it passed to a dying leader is lost without a word.
			last, members = s.after(last)
			if last == nil || time.Since(asked[last]) < 2*delay {
				continue
			}
			asked[last] = time.Now()
			go func(a answer) {
				a.value, a.err = try(ctx, a.from.conn)
				select {
				case answers <- a:
				case <-ctx.Done():
				}
			}(answer{from: last, sent: time.Now()})
		case a := <-answers:
			if a.err == nil {
				s.answered(a.from, time.Since(a.sent))
				return a.value, nil
			}
			// A learner always refuses, and that says nothing about why the voters do not answer.
			if why := rpctypes.ErrorDesc(a.err); why != rpctypes.ErrorDesc(rpctypes.ErrGRPCNotSupportedForLearner) {
				cause = why
			}
			delete(asked, a.from)
			// Move on at once from a member that refuses, but rest when all have.
			refusals++
			allRefused := members == 0 || refusals%members == 0
			if a.from == last && !allRefused {
				next.Reset(0)
			}
		case <-ctx.Done():
			var none T
			return none, fmt.Errorf("%w (%s)", ErrNoQuorum, cause)
		}
	}
}
