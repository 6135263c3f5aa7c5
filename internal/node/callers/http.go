package callers

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"rowlock/internal/clock"
)

const (
	maxHeaderBytes = 32 << 10
	receiveWindow  = 64 << 10 // of each request; handlers read bodies as they come
	// The window that a connection's requests share is never full, and what is kept of their bodies is charged instead. A body that waits for
	// others' may be a KeepAlive's. And Go's client wakes all that wait at each update, so with thousands it sends next to nothing.
	sharedWindow = 1 << 30
	// requestCost is a goroutine and its stream, rounded up. Headers, bodies and answers are charged on top.
	requestCost = 32 << 10
	// http2Cost is what HTTP/2 adds to a connection: its tables, and headers that are never finished.
	http2Cost = maxHeaderBytes + detourCost
)

// A webServer is an http.Server, and the listener from which that takes the connections that have been admitted.
type webServer struct {
	server    http.Server
	handler   http.Handler
	essential func(*http.Request) bool
	shortcuts Shortcuts
	conns     chan net.Conn
	closed    chan struct{}
	closing   sync.Once
	ignored   chan struct{} // holds one for each socket that is left open: see webConn.hangUp
}

type (
	connKey   struct{}
	chargeKey struct{}
)

// ChargeOf returns the charge of the request that ctx is for.
func ChargeOf(ctx context.Context) *Charge { return ctx.Value(chargeKey{}).(*Charge) }

func newWebServer(config Config, mostIgnored int64) *webServer {
	w := &webServer{handler: config.Handler, essential: config.Essential, shortcuts: config.Shortcuts, conns: make(chan net.Conn), closed: make(chan struct{}),
		ignored: make(chan struct{}, mostIgnored)}
	w.server = http.Server{
		Handler: w, DisableGeneralOptionsHandler: true, Protocols: new(http.Protocols),
		MaxHeaderBytes: maxHeaderBytes, IdleTimeout: time.Minute,
		ReadHeaderTimeout: strangerTime, ReadTimeout: 30 * time.Second, // to send a request, and not to wait for its answer
		// With a limit on streams, a connection's waiting calls would hold up its KeepAlives. Their charges bound them.
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: 1 << 20, MaxReadFrameSize: longestFrame, MaxReceiveBufferPerStream: receiveWindow, MaxReceiveBufferPerConnection: sharedWindow,
		},
		ConnContext: func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
		ErrorLog:    slog.NewLogLogger(config.Log.Handler(), slog.LevelDebug),
	}
	// TLS has ended beneath a webConn, so to the server nothing is encrypted.
	w.server.Protocols.SetHTTP1(true)
	w.server.Protocols.SetUnencryptedHTTP2(true)
	go w.server.Serve(w)
	return w
}

func (w *webServer) serve(p *pool, name string, stream net.Conn, beneath *stranger, state *tls.ConnectionState) {
	c := newWebConn(stream, beneath.Conn, state, w.ignored, &w.shortcuts)
	c.account = p.open(name, beneath.RemoteAddr(), c.footprint, c.hangUp)
	c.spool.account, beneath.spool = c.account, &c.spool
	c.account.attach(c)
	select {
	case w.conns <- c:
	case <-w.closed:
		_ = c.Close()
	}
}

func (w *webServer) Accept() (net.Conn, error) {
	select {
	case c := <-w.conns:
		return c, nil
	case <-w.closed:
		return nil, net.ErrClosed
	}
}

func (w *webServer) Addr() net.Addr { return &net.TCPAddr{} }

func (w *webServer) Close() error {
	w.closing.Do(func() { close(w.closed) })
	return nil
}

func (w *webServer) close(grace time.Duration) {
	if grace > 0 {
		ctx, cancel := context.WithTimeout(context.Background(), grace)
		defer cancel()
		_ = w.server.Shutdown(ctx)
	}
	_ = w.server.Close()
}

