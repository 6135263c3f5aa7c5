package local

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

// Ports are the four addresses of a node, each as host:port.
type Ports struct {
	Addr string // clients and other nodes
	HTTP string
	Etcd string // etcd's clients; listened on only while the node is a coordinator
	Peer string // raft; likewise
}

// Ports come in blocks of four from outside the ephemeral range, so that no outgoing
// connection takes one while its node is down.
const blockSize = 4

var firstPort, lastPort = quietPorts()

// quietPorts returns the usual stretch below the ephemeral range, unless this machine has moved that range down.
func quietPorts() (first, last int) {
	var low, high int
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	switch _, err := fmt.Sscan(string(text), &low, &high); {
	case err != nil || low >= 32768:
	case high < 49152:
		return 49152, 65535
	case low >= 8192:
		return 4096, low - 1
	}
	return 16384, 32767
}

func portsAt(host string, base int) Ports {
	at := func(i int) string { return net.JoinHostPort(host, strconv.Itoa(base+i)) }
	return Ports{at(0), at(1), at(2), at(3)}
}

// Reserve finds four free loopback ports, which no cluster will pick until release is closed.
func Reserve() (p Ports, release io.Closer, err error) {
	base, release, err := reserveAny()
	return portsAt(loopback, base), release, err
}

func reserveAny() (int, io.Closer, error) {
	for range 1000 {
		base := firstPort + blockSize*rand.N((lastPort+1-firstPort)/blockSize)
		if release, err := reserve(base); err == nil {
			return base, release, nil
		}
	}
	return 0, nil, errors.New("no free loopback ports")
}

// reserve claims a block by binding the UDP port of the same number. That leaves the TCP
// ports free for the node, is seen by every other process, and ends with this one.
func reserve(base int) (io.Closer, error) {
	p := portsAt(loopback, base)
	claim, err := net.ListenPacket("udp", p.Addr)
	if err != nil {
		return nil, fmt.Errorf("port %d is in use by another cluster", base)
	}
	for _, addr := range []string{p.Addr, p.HTTP, p.Etcd, p.Peer} {
		l, err := net.Listen("tcp", addr)
		if err != nil {
			claim.Close()
			return nil, err
		}
		l.Close()
	}
	return claim, nil
}
