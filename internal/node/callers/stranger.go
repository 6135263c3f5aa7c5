package callers

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/transport"
)

// What a stranger gets in which to say who it is. A hello and a chain of three large certificates take half of it.
const (
	strangerBytes = 16 << 10
	strangerTime  = 5 * time.Second
)

// What one costs in memory.
const (
	silentCost    = 8 << 10
	handshakeCost = 32 << 10 // besides twice the bytes that it sends
)

var errLongWinded = errors.New("too many bytes before a certificate")

// A stranger is a connection that has not said who it is. It stays beneath TLS afterwards, and then only passes bytes on.
type stranger struct {
	net.Conn // the socket
	socket   transport.Incoming
	account  *account // nil once it is admitted
	deadline time.Time
	unread   []byte // what has been read to tell the protocols apart, and is yet to be passed on
	left     int    // of strangerBytes
	spool    *spool // nil unless it has been admitted for HTTP

	turns     *handshakeTurns // not nil during a handshake
	turnBegan clock.Time      // 0 unless it has a turn
}

func newStranger(conn net.Conn, strangers *pool) *stranger {
	socket := transport.NewIncoming(conn)
	s := &stranger{Conn: socket, socket: socket, deadline: time.Now().Add(strangerTime), left: strangerBytes}
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	s.account = strangers.open(host, conn.RemoteAddr(), silentCost, func(bool) { _ = socket.Close() })
	_ = s.SetDeadline(s.deadline)
	return s
}

// awaitFirstBytes reads enough to tell the protocols apart. It closes a connection that fails first.
func (s *stranger) awaitFirstBytes() bool {
	buffer, n := make([]byte, 64), 0
	for n == 0 || n < len(probePrefix) && string(buffer[:n]) == probePrefix[:n] {
		more, err := s.Read(buffer[n:])
		n += more
		if err != nil && n == 0 {
			s.leave() // it only wanted to see that the port is open, or was dialled for a request that found another connection
			return false
		} else if err != nil {
			s.giveUp(err)
			return false
		}
	}
	s.unread = buffer[:n]
	return true
}

func (s *stranger) Read(b []byte) (n int, err error) {
	if len(s.unread) > 0 {
		n = copy(b, s.unread)
		s.unread = s.unread[n:]
		return n, nil
	} else if s.spool != nil {
		return s.spool.readOr(s.Conn, b)
	} else if s.account == nil {
		return s.Conn.Read(b)
	} else if s.left == 0 {
		return 0, errLongWinded
	}
	if s.turns != nil {
		s.endTurn()
		defer func() { err = cmp.Or(err, s.takeTurn(false)) }()
	}
	n, err = s.Conn.Read(b[:min(len(b), s.left)])
	s.left -= n
	if err == nil {
		err = s.account.own.Grow(2 * int64(n))
	}
	return n, err
}

// wantsTLS answers a peer that speaks without. A link's client finds that it is no greeting.
const wantsTLS = "HTTP/1.0 400 Bad Request\r\n\r\nthis node speaks TLS, and wants a certificate (--certs)\n"

// handshake computes only while it has one of the turns, and gives that up whenever it waits for the stranger's bytes.
// Thousands that were ready to run would otherwise stand before every lease and lock in the scheduler's queue.
// What it writes is far less than the kernel takes at once.
func (s *stranger) handshake(config *tls.Config, turns *handshakeTurns) (*tls.Conn, error) {
	s.turns = turns
	stream, err := tls.Server(s, config), s.takeTurn(true)
	if err == nil {
		err = s.account.own.Grow(handshakeCost)
	}
	if err == nil {
		err = stream.Handshake()
	}
	s.endTurn()
	s.turns = nil
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = io.WriteString(s, wantsTLS)
	}
	return stream, err
}

// handshakeTurns keep handshakes to a quarter of the cores. A node with one core cannot set any aside, and Go would let
// a chain of handshakes run for tens of milliseconds before it looked at the links. So there they have half of the time.
type handshakeTurns struct {
	running chan struct{} // holds one for each turn
	rests   bool
	worked  time.Duration // since the last rest; it belongs to whoever has the only turn
}

func newHandshakeTurns(cores int) *handshakeTurns {
	return &handshakeTurns{running: make(chan struct{}, max(1, cores/4)), rests: cores == 1}
}

