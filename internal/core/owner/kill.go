package owner

import (
	"cmp"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// killPatience is how long a client has to say that it knows of a kill, and then how long to release by itself.
// Either outlasts a broken connection.
const killPatience = 2 * wire.LongestBreak

// longestKill cuts the second of those short for a client that has used up the first. "rowlock kill" promises 5 s.
const longestKill = 5*time.Second - 2*wire.Tick

type killing struct {
	id     deadlock.TxnID
	reason string
	since  clock.Time
	known  bool       // its client has said so
	due    clock.Time // when the locks go if the client has not released them
}

// Kill ends a transaction, and reports whether it has anything on this node. Its client is told, and releases it.
// A client that does not say that it knows gets no more lease until it does, and the locks go when it can no longer
// trust them. Cutting it off instead would fail its other transactions, and keep probes from the cycles that they are on.
func (o *Owner) Kill(id deadlock.TxnID, reason string, now clock.Time) bool {
	o.begin(now)
	if len(o.recordsOf(id)) == 0 {
		return false
	}
	if o.killing(id) == nil {
		o.killed = append(o.killed, o.newKilling(id, reason))
	}
	o.enforceKills()
	return true
}

func (o *Owner) newKilling(id deadlock.TxnID, reason string) killing {
	return killing{id: id, reason: reason, since: o.now, due: o.now.Add(killPatience + wire.MaxTrust + reapGrace)}
}

// killAfresh must follow each new record. A client that had no branch of the transaction, as when that waited in a backlog,
// has said that it knows and has ended nothing. On that word the new locks would go while it trusted them.
func (o *Owner) killAfresh(id deadlock.TxnID) {
	if k := o.killing(id); k != nil && k.known {
		*k = o.newKilling(id, k.reason)
	}
}

func (o *Owner) killing(id deadlock.TxnID) *killing {
	if i := slices.IndexFunc(o.killed, func(k killing) bool { return k.id == id }); i >= 0 {
		return &o.killed[i]
	}
	return nil
}

func (o *Owner) enforceKills() {
	o.nextKill = o.now.Add(wire.Round)
	for i := range o.killed {
		k := &o.killed[i]
		records := o.recordsOf(k.id)
		if len(records) > 0 && !k.known {
			o.tellKill(records[0].client, k)
		}
		for _, rec := range records {
			if due := cmp.Or(rec.killDue, k.due); o.now < due {
				o.nextKill = min(o.nextKill, due)
			} else if rec.shard.serving {
				o.schedule(rec.shard)
				o.gatherWakeQueue(rec)
				o.end(rec)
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

// killKnown notes that a client has ended the transaction, so that no lease makes it trust those locks again.
func (o *Owner) killKnown(c *client, txn uint64) {
	if k := o.killing(deadlock.TxnID{Client: c.id, Seq: txn}); k != nil && !k.known && txn != 0 {
		k.known, k.due = true, min(o.now.Add(killPatience), max(k.due, k.since.Add(longestKill)))
		// These keep their time if the killing starts afresh, or a client could put it off for ever.
		for _, rec := range o.recordsOf(k.id) {
			rec.killDue = cmp.Or(rec.killDue, k.due)
		}
	}
}

// ignoresKill reports whether c must be given no lease.
func (o *Owner) ignoresKill(c *client) bool {
	return slices.ContainsFunc(o.killed, func(k killing) bool { return k.id.Client == c.id && k.isIgnored(o.now) })
}

func (k killing) isIgnored(now clock.Time) bool { return !k.known && now.Sub(k.since) >= killPatience }

// LongestKillWait is for how long FinishesKill stays true for one kill.
const LongestKillWait = longestKill - killPatience

// FinishesKill reports whether a shard has locks that are about to go by a kill. A move should wait for that,
// since the next owner would first have to wait out the leases that it has itself given their client.
func (o *Owner) FinishesKill(number int, now clock.Time) bool {
	o.begin(now)
	s := o.shard(number)
	return o.serves(s) && slices.ContainsFunc(o.killed, func(k killing) bool { return k.isIgnored(now) && o.find(k.id, s) != nil })
}

func (o *Owner) saveKill(rec *record) *wire.Killing {
	k := o.killing(rec.id())
	if k == nil {
		return nil
	}
	return &wire.Killing{Reason: k.reason, AgeNs: int64(o.now.Sub(k.since)), LeftNs: int64(cmp.Or(rec.killDue, k.due).Sub(o.now)), Known: k.known}
}

type stagedKill struct {
	id deadlock.TxnID
	*wire.Killing
}

// resumeKills goes on from where a shard's last owner was. The transaction's other locks here keep their own time.
func (o *Owner) resumeKills(s *shard) {
	for _, saved := range s.kills {
		rec := o.find(saved.id, s)
		if rec == nil {
			continue
		}
		if o.killing(saved.id) == nil {
			o.killed = append(o.killed, o.newKilling(saved.id, saved.Reason))
		}
		due := o.now.Add(stretch(max(0, saved.LeftNs)))
		if k := o.killing(saved.id); !saved.Known {
			k.since = min(k.since, o.now.Add(-time.Duration(saved.AgeNs)))
			// Every lease that its client has from this node now covers the shard too.
			lastLease := max(o.now, k.since.Add(killPatience))
			due = max(due, lastLease.Add(wire.MaxTrust+reapGrace))
		}
		rec.killDue, o.nextKill = cmp.Or(rec.killDue, due), o.now
	}
	s.kills = nil
}

// deferKills is for locks that arrive with a shard, which their client may trust on the last owner's word.
func (o *Owner) deferKills(s *shard) {
	for i := range o.killed {
		k := &o.killed[i]
		if rec := o.find(k.id, s); !k.known && rec != nil && rec.killDue == 0 {
			k.due = max(k.due, o.now.Add(stretch(int64(wire.MaxTrust))+reapGrace))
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
