package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/membership"
)

// promiseWithin leaves a party the time to answer within the round.
const promiseWithin = membership.RoundWithin * 9 / 10

// PromiseOverdue yields a value when Config.Save should fail and not go on waiting. A keeper's promise holds without its disk,
// but if it gives no answer, every plan waits for it.
func (sv *Supervisor) PromiseOverdue() <-chan struct{} { return sv.overdue }

func (sv *Supervisor) timePromise(ctx context.Context) {
	if clock.Sleep(ctx, promiseWithin) == nil {
		select {
		case sv.overdue <- struct{}{}:
		case <-ctx.Done():
		}
	}
}

// Take is this node's side of one step of a plan. If it has accepted and cannot save that, the report's Waiting says why.
func (sv *Supervisor) Take(r membership.Request) (membership.Report, error) {
	if r.Step == membership.Promise && r.Plan.Founding == nil { // a new cluster needs every disk
		ctx, answered := context.WithCancel(context.Background())
		defer answered()
		go sv.timePromise(ctx)
	}
	var refusal error
	take := func(s membership.State) membership.State {
		s.HasLeader = sv.Report().HasLeader
		s, refusal = s.Take(r)
		if s.HasLeader = false; refusal == nil && r.Step == membership.Promise && sv.cfg.Promised != nil {
			sv.cfg.Promised()
		}
		return s
	}
	var took membership.Report
	err := sv.update(func(s membership.State) membership.State {
		took.State = take(s)
		return took.State
	})
	if err != nil && r.Step == membership.Promise {
		// The others can then go on without this node's folder.
		took.Waiting, err = err.Error(), sv.update(func(s membership.State) membership.State {
			took.State = take(s)
			took.Disk = s.Disk
			return took.State
		})
	}
	sv.changed.Send()
	took.State = took.Brief()
	return took, cmp.Or(refusal, err)
}

// Carry carries out a plan. If that fails, the plan either never serves, or is seen by the next.
func (sv *Supervisor) Carry(ctx context.Context, p *membership.Plan) error {
	for _, round := range p.Rounds() {
		if err := sv.ask(ctx, round); err != nil {
			_ = sv.ask(context.WithoutCancel(ctx), p.Withdrawal()) // it needs nobody
			return err
		}
		if round.Step != membership.Promise {
			ctx = context.WithoutCancel(ctx) // it has taken effect, which may be the very thing that ends the caller
		}
	}
	return nil
}

// stragglers is how much longer a round waits for the rest, once enough have answered. It is a slow disk's sync.
const stragglers = 300 * time.Millisecond

func (sv *Supervisor) ask(ctx context.Context, round membership.Round) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	type answer struct {
		membership.Report
		err error
	}
	answers := make(chan answer, len(round.To))
	for _, addr := range round.To {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), membership.RoundWithin)
			defer cancel()
			var a answer
			if addr == sv.cfg.Self.Addr {
				a.Report, a.err = sv.Take(round.Request)
			} else {
				a.Report, a.err = sv.cfg.Ask(ctx, addr, round.Request)
			}
			answers <- a
		}()
	}
	var took []membership.State
	var trouble error
	deadline, lacks := time.NewTimer(membership.RoundWithin), round.Enough(nil)
	defer deadline.Stop()
	for range round.To {
		select {
		case a := <-answers:
			if trouble = cmp.Or(trouble, a.err); a.err != nil {
				continue
			} else if a.Waiting != "" {
				trouble = errors.New(a.Waiting)
			}
			took = append(took, a.State)
			if lacks = round.Enough(took); lacks == nil {
				deadline.Reset(stragglers)
			}
		case <-deadline.C:
			return explain(lacks, cmp.Or(trouble, errors.New("a node, or its disk, is slow")))
		}
	}
	return explain(lacks, trouble)
}

func explain(err, cause error) error {
	if err == nil || cause == nil {
		return err
	}
	return fmt.Errorf("%w (%v)", err, cause)
}
