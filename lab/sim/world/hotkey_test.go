//go:build unix && !race

package world

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// A runner does what Run does for a stream of transactions, each under a deadline. A step is one call.
type runner struct {
	*bed
	draw            func() [][]holder.Request
	deadline, think time.Duration
	mayNotYield     bool

	waits          []time.Duration // of those that committed, until they had
	failed, yields int
	inVain         int // those of the failed that had been granted all their locks
}

const commitTakes = 2 * time.Millisecond

func (r *runner) transact(then func()) {
	client, steps, began := r.anyClient(), r.draw(), r.Now
	deadline := began + cmp.Or(r.deadline, 5*time.Second)
	var attempt func(earlier *txn)
	attempt = func(earlier *txn) {
		t := r.begin(client)
		if t.MayYield = !r.mayNotYield; earlier != nil {
			t.Retry(&earlier.Txn)
		}
		r.takeSteps(t, steps, deadline, func(err error) {
			switch t.release(); {
			case r.Now >= deadline:
				if r.failed++; err == nil {
					r.inVain++
				}
				then()
			case err == nil:
				r.waits = append(r.waits, r.Now-began)
				then()
			case errors.Is(err, holder.ErrYield):
				r.yields++
				attempt(t)
			default:
				r.After(r.Between(0, 5*time.Millisecond), func() { attempt(t) })
			}
		})
	}
	attempt(nil)
}

func (r *runner) takeSteps(t *txn, steps [][]holder.Request, deadline time.Duration, then func(error)) {
	c := new(holder.Call)
	invalid := c.SetLockAll(64, steps[0])
	c.Deadline = t.client.Clock().Add(deadline - r.Now)
	t.start(c, invalid, func(err error) {
		switch {
		case err != nil:
			then(err)
		case len(steps) == 1:
			r.After(commitTakes, func() { then(nil) })
		default:
			r.After(r.think, func() { r.takeSteps(t, steps[1:], deadline, then) })
		}
	})
	t.timeOut(c, max(deadline-r.Now, time.Microsecond))
}

func (r *runner) arrive(rate float64) {
	r.transact(func() {})
	r.After(time.Duration(r.Rand.ExpFloat64()/rate*1e9), func() { r.arrive(rate) })
}

func (r *runner) addCallers(n int) {
	var again func()
	again = func() { r.transact(again) }
	for range n {
		r.After(r.Between(0, 10*time.Millisecond), again)
	}
}

func (r *runner) forget() { r.waits, r.failed, r.yields, r.inVain = nil, 0, 0, 0 }

func (r *runner) quantile(q float64) time.Duration {
	if slices.Sort(r.waits); len(r.waits) == 0 {
		return math.MaxInt64
	}
	return r.waits[int(q*float64(len(r.waits)-1))]
}

// The fee account carries one payment in each commit and round trip, and the round trips have jitter.
const feeRoundTrip, feesPerSecond = 400 * time.Microsecond, 400

func newFeeBed() *bed {
	d := newBed(1, feeRoundTrip)
	d.Jitter = feeRoundTrip / 4
	return d
}

func writes(table keyspace.Table, n int, key func() int64) holder.Request {
	r := holder.Request{Table: table, Mode: keyspace.Exclusive}
	for range n {
		r.Keys = append(r.Keys, keyspace.Int(key()))
	}
	return r
}

func fee(table keyspace.Table) holder.Request { return writes(table, 1, func() int64 { return -1 }) }

// The rows that both payments and bystanders lock.
func (d *bed) ownRows() holder.Request { return writes(0, 1+d.Rand.IntN(29), d.Rand.Int64) }

func (d *bed) daytimeRows() holder.Request {
	return writes(0, 1+d.Rand.IntN(29), func() int64 { return int64(math.Pow(1+d.Rand.Float64()*630, 2.5)) })
}

func (d *bed) oneOfManyMerchants() holder.Request {
	return writes(0, 1, func() int64 { return d.Rand.Int64N(1 + d.Rand.Int64N(1000)) })
}

func (d *bed) oneOfFewMerchants() holder.Request {
	return writes(0, 1, func() int64 { return d.Rand.Int64N(25) })
}

type steps = [][]holder.Request

func rowsThenFee(rows holder.Request) steps     { return steps{{rows}, {fee(0)}} }
func feeInOtherTable(rows holder.Request) steps { return steps{{rows}, {fee(1)}} }
func rowsWithFee(rows holder.Request) steps     { return steps{{rows, fee(0)}} }
func acrossTwoTables(rows holder.Request) steps { return steps{{rows, fee(1)}} }

