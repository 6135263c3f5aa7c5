package workload

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// Payments lock some rows of table 0. Those of class Fee also lock one fee account, which can be offered more than it carries.
// The others are bystanders. A payment commits only if its deadline has not passed when it has held its locks.
type Payments struct {
	Short // the bystanders, and how all make their calls

	Fees       float64 // a second, open loop
	FeeCallers int     // instead: closed loop, with this many in each generator
	FeeCall    FeeCall
	FeeTable   int
	Merchants  int  // if not zero, a payment's rows are just one of so many
	OwnRows    bool // nobody else wants the rows of those that pay a fee
	Deadline   time.Duration
	Sale
	Account
}

// An Account is the rates of the payments that credit, debit and read the fee account, each a second and in an open loop.
type Account struct {
	Credits float64 `json:"credits,omitempty"`
	Debits  float64 `json:"debits,omitempty"`
	Reads   float64 `json:"reads,omitempty"`
}

// The classes of an Account.
const (
	Credit Class = "credit"
	Debit  Class = "debit"
	Read   Class = "read"
)

var accountModes = map[Class]keyspace.Mode{Fee: keyspace.Exclusive, Credit: keyspace.Increment, Debit: keyspace.NoKeyUpdate, Read: keyspace.Shared}

// A Sale makes buyers of those that pay a fee, and items of the fee accounts.
type Sale struct {
	Items      int           `json:"items,omitempty"` // each buyer takes one; zero means one
	ItemSkew   float64       `json:"item_skew,omitempty"`
	Rush       time.Duration `json:"rush_ns,omitempty"`     // if not zero, buyers come only for so long
	Patience   time.Duration `json:"patience_ns,omitempty"` // if not zero, it is a buyer's lock timeout, after which it tries again at once
	ByDeadline bool          `json:"by_deadline,omitempty"` // it is the deadline of each attempt instead
	Shops      int64         `json:"shops,omitempty"`       // if not zero, everyone first shares one of so many rows of another table
	OwnClients bool          `json:"own_clients,omitempty"` // buyers use one half of the clients, and bystanders the other
}

// A FeeCall says when a payment locks the fee account.
type FeeCall string

// The values of FeeCall.
const (
	AfterRows  FeeCall = "after"
	BeforeRows FeeCall = "before"
	EitherWay  FeeCall = "either"
	ByClass    FeeCall = "by-class" // credits come to it last, and the others first
	WithRows   FeeCall = "with"     // in the same call, and so in the same table
)

// FeeCalls lists every FeeCall.
var FeeCalls = []FeeCall{AfterRows, BeforeRows, EitherWay, ByClass, WithRows}

// MostItems is how many keys are kept for fee accounts, from feeAccount down.
const MostItems = 10_000

const feeAccount = firstPrivateKey - 1

// FeeAccount is the key of the fee account.
var FeeAccount = keyspace.Int(feeAccount)

// Run implements Workload.
func (p Payments) Run(ctx context.Context, env *Env) {
	g, merchants := p.newGenerator(env), newZipf(int64(max(p.Merchants, 1)), p.KeySkew)
	items := newZipf(int64(max(p.Items, 1)), p.ItemSkew)
	pay := func(class Class) job {
		return func(ctx context.Context, n uint64, due clock.Time) {
			r := dice(env.stream(class), n)
			calls := g.draw(r, nil, nil)
			if p.Merchants > 0 {
				calls[0] = call{calls[0].table, keyspace.Exclusive, []keyspace.Key{keyspace.Int(merchants.draw(r))}}
			}
			if class != Bystander {
				calls = p.withFee(r, class, calls[0], items)
			}
			if p.Shops > 0 {
				shop := call{p.Table(p.FeeTable + 1), keyspace.Shared, []keyspace.Key{keyspace.Int(r.Int64N(p.Shops))}}
				calls = slices.Insert(calls, 0, shop)
			}
			ctx, cancel := context.WithTimeout(ctx, due.Add(p.Deadline).Sub(clock.Now()))
			defer cancel()
			p.pay(ctx, g, shortTxn{Outcome{Class: class, Due: due, Begun: clock.Now()}, n, calls, nil})
		}
	}
	var others sync.WaitGroup
	defer others.Wait()
	for class, rate := range map[Class]float64{Bystander: p.Rate, Credit: p.Credits, Debit: p.Debits, Read: p.Reads} {
		others.Go(func() { env.openLoop(ctx, class, rate, pay(class)) })
	}
	fees := *env
	if p.Rush > 0 {
		fees.End = min(env.End, env.Start.Add(p.Rush))
	}
	if p.FeeCallers > 0 {
		fees.closedLoop(ctx, p.FeeCallers, pay(Fee))
	} else {
		fees.openLoop(ctx, Fee, p.Fees, pay(Fee))
	}
}

func (p Payments) withFee(r *rand.Rand, class Class, rows call, items zipf) []call {
	for i := 0; p.OwnRows && i < len(rows.keys); i++ {
		rows.keys[i] = keyspace.Int(DaytimeKeys + r.Int64N(feeAccount-MostItems-DaytimeKeys))
	}
	rows.mode, rows.keys = keyspace.Exclusive, sortedSet(rows.keys)
	fee := call{p.Table(p.FeeTable), accountModes[class], []keyspace.Key{FeeAccount}}
	if p.Items > 1 {
		fee.keys[0] = keyspace.Int(feeAccount - items.draw(r))
	}
	switch {
	case p.FeeCall == WithRows:
		rows.mode, rows.keys = fee.mode, append(rows.keys, fee.keys...)
		return []call{rows}
	case p.FeeCall == BeforeRows, p.FeeCall == EitherWay && r.IntN(2) == 0, p.FeeCall == ByClass && class != Credit:
		return []call{fee, rows}
	}
	return []call{rows, fee}
}

// pay reports one outcome for all the attempts of t.
func (p Payments) pay(ctx context.Context, g *shortGenerator, t shortTxn) {
	client, retries := p.clientOf(g.env, &t), t.Class == Fee && p.Patience > 0
	for {
		t.Err = p.try(ctx, g, client, &t)
		if !retries || !errors.Is(t.Err, context.DeadlineExceeded) || ctx.Err() != nil {
			break
		}
		t.Timeouts++
	}
	t.Released = clock.Now()
	g.env.report(t.Outcome)
}

func (p Payments) clientOf(env *Env, t *shortTxn) Client {
	half := uint64(len(env.Clients) / 2)
	switch {
	case !p.OwnClients:
		return env.client(t.number)
	case t.Class != Bystander:
		return env.client(half + t.number%half)
	}
	return env.client(t.number % half)
}

// try is one Run, or one transaction from Begin.
func (p Payments) try(ctx context.Context, g *shortGenerator, client Client, t *shortTxn) error {
	options := Options{Class: t.Class, LockTimeout: g.LockTimeout}
	switch {
	case t.Class != Fee || p.Patience == 0:
	case p.ByDeadline:
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, p.Patience)
		defer cancel()
	default:
		options.LockTimeout = p.Patience
	}
	attempt := func(txn Txn) error { return cmp.Or(g.attempt(ctx, txn, t), ctx.Err()) }
	if g.Retry {
		return t.retry(ctx, client, options, attempt)
	}
	txn := client.Begin(options)
	err := attempt(txn)
	return cmp.Or(err, txn.Release(context.WithoutCancel(ctx)))
}
