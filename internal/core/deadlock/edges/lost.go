package edges

import (
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A lostWait is what a searcher has kept of a wait from an earlier epoch (rule 10). Its claim is in no index.
type lostWait struct {
	waiter deadlock.TxnID
	call   uint64
	claim
}

func lostWaitOf(m *wire.LostWait) *lostWait {
	c := m.Claim
	p := piece{span: keyspace.Range{Lo: keyspace.Bytes(c.GetLo()), Hi: keyspace.Bytes(c.GetHi())}, mode: keyspace.Mode(c.GetMode()), isCover: c.GetCover()}
	return &lostWait{deadlock.IDOf(m.Waiter), m.Call, claim{piece: p, table: keyspace.Table(c.GetTable())}}
}

// wanted says enough of the claim of h for the next owner to check that edge. Of a run, that is one key which its holder has.
func (h *hold) wanted() *wire.Need {
	c, span := h.claim, h.claim.span
	if c.run != nil && h.holder.branch != nil {
		span.Hi = span.Lo
		c.stoppedBy(h.holder.branch.Held.Holding(c.table), func(in *held.Claim, l held.Lock) bool {
			span = overlap(in, l.Keys)
			return false
		})
	}
	return &wire.Need{Table: uint64(c.table), Mode: uint32(c.mode), Lo: span.Lo.Append(nil), Hi: span.Hi.Append(nil), Cover: c.isCover}
}

// judgeEnd answers a hop that names only the waiter of a lost wait, or only its holder.
func (r *Reporter) judgeEnd(hop *wire.Hop) wire.Finding_Standing {
	if hop.Lost.Waiter != nil {
		return r.cfg.JudgeLost(deadlock.IDOf(hop.Lost.Waiter), hop.Lost.Call)
	}
	if b := r.holderIn(hop); b != nil && r.cfg.Survived(b) {
		return wire.Finding_HELD
	}
	return wire.Finding_ENDED
}
