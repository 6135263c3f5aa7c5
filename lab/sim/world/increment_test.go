//go:build unix

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
)

// keepPaying has so many callers each lock key 0 of table 3 for a commit of 2 ms, again and again. It returns their count of commits.
func (d *bed) keepPaying(callers int, mode keyspace.Mode) *int {
	commits := 0
	var pay func()
	pay = func() {
		x := d.begin(d.anyClient())
		x.lock(3, mode, 0, func(err error) {
			x.client.After(2*time.Millisecond, func() {
				commits = must(commits+1, err)
				x.release()
				pay()
			})
		})
	}
	for range callers {
		d.anyClient().After(d.Between(0, 2*time.Millisecond), pay)
	}
	return &commits
}

func TestOneAccountCarriesFiftyTimesAsManyIncrementsAsWrites(t *testing.T) {
	t.Parallel()
	commits := func(mode keyspace.Mode) int {
		d := newBed(1, 200*time.Microsecond)
		n := d.keepPaying(100, mode)
		d.run(300 * time.Millisecond)
		return *n
	}
	if increments, writes := commits(keyspace.Increment), commits(keyspace.Exclusive); increments < 50*writes || writes == 0 {
		t.Errorf("it carries %d increments, or %d writes", increments, writes)
	}
}

// Rule 4.1. The stream's holders always overlap.
func TestAStreamInOneSharingModeStarvesNoOtherMode(t *testing.T) {
	t.Parallel()
	const s, i, n, x = keyspace.Shared, keyspace.Increment, keyspace.NoKeyUpdate, keyspace.Exclusive
	for _, c := range []struct{ stream, other keyspace.Mode }{{i, x}, {i, n}, {i, s}, {s, i}} {
		d := newBed(1, 200*time.Microsecond)
		commits := d.keepPaying(100, c.stream)
		d.run(20 * time.Millisecond)
		other, before := d.begin(d.Clients[0]), 0
		other.lock(3, c.other, 0, func(err error) {
			before = must(*commits, err)
			other.release()
		})
		if d.run(10 * time.Millisecond); before == 0 || *commits < before+100 {
			t.Errorf("%v among %v: it came after %d commits, of %d", c.other, c.stream, before, *commits)
		}
	}
}
