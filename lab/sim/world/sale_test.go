//go:build unix && !race

package world

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// A sale has buyers who all come within a second, for items that take three to serve them. Each tries again as soon as it hears
// of a timeout. Ordinary orders use the same tables and clients, and none of the items.
type sale struct {
	*bed
	saleShape
	lastSale              map[keyspace.Key]time.Duration // by item
	sold                  map[keyspace.Key]int
	timeouts, unexplained int // the second had no blocker
	lostAfterGrant        int // timeouts of a call that only repeats the step before it
	opened, longestPause  time.Duration
}

type saleShape struct {
	items      int
	skewed     bool
	patience   time.Duration
	byDeadline bool
	byBegin    bool
	repeats    bool  // a call that has timed out is made again in the same transaction, so no release can pause
	sharded    bool  // the stock is in a sharded table
	merchants  int64 // if not zero, the other row of an order or a buyer is one of so many
	buyer      func(shop, rows, item holder.Request) steps
}

const (
	stockTable, shopTable = 0, 1

	buyersPerItem = 3 * feesPerSecond
)

func (s *sale) shop(n int64) holder.Request {
	return holder.Request{Table: shopTable, Mode: keyspace.Shared, Keys: []keyspace.Key{keyspace.Int(n)}}
}

func (s *sale) stock(n int, key func() int64) holder.Request {
	if s.sharded {
		return writes(keyspace.Sharded(stockTable), n, key)
	}
	return writes(stockTable, n, key)
}

func (s *sale) rows(most int) holder.Request {
	if s.merchants > 0 {
		return s.stock(1, func() int64 { return s.Rand.Int64N(s.merchants) })
	}
	return s.stock(1+s.Rand.IntN(most), s.Rand.Int64)
}

func (s *sale) order() steps { return steps{{s.shop(s.Rand.Int64N(100))}, {s.rows(29)}} }

func (s *sale) buy() {
	n := s.Rand.IntN(s.items)
	if s.skewed {
		n = s.Rand.IntN(1 + n)
	}
	item := s.stock(1, func() int64 { return int64(-1 - n) })
	s.attempt(s.anyClient(), s.buyer(s.shop(0), s.rows(1), item), item.Keys[0], nil)
}

func (s *sale) attempt(client *Client, all steps, item keyspace.Key, earlier *txn) {
	t := s.begin(client)
	if t.MayYield, t.Persistent = !s.byBegin, !s.byBegin; earlier != nil {
		t.Retry(&earlier.Txn)
	}
	s.takeSteps(t, all, s.Now+s.patience, func(err error) {
		release, ended := new(holder.Call), s.Now
		release.SetRelease()
		t.start(release, nil, func(error) {
			switch {
			case err == nil:
				s.sold[item]++
				s.lastSale[item] = ended
			case errors.Is(err, holder.ErrWithdrawn):
				pause := release.Pause
				if s.byDeadline && !s.byBegin {
					pause = min(pause, 250*time.Millisecond) // as in Run
				}
				s.timeouts, s.longestPause = s.timeouts+1, max(s.longestPause, pause)
				s.After(pause, func() { s.attempt(client, all, item, nil) })
			default:
				s.attempt(client, all, item, t)
			}
		})
	})
}

func (s *sale) takeSteps(t *txn, left steps, deadline time.Duration, then func(error)) {
	c := new(holder.Call)
	invalid, patience := c.SetLockAll(64, left[0]), s.patience
	if s.byDeadline {
		patience = max(deadline-s.Now, time.Microsecond)
		c.Deadline = t.client.Clock().Add(patience)
	} else {
		c.Timeout = patience
	}
	t.start(c, invalid, func(err error) {
		if errors.Is(err, holder.ErrWithdrawn) && c.StoppedBy == nil {
			s.unexplained++
		}
		switch {
		case s.repeats && errors.Is(err, holder.ErrWithdrawn):
			s.takeSteps(t, left, deadline, then)
		case err != nil:
			then(err)
		case len(left) == 1:
			s.After(commitTakes, func() { then(nil) })
		case reflect.DeepEqual(left[0], left[1]):
			s.takeSteps(t, left[1:], deadline, func(err error) {
				if errors.Is(err, holder.ErrWithdrawn) {
					s.lostAfterGrant++
				}
				then(err)
			})
		default:
			s.takeSteps(t, left[1:], deadline, then)
		}
	})
	t.timeOut(c, patience)
}

