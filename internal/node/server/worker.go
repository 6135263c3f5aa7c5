package server

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/transport"
)

// A worker runs one owner, which has some of the node's shards.
type worker struct {
	server    *Server
	poller    *transport.Poller
	kick      chan struct{}
	sweeping  chan struct{} // one at a time
	newcomers atomic.Int32  // links that want the mutex and have not been welcomed

	mu    sync.Mutex
	owner *owner.Owner
	dirty []*link    // those that need a flush or a close once mu is free
	wake  clock.Time // when run wakes by itself
	last  clock.Time // for the trial
}

func (s *Server) newWorker(poller *transport.Poller) *worker {
	c := &s.config
	w := &worker{server: s, poller: poller, kick: make(chan struct{}, 1), sweeping: make(chan struct{}, 1)}
	w.owner = owner.New(owner.Config{
		Cluster: c.Cluster, Former: c.Former, Shards: c.Shards, Memory: s.memory, Secret: c.Secret, Seed: rand.Uint64(),
		IdleLimit: c.IdleLimit, MaxTxns: c.MaxTxns,
	})
	s.running.Go(w.run)
	return w
}

// with calls f with the owner to itself.
func (w *worker) with(f func(*owner.Owner, clock.Time)) {
	now := w.lock()
	defer w.unlock()
	f(w.owner, now)
}

// lock returns the time, read under the mutex so that the owner never sees it go back.
func (w *worker) lock() clock.Time {
	w.mu.Lock()
	return clock.Now()
}

// A thread that sleeps for the mutex takes longer to wake than a batch takes to serve, and the mutex stands idle meanwhile.
const spinFor = 200 * time.Microsecond

// lockSoon is lock for the poller's threads.
func (w *worker) lockSoon() clock.Time {
	for began := clock.Now(); !w.mu.TryLock(); {
		if runtime.NumCPU() == 1 || clock.Now().Sub(began) > spinFor {
			return w.lock()
		}
	}
	return clock.Now()
}

// unlock does the system calls that were put off while the mutex was held.
func (w *worker) unlock() {
	var few [8]*link
	dirty := append(few[:0], w.dirty...)
	clear(w.dirty)
	w.dirty = w.dirty[:0]
	kick := w.wake != 0 && (w.owner.Busy() || w.owner.Due() < w.wake)
	if kick {
		w.wake = 0
	}
	sweep := w.owner.WantsSweep()
	w.mu.Unlock()
	for _, l := range dirty {
		l.flush()
	}
	if kick {
		signal(w.kick)
	}
	if sweep {
		signal(w.server.sweepWanted)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Deferred work rests after so long. Giving up the mutex between slices is not enough: on a node with few cores,
// the thread that polls also needs one to be free when a request comes.
const (
	workBeforeRest = time.Millisecond
	rest           = time.Millisecond // no sleep is shorter
)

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
		w.wake = 0
		for worked := time.Duration(0); ; now = w.lock() {
			w.owner.Tick(now)
			if w.owner.Work(now); !w.owner.Busy() {
				break
			}
			w.unlock()
			if worked += clock.Now().Sub(now); worked < workBeforeRest {
				runtime.Gosched()
			} else {
				time.Sleep(rest)
				worked = 0
			}
		}
		w.wake = w.owner.Due()
		timer.Reset(w.wake.Sub(now))
		w.unlock()
	}
}
