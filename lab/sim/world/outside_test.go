//go:build unix

package world

import (
	"math/rand/v2"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// Rules 10.1 and 4.6. Calls queue behind holders of keys, and ranges below key 20 are asked for meanwhile.
// Once those holders have gone, only ranges keep anybody waiting. So every key from 20 on must be free.
func TestACrowdThatWaitsOnlyForRangesHoldsUpNoKeyOutsideThem(t *testing.T) {
	t.Parallel()
	waiting := 0
	for seed := range uint64(suite.Seeds(40)) {
		dice, d := rand.New(rand.NewPCG(seed, 0)), newBed(1, time.Millisecond)
		anyMode := func() keyspace.Mode { return keyspace.Modes[dice.IntN(keyspace.NumModes)] }
		var holders []*txn
		calls := 10 << dice.IntN(5)
		for _, turn := range dice.Perm(calls + 10) {
			x, key := d.begin(d.anyClient()), dice.IntN(30)
			switch {
			case turn < 4:
				x.lockRange(3, anyMode(), int64(key/2), int64(key/2+dice.IntN(6)), ignore)
			case turn < 10:
				x.lock(3, anyMode(), key, ignore)
				holders = append(holders, x)
			default:
				waiting++
				c, keys := new(holder.Call), append(consecutive(key, 1+dice.IntN(2)), keyspace.Int(20+dice.Int64N(10)))
				x.start(c, c.SetLock(64, 3, anyMode(), false, keys), func(error) { waiting--; x.release() })
			}
			d.run(50 * time.Microsecond << dice.IntN(10))
		}
		for _, x := range holders {
			x.release()
		}
		d.run(time.Second)
		for _, k := range consecutive(20, 11) {
			if !d.canTake(3, k) {
				t.Fatalf("seed %d: key %v is blocked", seed, k)
			}
		}
	}
	if waiting == 0 {
		t.Error("no call waited for a range")
	}
}
