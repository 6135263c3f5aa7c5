package bench

import (
	"context"
	"errors"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"rowlock/lab/cores"
	"rowlock/lab/workload"
)

// A System is a running lock service to measure.
type System struct {
	Name         string
	Connect      func(context.Context) (Conn, error)
	Usage        func(ctx context.Context, afterGC bool) Usage // of all its servers
	Addrs        []string                                      // where other generators find it
	Echo         Starter                                       // starts the echo that it is shown beside; may be nil
	PIDs         []int                                         // the servers to pin, each to cores of its own
	Stop         func()
	Cluster      *Cluster // nil unless the system is rowlock
	MaxEntries   int      // the most that it promises to retain for a transaction in a table; zero for no promise
	LocksNothing bool     // it is checked like any other, but expected to fail
}

// A Conn is a client that must be closed.
type Conn interface {
	workload.Client
	Close() error
}

// A Starter starts a system, or finds the running one at c.Addr.
type Starter func(ctx context.Context, c Config) (*System, error)

// Usage is what some processes had used at one moment.
type Usage struct {
	CPUSeconds     float64 `json:"cpu_seconds"`
	RSS            int64   `json:"rss"`
	PeakRSS        int64   `json:"peak_rss"`         // of the largest
	LiveHeap       int64   `json:"live_heap"`        // for a peer, the memory that it says it uses
	PeakLockMemory int64   `json:"peak_lock_memory"` // of the largest
	Probes         uint64  `json:"probes"`
	Refused        uint64  `json:"refused"`
	Reaped         uint64  `json:"reaped"`
	StolenSeconds  float64 `json:"stolen_seconds"` // from a generator's virtual machine, by its host
	Missing        int     `json:"missing"`        // servers that did not answer, and are not counted

	RequestTimes map[int64]int64 `json:"request_times_us,omitempty"` // as in api.Stats
}

// Add counts another process.
func (u *Usage) Add(o Usage) {
	times := map[int64]int64{}
	addCounts(times, u.RequestTimes)
	addCounts(times, o.RequestTimes)
	*u = Usage{u.CPUSeconds + o.CPUSeconds, u.RSS + o.RSS, max(u.PeakRSS, o.PeakRSS), u.LiveHeap + o.LiveHeap,
		max(u.PeakLockMemory, o.PeakLockMemory), u.Probes + o.Probes, u.Refused + o.Refused, u.Reaped + o.Reaped,
		u.StolenSeconds + o.StolenSeconds, u.Missing + o.Missing, times}
}

// ProcessUsage reads the usage of processes on this machine from /proc.
func ProcessUsage(pids ...int) (u Usage) {
	for _, pid := range pids {
		p, errProc := procfs.NewProc(pid)
		stat, errStat := p.Stat()
		status, errStatus := p.NewStatus()
		if errors.Join(errProc, errStat, errStatus) != nil {
			u.Missing++
			continue
		}
		u.Add(Usage{CPUSeconds: stat.CPUTime(), RSS: int64(status.VmRSS), PeakRSS: int64(status.VmHWM)})
	}
	return u
}

func ownUsage() Usage {
	u := ProcessUsage(os.Getpid())
	var ru syscall.Rusage // finer than /proc, and not only on Linux
	if syscall.Getrusage(syscall.RUSAGE_SELF, &ru) == nil {
		u.CPUSeconds = time.Duration(ru.Utime.Nano() + ru.Stime.Nano()).Seconds()
	}
	if fs, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := fs.Stat() // zero if unreadable
		u.StolenSeconds = stat.CPUTotal.Steal
	}
	return u
}

// startPinned starts a system from the servers' cores, which its processes inherit, and then
// moves this process to the generator's.
func startPinned(ctx context.Context, c Config, start Starter) (*System, error) {
	servers, errServers := cores.Parse(c.ServerCores)
	generator, errGenerator := cores.Parse(c.GeneratorCores)
	if len(generator) == 0 && len(servers) > 0 {
		generator = append(generator, cores.Allowed())
	}
	if err := errors.Join(errServers, errGenerator, cores.Union(servers).Pin(os.Getpid())); err != nil {
		return nil, err
	}
	sys, err := start(ctx, c)
	if err != nil || len(generator) == 0 {
		return sys, err
	}
	err = cores.Union(generator).Pin(os.Getpid())
	runtime.GOMAXPROCS(len(cores.Union(generator)))
	for i := 0; len(servers) > 1 && len(sys.PIDs) > 1 && i < len(sys.PIDs); i++ {
		err = errors.Join(err, servers[i%len(servers)].Pin(sys.PIDs[i]))
	}
	if err != nil {
		sys.Stop()
	}
	return sys, err
}
