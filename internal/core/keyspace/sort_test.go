package keyspace

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

var keyShapes = []struct {
	name string
	draw func(*rand.Rand) Key
}{
	{"integers", func(r *rand.Rand) Key { return Word(r.Uint64()) }},
	{"skewed", func(r *rand.Rand) Key { return Word(r.Uint64() >> r.IntN(64)) }},
	{"repeated", func(r *rand.Rand) Key { return Int(r.Int64N(5) - 2) }},
	{"common prefix", func(r *rand.Rand) Key { return Bytes(binary.BigEndian.AppendUint64(make([]byte, 248), r.Uint64())) }},
	{"prefixes of each other", func(r *rand.Rand) Key { return Bytes(append(make([]byte, r.IntN(300)), 1)) }},
	{"any length", func(r *rand.Rand) Key {
		b := make([]byte, r.IntN(20))
		for i := range b {
			b[i] = byte(r.IntN(9) / 8 * 255)
		}
		return Bytes(b)
	}},
}

func drawKeys(n int, draw func(*rand.Rand) Key) []Key {
	keys, random := make([]Key, n), rand.New(rand.NewPCG(uint64(n), 1))
	for i := range keys {
		keys[i] = draw(random)
	}
	return keys
}

func TestSortOrdersManyKeysAsTheirBytes(t *testing.T) {
	for _, shape := range keyShapes {
		for _, n := range []int{0, fewKeys, fewKeys + 1, 300, 20_000} {
			keys := drawKeys(n, shape.draw)
			var want [][]byte
			for _, k := range keys {
				want = append(want, k.Append(nil))
			}
			slices.SortFunc(want, bytes.Compare)
			if Sort(keys); !slices.EqualFunc(keys, want, func(k Key, b []byte) bool { return k == Bytes(b) }) {
				t.Errorf("%d keys of the shape %q are out of order", n, shape.name)
			}
		}
	}
}

func BenchmarkSort(b *testing.B) {
	const all = 200_000
	for _, shape := range keyShapes {
		for _, n := range []int{50, 1000, all} {
			b.Run(fmt.Sprintf("%s/%d", shape.name, n), func(b *testing.B) {
				drawn, keys := drawKeys(all, shape.draw), make([]Key, n)
				for from := 0; b.Loop(); from = (from + n) % all {
					copy(keys, drawn[from:])
					Sort(keys)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*n), "ns/key")
			})
		}
	}
}
