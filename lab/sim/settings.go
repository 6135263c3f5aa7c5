package sim

import (
	"slices"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// planSettings has an operator raise and lower the tables' limits beside the work, in one seed of eight.
func (r *run) planSettings() {
	if r.seed%8 != 7 {
		return
	}
	for range oneOf(r.Rand, 1, 3, 12) {
		r.After(r.Between(warmUp, r.length), r.changeSettings)
	}
}

func (r *run) changeSettings() {
	for i := range r.tables {
		t := &r.tables[i]
		t.raises = append(t.raises, oneOf(r.Rand, 0, 0, 2, 40))
		r.Logf("table %s now has %+v", t.id, t.present())
	}
	r.SetLimits(r.presentLimits())
}

// presentLimits returns a copy, since each node has the old limits until it is told.
func (p *profile) presentLimits() func(keyspace.Table) held.Limits {
	tables := slices.Clone(p.tables)
	return func(t keyspace.Table) held.Limits { return tables[placeOf(t)].present() }
}

func (t *table) present() held.Limits { return t.after(len(t.raises)) }

// after returns the limits that so many changes of the settings have left.
func (t *table) after(changes int) held.Limits { return t.raisedBy(t.raisesFrom(changes)[0]) }

func (t *table) lowestFrom(changes int) held.Limits {
	return t.raisedBy(slices.Min(t.raisesFrom(changes)))
}

func (t *table) highestFrom(changes int) held.Limits {
	return t.raisedBy(slices.Max(t.raisesFrom(changes)))
}

func (t *table) raisesFrom(changes int) []int { return append([]int{0}, t.raises...)[changes:] }

// mayPassBudget reports whether t has asked for more than some budget that a table has had in its life (rule 7.1).
func (r *run) mayPassBudget(t *txn, table int) bool {
	return t.entries[table] > leastBudget(r.tables[table].lowestFrom(t.settings))
}

// checkGrowth follows a step of an owner. A lower limit takes no lock away, but holds once a transaction next grows (rules 7.1 and 9.2).
func (r *run) checkGrowth(v *view, before []record) {
	if v.node.Settings == 0 || v.openedAt == r.Now {
		return
	}
	for i := range v.holds {
		h := &v.holds[i]
		earlier := slices.DeleteFunc(slices.Clone(before), func(l record) bool { return l.txn != h.txn || l.table != h.table })
		had, _ := entriesOf(earlier)
		if has, _ := entriesOf(h.records); has > had {
			r.checkBound(h.onceAbsorbed(earlier), r.tables[h.table].after(v.node.Settings))
		}
	}
}

// onceAbsorbed is rule 7.5. If h has gained only a range that was asked for, it leaves out the keys that the next call will find absorbed.
func (h *hold) onceAbsorbed(earlier []record) *hold {
	gained := slices.DeleteFunc(slices.Clone(h.records), func(l record) bool { return slices.Contains(earlier, l) })
	if len(gained) != 1 || gained[0].form != held.Explicit {
		return h
	}
	after := *h
	after.records = slices.Clone(h.records)
	for i := range after.records {
		if l := &after.records[i]; l.form == held.Keys {
			l.claim = l.without(^l.beyond(gained[0].claim))
		}
	}
	return &after
}

func (t *table) raisedBy(entries int) held.Limits {
	l := t.limits
	l.Budget, l.ExactLimit = l.Budget+entries, l.ExactLimit+entries
	return l
}
