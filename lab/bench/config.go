package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/workload"
)

// Config is one run. Each field is a flag of the same name, and is described there.
type Config struct {
	Workload string `json:"workload"`

	Addr           []string `json:"addr,omitempty"`
	Nodes          int      `json:"nodes"`
	Zones          int      `json:"zones,omitempty"`
	Shards         int      `json:"shards"`
	Budget         int      `json:"budget"`
	LockMemory     int64    `json:"lock_memory"`
	Policy         string   `json:"policy,omitempty"`
	ServerCores    string   `json:"server_cores,omitempty"`
	GeneratorCores string   `json:"generator_cores,omitempty"`
	TLS            bool     `json:"tls,omitempty"`
	PublicAPI      bool     `json:"public_api,omitempty"`
	Insist         bool     `json:"insist,omitempty"`
	SingleRequests bool     `json:"single_requests,omitempty"`
	Certs          string   `json:"-"`
	Consoles       int      `json:"consoles,omitempty"`
	KeepAwake      bool     `json:"keep_awake"`

	Lease      time.Duration `json:"lease_ns,omitempty"`
	FailLeader bool          `json:"fail_leader,omitempty"`

	NoSpin       bool `json:"no_spin,omitempty"`
	NoClientSpin bool `json:"no_client_spin,omitempty"`

	Seed      uint64        `json:"seed"`
	Duration  time.Duration `json:"duration_ns"`
	Warmup    time.Duration `json:"warmup_ns"`
	Ramp      time.Duration `json:"ramp_ns,omitempty"`
	Clients   int           `json:"clients"`
	Processes int           `json:"processes"`
	Generator int           `json:"generator"` // from 0
	Of        int           `json:"generators"`
	StartAt   time.Time     `json:"-"`

	Rate          float64       `json:"rate"`
	Callers       int           `json:"callers"`
	Tables        int           `json:"tables"`
	Keys          int           `json:"keys,omitempty"`
	TableSkew     float64       `json:"table_skew"`
	KeySkew       float64       `json:"key_skew"`
	Partitions    int           `json:"partitions,omitempty"`
	Sharded       bool          `json:"sharded"`
	Hold          time.Duration `json:"hold_ns"`
	LockTimeout   time.Duration `json:"lock_timeout_ns"`
	LockAll       bool          `json:"lock_all,omitempty"`
	ValidateFirst bool          `json:"validate,omitempty"`
	TrustLease    time.Duration `json:"trust_lease_ns,omitempty"`
	ReleaseLater  bool          `json:"release_later,omitempty"`

	Rows     []int64 `json:"rows"`
	CallSize int     `json:"call_size"`
	Shuffled bool    `json:"shuffled,omitempty"`
	Scatter  string  `json:"scatter,omitempty"`
	Shape    string  `json:"shape"`
	Inside   float64 `json:"inside"`
	NoDay    bool    `json:"no_day"`

	NoKeyUpdate bool    `json:"no_key_update,omitempty"`
	KeyChecks   float64 `json:"key_checks,omitempty"`

	Rings     float64       `json:"rings"`
	RingMin   int           `json:"ring_min"`
	RingMax   int           `json:"ring_max"`
	Stagger   time.Duration `json:"stagger_ns"`
	Transfers float64       `json:"transfers"`
	Accounts  int           `json:"accounts"`
	Herd      int           `json:"herd"`
	Open      int           `json:"open"`

	HotTables int           `json:"hot_tables,omitempty"`
	AnyOrder  bool          `json:"any_order,omitempty"`
	Private   bool          `json:"private,omitempty"`
	ByBegin   string        `json:"by_begin,omitempty"`
	OneIn     int           `json:"one_in,omitempty"`
	RoundTrip time.Duration `json:"round_trip_ns,omitempty"`

	Fault       string        `json:"fault,omitempty"`
	FaultAt     time.Duration `json:"fault_at_ns,omitempty"`
	StallFor    time.Duration `json:"stall_ns,omitempty"` // --stall
	WillLose    []int         `json:"will_lose,omitempty"`
	Obstacle    string        `json:"obstacle,omitempty"`
	Chain       int           `json:"chain,omitempty"`
	WaitingCall string        `json:"waiting_call,omitempty"`
	Lull        time.Duration `json:"lull_ns,omitempty"`

	Shares

	Case  string  `json:"case,omitempty"`
	Scale float64 `json:"scale,omitempty"`

	HotKey
	Floors
}

