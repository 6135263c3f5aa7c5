package bench

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/admission"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/certs"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/internal/notify"
)

// A publicConn is a caller of the public API: one stream at one node. It retries only after a yield, and does not resume a stream that breaks.
type publicConn struct {
	rpc  *connect.BidiStreamForClientSimple[pb.Commands, pb.Answers]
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
	lastID, lastTxn, received uint64
}

const (
	batchBytes    = 32 << 10
	mostBeginning = 128 // as docs/api.md advises
)

// dialPublic returns System.Connect for callers that take the nodes in turn.
func dialPublic(addrs []string, certsDir string) func(context.Context) (Conn, error) {
	var dialled atomic.Int64
	return func(context.Context) (_ Conn, err error) {
		transport, scheme := &http.Transport{Protocols: new(http.Protocols), DisableKeepAlives: true}, "http://"
		transport.Protocols.SetHTTP2(true)
		transport.Protocols.SetUnencryptedHTTP2(true)
		if certsDir != "" {
			folder, err := certs.Load(certsDir, nil)
			if err != nil {
				return nil, err
			}
			transport.TLSClientConfig, scheme = folder.Dialling(), "https://"
		}
		addr := addrs[int(dialled.Add(1))%len(addrs)]
		c := &publicConn{
			due: notify.New(), admission: admission.New(1, admission.DefaultMaxOpen), window: make(chan struct{}, mostBeginning),
			marks: map[uint64]int{}, out: map[uint64]chan *pb.Answer{},
		}
		c.ctx, c.stop = context.WithCancelCause(context.Background())
		if c.rpc, err = pb.NewLocksClient(&http.Client{Transport: transport}, scheme+addr, connect.WithGRPC()).Stream(c.ctx); err != nil {
			c.stop(nil)
			return nil, err
		}
		go func() { c.stop(c.read()) }()
		go c.write()
		return c, nil
	}
}

func (c *publicConn) Close() error {
	c.stop(nil)
	return nil
}

func (c *publicConn) enterWindow(ctx context.Context) error {
	if c.admission.Admit(0, func() (clock.Time, time.Duration) { return clock.Now(), admission.Forever }) != admission.Admitted {
		return holder.ErrFull
	}
	defer c.admission.Leave()
	ticket := c.admission.Pend(0)
	defer ticket.Served()
	select {
	case c.window <- struct{}{}:
	case <-c.ctx.Done(): // the call then fails
	case <-ctx.Done():
		ticket.Wasted()
		return ctx.Err()
	}
	return nil
}

func (c *publicConn) call(ctx context.Context, t *publicTxn, command *pb.Command) (*pb.Answer, error) {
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
		t.number, command.RetryOf = c.lastTxn, t.retryOf
		command.Begin = &pb.BeginRequest{MayYield: t.mayYield, LockTimeoutMs: uint32(t.options.LockTimeout.Milliseconds())}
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
func (c *publicConn) tell(command *pb.Command) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue(command)
}

// queue returns the command's id. c.mu is held.
func (c *publicConn) queue(command *pb.Command) uint64 {
	c.lastID++
	command.Id, c.unsent = c.lastID, append(c.unsent, command)
	c.due.Send()
	return c.lastID
}

func (c *publicConn) write() {
	defer c.rpc.CloseRequest()
	renew := time.NewTicker(100 * time.Millisecond)
	defer renew.Stop()
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-renew.C:
			c.tell(&pb.Command{Request: &pb.Command_Renew{}})
		case <-c.due:
			runtime.Gosched() // the callers that were woken together are about to call again
		}
		for batch := c.nextBatch(); len(batch.Commands) > 0; batch = c.nextBatch() {
			if c.rpc.Send(batch) != nil {
				return // read learns why
			}
		}
	}
}

func (c *publicConn) nextBatch() *pb.Commands {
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

func (c *publicConn) read() error {
	defer c.rpc.CloseResponse()
	for {
		batch, err := c.rpc.Receive()
		if err != nil {
			return err
		}
		c.mu.Lock()
		c.received += uint64(len(batch.Answers))
		for _, answer := range batch.Answers {
			for range c.marks[answer.Id] {
				<-c.window
			}
			delete(c.marks, answer.Id)
			if answered := c.out[answer.Id]; answered != nil {
				delete(c.out, answer.Id)
				answered <- answer
			}
		}
		c.mu.Unlock()
	}
}
