package membership

import (
	"testing"
	"time"
)

// TestStopsJustAfterTheSilentMinorityHasChanged lets a bare majority of the keepers save something that the rest miss.
// Then another minority falls silent, and a coordinator stops at once, so that it may have had the only copy in reach.
func TestStopsJustAfterTheSilentMinorityHasChanged(t *testing.T) {
	searchWithOneBadFolder(t, func(w *world, fickle *machine) {
		for range 2 {
			fickle.copies = append(fickle.copies, fickle.Disk)
			w.cutOffAMinority(fickle)
			w.steps(200)
			w.now += time.Duration(w.IntN(2)) * stuckAfter
			w.steps(300)
			for range 1 + w.IntN(3) {
				w.stopBesideAMinority(fickle)
			}
			w.now += stuckAfter
			w.steps(400)
			clear(w.cuts)
			w.steps(w.IntN(600))
		}
	})
}

// TestStopsWhileTheSilentMinorityChanges lets no stop, start or cut wait for the one before.
func TestStopsWhileTheSilentMinorityChanges(t *testing.T) {
	searchWithOneBadFolder(t, func(w *world, fickle *machine) {
		for range 8 {
			fickle.copies = append(fickle.copies, fickle.Disk)
			if dice := w.IntN(8); dice == 0 {
				clear(w.cuts)
			} else if dice > 2 {
				w.cutOffAMinority(fickle)
			}
			switch m := w.mostly(fickle); w.IntN(5) {
			case 0, 1:
				w.leave(m, w.restarter(fickle))
			case 2:
				w.restarter(fickle)(m)
			default:
				w.now += stuckAfter
			}
			w.steps(pick(w, []int{30, 100, 600}))
		}
	})
}

// searchWithOneBadFolder starts three or five coordinators, whose keepers then stay as they are. Only fickle may return with an old folder.
func searchWithOneBadFolder(t *testing.T, run func(w *world, fickle *machine)) {
	search(t, *seeds/6, 0, func(w *world) {
		if w.anyDisks = false; w.size == 1 {
			return
		}
		if w.IntN(3) > 0 {
			for _, m := range w.machines[w.size:] {
				m.Scratch = true
			}
		}
		w.startWhole()
		w.haste = 0
		run(w, w.machines[w.IntN(w.size)])
	})
}

// mostly returns m, or now and then any coordinator.
func (w *world) mostly(m *machine) *machine {
	return pick(w, []*machine{m, m, m, w.machines[w.IntN(w.size)]})
}

func (w *world) restarter(fickle *machine) func(*machine) {
	return func(m *machine) {
		if m == fickle && w.IntN(4) > 0 {
			m.Disk = pick(w, m.copies)
		}
		w.trace("%v %s restarts with generation %d, revision %d", w.now, m.Node.Name, m.Disk.Cluster.Generation, m.Disk.Revision)
		w.boot(m)
	}
}

// stopBesideAMinority may change who is cut off, and then restarts a coordinator.
func (w *world) stopBesideAMinority(fickle *machine) {
	if w.IntN(3) > 0 {
		w.cutOffAMinority(fickle)
	}
	m, restart := w.mostly(fickle), w.restarter(fickle)
	if w.IntN(2) == 0 { // or their own surveys would soon tell the others all that it knows
		for _, other := range w.machines {
			other.busyUntil = w.now + 100*time.Millisecond
		}
	}
	if m.busyUntil = 0; w.IntN(3) == 0 {
		restart(m)
	} else {
		w.leave(m, restart)
		w.runUntil("it does not stop", func() bool { return !m.closed })
	}
	w.steps(pick(w, []int{0, 0, 40, 300}))
}
