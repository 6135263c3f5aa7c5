package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/workload"
)

// HotKey is the part of a Config for the workloads in which many want the same keys.
type HotKey struct {
	Fees       float64       `json:"fees,omitempty"`
	FeeCallers int           `json:"fee_callers,omitempty"`
	FeeCall    string        `json:"fee_call,omitempty"`
	FeeTable   int           `json:"fee_table,omitempty"`
	Merchants  int           `json:"merchants,omitempty"`
	OwnRows    bool          `json:"own_rows,omitempty"`
	Deadline   time.Duration `json:"deadline_ns,omitempty"`
	Candidates int           `json:"candidates,omitempty"`
	workload.Sale
	workload.Account
}

var payments = workload.Short{Rate: 2500, Tables: 1, MinTables: 1, MaxTables: 1, KeySkew: 0.6, Hold: 2 * time.Millisecond}

var unevenPayments = workload.Short{Rate: 2500, Tables: 1, MinTables: 1, MaxTables: 1, KeySkew: 0.6, Hold: 2 * time.Millisecond, HoldJitter: 3 * time.Millisecond}

var hotKeyPresets = []preset{
	{"fee", "Payments that lock rows of their own and then one account, at three times what it carries, then the same at half of that",
		"bystander_p99_us", payments, paymentDefaults(HotKey{Fees: 1200, OwnRows: true, Deadline: 5 * time.Second})},
	{"merchants", "The same, but they hold the row of a merchant, which payments without a fee want too",
		"bystander_p99_us", payments, paymentDefaults(HotKey{Fees: 1200, Merchants: 10_000, Deadline: 5 * time.Second})},
	{"deadlines", "A thousand callers for that account, each with a deadline of 250 ms, then the same with eight",
		"fees_per_s", payments, paymentDefaults(HotKey{FeeCallers: 1000, OwnRows: true, Deadline: 250 * time.Millisecond})},
	{"sale", "15,000 buyers who reach 12 items within 1.2 s, and retry at once after a lock timeout, then the same without them",
		"bystander_p99_us", payments, func(c *Config) {
			sale := workload.Sale{Items: 12, Rush: 1200 * time.Millisecond, Patience: 300 * time.Millisecond, Shops: 1000}
			paymentDefaults(HotKey{Fees: 12_500, OwnRows: true, Deadline: 12 * time.Second, Sale: sale})(c)
			c.Rate, c.Keys, c.Duration = 10_000, 8, 5*time.Second
		}},
	{"account", "One account with 5,000 credits, 100 checked debits and 50 reads a second, then the same with credits alone",
		"account_p99_us", unevenPayments, func(c *Config) {
			paymentDefaults(HotKey{OwnRows: true, Deadline: 10 * time.Second, Account: workload.Account{Credits: 5000, Debits: 100, Reads: 50}})(c)
			c.Keys = 3
		}},
	{"pile", "Skewed traffic that piles up behind a settlement of exact keys, scattered among its own", "pile_gone_s", workload.Skewed(3000),
		func(c *Config) {
			jamDefaults(c)
			c.Fault, c.Budget, c.StallFor = exactSettlement, exactRows, 8*time.Second
		}},
	{"jobs", "Workers that each take the oldest free job of a sharded table, by SKIP LOCKED", "txn_per_s",
		workload.Short{Callers: 64, Tables: 1, Hold: 5 * time.Millisecond}, func(c *Config) { c.Sharded, c.Candidates = true, 1000 }},
}

func paymentDefaults(h HotKey) func(*Config) {
	return func(c *Config) {
		c.HotKey = h
		c.FeeCall, c.ByBegin = string(workload.AfterRows), beginNone
	}
}

func (c Config) hasPayments() bool { return c.FeeCall != "" }

func (c *Config) hotKeyFlags(f *pflag.FlagSet) {
	if c.Candidates > 0 {
		f.IntVar(&c.Candidates, "candidates", c.Candidates, "how many of the oldest jobs a worker offers; it takes one, or --keys")
	}
	if !c.hasPayments() {
		return
	}
	f.Float64Var(&c.Fees, "fees", c.Fees, "payments a second that lock the fee account; --rate is those that do not")
	f.Float64Var(&c.Credits, "credits", c.Credits, "payments a second that lock it in mode Increment")
	f.Float64Var(&c.Debits, "debits", c.Debits, "likewise in NoKeyUpdate")
	f.Float64Var(&c.Reads, "reads", c.Reads, "likewise in Shared")
	f.IntVar(&c.FeeCallers, "fee-callers", c.FeeCallers, "instead of --fees, a closed loop of this many in each generator")
	f.StringVar(&c.FeeCall, "fee-call", c.FeeCall, fmt.Sprint("when they lock it, beside their rows: one of ", workload.FeeCalls))
	f.IntVar(&c.FeeTable, "fee-table", 0, "its table; the rows are in table 0")
	f.IntVar(&c.Merchants, "merchants", c.Merchants, "a payment's rows are one of this many merchants; with 0 they are daytime rows")
	f.BoolVar(&c.OwnRows, "own-rows", c.OwnRows, "nobody else wants the rows of those that pay a fee")
	f.DurationVar(&c.Deadline, "deadline", c.Deadline, "a payment fails unless it has committed by then")
	f.IntVar(&c.Items, "items", c.Items, "there are this many fee accounts, and a payment locks one")
	f.Float64Var(&c.ItemSkew, "item-skew", c.ItemSkew, "the Zipf skew of those")
	f.DurationVar(&c.Rush, "rush", c.Rush, "payments with a fee come only for this long; with 0, throughout")
	f.DurationVar(&c.Patience, "patience", c.Patience, "their lock timeout, after which they try again at once; with 0, none")
	f.BoolVar(&c.ByDeadline, "by-deadline", c.ByDeadline, "--patience is the deadline of each attempt instead")
	f.Int64Var(&c.Shops, "shops", c.Shops, "every payment first shares one of this many rows of another table; with few, the check of exclusion is slow")
	f.BoolVar(&c.OwnClients, "own-clients", c.OwnClients, "payments with a fee have half of the clients to themselves")
	f.StringVar(&c.ByBegin, "by-begin", c.ByBegin, "which payments run once by Begin, and not through Run: all or none")
}

