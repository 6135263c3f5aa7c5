// Package streams carries the changes of an owner's shards to their copies on other nodes, and the acknowledgements back.
//
//	an owner's [Sender] ── wire.Changes ──► [Serve], at a standby or at a shard's next owner
//	                    ◄──── wire.Ack ────
//
// # Rules
//
//  1. An owner has one connection to each node that its shards' records name, whatever the number of shards.
//  2. Batches keep their order, and are lost with their connection. Package owner notices that, and sends them again.
//  3. An idle connection costs one ping in pingEvery. One that has brought nothing back since the last ping is dialled again.
package streams

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/feeds"
	"rowlock/internal/notify"
)

const (
	// pingEvery lets two pings be late before the other node closes the connection as silent.
	pingEvery = 3 * time.Second
	// redialAfter leaves several attempts before a standby is dismissed for its silence.
	redialAfter = 50 * time.Millisecond
	// mostQueued bounds the probes and repeats that pile up behind a blocked write. The streams' windows bound the bytes.
	mostQueued = 1 << 14
)

// A Link also says whether a whole message is waiting to be received. Those that have come together are answered in one write.
type Link interface {
	feeds.Link
	Arrived() bool
}

// Config is what a Sender needs from its node.
type Config struct {
	Dial     func(context.Context, record.Owner) (Link, error)
	TakeAcks func([]*wire.Ack)
}

// A Sender is an incarnation's end of the connections that it has dialled. It is safe for concurrent use.
type Sender struct {
	cfg     Config
	ctx     context.Context
	running sync.WaitGroup

	mu    sync.Mutex
	peers map[string]*peer // by incarnation
}

type peer struct {
	record.Owner
	hangUp context.CancelFunc
	wake   notify.Signal
	queue  []*wire.Changes // under the Sender's mutex
}

// NewSender returns a Sender whose connections end with ctx.
func NewSender(ctx context.Context, cfg Config) *Sender {
	return &Sender{cfg: cfg, ctx: ctx, peers: map[string]*peer{}}
}

// Reach keeps a connection to each of these, and to no others. They are given by their IDs.
func (s *Sender) Reach(wanted map[string]record.Owner) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, p := range s.peers {
		if _, stays := wanted[id]; !stays {
			p.hangUp()
			delete(s.peers, id)
		}
	}
	for id, to := range wanted {
		if s.peers[id] == nil && s.ctx.Err() == nil {
			ctx, hangUp := context.WithCancel(s.ctx)
			p := &peer{Owner: to, hangUp: hangUp, wake: notify.New()}
			s.peers[id] = p
			s.running.Go(func() { s.keepConnected(ctx, p) })
		}
	}
}

// Send is owner.Config.Send.
func (s *Sender) Send(to string, batch *wire.Changes) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.peers[to]; p != nil && len(p.queue) < mostQueued {
		p.queue = append(p.queue, batch)
		p.wake.Send()
	}
}

// Wait is for after the Sender's context has ended. Once it has returned, TakeAcks is called no more.
func (s *Sender) Wait() {
	s.Reach(nil)
	s.running.Wait()
}

func (s *Sender) dequeue(p *peer) (batches []*wire.Changes) {
	s.mu.Lock()
	defer s.mu.Unlock()
	batches, p.queue = p.queue, nil
	return batches
}

func (s *Sender) keepConnected(ctx context.Context, p *peer) {
	for ctx.Err() == nil {
		began := time.Now()
		dialling, cancel := context.WithTimeout(ctx, pingEvery)
		link, err := s.cfg.Dial(dialling, p.Owner)
		cancel()
		if err == nil {
			s.use(ctx, p, link)
		}
		s.dequeue(p)
		_ = clock.Sleep(ctx, redialAfter-time.Since(began))
	}
}

// use returns once the link has failed, and is closed.
func (s *Sender) use(ctx context.Context, p *peer, link Link) {
	ctx, hangUp := context.WithCancel(ctx)
	var heard atomic.Bool
	var tasks sync.WaitGroup
	tasks.Go(func() { s.write(ctx, p, link); hangUp() })
	tasks.Go(func() { s.read(link, &heard); hangUp() })
	for heard.Store(true); clock.Sleep(ctx, pingEvery) == nil && heard.Swap(false); {
		s.Send(p.ID, &wire.Changes{Stream: noStream})
	}
	hangUp()
	link.Close()
	tasks.Wait()
}

// noStream marks a ping, and its answer.
const noStream = 0

func (s *Sender) read(link Link, heard *atomic.Bool) {
	var acks []*wire.Ack
	for ack := new(wire.Ack); link.Receive(ack) == nil; ack = new(wire.Ack) {
		if heard.Store(true); ack.Stream != noStream {
			acks = append(acks, ack)
		}
		if len(acks) > 0 && !link.Arrived() {
			s.cfg.TakeAcks(acks)
			acks = acks[:0]
		}
	}
}

func (s *Sender) write(ctx context.Context, p *peer, link Link) {
	for {
		for _, batch := range s.dequeue(p) {
			if link.Queue(batch) != nil {
				return
			}
		}
		if link.Flush() != nil {
			return
		}
		select {
		case <-p.wake:
		case <-ctx.Done():
			return
		}
	}
}

// Serve answers an owner's batches with what take returns, unless that is nil, until the link fails or ctx ends.
func Serve(ctx context.Context, link Link, take func(*wire.Changes) *wire.Ack) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { link.Close() })
	for batch := new(wire.Changes); link.Receive(batch) == nil; batch = new(wire.Changes) {
		ack := &wire.Ack{Stream: noStream}
		if batch.Stream != noStream {
			ack = take(batch)
		}
		if ack != nil && link.Queue(ack) != nil || !link.Arrived() && link.Flush() != nil {
			return
		}
	}
}
