package edges

import (
	"slices"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// A thousand keys under 10,000 readers' ranges would make 10M edges. So claims under many ranges share a cover: a claim whose
// holders are those with a range over all of it. Their waits need it too, and they keep only the holders that it lacks.
// That is exact whichever span a cover has. Its choice decides only how much is saved.
const mostCovers = 64

// counts reports whether l, which meets c, gives its holder an edge from c.
func (c *claim) counts(l held.Lock) bool {
	if c.isCover {
		return l.Keys.Covers(c.span)
	}
	return c.cover == nil || !l.Keys.Covers(c.cover.span)
}

// coverFor returns one for a new claim, or nil.
func (r *Reporter) coverFor(x *index, w *wait, p *piece) *piece {
	if i := slices.IndexFunc(x.covers, func(c *claim) bool { return c.mode == p.mode && c.span.Covers(p.span) }); i >= 0 {
		return &x.covers[i].piece
	}
	least := max(r.cfg.Slice/4, 1)
	if len(x.covers) == mostCovers || len(w.Holding.Table.Holdings()) < least {
		return nil
	}
	common, seen := keyspace.Range{}, 0
	r.store.Conflicts(w.Holding, p.asNeed(), func(_ *held.Claim, l held.Lock) bool {
		if l.Form == held.Keys || !l.Keys.Covers(p.span) {
			return false
		}
		if seen++; seen == 1 {
			common = l.Keys
		} else if l.Keys.Lo != common.Lo {
			common.Lo = p.span.Lo // they come in that order, so those that are not seen may begin anywhere
		}
		if l.Keys.Hi.Less(common.Hi) {
			common.Hi = l.Keys.Hi
		}
		return seen < least
	})
	if seen < least {
		return nil
	}
	return &piece{span: common, mode: p.mode, isCover: true}
}
