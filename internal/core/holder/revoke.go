package holder

import (
	"math"
	"slices"

	"rowlock/internal/net/wire"
)

// A call that fails leaves nothing (rule 2 of the contract), though its grant may be on the way. The parts of a call that spans are
// provisional for that (span.go). Every other grant is revocable: its owner can take it back until it hears that the call has returned.
//
//  1. Each request says below which id all of its branch is settled. So the word costs no message, and is repeated if it is lost.
//  2. While a caller waits for a withdrawal, a grant can win the race. Once it cannot, the withdrawal revokes the grant too.
//     An owner that has been sent only the first kind says whether a grant stands, and is then sent the second.
//  3. The transaction believes in each round of a LockAvailable as it comes, but none is settled until the call returns.
//
// An owner of version 0.1.0 knows nothing of this, and keeps such grants until the release.

// revokes reports whether the caller will never hear of a grant of r, which is being withdrawn. That never becomes false again.
func (r *request) revokes() bool { return r.call == nil || r.part == nil || r.givenUp }

// oldestUnsettled returns the lowest id whose grant may yet have to be taken back.
func (br *branch) oldestUnsettled() uint64 {
	id := uint64(math.MaxUint64)
	if len(br.requests) > 0 {
		id = br.requests[0].id
	}
	if len(br.rounds) > 0 {
		id = min(id, br.rounds[0])
	}
	return id
}

// noteReturned follows when a grant has become the caller's. It has to be named if an older request is unsettled, which may wait for long.
func (br *branch) noteReturned(id uint64, provisional bool) {
	if provisional || br.oldestUnsettled() < id {
		br.keep(id)
	}
}

// A told is a grant that has been named as kept. That word is lost if the connection breaks or the shard moves. The owner would then
// leave the grant out of a later call's replacement, so it is said again. KeptBelow does not make up for it:
// edges to a part stay soft until it is named, and a cycle through it would have to be found twice.
type told struct {
	id    uint64
	after uint64 // the answer to any request with a higher id shows that the owner has heard
}

func (br *branch) noteTold(out *wire.Request, lastID uint64) {
	if out.Op == wire.Op_RELEASE {
		return
	}
	for _, id := range out.Kept {
		br.told = append(br.told, told{id, lastID})
	}
}

func (br *branch) noteHeard(answered uint64) {
	for len(br.told) > 0 && br.told[0].after < answered {
		br.told = br.told[1:]
	}
}

// tellKeptAhead makes sure that an owner has heard of all the calls that have returned by the time that it reads r, which can name only a few.
func (h *Holder) tellKeptAhead(r *request) {
	for br := r.branch; len(br.kept) > wire.MaxKept && br.shard.bound && r.op != h.gathering && br.oldestUnsettled() < r.id; {
		h.sendFor(br, h.newRequest(wire.Op_KEEP))
	}
}

// tellKeptBesideOthers follows when c has all its parts. Another call may be waiting for a replacement, which leaves them out until then.
func (h *Holder) tellKeptBesideOthers(c *Call) {
	for i := range c.parts {
		p := &c.parts[i]
		if br := p.request.branch; !p.ask.table.IsSharded() && len(br.requests) > 0 && len(br.kept) > 0 {
			h.tellAllKept(br)
		}
	}
}

// tellKeptAgain comes before the requests of br go again.
func (h *Holder) tellKeptAgain(br *branch) {
	for _, t := range br.told {
		br.keep(t.id)
	}
	if len(br.told) > 0 {
		br.told = nil
		h.tellAllKept(br)
	}
}

func (h *Holder) tellAllKept(br *branch) {
	for more := br.belief < releasing; more; more = len(br.kept) > 0 && br.shard.bound {
		h.sendFor(br, h.newRequest(wire.Op_KEEP))
	}
}

// answerWhichKept is for an owner that is about to grant a replacement which has waited, and must know which calls to cover.
func (h *Holder) answerWhichKept(t *Txn, question *wire.Reply) {
	r := t.request(question.Id)
	if r == nil {
		return
	}
	if len(r.branch.kept) > wire.MaxKept {
		h.tellAllKept(r.branch)
	}
	out := h.newRequest(wire.Op_KEEP)
	out.Id, out.Question = question.Id, question.Question
	h.sendFor(r.branch, out)
}

// A round is what a LockAvailable has taken in one request.
type round struct {
	shard       *shard
	id          uint64
	provisional bool // for an owner of version 0.1.0
}

func (c *Call) addRound(br *branch, id uint64) {
	i, _ := slices.BinarySearch(br.rounds, id)
	br.rounds, c.taken = slices.Insert(br.rounds, i, id), append(c.taken, round{br.shard, id, c.spans})
}

// endRounds forgets the rounds of c, and visits those whose branches have not been released.
func (c *Call) endRounds(visit func(*branch, round)) {
	for _, r := range c.taken {
		if br := c.txn.branchIn(r.shard); br != nil && br.belief < releasing {
			if i, found := slices.BinarySearch(br.rounds, r.id); found {
				br.rounds = slices.Delete(br.rounds, i, i+1)
			}
			visit(br, r)
		}
	}
	c.taken = nil
}

func (c *Call) keepRounds() {
	c.endRounds(func(br *branch, r round) { br.noteReturned(r.id, r.provisional) })
}

// giveBackRounds makes each round of c a request again, under its old id, and withdraws it.
func (h *Holder) giveBackRounds(c *Call) {
	if c.Picked = nil; len(c.taken) == 0 {
		return
	}
	table := c.asks[0].table
	c.txn.outdateRecounts(table)
	c.endRounds(func(br *branch, taken round) {
		r := &request{branch: br, call: c, op: c.op, id: taken.id, level: c.level, since: h.now, sent: true, reserve: tally{table: table}}
		i, _ := br.findRequest(r.id)
		br.requests, c.requests = slices.Insert(br.requests, i, r), append(c.requests, r)
		c.txn.index.add(r)
		br.unsure = br.reported // as in giveBack
		h.withdraw(r)
	})
}