func itemLast(shop, rows, item holder.Request) steps  { return steps{{shop}, {rows}, {item}} }
func itemFirst(shop, rows, item holder.Request) steps { return steps{{item}, {shop}, {rows}} }
func itemAlone(_, _, item holder.Request) steps       { return steps{{item}} }
func withoutShop(_, rows, item holder.Request) steps  { return steps{{rows}, {item}} }
func inOneCall(shop, rows, item holder.Request) steps { return steps{{shop, rows, item}} }

func newSale(shape saleShape) *sale {
	return &sale{bed: newFeeBed(), saleShape: shape, lastSale: map[keyspace.Key]time.Duration{}, sold: map[keyspace.Key]int{}}
}

// runSale returns once all buyers should have finished. A message costs an owner so much that it cannot carry unchecked retries.
func runSale(shape saleShape) (s *sale, orders *runner, calm time.Duration) {
	s = newSale(shape)
	for _, n := range s.Nodes {
		if n.Cost = 6 * time.Microsecond; shape.merchants > 0 {
			n.Cost /= 2 // buyers then yield, which doubles the messages of even a patient one
		}
	}
	orders = &runner{bed: s.bed, draw: s.order}
	orders.arrive(1000)
	s.run(time.Second)
	calm, s.opened = orders.quantile(0.99), s.Now
	orders.forget()
	for range s.items * buyersPerItem {
		s.After(s.Between(0, time.Second), s.buy)
	}
	for s.total() < s.items*buyersPerItem && s.Now < s.opened+10*time.Second {
		s.run(100 * time.Millisecond)
	}
	return s, orders, calm
}

func (s *sale) total() (sold int) {
	for _, n := range s.sold {
		sold += n
	}
	return sold
}

// rate returns how many of an item were sold a second, until the last.
func (s *sale) rate(item int) float64 {
	k := keyspace.Int(int64(-1 - item))
	return float64(s.sold[k]) / (s.lastSale[k] - s.opened).Seconds()
}

func TestAFlashSaleSparesOtherOrders(t *testing.T) {
	t.Parallel()
	const usual = 200 * time.Millisecond
	for name, shape := range map[string]saleShape{
		"item last":           {items: 6, patience: usual, buyer: itemLast},
		"item first":          {items: 6, patience: usual / 2, buyer: itemFirst},
		"item alone":          {items: 6, patience: usual / 4, buyer: itemAlone},
		"no shared row":       {items: 6, patience: usual, buyer: withoutShop},
		"one call":            {items: 6, patience: usual, buyer: inOneCall},
		"one item":            {items: 1, patience: usual / 10, buyer: itemLast},
		"skewed items":        {items: 6, patience: usual, buyer: itemLast, skewed: true},
		"a short timeout":     {items: 6, patience: usual / 5, buyer: itemLast},
		"merchants":           {items: 6, patience: usual, buyer: itemLast, merchants: 5000},
		"merchants, one call": {items: 6, patience: usual, buyer: inOneCall, merchants: 5000},
		"sharded":             {items: 6, patience: usual, buyer: itemLast, sharded: true},
		"by Begin":            {items: 6, patience: usual, buyer: itemLast, byBegin: true},
		"repeated calls":      {items: 6, patience: usual, buyer: itemLast, repeats: true},
		"deadlines":           {items: 6, patience: usual, buyer: itemLast, byDeadline: true},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "item last" {
				suite.Long(t)
			}
			t.Parallel()
			s, orders, calm := runSale(shape)
			if p99 := orders.quantile(0.99); p99 > 3*calm || orders.failed > 0 {
				t.Errorf("%d orders failed; their p99 was %v, and is %v", orders.failed, calm, p99)
			}
			if s.total() < s.items*buyersPerItem {
				t.Errorf("only %d buyers have finished", s.total())
			}
			shape.patience = time.Hour
			patient, _, _ := runSale(shape)
			for item := range s.items {
				if rate, most := s.rate(item), patient.rate(item); rate < 0.9*most && patient.sold[keyspace.Int(int64(-1-item))] > 2*feesPerSecond {
					t.Errorf("item %d was sold %.0f times a second, and %.0f times to buyers without a timeout", item, rate, most)
				}
			}
		})
	}
}

