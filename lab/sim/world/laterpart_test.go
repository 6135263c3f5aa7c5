//go:build unix

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// The call needs x, y and z. It has stepped aside so often that it keeps x while it waits for y.
func TestACycleThroughALaterPartOfAnOnlyCallEndsInTimeWithNoVictim(t *testing.T) {
	const long = 300 * time.Millisecond
	d := newBed(1, time.Millisecond)
	tables, row := d.apart(3), consecutive(1, 1)
	x, y, z := tables[0], tables[1], tables[2]
	holderOf := func(table int) *txn {
		h := d.begin(d.Clients[1])
		d.take(h, table, 1)
		return h
	}
	ofY, ofZ := holderOf(y), holderOf(z)
	wide, call := d.begin(d.Clients[0]), new(holder.Call)
	var requests []holder.Request
	for _, table := range tables {
		requests = append(requests, exclusively(keyspace.Table(table), row))
	}
	wide.start(call, call.SetLockAll(64, requests), ignore)
	for d.run(long); d.canTake(keyspace.Table(x), row[0]); d.run(long) {
		ofX := holderOf(x)
		ofY.release()
		d.run(long)
		ofY = holderOf(y)
		ofX.release()
	}
	if d.wantCycleEnded(t, ofZ, x, 1); wide.lost() || ofZ.lost() {
		t.Error("a part that could be given back has made a victim")
	}
}