// A preset is a named workload: a kind of short transaction, and defaults for the flags.
type preset struct {
	name, about, headline string
	short                 workload.Short
	defaults              func(*Config)
}

var day = workload.Day(40_000, 8)

var presets = append([]preset{
	{"night", "Short transactions beside settlements of 8M and 3M rows, then the same without them",
		"bystander_p99_us", day, func(c *Config) { c.Rows = []int64{8_000_000, 3_000_000} }},
	{"scattered", "A night whose settlements keep their rows exact, and take them in random order among those of the short transactions",
		"bystander_p99_us", day, func(c *Config) {
			c.Rows, c.Scatter, c.Budget = []int64{8_000_000, 3_000_000}, string(workload.TenthInts), 0
		}},
	ledgerPreset,
	{"day", "Short transactions alone", "bystander_p99_us", day, func(*Config) {}},
	{"rings", "Planted deadlocks over daytime traffic", "ring_p99_us", day, func(c *Config) { c.Rings, c.Clients = 20, 8 }},
	{"bank", "Transfers that deadlock by themselves, over daytime traffic", "transfer_p99_us", day, func(c *Config) { c.Transfers = 2000 }},
	{"herd", "50,000 calls that wait behind one range and are woken at once, over daytime traffic",
		"herd_stall_us", day, func(c *Config) { c.Herd = 50_000 }},
	{"uniform", "As many transactions as it will take, on keys drawn evenly", "txn_per_s", workload.Uniform(512), func(*Config) {}},
	{"hot", "As many transactions as it will take, on keys drawn from Zipf 0.99", "txn_per_s", workload.Hot(64), func(*Config) {}},
	{"bulk", "One transaction that locks many rows as fast as it can, alone", "lock_s", workload.Short{Tables: 1},
		func(c *Config) { c.Rows, c.Warmup = []int64{8_000_000}, 0 }},

	{"skewed", "One or two calls for keys from a steep Zipf, with no retry: a short fault can leave a jam",
		"after_p99_us", workload.Skewed(3000), jamDefaults},
	{"deep", "Five small calls on eight small tables, in any order, with no retry: many callers can jam",
		"after_p99_us", workload.Deep(1000), jamDefaults},
	{"convoy", "Postings, of which a few wait for a settlement while they hold their accounts, then the same without those few",
		"during_p99_us", workload.Postings(20_000), func(c *Config) {
			c.Rows, c.Obstacle, c.WaitingCall, c.OneIn, c.ByBegin = []int64{8_000_000}, heldSettlement, string(workload.OneKey), 1000, beginNone
			c.FaultAt, c.StallFor, c.Duration = 5*time.Second, 25*time.Second, 40*time.Second
		}},
	{"rough-night", "A night through Run, with tables in any order, waiters that hold daytime keys, and a settlement's owner killed halfway",
		"elsewhere_p99_us", day, func(c *Config) {
			c.Rows, c.Inside, c.OneIn, c.NoDay = []int64{8_000_000, 3_000_000}, 0, 1000, true
			c.AnyOrder, c.ByBegin, c.Fault = true, beginNone, killOwner
		}},
	{"surge", "Uniform transactions through Run, offered for a while at a multiple of their peak rate",
		"surge_done_percent", workload.Uniform(1000), surgeDefaults},
	{"stall", "Uniform transactions through Run, while most coordinators pause", "p99_back_s", workload.Uniform(1000), stallDefaults},
	{"client-stall", "Transfers on skewed keys through Run, at 0.7 of their peak, while one of four clients stands still",
		"p99_back_s", workload.Crowded(256), clientStallDefaults},
	{"overload", "Transfers on skewed keys through Run, offered for a while at a multiple of their peak rate",
		"surge_done_percent", workload.Crowded(256), skewedSurgeDefaults},
	{"large-step", "How long unrelated calls wait beside one very large request", "longest_wait_us", workload.Short{Tables: 1, Rate: 1000},
		func(c *Config) {
			c.Case, c.Scale, c.Nodes, c.Clients, c.Duration = stepCases[0].name, 1, 1, 2, 5*time.Second
		}},
}, hotKeyPresets...)

