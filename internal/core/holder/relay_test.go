package holder_test

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
)

func TestARelayedVictimsTimeToUndoBeginsWhenItIsTold(t *testing.T) {
	const ms = time.Millisecond
	for toldAfter, keptFor := range map[time.Duration]time.Duration{0: 820 * ms, 400 * ms: 1220 * ms, 1300 * ms: holder.DefaultLease} {
		w, a, b := newStage(t)
		victim, winner := &holder.Txn{Seq: 1, Relayed: true}, &holder.Txn{Seq: 1, Priority: 1}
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
