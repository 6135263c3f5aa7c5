package deadlock

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

const (
	// A transaction that blocks others on many shards is notified by each, and needs one probe for them all.
	// This has every other round of blocking notices start one, even if it comes a little early.
	roundGap = 2*wire.Round - wire.LongAfter
	// Back pointers last at least this long, unless there are too many. It limits the time that a lap may take.
	backPointerLife = 30 * time.Second
	maxBackPointers = 4096 // twice this many take about a megabyte
)

// A Tracker is the client's half of detection, for one transaction.
//
// Its methods return the probe to send, or nil. One with a Confirmation goes to the shard of its Hop,
// and any other to every shard where the transaction waits.
type Tracker struct {
	// Secret is its client's. Anyone may send a search in any name, so whoever could guess a round could leave back pointers that stop its probe.
	Secret []byte

	round   uint32
	started clock.Time // the last periodic probe
	// A long periodic probe has passed, and called for a sweep. Until this time, its own are half as frequent.
	overtaken clock.Time

	backPointers, oldBackPointers map[search]*wire.Hop
	rotated                       clock.Time
}

// Reset forgets what only mattered while the transaction waited.
func (t *Tracker) Reset() { *t = Tracker{Secret: t.Secret, round: t.round} }

// Start begins a probe from self, unless it is a periodic one and the last was too recent.
func (t *Tracker) Start(self *wire.Member, fresh bool, now clock.Time) *wire.Probe {
	if !fresh {
		gap := roundGap
		if now < t.overtaken {
			gap *= 2
		}
		if now.Sub(t.started) < gap {
			return nil
		}
		t.started = now
	}
	t.round++
	return &wire.Probe{Origin: self.Id, Round: t.roundOf(self.Id), Fresh: fresh}
}

// roundOf is a keyed hash, which is all right because rounds are only ever compared for equality.
func (t *Tracker) roundOf(self *wire.TxnID) uint32 {
	var space [64]byte
	sum := sha256.Sum256(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(append(space[:0], t.Secret...), self.Seq), t.round))
	return binary.BigEndian.Uint32(sum[:])
}

// Receive takes a probe that has reached self, which is waiting. It may change and return p.
func (t *Tracker) Receive(self *wire.Member, p *wire.Probe, now clock.Time) *wire.Probe {
	id, s := IDOf(self.Id), searchOf(p)
	switch {
	case p.Confirmation != nil:
		if id == s.origin {
			p.Hop = p.Confirmation.Closing
		} else {
			p.Hop = t.backPointer(s)
		}
		if p.Hop == nil {
			return nil
		}
		return p
	case id == s.origin:
		weigh(self, p)
		p.Confirmation = &wire.Confirmation{Closing: p.Hop}
		return p
	case t.backPointer(s) != nil || t.backPointer(search{s.origin, s.round, false}) != nil:
		return nil // it has been here by a way at least as hard
	}
	if !p.Fresh && p.Length > longPath {
		t.overtaken = now.Add(2 * roundGap)
	}
	t.leaveBackPointer(s, p.Hop, now)
	weigh(self, p)
	return p
}

// weigh is done when a probe arrives, at its origin too. The grant that made the edge it came by was ahead of it on
// the same link, and so is counted. Weighed at the start, an origin could lose for the lack of those very keys.
func weigh(self *wire.Member, p *wire.Probe) {
	if !p.Soft && (p.Target == nil || Weaker(self, p.Target)) {
		p.Target = self
	}
}

func (t *Tracker) backPointer(s search) *wire.Hop {
	if hop := t.backPointers[s]; hop != nil {
		return hop
	}
	return t.oldBackPointers[s]
}

func (t *Tracker) leaveBackPointer(s search, hop *wire.Hop, now clock.Time) {
	if t.backPointers == nil || len(t.backPointers) >= maxBackPointers || now.Sub(t.rotated) > backPointerLife {
		t.oldBackPointers, t.backPointers, t.rotated = t.backPointers, map[search]*wire.Hop{}, now
	}
	t.backPointers[s] = hop
}
