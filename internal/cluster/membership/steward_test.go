package membership

import (
	"strings"
	"testing"
	"time"

	"rowlock/internal/cluster/record"
)

// stewardsView has a letter for each node. Of the keepers, which come before the slash, k runs, - is silent, x is silent and given up,
// l is leaving, and f cannot write. Of the others, n runs, s is scratch, and f cannot write. The first three are the coordinators.
func stewardsView(nodes string) (c record.Checkpoint, members []record.Member, states []State) {
	keepers, others, _ := strings.Cut(nodes, "/")
	states = coordinators("ggg " + strings.Repeat("g", len(keepers+others)-3))
	c = states[0].Disk.Checkpoint
	c.Keepers.Nodes = c.Keepers.Nodes[:len(keepers)]
	var answers []State
	for i, kind := range keepers + others {
		s := states[i]
		switch s.Disk.Checkpoint = c; kind {
		case 'x':
			c.Keepers.GivenUp = append(c.Keepers.GivenUp, s.Node.Addr)
		case 'f':
			s.Heard = &c
		}
		if kind != '-' && kind != 'x' {
			answers, members = append(answers, s), append(members, record.Member{Node: s.Node, Scratch: kind == 's', Leaving: kind == 'l'})
		}
	}
	return c, members, answers
}

func TestWhomAStewardChooses(t *testing.T) {
	for nodes, want := range map[string]struct{ atOnce, later int }{
		"kkk/":                {3, 3},
		"kkk/nn":              {5, 5},
		"kkk/sf":              {3, 3},
		"kkk/nnnnnnnnnnnnnnn": {15, 15},
		"kkkk-/":              {5, 4},
		"kkkkf/":              {5, 4},
		"kkkkx/":              {4, 4},
		"kk-kk/":              {5, 5}, // a coordinator stays
		"kk-/n":               {3, 3}, // one of three has not heard
		"kkkkl/":              {5, 5},
		"kkk-l/":              {3, 3}, // without it a full start would wait
		"kklk--/":             {4, 4}, // and without this one, the list could never change again
	} {
		var st Steward
		c, members, states := stewardsView(nodes)
		atOnce, later := st.Next(c, members, states, 0), st.Next(c, members, states, 2*replaceAfter)
		if len(atOnce.Nodes) != want.atOnce || len(later.Nodes) != want.later {
			t.Errorf("%s: it chooses %v at once, and %v later", nodes, record.Addrs(atOnce.Nodes), record.Addrs(later.Nodes))
		}
	}
}

func TestAnAbsentKeeperThatIsBackIsListedAgainOrForgotten(t *testing.T) {
	full := strings.Repeat("k", record.MaxKeepers)
	for nodes, want := range map[string]struct{ listed, absent bool }{
		"kkk/n": {true, false}, full[1:] + "/nnnn": {true, false}, "kkk/s": {}, full + "/n": {},
		"kkk/-": {false, true}, "kkk/f": {false, true}, full + "/l": {false, true}, full + "/f": {false, true},
	} {
		c, members, states := stewardsView(nodes)
		last := string(rune('a' + len(nodes) - 2))
		c.Keepers.Absent = []record.Node{{Name: last, Addr: last}}
		if k := new(Steward).Next(c, members, states, 0).Finish(); k.Has(last) != want.listed || record.Among(k.Absent, last) != want.absent {
			t.Errorf("%s: the keepers become %+v", nodes, k)
		}
	}
}

func TestAClusterOfTwoNodesIsFoundedWithOneKeeper(t *testing.T) {
	a, b := State{Node: record.Node{Addr: "a"}}, State{Node: record.Node{Addr: "b"}}
	p, err := PlanInit(record.Backup{Shards: 1}.First("test", []record.Node{b.Node}), []State{a, b})
	if got := record.Addrs(p.First.Keepers.Nodes); err != nil || len(got) != 1 || got[0] != "b" {
		t.Errorf("its keepers are %v (%v)", got, err)
	}
}

