package locktable

import "maps"

// A shrinkingMap is made anew when it has become mostly empty. A plain map keeps the room of its largest moment, which is not
// charged, and in which each look-up misses the cache.
type shrinkingMap[K comparable, V any] struct {
	of   map[K]V
	peak int
}

func (m *shrinkingMap[K, V]) put(k K, v V) {
	if m.of == nil {
		m.of = map[K]V{}
	}
	m.of[k] = v
	m.peak = max(m.peak, len(m.of))
}

func (m *shrinkingMap[K, V]) delete(k K) {
	const small, mostCopied = 256, 4096
	delete(m.of, k)
	switch n := len(m.of); {
	case n == 0:
		*m = shrinkingMap[K, V]{}
	case m.peak > small && n < min(m.peak/8, mostCopied):
		m.of, m.peak = maps.Collect(maps.All(m.of)), n
	}
}
