package bench

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/keyspace"
	"rowlock/internal/lab/workload"
)

// Config is one run. Each field is a flag of the same name, and is described there.
type Config struct {
	Workload string `json:"workload"`

	Addr           []string `json:"addr,omitempty"`
	Nodes          int      `json:"nodes"`
	Shards         int      `json:"shards"`
	Budget         int      `json:"budget"`
	LockMemory     int64    `json:"lock_memory"`
	Policy         string   `json:"policy,omitempty"`
	ServerCores    string   `json:"server_cores,omitempty"`
	GeneratorCores string   `json:"generator_cores,omitempty"`
	TLS            bool     `json:"tls,omitempty"`
	Certs          string   `json:"-"`
	Consoles       int      `json:"consoles,omitempty"`
	KeepAwake      bool     `json:"keep_awake"`

	Seed      uint64        `json:"seed"`
	Duration  time.Duration `json:"duration_ns"`
	Warmup    time.Duration `json:"warmup_ns"`
	Clients   int           `json:"clients"`
	Generator int           `json:"generator"` // from 0
	Of        int           `json:"generators"`
	StartAt   time.Time     `json:"-"`

	Rate        float64       `json:"rate"`
	Callers     int           `json:"callers"`
	Tables      int           `json:"tables"`
	Keys        int           `json:"keys,omitempty"`
	Sharded     bool          `json:"sharded"`
	Hold        time.Duration `json:"hold_ns"`
	LockTimeout time.Duration `json:"lock_timeout_ns"`

	Rows     []int64 `json:"rows"`
	CallSize int     `json:"call_size"`
	Shuffled bool    `json:"shuffled,omitempty"`
	Shape    string  `json:"shape"`
	Inside   float64 `json:"inside"`
	NoDay    bool    `json:"no_day"`

	Rings     float64       `json:"rings"`
	RingMin   int           `json:"ring_min"`
	RingMax   int           `json:"ring_max"`
	Stagger   time.Duration `json:"stagger_ns"`
	Transfers float64       `json:"transfers"`
	Accounts  int           `json:"accounts"`
	Herd      int           `json:"herd"`
	Open      int           `json:"open"`
}

// A preset is a named workload: a kind of short transaction, and defaults for the flags.
type preset struct {
	name, about, headline string
	short                 workload.Short
	defaults              func(*Config)
}

var day = workload.Day(40_000, 8)

var presets = []preset{
	{"night", "Short transactions beside settlements of 8M and 3M rows, then the same without them",
		"bystander_p99_us", day, func(c *Config) { c.Rows = []int64{8_000_000, 3_000_000} }},
	{"day", "Short transactions alone", "bystander_p99_us", day, func(*Config) {}},
	{"rings", "Planted deadlocks over daytime traffic", "ring_p99_us", day, func(c *Config) { c.Rings, c.Clients = 20, 8 }},
	{"bank", "Transfers that deadlock by themselves, over daytime traffic", "transfer_p99_us", day, func(c *Config) { c.Transfers = 2000 }},
	{"herd", "50,000 calls that wait behind one range and are woken at once, over daytime traffic",
		"herd_stall_us", day, func(c *Config) { c.Herd = 50_000 }},
	{"uniform", "As many transactions as it will take, on keys drawn evenly", "txn_per_s", workload.Uniform(512), func(*Config) {}},
	{"hot", "As many transactions as it will take, on keys drawn from Zipf 0.99", "txn_per_s", workload.Hot(64), func(*Config) {}},
	{"bulk", "One transaction that locks many rows as fast as it can, alone", "lock_s", workload.Short{Tables: 1},
		func(c *Config) { c.Rows, c.Warmup = []int64{8_000_000}, 0 }},
}

func presetNamed(name string) preset {
	if i := slices.IndexFunc(presets, func(p preset) bool { return p.name == name }); i >= 0 {
		return presets[i]
	}
	return preset{defaults: func(*Config) {}}
}

