package membership

import (
	"testing"

	"rowlock/lab/suite"
)

// TestFullDisks is TestSeededSchedules with disks that fill up and are freed again, any number at once.
// If the coordinators and their folders are still the first ones, a quorum must then form beside one that stays full.
func TestFullDisks(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(suite.Seeds(*seeds/3), 1); seed++ {
		w := newWorld(uint64(seed))
		if *seeds == 1 {
			w.trace = t.Logf
		}
		w.runWithFullDisks()
		if w.broken != "" {
			t.Fatalf("seed %d, with %d coordinators: %s", seed, w.size, w.broken)
		}
	}
}

func (w *world) runWithFullDisks() {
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
	moved := false
	for _, g := range w.groups {
		moved = moved || g.holds.Coordinators.Version > 1
	}
	for _, m := range w.machines {
		m.frozenUntil, m.full = 0, false
		w.boot(m)
	}
	if m := w.machines[w.IntN(w.size)]; w.size > 1 && w.badDisks == 0 && !moved {
		m.full = true
		w.runUntil("there is no quorum beside one full disk", func() bool { return w.live(m) != nil })
		m.full = false
	}
	if !w.anyDisks {
		w.runUntil("it has not healed", w.whole)
	}
}

// failToSave takes back what a step has written. The process still knows it.
func (w *world) failToSave(m *machine, disk Disk) {
	unsaved := m.Disk.Checkpoint
	if m.Disk = disk; !m.oldRelease && disk.Cluster.ID != "" {
		m.State = m.Hear(unsaved)
	}
}

// actWithFullDisk reports whether the action needs a write, and so has failed.
func (w *world) actWithFullDisk(m *machine, d Decision) (failed bool) {
	if d.Action == Accept && m.Phase == Idle {
		m.State, m.since = m.Bind(d.Plan), w.now
	}
	return d.Action == Accept || d.Action == Found || d.Action == Join || d.Action == FinishMove
}
