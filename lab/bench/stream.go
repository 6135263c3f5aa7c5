package bench

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/admission"
	"rowlock/internal/core/holder"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/internal/notify"
)

// A publicStream is a publicWay that is not resumed if it breaks.
type publicStream struct {
	rpc  grpc.ClientStream
	ctx  context.Context
	stop context.CancelCauseFunc
	due  notify.Signal

	admission *admission.Control // bounds the line for the window, as in the Go client
	window    chan struct{}      // has one for each transaction whose first command the node has yet to start

	mu                        sync.Mutex
	unsent                    []*pb.Command
	beginning                 int            // first commands since the last mark
	marks                     map[uint64]int // by the id of a command that only marks the place, how many came since the mark before
	out                       map[uint64]chan *pb.Answer
	open                      map[uint64]*publicTxn // by number, until its release is sent
	renewals                  map[uint64]clock.Time // when each was sent, by its id
	lastID, lastTxn, received uint64
}

const (
	batchBytes    = 32 << 10
	mostBeginning = 128 // as docs/api.md advises
)

// openStreams is for dialPublic. The streams share one bound on their pile, since they share the process that has to keep it.
func openStreams() func(context.Context, *grpc.ClientConn) (publicWay, error) {
	pile := admission.New(1, admission.DefaultMaxOpen, admission.DefaultBurst)
	return func(ctx context.Context, conn *grpc.ClientConn) (publicWay, error) {
		return openStream(ctx, conn, pile)
	}
}

func openStream(ctx context.Context, conn *grpc.ClientConn, pile *admission.Control) (_ publicWay, err error) {
	c := &publicStream{
		due: notify.New(), admission: pile, window: make(chan struct{}, mostBeginning),
		marks: map[uint64]int{}, out: map[uint64]chan *pb.Answer{},
		open: map[uint64]*publicTxn{}, renewals: map[uint64]clock.Time{},
	}
	c.ctx, c.stop = context.WithCancelCause(ctx)
	if c.rpc, err = conn.NewStream(c.ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, pb.LocksStreamProcedure); err != nil {
		return nil, err
	}
	go func() { c.stop(c.read()) }()
	go c.write()
	return c, nil
}

func (c *publicStream) enterWindow(ctx context.Context) error {
	if c.admission.Admit(0, clock.Now()) != admission.Admitted {
		c.admission.SlowRetry(func(pause time.Duration, spare <-chan struct{}) {
			select {
			case <-time.After(min(pause, insistFor)):
			case <-spare:
			}
		})
		return holder.ErrFull
	}
	defer c.admission.Leave()
	ticket := c.admission.Enter(0)
	defer ticket.Served()
	select {
	case c.window <- struct{}{}:
	case <-c.ctx.Done(): // the call then fails
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}

func (c *publicStream) call(ctx context.Context, t *publicTxn, command *pb.Command) (*pb.Answer, error) {
	if t.number == 0 {
		if err := c.enterWindow(ctx); err != nil {
			return nil, err
		}
	}
	answered := make(chan *pb.Answer, 1)
	if deadline, has := ctx.Deadline(); has {
		command.PatienceMs = uint32(max(time.Until(deadline).Milliseconds(), 1))
	}
	c.mu.Lock()
	if t.number == 0 {
		c.lastTxn++
		c.beginning++
		t.number, command.RetryOf, command.Begin = c.lastTxn, t.retryOf.number, t.beginning()
		c.open[t.number] = t
	} else if _, releases := command.Request.(*pb.Command_Release); releases {
		delete(c.open, t.number)
	}
	command.Txn = t.number
	id := c.queue(command)
	c.out[id] = answered
	c.mu.Unlock()
	select {
	case answer := <-answered:
		return answer, publicError(answer.Failure)
	case <-c.ctx.Done():
		return nil, fmt.Errorf("%w: %v", rowlock.ErrUnavailable, context.Cause(c.ctx))
	case <-ctx.Done():
		c.tell(&pb.Command{Request: &pb.Command_Cancel{Cancel: id}})
		return nil, ctx.Err()
	}
}

// tell sends a command whose answer is of no interest.
func (c *publicStream) tell(command *pb.Command) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue(command)
}

// queue returns the command's id. c.mu is held.
func (c *publicStream) queue(command *pb.Command) uint64 {
	c.lastID++
	command.Id, c.unsent = c.lastID, append(c.unsent, command)
	c.due.Send()
	return c.lastID
}

func (c *publicStream) write() {
	renew := time.NewTicker(100 * time.Millisecond)
	defer renew.Stop()
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-renew.C:
			c.mu.Lock()
			c.renewals[c.queue(&pb.Command{Request: &pb.Command_Renew{}})] = clock.Now()
			c.mu.Unlock()
		case <-c.due:
			runtime.Gosched() // the callers that were woken together are about to call again
		}
		for batch := c.nextBatch(); len(batch.Commands) > 0; batch = c.nextBatch() {
			if c.rpc.SendMsg(batch) != nil {
				return // read learns why
			}
		}
	}
}

func (c *publicStream) nextBatch() *pb.Commands {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.beginning >= mostBeginning/4 {
		c.marks[c.queue(&pb.Command{Request: &pb.Command_Cancel{}})], c.beginning = c.beginning, 0
	}
	count := 0
	for bytes := 0; count < len(c.unsent); count++ {
		if bytes += proto.Size(c.unsent[count]); bytes > batchBytes && count > 0 {
			break
		}
	}
	batch := &pb.Commands{Commands: c.unsent[:count], Received: c.received}
	c.unsent = c.unsent[count:]
	return batch
}

func (c *publicStream) read() error {
	for {
		batch := new(pb.Answers)
		if err := c.rpc.RecvMsg(batch); err != nil {
			return err
		}
		c.mu.Lock()
		c.received += uint64(len(batch.Answers))
		for _, answer := range batch.Answers {
			for range c.marks[answer.Id] {
				<-c.window
			}
			delete(c.marks, answer.Id)
			c.noteRenewal(answer)
			if answered := c.out[answer.Id]; answered != nil {
				delete(c.out, answer.Id)
				answered <- answer
			}
		}
		c.mu.Unlock()
	}
}

// noteRenewal does nothing unless the answer is to a renewal. c.mu is held.
func (c *publicStream) noteRenewal(answer *pb.Answer) {
	for i, number := range answer.Renewed {
		if t := c.open[number]; t != nil {
			t.noteSuccess(c.renewals[answer.Id], answer.RenewedMs[i])
		}
	}
	delete(c.renewals, answer.Id)
}
