package membership

import "testing"

// TestFullDisks is TestSeededSchedules with disks that fill up and are freed again, any number at once.
// If the coordinators and their folders are still the first ones, a quorum must then form beside one that stays full.
func TestFullDisks(t *testing.T) {
	search(t, *seeds/3, 0, (*world).runWithFullDisks)
}

func (w *world) runWithFullDisks() {
	w.found()
	calm, steps := 10+w.IntN(150), []int{200, 4000, 4000}[w.IntN(3)]
	for range steps {
		if w.step(); w.IntN(calm) == 0 {
			w.fault()
		} else if w.IntN(calm) == 0 {
			m := pick(w, w.machines)
			m.full = w.IntN(3) == 0
			w.trace("%v the disk of %s is full: %v", w.now, m.Node.Name, m.full)
		}
	}
	clear(w.cuts)
	w.unlucky = nil
	undisturbed := !w.anyDisks && !w.emptied
	for _, m := range w.machines {
		c := m.Disk.Checkpoint
		undisturbed = undisturbed && !m.bad && (m.Disk.Filled || m.Scratch) && c.Coordinators.Version == 1 && len(c.Coordinators.Nodes) == w.size
	}
	for _, m := range w.machines {
		m.frozenUntil, m.full = 0, false
		w.boot(m)
	}
	if m := w.machines[w.IntN(w.size)]; w.size > 1 && undisturbed {
		m.full = true
		w.runUntil("there is no quorum beside one full disk", func() bool { return len(w.able()) > 0 && w.live(m) != nil })
		m.full = false
	}
	if !w.anyDisks && !w.emptied {
		w.heals(w.whole)
	}
}
