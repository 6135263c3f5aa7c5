//go:build unix

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"rowlock"
)

const (
	budget = 8
	shards = 16
	// Tables from 0 are shared by all random transactions. The last few keep gaps.
	tables, firstKeepingGaps = 96, 92
)

// A client is a process of its own, so that it can be paused and killed.
type client struct {
	*recorder
	settings
	conn *rowlock.Client
}

// runClient obeys lines such as "cut 700000000" until its input ends.
func runClient(s settings, r *recorder) error {
	if s.clock != "" {
		clock, err := net.Dial("udp", s.clock)
		if err != nil {
			return err
		}
		go r.watchClock(clock)
	}
	if s.addr != "" {
		defer r.watchNodes(s.seeds())()
	}
	network := &network{}
	conn, err := s.dial(context.Background(), rowlock.WithDialer(network.dial), rowlock.WithLease(s.lease), rowlock.WithTracer(sampler{}))
	if err != nil {
		return err
	}
	c := &client{r, s, conn}
	id := clientOf(conn.Begin().ID().String())
	caller, err := c.newCaller(id, network)
	if err != nil {
		return err
	}
	r.write(&event{Op: "client", Client: id, Lease: s.lease})
	fmt.Println(id)
	ctx, stop := context.WithCancel(context.Background())
	var all sync.WaitGroup
	const workers = 12
	scenes := scenes
	if s.crowds {
		scenes = slices.Concat(scenes, crowdScenes)
	}
	for i := range workers + len(scenes) {
		dice := rand.New(rand.NewPCG(s.seed, uint64(s.client<<8+i)))
		all.Go(func() {
			var last *txn
			for ctx.Err() == nil {
				if i < workers {
					pause := time.After(workers * clients * time.Second / time.Duration(s.rate))
					last = c.beginAtRandom(dice, last)
					transact(last, dice)
					<-pause
				} else {
					c.play(scenes[i-workers], dice)
					time.Sleep(200 * time.Millisecond)
				}
			}
		})
	}
	for i := range committers {
		dice := rand.New(rand.NewPCG(s.seed, uint64(s.client<<8+64+i)))
		all.Go(func() {
			for ctx.Err() == nil {
				c.commitSlowly(dice)
			}
		})
	}
	for i := 0; s.api && i < shards+workers/2; i++ {
		dice := rand.New(rand.NewPCG(s.seed, uint64(s.client<<8+128+i)))
		all.Go(func() {
			for ctx.Err() == nil {
				caller.work(i, dice)
			}
		})
	}
	if s.flood > 0 {
		all.Go(func() { err = c.overload(network) })
	}
	for {
		var kind string
		var d time.Duration
		if _, err := fmt.Scan(&kind, &d); err != nil {
			break
		}
		network.disturb(kind, d)
	}
	stop()
	all.Wait()
	return errors.Join(err, conn.Close())
}

func (c *client) begin(options ...rowlock.TxnOption) *txn {
	return &txn{recorder: c.recorder, real: c.conn.Begin(options...)}
}

func (c *client) beginWith(o terms, options ...rowlock.TxnOption) *txn {
	if o.MayYield != (c.recorder.lie == "wrong-yields") {
		options = append(options, rowlock.WithYield(true))
	}
	if o.Priority != 0 {
		options = append(options, rowlock.WithPriority(o.Priority))
	}
	if o.earlier != nil {
		options = append(options, rowlock.WithRetryOf(o.earlier.real))
		o.RetryOf, o.earlier = o.earlier.real.ID().String(), nil
	}
	t := c.begin(options...)
	t.terms = o
	return t
}

// beginAtRandom lets every second transaction yield, and gives each other option to one in four. One that yielded is
// always retried. No lock timeout is so short that it could end a call that never waits.
func (c *client) beginAtRandom(dice *rand.Rand, last *txn) *txn {
	o := terms{MayYield: dice.IntN(2) == 0}
	if dice.IntN(4) == 0 {
		o.Priority = dice.IntN(5) - 2
	}
	if dice.IntN(4) == 0 || last != nil && last.yield.Load() != nil {
		o.earlier = last
	}
	others := []rowlock.TxnOption{rowlock.WithLabel(strings.Repeat("é", dice.IntN(100))), rowlock.WithLockTimeout(between(dice, time.Second, long))}
	return c.beginWith(o, slices.DeleteFunc(others, func(rowlock.TxnOption) bool { return dice.IntN(4) > 0 })...)
}

