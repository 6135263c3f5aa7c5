package callers

import (
	"cmp"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"syscall"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/certs"
	"rowlock/internal/net/transport"
)

// patience is how long a caller may leave an answer unread.
const patience = 10 * time.Second

// minHTTPBytes is room for a few thousand transactions, and a call of 10,000 keys.
const minHTTPBytes = 32 << 20

// Config describes a Frontend.
type Config struct {
	LockMemory int64         // links may take half as much, and HTTP a quarter
	Certs      *certs.Folder // nil without TLS
	Log        *slog.Logger

	Link    func(*Link)  // serves a link until it ends
	Handler http.Handler // finds each request's Charge with ChargeOf
	// Essential reports whether a request is about locks or leases. Any other is a step.
	Essential func(*http.Request) bool
	Shortcuts Shortcuts
	Ready     func() error // what the readiness probe reports
}

// A Frontend accepts the connections of one node.
type Frontend struct {
	config      Config
	offenders   *offenders
	links, http *pool
	// Those at etcd's ports are kept apart, so that a flood at the others cannot keep a coordinator out.
	strangers, etcdStrangers *pool
	handshakes               *handshakeTurns
	web                      *webServer
}

// New returns a Frontend, which must be closed.
func New(config Config) *Frontend {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	limit := syscall.Rlimit{Cur: 1 << 10}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Go has raised it as far as it may
	files, o := int64(min(limit.Cur, 1<<30)), &offenders{log: config.Log, records: map[Offender]*record{}}
	// The pools leave a tenth of the files to etcd and to hand-overs.
	return &Frontend{
		config: config, offenders: o, web: newWebServer(config, files/50),
		links:         newPool("links", config.LockMemory/2, files*2/5, o),
		http:          newPool("HTTP", max(config.LockMemory/4, minHTTPBytes), files/6, o),
		strangers:     newPool("handshakes", 96<<20, files/4, o),
		etcdStrangers: newPool("handshakes for etcd", 32<<20, files/12, o),
		handshakes:    newHandshakeTurns(runtime.GOMAXPROCS(0)),
	}
}

// Serve accepts links, HTTP and probes from l, until that is closed.
func (f *Frontend) Serve(l net.Listener) {
	f.accept(l, f.strangers, func(s *stranger) {
		if s.answerProbe(f.config.Ready) {
			return
		}
		stream, state, err := f.secure(s, certs.Client, transport.Protocol, "h2", "http/1.1")
		if err != nil {
			s.turnAway(badHandshake)
			return
		}
		name, isLink := s.account.caller.name, transport.OpensLink(s.unread)
		if state != nil {
			name, isLink = certs.Peer(state).String(), state.NegotiatedProtocol == transport.Protocol
		}
		if isLink {
			f.serveLink(name, s, stream)
			return
		}
		s.admit()
		f.web.serve(f.http, name, stream, s, state)
	})
}

// secure shakes hands with a stranger, if the node has certificates.
func (f *Frontend) secure(s *stranger, least certs.Role, protocols ...string) (net.Conn, *tls.ConnectionState, error) {
	if f.config.Certs == nil {
		return s, nil, nil
	}
	stream, err := s.handshake(f.config.Certs.Listening(least, protocols...), f.handshakes)
	if err != nil {
		return nil, nil, err
	}
	return stream, new(stream.ConnectionState()), nil
}

// accept calls meet, in a goroutine of its own, with each connection that has begun to speak.
func (f *Frontend) accept(l net.Listener, strangers *pool, meet func(*stranger)) {
	for {
		switch conn, err := l.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			// Out of files, most likely. The connections that are open carry on.
			f.config.Log.Warn("cannot accept a connection", "error", err)
			time.Sleep(100 * time.Millisecond)
		default:
			s := newStranger(conn, strangers)
			go func() {
				if s.awaitFirstBytes() {
					meet(s)
				}
			}()
		}
	}
}

// Offenders lists the callers that were most lately refused, slowed or cut off.
func (f *Frontend) Offenders() []Offender { return f.offenders.list() }

// Limiting reports whether any caller has lately been.
func (f *Frontend) Limiting() bool { return f.offenders.anySince(clock.Now().Add(-patience)) }

// HTTPMemory returns how much memory is charged to callers over HTTP, and the most that can be.
func (f *Frontend) HTTPMemory() (used, limit int64) {
	f.http.mu.Lock()
	defer f.http.mu.Unlock()
	return f.http.used, f.http.size
}

// Close closes the HTTP connections, after giving their requests up to grace to finish. The listeners and links are not its own.
func (f *Frontend) Close(grace time.Duration) { f.web.close(grace) }
