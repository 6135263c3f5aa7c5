package deadlock

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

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

const maxVisits = 16 << 10

// A Relay is the owner's half of detection, for one node.
type Relay struct {
	mac    hash.Hash
	cipher cipher.AEAD
	// Where probes have fanned out to lately. The crumbs would stop them too, but only after k holders who
	// all upgrade one key had cost k³ messages.
	visits map[visit]struct{}
}

type visit struct {
	search
	holder TxnID
}

// NewRelay returns a Relay that trusts the confirmations of others made with the same secret.
func NewRelay(secret []byte) *Relay {
	key := sha256.Sum256(append([]byte("story "), secret...))
	block, _ := aes.NewCipher(key[:]) // these fail only for a wrong size
	gcm, _ := cipher.NewGCM(block)
	return &Relay{mac: hmac.New(sha256.New, secret), cipher: gcm}
}

// Forget drops the record of visits. Call it every round, so that a lost probe is not taken for a delivered one.
func (r *Relay) Forget() { r.visits = nil }

// Cross returns a searching probe as the holder of e must see it, or nil if it is not worth sending.
// fans says that the waiter has other edges too.
func (r *Relay) Cross(p *wire.Probe, e Edge, fans bool) *wire.Probe {
	s := searchOf(p)
	s.soft = s.soft || e.Soft
	if !p.Fresh && e.Holder.outranks(s.origin) || fans && e.Holder != s.origin && !r.firstVisit(visit{s, e.Holder}) {
		return nil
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
	story := appendWait(appendWait(nil, aWaits, true), bWaits, true)
	return &wire.Probe{Target: a, Length: 2, Confirmation: &wire.Confirmation{Story: story}}
}

func (r *Relay) firstVisit(v visit) bool {
	if _, seen := r.visits[v]; seen {
		return false
	}
	if r.visits == nil || len(r.visits) >= maxVisits {
		r.visits = map[visit]struct{}{}
	}
	r.visits[v] = struct{}{}
	return true
}

// Confirm checks p.Hop against e, the present edge from that call to the transaction whose client sent p.
// It records the step in p.
func (r *Relay) Confirm(p *wire.Probe, e Edge) Verdict {
	c, origin := p.Confirmation, IDOf(p.Origin)
	starts := e.Holder == origin && c.TargetCall == 0 && !c.Lapped
	if starts {
		c.Story = nil
	} else if !r.unseal(p, e.Holder) {
		return Drop
	}
	atTarget := e.Waiter == IDOf(p.Target.GetId())
	switch {
	case p.Soft && atTarget:
		return Pass
	case p.Soft:
	case e.Soft || e.Stamp != p.Hop.Stamp || e.Epoch != p.Hop.Epoch:
		return Drop
	default:
		if !c.Lapped {
			c.Story = appendWait(c.Story, e.Wait, atTarget)
			if atTarget {
				c.TargetCall = e.Call
			}
			c.Lapped = e.Waiter == origin
		}
		if c.Lapped && atTarget {
			if c.TargetCall != e.Call {
				return Drop
			}
			return Abort
		}
	}
	r.seal(p, e.Waiter)
	return Forward
}

// seal vouches that the confirmation has come by real edges from its origin to the given transaction, and encrypts its story.
// Without it, any client could claim that a lap was complete and have whoever waits for it aborted. It could also write
// others into the story, and read the labels and keys of a chain that is no cycle. Only a victim gets the story in clear.
func (r *Relay) seal(p *wire.Probe, at TxnID) {
	c, vouched := p.Confirmation, vouchedFor(p, at)
	// The core has no randomness, so the nonce is a hash of all that it is used for.
	r.mac.Reset()
	r.mac.Write(vouched)
	r.mac.Write(c.Story)
	c.Seal = r.mac.Sum(nil)[:r.cipher.NonceSize()]
	c.Story = r.cipher.Seal(nil, c.Seal, c.Story, vouched)
}

// unseal undoes seal, and reports whether an owner made it.
func (r *Relay) unseal(p *wire.Probe, at TxnID) bool {
	c := p.Confirmation
	if len(c.Seal) != r.cipher.NonceSize() {
		return false
	}
	story, err := r.cipher.Open(nil, c.Seal, c.Story, vouchedFor(p, at))
	c.Story = story
	return err == nil
}

func vouchedFor(p *wire.Probe, at TxnID) []byte {
	c, origin, target := p.Confirmation, IDOf(p.Origin), IDOf(p.Target.GetId())
	b := make([]byte, 0, 64)
	for _, word := range []uint64{origin.Client, origin.Seq, target.Client, target.Seq, at.Client, at.Seq, c.TargetCall} {
		b = binary.BigEndian.AppendUint64(b, word)
	}
	b, _ = binary.Append(b, binary.BigEndian, []bool{p.Soft, c.Lapped})
	return b
}

// The story of a long cycle is cut short, and so are long keys, to keep a confirmation small.
const (
	maxStoryBytes = 8 << 10
	maxStoryKey   = 64
	maxStoryWaits = maxStoryBytes / 24 // no story has more
)

// Plausible reports whether p is no larger than honest clients and owners make one. Others must keep it
// and pass it on, and one that had grown too big for a request would cost them their link.
func Plausible(p *wire.Probe) bool {
	if p.GetConfirmation() != nil {
		return p.SizeVT() <= maxStoryBytes+2<<10
	}
	return p != nil && p.SizeVT() <= 256
}

func appendWait(story []byte, w Wait, always bool) []byte {
	if len(story) > maxStoryBytes && !always {
		return story
	}
	// Encoded messages, one after the other, read as one with their lists joined.
	more, _ := (&wire.Story{Waits: []*wire.Wait{w.Wire()}}).MarshalVT()
	return append(story[:len(story):len(story)], more...)
}

// Wire returns w as a story tells it.
func (w Wait) Wire() *wire.Wait {
	short := func(k keyspace.Key) []byte { return k.Append(nil)[:min(k.Len(), maxStoryKey)] }
	return &wire.Wait{
		Waiter: w.Waiter.Wire(), Holder: w.Holder.Wire(), Label: w.Label,
		Table: uint64(w.Table), Mode: uint32(w.Mode), Lo: short(w.Keys.Lo), Hi: short(w.Keys.Hi),
	}
}
