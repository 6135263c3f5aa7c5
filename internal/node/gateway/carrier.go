package gateway

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"rowlock/internal/clock"
	"rowlock/internal/net/certs"
	"rowlock/internal/node/callers"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/internal/notify"
)

// streamHeader names the stream that an RPC is to resume.
const streamHeader = "Rowlock-Stream"

// A batch may have one command of the greatest length, and its own few fields.
const maxBatchBytes = maxRequestBytes + 1<<10

// mergeBytes is about how much of the messages that have come together is taken as one batch.
const mergeBytes = 16 << 10

// A caller whose renewals are behind a backlog hears only signs of life. Without them it would give the connection up, and send all again.
const (
	signBytes = 1 << 10               // come between two, so that renewals alone seldom cause one
	signPause = 10 * time.Millisecond // at least, between two: far below the 0.2 s for which a caller waits
)

// A carrier is one RPC of Locks.Stream. It greets its caller at once, but one that resumes a stream carries it only from its first message on.
// So a caller may try several connections together, and choose the first that answers.
type carrier struct {
	rpc     *connect.BidiStream[batch, encoded]
	body    io.ReadCloser
	bypass  *callers.Bypass // beneath that and the answers; nil if they go through net/http
	in      *bufio.Reader   // of that
	request *callers.Charge // the writer's
	reader  *callers.Charge // takes the turns, and pays for the message that is being read
	keeper  *callers.Charge // pays for the answers that the caller has yet to receive
	reading int64           // what the batch has cost so far
	message int             // how many bytes of its latest message have been read
	stop    context.CancelCauseFunc

	stream    *stream    // nil if it is passed on to another node
	announce  func()     // hands it to the desk; nil until it carries its stream
	sending   sync.Mutex // the writer has it from the start until it has greeted, and for good once it has ended
	leftOver  []byte     // the message that flush could not write; guarded by sending
	due       notify.Signal
	prodded   atomic.Bool  // by showLife
	unsigned  atomic.Int64 // bytes that have been read since the last message, or since a sign of life was last due
	announced clock.Time   // when it last joined the desk's line
	peeked    int          // bytes of an unfinished message that the desk has heard
	signed    clock.Time   // when the last was given for such bytes
}

type carrierKey struct{}

// carried is what chargeBody is for a request.
func carried(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request := callers.ChargeOf(r.Context())
		reader, err := request.Another(carrierCost)
		if err != nil {
			return // the connection has been closed
		}
		defer reader.Free()
		keeper, err := request.Another(0)
		if err != nil {
			return
		}
		defer keeper.Free()
		_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // both versions of HTTP support it
		ctx, stop := context.WithCancelCause(r.Context())
		defer stop(nil)
		c := &carrier{body: r.Body, bypass: request.Bypass(), in: bufio.NewReaderSize(r.Body, mergeBytes), request: request, reader: reader, keeper: keeper, stop: stop, due: notify.New()}
		r = r.WithContext(context.WithValue(arrive(ctx, certs.Peer(r.TLS), request, nil), carrierKey{}, c))
		r.Body = c
		next.ServeHTTP(w, r)
	})
}

func (c *carrier) Read(p []byte) (int, error) {
	if c.in.Buffered() == 0 {
		c.reader.EndTurn()
	}
	n, err := c.in.Read(p)
	if n == 0 {
		return 0, err
	}
	if err := c.reader.Grow(int64(n) * undecodedByteCost); err != nil {
		return 0, exhausted(err)
	}
	if c.reading += int64(n) * undecodedByteCost; c.stream != nil {
		c.hear(n)
	}
	if c.message += n; c.message > mergeBytes {
		c.reader.EndTurn()
		c.awaitTurn() // in which to split the message, if it is whole
	}
	return n, err
}

// hear renews the leases, and lets the caller know that its bytes are arriving.
func (c *carrier) hear(bytes int) (now clock.Time) {
	if now = c.stream.hear(); c.unsigned.Add(int64(bytes)) >= signBytes {
		if c.unsigned.Store(0); now.Sub(c.signed) >= signPause {
			c.signed = now
			c.showLife()
		}
	}
	return now
}

// showLife has a message sent, which may be empty.
func (c *carrier) showLife() {
	c.prodded.Store(true)
	c.due.Send()
}

func (c *carrier) Close() error { return c.body.Close() }

func (g *Gateway) carry(ctx context.Context, rpc *connect.BidiStream[batch, encoded]) (err error) {
	c, name := ctx.Value(carrierKey{}).(*carrier), rpc.RequestHeader().Get(streamHeader)
	c.rpc = rpc
	c.sending.Lock()
	defer context.AfterFunc(ctx, func() { _ = c.Close() })() // which ends a read
	caller, relayed := callerOf(ctx, rpc.RequestHeader())
	switch node, _, _ := strings.Cut(name, "/"); {
	case !relayed && name == "":
		if c.stream, err = g.openStream(ctx); err == nil {
			err = c.acknowledge(0, true)
		}
	case !relayed && node != url.QueryEscape(g.node):
		return status(g.relay(ctx, c, node, name))
	default:
		if c.stream, err = g.sessions.findStream(name, caller); err == nil {
			err = c.stream.why()
		}
	}
	if err != nil {
		return status(err)
	}
	c.stream.hear()
	var writing sync.WaitGroup
	writing.Go(func() { c.stop(c.write(ctx)) })
	takesOver := name != ""
	c.stop(c.read(func(b *batch) error {
		defer func() { takesOver = false }()
		return c.handle(b, takesOver)
	}))
	c.leave()
	writing.Wait()
	return endOf(ctx)
}

