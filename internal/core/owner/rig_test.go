package owner

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

const ms = time.Millisecond

// A rig is one owner with a clock that only the test moves. It serves every shard in epoch 1, under a lease of an hour.
type rig struct {
	testing.TB
	*Owner
	now    clock.Time
	epochs []uint64
	noWork bool // requests are not followed by the work that is due
}

func newRig(t testing.TB, config Config) *rig {
	r := newUnleasedRig(t, config)
	r.SetLease(r.now.Add(time.Hour), r.now)
	return r
}

func newUnleasedRig(t testing.TB, config Config) *rig {
	config.Shards, config.Memory = max(1, config.Shards), cmp.Or(config.Memory, held.NewMemory(256<<20))
	config.Bounds.Permits = cmp.Or(config.Bounds.Permits, 1<<20) // bursts close no gate
	r := &rig{TB: t, Owner: New(config), now: clock.Time(time.Hour), epochs: make([]uint64, config.Shards)}
	for shard := range config.Shards {
		r.open(shard, false)
	}
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) open(shard int, inherit bool) {
	r.epochs[shard]++
	r.must(r.Open(shard, r.epochs[shard], inherit, r.now))
}

// Freeze has the owner learn that it is to go on in the next epoch.
func (r *rig) Freeze(shard int, now clock.Time) error {
	epoch, _ := r.Txns(shard, func(*locktable.Branch) {})
	if order := r.Steer(shard, Self{ID: "A"}, Record{Owner: "A", Epoch: epoch + 1, Inherit: true}, now); order.Lease != Inherited {
		return fmt.Errorf("shard %d was not frozen: %+v", shard, order)
	}
	return nil
}

// pass moves the clock, and does all that falls due at its time. The peers renew their sessions meanwhile.
func (r *rig) pass(d time.Duration, live ...*peer) {
	for end := r.now.Add(d); ; {
		next := min(end, r.now.Add(wire.RenewEvery))
		for due := r.Due(); due != 0 && due <= next; due = r.Due() {
			r.now = max(r.now, due)
			r.Work(r.now)
		}
		if r.now = next; d > 0 {
			for _, p := range live {
				p.send(&wire.Request{Op: wire.Op_PING})
			}
		}
		if r.now == end {
			return
		}
	}
}

// A peer is one connection of a client. Its clock is a minute ahead of the owner's.
type peer struct {
	*rig
	session    *Session
	number     int
	generation uint64
	lease      time.Duration
	lastID     uint64
	replies    []*wire.Reply
	closed     bool
}

const ahead = time.Minute

func (p *peer) Send(r *wire.Reply) {
	encoded, _ := r.MarshalVT()
	kept := new(wire.Reply)
	p.must(kept.UnmarshalVT(encoded))
	p.replies = append(p.replies, kept)
}

func (p *peer) SendBriefs(stamp *wire.Reply, answers []wire.Brief) {
	wire.Expand(stamp, answers, p.Send)
}

func (p *peer) Close() { p.closed = true }

func tokenOf(number int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, wire.TokenLen-8), uint64(number))
}

func (r *rig) connect(number int) *peer {
	return (&peer{rig: r, number: number, generation: 1, lease: wire.DefaultLease}).hello("", 0)
}

// reconnect leaves the earlier connection as it is.
func (p *peer) reconnect() *peer {
	next := &peer{rig: p.rig, number: p.number, generation: p.generation + 1, lease: p.lease, lastID: p.lastID}
	return next.hello(p.session.Caller, p.session.Footprint)
}

func (p *peer) hello(caller string, footprint int64) *peer {
	p.session = NewSession(p)
	p.session.Caller, p.session.Footprint = caller, footprint
	p.send(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: tokenOf(p.number), Generation: p.generation, LeaseNs: int64(p.lease)}})
	return p
}

func (p *peer) id(txn uint64) deadlock.TxnID {
	return deadlock.TxnID{Client: wire.ClientID(tokenOf(p.number)), Seq: txn}
}

// send fills in what r lacks, and returns the id. Work that is due at once follows.
func (p *peer) send(r *wire.Request) uint64 {
	p.lastID++
	r.Id, r.Sent = cmp.Or(r.Id, p.lastID), int64(p.now.Add(ahead))
	if int(r.Shard) < len(p.epochs) {
		r.Epoch = cmp.Or(r.Epoch, p.epochs[r.Shard])
	}
	p.Receive(p.session, r, p.now)
	if !p.noWork {
		p.pass(0)
	}
	return r.Id
}

