package workload

import (
	"testing"

	"rowlock/internal/core/keyspace"
)

func TestScatteredRowsAreDistinctAndAmongTheDaytimeKeys(t *testing.T) {
	const rows = 20_000
	for kind, size := range map[KeyKind]int{TenthInts: 8, AnyInts: 8, Bytes16: 16, Text36: 36} {
		s, seen, rises, below := Scatter{Kind: kind, Rows: rows}, map[keyspace.Key]bool{}, 0, 0
		for i := range int64(rows) {
			daytime, row := s.Key(keyspace.Int(i)), s.Key(keyspace.Int(DaytimeKeys+i))
			seen[daytime], seen[row] = true, true
			if row.Less(s.Key(keyspace.Int(DaytimeKeys + i + 1))) {
				rises++
			}
			if row.Less(daytime) {
				below++
			}
			if row.Len() != size {
				t.Fatalf("%s: %v is not %d bytes long", kind, row, size)
			}
		}
		if len(seen) != 2*rows || min(rises, below) < rows*45/100 || max(rises, below) > rows*55/100 {
			t.Errorf("%s: %d keys are distinct, %d rows rise, and %d are below a daytime key", kind, len(seen), rises, below)
		}
	}
}
