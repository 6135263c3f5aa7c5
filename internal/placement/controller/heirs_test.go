package controller

import (
	"slices"
	"strings"
	"testing"

	"rowlock/internal/placement"
	"rowlock/internal/placement/record"
)

func TestOnlyANodeThatEveryCoordinatorKnowsOfIsTakenIn(t *testing.T) {
	// Each letter is a node, and one that is not live is gone. A roster is its nodes, heirs, nominees and forgotten.
	for _, c := range []struct{ name, roster, live, unsaved, told, late, volunteers, want string }{
		{name: "a roster of one asks nobody", roster: "a///", live: "abcd", want: "abc//d/"},
		{name: "and has no heir", roster: "a///", live: "ab", want: "a///"},
		{name: "two spares are nominated", roster: "abc///", live: "abcdef", want: "abc//de/"},
		{name: "all have them on disk", roster: "abc//de/", live: "abcdef", want: "abcde//f/"},
		{name: "one has not", roster: "abc//de/", live: "abcdef", unsaved: "b", want: "abc//de/"},
		{name: "an heir replaces", roster: "abc/d//", live: "abd", want: "abd///"},
		{name: "also while another is nominated", roster: "abc/e/d/", live: "abde", want: "abe//d/"},
		{name: "a latecomer does not", roster: "abc//d/", live: "abd", want: "abc//d/"},
		{name: "until the silent one is forgotten", roster: "abc//d/", live: "abd", told: "c", want: "abd///c"},
		{name: "which is remembered", roster: "abc///c", live: "abd", want: "abc//d/c"},
		{name: "but not once its address is in use again", roster: "abc///c", live: "abc", want: "abc///"},
		{name: "five drop a silent one, and can then agree", roster: "abcde//f/", live: "abcdf", want: "abcd//f/"},
		{name: "an heir that is gone is none", roster: "abc/d//", live: "abc", want: "abc///"},
		{name: "nor is one that is outdone", roster: "abcde/gh/f/", live: "abcdefgh", want: "abcde/gf//"},
		{name: "a nominee that is late stays one", roster: "abc//d/", live: "abcd", unsaved: "b", late: "d", want: "abc//d/"},
		{name: "but not one that is gone", roster: "abc//d/", live: "abc", unsaved: "b", want: "abc///"},
		{name: "a volunteer's seat is kept for it", roster: "abcd/fg//", live: "abcdefg", volunteers: "abcde", want: "abcd/fg/e/"},
	} {
		var lists [4][]record.Node
		for i, list := range strings.Split(c.roster, "/") {
			for _, r := range list {
				lists[i] = append(lists[i], record.Node{Name: string(r), Addr: string(r)})
			}
		}
		r := round{Map: &placement.Map{Roster: record.Roster{Nodes: lists[0], Heirs: lists[1], Nominees: lists[2], Forgotten: names(lists[3]), Revision: 7}}}
		for _, name := range strings.Split(c.live, "") {
			r.members = append(r.members, record.Member{Node: record.Node{Name: name, Addr: name}, Volunteer: strings.Contains(c.volunteers, name),
				Saved: int64(7 - strings.Count(c.unsaved, name)), Forgotten: strings.Split(c.told, "")})
		}
		gone := func(addr string) bool { return !record.Alive(r.members, addr) }
		fit := slices.DeleteFunc(slices.Clone(r.members), func(m record.Member) bool { return m.Name == c.late })
		next := nominate(choose(r.agree(), fit, gone), fit, gone)
		if got := strings.Join([]string{letters(next.Nodes), letters(next.Heirs), letters(next.Nominees), strings.Join(next.Forgotten, "")}, "/"); got != c.want {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}
