package owner

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// Steer brings a shard in line with its latest record, at the incarnation self, and says what is left for the node to do.
// It is called whenever any shard's record changes, after Open, and when Config.Stir says so. It starts and ends streams,
// freezes a shard that is ready to move, seals a copy that is promoted, and drops what the node has no more use for.
// It works in slices, as Open and Drop do, and those three must not run together for one shard. All else may run beside them.
func (o *Owner) Steer(number int, self string, r Record, now clock.Time) Order {
	panic("not yet built")
}

// BeginMove agrees to hand a shard to the Next of the record that Steer last saw. Steer does the rest, or clears Next.
// It does nothing unless the shard is served here and has a Next, or if the move has begun.
func (o *Owner) BeginMove(number int, now clock.Time) { panic("not yet built") }

// TakeBatch replays a batch, which it only borrows, in one short step. What it returns, unless nil, is for the sender's TakeAck, and may be lost.
func (o *Owner) TakeBatch(batch *wire.Changes, now clock.Time) *wire.Ack { panic("not yet built") }

// TakeAck sends the answers and frees the keys that were waiting for a copy.
func (o *Owner) TakeAck(ack *wire.Ack, now clock.Time) { panic("not yet built") }

// Mirrored reports whether the standby that the record names has acknowledged a transaction's branch, and so would keep it.
func (o *Owner) Mirrored(number int, id deadlock.TxnID) bool { panic("not yet built") }