// Defaults returns the configuration of a named workload.
func Defaults(name string) Config {
	p := presetNamed(name)
	c := Config{Workload: name, Nodes: 4, Shards: 64, Budget: keyspace.DefaultBudget, LockMemory: 2 << 30,
		Duration: 30 * time.Second, Warmup: 2 * time.Second, Clients: 4, Of: 1,
		Rate: p.short.Rate, Callers: p.short.Callers, Tables: p.short.Tables, Hold: p.short.Hold,
		CallSize: 1000, Shape: string(workload.Spaced), Inside: 0.001,
		RingMin: 2, RingMax: 8, Stagger: 10 * time.Millisecond, Accounts: 1000}
	p.defaults(&c)
	return c
}

// Validate says what is wrong with c, if anything.
func (c Config) Validate() error {
	switch {
	case presetNamed(c.Workload).name == "":
		return fmt.Errorf("no workload %q", c.Workload)
	case c.Duration <= 0 || c.Clients < 1 || c.Tables < 1 || c.CallSize < 1 || c.Nodes < 1:
		return errors.New("--duration, --clients, --tables, --call-size and --nodes must be positive")
	case min(c.Rate, c.Rings, c.Transfers, c.Inside) < 0 || min(c.Callers, c.Herd, c.Open, c.Keys) < 0 || c.Stagger < 0:
		return errors.New("rates, counts and times cannot be negative")
	case c.RingMin < 2 || c.RingMax < c.RingMin || c.RingMax > workload.MaxRing:
		return fmt.Errorf("--ring-size must be from 2 to %d", workload.MaxRing)
	case c.TLS && len(c.Addr) > 0 || c.Certs != "" && len(c.Addr) == 0:
		return errors.New("--tls is for a cluster that the run starts, and --certs for the one at --addr")
	case c.Accounts < 2:
		return errors.New("--accounts must be at least 2")
	case !slices.Contains(workload.Shapes, workload.Shape(c.Shape)):
		return fmt.Errorf("--shape must be one of %v", workload.Shapes)
	case len(c.Rows) > 0 && slices.Min(c.Rows) < 1 || c.Workload == "bulk" && len(c.Rows) != 1:
		return errors.New("--rows must be positive, and one number for bulk")
	case c.Herd > 0 && len(c.Rows) > 0:
		return errors.New("--herd and --rows want the same keys: give one")
	case c.Generator < 0 || c.Generator >= c.Of:
		return errors.New("--generator must be I/N, with I from 0 to N-1")
	case c.Of > 1 && (c.StartAt.IsZero() || c.Seed == 0 || len(c.Addr) == 0):
		return errors.New("several generators need the same --addr, --seed and --start-at")
	}
	return nil
}

func (c Config) short() workload.Short {
	s := presetNamed(c.Workload).short
	s.Rate, s.Callers, s.Tables, s.Sharded, s.Hold, s.LockTimeout = c.Rate, c.Callers, c.Tables, c.Sharded, c.Hold, c.LockTimeout
	s.MaxKeys = c.Keys
	if c.Rate > 0 { // in a closed loop every caller would soon be stuck behind a settlement
		s.Inside = c.Inside
	}
	return s
}

// Settlements returns the large transactions that c runs.
func (c Config) Settlements() []workload.Settlement {
	all := workload.Settlements(c.Rows[:min(len(c.Rows), c.Tables)]...)
	for i := range all {
		all[i].CallSize, all[i].Shape, all[i].Shuffled = c.CallSize, workload.Shape(c.Shape), c.Shuffled
	}
	return all
}

// Traffic returns all that c runs.
func (c Config) Traffic() workload.Workload {
	return workload.Together{
		c.short().With(c.Settlements()...),
		workload.Rings{Rate: c.Rings, MinSize: c.RingMin, MaxSize: c.RingMax, Stagger: c.Stagger, Insist: true},
		workload.Bank{Rate: c.Transfers, Accounts: c.Accounts},
		workload.Herd{Waiters: c.Herd},
	}
}
