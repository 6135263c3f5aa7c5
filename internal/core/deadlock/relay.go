package deadlock

import "rowlock/internal/net/wire"

// An Edge says that a call cannot go on because of another transaction, as its owner sees it now.
type Edge struct {
	Wait
	Call  uint64
	Shard uint32
	Epoch uint64
	Stamp uint32
	Soft  bool // only the order of a queue is in the way
}

// A Verdict says what an owner does with an edge that a confirmation has reached.
type Verdict int

const (
	Drop    Verdict = iota // the cycle is gone, or never was
	Forward                // send the probe on to the waiter
	Abort                  // fail the call
	Pass                   // let the call pass those ahead of it
)

// maxVisits is more than an Allowance lets an owner make between two calls of Forget.
const maxVisits = 16 << 10

// A Relay is the owner's half of detection, for one node.
type Relay struct {
	sealer
	// Where probes have fanned out to lately. The back pointers would stop them too, but only after k holders who
	// all upgrade one key had cost k³ messages.
	visits map[visit]bool
}

type visit struct {
	search
	holder TxnID
}

// NewRelay returns a Relay that trusts the confirmations of others made with the same secret.
func NewRelay(secret []byte) *Relay { return &Relay{sealer: newSealer(secret)} }

// Forget drops the record of visits. Call it every round, so that a lost probe is not taken for a delivered one.
func (r *Relay) Forget() { r.visits = nil }

// Cross returns a searching probe as the holder of e must see it, or nil if it is not worth sending.
// fans says that the waiter has other edges too.
func (r *Relay) Cross(p *wire.Probe, e Edge, fans bool) *wire.Probe {
	s := searchOf(p)
	s.soft = s.soft || e.Soft
	if !p.Fresh && e.Holder.outranks(s.origin) {
		return nil // that holder's own probe will find the cycle
	}
	if fans && e.Holder != s.origin {
		v := visit{s, e.Holder}
		if r.visits[v] {
			return nil
		}
		r.noteVisit(v)
	}
	next := &wire.Probe{
		Origin: p.Origin, Round: p.Round, Fresh: p.Fresh, Target: p.Target, Soft: s.soft,
		Length: p.Length + 1,
		Hop:    &wire.Hop{Waiter: e.Waiter.Wire(), Call: e.Call, Shard: e.Shard, Epoch: e.Epoch, Stamp: e.Stamp},
	}
	if e.Soft && !p.Soft {
		next.Target = &wire.Member{Id: next.Hop.Waiter}
	}
	return next
}

// Pair returns the proof of a cycle of two that one owner sees whole, as a confirmation would have left it.
func Pair(a, b *wire.Member, aWaits, bWaits Wait) *wire.Probe {
	if Weaker(b, a) {
		a = b
	}
	report := appendWait(appendWait(nil, aWaits, true), bWaits, true)
	return &wire.Probe{Target: a, Length: 2, Confirmation: &wire.Confirmation{Report: report}}
}

// RollCall returns a probe that a client sends straight back, with its number as its Round, if the call still waits.
// It is a confirmation of no edges, so a client of any version does that.
func RollCall(call *wire.Hop, number uint32) *wire.Probe {
	return &wire.Probe{Origin: call.Waiter, Round: number, Hop: call, Confirmation: &wire.Confirmation{Closing: call}}
}

// IsRollCall reports whether p is one.
func IsRollCall(p *wire.Probe) bool { return p.GetConfirmation() != nil && p.Length == 0 }

func (r *Relay) noteVisit(v visit) {
	if r.visits == nil || len(r.visits) >= maxVisits {
		r.visits = map[visit]bool{}
	}
	r.visits[v] = true
}

// Confirm checks p.Hop against e, the present edge from that call to the transaction whose client sent p.
// It records the step in p.
func (r *Relay) Confirm(p *wire.Probe, e Edge) Verdict {
	c := p.Confirmation
	if starts := e.Holder == IDOf(p.Origin) && c.TargetCall == 0 && !c.Lapped; starts {
		c.Report = nil
	} else if authentic := r.unseal(p, e.Holder); !authentic {
		return Drop
	}
	verdict := judge(p, e)
	if verdict == Forward {
		r.seal(p, e.Waiter)
	}
	return verdict
}

// judge is Confirm for a confirmation that has been unsealed.
func judge(p *wire.Probe, e Edge) Verdict {
	c, atTarget := p.Confirmation, e.Waiter == IDOf(p.Target.GetId())
	switch {
	case p.Soft && atTarget:
		return Pass
	case p.Soft:
		return Forward
	case e.Soft || e.Stamp != p.Hop.Stamp || e.Epoch != p.Hop.Epoch:
		return Drop // the edge may have lapsed since the search
	}
	if !c.Lapped {
		c.Report, c.Lapped = appendWait(c.Report, e.Wait, atTarget), e.Waiter == IDOf(p.Origin)
		if atTarget {
			c.TargetCall = e.Call
		}
	}
	switch {
	case !c.Lapped || !atTarget:
		return Forward
	case c.TargetCall != e.Call:
		return Drop
	}
	return Abort
}

// Plausible reports whether p is no larger than honest clients and owners make one. Others must keep it
// and pass it on, and one that had grown too big for a request would cost them their link.
func Plausible(p *wire.Probe) bool {
	const (
		searchBytes  = 256     // its fields have fixed sizes, which add up to less
		overrunBytes = 2 << 10 // those, a seal, and the two waits that can follow a full report: the one that filled it, and the victim's
	)
	if p.GetConfirmation() != nil {
		return p.SizeVT() <= maxReportBytes+overrunBytes
	}
	return p != nil && p.SizeVT() <= searchBytes
}
