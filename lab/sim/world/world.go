// Package world runs the production owners, holders, searchers and leases in one goroutine, in virtual time. It supplies what their
// shells and etcd supply in a real cluster: clocks, connections and placement, and the faults of each.
//
//  1. All chance comes from one seed, so a run can be repeated exactly.
//  2. No process can read the true time. Each has a clock of its own.
//  3. It judges nothing, and only shows an [Observer] what happens. Package sim is one.
//
// The tests here are the other use of it: scenes too large for a random seed to draw, such as a long ring or an overload.
// A scene makes a World, starts calls on its clients, and calls [World.Step] until enough virtual time has passed.
package world

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
	"rowlock/lab/agenda"
	"rowlock/lab/sim/meter"
)

// Config describes a cluster.
type Config struct {
	Nodes, Shards   int
	Zones           int           // machine i is in zone i mod Zones. With 0, each is in its own
	Standbys        bool          // the controller proposes them. Otherwise a shard gets one only by a move
	Latency, Jitter time.Duration // one way
	Commit          time.Duration // about what a disk takes for one
	Memory          int64
	Limits          func(keyspace.Table) held.Limits
	Lateness        time.Duration // owners are told that each request has waited so much longer than it has
	MostCredit      int           // unless 0, the most bytes of credit that a client gets from one owner
	Aliases         bool          // clients know nodes by other addresses than the routes give
	Slice           int           // as in the Config of owners, holders and searchers
	PackAbove       int           // as in held.Config
	Bounds          locktable.Bounds
	Lease           time.Duration // the cluster's at first, or 0 for the default
	Trace           io.Writer     // nil for none

	IdleLimit, MarkKept time.Duration // as in owner.Config
}

// An Observer is shown all that happens. Its methods must not call an owner or a holder, other than to read.
type Observer interface {
	Requested(from *Client, r *wire.Request)
	Replied(from *Node, to *Client, r *wire.Reply)
	Finished(*holder.Call)
	Ended(*holder.Txn)
	// Opened says that n has become the one whose state of the shard counts.
	Opened(n *Node, shard int)
	NodeStepped(*Node)
	ClientStepped(*Client)
}

// A World is a cluster, its clients and the network between them.
type World struct {
	Config
	Rand    *rand.Rand
	Now     time.Duration // the true time, which no process can read
	Steps   int
	Nodes   []*Node // the latest process on each machine
	Clients []*Client
	Faults  []*Fault

	Restored int // shards, from logs

	// OnOrder and OnReport, unless nil, are shown what passes between searchers and owners, as it is sent.
	OnOrder  func(to *Node, o *wire.Order)
	OnReport func(from *Node, r *wire.Report)
	// OnDelivery, unless nil, is shown each request as an owner reads it.
	OnDelivery func(*wire.Request)

	observer Observer
	events   agenda.Agenda[time.Duration, event]
	etcd     etcd
	conns    []*conn
	feeds    []*feed
	dialled  int
	started  []*Node
	lone     map[logID]bool                // the logs that were named with two holders and one disk
	disks    []*disk                       // by machine
	logs     map[logID]map[int]folderState // likewise

	settings int // how often the limits have been changed
}

// New starts a cluster with no clients.
func New(config Config, random *rand.Rand, observer Observer) *World {
	w := &World{Config: config, Rand: random, observer: observer, Nodes: make([]*Node, config.Nodes)}
	w.disks, w.logs, w.lone = make([]*disk, config.Nodes), map[logID]map[int]folderState{}, map[logID]bool{}
	w.etcd.start(w)
	for i := range w.Nodes {
		w.startNode(i)
	}
	return w
}

// Close empties every node, the dead ones too. That ends the coroutines of their moves.
func (w *World) Close() {
	for _, n := range w.started {
		for shard := range w.Shards {
			n.drop(shard)
		}
	}
}

type event struct {
	on *Process
	do func()
}

// Step lets the next thing happen. In a metered build it panics if that is a step of a process, and too long.
func (w *World) Step() {
	at, e := w.events.Pop()
	w.Now = at
	switch p := e.on; {
	case p == nil:
		e.do()
	case p.Dead:
	case p.Paused():
		// Whatever fell due during a pause comes in any order.
		p.After(p.resumes-w.Now+w.Between(0, 200*time.Microsecond), e.do)
	default:
		w.Steps++
		meter.Begin()
		e.do()
		meter.End()
		p.stepped()
	}
}

// After calls f in d, outside any process.
func (w *World) After(d time.Duration, f func()) { w.events.Add(w.Now+d, event{do: f}) }

// Between returns a random duration from lo to hi.
func (w *World) Between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(w.Rand.Int64N(int64(hi-lo)+1))
}

// OneIn is true once in n times.
func (w *World) OneIn(n int) bool { return w.Rand.IntN(n) == 0 }

// Logf adds a line to the trace.
func (w *World) Logf(format string, args ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%10.6f  %s\n", w.Now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// A Process has a clock of its own, and can be paused or killed.
type Process struct {
	Name string
	Host Hosts
	Dead bool
	Cost time.Duration // of each message that a node reads or writes. Its connections take turns

	world     *World
	origin    clock.Time
	rate      float64
	resumes   time.Duration
	busyUntil time.Duration
	stepped   func()
	crash     *Fault
}

// maxDrift keeps any two clocks just within the 2% that clock.Discount allows.
const maxDrift = 0.0099

func (w *World) newProcess(name string, host Hosts, stepped func()) Process {
	drift := []float64{-maxDrift, maxDrift, maxDrift * (2*w.Rand.Float64() - 1)}[w.Rand.IntN(3)]
	origin := clock.Time(w.Between(time.Hour, 1000*time.Hour))
	return Process{Name: name, Host: host, world: w, origin: origin, rate: 1 + drift, stepped: stepped}
}

// Clock reads the process's clock.
func (p *Process) Clock() clock.Time { return p.origin + clock.Time(float64(p.world.Now)*p.rate) }

// Paused reports whether the process is standing still.
func (p *Process) Paused() bool { return p.world.Now < p.resumes }

// After calls f as a step of the process, in d or as soon after that as it runs.
func (p *Process) After(d time.Duration, f func()) {
	p.world.events.Add(p.world.Now+d, event{on: p, do: f})
}

// workAt has work called when due, unless that is 0 or the alarm is set for earlier. What is due already is put off a little,
// so that other events can come in between.
func (p *Process) workAt(alarm *clock.Time, due clock.Time, work func(clock.Time)) {
	if due == 0 || *alarm != 0 && *alarm <= max(due, p.Clock()) {
		return
	}
	*alarm = due
	wait := p.until(due)
	if due <= p.Clock() {
		wait = p.world.Between(0, 100*time.Microsecond)
	}
	p.After(wait, func() {
		if *alarm == due {
			*alarm = 0
			work(p.Clock())
		}
	})
}

// work sets time aside for one message, and returns how long it is until that begins.
func (p *Process) work() time.Duration {
	now := p.world.Now
	p.busyUntil = max(p.busyUntil, now) + p.Cost
	return p.busyUntil - p.Cost - now
}

// until returns how long it is, in truth, until the process's clock shows t.
func (p *Process) until(t clock.Time) time.Duration {
	return max(0, time.Duration(float64(t-p.Clock())/p.rate)) + time.Microsecond
}
