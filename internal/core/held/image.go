package held

import (
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/packed"
)

// An Image is a branch as it was when the image was taken, however that has changed since.
// It shares the branch's records, and is charged nothing, so it is to be read soon. It may be read while the store is in use.
type Image struct {
	holdings []holdingImage
	taken    clock.Time
	change   Change
}

type holdingImage struct {
	table   keyspace.Table
	records []*record
	folded  int64

	floor uint64 // as in packing
	marks []mark
	packs []packImage
}

type packImage struct {
	*packed.Image
	mode keyspace.Mode
}

// Image copies a pointer for each record of b, and a few for each thousand packed keys.
func (b *Branch) Image(now clock.Time) *Image {
	m := &Image{taken: now}
	for _, h := range b.holdings {
		h.imaged = true
		image := holdingImage{table: h.Table.ID, records: slices.Concat(h.coarse, h.records), folded: h.tally.folded}
		if h.packing != nil {
			h.packing.unimaged = h.changes + 1
			image.floor, image.marks = h.packing.floor, slices.Clone(h.packing.marks)
		}
		for r := range h.eachPack {
			image.packs = append(image.packs, packImage{r.tree().Image(), r.mode})
		}
		m.holdings = append(m.holdings, image)
	}
	return m
}

// ReadAhead does most of the work of the next call of Next, if that is for packed keys. It needs no access to the store,
// which another goroutine may be using. It calls pause every few microseconds.
func (m *Image) ReadAhead(pause func()) {
	if len(m.holdings) > 0 && len(m.holdings[0].packs) > 0 {
		m.holdings[0].packs[0].ReadAhead(pause)
	}
}

// Next returns the next of the changes that make an empty branch like the image, each of bounded size, and at the end nil.
// The change is good until the next call.
func (m *Image) Next() *Change {
	for ; len(m.holdings) > 0; m.holdings = m.holdings[1:] {
		h, c := &m.holdings[0], &m.change
		for ; len(h.marks) == 0 && len(h.packs) > 0; h.packs = h.packs[1:] {
			if piece := h.packs[0].Next(); piece != nil {
				*c = Change{op: opPacked, table: h.table, mode: h.packs[0].mode, piece: piece}
				return c
			}
		}
		switch {
		case len(h.marks) > 0:
			*c, h.marks = Change{op: opPacked, table: h.table, first: h.marks[0].call, age: max(m.taken.Sub(h.marks[0].since), 0)}, h.marks[1:]
			return c
		case h.folded != 0:
			*c, h.folded = Change{op: opWeigh, table: h.table, weight: h.folded, keys: c.keys[:0]}, 0
			return c
		case len(h.records) > 0:
			r := h.records[0]
			h.records[0], h.records = nil, h.records[1:]
			*c = Change{op: opAdd, form: r.form, mode: r.mode, table: h.table, first: r.call, last: h.floor, savepoint: r.savepoint, weight: r.absorbed, keys: r.keys.appendTo(c.keys[:0])}
			c.age = max(m.taken.Sub(r.since), 0)
			if r.form != Keys {
				c.keys = append(c.keys, r.span.Lo, r.span.Hi)
			}
			return c
		}
	}
	return nil
}
