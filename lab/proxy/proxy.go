// Package proxy is a faulty network between the processes of one machine, made of TCP proxies. It needs no root.
//
// Each host (a process) listens behind a Front. The kernel says which process dialled a connection, so a fault can
// name both of its ends, even for traffic such as etcd's that offers no hook. A partition holds bytes back and
// delivers them when it heals, as TCP does: that is what makes messages late.
package proxy

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A Fault acts on what any of From sends to any of To. What a host sends itself is never touched.
type Fault struct {
	From, To []string
	Port     string // instead of those: all that passes either way on connections to this address of a host's own
	Block    bool
	Delay    time.Duration // at least this, and at most twice this
	Loss     float64       // the share of packets lost. As in TCP, each loss holds up the stream, twice as long as the one before
}

func (f *Fault) covers(from, to string) bool {
	return from != to && slices.Contains(f.From, from) && slices.Contains(f.To, to)
}

// firstTimeout is the least that Linux waits before it sends a packet again.
const firstTimeout = 200 * time.Millisecond

// retransmissions draws how long one write is held up by losses. It assumes the worst, that no later packet gives the loss away.
func (f *Fault) retransmissions() (delay time.Duration) {
	for timeout := firstTimeout; timeout < time.Minute && rand.Float64() < f.Loss; timeout *= 2 {
		delay += timeout
	}
	return delay
}

// weather is the faults in force. It is replaced whole, so the data path takes no lock.
type weather struct {
	faults  []*Fault
	changed chan struct{}
}

// A Network is a set of fronts. Its methods are safe for concurrent use.
type Network struct {
	hosts    func() map[string]int
	diallers diallers
	weather  atomic.Pointer[weather]
	running  sync.WaitGroup

	mu        sync.Mutex
	listeners []net.Listener
	conns     map[*conn]bool // nil once closed
}

// New returns a network without faults. hosts returns the process id of each host.
func New(hosts func() map[string]int) *Network {
	n := &Network{hosts: hosts, conns: map[*conn]bool{}}
	n.weather.Store(&weather{changed: make(chan struct{})})
	return n
}

// Front returns an address that leads to host's own address, target.
func (n *Network) Front(host, target string) (string, error) {
	l, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.listeners = append(n.listeners, l)
	n.running.Go(func() {
		for {
			dialled, err := l.Accept()
			if err != nil {
				return
			}
			n.running.Go(func() { n.carry(dialled.(*net.TCPConn), host, target) })
		}
	})
	return l.Addr().String(), nil
}

// Add puts f in force until heal is called.
func (n *Network) Add(f Fault) (heal func()) {
	change := func(edit func([]*Fault) []*Fault) {
		n.mu.Lock()
		defer n.mu.Unlock()
		faults := edit(slices.Clone(n.weather.Load().faults))
		close(n.weather.Swap(&weather{faults, make(chan struct{})}).changed)
	}
	change(func(all []*Fault) []*Fault { return append(all, &f) })
	return func() {
		change(func(all []*Fault) []*Fault { return slices.DeleteFunc(all, func(o *Fault) bool { return o == &f }) })
	}
}

// Cut resets the connections that any of from has dialled to any of to, losing what is under way. It returns how many.
func (n *Network) Cut(from, to []string) (cut int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for c := range n.conns {
		if (&Fault{From: from, To: to}).covers(c.from, c.to) {
			c.reset()
			cut++
		}
	}
	return cut
}

// Close ends every front and connection.
func (n *Network) Close() {
	n.mu.Lock()
	for _, l := range n.listeners {
		l.Close()
	}
	for c := range n.conns {
		c.reset()
	}
	n.conns = nil
	n.mu.Unlock()
	n.running.Wait()
}

type conn struct {
	from, to string
	target   string
	ended    chan struct{}
	reset    func()
}

func (n *Network) carry(dialled *net.TCPConn, host, target string) {
	defer dialled.Close()
	c := &conn{from: n.diallers.of(dialled, n.hosts()), to: host, target: target, ended: make(chan struct{})}
	c.reset = sync.OnceFunc(func() {
		close(c.ended)
		abort(dialled)
	})
	if !n.track(c) {
		return
	}
	defer n.forget(c)
	if !n.pass(c, c.from, c.to) {
		return
	}
	out, err := net.DialTimeout("tcp", target, 5*time.Second)
	if err != nil {
		if n.pass(c, c.to, c.from) {
			c.reset()
		}
		return
	}
	served := out.(*net.TCPConn)
	var pumps sync.WaitGroup
	pumps.Go(func() { n.pump(c, served, dialled, c.from, c.to) })
	pumps.Go(func() { n.pump(c, dialled, served, c.to, c.from) })
	n.running.Go(func() {
		<-c.ended
		abort(served)
	})
	pumps.Wait()
	dialled.Close()
	served.Close()
	c.reset()
}

func abort(c *net.TCPConn) {
	_ = c.SetLinger(0) // fails only if it is closed already
	c.Close()
}

func (n *Network) track(c *conn) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.conns != nil {
		n.conns[c] = true
	}
	return n.conns != nil
}

func (n *Network) forget(c *conn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.conns, c)
}

// pump copies one way. News of the sender's end must get through the faults too, behind its last bytes.
func (n *Network) pump(c *conn, dst, src *net.TCPConn, from, to string) {
	buf := make([]byte, 128<<10)
	for {
		size, readErr := src.Read(buf)
		if !n.pass(c, from, to) {
			return
		}
		if readErr != nil {
			// Neither rowlock nor etcd half-closes, so the other way is over as well.
			dst.Close()
			return
		}
		if _, err := dst.Write(buf[:size]); err != nil {
			return // the other pump reads the same error, and passes it on
		}
	}
}

// pass waits until something sent now would arrive. It reports false if the connection is reset first.
func (n *Network) pass(c *conn, from, to string) bool {
	for {
		w, blocked, delay := n.weather.Load(), false, time.Duration(0)
		for _, f := range w.faults {
			if f.covers(from, to) || f.Port == c.target {
				blocked, delay = blocked || f.Block, delay+f.Delay+f.retransmissions()
			}
		}
		if !blocked {
			time.Sleep(delay)
			return true
		}
		select {
		case <-w.changed:
		case <-c.ended:
			return false
		}
	}
}
