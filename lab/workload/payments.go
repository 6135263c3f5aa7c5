package workload

import (
	"cmp"
	"context"
	"math/rand/v2"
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
}

// A FeeCall says when a payment locks the fee account.
type FeeCall string

// The values of FeeCall.
const (
	AfterRows  FeeCall = "after"
	BeforeRows FeeCall = "before"
	EitherWay  FeeCall = "either"
	WithRows   FeeCall = "with" // in the same call, and so in the same table
)

// FeeCalls lists every FeeCall.
var FeeCalls = []FeeCall{AfterRows, BeforeRows, EitherWay, WithRows}

const feeAccount = firstPrivateKey - 1

// FeeAccount is the key of the fee account.
var FeeAccount = keyspace.Int(feeAccount)

// Run implements Workload.
func (p Payments) Run(ctx context.Context, env *Env) {
	g, merchants := p.newGenerator(env), newZipf(int64(max(p.Merchants, 1)), p.KeySkew)
	pay := func(class Class) job {
		return func(ctx context.Context, n uint64, due clock.Time) {
			r := dice(env.stream(class), n)
			calls := g.draw(r, nil, nil)
			if p.Merchants > 0 {
				calls[0] = call{calls[0].table, keyspace.Exclusive, []keyspace.Key{keyspace.Int(merchants.draw(r))}}
			}
			if class == Fee {
				calls = p.withFee(r, calls[0])
			}
			ctx, cancel := context.WithTimeout(ctx, due.Add(p.Deadline).Sub(clock.Now()))
			defer cancel()
			g.commitInTime(ctx, shortTxn{Outcome{Class: class, Due: due, Begun: clock.Now()}, n, calls, nil})
		}
	}
	var bystanders sync.WaitGroup
	defer bystanders.Wait()
	bystanders.Go(func() { env.openLoop(ctx, Bystander, p.Rate, pay(Bystander)) })
	if p.FeeCallers > 0 {
		env.closedLoop(ctx, p.FeeCallers, pay(Fee))
	} else {
		env.openLoop(ctx, Fee, p.Fees, pay(Fee))
	}
}

func (p Payments) withFee(r *rand.Rand, rows call) []call {
	for i := 0; p.OwnRows && i < len(rows.keys); i++ {
		rows.keys[i] = keyspace.Int(DaytimeKeys + r.Int64N(feeAccount-DaytimeKeys))
	}
	rows.mode, rows.keys = keyspace.Exclusive, sortedSet(rows.keys)
	fee := call{p.Table(p.FeeTable), keyspace.Exclusive, []keyspace.Key{FeeAccount}}
	switch {
	case p.FeeCall == WithRows:
		rows.keys = append(rows.keys, fee.keys...)
		return []call{rows}
	case p.FeeCall == BeforeRows, p.FeeCall == EitherWay && r.IntN(2) == 0:
		return []call{fee, rows}
	}
	return []call{rows, fee}
}

func (g *shortGenerator) commitInTime(ctx context.Context, t shortTxn) {
	client, options := g.env.client(t.number), Options{Class: t.Class, LockTimeout: g.LockTimeout}
	attempt := func(txn Txn) error { return cmp.Or(g.attempt(ctx, txn, &t), ctx.Err()) }
	if g.Retry {
		t.Err = t.retry(ctx, client, options, attempt)
		t.Released = clock.Now()
		g.env.report(t.Outcome)
		return
	}
	txn := client.Begin(options)
	t.Err = attempt(txn)
	_ = g.env.finish(context.WithoutCancel(ctx), txn, t.Outcome)
}
