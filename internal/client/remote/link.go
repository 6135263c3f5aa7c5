package remote

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"rowlock/internal/client/remote/pb"
	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/wire"
	"rowlock/internal/notify"
)

const (
	// A renewal goes once a quarter of the trust has passed, within these bounds. So a late one or two cause no doubt.
	leastRenewEvery, mostRenewEvery = 5 * time.Millisecond, wire.RenewEvery
	// mostRenewals may be out. Over a long route one would not do. Beyond that, an empty batch keeps the leases.
	mostRenewals = 4
	// silentAfter is how long a node may take over a renewal, beside the round trip, before another connection is tried.
	silentAfter = 200 * time.Millisecond
	// Attempts overlap, since TCP takes a second to send a lost SYN again. They grow rarer as an outage lasts.
	leastRedialEvery, redialsPerOutage = 80 * time.Millisecond, 10
	greetingTimeout                    = 5 * time.Second
	// closeIdleAfter is short of the 10 s after which the node forgets a stream that has lost its connection.
	closeIdleAfter = 5 * time.Second
)

// A link is the state of a stream's connections. The stream's mutex guards it.
type link struct {
	name       string     // the stream's; empty until the node has first greeted
	carrier    *carrier   // nil between two
	heard      clock.Time // the node's latest message, or the end of an idle time
	cutOff     bool       // the node has lost touch with the cluster
	roundTrip  time.Duration
	moves      int // to another carrier, since a renewal was last answered
	renewEvery time.Duration
	renewed    clock.Time // when the latest was sent

	dialling   context.Context // of the attempts that are under way, or nil
	stopDials  context.CancelFunc
	lastDialed clock.Time
}

// A carrier is the rpc that a stream uses.
type carrier struct {
	*rpc
	due notify.Signal // a batch is, even if it is empty
}

func newLink() link {
	return link{renewEvery: mostRenewEvery, renewed: clock.Now(), heard: clock.Now()}
}

// watch renews the leases and keeps a connection, until the stream ends.
func (st *stream) watch() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-st.alarm:
		}
		st.mu.Lock()
		pause, ended := st.look(clock.Now()), st.ended != nil
		st.mu.Unlock()
		if ended {
			return
		}
		timer.Reset(pause)
	}
}

// look does what is due, and returns when to look again. st.mu is held, as for the next seven.
func (st *stream) look(now clock.Time) time.Duration {
	silence := now.Sub(st.heard)
	if st.checkLease(now); st.ended != nil {
		return 0
	} else if st.isIdle() {
		if silence >= closeIdleAfter || st.carrier == nil {
			st.end(errors.New("it was idle"))
		}
		return closeIdleAfter - silence
	}
	if now.Sub(st.renewed) >= st.renewEvery {
		if st.renewed = now; st.renewals < mostRenewals && len(st.txns) > 0 {
			st.send(nil, &pb.Command{Renew: new(pb.Empty)})
		}
		st.prod()
	}
	// A node that is silent again after a move may only be reading what was sent again.
	isLost := st.carrier == nil || silence > (st.renewEvery+st.roundTrip+silentAfter)<<min(st.moves, 4)
	mayDial := st.name != "" || st.lastDialed == 0 // each attempt without a name would open another stream
	if isLost && mayDial && now.Sub(st.lastDialed) >= max(leastRedialEvery, silence/redialsPerOutage) {
		st.dial(now)
	}
	return st.renewEvery - now.Sub(st.renewed)
}

// checkLease ends a stream whose node has been silent for a lease. By then the node has ended the transactions, or has lost their locks.
func (st *stream) checkLease(now clock.Time) {
	if !st.isIdle() && now.Sub(st.heard) > st.pool.lease {
		st.end(fmt.Errorf("nothing has been heard of it for the lease of %v", st.pool.lease))
	}
}

func (st *stream) dial(now clock.Time) {
	if st.lastDialed = now; st.dialling == nil {
		st.dialling, st.stopDials = context.WithCancel(context.Background())
	}
	ctx, name := st.dialling, st.name
	st.pool.running.Go(func() { st.carry(ctx, name) })
}

