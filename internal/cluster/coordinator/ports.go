package coordinator

import (
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
)

// ports are a member's two servers, which only its own process can reach. A web page would find a port of the loopback address,
// and a Unix socket needs a short path on a disk that takes one, and stays there when the process is killed.
type ports struct {
	clients                *grpc.Server
	peers                  *http.Server
	clientPipes, peerPipes *pipes
	guard                  *stopGuard
}

func openPorts(s *etcdserver.EtcdServer, db *database) ports {
	guard := &stopGuard{server: s}
	p := ports{
		guard: guard,
		clients: v3rpc.Server(s, nil, guard.intercept, grpc.InTapHandle(admitCall),
			grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: embed.DefaultGRPCKeepAliveMinTime}),
			grpc.StaticStreamWindowSize(1<<20), grpc.StaticConnWindowSize(1<<20), // or every request costs a ping
			grpc.WaitForHandlers(true)),
		peers: &http.Server{Handler: guard.wrap(db.noteSnapshots(etcdhttp.NewPeerHandler(s.Logger(), s))), ErrorLog: log.New(io.Discard, "", 0),
			ReadTimeout: 5 * time.Minute}, // etcd's own, which is enough for a snapshot
		clientPipes: newPipes(0),
		peerPipes:   newPipes(rafthttp.DefaultConnWriteTimeout), // a stream to a peer that has vanished must make way for its next
	}
	go p.clients.Serve(p.clientPipes)
	go p.peers.Serve(p.peerPipes)
	// A member that is removed stops by itself. etcd waits for this before it closes the database under the requests.
	s.GoAttach(func() {
		<-s.StoppingNotify()
		p.close()
		guard.awaitReads()
	})
	return p
}

// close ends every connection, and returns once no client's request is under way.
func (p ports) close() {
	_ = p.peers.Close() // pipes never fail to
	p.clients.Stop()
}

// DialEtcd connects to this node's member as a client, if that serves.
func (sv *Supervisor) DialEtcd() (net.Conn, error) {
	m := sv.member.Load()
	if m == nil || !m.ready() {
		return nil, errNoMember
	}
	return m.clientPipes.dial()
}

// DialPeer connects to it as another member.
func (sv *Supervisor) DialPeer() (net.Conn, error) {
	m := sv.member.Load()
	if m == nil {
		return nil, errNoMember
	}
	return m.peerPipes.dial()
}

var errNoMember = errors.New("this node has no member of etcd")

// pipes is a listener whose connections are made in memory.
type pipes struct {
	dialled     chan net.Conn
	closed      chan struct{}
	closing     sync.Once
	writeWithin time.Duration // for each write of the server's, unless it is 0
}

func newPipes(writeWithin time.Duration) *pipes {
	return &pipes{dialled: make(chan net.Conn), closed: make(chan struct{}), writeWithin: writeWithin}
}

func (p *pipes) dial() (net.Conn, error) {
	near, far := net.Pipe()
	if p.writeWithin > 0 {
		far = timedWrites{far, p.writeWithin}
	}
	select {
	case p.dialled <- far:
		return near, nil
	case <-p.closed:
		return nil, errNoMember
	}
}

func (p *pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.dialled:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *pipes) Close() error {
	p.closing.Do(func() { close(p.closed) })
	return nil
}

func (p *pipes) Addr() net.Addr { return &net.UnixAddr{Net: "pipe", Name: "member"} }

type timedWrites struct {
	net.Conn
	within time.Duration
}

func (c timedWrites) Write(b []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(c.within)); err != nil {
		return 0, err
	}
	return c.Conn.Write(b)
}
