package renewal

import (
	"context"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/internal/notify"
)

// maxUnanswered is how many requests a coordinator is sent before it answers one (rule 2). That rides out a stall of a few renewals.
const maxUnanswered = 4

// A link is the connection from one coordinator.
type link struct {
	*api.LeaseLink
	number     uint64
	heard      clock.Time              // when it last brought news; under the Renewer's mutex
	next       chan *wire.LeaseRequest // the latest, until it is sent
	pull       notify.Signal           // the changes of the map are to be asked for
	unanswered chan struct{}           // a token for each request that has been sent
}

// Serve uses the connection that the coordinator at from has made, until that fails or the incarnation ends.
func (r *Renewer) Serve(in *placement.Incarnation, from string, conn *api.LeaseLink) {
	defer in.Hurry() // the incarnation may have been ended
	ctx, hangUp := context.WithCancel(in.Context())
	defer hangUp()
	context.AfterFunc(ctx, func() { conn.Close() })
	l := &link{conn, r.connections.Add(1), 0, make(chan *wire.LeaseRequest, 1), notify.New(), make(chan struct{}, maxUnanswered)}
	r.add(from, l)
	defer r.remove(from, l)
	go func() { l.write(ctx, in.View); hangUp() }()

	for reply := new(wire.LeaseReply); l.Receive(reply) == nil; reply = new(wire.LeaseReply) {
		if reply.News != nil {
			r.hear(in, l, reply.News, reply.Sent != 0)
		}
		if reply.Sent == 0 {
			continue
		}
		select {
		case <-l.unanswered:
		default:
		}
		r.receive(in, from, reply)
		if reply.PhaseNs != 0 {
			clock.FollowBeat(clock.Time(reply.Sent), time.Duration(reply.PhaseNs))
		}
	}
}

// pullWithin is how long a grantor has to send changes that were announced, before the next one that announces them is asked too.
// The changes may be every shard's, so that is longer where there are many.
const pullWithin, pullPerShard = 100 * time.Millisecond, time.Millisecond

// A pull is the latest request for changes of the map.
type pull struct {
	link *link // nil once it has been answered
	sent clock.Time
}

// hear asks for the changes that a grantor has and the node lacks, unless another is about to send them.
// Those that it only learns of by a renewal can wait, so they are asked for once in each.
func (r *Renewer) hear(in *placement.Incarnation, l *link, news *wire.MapNews, byRenewal bool) {
	has := in.Hear(news)
	r.mu.Lock()
	defer r.mu.Unlock()
	l.heard = clock.Now()
	if answered := news.After != 0 && has > news.After; answered && r.pull.link == l {
		r.pull.link = nil
	}
	var gap time.Duration
	if r.pull.link != nil {
		gap = max(pullWithin, time.Duration(in.Cluster().Shards)*pullPerShard)
	} else if byRenewal {
		gap = r.grantee.Interval() / 2
	}
	if has < news.Version && l.heard.Sub(r.pull.sent) >= gap {
		r.pull = pull{l, l.heard}
		l.pull.Send()
	}
}

func (r *Renewer) add(from string, l *link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if old := r.links[from]; old != nil {
		go old.Close()
	}
	r.links[from] = l
	r.linked.Send()
}

func (r *Renewer) remove(from string, l *link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.links[from] == l {
		delete(r.links, from)
	}
	if r.pull.link == l {
		r.pull.link = nil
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

// Heard returns when the coordinator at addr last spoke, or 0 if it has no link.
func (r *Renewer) Heard(addr string) clock.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	if l := r.links[addr]; l != nil {
		return l.heard
	}
	return 0
}

// sendAll is called under the mutex, and never waits.
func (r *Renewer) sendAll(request *wire.LeaseRequest) {
	for _, l := range r.links {
		select {
		case <-l.next: // rule 3
		default:
		}
		l.next <- request
	}
}

func (l *link) write(ctx context.Context, view *placement.View) {
	for {
		select {
		case <-l.pull:
			if m, _ := view.Map(); l.Send(&wire.LeaseRequest{ChangesAfter: m.Version}) != nil {
				return
			}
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
