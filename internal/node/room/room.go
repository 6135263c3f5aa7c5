// Package room bounds connections, from each host and in all.
//
// A limit that only refuses would hand the node to whoever fills it first. So a newcomer to a full room
// takes the place of the oldest connection that is doing nothing, and is refused only if all are busy.
package room

import (
	"container/list"
	"fmt"
	"net"
	"sync"
)

// Limits are how many connections a Room holds.
type Limits struct{ PerHost, Total int }

// A Room is safe for concurrent use.
type Room struct {
	what   string
	limits Limits

	mu     sync.Mutex
	all    list.List // of *Place, oldest first
	byHost map[string]*list.List
}

// New returns an empty room for the connections that its errors call what.
func New(what string, limits Limits) *Room {
	return &Room{what: what, limits: limits, byHost: map[string]*list.List{}}
}

// A Place is one connection's.
type Place struct {
	room          *Room
	host          string
	yield         func() bool
	inAll, inHost *list.Element // nil once it has left
}

// asked bounds the work of one Enter. Those that stay go to the back, so the next asks others.
const asked = 64

// Enter finds a place for a connection. yield is called when another wants that place: if the connection
// is idle, it closes it and returns true. It must not block, or call the room.
func (r *Room) Enter(from net.Addr, yield func() bool) (*Place, error) {
	host, _, _ := net.SplitHostPort(from.String())
	r.mu.Lock()
	defer r.mu.Unlock()
	if own := r.byHost[host]; own != nil && own.Len() >= r.limits.PerHost && !evict(own) {
		return nil, fmt.Errorf("%s has %d %s to this node, which is its limit", host, own.Len(), r.what)
	}
	if r.all.Len() >= r.limits.Total && !evict(&r.all) {
		return nil, fmt.Errorf("the node has %d %s, which is all that its lock memory and its limit on open files allow", r.all.Len(), r.what)
	}
	if r.byHost[host] == nil {
		r.byHost[host] = list.New()
	}
	p := &Place{room: r, host: host, yield: yield}
	p.inAll, p.inHost = r.all.PushBack(p), r.byHost[host].PushBack(p)
	return p, nil
}

func evict(places *list.List) bool {
	for range min(places.Len(), asked) {
		if p := places.Front().Value.(*Place); p.yield() {
			p.remove()
			return true
		}
		places.MoveToBack(places.Front())
	}
	return false
}

// Leave gives the place up, unless it has been taken.
func (p *Place) Leave() {
	p.room.mu.Lock()
	defer p.room.mu.Unlock()
	if p.inAll != nil {
		p.remove()
	}
}

func (p *Place) remove() {
	own := p.room.byHost[p.host]
	p.room.all.Remove(p.inAll)
	if own.Remove(p.inHost); own.Len() == 0 {
		delete(p.room.byHost, p.host)
	}
	p.inAll, p.inHost = nil, nil
}

// Wait holds a place for a stranger's connection, which any newcomer may close.
// In a room that is entered only this way, there always is one.
func (r *Room) Wait(c net.Conn) *Place {
	p, _ := r.Enter(c.RemoteAddr(), hangUp(c))
	return p
}

func hangUp(c net.Conn) func() bool {
	return func() bool {
		_ = c.Close()
		return true
	}
}
