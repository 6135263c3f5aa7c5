package owner

import (
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

func TestOnlyAGateThatStaysClosedIsAJam(t *testing.T) {
	r := newRig(t, Config{Bounds: locktable.Bounds{Permits: 256}})
	p, start, last := r.connect(1), r.now, uint64(0)
	s := r.shards[0] // it is served without any work, and nobody finishes, so the gate gets no more permits
	at := func(d time.Duration, request *wire.Request) {
		r.now, request.Epoch = start.Add(d), 1
		s.look(r.now, func() { s.serve(p.session, request) })
	}
	arrive := func(d time.Duration) {
		last++
		at(d, with(lockOf(last, 1, int64(last)), func(q *wire.Request) { q.Table = 7 }))
	}
	for r.Stats(r.now).Outside == 0 {
		arrive(0)
	}
	admitted := int(last - 1)
	arrive(600 * ms)
	arrive(700 * ms)
	at(800*ms, releaseOf(last-2))
	if jams := r.Jams(start.Add(JamAfter - 1)); len(jams) > 0 {
		t.Errorf("too soon: %+v", jams)
	}
	want := Jam{Table: 7, Lasted: JamAfter, Oldest: 400 * ms, Outside: 2, Holders: admitted}
	if jams := r.Jams(start.Add(JamAfter)); len(jams) != 1 || jams[0] != want {
		t.Errorf("got %+v, want %+v", jams, want)
	}
	if w := r.survey(&Survey{Waits: true}).Waiting; len(w) != 2 || !w[0].Outside || !w[1].Outside || w[0].Table != 7 {
		t.Errorf("the survey found %+v", w)
	}

	at(JamAfter, releaseOf(last-1))
	at(JamAfter, releaseOf(last))
	arrive(JamAfter)
	if jams := r.Jams(r.now.Add(ms)); len(jams) > 0 {
		t.Errorf("after a break: %+v", jams)
	}
}

// A settlement holds the coarsened range [0, 20000], and some payments wait for it. Each second 500 bystanders begin, lock a key
// of their own far outside it, and keep that for 5 s. So far more are open at once than a gate can save up permits for.
func TestCallsThatWaitForARangeShutTheGateToNoKeyOutsideIt(t *testing.T) {
	longestWait := func(withPayments bool) (longest time.Duration) {
		r := newRig(t, Config{Bounds: locktable.Bounds{Permits: 256}})
		p, txns := r.connect(1), uint64(0)
		for key := range int64(10_001) {
			p.send(lockOf(0, uint64(1+key), 2*key))
		}
		if r.Stats(r.now).Coarsenings != 1 {
			t.Fatal("the settlement has not coarsened")
		}
		begin := func(key int64) (id uint64) {
			txns++
			return p.send(with(lockOf(txns, 1, key), func(q *wire.Request) { q.Id = 1<<32 + txns }))
		}
		asked, releases := map[uint64]clock.Time{}, map[clock.Time][]uint64{}
		for step := range int64(20_000) {
			p.replies = nil
			r.pass(ms, p)
			if step%2 == 0 && step >= 1000 {
				asked[begin(1<<40+step)] = r.now
			}
			if withPayments && step%10 == 0 && step >= 500 {
				begin(step)
			}
			for _, txn := range releases[r.now] {
				p.send(releaseOf(txn))
			}
			for _, reply := range p.replies {
				if since, waited := asked[reply.Id]; waited && reply.Fence != 0 {
					end := r.now.Add(5 * time.Second)
					longest, releases[end] = max(longest, r.now.Sub(since)), append(releases[end], reply.Id-1<<32)
					delete(asked, reply.Id)
				}
			}
		}
		for _, since := range asked {
			longest = max(longest, r.now.Sub(since))
		}
		return longest
	}
	if alone, beside := longestWait(false), longestWait(true); beside > alone+200*ms {
		t.Errorf("a call for a free key waited %v at the longest while nobody waited for the range, and %v while some did", alone, beside)
	}
}
