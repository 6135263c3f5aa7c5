package owner

import (
	"runtime"
	"testing"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/net/wire"
)

func (r *rig) connectAs(caller string, number int) *peer {
	return (&peer{rig: r, number: number, generation: 1, lease: time.Hour}).hello(caller, 28<<10)
}

// take asks for a new key in a table of the client's own, and forgets the replies.
func (p *peer) take(txn uint64) (granted bool) {
	p.replies = nil
	reply := p.ask(with(lockOf(txn, 1+p.lastID, int64(p.lastID)), func(q *wire.Request) { q.Table = uint64(p.number) }))
	return reply != nil && reply.Status == wire.Status_OK
}

// leak has one client open transactions of one key until it is refused, as a program does that forgets to release.
func leak(t *testing.T) (hog, bystander *peer, leaked uint64) {
	r := newRig(t, Config{Memory: held.NewMemory(16 << 20)})
	hog, bystander = r.connectAs("fleet", 1), r.connectAs("fleet", 2)
	for hog.take(leaked + 1) {
		leaked++
	}
	if hog.last().Status != wire.Status_OVER_MEMORY || r.config.Memory.Used() < 14<<20 {
		t.Fatalf("after %d transactions and %d bytes it got %v", leaked, r.config.Memory.Used(), hog.last())
	}
	return hog, bystander, leaked
}

func TestAClientLeavesMemoryForOthers(t *testing.T) {
	for name, hoard := range map[string]func(hog *peer, leaked uint64){
		"that leaks transactions": func(*peer, uint64) {},
		"that grows many small ones": func(hog *peer, leaked uint64) {
			for n := uint64(0); hog.take(1 + n%leaked); n++ {
			}
		},
		// What it frees is from before memory was scarce, or from after, or both in turn.
		"that frees memory and takes it again": func(hog *peer, leaked uint64) {
			oldest, newest := uint64(1), leaked
			for round := range 20 {
				for n := range uint64(100) {
					if round%3 == 0 {
						hog.send(releaseOf(newest - n))
					} else {
						hog.send(releaseOf(oldest))
						oldest++
					}
				}
				for newest += 2; hog.take(newest); newest++ {
				}
			}
		},
		"whose shard gets new epochs": func(hog *peer, leaked uint64) {
			for range 8 {
				hog.must(hog.Freeze(0, hog.now))
				hog.open(0, true)
				for leaked++; hog.take(leaked); leaked++ {
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			hog, bystander, leaked := leak(t)
			hoard(hog, leaked)
			for txn := range uint64(50) {
				if !bystander.take(txn) {
					t.Fatalf("the bystander's transaction %d, of one key, got %v", txn, bystander.last())
				}
			}
			hog.wantNothingLeft(hog, bystander)
		})
	}
}

func TestACallerWithManyClientsLeavesMemoryForOthers(t *testing.T) {
	for _, txnsEach := range []uint64{0, 1, 100, 1 << 20} {
		hog, _, _ := leak(t)
		for client := 10; client < 1000; client++ {
			p := hog.connectAs("fleet", client)
			for txn := uint64(0); !p.closed && txn < txnsEach && p.take(txn); txn++ {
			}
		}
		bystander := hog.connectAs("another", 3)
		const atOnce = 20 // it may have an eighth of the last 4% of 16 MiB, its link included
		for txn := range uint64(1000) {
			if !bystander.take(atOnce + txn) {
				t.Fatalf("with %d transactions in each client, another caller got %v", txnsEach, bystander.replies)
			}
			bystander.send(releaseOf(txn + 1))
		}
	}
}

// Its answer may have been lost, and a refusal would tell the caller that it does not have the key.
func TestAClientThatHasHadItsRationIsGrantedWhatItHolds(t *testing.T) {
	hog, _, leaked := leak(t)
	hog.ok(with(lockOf(leaked, 1<<20, int64(hog.lastID-2)), func(q *wire.Request) { q.Table = 1 }))
}

func TestAHolderCanComeBackToANodeWhoseMemoryIsFull(t *testing.T) {
	r := newRig(t, Config{Memory: held.NewMemory(16 << 20)})
	p := r.connectAs("", 1)
	p.ok(lockOf(1, 1, 5))
	r.Disconnect(p.session)
	r.config.Memory.Reserve(r.config.Memory.Limit() - r.config.Memory.Used())
	if stranger := r.connectAs("", 2); !stranger.closed {
		t.Error("a stranger was let in")
	}
	if lost := p.reconnect().ok(resumeOf(1)).Lost; len(lost) != 0 {
		t.Errorf("lost %v", lost)
	}
}

func heapInUse() int64 {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestWhatAnOwnerKeepsIsCharged(t *testing.T) {
	label := func(p *peer) func(*wire.Request) {
		return func(q *wire.Request) { q.Label = string(append(make([]byte, wire.MaxLabel-1), byte(p.lastID%128))) }
	}
	for name, keep := range map[string]func(p *peer, n uint64) *peer{
		"holders": func(p *peer, n uint64) *peer { p.send(with(lockOf(n, 1, int64(n)), label(p))); return p },
		"waiters": func(p *peer, n uint64) *peer { p.send(with(lockOf(n, 1, 0), label(p))); return p },
		"victims": func(p *peer, n uint64) *peer {
			p.send(lockOf(n, 1, int64(n)))
			p.Kill(p.id(n), "why", p.now)
			p.pass(ms)
			return p
		},
		"closed sessions": func(p *peer, n uint64) *peer { p.send(lockOf(n, 1, int64(n))); return p.reconnect() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			p := r.connectAs("", 1)
			before := heapInUse()
			for n := range uint64(20_000) {
				p = keep(p, n)
				p.replies = nil
			}
			if grown, charged := heapInUse()-before, r.config.Memory.Used(); grown > charged {
				t.Errorf("the heap grew by %d bytes, and %d were charged", grown, charged)
			}
			r.wantNothingLeft(p)
		})
	}
}

// moveTo returns another node, to which the only shard has moved.
func (r *rig) moveTo(memory int64) *rig {
	s := newSite(r.TB)
	s.join(r)
	to := s.join(newRig(r.TB, Config{Memory: held.NewMemory(memory)}))
	s.move(to)
	return to.rig
}

// After each move the caller fills its ration with new clients, and the earlier ones make no call.
func TestACallerGetsNoNewRationWhenItsShardMoves(t *testing.T) {
	hog, _, _ := leak(t)
	r, client := hog.rig, 10
	for move := range 8 {
		r = r.moveTo(16 << 20)
		for range 100 {
			client++
			for p, txn := r.connectAs("fleet", client), uint64(1); !p.closed && p.take(txn); txn++ {
			}
		}
		if bystander := r.connectAs("another", 10_000+move); !bystander.take(1) {
			t.Fatalf("after %d moves another caller got %v", move+1, bystander.replies)
		}
	}
}
