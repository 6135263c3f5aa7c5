package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"rowlock"
	"rowlock/internal/client/driver"
	"rowlock/internal/clock"
	"rowlock/internal/node/callers"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

// An intake starts a stream's commands, in order and once each.
type intake struct {
	stream *stream

	mu              sync.Mutex      // a carrier that has been replaced may still be at work
	arrival         arrival         // of the batch in hand
	ctx             context.Context // has that
	lastID, lastTxn uint64
	decoder         decoder    // nothing may keep its command beyond takeOne
	ready           []*command // for their launch, which is put off so that they share the driver's turn and its writes
	flights         []*driver.Flight
	boarded         driver.Departures
	started         <-chan struct{} // nil unless a call has gone to a lobby since the last mark: see Flight.Started
}

// A command is one that has yet to be answered.
type command struct {
	id       uint64
	arrived  clock.Time
	paid     int64              // to stream.calls
	lockCall                    // of which only the session and the flight are set, unless it is for locks
	cancel   context.CancelFunc // for one that has a goroutine instead of a flight

	// These say what follows its landing.
	mostTrust time.Duration // that its success brings
	releases  bool
	savepoint uint32
	heldBack  *pb.Answer

	cancelled bool // guarded by stream.mu
}

var spareCommands = sync.Pool{New: func() any {
	c := new(command)
	c.Landed = func() { c.session.stream.desk.landings.add(c) }
	return c
}}

// recycle follows c's answer. One that a timer or a cancellation may yet withdraw must not have become another by then.
func (c *command) recycle() {
	if c.Timeout == 0 && !c.cancelled {
		landed := c.Landed
		*c = command{}
		c.Landed = landed
		spareCommands.Put(c)
	}
}

// longestTurn is when a batch lets other callers' go first.
const longestTurn = time.Millisecond

var (
	errMalformed = fmt.Errorf("%w: the command is malformed", rowlock.ErrInvalid)
	errAbandoned = fmt.Errorf("%w: its caller has abandoned it", rowlock.ErrAborted)
	errNotFirst  = fmt.Errorf("%w: attach must be the first command of its transaction", rowlock.ErrInvalid)
)

func (in *intake) take(commands []byte, turn *callers.Charge) {
	at := clock.Now()
	turn.EndTurn()
	in.mu.Lock()
	defer in.mu.Unlock()
	in.arrival.at, in.arrival.turn = at, turn
	for more := true; more; more = len(commands) > 0 {
		turn.TakeTurn()
		now := clock.Now()
		in.stream.desk.marks.noteWait(now.Sub(at))
		commands = in.takeUntil(now.Add(longestTurn), commands)
		in.launch()
		turn.EndTurn()
		in.stream.deliver()
	}
}

// shareOfRound is how long a desk spends on one stream. It is several times what the longest batch of short calls takes.
const shareOfRound = longestTurn / 4

// takeAtDesk reports whether it has started all the commands. The desk has a turn, and will launch them.
func (in *intake) takeAtDesk(commands []byte, d *desk) bool {
	if !in.mu.TryLock() {
		return false
	}
	defer in.mu.Unlock()
	in.arrival.at, in.arrival.turn = clock.Now(), d.turn
	commands = in.takeUntil(in.arrival.at.Add(shareOfRound), commands)
	in.board(&d.boarded)
	in.stream.deliver()
	return len(commands) == 0
}

// takeUntil returns the rest.
func (in *intake) takeUntil(end clock.Time, commands []byte) []byte {
	for more := len(commands) > 0; more; more = len(commands) > 0 && clock.Now() < end {
		commands = in.takeFew(commands)
	}
	return commands
}

// takeFew returns the rest. To read the clock after each command would add a tenth to its cost.
func (in *intake) takeFew(commands []byte) []byte {
	const few = 8
	for i, end := 0, max(0, len(commands)-shortBody); i < few && len(commands) > end; i++ {
		var next []byte
		next, commands = cutCommand(commands)
		in.takeOne(in.ctx, next)
		in.arrival.turn.TakeTurn() // in case the command has had to wait
	}
	return commands
}