func inEitherOrder(rows holder.Request) steps {
	if len(rows.Keys)%2 == 0 {
		return steps{{fee(0)}, {rows}}
	}
	return rowsThenFee(rows)
}

func TestAHotKeyCostsBystandersNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rows        func(*bed) holder.Request
		payment     func(rows holder.Request) steps
		mayNotYield bool
	}{
		"own rows":                           {rows: (*bed).ownRows, payment: rowsThenFee},
		"own rows, no yields":                {rows: (*bed).ownRows, payment: rowsThenFee, mayNotYield: true},
		"own rows, no yields, either order":  {rows: (*bed).ownRows, payment: inEitherOrder, mayNotYield: true},
		"own rows, no yields, another table": {rows: (*bed).ownRows, payment: feeInOtherTable, mayNotYield: true},
		"daytime rows":                       {rows: (*bed).daytimeRows, payment: rowsThenFee},
		"daytime rows, either order":         {rows: (*bed).daytimeRows, payment: inEitherOrder},
		"daytime rows, one call":             {rows: (*bed).daytimeRows, payment: rowsWithFee},
		"merchants":                          {rows: (*bed).oneOfManyMerchants, payment: rowsThenFee},
		"merchants, another table":           {rows: (*bed).oneOfManyMerchants, payment: feeInOtherTable},
		"merchants, one call for two tables": {rows: (*bed).oneOfManyMerchants, payment: acrossTwoTables},
		"few merchants, one call":            {rows: (*bed).oneOfFewMerchants, payment: rowsWithFee},
	} {
		for _, load := range []float64{1.2, 10} {
			t.Run(fmt.Sprintf("%s/%v times", name, load), func(t *testing.T) {
				if name != "merchants" {
					suite.Long(t)
				}
				t.Parallel()
				d := newFeeBed()
				others := &runner{bed: d, draw: func() steps { return steps{{c.rows(d)}} }}
				payments := &runner{bed: d, draw: func() steps { return c.payment(c.rows(d)) }, deadline: 2 * time.Second, mayNotYield: c.mayNotYield}
				others.arrive(1000)
				payments.arrive(feesPerSecond / 2)
				d.run(2 * time.Second)
				calm := others.quantile(0.99)
				payments.arrive((load - 0.5) * feesPerSecond)
				d.run(time.Second)
				others.waits = nil
				payments.forget()
				d.run(3 * time.Second)
				if p99 := others.quantile(0.99); p99 > 2*calm || others.failed > 0 || len(others.waits) < 2700 {
					t.Errorf("of about 3,000 bystanders %d were served and %d failed; their p99 was %v, and is %v", len(others.waits), others.failed, calm, p99)
				}
				if carried := len(payments.waits) / 3; carried < 0.9*feesPerSecond {
					t.Errorf("the key carried %d a second", carried)
				}
			})
		}
	}
}

// All yield, since others want their merchants. Each redoes its work when it is called back, and the key must not stand idle meanwhile.
func TestThoseWhoYieldToALongQueueKeepTheirTurns(t *testing.T) {
	t.Parallel()
	for _, think := range []time.Duration{0, 10 * time.Millisecond, 40 * time.Millisecond} {
		t.Run(think.String(), func(t *testing.T) {
			t.Parallel()
			const callers, round = 400, 400 * time.Second / feesPerSecond
			d := newFeeBed()
			merchant := func() holder.Request { return writes(0, 1, func() int64 { return d.Rand.Int64N(300) }) }
			(&runner{bed: d, draw: func() steps { return steps{{merchant()}} }}).arrive(2000)
			payments := &runner{bed: d, draw: func() steps { return rowsThenFee(merchant()) }, think: think}
			payments.addCallers(callers)
			d.run(2 * time.Second)
			payments.forget()
			d.run(3 * time.Second)
			done := len(payments.waits)
			if done/3 < 0.9*feesPerSecond || payments.failed > 0 || payments.quantile(1) > 2*round {
				t.Errorf("%d a second committed, the slowest in %v, and %d failed", done/3, payments.quantile(1), payments.failed)
			}
			if payments.yields < done/2 || payments.yields > done*5/4 {
				t.Errorf("%d payments yielded %d times", done, payments.yields)
			}
		})
	}
}

