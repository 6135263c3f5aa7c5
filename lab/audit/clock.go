//go:build unix

package main

import (
	"cmp"
	"encoding/binary"
	"net"
	"slices"
	"time"
)

// serveClock tells clients on other machines the time. It starts at the Unix time, so that faults can be written
// into the record by hand, and is monotonic from then on.
func serveClock(addr string) error {
	conn, err := net.ListenPacket("udp", addr)
	zero := time.Duration(time.Now().UnixNano()) - now()
	for question := make([]byte, 8); err == nil; {
		var from net.Addr
		if _, from, err = conn.ReadFrom(question); err == nil {
			_, _ = conn.WriteTo(binary.BigEndian.AppendUint64(question, uint64(zero+now())), from)
		}
	}
	return err
}

// watchClock records what the common clock said at some instant between From and To.
func (r *recorder) watchClock(conn net.Conn) {
	for answer := make([]byte, 16); ; time.Sleep(20 * ms) {
		_ = conn.SetDeadline(time.Now().Add(100 * ms))
		asked := now()
		_, _ = conn.Write(binary.BigEndian.AppendUint64(nil, uint64(asked)))
		// An answer repeats when its question was asked, so a late one is still true.
		for from := time.Duration(0); from != asked; {
			if n, _ := conn.Read(answer); n != len(answer) {
				break
			}
			from = time.Duration(binary.BigEndian.Uint64(answer))
			r.write(&event{Op: "clock", From: from, To: now(), Said: time.Duration(binary.BigEndian.Uint64(answer[8:]))})
		}
	}
}

// A reading bounds how far the common clock is ahead of a machine's own, at an instant of its own.
type reading struct{ at, least, most time.Duration }

// carried is what r says about another instant, if the two clocks' rates differ by at most one in 2,000.
func (r reading) carried(to time.Duration) reading {
	drift := (to - r.at).Abs() / 2000
	return reading{to, r.least - drift, r.most + drift}
}

func (r reading) narrowed(by reading) reading {
	by = by.carried(r.at)
	return reading{r.at, max(r.least, by.least), min(r.most, by.most)}
}

// align puts one client's events on the common clock, if it has read one. Calls are widened and holds are narrowed
// by what is not known, so that an overlap in the record was an overlap in fact.
func (j *court) align(events []*event) []*event {
	var readings []reading
	events = slices.DeleteFunc(events, func(e *event) bool {
		if e.Op == "clock" {
			readings = append(readings, reading{e.To, e.Said - e.To, e.Said - e.From + (e.To-e.From)/2000})
		}
		return e.Op == "clock"
	})
	if readings == nil {
		return events
	}
	for i := 1; i < len(readings); i++ {
		readings[i] = readings[i].narrowed(readings[i-1])
	}
	for i := len(readings) - 2; i >= 0; i-- {
		readings[i] = readings[i].narrowed(readings[i+1])
		j.check("clocks keep their rate", readings[i].least <= readings[i].most, &event{Op: "clock", To: readings[i].at})
		j.doubts = append(j.doubts, readings[i].most-readings[i].least)
	}
	at := func(t time.Duration) reading {
		i, _ := slices.BinarySearchFunc(readings, t, func(r reading, t time.Duration) int { return cmp.Compare(r.at, t) })
		return readings[max(i-1, 0)].carried(t).narrowed(readings[min(i, len(readings)-1)])
	}
	for _, e := range events {
		if e.From += at(e.From).least; e.To != 0 {
			e.To += at(e.To).most
		}
		if e.Trusted != 0 {
			e.Trusted += at(e.Trusted).least
		}
	}
	return events
}