func (st *stream) stopDialling() {
	if st.dialling != nil {
		st.stopDials()
		st.dialling = nil
	}
}

func (st *stream) prod() {
	if st.carrier != nil {
		st.carrier.due.Send()
	}
}

func (st *stream) hangUp() {
	if st.stopDialling(); st.carrier != nil {
		st.carrier.close()
		st.prod() // which ends its writer
		st.carrier = nil
	}
}

func (st *stream) noteRenewed(sent clock.Time) {
	if st.moves == 0 { // otherwise it has waited for the move
		st.roundTrip = min(clock.Now().Sub(sent), st.roundTrip+silentAfter/4) // a pause is no measure of the route
	}
	st.moves = 0
}

// noteTrust suits the renewals to the cluster's lease.
func (st *stream) noteTrust(trust time.Duration) {
	every := min(max(trust/4, leastRenewEvery), mostRenewEvery)
	if every < st.renewEvery/2 {
		st.alarm.Send()
	}
	st.renewEvery = every
}

// isWell reports whether the node is one to begin at.
func (st *stream) isWell() bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.carrier != nil && st.dialling == nil && !st.cutOff
}

// patience is how long a node in good health can take to withdraw a call.
func (st *stream) patience() time.Duration {
	st.mu.Lock()
	defer st.mu.Unlock()
	return holder.WithdrawPatience + st.roundTrip + silentAfter
}

// carry makes one attempt to connect. If that is the first to succeed, it reads the answers until the connection ends.
func (st *stream) carry(ctx context.Context, name string) {
	r, greeting, err := st.connect(ctx, name)
	c := &carrier{r, notify.New()}
	if err == nil {
		defer r.close()
		if !st.moveTo(ctx, c, greeting) {
			return
		}
		st.pool.running.Go(func() { st.write(c) })
		err = st.read(c)
	}
	st.mu.Lock()
	defer st.mu.Unlock()
	// The stream has died with the node's process. Under a long lease, nothing else would say so until that was back.
	isGone := errors.Is(err, syscall.ECONNREFUSED) && clock.Now().Sub(st.heard) > holder.DefaultLease
	if st.name == "" || isGone || errors.Is(err, holder.ErrAborted) {
		st.end(err)
	} else if st.carrier == c {
		st.hangUp()
		st.alarm.Send()
	}
}

func (st *stream) connect(ctx context.Context, name string) (_ *rpc, greeting *pb.Answers, _ error) {
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	conn, headers, err := st.pool.network.DialWeb(ctx, st.addr, "h2")
	if err != nil {
		return nil, nil, err
	}
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	if name != "" {
		headers["rowlock-stream"] = name
	}
	r, err := startRPC(conn, st.addr, headers)
	if err == nil {
		greeting, err = r.receive()
	}
	if err == nil && !keep() {
		err = ctx.Err()
	}
	return r, greeting, err
}

// moveTo reports false if the attempt has become needless.
func (st *stream) moveTo(attempt context.Context, c *carrier, greeting *pb.Answers) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	if attempt.Err() != nil {
		return false
	} else if st.name != "" {
		st.moves++
	}
	st.hangUp()
	st.name, st.carrier, st.heard, st.cutOff = greeting.Stream, c, clock.Now(), greeting.CutOff
	st.sendAllAgain()
	st.prod() // the first batch takes the stream over
	return true
}

func (st *stream) read(c *carrier) error {
	for {
		message, err := c.receive()
		if err != nil {
			return err
		}
		st.mu.Lock()
		if st.carrier == c { // the node sends the next carrier all that we have not counted
			st.heard, st.cutOff = clock.Now(), message.CutOff
			st.stopDialling()
			for _, a := range message.Answers {
				st.take(a)
			}
		}
		st.mu.Unlock()
	}
}

func (st *stream) write(c *carrier) {
	defer c.close() // which ends its reader
	for range c.due {
		st.mu.Lock()
		if st.carrier != c {
			st.mu.Unlock()
			return
		}
		batch := st.nextBatch()
		if len(st.unsent) > 0 {
			c.due.Send()
		}
		st.mu.Unlock()
		if c.send(batch) != nil {
			return
		}
	}
}
