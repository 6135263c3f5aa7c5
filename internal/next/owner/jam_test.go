package owner

import (
	"testing"
	"time"

	"rowlock/internal/next/locktable"
	"rowlock/internal/next/wire"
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
