package membership

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/cluster/record"
)

// TestFormerCoordinatorsReturn is TestSeededSchedules with an ending that chance would hardly find. Coordinators are moved, often
// while one is away. Then those of an earlier list start again, cut off from the rest, and any may have been emptied.
// There is a second group only if as many folders are out of date as the assumptions rule out. It must then give way once the partition has healed.
func TestFormerCoordinatorsReturn(t *testing.T) {
	search(t, *seeds/3, 0, (*world).runWithFormerCoordinators)
}

type former struct {
	lists      []pastList
	returned   bool
	tooManyOld bool
}

// A pastList is one that a move has ended, with a copy of each folder from just before.
type pastList struct {
	record.Coordinators
	keepers record.Keepers
	copies  map[*machine]Disk
}

// note comes just before a move begins.
func (f *former) note(w *world, g *group) {
	if f == nil {
		return
	}
	past := pastList{g.holds.Coordinators, g.holds.Keepers, map[*machine]Disk{}}
	for _, m := range w.machines {
		past.copies[m] = m.Disk
	}
	f.lists = append(f.lists, past)
}

func (f *former) hasReturned() bool { return f != nil && f.returned }

// looksLikeAPowerLoss is the case in which, by the package's comment, no rule can prevent a second group.
func (f *former) looksLikeAPowerLoss() bool { return f != nil && f.tooManyOld }

func (w *world) runWithFormerCoordinators() {
	if w.size == 1 {
		return
	}
	w.former, w.anyDisks, w.unlucky = new(former), false, nil
	w.found()
	if everyNodeIsASeed := w.IntN(3) == 0; everyNodeIsASeed {
		for _, m := range w.machines {
			for _, seed := range w.machines {
				m.Seeds = append(m.Seeds, seed.Node.Addr)
			}
		}
	}
	calm := 100 + w.IntN(3000)
	run := func(steps int) {
		for range steps {
			if w.step(); w.IntN(calm) == 0 {
				w.fault()
			}
		}
	}
	for range 2 + w.IntN(4) {
		run(700)
		w.operate()
	}
	run(w.IntN(1500))
	if len(w.former.lists) == 0 {
		return
	}
	known := w.bringBack(pick(w, w.former.lists))
	for range 1500 {
		w.step()
	}
	if len(w.able()) > 1 {
		w.seen["second clusters"]++
	}

	clear(w.cuts)
	w.runUntil("the former coordinators have not given way", func() bool {
		able := w.able()
		if len(able) == 0 && w.emptied {
			return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.Disk.Coordinators.Version < known })
		}
		return len(able) == 1 && w.whole() && w.group(able[0]).holds.Coordinators.Version >= known
	})
}

// operate begins a move as an operator would.
func (w *world) operate() {
	to := pick(w, w.machines)
	for try := 0; try < 10 && (to.Phase != Idle || to.away); try++ {
		to = pick(w, w.machines)
	}
	g := w.live(to)
	if g == nil || !w.awake(to) {
		return
	}
	list := g.holds.Coordinators
	from := w.at(pick(w, list.Nodes).Addr)
	if i := slices.IndexFunc(list.Nodes, func(n record.Node) bool { return w.at(n.Addr).away }); i >= 0 {
		from = w.at(list.Nodes[i].Addr)
	}
	next, err := list.Begin(from.Node.Addr, to.Node)
	if err != nil {
		return
	}
	if w.IntN(3) == 0 {
		w.giveUp(pick(w, w.machines))
	}
	w.former.note(w, g)
	// The one that is away is as a rule the one that is replaced. Otherwise it misses a move that it is no part of.
	if w.IntN(4) > 0 && !slices.ContainsFunc(list.Nodes, func(n record.Node) bool { return w.at(n.Addr).away }) {
		pick(w, []*machine{from, from, w.at(pick(w, list.Nodes).Addr)}).away = true
	}
	w.begin(g, next)
}