func TestTheOnlyKeeperOfTwoNodesWaitsForTheOthersFolder(t *testing.T) {
	states := coordinators("g g")
	c := states[0].Disk.Checkpoint
	c.Keepers.Nodes = c.Keepers.Nodes[:1]
	founded, _ := PlanInit(c, states)
	joined := new(Steward).Next(c, []record.Member{{Node: states[0].Node}, {Node: states[1].Node}}, states, 0)
	for how, k := range map[string]record.Keepers{"founded with it": founded.First.Keepers, "joined by it": joined} {
		for disks, want := range map[string]string{"g -": "waiting for b:", "g e": "those of b are empty", "g g": ""} {
			states := coordinators(disks)
			for i := range states {
				states[i].Disk.Keepers = k
			}
			if d := decide(states, time.Hour); !strings.Contains(d.Why, want) || (d.Action == Propose) != (want == "") {
				t.Errorf("%s, %s: got %v, since %q", how, disks, d.Action, d.Why)
			} else if want != "" && !strings.Contains(d.Why, "old copy") {
				t.Errorf("%s, %s: the advice hides what a recovery can lose: %q", how, disks, d.Why)
			}
			if p, err := PlanRecovery(Recovery{Coordinators: c.Coordinators.Nodes, Stopped: []string{"b"}}, states[0].Disk.Checkpoint, states, "test"); err != nil || p.Founding != nil {
				t.Errorf("%s, %s: a recovery is forced, or fails with %v", how, disks, err)
			}
		}
	}
}

// The keeper e has stopped, and the last node has taken its name. That says nothing of e's folder, which may return.
func TestAKeeperIsAwaitedThoughAnotherNodeHasItsName(t *testing.T) {
	for nodes, want := range map[string]string{"kkkk-/": "a b c d e", "kkkk-/n": "a b c d f e", "kkkk-/s": "a b c d e", "kkkk-/f": "a b c d e"} {
		var st Steward
		c, members, states := stewardsView(nodes)
		last := len(members) - 1
		members[last].Name, states[last].Node.Name = "e", "e"
		for round := range time.Duration(10) {
			c.Keepers = st.Next(c, members, states, round*replaceAfter)
			for i := range states {
				states[i].Disk.Keepers = c.Keepers
			}
		}
		if got := strings.Join(record.Addrs(c.Keepers.WithAbsent()), " "); got != want {
			t.Errorf("%s: a start waits for %s, want %s", nodes, got, want)
		}
	}
}

// An operator gives it up by that name.
func TestAKeeperIsListedUnderItsPresentName(t *testing.T) {
	c, members, states := stewardsView("kkkk/")
	members[3].Name, states[3].Node.Name = "z", "z"
	if k := new(Steward).Next(c, members, states, 0); k.Nodes[3].Name != "z" {
		t.Errorf("the keepers become %+v", k)
	}
}

func TestAChangeOfKeepersTakesMajoritiesOfBothListsAndAllOfThree(t *testing.T) {
	for _, test := range []struct {
		old, next, saved, givenUp string
		finishes                  bool
	}{
		{"abcde", "cdefg", "cde", "", true},
		{"abcde", "cdefg", "efg", "", false},
		{"abcde", "cdefg", "abc", "", false},
		{"abc", "abde", "abde", "", false},
		{"abc", "abde", "abd", "c", true},
		{"abcde", "abc", "abde", "", false},
	} {
		states := coordinators("ggg gggg")
		c := states[0].Disk.Checkpoint
		list := func(names string) []record.Node {
			return except(c.Keepers.Nodes, states, func(s State) bool { return !strings.Contains(names, s.Node.Name) })
		}
		c.Keepers = record.Keepers{Nodes: list(test.old), GivenUp: strings.Fields(test.givenUp)}.Begin(list(test.next))
		states = only(states, func(s State) bool { return strings.Contains(test.saved, s.Node.Name) })
		for i := range states {
			states[i].Disk.Checkpoint = c
		}
		var st Steward
		if got := st.Next(c, nil, states, 0); got.Changing() == test.finishes {
			t.Errorf("%+v: got %+v", test, got)
		} else if later := st.Next(c, nil, states, time.Hour); !test.finishes && len(later.Nodes)+len(later.Old) != len(test.old) {
			t.Errorf("%+v: it is not taken back: %+v", test, later)
		}
	}
}

// The one that asks has not heard that the keepers have changed. The former keepers still follow the map.
func TestAFolderCountsOnlyUnderItsOwnListOfKeepers(t *testing.T) {
	states := coordinators("ggg")
	c := states[0].Disk.Checkpoint
	for i := range states {
		states[i].Disk.Keepers.Version += 2
		states[i].HasRead = true
	}
	if Saved(c, states) {
		t.Error("former keepers have saved a change")
	}
}
