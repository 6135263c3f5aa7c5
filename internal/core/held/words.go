package held

import (
	"math/bits"
	"slices"

	"rowlock/internal/core/keyspace"
)

// mostClusters is far more gaps than a replacement can keep, and more keys than the default budget has.
const mostClusters = 32 * maxCover

// clusters returns the ascending words as ranges, with space for spare more.
// If they are too many, it joins those with the narrowest gaps between them, judged to within a factor of two.
func clusters(words []uint64, spare int) []keyspace.Range {
	var gaps [65]int // by the bits of their width
	for i := 1; i < len(words); i++ {
		gaps[bits.Len64(words[i]-words[i-1])]++
	}
	narrowest, room := len(gaps)-1, mostClusters
	for ; narrowest > 1 && gaps[narrowest] < room; narrowest-- {
		room -= gaps[narrowest]
	}
	spans := make([]keyspace.Range, 0, min(len(words), mostClusters+1)+spare)
	for i, w := range words {
		apart := i == 0
		if !apart {
			width := bits.Len64(w - words[i-1])
			if apart = width > narrowest; width == narrowest && room > 0 {
				apart, room = true, room-1
			}
		}
		if apart {
			spans = append(spans, only(keyspace.Word(w)))
		} else {
			spans[len(spans)-1].Hi = keyspace.Word(w)
		}
	}
	return spans
}

// sortWords is a radix sort of the bytes in which words differ. For a million it is several times as fast as slices.Sort.
func sortWords(words []uint64) []uint64 {
	if slices.IsSorted(words) {
		return words
	}
	var differ uint64
	for _, w := range words {
		differ |= w ^ words[0]
	}
	sorted := make([]uint64, len(words))
	for shift := bits.TrailingZeros64(differ); shift < bits.Len64(differ); shift += 8 {
		var starts [257]int
		for _, w := range words {
			starts[w>>shift&0xff+1]++
		}
		for i := range 256 {
			starts[i+1] += starts[i]
		}
		for _, w := range words {
			sorted[starts[w>>shift&0xff]] = w
			starts[w>>shift&0xff]++
		}
		words, sorted = sorted, words
	}
	return words
}
