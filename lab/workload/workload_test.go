package workload

import (
	"context"
	"math"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// A notebook grants everything, once its gate is open, and notes each transaction's calls.
type notebook struct {
	gate     chan struct{}
	mu       sync.Mutex
	pages    []*page
	outcomes []Outcome
}

type page struct {
	Options
	gate  chan struct{}
	calls []call
}

func (n *notebook) Begin(o Options) Txn {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.pages = append(n.pages, &page{Options: o, gate: n.gate})
	return n.pages[len(n.pages)-1]
}

func (p *page) Lock(_ context.Context, t keyspace.Table, m keyspace.Mode, keys []keyspace.Key) (Grant, error) {
	<-p.gate
	p.calls = append(p.calls, call{t, m, slices.Clone(keys)})
	return Grant{}, nil
}
func (*page) Validate(context.Context) error { return nil }
func (*page) Err() error                     { return nil }
func (*page) Release(context.Context) error  { return nil }

const runTime = 200 * time.Millisecond

// note runs w against a notebook that answers nothing for the first stall of the run.
func note(t *testing.T, w Workload, env Env, stall time.Duration) *notebook {
	n := &notebook{gate: make(chan struct{})}
	env.Clients, env.Start = []Client{n}, clock.Now()
	env.End = env.Start.Add(runTime)
	env.Report = func(o Outcome) {
		n.mu.Lock()
		defer n.mu.Unlock()
		o.Due, o.Acquired = o.Due-env.Start, o.Acquired-env.Start
		n.outcomes = append(n.outcomes, o)
	}
	time.AfterFunc(stall, func() { close(n.gate) })
	w.Run(t.Context(), &env)
	slices.SortFunc(n.outcomes, func(a, b Outcome) int { return int(a.Due - b.Due) })
	return n
}

func TestDayIsTallyhallsTraffic(t *testing.T) {
	n := note(t, Day(40_000, 8), Env{Seed: 1}, 0)
	var calls, shared, keys float64
	for _, p := range n.pages {
		if len(p.calls) < 1 || len(p.calls) > 3 {
			t.Fatalf("a transaction made %d calls", len(p.calls))
		}
		for i, c := range p.calls {
			lo, _ := c.keys[0].Int()
			hi, _ := c.keys[len(c.keys)-1].Int()
			if c.table >= 8 || i > 0 && c.table <= p.calls[i-1].table || !keyspace.Ascending(c.keys) || lo < 0 || hi >= DaytimeKeys {
				t.Fatalf("calls out of order or bounds: %v", p.calls)
			}
			calls, keys = calls+1, keys+float64(len(c.keys))
			if c.mode == keyspace.Shared {
				shared++
			}
		}
	}
	txns := float64(len(n.pages))
	for name, ratio := range map[string]float64{"transactions": txns / 8000, "keys": keys / txns / 15.5, "shared calls": shared / calls / 0.05} {
		if math.Abs(ratio-1) > 0.1 {
			t.Errorf("%s are %.2f times what they should be", name, ratio)
		}
	}
}

func TestAStalledServiceIsOfferedTheSameLoadAndChargedForIt(t *testing.T) {
	schedule := func(n *notebook) (due [][2]int64) {
		for _, o := range n.outcomes {
			due = append(due, [2]int64{int64(o.Due), int64(o.Keys)})
		}
		return due
	}
	prompt, stalled := note(t, Day(1000, 8), Env{Seed: 2}, 0), note(t, Day(1000, 8), Env{Seed: 2}, runTime)
	if !reflect.DeepEqual(schedule(prompt), schedule(stalled)) {
		t.Error("the stall changed what was due, or when")
	}
	if first := stalled.outcomes[0]; first.Acquired.Sub(first.Due) < runTime*9/10 {
		t.Errorf("the first transaction sat through the stall, yet took %v", first.Acquired.Sub(first.Due))
	}
	half := note(t, Day(1000, 8), Env{Seed: 2, Part: 1, Parts: 2}, 0)
	if got := len(half.outcomes); got < 70 || got > 130 || half.outcomes[0].Keys == prompt.outcomes[0].Keys {
		t.Errorf("one generator of two ran %d of 200 transactions, or the other's", got)
	}
}

func TestTransactionsInsideASpanAreToldApart(t *testing.T) {
	for _, shape := range Shapes {
		t.Run(string(shape), func(t *testing.T) {
			t.Parallel()
			day, s := Day(5000, 8), Settlement{Table: 1, Rows: 5500, CallSize: 1000, Shape: shape}
			day.Inside = 0.5
			n := note(t, day.With(s), Env{Seed: 3}, 0)
			var rows []keyspace.Key
			for _, c := range n.pages[slices.IndexFunc(n.pages, func(p *page) bool { return p.Class == Settling })].calls {
				rows = append(rows, c.keys...)
			}
			if len(rows) != 5500 || !keyspace.Ascending(rows) {
				t.Fatalf("the settlement locked %d rows, want 5500 in order", len(rows))
			}
			seen, span := map[Class]bool{}, keyspace.Range{Lo: rows[0], Hi: rows[len(rows)-1]}
			for _, p := range n.pages {
				first, want := p.calls[0], Bystander
				if _, settled := slices.BinarySearchFunc(rows, first.keys[0], keyspace.Key.Compare); settled {
					want = WantedRow
				} else if span.Contains(first.keys[0]) {
					want = WantedGap
				}
				if p.Class != Settling && (p.Class != want || want != Bystander && len(first.keys) != 1) {
					t.Fatalf("a %s began with %v", p.Class, first)
				}
				seen[p.Class] = true
			}
			if !seen[WantedRow] || seen[WantedGap] == (shape == Dense) {
				t.Errorf("saw only %v", seen)
			}
		})
	}
}
