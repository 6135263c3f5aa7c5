package owner

import (
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/deadlock"
	"rowlock/internal/wire"
)

// killPatience is how long a client has to release a killed transaction by itself.
const killPatience = 2 * time.Second

type killing struct {
	id     deadlock.TxnID
	reason string
	since  clock.Time
	forced bool
}

// Kill ends a transaction, and reports whether it has anything on this node. Its client is told, and releases it.
// A client that does not is cut off until it can no longer trust the locks, and only then do they go.
func (o *Owner) Kill(id deadlock.TxnID, reason string, now clock.Time) bool {
	o.begin(now)
	if len(o.recordsOf(id)) == 0 {
		return false
	}
	if !slices.ContainsFunc(o.killed, func(k killing) bool { return k.id == id }) {
		o.killed = append(o.killed, killing{id: id, reason: reason, since: now})
	}
	o.enforceKills()
	return true
}

func (o *Owner) enforceKills() {
	for i := range o.killed {
		k := &o.killed[i]
		records := o.recordsOf(k.id)
		if len(records) == 0 {
			continue
		}
		switch c := records[0].client; {
		case o.now.Sub(k.since) < killPatience:
			o.tellKill(c, k)
		case !k.forced:
			// The extra round keeps the client away until the case below has run.
			k.forced, c.shunned = true, o.now.Add(wire.MaxTrust+reapGrace+2*round)
			o.refuse(c.link, "the client did not end a transaction that was killed")
		case c.link != nil:
			k.forced = false // this node was paused, and the client is back with a new lease
		case o.now >= c.shunned.Add(-2*round):
			for _, rec := range records {
				o.schedule(rec.shard)
				o.release(rec)
			}
		}
	}
	o.killed = slices.DeleteFunc(o.killed, func(k killing) bool { return len(o.recordsOf(k.id)) == 0 })
}

func (o *Owner) tellKill(c *client, k *killing) {
	reply := o.newReply(wire.Kind_KILL)
	reply.Txn, reply.Text = k.id.Seq, k.reason
	o.send(c.link, reply)
}

// repeatKills is for a client that has just connected. It may have been away all the time that it was being told.
func (o *Owner) repeatKills(c *client) {
	for i := range o.killed {
		if k := &o.killed[i]; k.id.Client == c.id {
			o.tellKill(c, k)
		}
	}
}

func (o *Owner) recordsOf(id deadlock.TxnID) (records []*record) {
	for _, s := range o.shards {
		if s != nil {
			if rec := o.find(id, s); rec != nil {
				records = append(records, rec)
			}
		}
	}
	return records
}
