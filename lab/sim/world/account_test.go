//go:build unix

package world

import (
	"errors"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// An account is one key that is asked for in several modes, each at its own rate, whatever the answers.
type account struct {
	*bed
	shape accountShape
	until time.Duration
	open  int
	waits map[keyspace.Mode][]time.Duration // from each arrival until all its locks were held
}

// An accountShape returns the calls of a payment, which wants the account and rows of its own in a table.
type accountShape func(a *account, hot holder.Request, rows func(keyspace.Table) holder.Request) [][]holder.Request

func accountFirst(_ *account, hot holder.Request, rows func(keyspace.Table) holder.Request) [][]holder.Request {
	return [][]holder.Request{{hot}, {rows(1)}}
}

func accountLast(_ *account, hot holder.Request, rows func(keyspace.Table) holder.Request) [][]holder.Request {
	return [][]holder.Request{{rows(1)}, {hot}}
}

func accountAtOnce(_ *account, hot holder.Request, rows func(keyspace.Table) holder.Request) [][]holder.Request {
	return [][]holder.Request{{rows(1), hot}}
}

func accountSharded(a *account, hot holder.Request, rows func(keyspace.Table) holder.Request) [][]holder.Request {
	hot.Table = keyspace.Sharded(2)
	return accountFirst(a, hot, rows)
}

func accountLastForCredits(a *account, hot holder.Request, rows func(keyspace.Table) holder.Request) [][]holder.Request {
	if hot.Mode == keyspace.Increment {
		return accountLast(a, hot, rows)
	}
	return accountFirst(a, hot, rows)
}

func accountAnyhow(a *account, hot holder.Request, rows func(keyspace.Table) holder.Request) [][]holder.Request {
	return []accountShape{accountFirst, accountLast, accountAtOnce}[a.Rand.IntN(3)](a, hot, rows)
}

func (a *account) offer(mode keyspace.Mode, rate float64) {
	if a.Now >= a.until {
		return
	}
	a.After(time.Duration(a.Rand.ExpFloat64()/rate*1e9), func() { a.offer(mode, rate) })
	hot := holder.Request{Table: 2, Mode: mode, Keys: []keyspace.Key{keyspace.Int(-1)}}
	row := keyspace.Int(a.Rand.Int64N(300_000))
	calls := a.shape(a, hot, func(table keyspace.Table) holder.Request {
		return holder.Request{Table: table, Mode: keyspace.Exclusive, Keys: []keyspace.Key{row}}
	})
	a.open++
	a.pay(a.begin(a.anyClient()), mode, calls, 0, a.Now)
}

// pay makes the calls from the given one on, and commits for 2 to 5 ms. It begins again after any error, as Run does.
func (a *account) pay(t *txn, mode keyspace.Mode, calls [][]holder.Request, from int, came time.Duration) {
	if t.MayYield = true; from == len(calls) {
		a.open, a.waits[mode] = a.open-1, append(a.waits[mode], a.Now-came)
		a.After(a.Between(2*time.Millisecond, 5*time.Millisecond), t.release)
		return
	}
	c := new(holder.Call)
	t.start(c, c.SetLockAll(64, calls[from]), func(err error) {
		if err == nil {
			a.pay(t, mode, calls, from+1, came)
			return
		}
		t.release()
		again := a.begin(t.client)
		if errors.Is(err, holder.ErrYield) {
			again.Retry(&t.Txn)
		}
		a.pay(again, mode, calls, 0, came)
	})
}

func TestABusyKeyServesEachModeSoon(t *testing.T) {
	suite.Long(t)
	const k, s, i, n, x = keyspace.KeyShare, keyspace.Shared, keyspace.Increment, keyspace.NoKeyUpdate, keyspace.Exclusive
	const soon = 50 * time.Millisecond
	type load struct {
		mode keyspace.Mode
		rate float64
		p99  time.Duration
	}
	ledger := []load{{i, 5000, soon}, {n, 100, soon}, {s, 50, soon}}
	tooManyDebits := []load{{i, 2000, 10 * soon}, {n, 400, time.Minute}, {s, 50, 10 * soon}}
	for name, c := range map[string]struct {
		shape accountShape
		loads []load
	}{
		"first":            {accountFirst, ledger},
		"last":             {accountLast, ledger},
		"at once":          {accountAtOnce, ledger},
		"sharded":          {accountSharded, ledger},
		"last for credits": {accountLastForCredits, ledger},
		"anyhow":           {accountAnyhow, ledger},
		"a parent row":     {accountAnyhow, []load{{k, 5000, soon}, {x, 100, soon}}},
		"too many debits":  {accountAnyhow, tooManyDebits},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newBed(1, 200*time.Microsecond)
			defer d.Close()
			d.Jitter = 50 * time.Microsecond
			a := &account{bed: d, shape: c.shape, until: d.Now + 4*time.Second, waits: map[keyspace.Mode][]time.Duration{}}
			for _, l := range c.loads {
				a.offer(l.mode, l.rate)
			}
			d.runUntil(func() bool { return d.Now >= a.until && a.open == 0 })
			for _, l := range c.loads {
				waits := slices.Sorted(slices.Values(a.waits[l.mode]))
				if p99 := waits[len(waits)*99/100]; p99 > l.p99 {
					t.Errorf("the p99 of %v is %v, and may be %v", l.mode, p99, l.p99)
				}
			}
		})
	}
}
