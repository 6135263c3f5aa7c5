package keyspace

import "testing"

func TestModesKeepTheirNumbers(t *testing.T) {
	for number, m := range map[Mode]Mode{1: KeyShare, 2: Shared, 3: NoKeyUpdate, 4: Exclusive, 5: Increment} {
		if m != number {
			t.Errorf("%v is %d, and was %d", m, m, number)
		}
	}
}

func TestAModesIndexIsAboveThoseOfAllThatItCovers(t *testing.T) {
	for _, m := range Modes {
		for _, o := range Modes {
			if m != o && m.Covers(o) && m.Index() <= o.Index() {
				t.Errorf("%v has index %d, and %v has %d", m, m.Index(), o, o.Index())
			}
		}
	}
}