// bringBack starts the coordinators of a past list, and some of its keepers, behind a partition.
// It returns the latest list that another folder shows to be saved.
func (w *world) bringBack(past pastList) (known int) {
	var present record.Checkpoint
	for _, g := range w.groups {
		if g.holds.After(present) {
			present = g.holds
		}
	}
	side := slices.DeleteFunc(record.Union(past.Nodes, past.keepers.All()), func(n record.Node) bool { return !past.Has(n.Addr) && w.IntN(3) == 0 })
	one, many, old := pick(w, side), w.IntN(3) == 0, 0
	for _, m := range w.machines {
		if m.away, m.frozenUntil = false, 0; !record.Among(side, m.Node.Addr) {
			if known = max(known, m.Disk.savedList()); !m.up {
				w.boot(m)
			}
			continue
		}
		w.cutOff(m, side)
		switch {
		case slices.Contains(present.Keepers.GivenUp, m.Node.Addr):
		case m.Node.Addr == one.Addr || many && w.IntN(4) > 0:
			m.Disk = past.copies[m]
			old++
		case m.Disk.Keepers.Version > past.keepers.Version && w.IntN(4) > 0:
			m.Disk, w.emptied = Disk{}, true
		}
		w.trace("%v %s returns with generation %d, list %d", w.now, m.Node.Name, m.Disk.Cluster.Generation, m.Disk.Coordinators.Version)
		w.boot(m)
	}
	w.former.returned, w.former.tooManyOld = true, old > 1 && w.couldStartFromOldFolders(side, past)
	return known
}

// couldStartFromOldFolders counts as the documents do: every keeper that was not given up is on that side, and none knows better.
func (w *world) couldStartFromOldFolders(side []record.Node, past pastList) bool {
	return slices.ContainsFunc(side, func(n record.Node) bool {
		c := w.at(n.Addr).Disk.Checkpoint
		return slices.ContainsFunc(c.Keepers.Lists(), func(list []record.Node) bool {
			return len(list) > 0 && !slices.ContainsFunc(list, func(k record.Node) bool {
				knowsBetter := w.at(k.Addr).Disk.Coordinators.Version > past.Version+2
				return !slices.Contains(c.Keepers.GivenUp, k.Addr) && (!record.Among(side, k.Addr) || knowsBetter)
			})
		})
	})
}

// cutOff lets a machine hear those of its side, and no others.
func (w *world) cutOff(m *machine, side []record.Node) {
	for _, other := range w.machines {
		until := time.Duration(0)
		if !record.Among(side, other.Node.Addr) {
			until = w.now + time.Hour
		}
		w.cuts[[2]*machine{m, other}], w.cuts[[2]*machine{other, m}] = until, until
	}
}

// finds reports whether m would take g for its etcd: g has a member at an address that m knows, and m does not disown it.
func (w *world) finds(m *machine, g *group) bool {
	return !m.Disk.Disowns(g.holds) && slices.ContainsFunc(m.Disk.Coordinators.All(), func(n record.Node) bool {
		return w.at(n.Addr).started && w.at(n.Addr).Group == g.name
	})
}

// canvass is rules 3 and 4 of package discovery.
func (w *world) canvass(m *machine) {
	if !m.Serves() {
		m.Listening = !record.Among(m.Disk.Coordinators.All(), m.Node.Addr) // only a coordinator listens
		for _, addr := range m.Seeds {
			if seed := w.at(addr); w.hears(m, seed) {
				w.learn(m, seed.Disk.Checkpoint)
			}
		}
	}
	called := record.Addrs(m.Disk.Coordinators.All())
	if m.Serves() {
		called = slices.Concat(called, m.Seeds, m.Disk.Moved.From)
	} else if len(called) == 0 || w.live(m) != nil {
		return
	}
	other := w.at(pick(w, called))
	for _, pair := range [][2]*machine{{m, other}, {other, m}} {
		if a, b := pair[0], pair[1]; w.hears(a, b) && a.Serves() && a.Disk.GivesWayTo(b.Disk.Checkpoint) {
			a.State = a.Learn(b.Disk.Checkpoint)
		}
	}
}
