package gateway

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/net/certs"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/callers"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/internal/notify"
)

// A stream is all the transactions of one program, with its commands and their answers. It outlives the RPC that carries it, so a broken
// connection loses nothing and repeats nothing: a command is skipped if its id has been seen, and an answer is kept until the caller has it.
//
//	a carrier --> the intake (commands.go) --> the driver --> a landing --> the outbox --> a carrier
//
// No call has a goroutine. The caller's desk does nearly all of that.
type stream struct {
	gateway *Gateway
	name    string // the node's, a slash and a secret
	who     certs.Identity
	payer   *callers.Charge // for itself and its transactions, whoever carries it
	calls   *callers.Charge // for its commands

	heard    atomic.Int64 // the clock.Time of the latest sign of its caller
	handling atomic.Int32 // messages that have been read, and keep their caller waiting
	ending   notify.Signal

	desk    *desk
	inRound bool // belongs to the desk's landing
	intake  intake

	mu        sync.Mutex // a session's may be held when this is taken
	sessions  map[uint64]*session
	out       map[uint64]*command // those that have yet to be answered, by id
	cancelled map[uint64]*command // those of them that a cancel has reached
	unwatched bool                // some sessions have no reaper yet
	routes    callers.Routes
	carrier   *carrier // nil between two
	ended     error

	answers outbox
	paid    int64           // for those
	keeper  *callers.Charge // who has paid: the carrier's connection, or without one a reservation
}

// lingerFor is how long a stream without transactions waits for its caller to come back for the last answers.
const lingerFor = 10 * time.Second

var (
	errUnknownStream = fmt.Errorf("%w: this node does not know the stream: it has ended, the node has restarted, or another caller opened it", rowlock.ErrAborted)
	errUnreceived    = fmt.Errorf("%w: the node had no room to keep the answers that the caller has not received", rowlock.ErrAborted)
	errSuperseded    = fmt.Errorf("%w: the stream has moved to another connection", rowlock.ErrUnavailable)
)

func (g *Gateway) openStream(ctx context.Context) (*stream, error) {
	payer, err := callers.ChargeOf(ctx).Transaction(streamCost)
	if err != nil {
		return nil, exhausted(err)
	}
	st := &stream{
		gateway: g, name: url.QueryEscape(g.node) + "/" + rand.Text(), who: arrivalOf(ctx).who, payer: payer, calls: payer.Calls(), keeper: payer,
		ending: notify.New(), sessions: map[uint64]*session{}, out: map[uint64]*command{}, cancelled: map[uint64]*command{},
	}
	st.intake.stream, st.intake.arrival = st, arrival{who: st.who, payer: payer}
	st.intake.ctx = context.WithValue(context.Background(), arrivalKey{}, &st.intake.arrival)
	st.hear()
	g.sessions.addStream(st)
	go st.keep()
	return st, nil
}

// keep returns when nothing is left of the stream.
func (st *stream) keep() {
	for tidy := time.Tick(lingerFor); !st.isOver(); {
		select {
		case <-st.ending:
		case <-tidy:
			st.compact()
		}
	}
	st.gateway.sessions.removeStream(st)
	st.calls.Free()
	st.payer.Free()
}

// handleOf is what the registry remembers a transaction by, if it has failed.
func (st *stream) handleOf(txn uint64) string { return st.name + "/" + strconv.FormatUint(txn, 10) }

func (st *stream) hear() (now clock.Time) {
	now = clock.Now()
	st.heard.Store(int64(now))
	return now
}

// lastHeard is since when the node has listened for the caller in vain. The time that it takes over what it has been sent does not count.
func (st *stream) lastHeard(now clock.Time) clock.Time {
	if st.handling.Load() > 0 {
		return now
	}
	return clock.Time(st.heard.Load())
}

func (st *stream) heardThrough(t clock.Time) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.routes.HeardThrough(t)
}

