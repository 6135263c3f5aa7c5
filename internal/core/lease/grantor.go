package lease

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A Placement is what a Grantor needs of etcd's map, all as of one revision.
type Placement struct {
	List     List
	Majority int      // how many of the list make one
	Epochs   []uint64 // by shard
	// Unused means that no epoch has ever been issued, by this raft group or by one before it.
	Unused bool
	// Joining means that an earlier list may still be granting: this coordinator is taking a seat, or see rule 7.
	Joining bool
	// Unnamed means that the nodes choose the list themselves, as with an external etcd. See Mandate.
	Unnamed bool
	// Unlisted means that this coordinator is not on the list, and Alone that no earlier list can grant any more (rule 7).
	Unlisted, Alone bool
}

// A Grantor is one coordinator's promises. It promises nothing until it has followed a Placement that was read through a quorum.
type Grantor struct {
	list      List
	majority  int
	shards    []promise
	firstFrom clock.Time // no first lease before this (rule 4)
	joining   bool
	unnamed   bool
	unlisted  bool
	mandate   clock.Time // when it ends, if unnamed
	confirmed clock.Time // when it last read the list from etcd
	oldest    int        // the lowest version of the list that it may still promise under
	retired   bool
}

// A promise is all that a Grantor has promised for one shard.
type promise struct {
	epoch   uint64     // the highest that it knows of
	until   clock.Time // when its promises end
	earlier clock.Time // when those for lower epochs do
}

func (p *promise) raise(epoch uint64) {
	if epoch > p.epoch {
		p.epoch, p.earlier = epoch, p.until
	}
}

// Follow takes in the map, whenever that changes.
func (g *Grantor) Follow(p Placement, now clock.Time) {
	if g.shards == nil {
		g.shards = make([]promise, len(p.Epochs))
	}
	for shard, epoch := range p.Epochs {
		g.shards[shard].raise(epoch)
	}
	// A coordinator that has missed a version may have been off the list meanwhile.
	unbroken := p.List == g.list || !g.unlisted && p.List == List{g.list.Group, g.list.Version + 1}
	waits := g.joining || !unbroken || p.Majority < g.majority
	switch {
	case p.Unused:
	case waits && p.Unnamed:
		g.firstFrom = now.Add(Mandate + Max)
	case waits:
		g.firstFrom = now.Add(Max)
	}
	if p.Alone {
		g.firstFrom = min(g.firstFrom, now.Add(Max))
	}
	g.list, g.majority, g.unnamed, g.unlisted = p.List, p.Majority, p.Unnamed, p.Unlisted
	g.joining = p.Joining && (waits || !p.Unnamed)
}

// Confirm says that a read through etcd's quorum, begun at sent, found no later list than the one last followed.
func (g *Grantor) Confirm(sent clock.Time) {
	g.confirmed = max(g.confirmed, sent)
	g.mandate = max(g.mandate, sent.Add(clock.Discount(Mandate)))
}

// Vouch is Confirm for when etcd is away. It takes what the Grantee of this coordinator's node returns from Unanimous.
func (g *Grantor) Vouch(list List, sent clock.Time) {
	if list == g.list && sent > g.confirmed && sent.Sub(g.confirmed) < clock.Discount(Outage) {
		g.mandate = max(g.mandate, sent.Add(clock.Discount(Mandate)))
	}
}

// Supersede stops promises under lists before the given version. It must come before the coordinator says that it has saved that.
func (g *Grantor) Supersede(version int) { g.oldest = max(g.oldest, version) }

// Retire stops all promises. It must come before the coordinator takes part in a new raft group, or in a recovered cluster.
func (g *Grantor) Retire() { g.retired = true }

func (g *Grantor) grantsUnder(list List, now clock.Time) bool {
	stopped := g.retired || list.Version < g.oldest || g.unnamed && now >= g.mandate
	return g.shards != nil && list == g.list && !stopped
}

// Answer makes those of the promises asked for that it can.
func (g *Grantor) Answer(r *wire.LeaseRequest, now clock.Time) *wire.LeaseReply {
	reply := &wire.LeaseReply{Group: r.Group, Version: r.Version, Sent: r.Sent, LengthNs: r.LengthNs}
	length := time.Duration(r.LengthNs)
	if length > Max || !g.grantsUnder(List{r.Group, int(r.Version)}, now) {
		reply.Refused = true
		return reply
	}
	for _, c := range r.Claims {
		if int(c.Shard) >= len(g.shards) || c.Epoch < g.shards[c.Shard].epoch {
			continue
		}
		p := &g.shards[c.Shard]
		p.raise(c.Epoch)
		if wait := g.waitFor(c, now); wait <= 0 {
			p.until = max(p.until, now.Add(length))
			reply.Promised = append(reply.Promised, c)
		} else if reply.RetryNs == 0 || int64(wait) < reply.RetryNs {
			reply.RetryNs = int64(wait)
		}
	}
	return reply
}

// waitFor returns how much longer a claim must wait, at the least. Nothing came before epoch 1.
func (g *Grantor) waitFor(c *wire.Claim, now clock.Time) time.Duration {
	switch {
	case !c.First || c.Epoch == 1:
		return 0
	case g.joining:
		return Max
	}
	return max(g.shards[c.Shard].earlier, g.firstFrom).Sub(now)
}
