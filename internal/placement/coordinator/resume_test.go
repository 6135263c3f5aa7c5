package coordinator

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/placement/record"
)

func TestWhoMayStartFromDisk(t *testing.T) {
	three, five := []uint64{1, 2, 3}, []uint64{1, 2, 3, 4, 5}
	disk := func(id, index uint64, voters []uint64) record.Seat {
		return record.Seat{ID: id, Term: 2, Index: index, Voters: voters}
	}
	running := func(s record.Seat) record.Seat {
		s.Running = true
		return s
	}
	for _, c := range []struct {
		name   string
		seats  []record.Seat
		waited time.Duration
		start  []uint64
	}{
		{"alone", []record.Seat{disk(1, 9, []uint64{1})}, 0, []uint64{1}},
		{"an old disk stays out", []record.Seat{disk(1, 10, three), disk(2, 900, three), disk(3, 800, three)}, time.Hour, []uint64{2, 3}},
		{"all equal: a majority start", []record.Seat{disk(1, 9, three), disk(2, 9, three), disk(3, 9, three)}, 0, []uint64{1, 2}},
		{"the freshest joins one that runs", []record.Seat{disk(1, 10, three), disk(2, 900, three), running(disk(3, 5, three))}, 0, []uint64{2}},
		{"a bare majority waits", []record.Seat{disk(1, 10, three), disk(2, 900, three)}, time.Second, nil},
		{"an empty disk is no witness", []record.Seat{disk(1, 10, three), disk(2, 900, three), {}}, time.Second, nil},
		{"but not for ever", []record.Seat{disk(1, 10, three), disk(2, 900, three)}, 7 * time.Second, []uint64{1, 2}},
		{"a minority never starts", []record.Seat{disk(1, 9, five), disk(2, 9, five)}, time.Hour, nil},
		{"four of five are enough", []record.Seat{disk(1, 1, five), disk(2, 9, five), disk(3, 8, five), disk(4, 7, five)}, 0, []uint64{2, 3, 4}},
		{"a disk from when it was alone", []record.Seat{disk(7, 10, []uint64{7}), disk(2, 900, three)}, time.Hour, []uint64{}},
		{"even if little has happened since", []record.Seat{disk(7, 10, []uint64{7}), running(disk(2, 50, three))}, time.Hour, nil},
		{"or it is a voter still", []record.Seat{disk(1, 10, []uint64{1}), disk(2, 900, three)}, time.Hour, []uint64{2}},
		{"nobody starts beside the only voter", []record.Seat{disk(1, 10, []uint64{1}), disk(2, 50, []uint64{2})}, time.Hour, []uint64{2}},
		{"its learner may be ahead of it", []record.Seat{disk(1, 10, []uint64{1}), disk(2, 11, []uint64{1})}, time.Hour, []uint64{1}},
		{"or run with a later term", []record.Seat{disk(1, 10, []uint64{1}), {ID: 4, Running: true, Term: 102, Voters: three}}, 0, []uint64{1}},
		{"a later term beats a longer log", []record.Seat{disk(1, 90, three), disk(2, 80, three), {ID: 3, Term: 3, Index: 5, Voters: three}}, 0, []uint64{1, 3}},
	} {
		var start []uint64
		for i, s := range c.seats {
			if s.ID != 0 && !s.Running && mayResume(s, slices.Delete(slices.Clone(c.seats), i, i+1), false, c.waited).start {
				start = append(start, s.ID)
			}
		}
		if !slices.Equal(start, c.start) {
			t.Errorf("%s: %v start, want %v", c.name, start, c.start)
		}
	}
}

func TestABareMajorityThatHasHeardFromAllWaitsOnlyForLeases(t *testing.T) {
	const young, old = record.Lease, 2 * record.Lease
	for _, c := range []struct {
		name        string
		disks, lost []time.Duration // the uptimes of the voters' nodes, its own first
		all, start  bool
	}{
		{"only it has restarted", []time.Duration{young, old}, []time.Duration{old}, true, true},
		{"only the empty one has", []time.Duration{old, old}, []time.Duration{young}, true, true},
		{"those two may have taken a renewal", []time.Duration{young, old}, []time.Duration{young}, true, false},
		{"or the two with disks", []time.Duration{young, young}, []time.Duration{old}, true, false},
		{"a silent node may have a longer log", []time.Duration{old, old}, []time.Duration{old}, false, false},
		{"two of five", []time.Duration{young, old, old}, []time.Duration{young, old}, true, true},
		{"three of five", []time.Duration{young, old, old}, []time.Duration{young, young}, true, false},
	} {
		voters := []uint64{1, 2, 3, 4, 5}[:len(c.disks)+len(c.lost)]
		var seats []record.Seat
		for i, up := range c.disks {
			seats = append(seats, record.Seat{ID: voters[i], Term: 2, Index: 9, Voters: voters, Uptime: up})
		}
		for _, up := range c.lost {
			seats = append(seats, record.Seat{Uptime: up})
		}
		if v := mayResume(seats[0], seats[1:], c.all, time.Second); v.start != c.start || len(v.absent) != len(c.lost) {
			t.Errorf("%s: got %+v", c.name, v)
		}
	}
}

func TestWhenAMemberNeedNotWaitToBeGreeted(t *testing.T) {
	seat := func(id uint64, voters ...uint64) record.Seat { return record.Seat{ID: id, Voters: voters} }
	for _, c := range []struct {
		name  string
		seats []record.Seat // its own first
		want  bool
	}{
		{"all three", []record.Seat{seat(1, 1, 2, 3), seat(2, 3, 2, 1), seat(3, 1, 2, 3)}, true},
		{"both of two, and their new learner", []record.Seat{seat(1, 1, 2), seat(2, 1, 2), seat(4)}, true},
		{"the one that lost its disk may have known more", []record.Seat{seat(1, 1, 2, 3), seat(2, 1, 2, 3), {}}, false},
		{"a removal that the others have not seen", []record.Seat{seat(1, 1, 2), seat(2, 1, 2), seat(3, 1, 2, 3)}, false},
		{"one knows of a later voter", []record.Seat{seat(1, 1, 2), seat(2, 1, 2, 4)}, false},
		{"an only voter has no witness", []record.Seat{seat(1, 1)}, false},
	} {
		if got := unanimous(c.seats[0], c.seats[1:]); got != c.want {
			t.Errorf("%s: got %v", c.name, got)
		}
	}
}