func (c Config) validateHotKey() error {
	switch {
	case c.Workload == "jobs" && c.Candidates < 1:
		return errors.New("--candidates must be positive")
	case !c.hasPayments():
	case !slices.Contains(workload.FeeCalls, workload.FeeCall(c.FeeCall)):
		return fmt.Errorf("--fee-call must be one of %v", workload.FeeCalls)
	case min(c.Fees, c.Credits, c.Debits, c.Reads) < 0 || min(c.FeeCallers, c.FeeTable, c.Merchants) < 0 || c.Deadline <= 0 || c.Tables != 1:
		return errors.New("payments take a positive --deadline, --tables 1, and no negative rate or count")
	case c.Items < 0 || c.Items > workload.MostItems || c.ItemSkew < 0 || c.ItemSkew >= 1 || min(c.Rush, c.Patience) < 0:
		return fmt.Errorf("--items may be up to %d, --item-skew must be below 1, and neither they nor times can be negative", workload.MostItems)
	case c.OwnClients && c.Clients < 2:
		return errors.New("--own-clients needs two clients or more")
	}
	return nil
}

// hotKeyTraffic returns nil for any other workload.
func (c Config) hotKeyTraffic() workload.Workload {
	switch short := c.short(); {
	case c.hasPayments():
		return workload.Payments{Short: short, Fees: c.Fees, FeeCallers: c.FeeCallers, FeeCall: workload.FeeCall(c.FeeCall),
			FeeTable: c.FeeTable, Merchants: c.Merchants, OwnRows: c.OwnRows, Deadline: c.Deadline, Sale: c.Sale, Account: c.Account}
	case c.Candidates > 0:
		return workload.Jobs{Table: short.Table(0), Workers: c.Callers, Candidates: c.Candidates, Batch: cmp.Or(c.Keys, 1), Hold: c.Hold}
	}
	return nil
}

// calm offers the fee account half of what it carries. A closed loop keeps just enough callers to show what that is.
// A rush is left out, and so are debits and reads.
func (h HotKey) calm(hold time.Duration) HotKey {
	h.Debits, h.Reads = 0, 0
	if h.Rush > 0 {
		h.Fees, h.FeeCallers = 0, 0
	}
	const handOver = 500 * time.Microsecond
	h.Fees, h.FeeCallers = min(h.Fees, 0.5/(hold+handOver).Seconds()), min(h.FeeCallers, 8)
	return h
}

// accountFigures are the times from when a payment was due until it had all its locks. The headline is the worst p99.
func (r *Result) accountFigures(fs *figures) {
	worst := 0.0
	for _, class := range []workload.Class{workload.Credit, workload.Debit, workload.Read} {
		if t := r.tally(class); begun(t) > 0 {
			fs.add(string(class)+"_p50_us", t.Acquire.Micros(0.5))
			fs.add(string(class)+"_p99_us", t.Acquire.Micros(0.99))
			worst = max(worst, t.Acquire.Micros(0.99))
		}
	}
	if worst > 0 {
		fs.add("account_p99_us", worst)
	}
}

func (r *Result) feeFigures(fs *figures) {
	if fees := r.tally(workload.Fee); begun(fees) > 0 {
		if r.Config.Rush > 0 {
			fs.add("sale_s", fees.LastReleased.Seconds())
			fs.add("fees_per_s", float64(begun(fees)-fees.Acquire.Failed)/max(fees.LastReleased, r.Config.Rush).Seconds())
		} else {
			fs.add("fees_per_s", float64(fees.InTime)/r.Config.Duration.Seconds())
		}
		if r.Config.Patience > 0 {
			fs.add("timeouts_per_fee", float64(fees.Timeouts)/float64(begun(fees)))
		}
		fs.addCounts("fee", fees)
		fs.addCounts("bystander", r.tally(workload.Bystander))
	}
}

// exactRows is the size of the settlement of --fault settle. It has one key in every ten, so a twentieth of it lies among the skewed ones.
const exactRows = 2_000_000

// settleExactly works down towards the hottest keys, and gets to the skewed ones when the stall is to begin.
func (d *disturbance) settleExactly(ctx context.Context) error {
	txn := d.env.Clients[0].Begin(workload.Options{Class: workload.Settling})
	rows := workload.Settlement{Shape: workload.Scattered}
	take := func(ctx context.Context, from, downTo int64) (err error) {
		keys := make([]keyspace.Key, 1000)
		for first := from - 1000; first >= downTo && err == nil; first -= 1000 {
			for i := range keys {
				keys[i] = keyspace.Int(rows.Row(first+int64(i)) - workload.DaytimeKeys)
			}
			_, err = txn.Lock(ctx, d.short().Table(0), keyspace.Exclusive, keys)
		}
		return err
	}
	d.cause = func(ctx context.Context) error {
		err := take(ctx, exactRows/20, 0)
		d.sleepUntil(ctx, d.End)
		return errors.Join(err, txn.Release(ctx))
	}
	return take(ctx, exactRows, exactRows/20)
}
