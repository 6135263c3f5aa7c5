package held

import "rowlock/internal/clock"

// agedAtOnce take a few microseconds.
const agedAtOnce = 64

// IsOld reports whether AgeThin has passed the transaction of t.
func (t *Thin) IsOld() bool { return t.old }

// AgeThin marks as old a slice of the transactions whose first thin grant came before a time, and shows each grant to aging just before.
// An old transaction gets no further thin grant. It returns when the first came of the oldest that is still young, or 0 if none is.
func (s *Store) AgeThin(than clock.Time, aging func(*Thin)) (oldest clock.Time) {
	left := min(agedAtOnce, s.config.Slice)
	for first := range s.thin.young.All {
		if first.Since >= than || left == 0 {
			return first.Since
		}
		for t := first; t != nil; t = t.Next {
			aging(t)
			t.old = true
		}
		s.thin.old.Push(&first.byAge, first)
		left--
	}
	return 0
}