func jamDefaults(c *Config) {
	c.Nodes, c.Inside, c.OneIn, c.NoDay = 7, 0, 1000, true
	c.FaultAt, c.Duration = 5*time.Second, 40*time.Second
}

// The values of --by-begin. The short transactions that it does not name go through Run.
const (
	beginAll     = "all"
	beginWaiters = "waiters"
	beginNone    = "none"
)

// isRough reports whether the workload is meant to go wrong. Such a one has more flags, and a result with a timeline.
func (p preset) isRough() bool {
	return p.short.Pattern != "" || slices.Contains([]string{"rough-night", "surge", "stall", "client-stall", "overload"}, p.name)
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
	c := Config{Workload: name, Nodes: 4, Shards: 64, Budget: keyspace.LeastBudget, LockMemory: 2 << 30,
		Duration: 30 * time.Second, Warmup: 2 * time.Second, Clients: 4, Processes: 1, Of: 1,
		Rate: p.short.Rate, Callers: p.short.Callers, Tables: p.short.Tables, TableSkew: p.short.TableSkew, KeySkew: p.short.KeySkew, Hold: p.short.Hold,
		LockTimeout: p.short.LockTimeout, HotTables: p.short.HotTables, ByBegin: beginAll, StallFor: 3 * time.Second,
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
	case c.Processes < 1 || c.Processes > 1 && (c.Rate == 0 && c.Callers == 0 || c.Workload == "large-step" || c.Obstacle != "" || c.needsPeak()):
		return errors.New("--processes must be positive, and several are only for short transactions at a given --rate or with --callers")
	case min(c.Rate, c.Rings, c.Transfers, c.Inside, c.KeyChecks) < 0 || min(c.Callers, c.Herd, c.Open, c.Keys) < 0 || c.Stagger < 0:
		return errors.New("rates, counts and times cannot be negative")
	case c.RingMin < 2 || c.RingMax < c.RingMin || c.RingMax > workload.MaxRing:
		return fmt.Errorf("--ring-size must be from 2 to %d", workload.MaxRing)
	case c.TLS && len(c.Addr) > 0 || c.Certs != "" && len(c.Addr) == 0:
		return errors.New("--tls is for a cluster that the run starts, and --certs for the one at --addr")
	case min(c.TableSkew, c.KeySkew) < 0 || max(c.TableSkew, c.KeySkew) >= 1:
		return errors.New("--table-skew and --key-skew must be at least 0, and below 1")
	case c.Partitions < 0 || c.Partitions > 0 && (c.Sharded || c.Shuffled || c.Policy != "" || c.isDisturbed()):
		return errors.New("--partitions must be positive, and goes with none of --sharded, --shuffled, --policy, a fault or an obstacle")
	case c.Accounts < 2:
		return errors.New("--accounts must be at least 2")
	case !slices.Contains(workload.Shapes, workload.Shape(c.Shape)):
		return fmt.Errorf("--shape must be one of %v", workload.Shapes)
	case c.Scatter != "" && !slices.Contains(workload.KeyKinds, workload.KeyKind(c.Scatter)):
		return fmt.Errorf("--scatter must be one of %v", workload.KeyKinds)
	case c.Scatter != "" && (len(c.Rows) == 0 || c.Partitions > 0 || c.Shuffled || c.isDisturbed() || c.Shape != string(workload.Spaced)):
		return errors.New("--scatter needs --rows, and goes with none of --partitions, --shuffled, --shape, a fault or an obstacle")
	case len(c.Rows) > 0 && slices.Min(c.Rows) < 1 || c.Workload == "bulk" && len(c.Rows) != 1:
		return errors.New("--rows must be positive, and one number for bulk")
	case c.Workload == "large-step" && (!slices.Contains(stepCaseNames(), c.Case) || c.Scale <= 0 || c.Rate <= 0 || c.Of > 1):
		return fmt.Errorf("large-step needs one generator, a positive --scale and --rate, and a --case of %v", stepCaseNames())
	case c.Herd > 0 && len(c.Rows) > 0:
		return errors.New("--herd and --rows want the same keys: give one")
	case c.Generator < 0 || c.Generator >= c.Of:
		return errors.New("--generator must be I/N, with I from 0 to N-1")
	case c.Of > 1 && (c.StartAt.IsZero() || c.Seed == 0 || len(c.Addr) == 0):
		return errors.New("several generators need the same --addr, --seed and --start-at")
	case !slices.Contains([]string{beginAll, beginWaiters, beginNone}, c.ByBegin):
		return errors.New("--by-begin must be all, waiters or none")
	case min(c.HotTables, c.OneIn, c.Chain) < 0 || min(c.RoundTrip, c.FaultAt, c.StallFor, c.Lull) < 0:
		return errors.New("rates, counts and times cannot be negative")
	case c.HotTables >= c.Tables:
		return errors.New("--hot-tables must be fewer than --tables")
	}
	return cmp.Or(c.validateFault(), c.validateShares(), c.validateObstacle(), c.validateHotKey(), c.validateLedger())
}

