package locktable

// tops finds the topmost point of a tree whose key begins with a word. While anyone waits, every call in the table asks that for each
// of its keys, nearly always in vain. So a filter of a few cache lines comes before the map.
type tops struct {
	shrinkingMap[uint64, *entry]
	filter *[filterBits / 64]uint64 // nil while there are none
	stale  int                      // words that have been deleted since it was made
}

const (
	filterShift = 12
	filterBits  = 1 << filterShift
	// leastStale is how many deleted words are worth making the filter anew.
	leastStale = 32
)

func filterPlace(word uint64) (at, bit uint64) {
	hash := word * 0x9e3779b97f4a7c15 >> (64 - filterShift)
	return hash / 64, 1 << (hash % 64)
}

func (t *tops) find(word uint64) *entry {
	if at, bit := filterPlace(word); t.filter == nil || t.filter[at]&bit == 0 {
		return nil
	}
	return t.of[word]
}

func (t *tops) add(word uint64, e *entry) {
	if t.filter == nil {
		t.filter = new([filterBits / 64]uint64)
	}
	t.put(word, e)
	t.mark(word)
}

func (t *tops) mark(word uint64) {
	at, bit := filterPlace(word)
	t.filter[at] |= bit
}

func (t *tops) remove(word uint64) {
	t.delete(word)
	t.stale++
	switch n := len(t.of); {
	case n == 0:
		*t = tops{}
	case t.stale > max(n, leastStale) && n < filterBits: // more would fill it anyway, and take a long step
		t.stale, *t.filter = 0, [filterBits / 64]uint64{}
		for word := range t.of {
			t.mark(word)
		}
	}
}