// ask returns the answer to r, or nil if there is none yet.
func (p *peer) ask(r *wire.Request) *wire.Reply { return p.answer(p.send(r)) }

func (p *peer) answer(id uint64) *wire.Reply {
	for _, r := range slices.Backward(p.replies) {
		if r.Kind == wire.Kind_ANSWER && r.Id == id {
			return r
		}
	}
	return nil
}

func (p *peer) all(kind wire.Kind) (found []*wire.Reply) {
	for _, r := range p.replies {
		if r.Kind == kind {
			found = append(found, r)
		}
	}
	return found
}

// only returns the one reply of a kind.
func (p *peer) only(kind wire.Kind) *wire.Reply {
	p.Helper()
	found := p.all(kind)
	if len(found) != 1 {
		p.Fatalf("client %d has %d of %v: %v", p.number, len(found), kind, p.replies)
	}
	return found[0]
}

func (p *peer) last() *wire.Reply { return p.replies[len(p.replies)-1] }

// ours converts an instant in a reply to the owner's clock.
func ours(theirs int64) clock.Time { return clock.Time(theirs).Add(-ahead) }

func packed(keys ...int64) []byte {
	var list []keyspace.Key
	for _, key := range keys {
		list = append(list, keyspace.Int(key))
	}
	return keyspace.Pack(nil, list)
}

// lockOf asks for exclusive keys of table 0. All the transaction's earlier calls have succeeded.
func lockOf(txn, call uint64, keys ...int64) *wire.Request {
	return &wire.Request{Op: wire.Op_LOCK, Txn: txn, Call: call, Floor: call, Holder: call > 1, Mode: uint32(keyspace.Exclusive), Keys: packed(keys...)}
}

func with(r *wire.Request, change func(*wire.Request)) *wire.Request {
	change(r)
	return r
}

func inManner(manner wire.Manner, r *wire.Request) *wire.Request {
	r.Manner = manner
	return r
}

func releaseOf(txn uint64) *wire.Request { return &wire.Request{Op: wire.Op_RELEASE, Txn: txn} }

func resumeOf(txns ...uint64) *wire.Request { return &wire.Request{Op: wire.Op_RESUME, Txns: txns} }

func span(from, count int64) (keys []int64) {
	for key := range count {
		keys = append(keys, from+key)
	}
	return keys
}

func (p *peer) gets(status wire.Status, r *wire.Request) *wire.Reply {
	p.Helper()
	reply := p.ask(r)
	if reply == nil || reply.Status != status {
		p.Fatalf("%v got %v, want %v", r.Op, reply, status)
	}
	return reply
}

func (p *peer) ok(r *wire.Request) *wire.Reply {
	p.Helper()
	return p.gets(wire.Status_OK, r)
}

func (p *peer) waits(r *wire.Request) (id uint64) {
	p.Helper()
	if reply := p.ask(r); reply != nil {
		p.Fatalf("a call that must wait got %v", reply)
	}
	return r.Id
}

func (p *peer) wantGranted(id uint64, want bool) {
	p.Helper()
	if reply := p.answer(id); (reply != nil) != want || reply.GetStatus() != wire.Status_OK {
		p.Fatalf("request %d of client %d has got %v; want a grant: %v", id, p.number, reply, want)
	}
}

// wantNothingLeft closes the peers, lets every lease end, and drops the shards.
func (r *rig) wantNothingLeft(peers ...*peer) {
	r.Helper()
	for _, p := range peers {
		r.Disconnect(p.session)
	}
	for range (wire.MaxLease + time.Second) / wire.RenewEvery {
		r.now = r.now.Add(wire.RenewEvery)
		r.SetLease(r.now.Add(2*wire.MaxLease), r.now)
	}
	r.pass(time.Second)
	if stats := r.Stats(r.now); stats.Txns+stats.Waiters+stats.Clients != 0 || r.WantsLongLease(r.now) {
		r.Fatalf("when all have gone: %+v", stats)
	}
	for shard := range r.shards {
		r.Seal(shard, r.now)
	}
	if used := r.config.Memory.Used(); used != 0 || len(r.rations.taken) != 0 {
		r.Fatalf("%d bytes are still charged, and the rations are %v", used, r.rations.taken)
	}
}

// awaited makes r name a transaction of p as what it has yielded to.
func (p *peer) awaited(txn uint64, r *wire.Request) *wire.Request {
	r.Blocker = &wire.Blocker{Wait: &wire.Wait{Holder: p.id(txn).Wire()}}
	return r
}