func between(dice *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(dice.Int64N(int64((most-least)/ms)))*ms
}

// A transaction records its calls, to the Go client or to the public API.
type transaction interface {
	ask(op string, table rowlock.Table, x bool, want keys, timeout time.Duration) *event
	savepoint() func() *event
	validate() *event
	release(timeout time.Duration) *event
}

// transact runs one random transaction, on few enough keys that it often waits and deadlocks.
func transact(t transaction, dice *rand.Rand) {
	table := rowlock.Table(dice.IntN(tables))
	var rollBack func() *event
	for range 1 + dice.IntN(5) {
		switch dice.IntN(12) {
		case 0:
			table = rowlock.Sharded(dice.Uint64N(8))
		case 1, 2:
			table = rowlock.Table(dice.IntN(tables))
		case 3, 4:
			rollBack = t.savepoint()
		}
		outcomes := make(chan *event, 3)
		concurrent := []int{1, 1, 1, 1, 2, 3}[dice.IntN(6)]
		for range concurrent {
			op, x, want, timeout := randomCall(dice, table)
			go func() { outcomes <- t.ask(op, table, x, want, timeout) }()
		}
		dead := false
		for range concurrent {
			e := <-outcomes
			dead = dead || e.Err == "deadlock" || e.Err == "aborted" || e.Err == "unavailable"
		}
		if dead {
			break
		}
		if rollBack != nil && dice.IntN(3) == 0 {
			rollBack()
		}
		time.Sleep(time.Duration(dice.IntN(3)) * time.Millisecond)
	}
	if dice.IntN(2) == 0 {
		t.validate()
	}
	if dice.IntN(10) == 0 {
		t.release(time.Microsecond)
	}
	t.release(long)
}

func randomCall(dice *rand.Rand, table rowlock.Table) (op string, x bool, want keys, timeout time.Duration) {
	op = []string{"lock", "lock", "lock", "lock", "lock", "range", "try", "available"}[dice.IntN(8)]
	base := dice.IntN(48)
	for range 1 + dice.IntN(5) {
		want |= of(base + dice.IntN(14))
	}
	if op == "range" {
		if want = span(want.first(), want.last()); table >= tables {
			op, want = "lock", of(base)
		}
	}
	if timeout = long; dice.IntN(8) == 0 && op == "lock" {
		timeout = time.Duration(dice.IntN(3000)) * time.Microsecond
	}
	return op, dice.IntN(4) > 0, want, timeout
}

// A network is a client's connections, which can be cut or held up in either direction.
type network struct {
	mu    sync.Mutex
	conns []net.Conn
	until sync.Map // from a kind of fault to its end
}

func (n *network) left(kind string) time.Duration {
	until, _ := n.until.Load(kind)
	end, _ := until.(time.Duration)
	return end - now()
}

func (n *network) disturb(kind string, d time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.until.Store(kind, now()+d)
	if kind == "cut" {
		for _, c := range n.conns {
			c.Close()
		}
		n.conns = nil
	}
}

func (n *network) dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.left("cut") > 0 {
		return nil, errors.Join(os.ErrClosed, c.Close())
	}
	n.conns = append(n.conns, c)
	return link{c, n}, nil
}

type link struct {
	net.Conn
	*network
}

func (l link) Read(b []byte) (int, error) {
	n, err := l.Conn.Read(b)
	time.Sleep(l.left("deaf"))
	return n, err
}

func (l link) Write(b []byte) (int, error) {
	time.Sleep(l.left("mute"))
	return l.Conn.Write(b)
}

// A sampler traces one call in eight.
type sampler struct{}

func (sampler) Traces(context.Context) bool              { return rand.IntN(8) == 0 }
func (sampler) Waited(context.Context, rowlock.LockWait) {}
