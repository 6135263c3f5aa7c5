package holder

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

const (
	shards = 4
	trust  = 500 * time.Millisecond
)

// A rig is a Holder and one node with all the shards, whose every reply the test writes.
type rig struct {
	testing.TB
	*Holder
	clock      clock.Time
	addr       string
	link       *Link
	conn       *script
	epoch      uint64
	credit     uint64
	overloaded bool
	lastSeq    uint64
	finished   map[*Call]bool
}

// A script is a connection that keeps what it is sent.
type script struct {
	unread []*wire.Request
	echo   int64
}

func (s *script) Send(r *wire.Request) { s.unread = append(s.unread, proto.CloneOf(r)) }
func (s *script) Close()               {}

func (r *rig) Dial(string)      {}
func (r *rig) Ended(*Txn)       {}
func (r *rig) Finished(c *Call) { r.finished[c] = true }

func newRig(t testing.TB) *rig {
	r := &rig{TB: t, addr: "node", clock: clock.Time(time.Hour), epoch: 1, credit: 1 << 40, finished: map[*Call]bool{}}
	r.Holder = New(Config{Seeds: []string{r.addr}, Lease: DefaultLease, Slice: 4}, r)
	r.Tick(r.clock)
	r.connect()
	return r
}

// connect replaces the connection, and welcomes the client.
func (r *rig) connect() {
	if r.conn != nil {
		r.Disconnected(r.link, r.conn, errors.New("broken"), r.clock)
	}
	r.conn = new(script)
	r.link = r.Connected(r.addr, r.conn, 0, r.clock)
	r.conn.echo, r.conn.unread = r.conn.unread[0].Sent, r.conn.unread[1:]
	r.reply(&wire.Reply{Kind: wire.Kind_WELCOME, Cluster: &wire.Cluster{Id: "c", Shards: shards}, Routes: r.served()})
}

func (r *rig) served() (routes []*wire.Route) {
	for shard := range uint32(shards) {
		routes = append(routes, &wire.Route{Shard: shard, Epoch: r.epoch, ServedHere: true})
	}
	return routes
}

func (r *rig) failOver() {
	r.epoch++
	r.reply(&wire.Reply{Kind: wire.Kind_ROUTES, Routes: r.served()})
}

func (r *rig) reply(m *wire.Reply) {
	m.Echo, m.Trust, m.Credit = r.conn.echo, r.conn.echo+int64(trust), r.credit
	m.Overloaded = r.overloaded
	r.Receive(r.link, r.conn, m, r.clock)
}

func (r *rig) answer(q *wire.Request, m *wire.Reply) {
	if m.Id = q.Id; m.Kind == 0 {
		m.Kind = wire.Kind_ANSWER
	}
	r.reply(m)
}

func (r *rig) grant(requests ...*wire.Request) {
	for _, q := range requests {
		r.answer(q, &wire.Reply{Fence: 1, Weight: 1})
	}
}

func (r *rig) confirm(requests ...*wire.Request) {
	for _, q := range requests {
		r.answer(q, &wire.Reply{})
	}
}

// want reads all that has been sent but for renewals and lookups, and checks it against short descriptions.
func (r *rig) want(descriptions ...string) (requests []*wire.Request) {
	r.Helper()
	for r.Busy() {
		r.Work(r.clock)
	}
	var got []string
	for _, q := range r.conn.unread {
		if r.conn.echo = q.Sent; q.Op != wire.Op_LOOKUP && (q.Op != wire.Op_PING || q.Id != 0) {
			requests, got = append(requests, q), append(got, describe(q))
		}
	}
	if r.conn.unread = nil; !slices.Equal(got, descriptions) {
		r.Fatalf("sent %q, want %q", got, descriptions)
	}
	return requests
}

func describe(q *wire.Request) string {
	what := q.Op.String()
	switch {
	case q.Op == wire.Op_LOCK:
		what = q.Manner.String()
	case q.Op == wire.Op_PROGRESS:
		what = q.Progress.String()
	case q.OnlyWaits:
		what = "withdraw"
	}
	return fmt.Sprint(strings.ToLower(what), " ", q.Shard)
}

// pass lets time go by, while the node answers renewals or is silent.
func (r *rig) pass(d time.Duration, answering bool) {
	for end := r.clock.Add(d); r.clock < end; {
		r.clock = r.clock.Add(TickEvery)
		r.Tick(r.clock)
		if n := len(r.conn.unread); answering && n > 0 {
			r.conn.echo = r.conn.unread[n-1].Sent
			r.reply(&wire.Reply{Kind: wire.Kind_PONG})
		}
	}
}

func (r *rig) begin() *Txn {
	r.lastSeq++
	return &Txn{Seq: r.lastSeq}
}

func (r *rig) start(t *Txn, set func(*Call)) *Call {
	c := new(Call)
	set(c)
	r.Start(t, c, r.clock)
	return c
}

// lock asks for key 1 of each table. Table n lies in shard n.
func (r *rig) lock(t *Txn, tables ...keyspace.Table) *Call {
	var requests []Request
	for _, table := range tables {
		requests = append(requests, Request{table, keyspace.Exclusive, []keyspace.Key{keyspace.Int(1)}})
	}
	return r.start(t, func(c *Call) { _ = c.SetLockAll(shards, requests) })
}

// holding returns a transaction with a lock in each table.
func (r *rig) holding(tables ...keyspace.Table) *Txn {
	r.Helper()
	t := r.begin()
	for _, table := range tables {
		c := r.lock(t, table)
		r.grant(r.want(fmt.Sprint("wait ", table))...)
		r.wantOutcome(c, nil)
	}
	return t
}

func (r *rig) wantOutcome(c *Call, want error) {
	r.Helper()
	if !r.finished[c] || !errors.Is(c.Err, want) {
		r.Fatalf("the call has finished: %v, with %v; want %v", r.finished[c], c.Err, want)
	}
}

func (r *rig) wantOpen(c *Call) {
	r.Helper()
	if r.finished[c] {
		r.Fatalf("the call has finished with %v", c.Err)
	}
}

func (r *rig) wantErr(t *Txn, want error) {
	r.Helper()
	if err := r.Err(t, r.clock); !errors.Is(err, want) {
		r.Fatalf("Err is %v, want %v", err, want)
	}
}
