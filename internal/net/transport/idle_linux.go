package transport

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"rowlock/internal/clock"
)

// A spinner's core does not look idle, so Linux packs other threads on the rest, and the spinner never meets them.
// So it spins only while a share of the other cores that it may use stand idle. That it loses its own core now and then is no reason to stop:
// sleepers lose more by that, and wake onto the same cores. See journal/thin-clients.md.
const (
	// With less to spare, four nodes kept half of eight cores, and the p99 was no better for it.
	idleToBegin, idleToGoOn = 0.4, 0.25
	// A process spins on at most one core in so many. With fewer, a container's quota may be less than the one that it would fill.
	coresPerSpinner = 4

	idleEvery     = 200 * time.Millisecond // the kernel counts in hundredths of a second
	afterShortage = 2 * time.Second
)

var idleCores idleGauge

type idleGauge struct {
	enough atomic.Bool
	next   atomic.Int64 // the clock.Time of its next reading

	mu   sync.Mutex
	read clock.Time
	idle time.Duration
}

// areEnough goes by the latest reading, and never waits for one.
func (g *idleGauge) areEnough(now clock.Time) bool {
	if int64(now) >= g.next.Load() && g.mu.TryLock() {
		go func() {
			defer g.mu.Unlock()
			var allowed unix.CPUSet
			_ = unix.SchedGetaffinity(0, &allowed) // after either failure, no core counts
			stat, _ := os.ReadFile("/proc/stat")
			idle, cores := idleTime(string(stat), &allowed)
			if runtime.GOMAXPROCS(0) < coresPerSpinner {
				cores = 0
			}
			g.note(idle, cores, clock.Now())
		}()
	}
	return g.enough.Load()
}

func (g *idleGauge) note(idle time.Duration, cores int, now clock.Time) {
	share, pause, were := idleToBegin, idleEvery, g.enough.Load()
	if were {
		share = idleToGoOn
	}
	enough := g.read != 0 && cores >= coresPerSpinner && float64(idle-g.idle) >= share*float64(cores-1)*float64(now-g.read)
	if were && !enough {
		pause = afterShortage
	}
	g.read, g.idle = now, idle
	g.enough.Store(enough)
	g.next.Store(int64(now.Add(pause)))
}

// idleTime sums that of the allowed cores in the text of /proc/stat.
func idleTime(stat string, allowed *unix.CPUSet) (idle time.Duration, cores int) {
	for line := range strings.Lines(stat) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		fields := strings.Fields(line)
		if core, err := strconv.Atoi(fields[0][len("cpu"):]); err == nil && allowed.IsSet(core) && len(fields) > 4 {
			ticks, _ := strconv.ParseInt(fields[4], 10, 64)
			idle, cores = idle+time.Duration(ticks)*10*time.Millisecond, cores+1
		}
	}
	return idle, cores
}