func (c Config) validateFault() error {
	pattern := presetNamed(c.Workload).short.Pattern
	switch {
	case !c.isDisturbed():
	case c.Fault != "" && !slices.Contains(faults, c.Fault):
		return fmt.Errorf("--fault must be one of %v", faults)
	case c.faultAt() < time.Second:
		return errors.New("--fault-at must leave a second before it, to compare with")
	case c.faultAt() >= c.Duration || c.Fault != killOwner && c.faultAt()+c.StallFor >= c.Duration:
		return errors.New("--duration must outlast --fault-at and --stall")
	case (c.Fault == killOwner || c.Fault == pauseOwner) && len(c.Addr) > 0:
		return errors.New("only an owner that the run started can be killed or paused: with --addr, do it yourself and give --fault outside")
	case len(c.WillLose) > 0 && (c.Fault != outsideFault || slices.Min(c.WillLose) < 0 || slices.Max(c.WillLose) >= c.Shards):
		return errors.New("--will-lose goes with --fault outside, and they must be below --shards")
	case c.Fault == exactSettlement && (c.Budget < exactRows || c.Of*c.Processes > 1):
		return fmt.Errorf("--fault settle is for one generator, and needs a --budget of %d", exactRows)
	case c.Fault == cutOwner && c.Of*c.Processes > 1:
		return errors.New("--fault cut is for one generator")
	case c.Fault == idleHolder && pattern != workload.SkewedCalls && pattern != workload.DeepCalls:
		return errors.New("--fault idle is for skewed and deep")
	}
	return nil
}

func (c Config) validateObstacle() error {
	switch {
	case presetNamed(c.Workload).short.Pattern != workload.PostingCalls:
	case !slices.Contains(obstacles, c.Obstacle):
		return fmt.Errorf("--obstacle must be one of %v", obstacles)
	case !slices.Contains(workload.CallKinds, workload.CallKind(c.WaitingCall)):
		return fmt.Errorf("--waiting-call must be one of %v", workload.CallKinds)
	case len(c.Rows) != 1 || !c.StartAt.IsZero():
		return errors.New("a convoy takes one number for --rows, and no --start-at")
	case c.Lull > c.StallFor || c.Lull > 0 && c.Rate == 0:
		return errors.New("--lull must be part of --stall, in an open loop")
	case c.Obstacle != shardAway && c.Fault != "":
		return errors.New("a convoy takes --fault only with --obstacle shard")
	case c.Obstacle == pausedClient && c.StallFor > time.Second:
		return errors.New("--obstacle paused takes a --stall of up to 1s, since a silent client soon loses the locks that others wait for")
	case c.Obstacle == shardAway && (c.Fault == "" || c.Fault == outsideFault || c.Chain > 0 || c.Sharded):
		return errors.New("--obstacle shard needs --fault cut, kill or pause, and takes neither --chain nor --sharded")
	}
	return nil
}

func (c Config) isDisturbed() bool { return c.Fault != "" || c.Obstacle != "" }