func (in *intake) takeOne(ctx context.Context, encoded []byte) {
	st, c := in.stream, spareCommands.Get().(*command)
	defer in.decoder.reset()
	cost, lastField := commandCost+int64(len(encoded))*bodyByteCost, protowire.MaxValidNumber
	var full error
	if len(encoded) > shortBody {
		if full = in.pay(c, cost, false); full != nil {
			lastField = retryOfField
		}
	}
	asked, err := in.decoder.decode(encoded, lastField)
	if asked.Id <= in.lastID {
		st.calls.Shrink(c.paid)
		return
	}
	begins := asked.Txn > in.lastTxn
	c.id, c.arrived, in.lastID, in.lastTxn = asked.Id, arrivalOf(ctx).at, asked.Id, max(in.lastTxn, asked.Txn)
	if err = cmp.Or(full, err); err == nil {
		err = in.start(ctx, c, asked, begins, cost)
	} else if begins && in.decoder.asksForLocks { // only the call has failed, so its caller goes on with the transaction
		_, notBegun := in.begin(ctx, asked)
		err = cmp.Or(notBegun, err)
	}
	if err != nil {
		st.reply(c, &pb.Answer{}, err)
	}
}

// start sees to it that c is answered, unless it fails.
func (in *intake) start(ctx context.Context, c *command, asked *pb.Command, begins bool, cost int64) (err error) {
	st := in.stream
	switch r := asked.Request.(type) {
	case *pb.Command_Renew:
		st.renew(c)
		return nil
	case *pb.Command_Cancel:
		if r.Cancel == 0 {
			return in.mark(c)
		}
		in.cancel(r.Cancel)
		st.reply(c, &pb.Answer{}, nil)
		return nil
	case *pb.Command_Attach:
		if !begins {
			return errNotFirst
		}
		return in.attach(c, r.Attach, asked.Txn)
	case *pb.Command_Share, *pb.Command_Join:
		return in.enlist(ctx, c, asked, begins)
	}
	if begins {
		c.session, err = in.begin(ctx, asked)
	} else {
		c.session, err = st.find(ctx, asked.Txn)
	}
	if err != nil {
		return err
	} else if c.session.team != nil {
		return in.startInTeam(ctx, c, asked, cost)
	}
	return in.startCall(ctx, c, asked, cost)
}

// startCall is start for a command whose session is known.
func (in *intake) startCall(ctx context.Context, c *command, asked *pb.Command, cost int64) error {
	if c.session.wouldPassPrepare(asked) {
		return errPassesPrepare
	} else if asked.GetLock() == nil && len(asked.Ints) > 0 {
		return fmt.Errorf("%w: only lock takes ints", rowlock.ErrInvalid)
	} else if r := lockRequestOf(asked); r != nil {
		return in.lock(ctx, c, r, asked, cost)
	}
	return in.startOther(c, asked, cost)
}

func (in *intake) begin(ctx context.Context, asked *pb.Command) (*session, error) {
	return in.beginWith(ctx, asked, beginAnew)
}

func (in *intake) beginWith(ctx context.Context, asked *pb.Command, open opener) (*session, error) {
	r := asked.Begin
	if asked.RetryOf != 0 {
		r = cmp.Or(r, new(pb.BeginRequest))
		r.RetryOf = in.stream.handleOf(asked.RetryOf)
	}
	return in.stream.gateway.begin(ctx, r, place{in.stream, asked.Txn}, open)
}

// mark answers once the latest first call has left its lobby, and the node keeps up with the caller. A caller that waits for marks then keeps a surge on its own side, where it costs the node nothing.
func (in *intake) mark(c *command) error {
	var turn <-chan struct{}
	started, line := in.started, &in.stream.desk.marks
	if in.started = nil; started == nil {
		if turn = line.join(); turn == nil {
			in.stream.reply(c, &pb.Answer{}, nil)
			return nil
		}
	}
	return in.inBackground(c, func(context.Context) (*pb.Answer, error) {
		if started != nil {
			<-started
			turn = line.join()
		}
		if turn != nil {
			<-turn
		}
		return &pb.Answer{}, nil
	})
}

