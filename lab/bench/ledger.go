package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"rowlock"
	"rowlock/lab/workload"
)

// Floors says what a run is repeated on afterwards, without its settlements, to show what no lock service can save.
type Floors struct {
	FloorsFor time.Duration `json:"floors_ns,omitempty"`
	EchoAddr  []string      `json:"echo_addr,omitempty"`
}

var ledgerPreset = preset{"ledger", "Payments of eight locks in four tables, beside one settlement in order and one scattered through an index",
	"bystander_p99_us", workload.Ledger(100_000), func(c *Config) {
		c.Rows, c.ByBegin, c.ValidateFirst, c.FloorsFor = []int64{10_000_000, 10_000_000}, beginNone, true, 5*time.Second
	}}

func (c Config) isLedger() bool { return c.Workload == ledgerPreset.name }

func (c *Config) ledgerFlags(f *pflag.FlagSet) {
	if c.isLedger() {
		f.BoolFunc("calm", "run no settlement", func(string) error { c.Rows = nil; return nil })
	}
	f.DurationVar(&c.FloorsFor, "floors", c.FloorsFor, "then repeat the short transactions for this long on the echo, if there is one, and with no service at all")
	f.StringSliceVar(&c.EchoAddr, "echo-addr", nil, "the `seeds` of running echoes (rowlock-lab compare serve-echo), for --floors")
}

func (c Config) validateLedger() error {
	switch {
	case c.FloorsFor < 0 || c.FloorsFor > 0 && c.Rate == 0 && c.Callers == 0:
		return errors.New("--floors cannot be negative, and needs --rate or --callers")
	case c.isLedger() && (len(c.Rows) > 2 || c.Scatter != "" || c.Partitions > 0 || c.Tables != ledgerPreset.short.Tables):
		return errors.New("a ledger has four tables and up to two settlements, and takes neither --scatter nor --partitions")
	}
	return nil
}

// floors runs the short transactions alone on the echo, and then on no service. Several generators begin each at the same time.
func (r runner) floors(ctx context.Context, result *Result) (err error) {
	const warmup = time.Second
	next := r.StartAt.Add(r.Duration + dayGap + warmup)
	if result.Day != nil {
		next = next.Add(r.Duration + dayGap)
	}
	c := r.day()
	c.Duration, c.Warmup, c.Fault, c.Open = min(r.FloorsFor, r.Duration), min(r.Warmup, warmup), "", 0
	on := func(sys *System) (*Result, error) {
		if c.StartAt = (time.Time{}); time.Until(next) > dayGap/2 { // one that is late begins when it can, and keeps its results
			c.StartAt = next
		}
		next = next.Add(c.Duration + dayGap + warmup)
		floor := runner{Config: c, sys: sys}
		return floor.connected(ctx, runner.traffic)
	}
	if r.echo != nil {
		if result.Echo, err = on(r.echo); err != nil {
			return fmt.Errorf("on the echo: %w", err)
		}
	}
	result.Alone, err = on(&System{Name: "no service", LocksNothing: true, Usage: noUsage,
		Connect: func(context.Context) (Conn, error) { return workload.NoService{}, nil }})
	return err
}

func noUsage(context.Context, bool) Usage { return Usage{Missing: 1} }

// EchoAt returns the echoes that run at these addresses.
func EchoAt(addrs []string, opts ...rowlock.Option) *System {
	return &System{Name: "echo", LocksNothing: true, Addrs: addrs, Connect: Dial(addrs, opts...), Usage: noUsage, Stop: func() {}}
}

func (r *Result) floorFigures(fs *figures) {
	copyFigure := func(from *Result, name, as string) {
		if value, ok := from.Figure(name); ok {
			fs.add(as, float64(value))
		}
	}
	if r.Echo != nil {
		for _, name := range []string{"failed", "bystander_p50_us", "bystander_p99_us", "server_cpu_per_txn_us", "client_cpu_per_txn_us"} {
			copyFigure(r.Echo, name, "echo_"+name)
		}
	}
	if r.Alone != nil {
		copyFigure(r.Alone, "bystander_p99_us", "generator_p99_us")
		copyFigure(r.Alone, "client_cpu_per_txn_us", "generator_cpu_per_txn_us")
	}
}