func (c Config) holdsObstacle() bool { return c.Obstacle != "" && c.Obstacle != shardAway }

func (c Config) faultAt() time.Duration { return cmp.Or(c.FaultAt, c.Duration/2) }

// day returns the run that c is compared with.
func (c Config) day() Config {
	c.HotKey = c.calm(c.Hold + c.RoundTrip)
	if c.Obstacle != "" {
		c.OneIn = 0
	} else {
		c.Rows, c.Fault = nil, ""
	}
	if c.Fault == killOwner { // it is dead already
		c.Fault = outsideFault
	}
	return c
}

// obstacle returns nil unless c is a convoy.
func (c Config) obstacle() *workload.Obstacle {
	if c.Obstacle == "" {
		return nil
	}
	o := &workload.Obstacle{Held: c.Settlements()[0], Chain: c.Chain, WaitingCall: workload.CallKind(c.WaitingCall),
		From: c.faultAt(), Until: c.faultAt() + c.StallFor}
	if c.Obstacle == idleTxn || c.Obstacle == pausedClient {
		o.Held.Rows = workload.FewRows
	}
	return o
}

// warmUp returns the traffic that precedes the run. A jam has no place in it, since it would last into the run.
func (c Config) warmUp() workload.Short {
	s := c.short()
	if s.Ramp = c.Ramp; s.Pattern != "" {
		s.Callers = min(s.Callers, 100)
	}
	return s
}

func (c Config) short() workload.Short {
	s := presetNamed(c.Workload).short
	s.Rate, s.Callers, s.Tables, s.Sharded, s.Hold, s.LockTimeout = c.Rate, c.Callers, c.Tables, c.Sharded, c.Hold, c.LockTimeout
	s.TableSkew, s.KeySkew = c.TableSkew, c.KeySkew
	s.AtOnce, s.Validate, s.TrustLease = c.LockAll, c.ValidateFirst, c.TrustLease
	s.MaxKeys, s.HotTables, s.AnyOrder, s.PrivateFirst, s.OneIn = c.Keys, c.HotTables, c.AnyOrder, c.Private, c.OneIn
	s.Retry, s.RetryWaiters, s.ReleaseLater = c.ByBegin != beginAll && !c.ReleaseLater, c.ByBegin == beginNone, c.ReleaseLater
	if c.Rate > 0 { // in a closed loop every caller would soon be stuck behind a settlement
		s.Inside, s.KeyChecks = c.Inside, c.KeyChecks
	}
	return s
}

// Settlements returns the large transactions that c runs.
func (c Config) Settlements() []workload.Settlement {
	all := workload.Settlements(c.Rows[:min(len(c.Rows), c.Tables)]...)
	if c.isLedger() {
		all = workload.LedgerSettlements(c.Rows...)
	}
	for i := range all {
		all[i].Table = c.short().Table(int(all[i].Table))
		all[i].CallSize, all[i].Shape, all[i].Shuffled = c.CallSize, workload.Shape(c.Shape), c.Shuffled
		if c.Scatter != "" {
			all[i].Probes = 64
		}
		if c.NoKeyUpdate {
			all[i].Mode = keyspace.NoKeyUpdate
		}
		if c.Obstacle != "" {
			all[i].Table = workload.JournalTable
		}
	}
	return all
}

// Traffic returns all that c runs, but for a fault or an obstacle.
func (c Config) Traffic() workload.Workload { return c.trafficBehind(nil) }

func (c Config) trafficBehind(obstacle *workload.Obstacle) workload.Workload {
	if w := c.hotKeyTraffic(); w != nil {
		return w
	}
	short, settlements := c.short(), c.Settlements()
	if obstacle != nil {
		short.Obstacle, settlements = obstacle, nil // the obstacle holds its rows
	}
	return workload.Together{
		short.With(settlements...),
		workload.Rings{Rate: c.Rings, MinSize: c.RingMin, MaxSize: c.RingMax, Stagger: c.Stagger, Insist: true},
		workload.Bank{Rate: c.Transfers, Accounts: c.Accounts},
		workload.Herd{Waiters: c.Herd},
	}
}
