package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"rowlock/internal/clock"
)

// An offset bounds the reference clock minus this process's clock, at one instant of the latter.
type offset struct {
	at          clock.Time
	least, most time.Duration
	driftPPM    int64 // how fast the bounds widen from then on
}

// advance returns what o still says at a later time.
func (o offset) advance(now clock.Time) offset {
	drift := o.drift(now.Sub(o.at))
	return offset{now, o.least - drift, o.most + drift, o.driftPPM}
}

func (o offset) drift(d time.Duration) time.Duration {
	return time.Duration((int64(d)*o.driftPPM + 999_999) / 1_000_000)
}

// A Reference is the clock that the histories of one run are compared by.
type Reference struct {
	name     string
	driftPPM int64
	read     func() (clock.Time, error)
	local    func() clock.Time // the clock of this process that events are stamped by
}

// measure reads the reference between two readings of the local clock, which bounds the offset whatever the delays were.
func (r *Reference) measure(now func() clock.Time) (offset, error) {
	sent := now()
	theirs, err := r.read()
	back := now()
	o := offset{at: back, driftPPM: r.driftPPM}
	drift := o.drift(back.Sub(sent))
	o.least, o.most = theirs.Sub(back)-drift, theirs.Sub(sent)+drift
	return o, err
}

// ThisMachine is the reference for processes that all run here: the kernel's monotonic clock.
//
// Events are stamped by Go's clock, which is that one too. clock.Now will not do: it can step forward by up to a millisecond when it
// corrects itself, and until the next tick a Release would then seem to come after the grant that it caused.
func ThisMachine() *Reference {
	host, _ := os.Hostname()
	start := time.Now()
	return &Reference{name: "machine " + host, read: machineTime, local: func() clock.Time { return clock.Time(time.Since(start)) }}
}

func machineTime() (clock.Time, error) {
	var ts unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts)
	return clock.Time(ts.Nano()), err
}

// A ping is a nonce, the reference's random name and its time. The question is as long as the answer.
const pingSize = 24

// ServeTime answers each ping on conn with this process's time, and does nothing else, until conn is closed.
func ServeTime(conn net.PacketConn) {
	name := rand.Uint64() | 1
	for b := make([]byte, pingSize); ; {
		n, from, err := conn.ReadFrom(b)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if n == pingSize && binary.BigEndian.Uint64(b[8:]) == 0 {
			binary.BigEndian.PutUint64(b[8:], name)
			binary.BigEndian.PutUint64(b[16:], uint64(clock.Now()))
			_, _ = conn.WriteTo(b, from) // a lost answer only widens the asker's bounds
		}
	}
}

// Remote is the reference that ServeTime offers at the other end of conn. It waits up to patience for a first answer.
func Remote(conn net.Conn, patience time.Duration) (*Reference, error) {
	name, _, err := ping(conn)
	for start := time.Now(); err != nil && time.Since(start) < patience; name, _, err = ping(conn) {
		time.Sleep(100 * time.Millisecond)
	}
	if err != nil {
		return nil, fmt.Errorf("no answer from the reference clock: %w", err)
	}
	read := func() (clock.Time, error) {
		answering, t, err := ping(conn)
		if err == nil && answering != name {
			err = errors.New("the reference clock was restarted")
		}
		return t, err
	}
	// NTP slews a monotonic clock by up to 500 ppm, and the two may be slewed apart.
	return &Reference{name: fmt.Sprintf("remote %x", name), driftPPM: 1000, read: read, local: clock.Now}, nil
}

func ping(conn net.Conn) (name uint64, t clock.Time, err error) {
	b, nonce := make([]byte, pingSize), rand.Uint64()
	binary.BigEndian.PutUint64(b, nonce)
	if err = conn.SetDeadline(time.Now().Add(50 * time.Millisecond)); err == nil {
		_, err = conn.Write(b)
	}
	for err == nil {
		var n int
		n, err = conn.Read(b)
		if n == pingSize && binary.BigEndian.Uint64(b) == nonce {
			return binary.BigEndian.Uint64(b[8:]), clock.Time(binary.BigEndian.Uint64(b[16:])), nil
		}
	}
	return 0, 0, err
}
