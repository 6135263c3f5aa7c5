package sim

import (
	"slices"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// planSettings has an operator raise and lower the tables' limits beside the work, in one seed of eight.
// A call may then coarsen or be refused by the lowest limits, and a transaction may keep what the highest have let it take.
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
		t.raise = oneOf(r.Rand, 0, 0, 2, 40)
		t.highestRaise = max(t.highestRaise, t.raise)
		r.Logf("table %s now has %+v", t.id, t.present())
	}
	r.SetLimits(r.presentLimits())
}

// presentLimits returns a copy, since each node has the old limits until it is told.
func (p *profile) presentLimits() func(keyspace.Table) held.Limits {
	tables := slices.Clone(p.tables)
	return func(t keyspace.Table) held.Limits { return tables[placeOf(t)].present() }
}

func (t *table) present() held.Limits { return t.raisedBy(t.raise) }

func (t *table) highest() held.Limits { return t.raisedBy(t.highestRaise) }

func (t *table) raisedBy(entries int) held.Limits {
	l := t.limits
	l.Budget, l.ExactLimit = l.Budget+entries, l.ExactLimit+entries
	return l
}
