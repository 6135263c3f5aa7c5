package owner

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// The calls that have piled up behind a settlement are granted over a while. All at once, they and whatever their
// transactions do next would stand in front of everybody else, on every link and at every owner that they go on to.
const (
	// They go this many times as fast as they came, but all within longestSpread. A cycle of queue order
	// can be hidden among them for that long, and must still be found in 2 s.
	wakeQueueSpeedup = 4
	longestSpread    = wire.CycleBound / 2

	// Whoever has had no call for this long is not passing on a hot key.
	longestHandOver = time.Second

	longestWakeGap = 125 * time.Microsecond // so few, so far apart, disturb nobody
	wakeQueueStep  = time.Millisecond       // the longest time between two steps, if no request brings one
	// Making up for a longer stall would only cause the next.
	mostOverdue = 4 * wakeQueueStep
)

// A pace is how a shard's wake queue is let go.
type pace struct {
	gap   time.Duration // between two calls; 0 while there is no wake queue
	least time.Duration // what the links of those that went last can take
	next  clock.Time    // when the next is due
}

// gatherWakeQueue must come just before rec is released. It is not for a dead client's:
// those who wait may be on a cycle through it, and its lease has left little of the 2 s.
func (o *Owner) gatherWakeQueue(rec *record) {
	s, spread := rec.shard, min(o.now.Sub(rec.began)/wakeQueueSpeedup, longestSpread)
	if s.locks.HasWakeQueue() && spread < longestSpread/wakeQueueSpeedup {
		return // its few waiters could only keep their time by hurrying all those ahead of them
	}
	// Many small transactions that end together make a wake queue too, but only an owner that is short of time needs to care.
	small := o.lately(o.lastLate) && o.now.Sub(rec.lastCall) > longestHandOver
	if s.waiting < 2 || spread < wakeQueueStep {
		return
	}
	if gathered := s.locks.Gather(rec.locks, small); !gathered {
		return
	}
	gap := max(min(spread/time.Duration(s.waiting), longestWakeGap), 1)
	if s.pace.gap == 0 {
		s.pace, o.wakeQueues = pace{gap: gap, least: leastGap, next: o.now}, append(o.wakeQueues, s)
	}
	s.pace.gap = min(s.pace.gap, gap)
}

// steerWakeQueue slows a wake queue down while the links of those that have gone are behind. Other links have no say, or one that
// floods would hold up everyone's waiters.
func (rec *record) steerWakeQueue() {
	if p := &rec.shard.pace; rec.letGo {
		p.least = max(rec.client.credit.leastGap(), p.least-p.least/letGoPerWait)
	}
}

func (o *Owner) letWakeQueueGo(s *shard) {
	if p := &s.pace; p.gap > 0 && o.now >= p.next {
		p.next = max(p.next, o.now.Add(-mostOverdue))
		gap := max(p.gap, p.least*time.Duration(len(o.wakeQueues))) // or their releases would pile up in front of every renewal
		n := o.now.Sub(p.next)/gap + 1
		p.next = p.next.Add(n * gap)
		s.locks.LetGo(int(n))
	}
}

// tendWakeQueues takes the steps that no request has brought.
func (o *Owner) tendWakeQueues() {
	wakeQueues := o.wakeQueues[:0]
	for _, s := range o.wakeQueues {
		o.work(s)
		if s.locks.HasWakeQueue() {
			wakeQueues = append(wakeQueues, s)
		} else {
			s.pace = pace{}
		}
	}
	o.wakeQueues, o.nextWakeQueueStep = wakeQueues, o.now.Add(wakeQueueStep)
}
