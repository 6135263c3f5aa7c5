package server

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
	"rowlock/internal/notify"
)

// A worker runs one owner, which has some of the node's shards.
type worker struct {
	server   *Server
	kick     notify.Signal
	sweeping chan struct{} // one at a time

	mu    sync.Mutex
	owner *owner.Owner
	dirty []*link    // those that need a flush or a close once mu is free
	wake  clock.Time // when run wakes by itself
	now   clock.Time // the latest that the owner has been told

	worked time.Duration // on deferred work, since the last rest
}

// mostWorkers gives each core several, so that two threads seldom want the same one. Each costs every link a little.
func mostWorkers() int {
	if cores := runtime.GOMAXPROCS(0); cores > 1 {
		return min(4*cores, 16)
	}
	return 1
}

func (s *Server) newWorker(shared *owner.Shared) *worker {
	c := &s.config
	w := &worker{server: s, kick: notify.New(), sweeping: make(chan struct{}, 1)}
	w.owner = owner.New(owner.Config{
		Cluster: c.Cluster, Former: c.Former, Shards: c.Shards, Memory: s.memory, Shared: shared, Secret: c.Secret, Seed: rand.Uint64(),
		IdleLimit: c.IdleLimit, MaxTxns: c.MaxTxns, EpochFences: c.EpochFences, Concurrently: w.concurrently,
	})
	return w
}

// with calls f with the owner to itself. If f panics, the node ends.
func (w *worker) with(f func(*owner.Owner, clock.Time)) {
	defer endOnPanic()
	now := w.lock()
	f(w.owner, now)
	w.unlock()
}

// look is with for an f that changes nothing. A panic in that leaves the owner whole, so it is the caller's to recover from.
func (w *worker) look(f func(*owner.Owner, clock.Time)) {
	now := w.lock()
	defer w.unlock()
	func() {
		defer endOnPanic()
		w.owner.Stalled(now) // what the time alone changes must not be left to f
	}()
	f(w.owner, now)
}

// endOnPanic is deferred by whatever changes an owner. Half a step can leave a key free that is held, so the mutex is kept, and
// the panic is raised again where nothing can recover from it, as net/http would for an operator's kill or a shard that arrives.
func endOnPanic() {
	if p := recover(); p != nil {
		report := fmt.Sprintf("%v\n\n%s", p, debug.Stack())
		go func() { panic(report) }()
		select {}
	}
}

func (w *worker) lock() clock.Time {
	w.mu.Lock()
	w.now = clock.Now()
	return w.now
}

// A thread that sleeps for the mutex takes longer to wake than a batch takes to serve, and the mutex stands idle meanwhile.
const spinFor = 200 * time.Microsecond

// lockSoon is lock for the poller's threads, which take a mutex too often to read the clock each time.
func (w *worker) lockSoon(lately clock.Time) clock.Time {
	if w.mu.TryLock() {
		w.now = max(w.now, lately) // the owner must never see it go back
		return w.now
	}
	for now := clock.Now(); runtime.NumCPU() > 1 && now.Sub(lately) <= spinFor; now = clock.Now() {
		if w.mu.TryLock() {
			w.now = max(w.now, now)
			return w.now
		}
	}
	return w.lock()
}

// unlock does the system calls that were put off while the mutex was held.
func (w *worker) unlock() {
	var few [8]*link
	for _, l := range w.release(few[:0]) {
		l.flush()
	}
}

// release is unlock for a caller that will flush later. It appends the links that need it.
func (w *worker) release(dirty []*link) []*link {
	dirty = append(dirty, w.dirty...)
	clear(w.dirty)
	w.dirty = w.dirty[:0]
	kick := w.wake != 0 && (w.owner.Busy() || w.owner.Due() < w.wake)
	if kick {
		w.wake = 0
	}
	sweep := w.owner.WantsSweep()
	w.mu.Unlock()
	if kick {
		w.kick.Send()
	}
	if sweep {
		w.server.sweepWanted.Send()
	}
	return dirty
}

// Deferred work rests after so long. Giving up the mutex between slices is not enough: on a node with few cores,
// the thread that polls also needs one to be free when a request comes.
const (
	workBeforeRest = time.Millisecond
	rest           = time.Millisecond // no sleep is shorter
)

// concurrently comes between two slices of deferred work. It is owner.Config.Concurrently.
func (w *worker) concurrently(work func()) clock.Time {
	w.worked += clock.Now().Sub(w.now)
	tired := w.worked >= workBeforeRest
	if tired {
		w.worked = 0
	}
	w.unlock()
	work()
	if tired {
		time.Sleep(rest)
	} else {
		runtime.Gosched()
	}
	return w.lock()
}

// run gives the owner the time, and the slices of its deferred work.
func (w *worker) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-w.server.closed:
			return
		case <-w.kick:
		case <-timer.C:
		}
		now := w.lock()
		for w.wake, w.worked = 0, 0; ; now = w.concurrently(func() {}) {
			w.owner.Tick(now)
			w.owner.Work(now)
			if !w.owner.Busy() {
				break
			}
		}
		w.wake = w.owner.Due()
		timer.Reset(w.wake.Sub(now))
		w.unlock()
	}
}
