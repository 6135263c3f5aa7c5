package membership

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/cluster/record"
	"rowlock/lab/suite"
)

// TestFormerCoordinatorsReturn is TestSeededSchedules with an ending that chance would hardly find. Coordinators are moved, often
// while one is away. Then those of an earlier list start again, cut off from the rest, and any that has been replaced may have been emptied.
// With one old folder, or after one move, there is never a second group. Otherwise it must give way once the partition has healed.
func TestFormerCoordinatorsReturn(t *testing.T) {
	var moves, refused, second int
	schedules := suite.Seeds(*seeds / 3)
	for seed := *firstSeed; seed < *firstSeed+max(schedules, 1); seed++ {
		w := newWorld(uint64(seed))
		if *seeds == 1 {
			w.trace = t.Logf
		}
		if w.size == 1 {
			continue
		}
		w.runWithFormerCoordinators()
		if w.broken != "" {
			t.Fatalf("seed %d, with %d coordinators: %s", seed, w.size, w.broken)
		}
		moves, refused, second = moves+w.moves, refused+w.former.refused, second+w.former.secondClusters
	}
	t.Logf("%d schedules had %d moves, %d that were refused, and %d second clusters that gave way", schedules, moves, refused, second)
}

type former struct {
	lists    []pastList
	returned bool
	oldDisks int
	oneMove  bool // no second move had begun since the list of those that returned

	refused, secondClusters int
}

// A pastList is one that a move has ended, with a copy of each of its coordinators' folders from just before.
type pastList struct {
	record.Coordinators
	copies map[*machine]Disk
}

func (f *former) hasReturned() bool { return f != nil && f.returned }

// looksLikeAPowerLoss is the case in which, by the package's comment, no rule can prevent a second group.
func (f *former) looksLikeAPowerLoss() bool { return f != nil && f.oldDisks > 1 && !f.oneMove }

func (w *world) runWithFormerCoordinators() {
	w.former, w.anyDisks, w.unlucky = new(former), false, nil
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
		w.former.secondClusters++
	}

	clear(w.cuts)
	for deadline := w.now + 10*time.Minute; w.broken == ""; w.step() {
		if able := w.able(); len(able) == 1 && w.whole() && w.group(able[0]).holds.Coordinators.Version >= known {
			return
		} else if w.now > deadline {
			w.fail("the former coordinators have not given way: list %d was saved, and %v can commit", known, able)
		}
	}
}

// operate begins a move as an operator would, who keeps any promise that the command asks for.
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
	var stopped []string
	for _, n := range g.holds.Moved.Unaware {
		if m := w.at(n.Addr); m.away && !next.Has(n.Addr) && w.IntN(3) == 0 {
			w.stop(m)
			m.Disk, stopped = Disk{}, append(stopped, n.Name)
		}
	}
	if CheckMove(g.holds, next, w.answers(to), stopped) != nil {
		w.former.refused++
		return
	}
	past := pastList{list, map[*machine]Disk{}}
	for _, n := range list.Nodes {
		past.copies[w.at(n.Addr)] = w.at(n.Addr).Disk
	}
	w.former.lists = append(w.former.lists, past)
	// The one that is away is as a rule the one that is replaced. Otherwise it misses a move that it is no part of.
	if w.IntN(4) > 0 && !slices.ContainsFunc(list.Nodes, func(n record.Node) bool { return w.at(n.Addr).away }) {
		pick(w, []*machine{from, from, w.at(pick(w, list.Nodes).Addr)}).away = true
	}
	w.begin(g, next)
}

// bringBack starts the coordinators of a past list behind a partition. It returns the latest list that another folder shows to be saved.
func (w *world) bringBack(past pastList) (known int) {
	w.former.returned = true
	var present record.Checkpoint
	for _, g := range w.groups {
		if g.holds.After(present) {
			present = g.holds
		}
	}
	w.former.oneMove = present.Coordinators.Version <= past.Version+2
	one, many := pick(w, past.Nodes), w.IntN(3) == 0
	for _, m := range w.machines {
		m.away, m.frozenUntil = false, 0
		if !past.Has(m.Node.Addr) {
			known = max(known, m.Disk.savedList())
			if !m.up {
				w.boot(m)
			}
			continue
		}
		for _, other := range w.machines {
			until := time.Duration(0)
			if !past.Has(other.Node.Addr) {
				until = w.now + time.Hour
			}
			w.cuts[[2]*machine{m, other}], w.cuts[[2]*machine{other, m}] = until, until
		}
		switch replaced := !record.Among(present.Coordinators.All(), m.Node.Addr); {
		case m.Node == one || many && w.IntN(4) > 0:
			m.Disk = past.copies[m]
			w.former.oldDisks++
		case replaced && m.Disk.Coordinators.Version > past.Version && w.IntN(4) > 0:
			m.Disk = Disk{}
		}
		w.trace("%v %s returns with generation %d, list %d", w.now, m.Node.Name, m.Disk.Cluster.Generation, m.Disk.Coordinators.Version)
		w.boot(m)
	}
	return known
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
		m.Listening, m.Unheard = false, nil
		for _, addr := range m.Seeds {
			if seed := w.at(addr); !w.hears(m, seed) {
				m.Unheard = append(m.Unheard, addr)
			} else if seed.Disk.Cluster.ID != "" {
				m.State = m.Learn(seed.Disk.Checkpoint)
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