func TestAFlashSaleUnderShortDeadlinesSparesOtherOrders(t *testing.T) {
	t.Parallel()
	_, orders, calm := runSale(saleShape{items: 6, patience: 30 * time.Millisecond, buyer: itemLast, byDeadline: true})
	if p99 := orders.quantile(0.99); p99 > 3*calm {
		t.Errorf("the orders' p99 was %v, and is %v", calm, p99)
	}
}

func TestCallsThatAreRepeatedInOneTransactionSpareOtherOrders(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	s, orders, calm := runSale(saleShape{items: 6, patience: 40 * time.Millisecond, buyer: itemLast, repeats: true})
	if p99 := orders.quantile(0.99); p99 > 3*calm || s.total() < s.items*buyersPerItem {
		t.Errorf("the orders' p99 was %v, and is %v; %d buyers have finished", calm, p99, s.total())
	}
}

// The buyers' calls wait in their clients. Neither a call in another mode, nor one of the item's holder, has any reason to.
func TestARushHoldsUpNoCallThatNeedNotWait(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	const patience, checks = 30 * time.Millisecond, 1000
	twice := func(shop, rows, item holder.Request) steps {
		item.Mode = keyspace.NoKeyUpdate
		return steps{{shop}, {rows}, {item}, {item}}
	}
	s := newSale(saleShape{items: 6, patience: patience, buyer: twice})
	for _, n := range s.Nodes {
		n.Cost = 6 * time.Microsecond
	}
	for range s.items * buyersPerItem {
		s.After(s.Between(0, time.Second), s.buy)
	}
	failed := 0
	check := holder.Request{Table: stockTable, Mode: keyspace.KeyShare, Keys: []keyspace.Key{keyspace.Int(-1)}}
	for range checks {
		s.After(s.Between(0, 2*time.Second), func() {
			x := s.begin(s.anyClient())
			s.takeSteps(x, steps{{s.shop(1)}, {check}}, 0, func(err error) {
				if x.release(); err != nil {
					failed++
				}
			})
		})
	}
	if s.run(2500 * time.Millisecond); failed > checks/100 || s.lostAfterGrant > 0 {
		t.Errorf("%d of %d checks of a foreign key have timed out, and %d calls of an item's holder", failed, checks, s.lostAfterGrant)
	}
}

func TestFewTimeoutsBringNoPause(t *testing.T) {
	t.Parallel()
	s, _, _ := runSale(saleShape{items: 1, patience: time.Second, buyer: itemLast})
	if s.timeouts < 300 || s.longestPause > 0 {
		t.Errorf("of %d callers that timed out, one paused for %v", s.timeouts, s.longestPause)
	}
}

// Half of the callers wait alone for a key, and so retry at once. The others share a queue that has stopped.
func TestFewCallersPauseOnlyBriefly(t *testing.T) {
	t.Parallel()
	const callers = 100
	s := newSale(saleShape{patience: 2 * time.Millisecond})
	for key := range callers/2 + 1 {
		s.begin(s.anyClient()).lock(stockTable, keyspace.Exclusive, key, func(error) {})
	}
	s.run(100 * time.Millisecond)
	s.begin(s.anyClient()).lock(stockTable, keyspace.Exclusive, 0, func(error) {}) // keeps the shared queue from ending
	for n := range int64(callers) {
		item := s.stock(1, func() int64 { return max(n+1-callers/2, 0) })
		s.attempt(s.anyClient(), steps{{item}}, item.Keys[0], nil)
	}
	if s.run(time.Second); s.longestPause == 0 || s.longestPause > callers*time.Millisecond {
		t.Errorf("after %d timeouts of %d callers, the longest pause was %v", s.timeouts, callers, s.longestPause)
	}
	if s.unexplained > 0 {
		t.Errorf("%d timeouts named no blocker", s.unexplained)
	}
}

