package server

import (
	"time"

	"github.com/prometheus/procfs"

	"rowlock/internal/clock"
	"rowlock/internal/owner"
)

const (
	// The kernel counts its cores' time in steps of 10 ms.
	loadSample = 100 * time.Millisecond
	// A machine that is idle for no more than this share of the time is saturated.
	leastIdle = 0.2
)

func (s *Server) load(now clock.Time) owner.Load {
	return owner.Load{Reading: s.poller.Busy(now), Saturated: now < clock.Time(s.saturatedUntil.Load())}
}

// watchLoad looks at the machine only while requests come late. Where the system does not say, it is never saturated.
func (s *Server) watchLoad() {
	for {
		select {
		case <-s.closed:
			return
		case <-s.delayed:
		}
		wasIdle, wasAll := coreSeconds()
		time.Sleep(loadSample)
		if idle, all := coreSeconds(); all > wasAll && idle-wasIdle <= leastIdle*(all-wasAll) {
			s.saturatedUntil.Store(int64(clock.Now().Add(3 * loadSample)))
		}
	}
}

func coreSeconds() (idle, all float64) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := fs.Stat() // all zero if it fails
	t := stat.CPUTotal
	return t.Idle + t.Iowait, t.Idle + t.Iowait + t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal
}
