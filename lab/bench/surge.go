package bench

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"rowlock/internal/clock"
	"rowlock/internal/node/api"
	"rowlock/lab/workload"
)

// Shares says how a run's rates follow from the peak: what the same transactions reach in a closed loop, just before.
type Shares struct {
	Load  float64 `json:"load,omitempty"`
	Surge float64 `json:"surge,omitempty"`
	Peak  float64 `json:"peak,omitempty"`
}

func (s *Shares) flags(f *pflag.FlagSet) {
	f.Float64Var(&s.Load, "load", s.Load, "with no --rate, offer this share of the peak")
	f.Float64Var(&s.Surge, "surge", s.Surge, "with --fault surge, offer this multiple of the peak for --stall")
	f.Float64Var(&s.Peak, "peak", 0, "take this rate for the peak, and do not measure it with --callers")
}

func overloadDefaults(c *Config) {
	c.ByBegin, c.LockTimeout, c.Clients, c.Open = beginNone, 2*time.Second, 1, 100
	c.FaultAt, c.Duration = 3*time.Second, c.StallFor+10*time.Second
}

func surgeDefaults(c *Config) {
	c.Fault, c.Load, c.Surge, c.StallFor, c.Nodes = surge, 0.3, 2, 20*time.Second, 1
	overloadDefaults(c)
}

func stallDefaults(c *Config) {
	c.Fault, c.Load, c.StallFor = pauseQuorum, 0.5, 5*time.Second
	overloadDefaults(c)
	c.Open, c.LockTimeout = 0, 10*time.Second // no lock outlasts that
}

func clientStallDefaults(c *Config) {
	stallDefaults(c)
	c.Fault, c.Load, c.Clients = stillClient, 0.7, 4
}

func skewedSurgeDefaults(c *Config) {
	c.StallFor = 10 * time.Second
	overloadDefaults(c)
	c.Fault, c.Load, c.Surge, c.Clients, c.LockTimeout = surge, 0.7, 2, 4, 10*time.Second
}

func (c Config) validateShares() error {
	switch {
	case min(c.Load, c.Surge, c.Peak) < 0 || c.Fault == surge && c.Surge <= c.Load:
		return errors.New("--load and --peak cannot be negative, and --surge must be above --load")
	case c.needsPeak() && (c.Of > 1 || c.Callers == 0):
		return errors.New("the peak is measured by one generator with --callers; otherwise give --peak")
	case c.Fault == pauseQuorum && len(c.Addr) > 0:
		return errors.New("only coordinators that the run started can be paused")
	}
	return nil
}

func (c Config) needsPeak() bool {
	return c.Peak == 0 && (c.Fault == surge || c.Load > 0 && c.Rate == 0)
}

const peakLasts = 3 * time.Second

// atItsLoad returns r with the peak and the rate filled in.
func (r runner) atItsLoad(ctx context.Context) (runner, error) {
	if r.needsPeak() {
		closed := r
		closed.Config = r.day()
		closed.Rate, closed.Duration = 0, min(peakLasts, r.Duration)
		result, err := closed.measure(ctx, clock.Now())
		if err != nil {
			return r, err
		}
		r.Peak = result.completedPerSecond(closed.Duration/3, closed.Duration)
	}
	if r.Rate == 0 {
		r.Rate = r.Load * r.Peak
	}
	return r, nil
}

// addSurge offers the rest of the surge's load, beside the traffic that goes on.
func (d *disturbance) addSurge(ctx context.Context) error {
	short, env := d.short(), d.env
	short.Rate, short.Callers = max(d.Surge*d.Peak-d.Rate, 0), 0
	d.drive(ctx, short, &workload.Env{Clients: env.Clients, Seed: d.Seed + 1, Start: env.Start.Add(d.Start), End: env.Start.Add(d.End), Report: env.Report})
	return nil
}

// pauseMostCoordinators leaves every owner without a lease.
func (d *disturbance) pauseMostCoordinators(ctx context.Context) error {
	cluster := d.sys.Cluster
	if cluster == nil {
		return errors.New("only rowlock has coordinators")
	}
	coordinators := slices.DeleteFunc(slices.Clone(cluster.status.Nodes), func(n api.NodeStatus) bool { return !n.Coordinator })
	signalMost := func(signal syscall.Signal) (err error) {
		for _, n := range coordinators[:min(len(coordinators), max(len(coordinators)/2+1, 3))] { // three may have become five by now
			err = errors.Join(err, cluster.local.Signal(slices.Index(cluster.seeds, n.Addr), signal))
		}
		return err
	}
	err := signalMost(syscall.SIGSTOP)
	d.sleepUntil(ctx, d.End)
	return errors.Join(err, signalMost(syscall.SIGCONT))
}

func (r *Result) peakFigures(fs *figures) {
	if r.Config.Peak > 0 {
		fs.add("peak_per_s", r.Config.Peak)
	}
	if r.Config.Fault == surge {
		fs.add("surge_done_percent", 100*r.completedPerSecond(r.Stall.Start, r.Stall.End)/r.Config.Peak)
	}
}