// The last of a long queue holds a row that the next buyer will want once it has the item. Neither may yield.
func TestACycleThroughATailEndsAtOnce(t *testing.T) {
	t.Parallel()
	d := newFeeBed()
	payments := &runner{bed: d, draw: func() steps { return rowsThenFee(d.ownRows()) }, mayNotYield: true}
	payments.addCallers(1000)
	d.run(time.Second)
	for _, table := range []int{0, 1} {
		first, last := d.begin(d.anyClient()), d.begin(d.anyClient())
		var closed, ended time.Duration
		end := func(err error) {
			if errors.Is(err, deadlock.Err) {
				ended = d.Now
			}
			first.release()
			last.release()
		}
		first.lock(0, keyspace.Exclusive, -2, func(error) {
			first.lock(0, keyspace.Exclusive, -1, func(error) {
				closed = d.Now
				first.lock(table, keyspace.Exclusive, -3, end)
			})
		})
		d.run(2 * time.Second)
		last.lock(table, keyspace.Exclusive, -3, func(error) { last.lock(0, keyspace.Exclusive, -1, end) })
		if d.run(2 * time.Second); ended == 0 || ended-closed > wire.LongAfter/4 {
			t.Errorf("with the row in table %d, the cycle closed at %v and ended at %v", table, closed, ended)
		}
	}
}

// The item's owner does not hear that its holder waits elsewhere, so only the time shows that the queue has stopped.
func TestACycleThroughATailEndsThoughItsHolderSeemsToRun(t *testing.T) {
	t.Parallel()
	d := newFeeBed()
	apart := d.AddClient(holder.DefaultLease)
	d.run(time.Second)
	first, last := d.begin(apart), d.begin(d.Clients[0])
	payments := &runner{bed: d, draw: func() steps { return rowsThenFee(d.ownRows()) }, mayNotYield: true}
	payments.addCallers(1000)
	d.run(time.Second)
	var closed, ended time.Duration
	first.lock(0, keyspace.Exclusive, -2, func(error) {
		first.lock(0, keyspace.Exclusive, -1, func(error) {
			closed = d.Now
			d.Deafen(first.client.Host, d.etcd.shards[0].owner.node.Host, 4*wire.LongAfter)
			first.lock(1, keyspace.Exclusive, -3, ignore)
		})
	})
	d.run(2 * time.Second)
	last.lock(1, keyspace.Exclusive, -3, func(error) {
		last.lock(0, keyspace.Exclusive, -1, func(err error) {
			if errors.Is(err, deadlock.Err) {
				ended = d.Now
			}
		})
	})
	if d.run(2 * time.Second); ended == 0 || ended-closed > 2*wire.LongAfter {
		t.Errorf("the cycle closed at %v and ended at %v", closed, ended)
	}
}

func TestATailHasNoEdgesWhileItsQueueMoves(t *testing.T) {
	t.Parallel()
	d := newFeeBed()
	payments := &runner{bed: d, draw: func() steps { return rowsThenFee(d.ownRows()) }}
	payments.addCallers(2)
	d.run(time.Second)
	before := d.bytes
	for range 5000 {
		d.After(d.Between(0, 100*time.Millisecond), func() { payments.transact(func() {}) })
	}
	if d.run(500 * time.Millisecond); d.bytes-before > 100_000 {
		t.Errorf("the searchers were sent %d bytes", d.bytes-before)
	}
}
