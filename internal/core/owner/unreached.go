package owner

import (
	"slices"
	"strings"
	"sync/atomic"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A client that reaches this node, and not the owner of a shard that its call needs, can hide a cycle without being silent here.
// It must then give that call up, unless the shard is away for everyone. It cannot tell which it is, so this node asks the searchers.
//
//	client ─UNREACHED─► this node ─unreached─► searcher ─VOUCH─► that owner
//	       ◄──CUT_OFF──           ◄──SERVED───          ◄vouches─
//
// The client keeps asking, and each link answers from what it has just heard. So nobody keeps track of a question.

// elsewhere is what the node knows of a shard that it does not serve. Both are a clock.Time.
type elsewhere struct{ servedUntil, nextQuestion atomic.Int64 }

func (s *shard) answerUnreached(b *branch, r *wire.Request) {
	if len(r.Shards) != 1 || s.o.shard(int(r.Shards[0])) == nil {
		return
	}
	other := s.o.shards[r.Shards[0]]
	if s.now < clock.Time(other.elsewhere.servedUntil.Load()) && s.mayBeAwaited(b) {
		s.o.send(b.session, &wire.Reply{Kind: wire.Kind_CUT_OFF, Txn: r.Txn, Shard: r.Shards[0]})
	}
	if s.now >= clock.Time(other.elsewhere.nextQuestion.Load()) {
		raise(&other.elsewhere.nextQuestion, s.now.Add(wire.LongAfter/2))
		for _, f := range s.o.openFeeds() {
			f.answer(&wire.Report{Shard: r.Shards[0], Unreached: true})
		}
	}
}

// noteServed takes in another owner's answer. If the client has looked in the wrong place, it is told the right one before any CUT_OFF.
func (s *shard) noteServed(order *wire.Order, now clock.Time) {
	o := s.o
	o.mu.Lock()
	isNews := order.Epoch > o.routes[s.number].GetEpoch()
	o.mu.Unlock()
	if isNews {
		o.SetRoutes([]*wire.Route{{Shard: order.Shard, Epoch: order.Epoch, Addr: strings.Clone(order.Addr)}})
	}
	raise(&s.elsewhere.servedUntil, now.Add(wire.Patience))
}

// mayBeAwaited allows for another client's call that cannot reach this shard. Each member of a cycle may be cut off from the next.
func (s *shard) mayBeAwaited(b *branch) bool {
	return s.now < s.soughtUntil || s.reporter.Awaited(b.locks)
}

func (o *Owner) openFeeds() []*Feed {
	o.feeds.mu.Lock()
	defer o.feeds.mu.Unlock()
	return slices.Clone(o.feeds.all)
}

// foundAfter is how long clients get to find a shard's new owner, beside the time that the answer takes to reach them.
const foundAfter = wire.MaxTrust - wire.Patience

// vouch answers only if it is no fault of this node's that a client cannot reach the shard.
func (s *shard) vouch(f *Feed) {
	o := s.o
	o.mu.Lock()
	inContact, addr := o.contact.isSound(s.now), o.route(s.number).GetAddr()
	o.mu.Unlock()
	if s.state == serving && s.now.Sub(s.openedAt) >= foundAfter && o.leased(s.now) && inContact && !o.behind(s.now) {
		s.soughtUntil = s.now.Add(wire.Patience)
		f.answer(&wire.Report{Shard: uint32(s.number), Epoch: s.epoch, Vouches: true, Addr: addr})
	}
}
