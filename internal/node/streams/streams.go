// Package streams carries the changes of an owner's shards to their copies on other nodes, and the acknowledgements back.
//
//	an owner's [Sender] ── wire.Changes ──► [Serve], at a standby or at a shard's next owner
//	                    ◄──── wire.Ack ────
//
// # Rules
//
//  1. An owner has one connection to each node that its shards' records name, whatever the number of shards.
//     It dials a spare only once it has a batch for that.
//  2. Batches keep their order, and are lost with their connection. Package owner notices that, and sends them again.
//  3. An idle connection costs one ping in pingEvery. One that has brought nothing back since the last ping is dialled again.
//  4. Nothing is handed to another goroutine. The step that makes a batch writes it, and the thread that reads clients reads these too,
//     unless a connection is so busy that the server gives it a thread of its own.
package streams

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
)

const (
	// pingEvery lets two pings be late before the other node closes the connection as silent.
	pingEvery, silentAfter = 3 * time.Second, 10 * time.Second
	// redialAfter leaves several attempts before a standby is dismissed for its silence.
	redialAfter = 50 * time.Millisecond
	// These bound the probes and repeats that pile up behind a dial, or a blocked write. The latter is the windows of 64 streams.
	mostEarly, mostUnsent = 1 << 14, 32 << 20
)

// A Server is a node's lock server.
type Server interface {
	// Poll calls handle with each message until that or the connection fails, and writes what it queues there.
	Poll(conn *transport.Conn, handle func([]byte) error) error
	// FlushAfterStep may be called during a step of the owner.
	FlushAfterStep(*transport.Conn)
	TakeAck(*wire.Ack)
}

// A Dialer connects to Serve at an incarnation.
type Dialer func(context.Context, record.Owner) (*transport.Conn, error)

// A Sender is an incarnation's end of the connections that it has dialled. It is safe for concurrent use.
type Sender struct {
	server  Server
	dial    Dialer
	ctx     context.Context
	running sync.WaitGroup

	mu     sync.Mutex
	peers  map[string]*peer // by incarnation
	spares []record.Owner
}

type peer struct {
	record.Owner
	hangUp context.CancelFunc
	// These are under the Sender's mutex.
	conn  *transport.Conn
	early []*wire.Changes // for as long as that is nil
}

// NewSender returns a Sender whose connections end with ctx.
func NewSender(ctx context.Context, server Server, dial Dialer) *Sender {
	return &Sender{server: server, dial: dial, ctx: ctx, peers: map[string]*peer{}}
}

// Reach keeps a connection to each wanted node, and to no others but the spares. The former are given by their IDs.
func (s *Sender) Reach(wanted map[string]record.Owner, spares ...record.Owner) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spares = spares
	for id, p := range s.peers {
		if _, stays := wanted[id]; !stays && !slices.Contains(spares, p.Owner) {
			p.hangUp()
			delete(s.peers, id)
		}
	}
	for _, to := range wanted {
		s.connect(to)
	}
}

func (s *Sender) connect(to record.Owner) {
	if s.peers[to.ID] == nil && s.ctx.Err() == nil {
		ctx, hangUp := context.WithCancel(s.ctx)
		p := &peer{Owner: to, hangUp: hangUp}
		s.peers[to.ID] = p
		s.running.Go(func() { s.keepConnected(ctx, p) })
	}
}

// Send is owner.Config.Send.
func (s *Sender) Send(to string, batch *wire.Changes) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, spare := range s.spares {
		if batch.Log && spare.ID == to {
			s.connect(spare)
		}
	}
	if p := s.peers[to]; p != nil {
		s.queue(p, batch)
	}
}

func (s *Sender) queue(p *peer, batch *wire.Changes) {
	switch {
	case p.conn == nil && len(p.early) < mostEarly:
		p.early = append(p.early, batch)
	case p.conn != nil && p.conn.Unsent() < mostUnsent && p.conn.Queue(batch):
		s.server.FlushAfterStep(p.conn)
	}
}

// Wait is for after the Sender's context has ended. Once it has returned, TakeAck is called no more.
func (s *Sender) Wait() {
	s.Reach(nil)
	s.running.Wait()
}

