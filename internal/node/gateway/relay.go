package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"connectrpc.com/connect"

	"rowlock"
	"rowlock/internal/net/certs"
	"rowlock/internal/node/callers"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

// callerHeader is how a node says whose stream it passes on. Nobody else is believed.
const callerHeader = "Rowlock-Caller"

// relayWindow is how much of a stream's answers the node in between takes in ahead of the caller.
const relayWindow = 64 << 10

// callerOf names the certificate that a stream must have been opened with.
func callerOf(ctx context.Context, header http.Header) (caller string, relayed bool) {
	who := arrivalOf(ctx).who
	mayBeNode := who.Role == certs.Node || who == certs.Identity{}
	if said := header.Get(callerHeader); said != "" && mayBeNode {
		return said, true
	}
	return headerOf(who), false
}

func headerOf(who certs.Identity) string { return url.QueryEscape(who.String()) }

// relay passes a stream on to the node that has it. Behind a balancer, a caller whose connection breaks cannot choose where the next leads.
// Each has a connection of its own, so that no caller can use up another's window.
func (g *Gateway) relay(ctx context.Context, c *carrier, node, name string) error {
	if err := c.request.Dial(relayCost); err != nil {
		return exhausted(err)
	}
	c.request.Heard()
	node, _ = url.QueryUnescape(node) // one that is malformed becomes empty, and is not found
	addr, err := g.locate(node)
	if err != nil {
		return fmt.Errorf("%w: the stream's node cannot be found: %v", rowlock.ErrUnavailable, err)
	}
	transport, scheme := g.relayTransport()
	defer transport.CloseIdleConnections()
	bytes := newConduit(transport, c.reader)
	c.in.Reset(io.TeeReader(c.body, bytes))
	onward := connect.NewClient[batch, encoded](bytes, scheme+addr+pb.LocksStreamProcedure,
		connect.WithGRPC(), connect.WithCodec(batchCodec{})).CallBidiStream(ctx)
	onward.RequestHeader().Set(streamHeader, name)
	onward.RequestHeader().Set(callerHeader, headerOf(arrivalOf(ctx).who))
	_ = onward.Send(nil) // only the headers. Receive tells why a Send has failed.
	context.AfterFunc(ctx, func() { _, _ = bytes.in.Close(), onward.CloseRequest() })
	return c.passOn(ctx, onward)
}

// A conduit makes the caller's bytes, as they come, the body of the onward request. A whole message can take longer than a lease.
type conduit struct {
	client http.Client
	in     *io.PipeWriter
	out    *io.PipeReader
	reader *callers.Charge // the carrier's
}

func newConduit(transport http.RoundTripper, reader *callers.Charge) *conduit {
	out, in := io.Pipe()
	return &conduit{client: http.Client{Transport: transport}, in: in, out: out, reader: reader}
}

func (c *conduit) Do(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Body = c.out
	return c.client.Do(r)
}

func (c *conduit) Write(p []byte) (int, error) {
	c.reader.EndTurn()   // the other node may be slow
	_, _ = c.in.Write(p) // the answers tell why it has failed
	return len(p), nil
}

func (c *carrier) passOn(ctx context.Context, onward *connect.BidiStreamForClient[batch, encoded]) error {
	defer onward.CloseResponse()
	pass := func() error {
		answers, err := onward.Receive()
		if err != nil {
			return err
		}
		return c.rpc.Send(answers)
	}
	silent := time.AfterFunc(dialWithin, func() { c.stop(fmt.Errorf("%w: the stream's node does not answer", rowlock.ErrUnavailable)) })
	err := pass() // the greeting
	if silent.Stop(); err != nil {
		c.stop(err)
		return endOf(ctx)
	}
	var writing sync.WaitGroup
	writing.Go(func() {
		for err == nil {
			err = pass()
		}
		c.stop(err)
	})
	c.stop(c.read(func(*batch) error { // it has been passed on, and is read only so that its caller pays for it
		c.reader.TakeTurn()
		c.reader.EndTurn()
		return nil
	}))
	writing.Wait()
	return endOf(ctx)
}

func (g *Gateway) relayTransport() (_ *http.Transport, scheme string) {
	transport := &http.Transport{Protocols: new(http.Protocols), DisableKeepAlives: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: relayWindow}}
	if g.tls == nil {
		transport.Protocols.SetUnencryptedHTTP2(true)
		return transport, "http://"
	}
	transport.Protocols.SetHTTP2(true)
	transport.TLSClientConfig = g.tls()
	return transport, "https://"
}
