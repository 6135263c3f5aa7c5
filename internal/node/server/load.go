package server

import (
	"bufio"
	"fmt"
	"os"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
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
		wasIdle, wasAll := coreTimes()
		time.Sleep(loadSample)
		if idle, all := coreTimes(); all > wasAll && idle-wasIdle <= leastIdle*(all-wasAll) {
			s.saturatedUntil.Store(int64(clock.Now().Add(3 * loadSample)))
		}
	}
}

// coreTimes reads only the first line, which has the sums. Parsing the rest made a fifth of a flooded node's garbage.
func coreTimes() (idle, all float64) {
	f, err := os.Open("/proc/stat")
	if err != nil {
		return 0, 0
	}
	defer f.Close()
	var user, nice, system, iowait, irq, softIRQ, steal float64
	_, _ = fmt.Fscanf(bufio.NewReaderSize(f, 256), "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &iowait, &irq, &softIRQ, &steal)
	return idle + iowait, idle + iowait + user + nice + system + irq + softIRQ + steal
}
