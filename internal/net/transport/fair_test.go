package transport

import (
	"testing"
	"time"
)

// A turnRig gives turns to connections whose turns each take a fixed time, by a clock of its own.
type turnRig struct {
	callers Share
	now     time.Duration
	conns   map[*Share]*turnConn
}

type turnConn struct {
	Share
	cost, rest          time.Duration // of one turn, and from its end until it wants the next
	wants, used, waited time.Duration // since when; in all; the longest for a turn
}

func (r *turnRig) add(caller *Share, count int, cost, rest time.Duration) (c *turnConn) {
	caller.parent = &r.callers
	if r.conns == nil {
		r.conns = map[*Share]*turnConn{}
	}
	for range count {
		c = &turnConn{Share: Share{reader: new(reader), parent: caller}, cost: cost, rest: rest}
		r.conns[&c.Share] = c
		c.join()
	}
	return c
}

// run needs some connection that never rests. Waits count only after the first quarter, when all have had a turn.
func (r *turnRig) run(length time.Duration) {
	var resting []*turnConn
	for r.now < length {
		c := r.conns[r.callers.next()]
		if c.wants > length/4 {
			c.waited = max(c.waited, r.now-c.wants)
		}
		r.now, c.used = r.now+c.cost, c.used+c.cost
		c.charge(c.cost)
		c.wants, resting = r.now+c.rest, append(resting, c)
		still := resting[:0]
		for _, c := range resting {
			if c.wants <= r.now {
				c.join()
			} else {
				still = append(still, c)
			}
		}
		resting = still
	}
}

func TestAFloodDelaysAThinConnectionByAFewTurns(t *testing.T) {
	for _, sameCaller := range []bool{false, true} {
		r, flooder, other := new(turnRig), new(Share), new(Share)
		if sameCaller {
			other = flooder
		}
		r.add(flooder, 1000, time.Millisecond, 0)
		thin := r.add(other, 1, 10*time.Microsecond, 200*time.Millisecond)
		r.run(20 * time.Second)
		if thin.waited > 3*time.Millisecond {
			t.Errorf("with the flood's certificate: %t; it waited for %v", sameCaller, thin.waited)
		}
	}
}

func TestCallersThatWantMoreGetEqualTime(t *testing.T) {
	r := new(turnRig)
	r.add(new(Share), 1000, 5*time.Millisecond, 0)
	single := r.add(new(Share), 1, 100*time.Microsecond, 0)
	r.run(10 * time.Second)
	if single.used < 4900*time.Millisecond || single.used > 5100*time.Millisecond {
		t.Errorf("one cheap connection had %v of 10 s, beside a thousand costly ones", single.used)
	}
}

// By time alone it would wait until each of the others had had as much, which takes two seconds.
func TestAConnectionThatHasHadMuchStillGetsItsTurn(t *testing.T) {
	r, caller := new(turnRig), new(Share)
	r.add(caller, 200, 100*time.Microsecond, 0)
	costly := r.add(caller, 1, 10*time.Millisecond, 0)
	r.run(10 * time.Second)
	if costly.waited == 0 || costly.waited > 60*time.Millisecond {
		t.Errorf("it waited for %v", costly.waited)
	}
}
