package callers

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"rowlock/internal/clock"
)

// An offence is why a caller was refused, slowed or cut off. It is the reason in the log, and a label in the metrics.
type offence string

const (
	badHandshake offence = "handshake" // it was too large or too slow, or the node does not accept the certificate
	webPage      offence = "web page"  // a browser's request to one of etcd's ports
	malformed    offence = "malformed" // closed for breaking HTTP/2 in a way that would hide its requests
	evicted      offence = "evicted"   // closed to make room
	unread       offence = "unread"    // closed because it did not read an answer in time
	refused      offence = "refused"   // told that there is no room
	slowed       offence = "slowed"    // read more slowly, for taking too many steps
)

// An Offender is a caller that the node has had to refuse, slow down or cut off.
type Offender struct {
	Caller, Reason string
	Times          uint64
}

const (
	// Strangers can have any number of addresses, so only the latest offenders are remembered.
	mostOffenders = 64
	// Each is logged again after so long, and no two within logGap, or a flood of strangers would become one of the log.
	logAgainAfter = 10 * time.Second
	logGap        = 10 * time.Millisecond
)

type offenders struct {
	log *slog.Logger

	mu      sync.Mutex
	records map[Offender]*record // by caller and reason alone
	logFree clock.Time
}

type record struct {
	Offender
	last, logAgain clock.Time
}

func (o *offenders) note(a *account, why offence) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now, key := clock.Now(), Offender{Caller: a.caller.name, Reason: string(why)}
	r := o.records[key]
	if r == nil {
		if len(o.records) == mostOffenders {
			oldest := slices.MinFunc(slices.Collect(maps.Values(o.records)), func(a, b *record) int { return cmp.Compare(a.last, b.last) })
			delete(o.records, Offender{Caller: oldest.Caller, Reason: oldest.Reason})
		}
		r = &record{Offender: key}
		o.records[key] = r
	}
	r.Times, r.last = r.Times+1, now
	if now >= max(r.logAgain, o.logFree) {
		r.logAgain, o.logFree = now.Add(logAgainAfter), now.Add(logGap)
		// The log may be on a disk that has stalled.
		go o.log.Warn("limiting a caller", "caller", r.Caller, "from", a.from.String(), "reason", r.Reason, "in", a.pool.what, "times", r.Times)
	}
}

func (o *offenders) anySince(t clock.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, r := range o.records {
		if r.last > t {
			return true
		}
	}
	return false
}

func (o *offenders) list() (all []Offender) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, r := range o.records {
		all = append(all, r.Offender)
	}
	return all
}
