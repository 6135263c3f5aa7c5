package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"rowlock/internal/client/remote/pb"
	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/notify"
)

// A stream carries all of a client's shared transactions at one node. It outlives its connections: the node does each command once,
// and keeps each answer until it has been received. link.go has the connections and the renewals.
type stream struct {
	pool  *Pool
	addr  string
	alarm notify.Signal // has watch look again

	mu              sync.Mutex
	lastID, lastTxn uint64
	txns            map[uint64]*Txn     // whose release has not been answered
	out             map[uint64]*command // that have not been answered
	unsent          []*command          // of those, on the present carrier
	received        uint64
	renewals        int // that are out
	quickestStart   time.Duration
	ended           error
	link
}

type command struct {
	asked *pb.Command
	size  int
	txn   *Txn       // nil for one that concerns no transaction
	sent  clock.Time // no later than the node first saw it

	done   chan struct{} // closed once the next two are set
	answer *pb.Answer
	err    error
}

// maxBatch is the node's limit, less what a command's numbers and its place in a batch can add.
const maxBatch = 1<<20 - 64

func newStream(p *Pool, addr string) *stream {
	return &stream{pool: p, addr: addr, alarm: notify.New(), txns: map[uint64]*Txn{}, out: map[uint64]*command{}, link: newLink()}
}

// begin returns nil if the stream has ended.
func (st *stream) begin(first *pb.Command, retryOf *Txn) (*Txn, *command) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.ended != nil {
		return nil, nil
	} else if st.isIdle() {
		st.heard = clock.Now() // the node has had nothing to say
		st.alarm.Send()
	}
	if retryOf != nil && retryOf.stream == st {
		first.RetryOf = retryOf.number
	}
	st.lastTxn++
	t := &Txn{stream: st, number: st.lastTxn, isWorker: first.Join != nil, isRetry: first.RetryOf != 0, done: make(chan struct{}), turn: make(chan struct{}, 1)}
	st.txns[t.number] = t
	return t, st.send(t, first)
}

// beyondQuickest takes the time in which a transaction has been started, and returns how much of that it has queued.
func (st *stream) beyondQuickest(took time.Duration) time.Duration {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.quickestStart = min(cmp.Or(st.quickestStart, took), took)
	return took - st.quickestStart
}

func (st *stream) isIdle() bool { return len(st.txns)+len(st.out) == 0 }

// send queues a command, which is not changed afterwards. st.mu is held, as for all that follows but close.
func (st *stream) send(t *Txn, asked *pb.Command) *command {
	st.lastID++
	if asked.Id = st.lastID; t != nil {
		asked.Txn = t.number
	}
	c := &command{asked: asked, size: asked.SizeVT(), txn: t, sent: clock.Now(), done: make(chan struct{})}
	if st.ended != nil {
		c.finish(nil, st.ended)
		return c
	}
	st.out[asked.Id], st.unsent = c, append(st.unsent, c)
	if asked.Renew != nil {
		st.renewals++
	}
	st.prod()
	return c
}

func (c *command) finish(answer *pb.Answer, err error) {
	c.answer, c.err = answer, err
	close(c.done)
}

// nextBatch takes as many of the unsent commands as fit in one.
func (st *stream) nextBatch() *pb.Commands {
	const framing = 4 // a tag and a length
	batch, size := &pb.Commands{Received: st.received}, 0
	for _, c := range st.unsent {
		if size += framing + c.size; size > maxBatch && len(batch.Commands) > 0 {
			break
		}
		batch.Commands = append(batch.Commands, c.asked)
	}
	st.unsent = slices.Delete(st.unsent, 0, len(batch.Commands))
	return batch
}

// sendAllAgain is for a new carrier.
func (st *stream) sendAllAgain() {
	st.unsent = st.unsent[:0]
	for _, id := range slices.Sorted(maps.Keys(st.out)) {
		st.unsent = append(st.unsent, st.out[id])
	}
}

// take handles one answer or verdict.
func (st *stream) take(a *pb.Answer) {
	st.received++
	if t := st.txns[a.Ended]; t != nil {
		t.end(verdictOf(a.Failure))
	}
	c := st.out[a.Id]
	if c == nil {
		return
	}
	delete(st.out, a.Id)
	if c.asked.Renew != nil {
		st.takeRenewal(c, a)
	}
	err := errorOf(a.Failure)
	if a.Failure.GetDeadlock() != nil && !asksForLocks(c.asked) { // only a victim's can fail so
		err = verdictOf(a.Failure)
	}
	switch t := c.txn; {
	case t == nil:
	case c == t.release:
		delete(st.txns, t.number)
	case errors.Is(err, holder.ErrAborted):
		t.end(err)
	default:
		t.trust(c.sent, a.TrustMs)
	}
	c.finish(a, err)
}

func (st *stream) takeRenewal(c *command, a *pb.Answer) {
	st.renewals--
	for i, number := range a.Renewed[:min(len(a.Renewed), len(a.RenewedMs))] {
		if t := st.txns[number]; t != nil {
			t.trust(c.sent, a.RenewedMs[i])
		}
	}
	st.noteRenewed(c.sent)
}

// end fails all that is out. The node leaves the transactions to their leases.
func (st *stream) end(why error) {
	if st.ended != nil {
		return
	}
	st.ended = why
	if !errors.Is(why, holder.ErrAborted) {
		st.ended = fmt.Errorf("%w: its node at %s is lost: %v", holder.ErrAborted, st.addr, why)
	}
	for _, t := range st.txns {
		t.end(st.ended)
	}
	for _, c := range st.out {
		if c.asked.Begin == nil || errors.Is(why, holder.ErrAborted) {
			c.finish(nil, st.ended)
		} else if errors.Is(why, holder.ErrInvalid) {
			c.finish(nil, why)
		} else { // the transaction has not begun here, so nothing is lost
			c.finish(nil, fmt.Errorf("%w: no answer from %s: %v", holder.ErrUnavailable, st.addr, why))
		}
	}
	st.txns, st.out, st.unsent = nil, nil, nil
	st.hangUp()
	st.alarm.Send()
}

// close gives the node a moment to hear that the transactions are abandoned.
func (st *stream) close() {
	st.mu.Lock()
	for _, t := range st.txns {
		if t.end(errClosed); t.release == nil {
			t.release = st.send(t, &pb.Command{Abandon: new(pb.Empty)})
		}
	}
	var last *command
	if !st.isIdle() {
		last = st.send(nil, &pb.Command{Renew: new(pb.Empty)}) // which is answered once the node has started those
	}
	st.mu.Unlock()
	if last != nil {
		last.awaitFor(context.Background(), st.patience())
	}
	st.mu.Lock()
	defer st.mu.Unlock()
	st.end(errClosed)
}

// awaitFor reports whether c has finished within timeout, unless that is 0, and before ctx has ended.
func (c *command) awaitFor(ctx context.Context, timeout time.Duration) bool {
	var expired <-chan time.Time
	if timeout > 0 {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-c.done:
		return true
	case <-ctx.Done():
	case <-expired:
	}
	return false
}
