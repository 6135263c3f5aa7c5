//go:build unix && !race

package world

import (
	"math"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/admission"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// An office has clients run remittances on skewed keys at one owner. Their calls pass admission, as those of the Go client do.
type office struct {
	*bed
	tables      []int
	admission   map[*Client]*admission.Control
	remittances []*remittance
	isEven      bool // no keys are busier than others, so no conflicts narrow admission's window
}

// A remittance locks a few keys in each of two tables, and holds them for a millisecond.
type remittance struct {
	*txn
	due, ended time.Duration
	committed  bool
}

// Each remittance is eight messages, so this is all that the owner could carry if no two ever met.
const (
	messageCost = 25 * time.Microsecond
	officePeak  = float64(time.Second / (8 * messageCost))
)

func newOffice(clients int) *office {
	l := &office{bed: newBed(1, 200*time.Microsecond), admission: map[*Client]*admission.Control{}}
	l.Clients = l.Clients[:clients]
	for _, c := range l.Clients {
		l.admission[c] = admission.New(l.Shards, admission.DefaultMaxOpen, admission.DefaultBurst/8) // as its peak is an eighth of a real one
	}
	owner := l.Nodes[1]
	for _, s := range owner.Owner.Stats(owner.Clock()).Shards {
		l.tables = append(l.tables, s.Shard)
	}
	owner.Cost = messageCost
	return l
}

// offer runs the world for a while, with arrivals at a multiple of the peak. The callers of a client that is paused begin when it resumes.
func (l *office) offer(load float64, length time.Duration) {
	for range int(load * officePeak * length.Seconds()) {
		c, in := l.anyClient(), l.Between(0, length)
		x := &remittance{due: l.Now + in, txn: l.begin(c)}
		l.remittances = append(l.remittances, x)
		c.After(in, func() { l.admit(x) })
	}
	l.run(length)
}

func (l *office) admit(x *remittance) {
	control, order := l.admission[x.client], l.Rand.Perm(len(l.tables))[:2]
	first, second := l.tables[slices.Min(order)], l.tables[slices.Max(order)]
	if control.Admit(first, x.client.Clock()) != admission.Admitted {
		x.ended = l.Now
		return
	}
	x.Persistent = true
	end := func(committed bool) {
		x.release()
		control.Leave()
		x.ended, x.committed = l.Now, committed
	}
	call := l.newCall(x, first, end, func() {
		call := l.newCall(x, second, end, func() { x.client.After(time.Millisecond, func() { end(true) }) })
		call.Ticket = control.Enter(second)
		call.LetIn()
	})
	if entry := control.Arrive(first, &call.Ticket); entry != nil {
		entry.Join(call)
	} else {
		call.LetIn()
	}
}

// An officeCall is an admission.Caller.
type officeCall struct {
	holder.Call
	of *remittance
}

func (c *officeCall) IsLate() bool { return false }

func (c *officeCall) LetIn() {
	client := c.of.client
	client.After(0, func() { client.Holder.Start(&c.of.Txn, &c.Call, client.Clock()) })
}

func (l *office) newCall(x *remittance, table int, end func(committed bool), granted func()) *officeCall {
	c, keys := &officeCall{of: x}, make([]keyspace.Key, 1+l.Rand.IntN(15))
	for i := range keys {
		keys[i] = keyspace.Int(int64(math.Pow(1+l.Rand.Float64()*255, 2.5))) // Zipf 0.6 over a million keys
		if l.isEven {
			keys[i] = keyspace.Int(l.Rand.Int64())
		}
	}
	must(0, c.SetLock(l.Shards, keyspace.Table(table), keyspace.Exclusive, false, keys))
	c.Data = func() {
		x.client.After(0, func() {
			if c.Waited() > 0 {
				c.NoteConflict(x.client.Clock())
			}
			if c.Ticket.Served(); c.Err != nil {
				end(false)
			} else {
				granted()
			}
		})
	}
	return c
}

// p99 is of the remittances that were due in one second, but for those of one client. A remittance that has not committed took for ever.
func (l *office) p99(from time.Duration, except *Client) (p99 time.Duration, failed int) {
	var took []time.Duration
	for _, x := range l.remittances {
		switch {
		case x.due < from || x.due >= from+time.Second || x.client == except:
		case x.committed:
			took = append(took, x.ended-x.due)
		default:
			took, failed = append(took, math.MaxInt64), failed+1
		}
	}
	slices.Sort(took)
	return took[len(took)*99/100], failed
}

func (l *office) wantWell(t *testing.T, from time.Duration, except *Client, limit time.Duration) {
	t.Helper()
	p99, failed := l.p99(from, except)
	if p99 > limit || failed > 0 {
		t.Errorf("of those due at %v, %d did not commit, and the p99 was %v", from, failed, p99)
	}
}

func TestAStalledClientJamsNobody(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for _, clients := range []int{4, 16} {
		l := newOffice(clients)
		l.offer(0.7, time.Second/4)
		stalled := l.Clients[0]
		l.Pause(&stalled.Process, 5*time.Second)
		l.offer(0.7, 5*time.Second)
		resumed := l.Now
		l.offer(0.7, 3200*time.Millisecond)
		for second := range time.Duration(3) {
			l.wantWell(t, resumed+second*time.Second, stalled, 150*time.Millisecond)
		}
		l.wantWell(t, resumed+2*time.Second, nil, 100*time.Millisecond)
	}
}

func TestASurgeCommitsNearlyThePeakAndEndsWithItsCause(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for _, tc := range []struct {
		clients int
		load    float64
	}{{4, 2}, {16, 3}} {
		const length = 4 * time.Second
		l := newOffice(tc.clients)
		l.offer(0.7, time.Second/4)
		l.offer(tc.load, length)
		over, committed := l.Now, 0
		for _, x := range l.remittances {
			if x.committed && x.ended > over-length {
				committed++
			}
		}
		share := float64(committed) / length.Seconds() / officePeak
		if share < 0.9 {
			t.Errorf("%+v: %.2f of the peak committed", tc, share)
		}
		l.offer(0.7, 3200*time.Millisecond)
		l.wantWell(t, over+2*time.Second, nil, 100*time.Millisecond)
	}
}
