package renewal

import (
	"context"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
)

// maxUnanswered is how many requests a coordinator is sent before it answers one (rule 2). That rides out a stall of a few renewals.
const maxUnanswered = 4

// A link is the connection from one coordinator.
type link struct {
	*api.LeaseLink
	number     uint64
	next       chan *wire.LeaseRequest // the latest, until it is sent
	unanswered chan struct{}           // a token for each request that has been sent
}

// Serve uses the connection that the coordinator at from has made, until that fails or the incarnation ends.
func (r *Renewer) Serve(in *placement.Incarnation, from string, conn *api.LeaseLink) {
	defer in.Hurry() // as in sendAll
	ctx, hangUp := context.WithCancel(in.Context())
	defer hangUp()
	context.AfterFunc(ctx, func() { conn.Close() })
	l := &link{conn, r.connections.Add(1), make(chan *wire.LeaseRequest, 1), make(chan struct{}, maxUnanswered)}
	r.add(from, l)
	defer r.remove(from, l)
	go func() { l.write(ctx); hangUp() }()

	for reply := new(wire.LeaseReply); l.Receive(reply) == nil; reply = new(wire.LeaseReply) {
		select {
		case <-l.unanswered:
		default:
		}
		r.receive(in, from, reply)
	}
}

func (r *Renewer) add(from string, l *link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if old := r.links[from]; old != nil {
		go old.Close()
	}
	r.links[from] = l
	r.dueSooner.Send()
}

func (r *Renewer) remove(from string, l *link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.links[from] == l {
		delete(r.links, from)
	}
}

// Links returns the coordinators that are connected, by address. Each connection has a number of its own, above 0.
func (r *Renewer) Links() map[string]uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	numbers := map[string]uint64{}
	for from, l := range r.links {
		numbers[from] = l.number
	}
	return numbers
}

// sendAll is called under the mutex, and never waits.
func (r *Renewer) sendAll(request *wire.LeaseRequest, in *placement.Incarnation) {
	for _, l := range r.links {
		select {
		case <-l.next: // rule 3
		default:
		}
		// A coordinator that falls silent may be the member of etcd from which this node would hear of the failover.
		if len(l.unanswered) == maxUnanswered/2 {
			in.Hurry()
		}
		l.next <- request
	}
}

func (l *link) write(ctx context.Context) {
	for {
		select {
		case request := <-l.next:
			select {
			case l.unanswered <- struct{}{}:
			case <-ctx.Done():
				return
			}
			if l.Send(request) != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}