// endOf is the status of a carrier that has been stopped. A caller that has only closed its side gets none.
func endOf(ctx context.Context) error {
	if err := context.Cause(ctx); !errors.Is(err, io.EOF) {
		return status(err)
	}
	return nil
}

// read passes each message to handle, which is to take a turn.
func (c *carrier) read(handle func(*batch) error) error {
	defer c.reader.EndTurn()
	for {
		b := spareBatches.Get().(*batch)
		if err := c.receive(b); err != nil {
			return err
		}
		if err := handle(b); err != nil {
			return err
		}
		b.recycle()
		c.reader.Shrink(c.reading)
		c.reading = 0
	}
}

// receive merges the messages that have come together. A batch costs several system calls, however few commands its caller has put in it.
func (c *carrier) receive(merged *batch) error {
	if c.in.Buffered() == 0 {
		if c.announce != nil {
			c.reader.EndTurn()
			c.bypass.Lend(c.announce)
		}
		// This waits for bytes and leaves them, so those that come during the wait for a turn are merged too. Receive meets any error again.
		if _, err := c.body.Read(nil); err == nil {
			c.awaitTurn()
		}
		_, _ = c.in.Peek(1)
	}
	for more := true; more; more = len(merged.fields) < mergeBytes && c.hasMessage() {
		c.message = 0
		if err := c.rpc.Conn().Receive(merged); err != nil {
			return err
		}
		c.request.Progressed(1, c.reader, c.keeper)
	}
	return nil
}

// awaitTurn is for bytes that have come. Their caller is not silent meanwhile.
func (c *carrier) awaitTurn() {
	if st := c.stream; st != nil {
		st.handling.Add(1)
		defer st.handling.Add(-1)
		defer func(came clock.Time) { st.desk.marks.noteWait(st.hear().Sub(came)) }(clock.Now())
	}
	c.reader.TakeTurn()
}

func (c *carrier) hasMessage() bool {
	come, _ := c.in.Peek(c.in.Buffered())
	return len(come) >= envelopeLen && uint32(len(come)-envelopeLen) >= binary.BigEndian.Uint32(come[1:])
}

func (c *carrier) handle(b *batch, takesOver bool) error {
	st := c.stream
	st.handling.Add(1)
	defer st.handling.Add(-1)
	defer st.hear()
	if err := c.acknowledge(b.received, takesOver); err != nil {
		return err
	}
	if b.commands == 0 {
		c.showLife()
	}
	if st.intake.take(b.fields, c.reader); c.announce == nil && c.bypass != nil {
		c.announce = func() {
			st.handling.Add(1)
			c.announced = clock.Now()
			st.desk.arrivals.add(c)
		}
	}
	return nil
}

// handleAtDesk reports whether nothing is left to do for the batch.
func (c *carrier) handleAtDesk(b *batch, d *desk) bool {
	if c.acknowledge(b.received, false) != nil || !c.stream.intake.takeAtDesk(b.fields, d) {
		return false
	}
	if c.request.Progressed(b.messages, c.reader, c.keeper); b.commands == 0 {
		c.showLife()
	}
	return true
}

// acknowledge drops the answers that the caller has. If c takes the stream over, it sends all the others.
func (c *carrier) acknowledge(received uint64, takesOver bool) error {
	st := c.stream
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.ended != nil {
		return st.ended
	} else if err := st.answers.acknowledge(received); err != nil {
		return err
	}
	if takesOver {
		st.answers.sent = 0
		st.routes.Add(c.request)
		st.moveTo(c, errSuperseded)
	}
	if st.carrier != c {
		return errSuperseded
	}
	return nil
}

func (c *carrier) leave() {
	st := c.stream
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.carrier == c {
		st.moveTo(nil, nil)
	}
}

// flush has the new answers written. It does that itself, unless it would have to wait.
func (c *carrier) flush() {
	if c.bypass == nil || !c.sending.TryLock() {
		c.due.Send()
		return
	}
	defer c.sending.Unlock()
	for c.leftOver == nil {
		answers := c.unsent()
		if len(answers) == 0 {
			return
		}
		message, envelope := c.compose(answers, ""), [envelopeLen]byte{}
		if binary.BigEndian.PutUint32(envelope[1:], uint32(len(message))); !c.bypass.TryWrite(envelope[:], message) {
			c.leftOver = message
		}
	}
	c.due.Send()
}

// write sends the greeting, the signs of life, and what flush leaves.
func (c *carrier) write(ctx context.Context) error {
	defer context.AfterFunc(ctx, c.due.Send)()
	for message := c.compose(nil, c.stream.name); ; {
		if err := c.rpc.Send(new(encoded(message))); err != nil {
			return err
		}
		var found bool
		for message, found = c.nextMessage(); !found; message, found = c.nextMessage() {
			c.sending.Unlock()
			<-c.due
			if c.sending.Lock(); ctx.Err() != nil {
				return nil
			}
		}
	}
}

func (c *carrier) nextMessage() (message []byte, found bool) {
	if message, c.leftOver = c.leftOver, nil; message != nil {
		return message, true
	}
	answers := c.unsent()
	if prodded := c.prodded.Swap(false); !prodded && len(answers) == 0 {
		return nil, false
	}
	return c.compose(answers, ""), true
}

func (c *carrier) unsent() []byte {
	st := c.stream
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.carrier != c {
		return nil
	}
	return st.answers.next()
}

// compose returns a pb.Answers.
func (c *carrier) compose(answers []byte, greeting string) []byte {
	c.unsigned.Store(0)
	if cutOff := c.stream.gateway.cutOff(); cutOff || greeting != "" {
		answers, _ = proto.MarshalOptions{}.MarshalAppend(answers, &pb.Answers{Stream: greeting, CutOff: cutOff}) // a name is ASCII
	}
	return answers
}
