//go:build unix

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// Rule 5.4.
func TestAWithdrawnCallNamesWhoIsInItsWayByThen(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	reader, writer := d.begin(d.Clients[0]), d.begin(d.Clients[1])
	read := holder.Request{Table: 3, Mode: keyspace.Shared, Keys: consecutive(7, 1)}
	d.do(reader, lockAllOf(read))
	writer.launch(lockAllOf(exclusively(3, read.Keys)))
	for _, named := range []*txn{reader, writer} {
		queued := named == reader // behind the writer, which waits for the reader
		d.run(5 * time.Millisecond)
		x := d.begin(d.Clients[2])
		call, _ := x.launch(lockAllOf(read, exclusively(4, read.Keys)))
		x.timeOut(call, 30*time.Millisecond)
		if d.run(10 * time.Millisecond); !queued {
			reader.release()
		}
		d.run(25 * time.Millisecond)
		if b := call.StoppedBy; b == nil || b.Holder.Seq != named.Seq || b.Queued != queued || b.Table != 3 || b.Keys.Lo != read.Keys[0] {
			t.Errorf("while the writer is queued: %t, it is stopped by %+v", queued, b)
		}
	}
}