func (t *handshakeTurns) take() { t.running <- struct{}{} }

// shift is how long handshakes work, and then rest. No sleep is shorter.
const shift = time.Millisecond

func (t *handshakeTurns) end(took time.Duration) {
	if t.rests {
		t.worked += took
		if t.worked >= shift {
			t.worked = 0
			time.Sleep(shift)
		}
	}
	<-t.running
}

// takeTurn lets an address have only one handshake in the queue for the turns, so that they go round the addresses.
// Of its own, those that have begun go ahead of all but one that has not, which takes less memory while it waits.
// The delay is the node's, so it neither makes the stranger revocable nor comes out of its time.
func (s *stranger) takeTurn(first bool) error {
	if err := s.account.own.reserve(handshakes); err != nil {
		return err
	}
	address, queued := s.account.caller, time.Now()
	if first {
		address.newcomer.Lock()
		defer address.newcomer.Unlock()
	}
	address.turn.Lock()
	s.turns.take()
	s.turnBegan, s.deadline = clock.Now(), s.deadline.Add(time.Since(queued))
	return s.SetDeadline(s.deadline)
}

func (s *stranger) endTurn() {
	if s.turnBegan != 0 {
		s.turns.end(clock.Now().Sub(s.turnBegan))
		s.turnBegan = 0
		s.account.caller.turn.Unlock()
		s.account.own.Unreserve()
	}
}

// readHello counts no bytes, since more requests may follow in the same record. The link's buffers bound those.
func (s *stranger) readHello(conn *transport.Conn) ([]byte, error) {
	account := s.account
	if err := account.own.Grow(int64(transport.Footprint(false))); err != nil {
		return nil, err
	}
	s.account = nil
	defer func() { s.account = account }()
	return conn.Read()
}

// giveUp closes a connection whose read has failed. It is blamed if it was too slow, but not for hanging up.
func (s *stranger) giveUp(err error) {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		s.turnAway(badHandshake)
	} else {
		s.leave()
	}
}

// admit ends the stranger's limits. The connection must be charged to another pool next.
func (s *stranger) admit() {
	s.account.close("")
	s.account = nil
	_ = s.SetDeadline(time.Time{})
}

func (s *stranger) leave() {
	s.account.close("")
	_ = s.Close()
}

// turnAway closes the connection, and blames the stranger. One that has used up its bytes is left to wait for its deadline:
// no honest program does that, and closed at once it would only be back the sooner.
func (s *stranger) turnAway(why offence) {
	if s.left > 0 {
		s.account.close(why)
		return
	}
	s.account.pool.offenders.note(s.account, why)
	s.account.shrink(silentCost)
	time.AfterFunc(time.Until(s.deadline), s.leave)
}

// readRequest reads the head of an HTTP request, and leaves all its bytes to be read again.
func (s *stranger) readRequest() (*http.Request, error) {
	var seen bytes.Buffer
	r, err := http.ReadRequest(bufio.NewReader(io.TeeReader(s, &seen)))
	s.unread = append(seen.Bytes(), s.unread...)
	return r, err
}

// Probes are for Kubernetes and load balancers, which have no certificate. So they are asked without TLS, and the answer is only a status.
const probePrefix = "GET /probe/"

// probeBytes is several times what Kubernetes sends. Headers cost far more to parse than to send.
const probeBytes = 1 << 10

// answerProbe reports whether the stranger is a probe. If so, it has been answered and closed.
func (s *stranger) answerProbe(ready func() error) bool {
	if !bytes.HasPrefix(s.unread, []byte(probePrefix)) {
		return false
	}
	s.left = probeBytes
	r, err := s.readRequest()
	if err != nil {
		s.turnAway(badHandshake)
		return true
	}
	time.Sleep(s.account.step().Sub(clock.Now()))
	answer := http.Response{StatusCode: http.StatusNotFound, ProtoMajor: 1, ProtoMinor: 1, Close: true}
	switch path := r.URL.Path; {
	case path == "/probe/ready" && ready() != nil:
		answer.StatusCode = http.StatusServiceUnavailable
	case path == "/probe/ready", path == "/probe/live":
		answer.StatusCode = http.StatusOK
	}
	_ = answer.Write(s)
	s.leave()
	return true
}
