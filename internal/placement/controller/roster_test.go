package controller

import (
	"strings"
	"testing"

	"rowlock/internal/placement/record"
)

func TestChoosingCoordinators(t *testing.T) {
	// Each letter is a node.
	for _, c := range []struct{ name, roster, live, draining, gone, large, volunteers, want, retiring string }{
		{name: "two nodes need one", roster: "a", live: "ab", want: "a"},
		{name: "four need three", roster: "a", live: "abcd", want: "abc"},
		{name: "no more than five", roster: "a", live: "abcdefg", want: "abcde"},
		{name: "large nodes first", roster: "a", live: "abcd", large: "d", want: "adb"},
		{name: "one that is briefly away stays", roster: "abc", live: "abd", want: "abc"},
		{name: "one that is gone is replaced", roster: "abc", live: "abd", gone: "c", want: "abd", retiring: "c"},
		{name: "three never shrink", roster: "abc", live: "ab", gone: "c", want: "abc"},
		{name: "five shrink to three", roster: "abcde", live: "abc", gone: "de", want: "abc", retiring: "de"},
		{name: "a draining one is replaced", roster: "a", live: "ab", draining: "a", want: "b", retiring: "a"},
		{name: "or stays if it cannot be", roster: "abcde", live: "abcde", draining: "a", want: "abcde"},
		{name: "three volunteers are all that it takes", roster: "a", live: "abcdefg", volunteers: "aef", large: "b", want: "aef"},
		{name: "five volunteers all serve", roster: "a", live: "abcdefg", volunteers: "acefg", want: "acefg"},
		{name: "others make up three", roster: "a", live: "abcdefg", volunteers: "g", want: "agb"},
		{name: "volunteers take over", roster: "abcde", live: "abcdefgh", volunteers: "fgh", want: "fgh", retiring: "abcde"},
		{name: "a volunteer that is briefly away stays", roster: "abc", live: "abdef", volunteers: "abc", want: "abc"},
		{name: "another stands in for one of three", roster: "abc", live: "abdef", gone: "c", volunteers: "abc", want: "abd", retiring: "c"},
		{name: "until it is back", roster: "abd", live: "abcdef", volunteers: "abc", want: "abc", retiring: "d"},
		{name: "but not for one of five", roster: "abcde", live: "abcdfg", gone: "e", volunteers: "abcde", want: "abcd", retiring: "e"},
	} {
		node := func(r rune) record.Node { return record.Node{Name: string(r), Addr: string(r)} }
		var old record.Roster
		for _, r := range c.roster {
			old.Nodes = append(old.Nodes, node(r))
		}
		var live []record.Member
		for _, r := range c.live {
			old.Heirs = append(old.Heirs, node(r))
			live = append(live, record.Member{Node: node(r), Capacity: float64(1 + strings.Count(c.large, string(r))),
				Volunteer: strings.ContainsRune(c.volunteers, r), Draining: strings.ContainsRune(c.draining, r)})
		}
		got := choose(old, live, func(addr string) bool { return strings.Contains(c.gone, addr) })
		if letters(got.Nodes) != c.want || letters(got.Retiring) != c.retiring {
			t.Errorf("%s: got %q with %q retiring", c.name, letters(got.Nodes), letters(got.Retiring))
		}
		if again := choose(got, live, func(addr string) bool { return strings.Contains(c.gone, addr) }); letters(again.Nodes) != c.want {
			t.Errorf("%s: %q then became %q", c.name, c.want, letters(again.Nodes))
		}
	}
}

func letters(nodes []record.Node) (s string) {
	for _, n := range nodes {
		s += n.Name
	}
	return s
}