func (st *stream) add(s *session) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.sessions[s.number] = s; !st.unwatched {
		st.unwatched = true
		time.AfterFunc(wire.MinLease/2, st.watch)
	}
}

// watch is put off, since most transactions end long before any lease could, and need no timer.
func (st *stream) watch() {
	st.mu.Lock()
	st.unwatched = false
	st.mu.Unlock()
	for _, s := range st.open() {
		s.mu.Lock()
		s.watch()
		s.mu.Unlock()
	}
}

// remove reports whether s was open until now.
func (st *stream) remove(s *session, failed bool) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.sessions[s.number] == nil {
		return false
	}
	if delete(st.sessions, s.number); failed {
		st.gateway.sessions.rememberFailed(st.handleOf(s.number), s)
	}
	return true
}

func (st *stream) find(ctx context.Context, txn uint64) (*session, error) {
	st.mu.Lock()
	s := st.sessions[txn]
	st.mu.Unlock()
	if s != nil {
		return s, nil
	}
	return st.gateway.sessions.find(ctx, st.handleOf(txn))
}

func (st *stream) open() []*session {
	st.mu.Lock()
	defer st.mu.Unlock()
	return slices.AppendSeq(make([]*session, 0, len(st.sessions)), maps.Values(st.sessions))
}

// answer queues one for the caller. deliver must follow.
func (st *stream) answer(a *pb.Answer, err error) {
	if err != nil {
		a = &pb.Answer{Id: a.Id, Ended: a.Ended, Failure: failureTo(err)}
	}
	st.mu.Lock()
	defer st.mu.Unlock()
	delete(st.cancelled, a.Id)
	if delete(st.out, a.Id); st.ended == nil {
		st.answers.add(a)
	}
}

// deliver pays for the answers that are kept, and has the new ones written.
func (st *stream) deliver() {
	st.mu.Lock()
	st.pay()
	c, hasNews := st.carrier, st.answers.hasUnsent()
	st.mu.Unlock()
	if c != nil && hasNews {
		c.flush()
	}
}

// pay brings the keeper's charge up to date. If there is no room, the stream loses its carrier, and if there is still none, it ends.
// st.mu is held, as for the next two.
func (st *stream) pay() {
	if more := st.answers.cost() - st.paid; more < 0 {
		st.keeper.Shrink(-more)
	} else if more > 0 {
		if err := st.keeper.Grow(more); err != nil && st.carrier != nil {
			st.moveTo(nil, exhausted(err))
		} else if err != nil {
			st.end(errUnreceived)
		}
	}
	st.paid = st.answers.cost()
}

// moveTo replaces the carrier, perhaps with none.
func (st *stream) moveTo(next *carrier, why error) {
	if st.carrier != nil {
		st.carrier.stop(why)
	}
	st.keeper.Shrink(st.paid)
	if st.carrier, st.keeper, st.paid = next, st.payer, 0; next != nil {
		st.keeper = next.keeper
	}
	st.pay()
}

// end leaves the transactions to their leases, since the caller may still trust them.
func (st *stream) end(why error) {
	if st.ended == nil {
		st.ended, st.answers = why, outbox{}
		st.moveTo(nil, why)
		st.ending.Send()
	}
}

// why returns the cause of the stream's end, or nil.
func (st *stream) why() error {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.ended
}

func (st *stream) close(why error) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.end(why)
}

// compact gives back the memory of a burst, for which nothing pays any more.
func (st *stream) compact() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.sessions, st.out = maps.Collect(maps.All(st.sessions)), maps.Collect(maps.All(st.out))
	st.cancelled = maps.Collect(maps.All(st.cancelled))
}

// isOver reports whether nothing is left of the stream, and if so sees to it that nothing more comes.
func (st *stream) isOver() bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	if len(st.sessions)+len(st.out) > 0 || st.carrier != nil || st.handling.Load() > 0 {
		return false
	} else if now := clock.Now(); now.Sub(st.lastHeard(now)) >= lingerFor {
		st.end(errUnknownStream)
	}
	return st.ended != nil
}
