package held

import (
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
)

func TestHashTableGrowsAndShrinksInBoundedSegments(t *testing.T) {
	const n = 200_000
	table := newHashTable()
	check := func(from, to uint64) (cells int) {
		for i := range uint64(n) {
			who := table.find(keyspace.Mix(i))
			must(t, who == 0 && (i < from || i >= to) || who == uint32(i+1) && from <= i && i < to, "%d is under %d, of %d to %d", who, i, from, to)
		}
		for _, g := range slices.Compact(slices.Clone(table.segments)) {
			must(t, len(g.cells) <= maxCells, "a segment has %d cells", len(g.cells))
			cells += len(g.cells)
		}
		return cells
	}
	for range 2 {
		for i := range uint64(n) {
			table.claim(keyspace.Mix(i)).who = uint32(i + 1)
		}
		must(t, check(0, n) <= 4*n, "the table is too sparse")
		for i := range uint64(n) {
			must(t, table.remove(keyspace.Mix(i), uint32(i+1)) == nil, "%d is missing", i)
			if left := n - 1 - int(i); left%50_000 == 0 || left == 5000 {
				cells := check(i+1, n)
				must(t, cells <= 10*left+2048, "%d cells are left for %d", cells, left)
			}
		}
	}
}
