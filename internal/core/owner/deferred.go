package owner

import (
	"unsafe"

	"rowlock/internal/net/wire"
)

// A rollback or a release can be too large for one step, and so can the settling of earlier grants that a call must wait for. The request is then put off, and taken up again for each further slice.
// Later requests of the same transaction in that shard wait behind it, so they are still handled and answered in order.
// Nobody else waits.
type deferred struct {
	task
	requests []deferredRequest
	bytes    int64 // of all that have ever been among them
}

type deferredRequest struct {
	link    *Link
	encoded []byte // the request's own bytes were borrowed
	charged int64  // lock memory
}

// freeDeferredBytes are not charged to lock memory, for a release must succeed when that is full.
// They are room for a few requests, and no more than a transaction of over one slice is about to free.
// Nor is the first request, which may be a call that asks for nothing new, and has at most one chunk of keys.
const freeDeferredBytes = 4 << 10

func (o *Owner) putOff(l *Link, r *wire.Request) {
	d, request := o.deferredOf(l.client, recordKey(r.Txn, int(r.Shard))), deferredRequest{link: l}
	request.encoded, _ = r.MarshalVT()
	bytes := 2*int64(unsafe.Sizeof(request)) + int64(len(request.encoded))
	if len(d.requests) == 0 {
		bytes = 0
	} else if d.bytes+bytes > freeDeferredBytes {
		if fits := o.reserve(bytes); !fits {
			o.refuse(l, "the node has no lock memory left for requests that wait for a large rollback or release")
			return
		}
		request.charged = bytes
	}
	d.requests, d.bytes = append(d.requests, request), d.bytes+bytes
}

// reserve takes lock memory, unless it is scarce: what is left then is for locks, and is rationed.
func (o *Owner) reserve(bytes int64) (fits bool) {
	return !o.config.Memory.Scarce() && o.config.Memory.Admits(bytes) && o.config.Memory.Reserve(bytes)
}

// deferredOf returns the deferred requests of a transaction in a shard, and starts their task if there are none yet.
func (o *Owner) deferredOf(c *client, key uint64) *deferred {
	d := c.deferred[key]
	if d == nil {
		d = new(deferred)
		d.slice = func() bool {
			if len(d.requests) > 0 {
				o.takeUp(d)
			}
			if len(d.requests) == 0 {
				delete(c.deferred, key)
			}
			return len(d.requests) > 0
		}
		if c.deferred == nil {
			c.deferred = map[uint64]*deferred{}
		}
		c.deferred[key] = d
		o.enqueue(&d.task)
	}
	return d
}

// TakenUp returns the deferred request that is being handled, or nil. It tells an observer what a reply answers.
func (o *Owner) TakenUp() *wire.Request { return o.takenUp }

// takeUp handles the first request of d as if it had just arrived. If its link has closed or its epoch is over, its client sends it again.
func (o *Owner) takeUp(d *deferred) {
	if o.Stalled(o.now) {
		return // it may neither be handled nor dropped
	}
	first, r := d.requests[0], new(wire.Request)
	_ = r.UnmarshalVTUnsafe(first.encoded)
	if s := o.servedFor(r); s != nil && !first.link.closed {
		o.takenUp = r
		done := o.step(first.link, s, r)
		o.takenUp = nil
		o.sendPiggybacks(first.link)
		o.work(s)
		if !done {
			return
		}
	}
	o.config.Memory.Free(first.charged)
	d.requests[0], d.requests = deferredRequest{}, d.requests[1:]
}
