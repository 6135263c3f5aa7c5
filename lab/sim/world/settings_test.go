package world

import (
	"testing"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// Rule 12. The job holds 10, 20, 30 and 40, and asks for 50. Whether it also needs 25, which the other holds, is up to the settings.
func TestNoCycleStandsAfterATablesSettingsChangeBesideAWaiter(t *testing.T) {
	t.Parallel()
	const table = 3
	for name, c := range map[string]struct {
		before, after held.Limits
		wantVictim    bool
	}{
		"budget raised":       {held.Limits{Budget: 5}, held.Limits{Budget: 50}, false},
		"exact limit raised":  {held.Limits{Budget: 5}, held.Limits{Budget: 5, ExactLimit: 50}, false},
		"gaps kept":           {held.Limits{Budget: 5}, held.Limits{Budget: 5, KeepGaps: true}, false},
		"budget lowered":      {held.Limits{Budget: 50}, held.Limits{Budget: 5}, true},
		"exact limit lowered": {held.Limits{Budget: 5, ExactLimit: 50}, held.Limits{Budget: 5}, true},
		"gaps no longer kept": {held.Limits{Budget: 5, KeepGaps: true}, held.Limits{Budget: 5}, true},
	} {
		t.Run(name, func(t *testing.T) {
			d, granted := newBed(1, time.Millisecond), false
			set := func(l held.Limits) {
				d.SetLimits(func(keyspace.Table) held.Limits { return l })
				d.run(time.Second)
			}
			set(c.before)
			job, other, third := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.begin(d.Clients[2])
			job.lock(table, keyspace.Shared, 90, ignore)
			d.take(job, table, 10, 20, 30, 40)
			if d.take(other, table, 25); c.wantVictim {
				d.take(third, table, 50)
			}
			job.lock(table, keyspace.Exclusive, 50, func(err error) { granted = err == nil })
			if d.run(time.Second); granted {
				t.Fatal("the job does not wait")
			}
			set(c.after)
			other.lock(table, keyspace.Exclusive, 10, ignore)
			if d.run(2 * time.Second); granted == c.wantVictim || other.lost() != c.wantVictim {
				t.Errorf("the job is granted: %v, and the other is told: %v", granted, other.Cause())
			}
		})
	}
}
