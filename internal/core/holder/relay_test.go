package holder_test

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
)

func TestARelayedVictimsTimeToUndoBeginsWhenItIsTold(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ leaseLeft, toldAfter, keptFor time.Duration }{
		{holder.DefaultLease, 0, 820 * ms}, {holder.DefaultLease, 400 * ms, 1220 * ms}, {holder.DefaultLease, 1300 * ms, holder.DefaultLease},
		{1000 * ms, 900 * ms, 1000 * ms}, {0, 700 * ms, 820 * ms},
	} {
		toldAfter, keptFor := c.toldAfter, c.keptFor
		w, a, b := newStage(t)
		victim, winner := &holder.Txn{Seq: 1, RelayedLease: func() clock.Time { return w.now.Add(c.leaseLeft) }}, &holder.Txn{Seq: 1, Priority: 1}
		a.lock(t, victim, table)
		b.lock(t, winner, table+shards)
		w.run(10 * ms)
		lost, won := a.lock(t, victim, table+shards), b.lock(t, winner, table)
		for range 1000 {
			if w.run(ms); a.finished[lost] {
				break
			}
		}
		if !errors.Is(lost.Err, deadlock.Err) {
			t.Fatalf("the scene has gone wrong: %v", lost.Err)
		}
		w.run(toldAfter)
		a.Told(victim, w.now)
		w.run(keptFor - toldAfter - ms)
		early := b.finished[won]
		if w.run(2 * holder.TickEvery); early || !b.finished[won] {
			t.Errorf("told after %v, it should keep its locks for %v. They had gone before: %t, and after: %t", toldAfter, keptFor, early, b.finished[won])
		}
	}
}