// ServeHTTP charges a request from before its body is read until its answer has been.
func (w *webServer) ServeHTTP(to http.ResponseWriter, r *http.Request) {
	c := r.Context().Value(connKey{}).(*webConn)
	c.handle(true)
	defer c.handle(false)
	charge := c.account.request(requestCost + headerCost(r))
	if charge == nil {
		return
	}
	defer charge.Free()
	r = r.WithContext(context.WithValue(r.Context(), chargeKey{}, charge))
	r.TLS = c.tls
	if charge.bypass = c.detour.claim(to, r); charge.bypass != nil {
		to, r.Body = charge.bypass, charge.bypass
	}
	essential := w.essential(r)
	if c.isHTTP2() || essential {
		r.Body = countedBody{r.Body, c, charge}
	}
	charge.unheard.Store(essential)
	defer charge.Heard()
	if c.isHTTP2() {
		c.starting.Add(-1)
	}
	if essential {
		// Even one that fails at once must queue. And until it has, its connection is not read much further.
		came := cmp.Or(clock.Time(c.spool.unreadSince.Load()), clock.Now())
		charge.TakeTurn()
		charge.EndTurn()
		c.account.caller.line.noteTurn(came)
	}
	defer charge.EndTurn()
	c.began(essential)
	answer := &answerWriter{ResponseWriter: to, conn: c, charge: charge}
	w.handler.ServeHTTP(answer, r)
	if r.ProtoMajor == 2 {
		answer.Flush() // or the server would wait with the last bytes, for as long as the caller likes, after the charge had ended
	}
	if essential {
		c.ended(r.Context().Err() == nil)
	}
}

// headerCost is needed because HTTP/2 can repeat a large header with one byte.
func headerCost(r *http.Request) int64 {
	bytes := 4 * len(r.RequestURI) // it is parsed, and so is its query
	for name, values := range r.Header {
		for _, value := range values {
			bytes += 64 + len(name) + len(value)
		}
	}
	return int64(bytes)
}

// An answerWriter charges for the bytes of an answer, and gives the caller only so long to read them.
type answerWriter struct {
	http.ResponseWriter
	conn    *webConn
	charge  *Charge
	paid    int // the longest write, since the handler is done with each before the next
	written int
	flushed bool
	watcher *time.Timer
}

// smallWrite is included in requestCost.
const smallWrite = 4 << 10

func (w *answerWriter) Write(b []byte) (int, error) {
	w.charge.EndTurn()
	w.charge.Heard()
	if more := len(b) - max(w.paid, smallWrite); more > 0 {
		// The bytes exist already, so it is too late to refuse them.
		w.paid = len(b)
		if w.charge.Grow(2*int64(more)) != nil {
			w.conn.account.close(evicted)
		}
	}
	w.flushed = false
	w.written += len(b)
	if w.written > smallWrite/2 { // less goes into the server's buffer
		defer w.watch().Stop()
	}
	if !w.conn.isHTTP2() || len(b) <= longestFrame {
		return w.ResponseWriter.Write(b)
	}
	// A frame may have to wait for its whole length of window: see detour. A peer leaves at least 32 KiB before it stops giving more.
	for part := range slices.Chunk(b, longestFrame) {
		if _, err := w.ResponseWriter.Write(part); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}

func (w *answerWriter) Flush() {
	w.charge.EndTurn()
	w.charge.Heard()
	if w.flushed {
		return
	}
	w.flushed = true
	defer w.watch().Stop()
	w.ResponseWriter.(http.Flusher).Flush()
}

// watch closes the connection unless it is stopped in time. A deadline on the socket is not enough,
// since an HTTP/2 caller can read its socket and yet give a stream no window.
func (w *answerWriter) watch() *time.Timer {
	if w.watcher == nil {
		w.watcher = time.AfterFunc(patience, func() { w.conn.account.close(unread) })
	}
	w.watcher.Reset(patience)
	return w.watcher
}

// Hijack is for the connection on which a node gets its lease. It is reserved for as long as its handler runs.
func (w *answerWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	if err := w.charge.reserve(leases); err != nil {
		return nil, nil, err
	}
	return http.NewResponseController(w.ResponseWriter).Hijack()
}

func (w *answerWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
