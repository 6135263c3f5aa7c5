package owner

import (
	"cmp"
	"fmt"
	"os"
	"rowlock/internal/clock"
	"sync"
	"time"
)

var rule = os.Getenv("RULE")
var ofOne, _ = time.ParseDuration(cmp.Or(os.Getenv("OFONE"), "64ms"))

type tracer struct {
	mu        sync.Mutex
	f         *os.File
	period    clock.Time
	calls     int
	sum, most time.Duration
	least     uint64
}

var trace tracer
var traceDir = os.Getenv("TRACE")

func (t *tracer) note(c *credit, cost uint64, waited time.Duration, now clock.Time) {
	if traceDir == "" || cost == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.f == nil {
		t.f, _ = os.Create(fmt.Sprint(traceDir, "/", os.Getpid(), ".trace"))
	}
	if p := now / clock.Time(250*time.Millisecond); p > t.period {
		if t.calls > 0 {
			fmt.Fprintf(t.f, "%d/%d/%d/%d ", t.calls/250, t.sum.Milliseconds()/int64(t.calls), t.most.Milliseconds(), t.least>>10)
		}
		t.period, t.calls, t.sum, t.most, t.least = p, 0, 0, 0, c.window
	}
	t.calls++
	t.sum += waited
	t.most = max(t.most, waited)
	t.least = min(t.least, c.window)
}
