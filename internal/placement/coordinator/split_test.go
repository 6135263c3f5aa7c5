package coordinator

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/placement/record"
)

func TestWhenAStartCouldMakeASecondQuorum(t *testing.T) {
	ids := func(letters string) (list []uint64) {
		for _, r := range letters {
			list = append(list, uint64(r))
		}
		return list
	}
	disk := func(id rune, index uint64, voters string) record.Seat {
		return record.Seat{ID: uint64(id), Term: 2, Index: index, Voters: ids(voters)}
	}
	disks := func(present, voters string) (seats []record.Seat) {
		for _, id := range present {
			seats = append(seats, disk(id, 9, voters))
		}
		return seats
	}
	for _, c := range []struct {
		name   string
		seats  []record.Seat // its own first
		voters string
		silent int
		split  bool
	}{
		{"all three voters need no heir", disks("abc", "abc"), "abc", 2, false},
		{"one silent node is no quorum", disks("ab", "abc"), "abc", 1, false},
		{"however old a disk is", []record.Seat{disk('a', 9, "abc"), disk('b', 900, "abc")}, "abc", 1, false},
		{"a voter and an heir can be one", disks("ab", "abc"), "abc", 2, true},
		{"two may be three, less a removal that was never committed", disks("ab", "ab"), "ab", 2, true},
		{"as four may be five", disks("abc", "abcd"), "abcd", 2, true},
		{"three of five", disks("abc", "abcde"), "abcde", 2, true},
		{"four of five", disks("abcd", "abcde"), "abcde", 3, false},
		{"a learner may have been promoted", disks("acd", "abc"), "abc", 1, true},
		{"but not without one of these", disks("abd", "ab"), "ab", 1, false},
		{"and a removed voter is no learner", append(disks("ac", "abc"), record.Seat{ID: 'd', Voters: ids("abc"), Removed: true}), "abc", 1, false},
		{"an heir knows of later voters", []record.Seat{disk('a', 9, "abc"), disk('c', 9, "abc"), disk('d', 50, "abd")}, "abd", 1, true},
		{"also if its log is shorter, in a later term", []record.Seat{disk('a', 9, "abc"), disk('c', 9, "abc"), {ID: 'd', Term: 3, Index: 8, Voters: ids("abd")}}, "abd", 1, true},
		{"or they have answered", []record.Seat{disk('a', 9, "abc"), disk('b', 50, "abd"), disk('d', 50, "abd")}, "abd", 0, true},
		{"but are no quorum without it", []record.Seat{disk('a', 9, "abc"), disk('c', 9, "abc"), disk('d', 50, "abd"), {}}, "abd", 0, false},
		{"a replaced voter holds nobody up", []record.Seat{disk('a', 50, "abd"), disk('c', 9, "abc"), disk('d', 50, "abd")}, "abd", 1, false},
		{"majorities one change apart overlap", []record.Seat{disk('a', 9, "abc"), disk('b', 10, "abcd"), disk('d', 10, "abcd")}, "abcd", 1, false},
		{"also after a removal", []record.Seat{disk('a', 9, "abcd"), disk('b', 10, "abc"), disk('c', 10, "abc")}, "abc", 1, false},
	} {
		if v := mayResume(c.seats[0], c.seats[1:], false, time.Hour); !slices.Equal(v.voters, ids(c.voters)) {
			t.Errorf("%s: the verdict has the voters %v", c.name, v.voters)
		}
		if split := maySplit(c.seats[0], c.seats[1:], ids(c.voters), c.silent); split != c.split {
			t.Errorf("%s: got %v", c.name, split)
		}
	}
}