func (in *intake) attach(c *command, r *pb.AttachRequest, txn uint64) error {
	return in.inBackground(c, func(ctx context.Context) (*pb.Answer, error) {
		attached, err := in.stream.gateway.answerAttach(ctx, r, place{in.stream, txn})
		return &pb.Answer{TxnId: attached.GetId(), Revision: attached.GetRevision()}, err
	})
}

func (in *intake) prepare(c *command, name string) error {
	s, cancelled := c.session, in.stream.cancelledCalls(c.session)
	s.preparing.Add(1)
	err := in.inBackground(c, func(ctx context.Context) (*pb.Answer, error) {
		defer s.preparing.Add(-1)
		for _, call := range cancelled {
			call.Wait()
		}
		return &pb.Answer{}, s.prepare(ctx, name)
	})
	if err != nil {
		s.preparing.Add(-1)
	}
	return err
}

// lockRequestOf returns nil unless the command is a call for locks.
func lockRequestOf(asked *pb.Command) lockRequest {
	switch r := asked.Request.(type) {
	case *pb.Command_Lock:
		return r.Lock
	case *pb.Command_LockAll:
		return r.LockAll
	case *pb.Command_LockTable:
		return r.LockTable
	case *pb.Command_LockRange:
		return r.LockRange
	case *pb.Command_LockPrefix:
		return r.LockPrefix
	case *pb.Command_LockAvailable:
		return r.LockAvailable
	}
	return nil
}

func (in *intake) lock(ctx context.Context, c *command, r lockRequest, asked *pb.Command, cost int64) error {
	if err := c.open(c.session, r); err != nil {
		return err
	}
	if len(asked.Ints) > 0 {
		addInts(&c.requests[0], asked.Ints)
	}
	more, err := c.admit(ctx)
	if err == nil {
		err = in.pay(c, cost+more, c.paid > 0)
	}
	if err == nil {
		err = c.pack(true)
	}
	if err != nil {
		c.close()
		return err
	}
	if asked.PatienceMs > 0 {
		c.Call.Deadline = c.arrived.Add(millis(asked.PatienceMs))
	}
	if started := c.Started(); started != nil {
		in.started = started
	}
	c.mostTrust = in.stream.gateway.grantTrust()
	in.queue(c)
	return nil
}

func addInts(r *rowlock.Request, ints []int64) {
	r.Keys = slices.Grow(r.Keys, len(ints))
	for _, n := range ints {
		r.Keys = append(r.Keys, rowlock.Int(n))
	}
}

// pay brings the room that is reserved for a command up to its cost.
func (in *intake) pay(c *command, cost int64, begun bool) error {
	grow := in.stream.calls.GrowForNew
	if begun {
		grow = in.stream.calls.Grow
	}
	if cost > c.paid {
		if err := grow(cost - c.paid); err != nil {
			return exhausted(err)
		}
		c.paid = cost
	}
	return nil
}

// startOther is for the commands of a transaction that ask for no lock.
func (in *intake) startOther(c *command, asked *pb.Command, cost int64) error {
	st, s := in.stream, c.session
	switch asked.Request.(type) {
	case *pb.Command_Release:
		return in.release(c, asked.GetRelease(), cost)
	case *pb.Command_Abandon:
		in.launch()
		s.takeAway(errAbandoned)
		return in.release(c, nil, cost)
	}
	if err := s.why(); err != nil {
		return err
	}
	switch r := asked.Request.(type) {
	case *pb.Command_Prepare:
		return in.prepare(c, r.Prepare.Name)
	case *pb.Command_Validate:
		c.mostTrust = s.lease
		return in.fly(c, cost, setValidate)
	case *pb.Command_RollbackTo:
		return in.fly(c, cost, func(call *driver.Call) error { return s.setRollback(call, rollback{savepoint: r.RollbackTo.Savepoint}) })
	case *pb.Command_Unlock:
		unlock, err := unlockFrom(r.Unlock)
		if err != nil {
			return err
		}
		return in.fly(c, cost, func(call *driver.Call) error {
			err := s.setRollback(call, unlock)
			call.FollowsWithdrawals = true
			return err
		})
	case *pb.Command_Savepoint:
		return in.savepoint(c, cost)
	}
	if len(asked.ProtoReflect().GetUnknown()) > 0 { // or a later version's request would seem to have succeeded
		return errMalformed
	}
	st.reply(c, &pb.Answer{TxnId: s.txn.ID().String()}, nil)
	return nil
}