// Three slow holders use up its yields, before it comes to a queue of a second.
func TestAPaymentThatHasYieldedThreeTimesDoesNotKeepItsRowsInALongQueue(t *testing.T) {
	t.Parallel()
	d := newFeeBed()
	merchant := func() holder.Request { return writes(0, 1, func() int64 { return d.Rand.Int64N(300) }) }
	others := &runner{bed: d, draw: func() steps { return steps{{merchant()}} }}
	payments := &runner{bed: d, draw: func() steps { return rowsThenFee(d.ownRows()) }}
	unlucky := &runner{bed: d, draw: func() steps { return steps{{merchant()}, {fee(1)}, {fee(2)}, {fee(3)}, {fee(0)}} }}
	others.arrive(6000)
	payments.addCallers(feesPerSecond)
	for table := 1; table <= 3; table++ {
		slow := d.begin(d.anyClient())
		slow.lock(table, keyspace.Exclusive, -1, func(error) { d.After(time.Duration(table)*300*time.Millisecond, slow.release) })
	}
	d.run(100 * time.Millisecond)
	unlucky.transact(func() {})
	d.run(2200 * time.Millisecond)
	if unlucky.yields < 3 || len(unlucky.waits) != 1 || others.quantile(1) > 200*time.Millisecond {
		t.Errorf("it yielded %d times, and committed after %v; the slowest bystander took %v", unlucky.yields, unlucky.waits, others.quantile(1))
	}
}

func TestAHotKeyGoesToCallersThatHaveTimeToUseIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		callers  int
		deadline time.Duration
		payment  func(rows holder.Request) steps
	}{
		"one call":         {1000, 250 * time.Millisecond, rowsWithFee},
		"two calls":        {1000, 250 * time.Millisecond, rowsThenFee},
		"either order":     {1000, 250 * time.Millisecond, inEitherOrder},
		"two tables":       {1000, 250 * time.Millisecond, acrossTwoTables},
		"a short deadline": {25, 50 * time.Millisecond, rowsThenFee},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newFeeBed()
			payments := &runner{bed: d, draw: func() steps { return c.payment(d.daytimeRows()) }, deadline: c.deadline}
			payments.addCallers(c.callers)
			d.run(time.Second)
			payments.forget()
			d.run(2 * time.Second)
			if commits := len(payments.waits) / 2; commits < 0.8*feesPerSecond {
				t.Errorf("%d a second committed in time", commits)
			}
		})
	}
}

// The oldest in an overloaded queue are always near their deadlines, so any stall between a turn and its commit would waste that turn.
func TestAHotKeyAtAStallingOwnerIsSeldomGrantedTooLate(t *testing.T) {
	t.Parallel()
	d := newDay(1, 5*time.Millisecond)
	d.slowFailovers()
	d.steal(0, 40*time.Millisecond)
	payments := &runner{bed: d.bed, draw: func() steps { return steps{{fee(0)}} }}
	payments.arrive(200)
	d.run(15 * time.Second)
	payments.forget()
	if d.run(20 * time.Second); payments.inVain > len(payments.waits)/200 {
		t.Errorf("%d committed in time, and %d were granted in vain", len(payments.waits), payments.inVain)
	}
}

// A settlement holds every tenth key for 3 s. Skewed transactions that may not yield pile up behind it, some holding keys of their own.
func TestAPileDrainsAtThePaceOfItsHottestKeyAndOthersDoNotNotice(t *testing.T) {
	t.Parallel()
	inOneTable := func() *ledger {
		l := newLedger("skewed", feeRoundTrip)
		l.draw = func() []statement {
			all := l.skewed()
			for i := range all {
				all[i].table = 0
			}
			return all
		}
		return l
	}
	busy := inOneTable()
	busy.addCallers(100)
	busy.run(time.Second)
	busy.hotUses = 0
	busy.run(2 * time.Second)

	l := inOneTable()
	others := &ledger{bed: l.bed, draw: func() []statement { return []statement{{mode: keyspace.Exclusive, keys: l.ownRows().Keys}} }}
	settlement, rows := l.begin(l.Clients[0]), statement{mode: keyspace.Exclusive}
	for row := range int64(9000) {
		rows.keys = append(rows.keys, keyspace.Int(10*row+5))
	}
	settlement.run([]statement{rows}, func(err error) { must(0, err) })
	l.arrive(600)
	others.arrive(1000)
	_, calm := others.measure(3 * time.Second)
	settlement.release()
	l.done, l.hotUses = 0, 0
	if rate, p99 := others.measure(2 * time.Second); p99 > 2*calm || rate < 900 {
		t.Errorf("%.0f of 1,000 others a second were served; their p99 was %v, and is %v", rate, calm, p99)
	}
	if rate := l.done / 2; rate < 950 {
		t.Errorf("the pile was served at %d a second", rate)
	}
	// Transactions cannot be compared, since those in the pile have more of the hot keys.
	if l.hotUses < busy.hotUses*85/100 {
		t.Errorf("the hottest keys were used %d times by the pile, and %d times by 100 callers", l.hotUses, busy.hotUses)
	}
}
