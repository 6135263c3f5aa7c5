package membership

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"rowlock/internal/cluster/record"
)

// seatsView has a letter for each node, and the coordinators before the slash. v votes, n runs and has no member, - is gone, l is leaving,
// s is scratch, and f cannot write. A capital is named. The zones have a letter for each too, unless they are empty.
func seatsView(nodes, zones string) (c record.Checkpoint, members []record.Member, answers []State) {
	seats, others, _ := strings.Cut(nodes, "/")
	states := coordinators(strings.Repeat("g", len(seats)) + " " + strings.Repeat("g", len(others)))
	c = states[0].Disk.Checkpoint
	c.Seating.Auto = true
	for i, kind := range strings.ToLower(seats + others) {
		s := states[i]
		if rune((seats + others)[i]) != kind {
			c.Seating.Named = append(c.Seating.Named, s.Node)
		}
		switch {
		case kind == '-':
			continue
		case kind == 'f':
			s.Heard = &c
		case i < len(seats) && kind != 'n':
			s = s.Join(c.Cluster.Group).Vote()
			s.HasLeader = true
		}
		m := record.Member{Node: s.Node, ID: s.Attempt, Scratch: kind == 's', Leaving: kind == 'l'}
		if zones != "" {
			m.Zone = strings.ReplaceAll(zones, "/", "")[i : i+1]
		}
		answers, members = append(answers, s), append(members, m)
	}
	return c, members, answers
}

func TestWhichMoveAStewardBegins(t *testing.T) {
	for _, test := range []struct {
		nodes, zones, move string
		after              time.Duration
	}{
		{"v/nnnnn", "", "", 0},
		{"vvv/n", "", "", 0},
		{"vvv/nsf", "", "", 0},
		{"vvv/Nn", "", ">d", 0},
		{"vvvv/n", "", ">e", 0},
		{"VVVv/", "", "d>", 0},
		{"vv-/", "", "", 0},
		{"vv-/sfln", "", "c>g", goneAfter},
		{"vvn/n", "", "c>d", voteWithin},
		{"vvs/n", "", "c>d", 0},
		{"v--/nnn", "", "", 0},
		{"vvvv-/", "", "", 0},
		{"vvv--/", "", "d>", goneAfter},
		{"vvvvl/n", "", "", 0}, // it is expected back
		{"vvvl-/", "", "e>", 0},
		{"vvv-/l", "", "d>", 0},
		{"VVVVv/N", "", "e>f", steadyAfter - 1},
		{"VVVVV/n", "xxyyx/z", "a>f", steadyAfter - 1},
		{"VVVVV/n", "xxxxx/y", "", 0},
		{"VVVVv/n", "xxyzy/w", "e>f", steadyAfter - 1},
		{"vvvv-/nnn", "xxyyz/xzy", "e>g", goneAfter},
	} {
		var st Steward
		c, members, states := seatsView(test.nodes, test.zones)
		moveAt := func(now time.Duration) string {
			if next := st.NextSeats(c, members, states, now); next.Moving() {
				return next.Move.From.Name + ">" + next.Move.To.Name
			}
			return ""
		}
		early, due := moveAt(0)+moveAt(test.after), test.after+1
		if test.move == "" {
			due = time.Hour
		}
		if got := moveAt(due); got != test.move || test.after > 0 && early != "" {
			t.Errorf("%+v: it begins %q before that, and then %q", test, early, got)
		}
		if c.Seating.Auto = false; moveAt(2*time.Hour) != "" {
			t.Errorf("%+v: it changes coordinators that are fixed", test)
		}
	}
}

func TestANodeThatDidNotVoteGetsNoSeatForAWhile(t *testing.T) {
	var st Steward
	c, members, states := seatsView("VVN/n", "")
	st.NextSeats(c, members, states, 0)
	c.Coordinators = st.NextSeats(c, members, states, time.Minute).Finish()
	states[3] = states[3].Join(c.Cluster.Group).Vote()
	states[3].HasLeader = true
	for now := time.Minute; ; now += time.Second {
		if moving, due := st.NextSeats(c, members, states, now).Moving(), now >= time.Minute+barredFor+steadyAfter; moving != due {
			t.Fatalf("after %v a move has begun: %v", now, moving)
		} else if due {
			return
		}
	}
}

func TestAStewardEndsAMoveOnlyOnceItIsSaved(t *testing.T) {
	for saved, want := range map[int]bool{4: false, 5: true} {
		c, members, states := seatsView("vvvvv/nnnn", "")
		c.Coordinators, _ = c.Coordinators.Change(record.Move{From: states[4].Node})
		for i := range saved {
			states[i].Disk.Coordinators = c.Coordinators
		}
		if ended := !new(Steward).NextSeats(c, members, states, 0).Moving(); ended != want {
			t.Errorf("%d of 9 have saved it, and it has ended: %v", saved, ended)
		}
	}
}

func TestAStewardGivesUpAFixedSeatsNewcomerOnlyForAnOperator(t *testing.T) {
	for relieved, want := range map[string]bool{"a": false, "a d": true} {
		var st Steward
		c, members, states := seatsView("vvv/nN", "")
		c.Seating.Auto, c.Seating.Relieved = false, strings.Fields(relieved)
		c.Coordinators, _ = c.Coordinators.Begin("a", states[3].Node)
		for i := range states {
			states[i].Disk.Coordinators = c.Coordinators
		}
		if !st.NextSeats(c, members, states, 0).Moving() {
			t.Errorf("with %s relieved, the newcomer gets no time to vote", relieved)
		}
		if ended := !st.NextSeats(c, members, states, time.Hour).Moving(); ended != want {
			t.Errorf("with %s relieved, the move has ended: %v", relieved, ended)
		}
	}
}

func TestKeepersSpreadOutOverZonesThatComeLater(t *testing.T) {
	c, members, states := seatsView("vvv/"+strings.Repeat("n", 42), "")
	c.Keepers.Nodes = c.Keepers.Nodes[:record.MaxKeepers]
	for i := range members {
		members[i].Place = record.Place{Zone: strconv.Itoa(i / 15), Machine: strconv.Itoa(i / 3)}
	}
	var st Steward
	for range 30 {
		c.Keepers = st.Next(c, members, states, 0).Finish()
	}
	sp := byAddr(members).spread(c.Keepers.Nodes)
	if len(c.Keepers.Nodes) != record.MaxKeepers || sp.zones.excess(5) > 0 || len(sp.machines) < 12 || st.Next(c, members, states, 0).Changing() {
		t.Errorf("the keepers are at %v, or still change", sp.machines)
	}
}

// Both have made one move since they parted, so neither has missed more than the other.
func TestOfTwoGroupsThatHaveMadeAsManyMovesTheEarlierGivesWay(t *testing.T) {
	states := coordinators("ggg gg")
	var groups [2]State
	for i := range groups {
		s := states[i]
		list, _ := s.Disk.Coordinators.Begin("c", states[3+i].Node)
		s.Disk.Coordinators, s.Disk.Cluster.Group, s.Disk.Cluster.Generation = list.Finish(), strconv.Itoa(i), uint64(10+i)
		groups[i] = s.Join(s.Disk.Cluster.Group).Vote()
	}
	for i, want := range []Ending{Outranked, ""} {
		if got := groups[i].Learn(groups[1-i].Disk.Checkpoint).Ending; got != want {
			t.Errorf("group %d has the ending %q", i, got)
		}
	}
}