// release is never refused for want of room, unless it is a repeat.
func (in *intake) release(c *command, r *pb.ReleaseRequest, cost int64) error {
	called, first := c.session.beginRelease(r, c.arrived)
	if first {
		cost = 0
	}
	c.releases = true
	return in.fly(c, cost, func(call *driver.Call) error {
		call.SetRelease()
		call.Called = called
		return nil
	})
}

// savepoint answers at once, unless the locks are in doubt: see session.vouch.
func (in *intake) savepoint(c *command, cost int64) (err error) {
	in.launch()
	if c.savepoint, err = c.session.savepoint(); err != nil {
		return err
	} else if err = c.session.txn.Err(); inDoubt(err) {
		return in.fly(c, cost, setValidate)
	}
	in.stream.reply(c, &pb.Answer{Savepoint: c.savepoint}, c.session.explain(err))
	return nil
}

func setValidate(call *driver.Call) error {
	call.SetValidate()
	return nil
}

// fly has the driver make a call that is not for locks.
func (in *intake) fly(c *command, cost int64, set func(*driver.Call) error) error {
	c.session.board(&c.Flight)
	err := set(c.Call)
	if err == nil && cost > 0 {
		err = in.pay(c, cost, true)
	}
	if err != nil {
		c.close()
		return err
	}
	in.queue(c)
	return nil
}

func (in *intake) queue(c *command) {
	in.ready, in.flights = append(in.ready, c), append(in.flights, &c.Flight)
}

// launch comes before anything that must find the earlier commands started.
func (in *intake) launch() {
	in.board(&in.boarded)
	in.boarded.Launch()
}

func (in *intake) board(departures *driver.Departures) {
	st := in.stream
	st.mu.Lock()
	for _, c := range in.ready {
		st.out[c.id] = c
	}
	st.mu.Unlock()
	departures.Board(in.flights...)
	clear(in.ready)
	clear(in.flights)
	in.ready, in.flights = in.ready[:0], in.flights[:0]
}

// inBackground gives a command that is rare, and has several steps, a goroutine.
func (in *intake) inBackground(c *command, do func(context.Context) (*pb.Answer, error)) error {
	err := in.pay(c, goroutineCost, true)
	if err == nil {
		in.detach(c, do)
	}
	return err
}

// detach is inBackground for a command whose goroutine has been paid for.
func (in *intake) detach(c *command, do func(context.Context) (*pb.Answer, error)) {
	st := in.stream
	ctx, cancel := context.WithCancel(arrive(context.Background(), st.who, st.payer, nil))
	c.cancel, in.ready = cancel, append(in.ready, c)
	in.launch()
	go func() {
		defer cancel()
		answer, err := do(ctx)
		st.reply(c, answer, err)
		st.deliver()
	}()
}

func (in *intake) cancel(id uint64) {
	if len(in.ready) > 0 && id >= in.ready[0].id {
		in.launch()
	}
	in.stream.cancel(id, context.Canceled)
}

// cancel withdraws a command that has been launched.
func (st *stream) cancel(id uint64, why error) {
	st.mu.Lock()
	c := st.out[id]
	isNews := c != nil && !c.cancelled
	if isNews {
		c.cancelled, st.cancelled[id] = true, c
	}
	st.mu.Unlock()
	if isNews && c.cancel == nil {
		c.Withdraw(why)
	} else if isNews {
		c.cancel()
	}
}

// cancelledCalls is for a command that fails beside other calls. Its caller need not have waited for those that it has cancelled.
func (st *stream) cancelledCalls(s *session) (calls []*command) {
	st.mu.Lock()
	for _, c := range st.cancelled {
		if c.session == s && c.cancel == nil {
			calls = append(calls, c)
		}
	}
	st.mu.Unlock()
	return calls
}
