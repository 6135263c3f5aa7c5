//go:build unix && !race

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// A sale has buyers who all come within a second, for items that take three to serve them. Each tries again as soon as it hears
// of a timeout. Ordinary orders use the same tables and clients, and none of the items.
type sale struct {
	*bed
	saleShape
	lastSale  map[keyspace.Key]time.Duration // by item
	sold      map[keyspace.Key]int
	timeouts  int
	latest    time.Duration // from a timeout until its caller heard of it
}

type saleShape struct {
	items       int
	skewed      bool
	patience    time.Duration
	byDeadline  bool
	byBegin     bool
	buyer       func(shop, rows, item holder.Request) steps
}

const (
	stockTable, shopTable = 0, 1

	buyersPerItem = 3 * feesPerSecond
)

func (s *sale) shop(n int64) holder.Request {
	return holder.Request{Table: shopTable, Mode: keyspace.Shared, Keys: []keyspace.Key{keyspace.Int(n)}}
}

func (s *sale) order() steps { return steps{{s.shop(s.Rand.Int64N(100))}, {s.ownRows()}} }

func (s *sale) buy() {
	n := s.Rand.IntN(s.items)
	if s.skewed {
		n = s.Rand.IntN(1 + n)
	}
	item := writes(stockTable, 1, func() int64 { return int64(-1 - n) })
	s.attempt(s.anyClient(), s.buyer(s.shop(0), writes(stockTable, 1, s.Rand.Int64), item), item.Keys[0], nil)
}

func (s *sale) attempt(client *Client, all steps, item keyspace.Key, earlier *txn) {
	t := s.begin(client)
	if t.MayYield, t.Persistent = !s.byBegin, !s.byBegin; earlier != nil {
		t.Retry(&earlier.Txn)
	}
	s.takeSteps(t, all, s.Now+s.patience, func(err error) {
		release, failed := new(holder.Call), s.Now
		release.SetRelease()
		t.start(release, nil, func(error) {
			switch {
			case err == nil:
				s.sold[item]++
				s.lastSale[item] = failed
			case errors.Is(err, holder.ErrWithdrawn):
				pause := release.Pause
				if s.byDeadline && !s.byBegin {
					pause = min(pause, 250*time.Millisecond) // as in Run
				}
				s.timeouts, s.latest = s.timeouts+1, max(s.latest, s.Now+pause-failed)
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
	}
	t.start(c, invalid, func(err error) {
		switch {
		case err != nil:
			then(err)
		case len(left) == 1:
			s.After(commitTakes, func() { then(nil) })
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

func TestAFlashSaleSparesOtherOrders(t *testing.T) {
	t.Parallel()
	const usual = 300 * time.Millisecond
	for name, shape := range map[string]saleShape{
		"item last":       {items: 12, patience: usual, buyer: itemLast},
		"no timeout":       {items: 12, patience: 100*usual, buyer: itemLast},
		"item first":      {items: 12, patience: usual, buyer: itemFirst},
		"item alone":      {items: 12, patience: usual, buyer: itemAlone},
		"no shared row":   {items: 12, patience: usual, buyer: withoutShop},
		"one call":        {items: 12, patience: usual, buyer: inOneCall},
		"one item":        {items: 1, patience: usual / 30, buyer: itemLast},
		"skewed items":    {items: 12, skewed: true, patience: usual, buyer: itemLast},
		"a short timeout": {items: 12, patience: usual / 10, buyer: itemLast},
		"by Begin":        {items: 12, patience: usual, byBegin: true, buyer: itemLast},
		"deadlines":       {items: 12, patience: usual, byDeadline: true, buyer: itemLast},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "item last" {
				suite.Long(t)
			}
			t.Parallel()
			s := &sale{bed: newFeeBed(), saleShape: shape, lastSale: map[keyspace.Key]time.Duration{}, sold: map[keyspace.Key]int{}}
			for _, n := range s.Nodes {
				n.Cost = 3 * time.Microsecond
			}
			orders := &runner{bed: s.bed, draw: s.order}
			orders.arrive(2000)
			s.run(time.Second)
			calm, opened := orders.quantile(0.99), s.Now
			orders.forget()
			buyers := s.items * buyersPerItem
			for range buyers {
				s.After(s.Between(0, time.Second), s.buy)
			}
			var ps []time.Duration
			for range 20 {
			s.run(time.Second/2)
			ps = append(ps, orders.quantile(0.99).Round(100*time.Microsecond))
			orders.waits=nil
			}
			var rates []int
			for k, n := range s.sold { buyers -= n; rates = append(rates, int(float64(n)/(s.lastSale[k]-opened).Seconds())) }
			t.Log(calm, ps, "\n", orders.failed, "left", buyers, "timeouts", s.timeouts, s.latest, rates)
		})
	}
}