func (s *Sender) keepConnected(ctx context.Context, p *peer) {
	for ctx.Err() == nil {
		began := time.Now()
		dialling, cancel := context.WithTimeout(ctx, pingEvery)
		conn, err := s.dial(dialling, p.Owner)
		cancel()
		if err == nil {
			s.use(ctx, p, conn)
		}
		s.attach(p, nil)
		_ = clock.Sleep(ctx, redialAfter-time.Since(began))
	}
}

// attach queues the early batches on conn, or drops them if that is nil.
func (s *Sender) attach(p *peer, conn *transport.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := 0; conn != nil && i < len(p.early); i++ {
		conn.Queue(p.early[i])
	}
	p.conn, p.early = conn, nil
}

// noStream marks a ping, and its answer.
const noStream = 0

// Ping sends Serve a message that it only answers.
func Ping(conn *transport.Conn) {
	conn.Queue(&wire.Changes{Stream: noStream})
	conn.Flush()
}

// use returns once conn has failed, and is freed.
func (s *Sender) use(ctx context.Context, p *peer, conn *transport.Conn) {
	defer conn.Free()
	s.attach(p, conn)
	conn.Flush()
	ctx, hangUp := context.WithCancel(ctx)
	var heard atomic.Bool
	var pinging sync.WaitGroup
	pinging.Go(func() {
		for heard.Store(true); clock.Sleep(ctx, pingEvery) == nil && heard.Swap(false); {
			Ping(conn)
		}
		conn.Close()
	})
	var ack wire.Ack
	_ = s.server.Poll(conn, func(message []byte) error { // whatever has ended it, the remedy is another
		ack = wire.Ack{}
		err := ack.UnmarshalVT(message)
		if heard.Store(true); err == nil && ack.Stream != noStream {
			ack.From = p.ID
			s.server.TakeAck(&ack)
		}
		return err
	})
	hangUp()
	pinging.Wait()
}

// A batch of so many bytes takes longer to replay than an answer takes to write.
const largeBatch = 512

// Serve answers an owner's batches by take, which is owner.Owner.TakeBatch, until conn fails or falls silent, or ctx ends.
// take may keep later, and answer by that from any goroutine, as a log does after its commit.
func Serve(ctx context.Context, server Server, conn *transport.Conn, take func(batch *wire.Changes, early, later func(*wire.Ack)) *wire.Ack) {
	defer context.AfterFunc(ctx, conn.Close)()
	silence := time.AfterFunc(silentAfter, conn.Close)
	defer silence.Stop()
	answerNow := func(ack *wire.Ack) {
		conn.Queue(ack)
		conn.Flush()
	}
	answerLater, stop := answerInBulk(conn)
	defer stop()
	var batch wire.Changes
	_ = server.Poll(conn, func(message []byte) error { // the owner dials again
		batch = wire.Changes{}
		if err := batch.UnmarshalVTUnsafe(message); err != nil {
			return err
		}
		var early func(*wire.Ack)
		if len(message) >= largeBatch {
			early = answerNow
		}
		if batch.Stream == noStream {
			silence.Reset(silentAfter)
			conn.Queue(&wire.Ack{Stream: noStream})
		} else if ack := take(&batch, early, answerLater); ack != nil {
			conn.Queue(ack)
		}
		return nil
	})
}

// answerInBulk returns a function that queues an answer, and leaves the write to another goroutine. So the answers of one commit share a packet.
// Once stop has returned, it does nothing, and conn may be freed.
func answerInBulk(conn *transport.Conn) (answer func(*wire.Ack), stop func()) {
	var mu sync.Mutex
	var isStopped, willFlush bool
	flush := func() {
		mu.Lock()
		defer mu.Unlock()
		if willFlush = false; !isStopped {
			conn.Flush()
		}
	}
	answer = func(ack *wire.Ack) {
		mu.Lock()
		defer mu.Unlock()
		if !isStopped && conn.Queue(ack) && !willFlush {
			willFlush = true
			go flush()
		}
	}
	return answer, func() {
		mu.Lock()
		defer mu.Unlock()
		isStopped = true
	}
}
