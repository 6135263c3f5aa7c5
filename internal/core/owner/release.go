package owner

import "rowlock/internal/net/wire"

// answerRelease releases rec, which is nil if the transaction has nothing here, and reports whether that is done.
// It is acknowledged only when the last of its calls and locks has gone, so rule 16 holds however large it is.
func (o *Owner) answerRelease(l *Link, rec *record, r *wire.Request) (done bool) {
	if rec != nil {
		o.gatherWakeQueue(rec)
		if over := o.end(rec); !over {
			return false
		}
	}
	o.answerByPiggyback(l, r.Txn, r.Id, 0)
	return true
}

// end does one slice of releasing rec, and reports whether that was all. If not, a task does the rest.
func (o *Owner) end(rec *record) (over bool) {
	more := rec.shard.locks.Dismantle(rec.locks, func(call uint64) { o.stopWaiting(rec, call) })
	if !more {
		rec.shard.locks.Release(rec.locks)
		o.endWatches(rec)
		o.forget(rec)
		return true
	}
	if rec.ending == nil {
		e := new(task)
		e.slice = func() bool {
			if rec.ending != e {
				return false // it has been released, and the record may be another's
			}
			if o.shards[rec.shard.number] != rec.shard {
				return false // its shard is being dropped, and the records of those who wait for it may have gone
			}
			o.schedule(rec.shard)
			return !o.end(rec)
		}
		rec.ending = e
		o.enqueue(e)
	}
	return false
}

// reaping is a pass over the list of clients. It frees the locks of clients whose lease has ended, and forgets those that have nothing here.
// A client that comes back in the middle keeps the records that are left, each of which has lasted without a break.
type reaping struct {
	task
	left   int // the clients at the front of clientList that it has yet to come to
	spared int // the records at the end of the next one's list that it has left alone
}

func (o *Owner) reap() {
	o.nextReap, o.reaping.left, o.reaping.spared = o.now.Add(wire.Round), len(o.clientList), 0
	o.run(&o.reaping.task)
}

func (o *Owner) reapSlice() (more bool) {
	r := &o.reaping
	for effort := o.config.Slice; effort > 0 && r.left > 0; effort-- {
		switch c := o.clientList[r.left-1]; {
		case len(c.list) <= r.spared:
			r.left, r.spared = r.left-1, 0
			if c.link == nil && len(c.list) == 0 {
				o.forgetClient(r.left)
			}
		case o.now < c.expires && !o.isNearlySilent(c):
			if soon := c.heard.Add(nearlySilentAfter); o.now < soon {
				o.nextReap = min(o.nextReap, soon)
			}
			o.nextReap, r.left, r.spared = min(o.nextReap, c.expires), r.left-1, 0
		case o.now < c.expires:
			o.noteSilent(c.list[len(c.list)-1-r.spared])
			o.nextReap, r.spared = min(o.nextReap, c.expires), r.spared+1
		case !c.list[len(c.list)-1-r.spared].shard.serving:
			r.spared++
		default:
			// Its waiting calls go too, and only a new connection makes it ask again.
			o.refuse(c.link, "the client's lease ran out")
			rec := c.list[len(c.list)-1-r.spared]
			o.schedule(rec.shard)
			if rec.ending == nil {
				o.counts.Reaped++
			}
			effort -= recordEffort
			if over := o.end(rec); !over {
				return true
			}
		}
	}
	return r.left > 0
}

func (o *Owner) forgetClient(place int) {
	last := len(o.clientList) - 1
	delete(o.clients, o.clientList[place].id)
	o.dropTally(o.clientList[place].id, o.config.Memory)
	o.clientList[place], o.clientList[last] = o.clientList[last], nil
	o.clientList = o.clientList[:last]
}
