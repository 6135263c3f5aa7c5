//go:build linux

package main

import (
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// A balancer is a second address of one node: a TCP proxy on its router. No filter applies to what goes through it.
type balancer struct {
	net.Listener
	stalled atomic.Pointer[[]*host]
	deaf    atomic.Bool // a stall holds back requests too
}

// stall holds back all that the node sends to these hosts, also its closing, and refuses their new connections.
func (b *balancer) stall(hosts ...*host) { b.stalled.Store(&hosts) }
func (b *balancer) resume()              { b.stall() }

func (b *balancer) stalls(client net.Conn) bool {
	return slices.ContainsFunc(*b.stalled.Load(), func(h *host) bool { return strings.HasPrefix(client.RemoteAddr().String(), h.ip+":") })
}

func newBalancer(h *host) *balancer {
	b := &balancer{Listener: must(net.Listen("tcp", strings.TrimSuffix(h.ip, "2")+"1:7400"))}
	b.resume()
	go func() {
		for {
			go b.serve(must(b.Accept()), h)
		}
	}()
	return b
}

func (b *balancer) serve(client net.Conn, h *host) {
	defer client.Close()
	if b.stalls(client) {
		return
	}
	node, err := net.DialTimeout("tcp", h.ip+":7400", time.Second)
	if err != nil {
		return
	}
	go func() {
		defer node.Close()
		for buffer := make([]byte, 32<<10); ; {
			n, err := client.Read(buffer)
			for b.deaf.Load() && b.stalls(client) {
				sleep(2 * ms)
			}
			if node.Write(buffer[:n]); err != nil {
				return
			}
		}
	}()
	replies := make(chan []byte, 10000)
	go func() {
		defer close(replies)
		for buffer := make([]byte, 32<<10); ; {
			n, err := node.Read(buffer)
			if replies <- slices.Clone(buffer[:n]); err != nil {
				return
			}
		}
	}()
	for reply := range replies {
		for b.stalls(client) {
			sleep(2 * ms)
		}
		client.Write(reply)
	}
}
